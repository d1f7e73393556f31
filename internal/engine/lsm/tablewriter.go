package lsm

import (
	"bytes"
	"encoding/binary"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

const (
	// A block of large entries grows to limits.minBlockEntries or maxBlockBytes.
	// A larger block has one entry, and is not packed, which bounds the time of a read.
	maxBlockBytes = 40 << 10
	// maxPageBlocks bounds the index of a page whose blocks compress well.
	maxPageBlocks = 256
	// Packing must save 1/minSavingDivisor of a block.
	minSavingDivisor = 8
	// The only block of a table is not packed up to this size.
	maxInlineBlockBytes   = 256
	minRecordedEntryBytes = 16 << 10
)

// tableState is the part of a writer that describes its current table.
type tableState struct {
	// reference is nil between tables.
	reference  *FileReference
	tail       tableTail
	tableStart int
	// tableBytes counts the finished blocks before compression.
	tableBytes int
	keyCount   int
	statistics []indexStatistics
	sampler    sampler
	// elementRanges describes the current index, if hasElementRanges.
	elementRanges    elementRanges
	hasElementRanges bool
	// These are set once the table has a page of typePage or typeLeaf.
	hasPackedPage, hasLeaf bool

	// The current part of the filter. filterHashes has the keys and prefixes of its finished blocks, and filterStart is the offset of its
	// first page. hasCachedPage is set if one of its pages was added to the cache.
	filterHashes  []uint64
	filterStart   int
	hasCachedPage bool

	// The current page.
	page          leaf
	pageOffsets   []byte
	pageCommit    hlc.Timestamp
	wasPageCached bool
	packer        packer
	encoded       []byte

	// The current data block.
	block, offsets []byte
	// hashes has an element per key, and prefixHashes one per prefix that is not a key and that the previous key lacks.
	hashes, prefixHashes []uint64
	lastKey              []byte
	blockCommit          hlc.Timestamp
	cachedCount          int
	blockBlobBytes       int64
}

// isBlockFull reports whether an entry of entryBytes must start another block.
func (w *writer) isBlockFull(entryBytes int) bool {
	count := len(w.offsets) / 2
	size := len(w.block) + 3*count + entryBytes + 8
	return count > 0 && (size > maxBlockBytes || size > w.store.limits.blockBytes && count >= w.store.limits.minBlockEntries || w.isSampleDue(w.blockBlobBytes))
}

// isSampleDue reports whether entries with blobBytes in blobs must end their block, because only the last keys of blocks are candidates for a split.
func (w *writer) isSampleDue(blobBytes int64) bool {
	const minSampleCount, maxSampleBytes = 8, 8 << 20
	return blobBytes >= min(max(w.runBytes/minSampleCount, maxBlockBytes), maxSampleBytes)
}

func isWorthCompressing(compressedBytes, originalBytes int) bool {
	return compressedBytes < originalBytes-originalBytes/minSavingDivisor
}

// appendEntry adds an entry to the current block.
func (w *writer) appendEntry(key, records []byte, newestCommit hlc.Timestamp, wasCached bool) {
	route := keys.GetRoute(key)
	if w.keyCount == 0 || keys.GetIndex(key) != keys.GetIndex(w.lastKey) {
		w.finishIndex()
		w.tail.indexes, w.statistics = append(w.tail.indexes, key[:keys.IndexLength]...), append(w.statistics, indexStatistics{})
		clear(w.extentIndexes)
		if w.keyCount == 0 || bytes.Compare(route, w.tail.lowestRoute) < 0 {
			w.tail.lowestRoute = append(w.tail.lowestRoute[:0], route...)
		}
	}
	if bytes.Compare(route, w.tail.highestRoute) > 0 {
		w.tail.highestRoute = append(w.tail.highestRoute[:0], route...)
	}

	var newest Version
	older, statistics := decodeRecord(records, &newest), &w.statistics[len(w.statistics)-1]
	entryBytes, olderBytes := int64(len(key)+len(records)), int64(len(older))
	if newest.hasBlob || len(older) > 0 {
		blobBytes, obsoleteBytes := w.addBlobReferences(records)
		statistics.blobBytes += blobBytes
		entryBytes, olderBytes, w.blockBlobBytes = entryBytes+blobBytes, olderBytes+obsoleteBytes, w.blockBlobBytes+blobBytes
	}
	w.writtenBytes += entryBytes
	w.historyBytes += olderBytes
	statistics.keyCount++
	statistics.bytes += entryBytes
	if newest.Kind == Delete {
		statistics.tombstoneCount++
		statistics.obsoleteBytes += entryBytes
	} else {
		statistics.obsoleteBytes += olderBytes
	}
	if entryBytes > minRecordedEntryBytes {
		w.reference.MaxEntryBytes = max(w.reference.MaxEntryBytes, uint32(min(entryBytes, maxEntryBytes)))
	}
	// Reading the latest version of a hot row, or its neighbours, should not load a long history.
	if len(older) > w.store.limits.historyBytes {
		address := w.appendBlock(&w.file, older, typeHistory, wasCached && w.store.cache.hasFreeCapacity(w.getOrigin()))
		records = appendExtent(append(bytes.Clone(records[:len(records)-len(older)]), flagOverflow), address)
		records = binary.LittleEndian.AppendUint64(records, findLowestProposal(older))
		w.tableBytes += len(older)
	}

	if w.hasElementRanges {
		w.elementRanges.addKey(key)
	}
	for prefix := range listPrefixes(key) {
		if len(prefix) < len(key) && (w.keyCount == 0 || !bytes.HasPrefix(w.lastKey, prefix)) {
			w.prefixHashes = append(w.prefixHashes, hashKey(prefix))
		}
	}
	w.hashes, w.keyCount = append(w.hashes, hashKey(key)), w.keyCount+1
	w.offsets = binary.LittleEndian.AppendUint16(w.offsets, uint16(len(w.block)))
	w.block = append(appendPrefixed(w.block, key), records...)
	w.lastKey = append(w.lastKey[:0], key...)
	w.blockCommit = max(w.blockCommit, newestCommit)
	if wasCached {
		w.cachedCount++
	}
}

func (w *writer) finishIndex() {
	if w.hasElementRanges && w.keyCount > 0 {
		w.tail.elementRanges = w.elementRanges.finishIndex(w.tail.elementRanges)
	}
}

func (w *writer) finishBlock(isLast bool) {
	count := len(w.offsets) / 2
	for _, hash := range w.hashes {
		w.block = append(w.block, byte(hash))
	}
	w.block = binary.LittleEndian.AppendUint16(append(w.block, w.offsets...), uint16(count))
	w.storeBlock(isLast && w.keyCount == count, 4*w.cachedCount >= count)

	w.filterHashes = append(append(w.filterHashes, w.hashes...), w.prefixHashes...)
	w.reference.NewestCommit = max(w.reference.NewestCommit, w.blockCommit)
	w.tableBytes += len(w.block)
	w.sampler.offerBlock(w.lastKey, int64(len(w.block))+w.blockBlobBytes)
	w.block, w.offsets, w.hashes, w.prefixHashes = w.block[:0], w.offsets[:0], w.hashes[:0], w.prefixHashes[:0]
	w.blockCommit, w.cachedCount, w.blockBlobBytes = 0, 0, 0
}

// encodeTail completes w.tail.
func (w *writer) encodeTail() []byte {
	t := &w.tail
	t.compress()
	w.finishIndex()
	evenEntryCount := t.getBlockCount()
	if !w.hasPackedPage {
		t.firstBlocks = t.firstBlocks[:0]
	} else if w.hasLeaf {
		evenEntryCount = 0 // Blocks and leaves differ too much in size for their keys to serve as samples.
	}
	t.samples = w.sampler.finishTable(t.samples, w.lastKey, evenEntryCount)
	for index := range w.statistics {
		for _, field := range w.statistics[index].listFields() {
			t.statistics = binary.AppendUvarint(t.statistics, uint64(*field))
		}
		t.blobBytes = binary.AppendUvarint(t.blobBytes, uint64(w.statistics[index].blobBytes))
	}
	w.encoded = t.appendEncoded(w.encoded[:0])
	return bytes.Clone(w.encoded)
}

func (w *writer) finishTable() {
	if w.reference == nil {
		return
	}
	if len(w.block) > 0 {
		w.finishBlock(true)
	}
	w.finishPage(true)
	w.finishFilter()
	payload := w.encodeTail()
	w.tails = append(w.tails, pendingTail{w.reference, payload})
	w.tailBytes += len(payload) + trailerBytes
	w.reference.StoredBytes = uint32(len(w.file.data) - w.tableStart + len(payload) + trailerBytes)
	w.reference.TableBytes = uint32(w.tableBytes + len(payload) - len(w.tail.inlineBlock) - len(w.tail.inlinePage))
	w.fileTableBytes += int(w.reference.TableBytes)
	if w.hasKeyBounds {
		w.reference.LastKey = bytes.Clone(w.lastKey)
	} else {
		w.reference.Indexes = make([]uint32, 0, len(w.statistics))
		for id := range slices.Chunk(w.tail.indexes, keys.IndexLength) {
			w.reference.Indexes = append(w.reference.Indexes, uint32(keys.GetIndex(id)))
		}
		w.reference.LowestRoute, w.reference.HighestRoute = bytes.Clone(w.tail.lowestRoute), bytes.Clone(w.tail.highestRoute)
	}
	if w.isBulk {
		routes := keys.Span{Start: w.tail.lowestRoute, End: keys.Next(w.tail.highestRoute)}
		samples := w.tail.appendSamples(nil, w.reference, routes)
		quantiles := findQuantiles(samples, min(bulkSampleCount, len(samples)))
		w.reference.RouteSamples = append(append([][]byte{bytes.Clone(routes.Start)}, quantiles...), bytes.Clone(w.tail.highestRoute))
	}
	for _, section := range w.tail.listSections() {
		*section = (*section)[:0]
	}
	w.reference, w.statistics, w.tableBytes, w.keyCount = nil, w.statistics[:0], 0, 0
	w.hasPackedPage, w.hasLeaf = false, false
}
