package lsm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	// The writer checks its time slice after about this many bytes.
	yieldBytes = 8 << 10
	// bulkSampleCount is the number of subranges into which the route samples divide a bulk table.
	bulkSampleCount = 32
	// maxTableKeys bounds the tail that a cold read may have to load.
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
	store          *Store
	ctx            context.Context
	uploads        *errgroup.Group
	runningUploads sync.WaitGroup
	hasStoredFile  atomic.Bool
	fileBytes      int
	// expectedBytes estimates what is still to be written, to size the buffers, and runBytes the size of the current run.
	expectedBytes, runBytes int64
	isBulk                  bool
	bulkRecord              []byte
	// hasKeyBounds gives each table one index, a FirstKey and a LastKey. continuesRun gives the first one a LowerKey.
	hasKeyBounds, continuesRun bool
	files                      []FileID
	writtenBytes               int64
	historyBytes               int64 // the part of writtenBytes after the first record of each key
	unyieldedBytes             int
	pacing                     pacing
	resumedAt                  time.Time

	// The current file. Its tails follow all data blocks, so that one GET can read many.
	file         outputFile
	tails        []pendingTail
	tailBytes    int
	fileKeyCount int
	// fileTableBytes counts the finished tables before compression.
	fileTableBytes int

	run []*FileReference
	tableState
	blobState
}

// outputFile is a file that is being built. Its data is nil between files.
type outputFile struct {
	id   FileID
	data []byte
}

type pendingTail struct {
	reference *FileReference
	payload   []byte
}

func (s *Store) newWriter(ctx context.Context, fileBytes int, expectedBytes int64) *writer {
	uploads, ctx := errgroup.WithContext(ctx)
	w := &writer{pacing: bulkPacing, resumedAt: time.Now(), store: s, ctx: ctx, uploads: uploads, fileBytes: fileBytes, expectedBytes: expectedBytes}
	w.blobFileBytes, w.extentIndexes = map[FileID]int64{}, map[FileID]int{}
	return w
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
	// few machines. See journal/decisions/endpoint-cascade.md.
	if len(w.block) == 0 && w.fileTableBytes+w.tableBytes >= w.fileBytes || w.isBulk && w.fileKeyCount >= bulkFileKeys {
		w.finishFile()
	}
	if w.isOversized(entryBytes) {
		w.finishFile()
		w.waitForUploads()
	}
	w.fileKeyCount++
	if w.reference != nil && (w.keyCount >= maxTableKeys || w.hasKeyBounds && keys.GetIndex(key) != keys.GetIndex(w.lastKey)) {
		w.finishTable()
	}
	if w.reference == nil {
		w.startTable(key)
	}
	w.appendEntry(key, records, newestCommit, wasCached)
	w.pointerValues = w.pointerValues[:0]

	if w.unyieldedBytes += entryBytes; w.unyieldedBytes < yieldBytes {
		return nil
	}
	w.unyieldedBytes = 0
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

func (w *writer) waitForUploads() { w.runningUploads.Wait() }

// growBuffer makes file fit byteCount more. It approaches the expected size in steps, because that ignores compression, and
// touching a buffer of many megabytes takes a core for longer than a time slice.
func (w *writer) growBuffer(file *outputFile, byteCount int) {
	const initialBytes, growthFactor = 256 << 10, 4
	if neededBytes := len(file.data) + byteCount; neededBytes > cap(file.data) {
		expectedBytes := min(int64(neededBytes+w.tailBytes)+max(w.expectedBytes-w.writtenBytes, 0), int64(w.fileBytes)) * 9 / 8
		file.data = slices.Grow(file.data, max(byteCount, min(int(expectedBytes), max(growthFactor*len(file.data), initialBytes))-len(file.data)))
	}
}

func (w *writer) appendBlock(file *outputFile, payload []byte, kind blockType, shouldCache bool) blockAddress {
	address := blockAddress{file.id, uint32(len(file.data)), uint32(len(payload) + trailerBytes)}
	if kind != typeTail && w.isOversized(len(payload)) {
		w.growBuffer(file, int(address.length)+w.tailBytes+tailReserveBytes)
		shouldCache = false
	}
	w.growBuffer(file, int(address.length))
	file.data = appendTrailer(append(file.data, payload...), kind, file.id, address.offset)
	if shouldCache {
		if kind != typeTail {
			payload = bytes.Clone(payload)
		}
		added := newBlock(address, kind, payload)
		added.origin = w.getOrigin()
		w.store.cache.insert(added)
	}
	return address
}

// getOrigin returns the origin of the pages of the current index.
func (w *writer) getOrigin() blockOrigin {
	if len(w.statistics) == 0 {
		return originNarrowRows
	}
	return w.statistics[len(w.statistics)-1].getOrigin()
}

// startFile does nothing if file has been started.
func (w *writer) startFile(file *outputFile) {
	if file.data == nil {
		*file = outputFile{w.store.allocateFile(), append([]byte(fileMagic), formatVersion)}
		w.files = append(w.files, file.id)
	}
}

func (w *writer) startTable(firstKey []byte) {
	w.startFile(&w.file)
	w.reference, w.tableStart = &FileReference{Node: w.file.id.Node, Sequence: w.file.id.Sequence}, len(w.file.data)
	w.filterStart = w.tableStart
	w.hasElementRanges = !w.isFlat() && w.store.switches.IsEnabled(tuning.ElementRanges)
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

// finishFile uploads the current file of tables and that of blobs, in parallel.
func (w *writer) finishFile() {
	w.finishTable()
	if w.file.data == nil {
		return
	}
	fileBytes := uint32(len(w.file.data) + w.tailBytes)
	w.file.data = slices.Grow(w.file.data, w.tailBytes)
	for _, tail := range w.tails {
		address := w.appendBlock(&w.file, tail.payload, typeTail, true)
		tail.reference.TailOffset, tail.reference.TailLength, tail.reference.FileBytes = address.offset, address.length, fileBytes
	}
	w.tails, w.tailBytes, w.fileKeyCount, w.fileTableBytes = nil, 0, 0, 0
	w.waitForUploads()
	w.finishBlobFile()
	w.startUpload(&w.file)
}

// bulkSpaceTimeout is how long the upload of a bulk waits in a full store. It exceeds the time in which the collector frees what it can,
// so the transaction's own files may be what fills the store.
const bulkSpaceTimeout = time.Minute

func (w *writer) createFile(name string, data []byte) (existing []byte, err error) {
	if !w.isBulk {
		return objstore.Create(w.ctx, w.store.objects, name, data)
	}
	err = objstore.NewReliable(w.store.objects).RunWithSpaceTimeout(w.ctx, bulkSpaceTimeout, func(ctx context.Context) (err error) {
		existing, err = objstore.Create(ctx, w.store.objects, name, data)
		return err
	})
	if errors.Is(err, objstore.ErrFull) {
		err = kv.ErrStoreFull
	}
	return existing, err
}

func (w *writer) startUpload(file *outputFile) {
	name, data := layout.FileName(file.id.Node, file.id.Sequence), file.data
	file.data = nil
	w.store.Counters.WrittenBytes.Add(int64(len(data)))
	w.runningUploads.Add(1)
	w.uploads.Go(func() error {
		defer w.runningUploads.Done()
		// A machine that was reverted to a memory snapshot reuses names, and must not replace a live file.
		existing, err := w.createFile(name, data)
		if existing != nil {
			err = objstore.ErrPreconditionFailed
		}
		if err != nil {
			return fmt.Errorf("write sorted file %s: %w", name, err)
		}
		w.hasStoredFile.Store(true)
		return nil
	})
}

// finish uploads the last file unless err is set, and waits for all uploads. After a failure the
// files no longer hold back the upload watermark.
func (w *writer) finish(err error) error {
	if err == nil {
		w.finishFile()
		w.encodeBlobExtents()
	}
	if uploadErr := w.uploads.Wait(); uploadErr != nil {
		err = uploadErr
	}
	if err != nil {
		w.store.releaseFiles(w.files, w.hasStoredFile.Load())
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
// journal/decisions/spike-latency.md.
var (
	bulkPacing       = pacing{1, 1}
	flushPacing      = pacing{2, 9}
	compactionPacing = pacing{5, 19}
)
