package lsm

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	// The writer checks its time slice after about this many bytes.
	yieldBytes = 8 << 10
	// bulkSampleCount is the number of subranges into which the route samples divide a bulk table.
	bulkSampleCount = 32
	// maxTableKeys bounds the tail and the filter that a cold read may have to load.
	maxTableKeys = 64 << 10
	bulkFileKeys = 64 << 10
	// tailReserveBytes follow an oversized block in the buffer, so that the tail of its table causes no copy.
	tailReserveBytes = 32 << 10
	// maxEntryBytes keeps the offsets of a file within 32 bits.
	maxEntryBytes = math.MaxInt32
)

// writer packs runs into sorted files, uploads them and adds their blocks to the cache. One file is
// uploaded while the next is built.
type writer struct {
	store     *Store
	ctx       context.Context
	uploads   *errgroup.Group
	fileBytes int
	// expectedBytes estimates what is still to be written, to size the buffers.
	expectedBytes int64
	isBulk        bool
	bulkRecord    []byte
	// hasKeyBounds gives each table one index, a FirstKey and a LastKey. continuesRun gives the first one a LowerKey.
	hasKeyBounds, continuesRun bool
	files                      []FileID
	writtenBytes               int64
	historyBytes               int64 // the part of writtenBytes after the first record of each key
	yieldedBytes               int64
	pacing                     pacing
	resumedAt                  time.Time

	// The current file. Its tails follow all data blocks, so that one GET can read many.
	file         FileID
	data         []byte
	tails        []pendingTail
	tailBytes    int
	fileKeyCount int
	// fileTableBytes counts the finished tables before compression.
	fileTableBytes int

	run []*FileReference
	tableState
}

type pendingTail struct {
	reference *FileReference
	payload   []byte
}

func (s *Store) newWriter(ctx context.Context, fileBytes int, expectedBytes int64) *writer {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(1)
	return &writer{pacing: bulkPacing, resumedAt: time.Now(), store: s, ctx: ctx, uploads: uploads, fileBytes: fileBytes, expectedBytes: expectedBytes}
}

// addEntry adds a key above all others of the current run. wasCached says that its source was in
// memory, so that the new block should be as well.
func (w *writer) addEntry(key, records []byte, newestCommit hlc.Timestamp, wasCached bool) error {
	entryBytes := len(key) + len(records)
	if entryBytes > maxEntryBytes {
		return fmt.Errorf("versions of key %x have %d bytes, limit is %d", key, entryBytes, maxEntryBytes)
	}
	if w.isBlockFull(entryBytes) {
		w.finishBlock(false)
	}
	// A range of narrow rows that becomes hot is read by many nodes at once, and a store serves one object from
	// few machines. See journal/endpoint-cascade.md.
	if len(w.block) == 0 && w.fileTableBytes+w.tableBytes >= w.fileBytes || w.isBulk && w.fileKeyCount >= bulkFileKeys {
		w.finishFile()
	}
	if w.isOversized(entryBytes) {
		w.finishFile()
		w.waitForUpload()
	}
	w.fileKeyCount++
	if w.reference != nil && (len(w.hashes) >= maxTableKeys || w.hasKeyBounds && keys.GetIndex(key) != keys.GetIndex(w.lastKey)) {
		w.finishTable()
	}
	if w.reference == nil {
		w.startTable(key)
	}
	w.appendEntry(key, records, newestCommit, wasCached)

	if w.writtenBytes += int64(entryBytes); w.writtenBytes-w.yieldedBytes < yieldBytes {
		return nil
	}
	w.yieldedBytes = w.writtenBytes
	// Go polls the network only when nothing is runnable, or every 10 ms. On a node with one core, yielding
	// without sleeping would therefore add 10 ms to every message while a file is written.
	if slice := time.Since(w.resumedAt); slice >= timeSlice {
		ratio := w.pacing.defaultRatio
		if w.store.IsOverloaded != nil && w.store.IsOverloaded() {
			ratio = w.pacing.overloadRatio
		}
		time.Sleep(ratio * min(slice, maxChargedSlice))
		w.resumedAt = time.Now()
	}
	return context.Cause(w.ctx)
}

// isOversized reports whether byteCount is large compared with the memory of the node. A writer then holds one such entry at a
// time, and does not copy it to the cache.
func (w *writer) isOversized(byteCount int) bool { return byteCount > w.store.limits.oversizedBytes }

// waitForUpload relies on the limit of one goroutine in w.uploads.
func (w *writer) waitForUpload() { w.uploads.Go(func() error { return nil }) }

// growBuffer makes w.data fit byteCount more. It approaches the expected size in steps, because that ignores compression, and
// touching a buffer of many megabytes takes a core for longer than a time slice.
func (w *writer) growBuffer(byteCount int) {
	const initialBytes, growthFactor = 256 << 10, 4
	if neededBytes := len(w.data) + byteCount; neededBytes > cap(w.data) {
		expectedBytes := min(int64(neededBytes+w.tailBytes)+max(w.expectedBytes-w.writtenBytes, 0), int64(w.fileBytes)) * 9 / 8
		w.data = slices.Grow(w.data, max(byteCount, min(int(expectedBytes), max(growthFactor*len(w.data), initialBytes))-len(w.data)))
	}
}

func (w *writer) appendBlock(payload []byte, kind blockType, shouldCache bool) blockAddress {
	address := blockAddress{w.file, uint32(len(w.data)), uint32(len(payload) + trailerBytes)}
	if kind != typeTail && w.isOversized(len(payload)) {
		w.growBuffer(int(address.length) + w.tailBytes + tailReserveBytes)
		shouldCache = false
	}
	w.growBuffer(int(address.length))
	w.data = appendTrailer(append(w.data, payload...), kind, w.file, address.offset)
	if shouldCache {
		if kind != typeTail {
			payload = bytes.Clone(payload)
		}
		w.store.cache.insert(newBlock(address, kind, payload))
	}
	return address
}

func (w *writer) startTable(firstKey []byte) {
	if w.data == nil {
		w.file = w.store.allocateFile()
		w.files = append(w.files, w.file)
		w.data = append([]byte(fileMagic), formatVersion)
	}
	w.reference, w.tableStart = &FileReference{Node: w.file.Node, Sequence: w.file.Sequence}, len(w.data)
	if w.hasKeyBounds {
		w.reference.FirstKey = bytes.Clone(firstKey)
	} else if len(w.run) > 0 || w.continuesRun {
		w.reference.LowerKey = bytes.Clone(firstKey)
	}
	w.run = append(w.run, w.reference)
}

// finishRun returns the tables of the entries added since the last call. Their references are
// complete once finish has returned.
func (w *writer) finishRun() []*FileReference {
	w.finishTable()
	run := w.run
	w.run = nil
	return run
}

func (w *writer) finishFile() {
	w.finishTable()
	if w.data == nil {
		return
	}
	fileBytes := uint32(len(w.data) + w.tailBytes)
	w.data = slices.Grow(w.data, w.tailBytes)
	for _, tail := range w.tails {
		address := w.appendBlock(tail.payload, typeTail, true)
		tail.reference.TailOffset, tail.reference.TailLength, tail.reference.FileBytes = address.offset, address.length, fileBytes
	}
	name, data := layout.FileName(w.file.Node, w.file.Sequence), w.data
	w.data, w.tails, w.tailBytes, w.fileKeyCount, w.fileTableBytes = nil, nil, 0, 0, 0
	w.store.Counters.WrittenBytes.Add(int64(len(data)))
	w.uploads.Go(func() error {
		// A machine that was reverted to a memory snapshot reuses names, and must not replace a live file.
		existing, err := objstore.Create(w.ctx, w.store.objects, name, data)
		if existing != nil {
			err = objstore.ErrPreconditionFailed
		}
		if err != nil {
			return fmt.Errorf("write sorted file %s: %w", name, err)
		}
		return nil
	})
}

// finish uploads the last file unless err is set, and waits for all uploads. After a failure the
// files no longer hold back the upload watermark.
func (w *writer) finish(err error) error {
	if err == nil {
		w.finishFile()
	}
	if uploadErr := w.uploads.Wait(); uploadErr != nil {
		err = uploadErr
	}
	if err != nil {
		w.store.finishFiles(w.files)
	}
	return err
}

const (
	timeSlice = time.Millisecond
	// A slice longer than maxChargedSlice has mostly waited for storage.
	maxChargedSlice = 2 * timeSlice
)

// pacing gives the pause after a time slice as a multiple of the slice: usually, and while requests queue.
type pacing struct{ defaultRatio, overloadRatio time.Duration }

// Background work that takes the rest of a busy core builds a queue that lasts for seconds. See
// journal/spike-latency.md.
var (
	bulkPacing       = pacing{1, 1}
	flushPacing      = pacing{2, 9}
	compactionPacing = pacing{5, 19}
)
