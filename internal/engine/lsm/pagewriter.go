package lsm

import (
	"bytes"
	"encoding/binary"
)

// A table of up to flatPageCount times limits.pageBytes, before compression, has no leaves.
const flatPageCount = 8

// isFlat reports whether the table is so small that its tail can index every block, which saves each read a step.
func (w *writer) isFlat() bool {
	return max(w.runBytes, int64(w.tableBytes)) <= flatPageCount*int64(w.store.limits.pageBytes)
}

// storeBlock adds the completed w.block to the current page, or to a new one.
func (w *writer) storeBlock(isOnlyBlock, wasCached bool) {
	stored, isPacked := w.block, byte(0)
	if len(w.block) <= maxBlockBytes && (!isOnlyBlock || len(w.block) > maxInlineBlockBytes) {
		if packed := w.packer.packBlock(w.block); isWorthCompressing(len(packed), len(w.block)) {
			stored, isPacked = packed, 1
		}
	}
	p := &w.page
	needsLeaf := isPacked == 0 || bytes.IndexByte(p.isPacked, 0) >= 0
	if needsLeaf && w.isFlat() || max(len(p.blocks)+len(stored), len(p.keySuffixes)) > w.store.limits.pageBytes || p.getBlockCount() == maxPageBlocks {
		w.finishPage(false)
		w.divideFilter()
	}
	if len(stored) > maxBlockBytes { // It fills a page, and is not copied twice.
		w.tail.startPage()
		w.tail.addBlock(w.lastKey, w.blockCommit)
		w.appendPage(stored, typeData, wasCached)
		return
	}
	p.addBlock(w.lastKey, w.blockCommit)
	w.pageOffsets = binary.LittleEndian.AppendUint16(w.pageOffsets, uint16(len(p.blocks)))
	p.blocks, p.isPacked = append(p.blocks, stored...), append(p.isPacked, isPacked)
	w.pageCommit, w.wasPageCached = max(w.pageCommit, w.blockCommit), w.wasPageCached || wasCached
}

// finishPage stores the current page as a leaf, unless it is one block that is not packed, or all packed in a flat or one-page table.
func (w *writer) finishPage(isLast bool) {
	p, t := &w.page, &w.tail
	count, isOnlyPage := p.getBlockCount(), isLast && t.getPageCount() == 0
	if count == 0 {
		return
	}
	isAllPacked := bytes.IndexByte(p.isPacked, 0) < 0
	if count > 1 || isAllPacked {
		p.blocks = binary.LittleEndian.AppendUint16(append(p.blocks, w.pageOffsets...), uint16(count))
	}
	payload, kind, inlineSection := p.blocks, typeData, &t.inlineBlock
	t.startPage()
	if isAllPacked && (isOnlyPage || w.isFlat()) {
		for position := range count {
			t.addBlock(p.getKeySuffix(position), binary.LittleEndian.Uint64(p.commits[8*position:]))
		}
		kind, inlineSection, w.hasPackedPage = typePage, &t.inlinePage, true
	} else {
		t.addBlock(p.getKeySuffix(count-1), w.pageCommit)
		if count > 1 || isAllPacked {
			p.compress()
			w.encoded = p.appendEncoded(w.encoded[:0])
			payload, kind, w.hasLeaf = w.encoded, typeLeaf, true
		}
	}
	if isOnlyPage && kind != typeLeaf && len(payload) <= w.store.limits.inlineBytes {
		*inlineSection = append(*inlineSection, payload...)
	} else {
		w.appendPage(payload, kind, w.wasPageCached)
	}
	for _, section := range p.listSections() {
		*section = (*section)[:0]
	}
	p.blocks, w.pageOffsets, w.pageCommit, w.wasPageCached = p.blocks[:0], w.pageOffsets[:0], 0, false
}

// startPage must precede addBlock for the blocks of a page.
func (t *tableTail) startPage() {
	t.firstBlocks = binary.LittleEndian.AppendUint32(t.firstBlocks, uint32(t.getBlockCount()))
}

func (w *writer) appendPage(payload []byte, kind blockType, wasCached bool) {
	shouldCache := wasCached || w.store.cache.hasFreeCapacity(w.getOrigin())
	w.tail.pageExtents = appendExtent(w.tail.pageExtents, w.appendBlock(&w.file, payload, kind, shouldCache))
	w.hasCachedPage = w.hasCachedPage || shouldCache
}

func (w *writer) isFilterSmall() bool {
	return getFilterBytes(len(w.filterHashes)) <= w.store.limits.inlineBytes
}

// divideFilter starts another part of the filter with w.block, which starts a page, if the current one is large enough.
func (w *writer) divideFilter() {
	if len(w.filterHashes) == 0 || w.isFilterSmall() {
		return
	}
	w.finishFilter()
	w.tail.filterStarts = binary.LittleEndian.AppendUint32(w.tail.filterStarts, uint32(w.tail.getBlockCount()))
	firstKey, _ := dataBlock(w.block).getEntry(0)
	for prefix := range listPrefixes(firstKey) {
		w.filterHashes = append(w.filterHashes, hashKey(prefix))
	}
}

// finishFilter keeps a large filter out of the tail, because only reads of absent keys need it. A part follows its pages, so that one
// GET reads both. It is omitted if it would take half as much memory as the pages that it saves reading.
func (w *writer) finishFilter() {
	w.tail.filterDepth = append(w.tail.filterDepth[:0], filterDepth)
	switch {
	case len(w.tail.filterExtents) == 0 && w.isFilterSmall():
		w.tail.filter = appendFilter(w.tail.filter, w.filterHashes)
	case 2*getFilterBytes(len(w.filterHashes)) <= len(w.file.data)-w.filterStart:
		w.encoded = appendFilter(w.encoded[:0], w.filterHashes)
		w.tail.filterExtents = appendExtent(w.tail.filterExtents, w.appendBlock(&w.file, w.encoded, typeFilter, w.hasCachedPage))
	default:
		w.tail.filterExtents = appendExtent(w.tail.filterExtents, blockAddress{offset: uint32(len(w.file.data))})
	}
	w.filterHashes, w.filterStart, w.hasCachedPage = w.filterHashes[:0], len(w.file.data), false
}
