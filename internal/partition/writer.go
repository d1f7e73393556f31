package partition

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/layout"
	"spate/internal/objstore"
)

const (
	// The writer checks its time slice after about this many bytes.
	yieldBytes = 8 << 10
	// bulkSampleCount is the number of pieces into which the route samples divide a bulk table.
	bulkSampleCount = 32
	// bulkTableKeys bounds the filter that a cold read of a bulk table must load.
	bulkTableKeys = 64 << 10
	bulkFileKeys  = 64 << 10
	// maxEntryBytes keeps the offsets of a file within 32 bits.
	maxEntryBytes         = math.MaxInt32
	minRecordedEntryBytes = 16 << 10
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
	// hasKeyBounds gives each table one index, a FirstKey and a LastKey. continuesRun gives the first one a LowerKey.
	hasKeyBounds, continuesRun bool
	files                      []FileID
	writtenBytes               int64
	yieldedBytes               int64
	pacing                     pacing
	resumedAt                  time.Time

	// The current file. Its tails follow all data blocks, so that one GET can read many.
	file         FileID
	data         []byte
	tails        []pendingTail
	tailBytes    int
	fileKeyCount int

	// The current run and its last table, which is open if reference is not nil.
	run        []*FileReference
	reference  *FileReference
	tail       tableTail
	tableStart int
	hashes     []uint64

	// The current data block.
	block       []byte
	offsets     []byte
	lastKey     []byte
	blockCommit hlc.Timestamp
	cachedCount int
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
	if len(w.block) > 0 && len(w.block)+len(w.offsets)/2*3+entryBytes+8 > w.store.limits.blockBytes {
		w.finishBlock(false)
	}
	// A range of narrow rows that becomes hot is read by many nodes at once, and a store serves one object from
	// few machines. See journal/endpoint-cascade.md.
	if len(w.block) == 0 && len(w.data)+w.tailBytes >= w.fileBytes || w.isBulk && w.fileKeyCount >= bulkFileKeys {
		w.finishFile()
	}
	w.fileKeyCount++
	if w.hasKeyBounds && w.reference != nil && (len(w.hashes) >= bulkTableKeys || keys.GetIndex(key) != keys.GetIndex(w.lastKey)) {
		w.finishTable()
	}
	if w.reference == nil {
		w.startTable(key)
	}
	if entryBytes > minRecordedEntryBytes {
		w.reference.MaxEntryBytes = max(w.reference.MaxEntryBytes, uint32(entryBytes))
	}
	if len(records) > w.store.limits.historyBytes {
		records = w.moveHistory(records, wasCached)
	}

	route := keys.GetRoute(key)
	if len(w.hashes) == 0 || keys.GetIndex(key) != keys.GetIndex(w.lastKey) {
		w.tail.indexes = append(w.tail.indexes, key[:keys.IndexLength]...)
		if len(w.hashes) == 0 || bytes.Compare(route, w.tail.lowestRoute) < 0 {
			w.tail.lowestRoute = append(w.tail.lowestRoute[:0], route...)
		}
	}
	if bytes.Compare(route, w.tail.highestRoute) > 0 {
		w.tail.highestRoute = append(w.tail.highestRoute[:0], route...)
	}
	w.hashes = append(w.hashes, hashKey(key))
	w.offsets = binary.LittleEndian.AppendUint16(w.offsets, uint16(len(w.block)))
	w.block = append(appendPrefixed(w.block, key), records...)
	w.lastKey = append(w.lastKey[:0], key...)
	w.blockCommit = max(w.blockCommit, newestCommit)
	if wasCached {
		w.cachedCount++
	}

	if w.writtenBytes += int64(entryBytes); w.writtenBytes-w.yieldedBytes < yieldBytes {
		return nil
	}
	w.yieldedBytes = w.writtenBytes
	// Go polls the network only when nothing is runnable, or every 10 ms. On a node with one core, yielding
	// without sleeping would therefore add 10 ms to every message while a file is written.
	if slice := time.Since(w.resumedAt); slice >= timeSlice {
		ratio := w.pacing.usualRatio
		if w.store.IsOverloaded != nil && w.store.IsOverloaded() {
			ratio = w.pacing.overloadRatio
		}
		time.Sleep(ratio * min(slice, maxChargedSlice))
		w.resumedAt = time.Now()
	}
	return context.Cause(w.ctx)
}

// moveHistory writes all records but the first to a block of their own if they are large, so that
// reading the latest version of a hot row, or its neighbours, does not load them.
func (w *writer) moveHistory(records []byte, shouldCache bool) []byte {
	older := decodeRecord(records, &Version{})
	if len(older) <= w.store.limits.historyBytes {
		return records
	}
	address := w.appendBlock(older, typeHistory, shouldCache && w.store.cache.hasRoom())
	records = append(bytes.Clone(records[:len(records)-len(older)]), flagOverflow)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(records, address.offset), address.length)
}

func (w *writer) appendBlock(payload []byte, kind blockType, shouldCache bool) blockAddress {
	address := blockAddress{w.file, uint32(len(w.data)), uint32(len(payload) + trailerBytes)}
	w.data = appendTrailer(append(w.data, payload...), kind, w.file, address.offset)
	if shouldCache {
		if kind != typeTail {
			payload = bytes.Clone(payload)
		}
		w.store.cache.insert(newBlock(address, kind, payload))
	}
	return address
}

func (w *writer) finishBlock(isLast bool) {
	count := len(w.offsets) / 2
	for _, hash := range w.hashes[len(w.hashes)-count:] {
		w.block = append(w.block, byte(hash))
	}
	w.block = binary.LittleEndian.AppendUint16(append(w.block, w.offsets...), uint16(count))
	address := blockAddress{length: uint32(len(w.block))}
	if isLast && w.tail.getBlockCount() == 0 && len(w.block) <= w.store.limits.inlineBytes {
		w.tail.inline = append(w.tail.inline, w.block...)
	} else {
		address = w.appendBlock(w.block, typeData, 4*w.cachedCount >= count || w.store.cache.hasRoom())
	}
	w.tail.addBlock(address, w.blockCommit, w.lastKey)
	w.reference.NewestCommit = max(w.reference.NewestCommit, w.blockCommit)
	w.block, w.offsets, w.blockCommit, w.cachedCount = w.block[:0], w.offsets[:0], 0, 0
}

func (w *writer) startTable(firstKey []byte) {
	if w.data == nil {
		w.file = w.store.allocateFile()
		w.files = append(w.files, w.file)
		capacity := min(max(w.expectedBytes-w.writtenBytes, 0), int64(w.fileBytes))
		w.data = append(append(make([]byte, 0, capacity+capacity/8), fileMagic...), formatVersion)
	}
	w.reference, w.tableStart = &FileReference{Node: w.file.Node, Sequence: w.file.Sequence}, len(w.data)
	if w.hasKeyBounds {
		w.reference.FirstKey = bytes.Clone(firstKey)
	} else if len(w.run) > 0 || w.continuesRun {
		w.reference.LowerKey = bytes.Clone(firstKey)
	}
	w.run = append(w.run, w.reference)
}

func (w *writer) finishTable() {
	if w.reference == nil {
		return
	}
	if len(w.block) > 0 {
		w.finishBlock(true)
	}
	w.tail.filter = appendFilter(w.tail.filter, w.hashes)
	w.block = w.tail.appendEncoded(w.block)
	payload := bytes.Clone(w.block)
	w.tails = append(w.tails, pendingTail{w.reference, payload})
	w.tailBytes += len(payload) + trailerBytes
	w.reference.TableBytes = uint32(len(w.data) - w.tableStart + len(payload) + trailerBytes)
	if w.hasKeyBounds {
		w.reference.LastKey = bytes.Clone(w.lastKey)
	}
	if w.isBulk {
		routes := keys.Span{Start: w.tail.lowestRoute, End: keys.Next(w.tail.highestRoute)}
		quantiles := findQuantiles(w.tail.appendSamples(nil, routes), min(bulkSampleCount, w.tail.getBlockCount()))
		w.reference.RouteSamples = append(append([][]byte{bytes.Clone(routes.Start)}, quantiles...), bytes.Clone(w.tail.highestRoute))
	}
	for _, section := range w.tail.listSections() {
		*section = (*section)[:0]
	}
	w.reference, w.hashes, w.block = nil, w.hashes[:0], w.block[:0]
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
	for _, tail := range w.tails {
		address := w.appendBlock(tail.payload, typeTail, true)
		tail.reference.TailOffset, tail.reference.TailLength, tail.reference.FileBytes = address.offset, address.length, fileBytes
	}
	name, data := layout.FileName(w.file.Node, w.file.Sequence), w.data
	w.data, w.tails, w.tailBytes, w.fileKeyCount = nil, nil, 0, 0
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
type pacing struct{ usualRatio, overloadRatio time.Duration }

// Background work that takes the rest of a busy core builds a queue that lasts for seconds. See
// journal/spike-latency.md.
var (
	bulkPacing       = pacing{1, 1}
	flushPacing      = pacing{2, 9}
	compactionPacing = pacing{5, 19}
)
