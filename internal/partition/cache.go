package partition

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxUses = 3
	// blockOverheadBytes approximates the block structure and its entries in the cache, tailOverheadBytes a tableTail.
	blockOverheadBytes = 200
	tailOverheadBytes  = 200
)

// block is a verified block in memory. Its payload is immutable and never reused. A full cache has about 100,000, which
// decide how long the collector marks, so it is small and has few pointers. See journal/cpu-warm-state.md.
type block struct {
	payload []byte
	tail    *tableTail // only for typeTail
	// shortcut is the first that points to the block. The cache's mutex guards it.
	shortcut *atomic.Pointer[block]
	address  blockAddress
	// uses counts recent reads up to maxUses; each pass of the eviction hand takes one away.
	uses atomic.Int32
}

func newBlock(address blockAddress, kind blockType, payload []byte) *block {
	if kind != typeTail {
		return &block{address: address, payload: payload}
	}
	adjacent := &struct {
		block
		decoded tableTail
	}{block: block{address: address, payload: payload}}
	adjacent.tail = &adjacent.decoded
	adjacent.tail.decode(payload)
	adjacent.uses.Store(1)
	return &adjacent.block
}

func (b *block) getMemoryBytes() int64 {
	if b.isTail() {
		return int64(cap(b.payload) + 8*len(b.tail.blocks) + blockOverheadBytes + tailOverheadBytes)
	}
	return int64(cap(b.payload) + blockOverheadBytes)
}

func (b *block) isTail() bool { return b.tail != nil }

func (b *block) recordUse() {
	if uses := b.uses.Load(); uses < maxUses {
		b.uses.Store(uses + 1)
	}
}

// cache holds blocks within a byte budget and evicts by CLOCK. A reader keeps a shortcut to each
// block that it has looked up, which eviction clears, so a hit costs one atomic load.
type cache struct {
	mutex     sync.Mutex
	capacity  int64
	usedBytes int64
	loads     map[blockAddress]*load
	// indexes locates each cached block in entries.
	indexes map[blockAddress]int32
	// entries[0] is the sentinel of a circular list, whose next is the next candidate for eviction.
	entries     []cacheEntry
	freeIndexes []int32
	// moreShortcuts holds the shortcuts of a block other than block.shortcut.
	moreShortcuts map[blockAddress][]*atomic.Pointer[block]
	// retained holds the tails that are evicted only when nothing else is left.
	retained map[blockAddress]bool
	// regionsPaidAt is when the budget of regions will be full again.
	regionsPaidAt time.Time
}

type cacheEntry struct {
	block          *block
	previous, next int32
}

func newCache(capacity int64) *cache {
	return &cache{
		capacity: capacity, loads: map[blockAddress]*load{}, indexes: map[blockAddress]int32{}, entries: make([]cacheEntry, 1),
		moreShortcuts: map[blockAddress][]*atomic.Pointer[block]{},
	}
}

// getLocked returns the cached block at address, or nil.
func (c *cache) getLocked(address blockAddress) *block { return c.entries[c.indexes[address]].block }

func (c *cache) getUsedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

// hasRoom reports whether blocks that nobody has asked for can be added without evicting others soon.
func (c *cache) hasRoom() bool { return c.getUsedBytes() < c.getCapacity()/4*3 }

func (c *cache) getCapacity() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.capacity
}

func (c *cache) setCapacity(capacity int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.capacity = capacity
	c.evictDownTo(capacity)
}

func (c *cache) setRetained(tails map[blockAddress]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retained = tails
}

// find returns the cached block at address, or nil. It sets shortcut, if not nil, until eviction.
func (c *cache) find(address blockAddress, shortcut *atomic.Pointer[block]) *block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b := c.getLocked(address)
	switch {
	case b == nil || shortcut == nil || shortcut.Swap(b) == b:
	case b.shortcut == nil:
		b.shortcut = shortcut
	default:
		c.moreShortcuts[address] = append(c.moreShortcuts[address], shortcut)
	}
	return b
}

func (c *cache) insert(b *block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := b.getMemoryBytes()
	if size > c.capacity || c.getLocked(b.address) != nil {
		return
	}
	c.evictDownTo(c.capacity - size)
	index := int32(len(c.entries))
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
	} else {
		c.entries = append(c.entries, cacheEntry{})
	}
	c.indexes[b.address], c.entries[index].block = index, b
	c.usedBytes += size
	c.link(index)
}

func (c *cache) evictDownTo(byteCount int64) {
	// Concurrent readers raise uses, so the number of second chances is bounded.
	for chances := (maxUses + 1) * len(c.indexes); c.usedBytes > byteCount; chances-- {
		index := c.entries[0].next
		candidate := c.entries[index].block
		if uses := candidate.uses.Load(); chances > 0 && (uses > 0 || candidate.isTail() && c.retained[candidate.address]) {
			candidate.uses.Store(max(uses-1, 0))
			c.unlink(index)
			c.link(index)
		} else {
			c.removeLocked(index)
		}
	}
}

func (c *cache) remove(address blockAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, found := c.indexes[address]; found {
		c.removeLocked(index)
	}
}

func (c *cache) removeLocked(index int32) {
	b := c.entries[index].block
	if b.shortcut != nil {
		b.shortcut.Store(nil)
		b.shortcut = nil
	}
	for _, shortcut := range c.moreShortcuts[b.address] {
		shortcut.Store(nil)
	}
	delete(c.moreShortcuts, b.address)
	delete(c.indexes, b.address)
	c.unlink(index)
	c.entries[index].block, c.freeIndexes = nil, append(c.freeIndexes, index)
	c.usedBytes -= b.getMemoryBytes()
}

func (c *cache) link(index int32) {
	last := c.entries[0].previous
	c.entries[index].previous, c.entries[index].next = last, 0
	c.entries[last].next, c.entries[0].previous = index, index
}

func (c *cache) unlink(index int32) {
	entry := c.entries[index]
	c.entries[entry.previous].next, c.entries[entry.next].previous = entry.next, entry.previous
}
