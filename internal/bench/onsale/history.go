package onsale

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/bench/driver"
	"spate/internal/check/sales"
)

// A history is a directory with two files per run: NAME.requests holds the encoded requests in the
// order of completion, and NAME.json, written last, is the manifest. Names are unique, so copying
// the files of several machines into one directory merges their histories.
var historyFileName = regexp.MustCompile(`^onsale-[0-9a-f]{16}-\d+\.(json|requests)$`)

const historyVersion = 1

// runManifest describes the run of one process.
type runManifest struct {
	Version    int       `json:"version"`
	ID         int32     `json:"run_id"`
	FinishedAt time.Time `json:"finished_at"`
	Traffic    Traffic   `json:"traffic"`
	// RequestCount and Checksum (CRC-32) describe the requests file.
	RequestCount int    `json:"request_count"`
	Checksum     uint32 `json:"checksum"`
	// Measurements is nil if the run failed before its first request.
	Measurements *driver.Measurements `json:"measurements"`
	Dataset      *Dataset             `json:"dataset"`
}

func (m *runManifest) getPath(directory, extension string) string {
	return filepath.Join(directory, fmt.Sprintf("onsale-%016x-%d%s", m.Dataset.ID, m.ID, extension))
}

func listHistoryFiles(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var paths []string
	for _, entry := range entries {
		if historyFileName.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

func removeHistory(directory string) error {
	paths, err := listHistoryFiles(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// recorder appends requests to a run's file. A goroutine does the writing, so that a slow disk
// does not delay requests.
type recorder struct {
	directory string
	manifest  *runManifest
	full      chan []byte
	written   chan error

	mutex  sync.Mutex
	codec  requestCodec
	buffer []byte
}

const (
	recorderBufferBytes = 1 << 20
	recorderBufferCount = 256
)

func newRecorder(directory string, manifest *runManifest) (*recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(manifest.getPath(directory, ".requests"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	r := &recorder{directory: directory, manifest: manifest, full: make(chan []byte, recorderBufferCount), written: make(chan error)}
	go func() { r.written <- r.writeBuffers(file, crc32.NewIEEE()) }()
	return r, nil
}

func (r *recorder) writeBuffers(file *os.File, checksum hash.Hash32) (err error) {
	for buffer := range r.full {
		if err == nil {
			_, err = io.MultiWriter(file, checksum).Write(buffer)
		}
	}
	r.manifest.Checksum = checksum.Sum32()
	return errors.Join(err, file.Sync(), file.Close())
}

func (r *recorder) record(request *sales.Request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.manifest.RequestCount++
	r.buffer = r.codec.appendRequest(r.buffer, request)
	if len(r.buffer) > recorderBufferBytes-maxRequestBytes {
		r.full <- r.buffer
		r.buffer = make([]byte, 0, recorderBufferBytes)
	}
}

// finish completes the requests file and writes the manifest.
func (r *recorder) finish() error {
	r.full <- r.buffer
	close(r.full)
	if err := <-r.written; err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	r.manifest.Version, r.manifest.FinishedAt = historyVersion, time.Now()
	encoded, err := json.Marshal(r.manifest)
	if err != nil {
		return err
	}
	return os.WriteFile(r.manifest.getPath(r.directory, ".json"), encoded, 0o644)
}

// readManifests returns the finished runs on the data set that ran last, oldest first.
func readManifests(directory string) ([]*runManifest, error) {
	paths, err := listHistoryFiles(directory)
	if err != nil {
		return nil, err
	}
	var manifests []*runManifest
	for _, path := range paths {
		if filepath.Ext(path) != ".json" {
			continue
		}
		encoded, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		manifest := &runManifest{}
		if err := json.Unmarshal(encoded, manifest); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if manifest.Version != historyVersion || manifest.Dataset == nil {
			return nil, fmt.Errorf("%s: version=%d, expected a manifest of version %d", path, manifest.Version, historyVersion)
		}
		manifests = append(manifests, manifest)
	}
	if len(manifests) == 0 {
		return nil, fmt.Errorf("%s holds no finished on-sale run", directory)
	}
	slices.SortFunc(manifests, func(a, b *runManifest) int { return cmp.Compare(a.FinishedAt.UnixNano(), b.FinishedAt.UnixNano()) })
	datasetID := manifests[len(manifests)-1].Dataset.ID
	return slices.DeleteFunc(manifests, func(m *runManifest) bool { return m.Dataset.ID != datasetID }), nil
}

// readRequests returns the requests of the runs, run by run.
func readRequests(directory string, manifests []*runManifest) ([]sales.Request, error) {
	const maxConcurrentFileCount = 4 // Each is read whole.
	requestCount := 0
	for _, manifest := range manifests {
		info, err := os.Stat(manifest.getPath(directory, ".requests"))
		if err != nil {
			return nil, err
		}
		if manifest.RequestCount < 0 || int64(manifest.RequestCount) > info.Size() {
			return nil, fmt.Errorf("%s has %d bytes, too few for request_count=%d", info.Name(), info.Size(), manifest.RequestCount)
		}
		requestCount += manifest.RequestCount
	}
	requests := make([]sales.Request, requestCount)
	var group errgroup.Group
	group.SetLimit(maxConcurrentFileCount)
	for i, target := range splitByRun(manifests, requests) {
		manifest := manifests[i]
		group.Go(func() error {
			path := manifest.getPath(directory, ".requests")
			encoded, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if crc32.ChecksumIEEE(encoded) != manifest.Checksum || !decodeRequests(encoded, target) {
				return fmt.Errorf("%s is truncated or corrupt: it does not match its manifest", path)
			}
			return nil
		})
	}
	return requests, group.Wait()
}

// splitByRun returns the part of readRequests's result that belongs to each manifest.
func splitByRun(manifests []*runManifest, requests []sales.Request) [][]sales.Request {
	byRun := make([][]sales.Request, len(manifests))
	for i, manifest := range manifests {
		byRun[i], requests = requests[:manifest.RequestCount], requests[manifest.RequestCount:]
	}
	return byRun
}
