package lsm

import "sync/atomic"

// leaf is a page with the index of its own blocks. The tail has one entry for the page, so this level of the index takes
// memory only while the page is cached, and costs no GET. See journal/decisions/index-levels.md.
type leaf struct {
	keyIndex
	// isPacked has a byte for each block, 0 or 1.
	isPacked []byte
	blocks   page
	// unpackedBlocks points to what the cache holds.
	unpackedBlocks []atomic.Pointer[block]
}

func (l *leaf) listSections() [5]*[]byte {
	return [...]*[]byte{&l.isPacked, &l.keyPrefix, &l.keyEnds, &l.keySuffixes, &l.commits}
}

func (l *leaf) appendEncoded(buffer []byte) []byte {
	for _, section := range l.listSections() {
		buffer = appendPrefixed(buffer, *section)
	}
	return append(buffer, l.blocks...)
}

func (l *leaf) decode(payload []byte) {
	for _, section := range l.listSections() {
		*section, payload = cutPrefixed(payload)
	}
	l.blocks, l.unpackedBlocks = payload, make([]atomic.Pointer[block], l.getBlockCount())
}

// blockSource is a block in memory: data, or else packed and the pointer at which the cache would keep it unpacked.
type blockSource struct {
	data            dataBlock
	packed          []byte
	unpackedPointer *atomic.Pointer[block]
}

func (l *leaf) getBlock(read *Read, position int) blockSource {
	pointer := &l.unpackedBlocks[position]
	if found := pointer.Load(); found != nil {
		if !read.isBackground {
			found.recordUse()
		}
		return blockSource{data: found.payload}
	} else if l.isPacked[position] == 0 {
		return blockSource{data: l.blocks.getBlock(position)}
	}
	return blockSource{packed: l.blocks.getBlock(position), unpackedPointer: pointer}
}
