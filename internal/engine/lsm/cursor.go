package lsm

import (
	"slices"

	"spate/internal/base/cpu"
	"spate/internal/kv/keys"
)

// cursor is a position in one layer.
type cursor struct {
	// key is nil once the cursor has left the span.
	key []byte
	// isCurrent is set if key is the merger's current key.
	isCurrent bool
	// wasCached is set in a background read if the block is in memory for other reasons.
	wasCached bool
	// deferredKey is set in a background read while the block is too large to keep one for each layer, and has not been loaded. It is
	// the block's only key.
	deferredKey []byte

	memory *memtable
	row    arenaAddress

	layer *layer
	tail  *tableTail
	// leaf is set if the block at blockIndex is one. The cursor is then in its block at leafPosition.
	leaf         *leaf
	leafPosition int
	// data is nil if stream reads packed.
	data                         dataBlock
	stream                       entryStream
	packed, records              []byte
	tableIndex, blockIndex, slot int
}

func (c *cursor) openHistory(h *history) {
	if c.memory != nil {
		h.openMemory(c.memory, c.row)
	} else {
		h.openRecords(&c.layer.tables[c.tableIndex], c.records)
	}
}

func (m *merger) setKey(c *cursor, key []byte) {
	if c.key = key; m.isPastEnd(key) {
		c.key = nil
	}
}

func (m *merger) prefetchIndex(c *cursor) {
	if c.memory != nil {
		c.memory.prefetchIndex()
	} else if found := c.layer.tables[c.layer.findTable(m.getOrigin())].cachedPointer.Load(); found != nil {
		found.tail.prefetchIndex()
	}
}

// startSeek finds the block or the indexed row at which finishSeek continues.
func (m *merger) startSeek(c *cursor) bool {
	if c.memory != nil {
		c.row = c.memory.findIndexedRow(m.getOrigin())
		cpu.Prefetch(c.memory.getRow(c.row))
		return true
	}
	c.tableIndex, c.tail, c.leaf = c.layer.findTable(m.getOrigin()), nil, nil
	ok := m.findBlock(c, seekCost)
	if !ok && m.prefix.depth > 0 && c.tail != nil {
		m.read.requestFilter(&c.layer.tables[c.tableIndex], c.tail, c.blockIndex)
	}
	return ok
}

func (m *merger) finishSeek(c *cursor) bool {
	if c.memory == nil {
		hasBlock := c.hasBlock()
		ok := m.enterBlock(c)
		if hasBlock && ok && c.key == nil && m.prefix.depth > 0 && c.tail != nil {
			c.tail.recordAbsence()
		}
		return ok
	}
	below, above := c.memory.findNeighboursFrom(c.row, m.getOrigin())
	if m.reverse {
		m.loadRow(c, below)
	} else {
		m.loadRow(c, above)
	}
	return true
}

func (m *merger) advanceCursor(c *cursor) bool {
	if c.memory != nil {
		if m.reverse {
			m.loadRow(c, c.memory.getRow(c.row).previous.Load())
		} else {
			m.loadRow(c, c.memory.getNext(c.row))
		}
		return true
	}
	key := m.loadNextEntry(c)
	if key != nil {
		m.setKey(c, key)
		return true
	}
	c.leaveBlock(m.getStep())
	return m.findBlock(c, passCost) && m.enterBlock(c)
}

func (m *merger) loadRow(c *cursor, address arenaAddress) {
	c.key, c.row = nil, address
	if address != headAddress {
		m.setKey(c, c.memory.arena.getKey(address))
	}
}

// loadSlot returns the key at slot of c.data, or nil if there is none.
func (c *cursor) loadSlot(slot int) (key []byte) {
	if slot >= 0 && slot < c.data.getCount() {
		c.slot = slot
		key, c.records = c.data.getEntry(slot)
	}
	return key
}

// loadStreamedEntry returns the key of the current entry of c.stream.
func (m *merger) loadStreamedEntry(c *cursor) []byte {
	if m.read.isBackground {
		c.records = c.stream.records
		return c.stream.key
	}
	copied, length := m.workspace.concatenate(c.stream.key, c.stream.records), len(c.stream.key)
	c.records = copied[length:]
	return copied[:length:length]
}

// loadNextEntry moves c within its block and returns the key there. At the end of the block it returns nil and leaves c unchanged.
func (m *merger) loadNextEntry(c *cursor) []byte {
	if c.deferredKey != nil {
		return nil
	} else if c.data != nil {
		return c.loadSlot(c.slot + m.getStep())
	}
	found := c.stream.next()
	if !found {
		return nil
	}
	return m.loadStreamedEntry(c)
}

// loadFirstEntry returns the first key of the iteration in c.data, or else in c.packed, or nil if there is none.
func (m *merger) loadFirstEntry(c *cursor) []byte {
	switch {
	case c.deferredKey != nil:
		return c.deferredKey
	case m.reverse:
		return c.loadSlot(c.data.search(m.span.End) - 1)
	case c.data != nil:
		return c.loadSlot(c.data.search(m.span.Start))
	}
	c.stream.open(c.packed)
	found := c.stream.seek(m.span.Start)
	if !found {
		return nil
	}
	return m.loadStreamedEntry(c)
}

func (c *cursor) hasBlock() bool { return c.data != nil || c.packed != nil || c.deferredKey != nil }

// leaveBlock must precede findBlock for the next block in the direction of step.
func (c *cursor) leaveBlock(step int) {
	c.leafPosition += step
	if c.leaf == nil || c.leafPosition < 0 || c.leafPosition == c.leaf.getBlockCount() {
		c.leaf, c.blockIndex = nil, c.blockIndex+step
	}
}

// enterBlock moves c to the first key of the span from the result of findBlock onward.
func (m *merger) enterBlock(c *cursor) bool {
	ok := true
	for c.hasBlock() {
		key := m.loadFirstEntry(c)
		if key != nil {
			m.setKey(c, key)
			break
		}
		c.leaveBlock(m.getStep())
		ok = m.findBlock(c, seekCost)
	}
	return ok
}

// findBlock gives c the first block that may have keys of the span, if any, from c.blockIndex onward; if c.tail is nil,
// from its table onward. cost is that of reading a packed block.
func (m *merger) findBlock(c *cursor, cost int) bool {
	c.key, c.data, c.packed, c.records, c.deferredKey = nil, nil, nil, nil, nil
	if m.reverse {
		cost = unpackCost // An entryStream moves only forward.
	}
	for {
		t := &c.layer.tables[c.tableIndex]
		if c.tail == nil && !t.mayHoldKeys(m.span) {
			if !m.leaveTable(c) {
				return true
			}
			continue
		}
		if c.tail == nil {
			c.tail = m.read.findTail(t)
			if c.tail == nil {
				return false
			}
			switch {
			case !c.tail.hasIndex(keys.GetIndex(m.span.Start)) || m.read.excludesPrefix(t, c.tail, &m.prefix, m.span.Start):
				c.blockIndex = -1
			case m.reverse:
				c.blockIndex = min(c.tail.search(m.span.End), c.tail.getBlockCount()-1)
			default:
				c.blockIndex = c.tail.search(m.span.Start)
			}
		}
		if c.blockIndex < 0 || c.blockIndex >= c.tail.getBlockCount() {
			if !m.leaveTable(c) {
				return true
			}
			continue
		}
		if m.reverse && c.tail.endsBelow(c.blockIndex, m.span.Start) {
			return true
		}
		if m.read.isBackground && c.tail.getPageCount() > 0 && c.getPageAddress().length > maxRangeBytes {
			c.deferredKey = slices.Concat(c.tail.keyPrefix, c.tail.getKeySuffix(c.blockIndex)) // see maxBlockBytes
			return true
		}
		return m.loadBlock(c, cost)
	}
}

// getPageAddress requires a table whose data is not inline.
func (c *cursor) getPageAddress() blockAddress {
	pageIndex, _ := c.tail.findPage(c.blockIndex)
	return c.tail.getPageAddress(c.layer.tables[c.tableIndex].tail.file, pageIndex)
}

// loadBlock gives c the block at c.blockIndex.
func (m *merger) loadBlock(c *cursor, cost int) bool {
	var source blockSource
	if c.leaf == nil {
		var ok bool
		source, c.leaf, ok = m.read.findData(&c.layer.tables[c.tableIndex], c.tail, c.blockIndex)
		if !ok {
			m.readAhead(c)
			return false
		}
		if m.read.isBackground {
			c.wasCached = c.tail.getPageCount() == 0 || m.read.cache.find(c.getPageAddress(), nil) != nil
		}
		if c.leaf != nil {
			c.leafPosition = min(c.leaf.search(m.getOrigin()), c.leaf.getBlockCount()-1)
		}
	}
	if c.leaf != nil {
		source = c.leaf.getBlock(m.read, c.leafPosition)
	}
	c.data, c.packed = m.workspace.unpackIfDue(m.read, &source, cost+len(source.packed)), source.packed
	c.data.prefetch()
	return true
}

// loadDeferredBlock must precede openHistory in a background read.
func (m *merger) loadDeferredBlock(c *cursor) bool {
	if c.deferredKey == nil {
		return true
	}
	c.deferredKey = nil
	ok := m.loadBlock(c, seekCost)
	if ok {
		c.loadSlot(0)
	}
	return ok
}

// leaveTable moves c to the next table and reports whether that may have keys of the span.
func (m *merger) leaveTable(c *cursor) bool {
	next := c.tableIndex + m.getStep()
	if next < 0 || next >= len(c.layer.tables) || m.isPastEnd(c.layer.tables[max(next, c.tableIndex)].reference.LowerKey) {
		return false
	}
	c.tableIndex, c.tail = next, nil
	return true
}

// readAhead requests the pages of the span that follow the one that c has missed. The more cached
// pages precede it, the longer the scan has probably run, and the more are requested.
func (m *merger) readAhead(c *cursor) {
	step, file := m.getStep(), c.layer.tables[c.tableIndex].tail.file
	missed, _ := c.tail.findPage(c.blockIndex)
	isCached := func(pageIndex int) bool { return m.read.hasBlock(c.tail.getPageAddress(file, pageIndex)) }
	count := minReadAheadPages
	if m.read.isBackground {
		count = maxReadAheadPages
	}
	for behind := missed - step; count < maxReadAheadPages; behind -= step {
		if behind < 0 || behind >= c.tail.getPageCount() || !isCached(behind) {
			break
		}
		count += 4
	}
	first, end := c.tail.findPages(m.span)
	remainingBytes := maxRangeBytes
	for ahead := missed + step; count > 1 && ahead >= first && ahead < end && !isCached(ahead); ahead += step {
		address := c.tail.getPageAddress(file, ahead)
		if remainingBytes -= int(address.length); remainingBytes < 0 {
			break
		}
		m.read.missing = append(m.read.missing, address)
		count--
	}
}
