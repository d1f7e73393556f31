package disk

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"spate/internal/base/wakeup"
)

const (
	// maxRetainedBuffer is the largest write buffer that is kept for reuse.
	maxRetainedBuffer = 4 << 20
	// maxRecycledSegments bounds the dead segments that are kept to be overwritten. Syncing an overwrite
	// changes no file metadata, which takes about half the time of syncing an append.
	maxRecycledSegments = 2
	// A write of at most maxPaddedWrite bytes that extends its file also writes paddingBytes of zeros, so that
	// the following writes are overwrites too.
	maxPaddedWrite = 32 << 10
	paddingBytes   = 512 << 10
)

var padding [paddingBytes]byte

// Location is a byte in the journal. Segments are numbered from 1, so the zero value is no location.
type Location struct {
	Segment, Offset uint32
}

// Advance returns the location count bytes further on.
func (l Location) Advance(count int) Location {
	return Location{l.Segment, l.Offset + uint32(count)}
}

// Journal is an append-only sequence of records in numbered segment files. It is both the Raft log
// of every shard on the node and the permanent location of small bodies. An empty record ends a segment.
type Journal struct {
	directory   *Directory
	segmentSize int
	wake        chan struct{}

	mu       sync.Mutex
	tail     Location // Where the next record starts.
	position int64    // Bytes appended since OpenJournal.
	pending  []pendingWrite
	spare    []byte

	segmentsMu sync.Mutex
	sizes      map[uint32]int64 // By segment. A recycled file can be longer than its records.
	recycled   []uint32
	written    Location // Records from here on are only queued.
}

type pendingWrite struct {
	segment uint32
	data    []byte
}

func getSegmentName(number uint32) string { return fmt.Sprintf("%010d", number) }

// OpenJournal opens the segments in directory. Appended records go to a new segment.
func OpenJournal(directory *Directory, segmentSize int) (*Journal, error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	j := &Journal{
		directory: directory, segmentSize: segmentSize, wake: make(chan struct{}, 1),
		tail: Location{Segment: 1}, sizes: map[uint32]int64{},
	}
	for _, name := range names {
		number, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			continue
		}
		info, err := directory.fs.Stat(directory.getPath(name))
		if err != nil {
			return nil, err
		}
		j.sizes[uint32(number)] = info.Size()
		j.tail.Segment = max(j.tail.Segment, uint32(number)+1)
	}
	j.written = j.tail
	return j, nil
}

// Replay visits the records from firstSegment onwards, and stops without an error at the first one
// that is missing, unreadable or corrupt. A payload is valid only during its visit. Call it before Append.
func (j *Journal) Replay(firstSegment uint32, visit func(payload []byte, location Location) error) error {
	j.tail.Segment = max(j.tail.Segment, firstSegment)
	j.written = j.tail
	for number := firstSegment; j.sizes[number] > 0; number++ {
		if isComplete, err := j.replaySegment(number, visit); err != nil || !isComplete {
			return err
		}
	}
	return nil
}

func (j *Journal) replaySegment(number uint32, visit func([]byte, Location) error) (isComplete bool, err error) {
	file, err := j.directory.fs.OpenReadWrite(j.directory.getPath(getSegmentName(number)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	defer file.Close()
	// A killed process leaves records that are readable and not yet durable. After a failed fsync, Linux even marks
	// their pages as clean, so that only another write makes them durable. A writer stops at its first error.
	size := j.sizes[number]
	if j.sizes[number+1] == 0 {
		contents := NewPrefixReader(io.NewSectionReader(file, 0, size))
		if size, err = io.CopyBuffer(io.NewOffsetWriter(file, 0), contents, make([]byte, writeChunkSize)); err != nil {
			return false, err
		}
	}
	if err := file.SyncData(); err != nil {
		return false, err
	}
	reader := bufio.NewReaderSize(NewPrefixReader(io.NewSectionReader(file, 0, size)), 256<<10)
	var payload []byte
	for location := (Location{Segment: number}); ; location = location.Advance(len(payload)) {
		payload, err = ReadRecord(reader, number, j.sizes[number], payload)
		if errors.Is(err, io.EOF) || errors.Is(err, ErrCorrupt) {
			return false, nil
		}
		if err != nil || len(payload) == 0 {
			return err == nil, err
		}
		location = location.Advance(RecordHeaderSize)
		if err := visit(payload, location); err != nil {
			return false, fmt.Errorf("segment %d, offset %d: %w", number, location.Offset, err)
		}
	}
}

// Append queues a record with the non-empty payload that appendPayload appends. It returns the
// location just past the record. Flush starts the write.
func (j *Journal) Append(appendPayload func([]byte) []byte) (end Location) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if int(j.tail.Offset) >= j.segmentSize {
		j.endSegment()
	}
	j.appendRecord(appendPayload)
	return j.tail
}

func (j *Journal) appendRecord(appendPayload func([]byte) []byte) {
	if len(j.pending) == 0 || j.pending[len(j.pending)-1].segment != j.tail.Segment {
		j.pending = append(j.pending, pendingWrite{j.tail.Segment, j.spare})
		j.spare = nil
	}
	write := &j.pending[len(j.pending)-1]
	start := len(write.data)
	write.data = AppendRecord(write.data, j.tail.Segment, appendPayload)
	j.tail = j.tail.Advance(len(write.data) - start)
	j.position += int64(len(write.data) - start)
}

func (j *Journal) endSegment() {
	j.appendRecord(func(buffer []byte) []byte { return buffer })
	j.tail = Location{Segment: j.tail.Segment + 1}
}

// Rotate returns the number of a segment that will hold the next record and holds no earlier one.
func (j *Journal) Rotate() uint32 {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.tail.Offset > 0 {
		j.endSegment()
	}
	return j.tail.Segment
}

// GetPosition returns the number of bytes appended since OpenJournal.
func (j *Journal) GetPosition() int64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.position
}

// Flush wakes Run.
func (j *Journal) Flush() {
	wakeup.Send(j.wake)
}

// Run writes and syncs queued records, as many at a time as have accumulated, and calls onSync with
// each position that has become durable, and the time that took. After an error the journal must be reopened.
func (j *Journal) Run(ctx context.Context, onSync func(position int64, duration time.Duration)) error {
	syncer, err := newSyncer()
	if err != nil {
		return err
	}
	defer syncer.close()
	writer := segmentWriter{journal: j, syncer: syncer}
	defer writer.close()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-j.wake:
		}
		// The packets to the other replicas leave first, and those that have arrived add their records.
		runtime.Gosched()
		j.mu.Lock()
		writes, position := j.pending, j.position
		j.pending = nil
		j.mu.Unlock()
		if len(writes) == 0 {
			continue
		}
		start := time.Now()
		for _, write := range writes {
			if err := writer.writeDurably(write); err != nil {
				return fmt.Errorf("write journal segment %d: %w", write.segment, err)
			}
		}
		if buffer := writes[0].data; cap(buffer) <= maxRetainedBuffer {
			j.mu.Lock()
			j.spare = buffer[:0]
			j.mu.Unlock()
		}
		onSync(position, time.Since(start))
	}
}

// segmentWriter holds the segment that is being written.
type segmentWriter struct {
	journal *Journal
	syncer  *syncer
	number  uint32
	file    vfs.File
	// size counts the bytes of records, fileSize those of the file.
	size, fileSize int64
}

func (w *segmentWriter) writeDurably(write pendingWrite) error {
	j := w.journal
	if write.segment != w.number {
		w.close()
		file, err := j.createSegment(write.segment)
		if err != nil {
			return err
		}
		w.number, w.file, w.size = write.segment, file, 0
		info, err := file.Stat()
		if err = errors.Join(err, j.directory.handle.Sync()); err != nil {
			return err
		}
		w.fileSize = info.Size()
	}
	w.size += int64(len(write.data))
	if w.size > w.fileSize && len(write.data) <= maxPaddedWrite {
		count, err := w.file.WriteAt(padding[:min(paddingBytes, max(0, int64(j.segmentSize)-w.size))], w.size)
		if err != nil {
			return err
		}
		w.fileSize = w.size + int64(count)
	}
	if err := w.syncer.writeAndSync(w.file, write.data); err != nil {
		return err
	}
	j.segmentsMu.Lock()
	j.sizes[w.number], j.written = w.size, Location{w.number, uint32(w.size)}
	j.segmentsMu.Unlock()
	return nil
}

// writeAndSync writes data at the offset of file, and makes the file's contents durable.
func writeAndSync(file vfs.File, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.SyncData()
}

func (j *Journal) createSegment(number uint32) (vfs.File, error) {
	j.segmentsMu.Lock()
	var dead uint32
	if len(j.recycled) > 0 {
		dead, j.recycled = j.recycled[0], j.recycled[1:]
	}
	j.segmentsMu.Unlock()
	fileSystem, path := j.directory.fs, j.directory.getPath(getSegmentName(number))
	if dead == 0 {
		return fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	}
	return fileSystem.ReuseForWrite(j.directory.getPath(getSegmentName(dead)), path, vfs.WriteCategoryUnspecified)
}

func (w *segmentWriter) close() {
	if w.file != nil {
		_ = w.file.Close() // Everything acknowledged has been synced.
		w.file = nil
	}
}

// IsQueued reports whether the record at location has been appended but is not in its file yet.
func (j *Journal) IsQueued(location Location) bool {
	j.segmentsMu.Lock()
	defer j.segmentsMu.Unlock()
	return location.Segment > j.written.Segment || location.Segment == j.written.Segment && location.Offset >= j.written.Offset
}

// ReadAt fills buffer from location. The caller verifies the contents. It opens the file each time,
// because a node can have more segments than file descriptors.
func (j *Journal) ReadAt(location Location, buffer []byte) error {
	return j.directory.ReadAt(getSegmentName(location.Segment), buffer, int64(location.Offset))
}

// GetSegmentSizes returns the size of every segment.
func (j *Journal) GetSegmentSizes() map[uint32]int64 {
	j.segmentsMu.Lock()
	defer j.segmentsMu.Unlock()
	return maps.Clone(j.sizes)
}

// RemoveSegment deletes or recycles a segment that is no longer written.
func (j *Journal) RemoveSegment(number uint32) error {
	j.segmentsMu.Lock()
	// A segment that holds a snapshot can be far larger than the rest.
	isRecycled := len(j.recycled) < maxRecycledSegments && j.sizes[number] <= 2*int64(j.segmentSize)
	if delete(j.sizes, number); isRecycled {
		j.recycled = append(j.recycled, number)
	}
	j.segmentsMu.Unlock()
	if isRecycled {
		return nil
	}
	return j.directory.Remove(getSegmentName(number))
}
