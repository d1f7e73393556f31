// Package backup copies the files of an instant of a cluster to another store, and makes a cluster of them. It needs only storage.
// spec/backup.pml is the model, and journal/decisions/backup.md has the reasons.
package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

const (
	manifestName      = "manifest"
	fileDirectory     = "files/"
	snapshotDirectory = "snapshots/"
	// An object with corruptSuffix after the name of a file marks that as corrupt in the cluster, so that each snapshot reads it again.
	corruptSuffix = ".corrupt"

	// At most copyConcurrency objects with maxCopyBytes in all are in flight.
	copyConcurrency = 64
	maxCopyBytes    = 256 << 20
	cacheBytes      = 256 << 20
	// stepTimeout bounds the retries of a step that moves few objects.
	stepTimeout = 2 * time.Minute
)

var (
	// ErrExists reports that the destination already holds a backup.
	ErrExists = errors.New("the destination already holds a backup; choose another prefix, or add a snapshot to it with --incremental")
	// ErrNotFound reports that the source holds no complete backup.
	ErrNotFound = errors.New("no complete backup is there; check the URL")
)

// Progress describes a running backup or restore. Done of Total counts the files to copy, or the parts whose rows are loaded.
type Progress struct{ Done, Total int }

// Client runs backups and restores.
type Client struct {
	// ClusterStore holds the cluster, and Store the backup. Both must retry transient errors. Only Restore uses Network.
	ClusterStore, Store objstore.Store
	Network             rpc.Network
	// IsIncremental lets Create add a snapshot to an existing backup. Retention, unless it is 0, makes it delete those that are older.
	IsIncremental bool
	Retention     time.Duration
	// At, unless it is zero, restores the last snapshot up to that time in place of the last of all.
	At time.Time
	// ReportProgress and ReportRestart are called by one goroutine at a time.
	ReportProgress func(Progress)
	ReportRestart  func(cause error)
}

// FormatTime returns the time of the snapshot, rounded down.
func (s *Snapshot) FormatTime() string {
	return time.Unix(0, s.UnixNanos).UTC().Format("2006-01-02T15:04:05.000Z")
}

func (s *Snapshot) getFileListName() string { return snapshotDirectory + s.Id + "/files" }

func (s *Snapshot) getCheckpointName(index int) string {
	return fmt.Sprintf("%s%s/%d", snapshotDirectory, s.Id, index)
}

func (f *File) getID() lsm.FileID { return lsm.FileID{Node: f.Node, Sequence: f.Sequence} }

func (f *File) getOriginalName() string { return layout.FileName(f.Node, f.Sequence) }

func (f *File) getName() string {
	return fmt.Sprintf("%s%016x-%d-%d", fileDirectory, f.Tag, f.Node, f.Sequence)
}

// explainLoss adds the remedy to an error of a read from the backup.
func explainLoss(err error) error {
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, layout.ErrCorrupt) || errors.Is(err, lsm.ErrCorrupt) {
		return fmt.Errorf("the backup has a missing or corrupt object: %w; put it back, or restore another snapshot", err)
	}
	return err
}

// readPayload returns the verified payload of an object.
func readPayload(ctx context.Context, store objstore.Store, name string) (payload []byte, etag string, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	data, etag, err := store.Get(ctx, name)
	if err != nil {
		return nil, "", fmt.Errorf("read %s: %w", name, err)
	}
	payload, err = layout.Unwrap(name, data)
	return payload, etag, err
}

func (c *Client) readManifest(ctx context.Context) (manifest *Manifest, etag string, err error) {
	manifest = &Manifest{}
	data, etag, err := readPayload(ctx, c.Store, manifestName)
	if errors.Is(err, objstore.ErrNotFound) {
		err = ErrNotFound
	} else if err == nil {
		err = manifest.UnmarshalVT(data)
	}
	return manifest, etag, err
}

func (c *Client) readMessage(ctx context.Context, name string, message rpc.Message) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return cluster.ReadObject(ctx, c.Store, name, message)
}

// runInParallel calls run for each index below count, and returns the first error.
func runInParallel(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(copyConcurrency)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return run(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// copyFiles calls copyFile for each of files, within maxCopyBytes. It continues after ErrCorruptFile, and returns the first as corruption.
func (c *Client) copyFiles(ctx context.Context, files []*File, copyFile func(context.Context, *File) error) (corruption, err error) {
	var firstCorruption sync.Once
	// The holder of the only element of progress reports it.
	progress, byteLimit := make(chan Progress, 1), semaphore.NewWeighted(maxCopyBytes)
	progress <- Progress{Total: len(files)}
	err = runInParallel(ctx, len(files), func(ctx context.Context, index int) error {
		weight := int64(min(files[index].SizeBytes, maxCopyBytes))
		if err := byteLimit.Acquire(ctx, weight); err != nil {
			return err
		}
		defer byteLimit.Release(weight)
		ctx, cancel := context.WithTimeout(ctx, history.CreationTimeout)
		defer cancel()
		if err := copyFile(ctx, files[index]); errors.Is(err, ErrCorruptFile) {
			firstCorruption.Do(func() { corruption = err })
		} else if err != nil {
			return err
		}
		current := <-progress
		current.Done++
		c.ReportProgress(current)
		progress <- current
		return nil
	})
	return corruption, err
}

// listSizes returns the size of each object under prefixes.
func listSizes(ctx context.Context, store objstore.Store, prefixes ...string) (map[string]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, history.CreationTimeout)
	defer cancel()
	sizes := map[string]uint64{}
	for _, prefix := range prefixes {
		objects, err := store.List(ctx, prefix)
		if err != nil {
			return nil, fmt.Errorf("list %q: %w", prefix, err)
		}
		for _, object := range objects {
			sizes[object.Name] = uint64(object.Size)
		}
	}
	return sizes, nil
}

// openSnapshot returns the partitions of snapshot, which belong to files.
func (c *Client) openSnapshot(ctx context.Context, snapshot *Snapshot, files *lsm.Store) (*history.Cut, error) {
	checkpoints := make([]*nodestate.Checkpoint, snapshot.CheckpointCount)
	err := runInParallel(ctx, len(checkpoints), func(ctx context.Context, index int) error {
		checkpoints[index] = &nodestate.Checkpoint{}
		return c.readMessage(ctx, snapshot.getCheckpointName(index), checkpoints[index])
	})
	if err != nil {
		return nil, err
	}
	images, err := joinRemainders(checkpoints)
	if err != nil {
		return nil, err
	}
	cut := &history.Cut{Instant: snapshot.Floor}
	for _, owned := range images {
		p, err := files.Open(owned.Image)
		if err != nil {
			return nil, err
		}
		cut.Partitions = append(cut.Partitions, &history.Partition{Partition: p, Range: owned.Range})
	}
	return cut, nil
}
