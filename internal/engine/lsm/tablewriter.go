package lsm

import (
	"bytes"
	"encoding/binary"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

const (
	// A block of wide rows grows to limits.minBlockEntries or maxBlockBytes, so that the index of 500 GB of them fits
	// in a default cache. A larger block has one entry, and is not packed, which bounds the time of a read.
	maxBlockBytes = 40 << 10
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
	// hashes has an element per key, and prefixHashes one per distinct prefix that is not a key.
	hashes, prefixHashes []uint64
	statistics           []indexStatistics
	// hasCachedPage is set if a page of the table was added to the cache, and hasPackedPage if one is compressed.
	hasCachedPage, hasPackedPage bool

	// The current page.
	page, pageOffsets []byte
	wasPageCached     bool
	packer            packer

	// The current data block.
	block, offsets []byte
	lastKey        []byte
	blockCommit    hlc.Timestamp
	cachedCount    int
}

// isBlockFull reports whether an entry of entryBytes must start another block.
func (w *writer) isBlockFull(entryBytes int) bool {
	count := len(w.offsets) / 2
	size := len(w.block) + 3*count + entryBytes + 8
	return count > 0 && (size > maxBlockBytes || size > w.store.limits.blockBytes && count >= w.store.limits.minBlockEntries)
}

// appendEntry adds an entry to the current block.
func (w *writer) appendEntry(key, records []byte, newestCommit hlc.Timestamp, wasCached bool) {
	route := keys.GetRoute(key)
	if len(w.hashes) == 0 || keys.GetIndex(key) != keys.GetIndex(w.lastKey) {
		w.tail.indexes, w.statistics = append(w.tail.indexes, key[:keys.IndexLength]...), append(w.statistics, indexStatistics{})
		if len(w.hashes) == 0 || bytes.Compare(route, w.tail.lowestRoute) < 0 {
			w.tail.lowestRoute = append(w.tail.lowestRoute[:0], route...)
		}
	}
	if bytes.Compare(route, w.tail.highestRoute) > 0 {
		w.tail.highestRoute = append(w.tail.highestRoute[:0], route...)
	}

	var newest Version
	older, entryBytes, statistics := decodeRecord(records, &newest), len(key)+len(records), &w.statistics[len(w.statistics)-1]
	w.historyBytes += int64(len(older))
	statistics.keyCount++
	statistics.bytes += int64(entryBytes)
	if newest.Kind == Delete {
		statistics.tombstoneCount++
		statistics.obsoleteBytes += int64(entryBytes)
	} else {
		statistics.obsoleteBytes += int64(len(older))
	}
	if entryBytes > minRecordedEntryBytes {
		w.reference.MaxEntryBytes = max(w.reference.MaxEntryBytes, uint32(entryBytes))
	}
	// Reading the latest version of a hot row, or its neighbours, should not load a long history.
	if len(older) > w.store.limits.historyBytes {
		address := w.appendBlock(older, typeHistory, wasCached && w.store.cache.hasFreeCapacity())
		records = appendExtent(append(bytes.Clone(records[:len(records)-len(older)]), flagOverflow), address)
		records = binary.LittleEndian.AppendUint64(records, findLowestProposal(older))
		w.tableBytes += len(older)
	}

	for prefix := range listPrefixes(key) {
		if len(prefix) < len(key) && (len(w.hashes) == 0 || !bytes.HasPrefix(w.lastKey, prefix)) {
			w.prefixHashes = append(w.prefixHashes, hashKey(prefix))
		}
	}
	w.hashes = append(w.hashes, hashKey(key))
	w.offsets = binary.LittleEndian.AppendUint16(w.offsets, uint16(len(w.block)))
	w.block = append(appendPrefixed(w.block, key), records...)
	w.lastKey = append(w.lastKey[:0], key...)
	w.blockCommit = max(w.blockCommit, newestCommit)
	if wasCached {
		w.cachedCount++
	}
}

func (w *writer) finishBlock(isLast bool) {
	count := len(w.offsets) / 2
	for _, hash := range w.hashes[len(w.hashes)-count:] {
		w.block = append(w.block, byte(hash))
	}
	w.block = binary.LittleEndian.AppendUint16(append(w.block, w.offsets...), uint16(count))
	w.storeBlock(isLast && w.tail.getBlockCount() == 0, 4*w.cachedCount >= count)

	w.tail.keySuffixes = append(w.tail.keySuffixes, w.lastKey...)
	w.tail.keyEnds = binary.LittleEndian.AppendUint32(w.tail.keyEnds, uint32(len(w.tail.keySuffixes)))
	w.tail.commits = binary.LittleEndian.AppendUint64(w.tail.commits, w.blockCommit)
	w.reference.NewestCommit = max(w.reference.NewestCommit, w.blockCommit)
	w.tableBytes += len(w.block)
	w.block, w.offsets, w.blockCommit, w.cachedCount = w.block[:0], w.offsets[:0], 0, 0
}

// storeBlock puts the completed w.block into the tail, the current page or a page of its own.
func (w *writer) storeBlock(isOnlyBlock, wasCached bool) {
	packed := w.block
	if len(w.block) <= maxBlockBytes && (!isOnlyBlock || len(w.block) > maxInlineBlockBytes) {
		packed = w.packer.packBlock(w.block)
	}
	isPacked := len(packed) < len(w.block)-len(w.block)/minSavingDivisor
	if !isPacked && isOnlyBlock && len(w.block) <= w.store.limits.inlineBytes {
		w.tail.inlineBlock = append(w.tail.inlineBlock, w.block...)
		return
	}
	if !isPacked || len(w.page)+len(packed) > w.store.limits.pageBytes {
		w.finishPage(false)
	}
	if len(w.page) == 0 {
		w.tail.firstBlocks = binary.LittleEndian.AppendUint32(w.tail.firstBlocks, uint32(w.tail.getBlockCount()))
	}
	if !isPacked {
		w.appendPage(w.block, typeData, wasCached)
		return
	}
	w.pageOffsets = binary.LittleEndian.AppendUint16(w.pageOffsets, uint16(len(w.page)))
	w.page, w.wasPageCached, w.hasPackedPage = append(w.page, packed...), w.wasPageCached || wasCached, true
}

func (w *writer) finishPage(isLast bool) {
	if len(w.page) == 0 {
		return
	}
	w.page = binary.LittleEndian.AppendUint16(append(w.page, w.pageOffsets...), uint16(len(w.pageOffsets)/2))
	if isLast && w.tail.getPageCount() == 0 && len(w.page) <= w.store.limits.inlineBytes {
		w.tail.inlinePage = append(w.tail.inlinePage, w.page...)
	} else {
		w.appendPage(w.page, typePage, w.wasPageCached)
	}
	w.page, w.pageOffsets, w.wasPageCached = w.page[:0], w.pageOffsets[:0], false
}

func (w *writer) appendPage(payload []byte, kind blockType, wasCached bool) {
	shouldCache := wasCached || w.store.cache.hasFreeCapacity()
	w.tail.pageExtents = appendExtent(w.tail.pageExtents, w.appendBlock(payload, kind, shouldCache))
	w.hasCachedPage = w.hasCachedPage || shouldCache
}

// storeFilter keeps a large filter out of the tail, because only reads of absent keys need it. It omits one that
// would take half as much memory as the pages that it saves reading.
func (w *writer) storeFilter() {
	w.prefixHashes = append(w.prefixHashes, w.hashes...)
	hashes := w.prefixHashes
	w.prefixHashes, w.tail.filterDepth = hashes[:0], append(w.tail.filterDepth, filterDepth)
	switch size := getFilterBytes(len(hashes)); {
	case size <= w.store.limits.inlineBytes:
		w.tail.filter = appendFilter(w.tail.filter, hashes)
	case 2*size <= len(w.data)-w.tableStart:
		w.block = appendFilter(w.block[:0], hashes)
		w.tail.filterExtent = appendExtent(w.tail.filterExtent, w.appendBlock(w.block, typeFilter, w.hasCachedPage))
	}
}

// encodeTail completes w.tail, and removes from it what the reader can infer.
func (w *writer) encodeTail() []byte {
	t := &w.tail
	whole, count := tableTail{keyEnds: slices.Clone(t.keyEnds), keySuffixes: t.keySuffixes}, t.getBlockCount()
	t.keyPrefix = append(t.keyPrefix, w.lastKey[:getSharedLength(whole.getKeySuffix(0), w.lastKey)]...)
	t.keyEnds, t.keySuffixes = t.keyEnds[:0], t.keySuffixes[:0]
	for blockIndex := range count {
		t.keySuffixes = append(t.keySuffixes, whole.getKeySuffix(blockIndex)[len(t.keyPrefix):]...)
		t.keyEnds = binary.LittleEndian.AppendUint32(t.keyEnds, uint32(len(t.keySuffixes)))
	}
	if bytes.Equal(t.commits[8:], t.commits[:8*count-8]) { // all are equal
		t.commits = t.commits[:0]
	}
	if !w.hasPackedPage {
		t.firstBlocks = t.firstBlocks[:0]
	}
	for index := range w.statistics {
		for _, field := range w.statistics[index].listFields() {
			t.statistics = binary.AppendUvarint(t.statistics, uint64(*field))
		}
	}
	w.block = t.appendEncoded(w.block[:0])
	return bytes.Clone(w.block)
}

func (w *writer) finishTable() {
	if w.reference == nil {
		return
	}
	if len(w.block) > 0 {
		w.finishBlock(true)
	}
	w.finishPage(true)
	w.storeFilter()
	payload := w.encodeTail()
	w.tails = append(w.tails, pendingTail{w.reference, payload})
	w.tailBytes += len(payload) + trailerBytes
	w.reference.StoredBytes = uint32(len(w.data) - w.tableStart + len(payload) + trailerBytes)
	w.reference.TableBytes = uint32(w.tableBytes + len(payload) - len(w.tail.inlineBlock) - len(w.tail.inlinePage))
	w.fileTableBytes += int(w.reference.TableBytes)
	if w.hasKeyBounds {
		w.reference.LastKey = bytes.Clone(w.lastKey)
	}
	if w.isBulk {
		routes := keys.Span{Start: w.tail.lowestRoute, End: keys.Next(w.tail.highestRoute)}
		quantiles := findQuantiles(w.tail.appendSamples(nil, w.reference, routes), min(bulkSampleCount, w.tail.getBlockCount()))
		w.reference.RouteSamples = append(append([][]byte{bytes.Clone(routes.Start)}, quantiles...), bytes.Clone(w.tail.highestRoute))
	}
	for _, section := range w.tail.listSections() {
		*section = (*section)[:0]
	}
	w.reference, w.hashes, w.statistics, w.block = nil, w.hashes[:0], w.statistics[:0], w.block[:0]
	w.tableBytes, w.hasCachedPage, w.hasPackedPage = 0, false, false
}
