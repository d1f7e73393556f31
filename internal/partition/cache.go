package partition

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxUses = 3
	// blockOverheadBytes approximates the block structure and its map entry.
	blockOverheadBytes = 400
)

// block is a verified block in memory. Its payload is immutable and never reused.
type block struct {
	// uses counts recent reads up to maxUses; each pass of the eviction hand takes one away.
	uses    atomic.Int32
	payload []byte
	tail    tableTail // only for typeTail
	address blockAddress

	// The cache's mutex guards these.
	shortcuts      []*atomic.Pointer[block]
	previous, next *block
}

func newBlock(address blockAddress, kind blockType, payload []byte) *block {
	b := &block{address: address, payload: payload}
	if kind == typeTail {
		b.tail.decode(payload)
		b.uses.Store(1)
	}
	return b
}

func (b *block) getMemoryBytes() int64 {
	return int64(cap(b.payload) + 8*len(b.tail.blocks) + blockOverheadBytes)
}

func (b *block) isTail() bool { return b.tail.filter != nil }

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
	blocks    map[blockAddress]*block
	loads     map[blockAddress]*load
	// ring is the sentinel of a circular list; ring.next is the next candidate for eviction.
	ring block
	// retained holds the tails that are evicted only when nothing else is left.
	retained map[blockAddress]bool
	// regionsPaidAt is when the budget of regions will be full again.
	regionsPaidAt time.Time
}

func newCache(capacity int64) *cache {
	c := &cache{capacity: capacity, blocks: map[blockAddress]*block{}, loads: map[blockAddress]*load{}}
	c.ring.previous, c.ring.next = &c.ring, &c.ring
	return c
}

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
	b := c.blocks[address]
	if b != nil && shortcut != nil && shortcut.Swap(b) != b {
		b.shortcuts = append(b.shortcuts, shortcut)
	}
	return b
}

func (c *cache) insert(b *block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := b.getMemoryBytes()
	if size > c.capacity || c.blocks[b.address] != nil {
		return
	}
	c.evictDownTo(c.capacity - size)
	c.blocks[b.address] = b
	c.usedBytes += size
	c.link(b)
}

func (c *cache) evictDownTo(byteCount int64) {
	// Concurrent readers raise uses, so the number of second chances is bounded.
	for chances := (maxUses + 1) * len(c.blocks); c.usedBytes > byteCount; chances-- {
		candidate := c.ring.next
		if uses := candidate.uses.Load(); chances > 0 && (uses > 0 || candidate.isTail() && c.retained[candidate.address]) {
			candidate.uses.Store(max(uses-1, 0))
			candidate.unlink()
			c.link(candidate)
		} else {
			c.removeLocked(candidate)
		}
	}
}

func (c *cache) remove(address blockAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b := c.blocks[address]; b != nil {
		c.removeLocked(b)
	}
}

func (c *cache) removeLocked(b *block) {
	for _, shortcut := range b.shortcuts {
		shortcut.Store(nil)
	}
	b.shortcuts = nil
	b.unlink()
	delete(c.blocks, b.address)
	c.usedBytes -= b.getMemoryBytes()
}

func (c *cache) link(b *block) {
	b.previous, b.next = c.ring.previous, &c.ring
	b.previous.next, c.ring.previous = b, b
}

func (b *block) unlink() {
	b.previous.next, b.next.previous = b.next, b.previous
	b.previous, b.next = nil, nil
}
