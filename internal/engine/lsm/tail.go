package lsm

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"spate/internal/base/cpu"
	"spate/internal/kv/keys"
)

const (
	// An extent is an offset and a length within a file.
	extentBytes = 8
	// maxPrefetchedBytes take about as long to load as two dependent misses of the processor's cache.
	maxPrefetchedBytes = 1536
	// Uncompressed blocks of this mean size get no cached pointers, which would be a third of their tail's memory.
	minWideBlockBytes = 16 << 10
)

// tableTail is the decoded root of a table's index. Its blocks are stored in pages. An uncompressed block is a page by itself, and a leaf
// counts as one block.
type tableTail struct {
	// prefixDepth is the value of filterDepth.
	prefixDepth byte
	// filter is empty if the table has none, or if filterExtents locates its parts.
	filter, filterExtents []byte
	// searchedBytes is the start of the sections that a search reads.
	searchedBytes []byte
	// filterDepth is empty, or one byte: the filter also holds the key prefixes of up to that many tuple elements.
	filterDepth []byte
	keyIndex
	// A small table has inlineBlock or inlinePage in place of pageExtents.
	inlineBlock, inlinePage []byte
	pageExtents             []byte
	// firstBlocks holds the 32-bit index of each page's first block. It is empty if no block is packed.
	firstBlocks []byte
	// indexes lists the IDs of the indexes with keys in the table, 4 bytes each, and statistics their indexStatistics.
	indexes, statistics       []byte
	lowestRoute, highestRoute []byte
	// filterStarts holds the 32-bit index of the first block of each part of the filter after the first.
	filterStarts []byte
	// blobBytes holds a varint for each index. It is empty before version 3.
	blobBytes []byte
	// samples is empty, or what a sampler has selected.
	samples []byte
	// elementRanges is empty, or has the encoded elementRanges of each index.
	elementRanges []byte

	// These point to what the cache holds. The first is nil if no block is packed, and the second if the blocks are wide.
	unpackedBlocks, pages []atomic.Pointer[block]
	// inlinePointers holds their elements if they are few.
	inlinePointers [12]atomic.Pointer[block]
	// regions has an element for each regionPageCount pages.
	regions     []region
	filterParts []filterPart
	// needsFilter is set once a read has found nothing.
	needsFilter atomic.Bool
}

// indexStatistics describes the keys of one index in a table. Its sizes are those before compression.
type indexStatistics struct {
	// tombstoneCount omits the tombstones whose rows obsoleteBytes counts.
	keyCount, tombstoneCount int64
	// obsoleteBytes is the part of bytes that tombstones and superseded versions take, plus the wide rows that the table
	// hides in older runs.
	bytes, obsoleteBytes int64
	// blobBytes is the part of bytes in blobs.
	blobBytes int64
}

func (s *indexStatistics) listFields() [4]*int64 {
	return [...]*int64{&s.keyCount, &s.tombstoneCount, &s.bytes, &s.obsoleteBytes}
}

func (t *tableTail) listSections() [19]*[]byte {
	return [...]*[]byte{
		&t.filter, &t.filterExtents, &t.indexes, &t.keyPrefix, &t.keyEnds, &t.keySuffixes, &t.commits, &t.inlineBlock, &t.inlinePage,
		&t.pageExtents, &t.firstBlocks, &t.statistics, &t.lowestRoute, &t.highestRoute, &t.filterDepth, &t.filterStarts, &t.blobBytes, &t.samples,
		&t.elementRanges,
	}
}

func (t *tableTail) appendEncoded(buffer []byte) []byte {
	for _, section := range t.listSections() {
		buffer = appendPrefixed(buffer, *section)
	}
	return buffer
}

func (t *tableTail) decode(kind blockType, payload []byte) {
	if kind == typeVersion1Tail {
		t.decodeVersion1(payload)
	} else {
		for _, section := range t.listSections() {
			if section == &t.indexes {
				t.searchedBytes = payload[:min(len(payload), maxPrefetchedBytes)]
			}
			if len(payload) > 0 { // Absent trailing sections are empty.
				*section, payload = cutPrefixed(payload)
			}
		}
	}
	pageCount := t.getPageCount()
	t.regions = make([]region, (pageCount+regionPageCount-1)/regionPageCount)
	t.filterParts = make([]filterPart, len(t.filterExtents)/extentBytes)
	isWide := pageCount > 0 && len(t.firstBlocks) == 0 && len(t.blobBytes) == 0 &&
		t.getPageAddress(FileID{}, pageCount-1).getEnd()-int64(t.getPageAddress(FileID{}, 0).offset) >= int64(pageCount)*minWideBlockBytes
	if len(t.firstBlocks) > 0 {
		pointers := t.makePointers(pageCount + t.getBlockCount())
		t.pages, t.unpackedBlocks = pointers[:pageCount], pointers[pageCount:]
	} else if !isWide {
		t.pages = t.makePointers(pageCount)
	}
	if len(t.filterDepth) > 0 {
		t.prefixDepth = t.filterDepth[0]
	}
}

func (t *tableTail) makePointers(count int) []atomic.Pointer[block] {
	if count <= len(t.inlinePointers) {
		return t.inlinePointers[:count]
	}
	return make([]atomic.Pointer[block], count)
}

// prefetchIndex overlaps the misses of the processor's cache that a search of t would have one after another.
func (t *tableTail) prefetchIndex() {
	cpu.Prefetch(t)
	cpu.PrefetchSlice(t.searchedBytes)
}

// decodeVersion1 converts an index with 20 bytes per block: the end of its last key, its extent and its highest commit.
func (t *tableTail) decodeVersion1(payload []byte) {
	const entryBytes = 20
	var entries []byte
	for _, section := range [...]*[]byte{&t.filter, &t.indexes, &entries, &t.keySuffixes, &t.lowestRoute, &t.highestRoute, &t.inlineBlock} {
		*section, payload = cutPrefixed(payload)
	}
	count := len(entries) / entryBytes
	t.keyEnds, t.pageExtents, t.commits = make([]byte, 0, 4*count), make([]byte, 0, extentBytes*count), make([]byte, 0, 8*count)
	for entry := range slices.Chunk(entries, entryBytes) {
		t.keyEnds, t.commits = append(t.keyEnds, entry[:4]...), append(t.commits, entry[12:]...)
		if len(t.inlineBlock) == 0 {
			t.pageExtents = append(t.pageExtents, entry[4:12]...)
		}
	}
}

func appendExtent(buffer []byte, address blockAddress) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, address.offset), address.length)
}

func decodeExtent(file FileID, encoded []byte) blockAddress {
	return blockAddress{file, binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint32(encoded[4:])}
}

// getPageCount returns 0 if the data is inline.
func (t *tableTail) getPageCount() int { return len(t.pageExtents) / extentBytes }

func (t *tableTail) getPageAddress(file FileID, pageIndex int) blockAddress {
	return decodeExtent(file, t.pageExtents[pageIndex*extentBytes:])
}

// findPage returns the page of a block, and the block's position in it.
func (t *tableTail) findPage(blockIndex int) (pageIndex, position int) {
	if len(t.firstBlocks) == 0 {
		return blockIndex, 0
	}
	getFirst := func(index int) int { return int(binary.LittleEndian.Uint32(t.firstBlocks[4*index:])) }
	pageIndex = sort.Search(len(t.firstBlocks)/4, func(index int) bool { return getFirst(index) > blockIndex }) - 1
	return pageIndex, blockIndex - getFirst(pageIndex)
}

// findPages returns the range of pages that may hold keys of span.
func (t *tableTail) findPages(span keys.Span) (first, end int) {
	firstBlock, endBlock := t.findBlocks(span)
	if firstBlock >= endBlock || t.getPageCount() == 0 {
		return 0, 0
	}
	first, _ = t.findPage(firstBlock)
	last, _ := t.findPage(endBlock - 1)
	return first, last + 1
}

// listPages yields, ascending and once each, the pages that may hold keys within routes of the indexes that match.
func (t *tableTail) listPages(reference *FileReference, routes keys.Span, matches indexPredicate) iter.Seq[blockAddress] {
	return func(yield func(blockAddress) bool) {
		next, file := 0, reference.getTailAddress().file
		for index, statistics := range t.listStatistics(reference) {
			if !matches(index, statistics) {
				continue
			}
			first, end := t.findPages(getKeySpan(index, routes))
			for next = max(next, first); next < end; next++ {
				if !yield(t.getPageAddress(file, next)) {
					return
				}
			}
		}
	}
}

type indexPredicate func(keys.IndexID, indexStatistics) bool

func matchAnyIndex(keys.IndexID, indexStatistics) bool { return true }

// listStatistics yields each index of the table. For version 1 it knows only the size, to the precision of a block.
func (t *tableTail) listStatistics(reference *FileReference) iter.Seq2[keys.IndexID, indexStatistics] {
	return func(yield func(keys.IndexID, indexStatistics) bool) {
		encoded, encodedBlobBytes := t.statistics, t.blobBytes
		for id := range slices.Chunk(t.indexes, keys.IndexLength) {
			index, statistics := keys.GetIndex(id), indexStatistics{}
			if len(t.statistics) == 0 {
				first, end := t.findBlocks(getKeySpan(index, keys.AllRoutes()))
				statistics.bytes = scaleBytes(int64(reference.TableBytes), int64(end-first), int64(t.getBlockCount()))
			} else {
				for _, field := range statistics.listFields() {
					value, rest := cutUvarint(encoded)
					*field, encoded = int64(value), rest
				}
			}
			if len(encodedBlobBytes) > 0 {
				value, rest := cutUvarint(encodedBlobBytes)
				statistics.blobBytes, encodedBlobBytes = int64(value), rest
			}
			if !yield(index, statistics) {
				return
			}
		}
	}
}

func (t *tableTail) hasIndex(index keys.IndexID) bool {
	for rest := t.indexes; len(rest) > 0; rest = rest[keys.IndexLength:] {
		if keys.GetIndex(rest) == index {
			return true
		}
	}
	return false
}

func (t *tableTail) appendIndexes(indexes []keys.IndexID) []keys.IndexID {
	for rest := t.indexes; len(rest) > 0; rest = rest[keys.IndexLength:] {
		indexes = append(indexes, keys.GetIndex(rest))
	}
	return indexes
}

func (t *tableTail) isWithin(routes keys.Span) bool {
	return routes.Contains(t.lowestRoute) && routes.Contains(t.highestRoute)
}
