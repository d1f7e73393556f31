package lsm

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"spate/internal/base/diskcache"
)

const (
	maxUses = 3
	// blockOverheadBytes approximates the block structure and its entries in the cache.
	blockOverheadBytes = 200
	tailOverheadBytes  = int(unsafe.Sizeof(tableTail{}))
	// Tails and filters are evicted only above metadataPercent of the cache, and those in use only above usedMetadataPercent: a
	// read needs the tails of all runs, but one page. Unpacked blocks are evicted only above unpackedPercent of the rest.
	// Each class may use what the others leave free.
	metadataPercent     = 66
	usedMetadataPercent = 95
	unpackedPercent     = 25
	// If misses replace more than 1/frequentMissDivisor of the cache in one generation, the shares of unpacked blocks and of wide rows are
	// divided by shortageDivisor.
	frequentMissDivisor = 64
	shortageDivisor     = 8
)

// block is a verified block in memory. Its payload is immutable and never reused. A full cache has about 100,000, which
// decide how long the garbage collector marks, so it is small and has few pointers. See journal/decisions/cpu-warm-state.md.
type block struct {
	payload []byte
	// cachedPointer is the first that points to the block, and entry its index in cache.entries, or 0. The cache's mutex guards both.
	cachedPointer *atomic.Pointer[block]
	// address is zero for a block that was unpacked from a page, which only its cachedPointer leads to.
	address blockAddress
	leaf    *leaf
	// tail is set only for a tail. It and the fields below share a cache line with the filter of the tableTail that follows.
	tail  *tableTail
	entry int32
	// uses counts recent reads up to maxUses; each pass of the eviction hand takes one away.
	uses   atomic.Int32
	kind   blockType
	origin blockOrigin
	// The cache's mutex guards class.
	class blockClass
}

// blockClass selects one of the cache's lists. It is also the index of that list's sentinel.
type blockClass uint8

const (
	classStored blockClass = iota
	classUnpacked
	classMetadata
	classProbation
	classCount
)

func newBlock(address blockAddress, kind blockType, payload []byte) *block {
	if kind == typeLeaf {
		adjacent := &struct {
			block
			decoded leaf
		}{block: block{address: address, kind: kind, payload: payload}}
		adjacent.leaf = &adjacent.decoded
		adjacent.leaf.decode(payload)
		return &adjacent.block
	} else if kind != typeTail && kind != typeVersion1Tail {
		return &block{address: address, kind: kind, payload: payload}
	}
	adjacent := &struct {
		block
		decoded tableTail
	}{block: block{address: address, kind: kind, payload: payload}}
	adjacent.tail = &adjacent.decoded
	adjacent.tail.decode(kind, payload)
	return &adjacent.block
}

func (b *block) getMemoryBytes() int64 {
	size := cap(b.payload) + blockOverheadBytes
	if b.tail != nil {
		size += 8*(len(b.tail.unpackedBlocks)+len(b.tail.pages)+2*len(b.tail.filterParts)) + tailOverheadBytes
	} else if b.leaf != nil {
		size += 8*len(b.leaf.unpackedBlocks) + int(unsafe.Sizeof(leaf{}))
	}
	if b.kind == typeVersion1Tail {
		size += cap(b.tail.keyEnds) + cap(b.tail.pageExtents) + cap(b.tail.commits)
	}
	return int64(size)
}

func (b *block) recordUse() {
	if uses := b.uses.Load(); uses < maxUses {
		b.uses.Store(uses + 1)
	}
}

// cache holds blocks within a byte budget and evicts by CLOCK within each blockClass. A reader keeps a pointer to each
// block that it has looked up, which eviction clears, so a hit costs one atomic load.
type cache struct {
	// filterCount counts the filters that have been added.
	filterCount atomic.Uint32
	_           [64]byte // Reads load filterCount.
	// loadingBytes counts the GETs in flight or waiting for the window.
	loadingBytes atomic.Int64
	// unpackCount counts the blocks that reads have unpacked.
	unpackCount atomic.Int64
	// disk is nil without a disk tier.
	disk *diskcache.Cache[blockAddress]

	mutex      sync.Mutex
	capacity   int64
	classBytes [classCount]int64
	// isIncomplete is set for a class that has lost or refused a block for lack of capacity.
	isIncomplete [classCount]bool
	loads        map[blockAddress]*load
	// indexes locates each cached block that has an address in entries.
	indexes map[blockAddress]int32
	// entries[class] is the sentinel of a circular list, whose next is the next candidate for eviction.
	entries     []cacheEntry
	freeIndexes []int32
	// moreCachedPointers holds the cached pointers of a block other than block.cachedPointer.
	moreCachedPointers map[blockAddress][]*atomic.Pointer[block]
	// liveFiles counts the tables of the node's partitions in each file, and generation its updates.
	liveFiles         map[FileID]int
	generation        int32
	hasFrequentMisses bool
	// regionsRefilledAt is when the budget of regions will be full again.
	regionsRefilledAt time.Time
	ghosts            ghostTable
	skipsProbation    bool
}

type cacheEntry struct {
	block          *block
	previous, next int32
	// generation is that of the cache when the block was added.
	generation int32
}

func newCache(capacity int64) *cache {
	c := &cache{
		capacity: capacity, loads: map[blockAddress]*load{}, indexes: map[blockAddress]int32{},
		moreCachedPointers: map[blockAddress][]*atomic.Pointer[block]{}, liveFiles: map[FileID]int{},
	}
	for class := range classCount {
		c.entries = append(c.entries, cacheEntry{previous: int32(class), next: int32(class)})
	}
	return c
}

// getLocked returns the cached block at address, or nil.
func (c *cache) getLocked(address blockAddress) *block { return c.entries[c.indexes[address]].block }

func (c *cache) getUsedBytesLocked() int64 {
	return c.classBytes[classStored] + c.classBytes[classUnpacked] + c.classBytes[classMetadata] + c.classBytes[classProbation]
}

func (c *cache) getUsedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getUsedBytesLocked()
}

// getFreeBytes returns the size of the blocks that nobody has asked for and that can be added without evicting stored ones.
func (c *cache) getFreeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getFreeBytesLocked()
}

func (c *cache) getFreeBytesLocked() int64 {
	return (c.capacity-c.classBytes[classMetadata])*(100-unpackedPercent)/100 - c.classBytes[classStored] - c.capacity/16
}

// hasFreeCapacity reports whether a block of origin that nobody has asked for should be added.
func (c *cache) hasFreeCapacity(origin blockOrigin) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if origin == originNarrowRows {
		return c.getFreeBytesLocked() > 0
	}
	return c.getFreeBytesLocked() > c.classBytes[classProbation]
}

func (c *cache) getCapacity() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.capacity
}

func (c *cache) setCapacity(capacity int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.capacity = capacity
	c.evictDownTo(capacity, true)
}

func (c *cache) getClassBytes(class blockClass) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.classBytes[class]
}

func (c *cache) startGeneration(tableCountChanges map[FileID]int, missedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for file, change := range tableCountChanges {
		c.liveFiles[file] += change
		if c.liveFiles[file] == 0 {
			delete(c.liveFiles, file)
		}
	}
	c.generation++
	c.hasFrequentMisses = missedBytes > c.capacity/frequentMissDivisor
}

// find returns the cached block at address, or nil. It sets cachedPointer, if not nil, until eviction.
func (c *cache) find(address blockAddress, cachedPointer *atomic.Pointer[block]) *block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b := c.getLocked(address)
	if b == nil || cachedPointer == nil || cachedPointer.Load() == b {
		return b
	}
	cachedPointer.Store(b)
	switch {
	case b.cachedPointer == nil:
		b.cachedPointer = cachedPointer
	case b.tail != nil: // Partitions share tables.
		c.moreCachedPointers[address] = append(c.moreCachedPointers[address], cachedPointer)
	default: // The other one is in a tail that has been evicted.
		b.cachedPointer.Store(nil)
		b.cachedPointer = cachedPointer
	}
	return b
}

// clearCachedPointers undoes find for the tables of a replaced run. Each of their pointers would otherwise keep the whole slice
// and its references reachable until its tail is evicted. The tables remain readable.
func (c *cache) clearCachedPointers(tables []table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range tables {
		cachedPointer := &tables[index].cachedPointer
		switch b := cachedPointer.Swap(nil); {
		case b == nil:
		case b.cachedPointer == cachedPointer:
			b.cachedPointer = nil
		default:
			c.moreCachedPointers[b.address] = slices.DeleteFunc(c.moreCachedPointers[b.address], func(other *atomic.Pointer[block]) bool {
				return other == cachedPointer
			})
		}
	}
}

func (c *cache) insert(b *block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b.getMemoryBytes() <= c.capacity && c.getLocked(b.address) == nil && c.addLocked(b) {
		c.indexes[b.address] = b.entry
		if b.kind == typeFilter {
			c.filterCount.Add(1)
		}
	}
}

// insertUnpacked keeps data at cachedPointer until eviction.
func (c *cache) insertUnpacked(data dataBlock, cachedPointer *atomic.Pointer[block]) {
	c.unpackCount.Add(1)
	b := &block{payload: data, kind: typeData, cachedPointer: cachedPointer}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b.getMemoryBytes() <= c.capacity && cachedPointer.Load() == nil && c.addLocked(b) {
		cachedPointer.Store(b)
	}
}

// addLocked returns false for a page or an unpacked block that does not fit beside the metadata in use.
func (c *cache) addLocked(b *block) bool {
	size := b.getMemoryBytes()
	b.class = c.chooseClass(b)
	if !c.evictDownTo(c.capacity-size, b.class == classMetadata) {
		return false
	}
	b.entry = int32(len(c.entries))
	if last := len(c.freeIndexes) - 1; last >= 0 {
		b.entry, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
	} else {
		c.entries = append(c.entries, cacheEntry{})
	}
	c.entries[b.entry] = cacheEntry{block: b, generation: c.generation}
	c.classBytes[b.class] += size
	c.linkBlock(b)
	return true
}

// getCandidate returns the block at the eviction hand of class, or nil. It requires c.mutex, as do the methods below.
func (c *cache) getCandidate(class blockClass) *block { return c.entries[c.entries[class].next].block }

// evictDownTo reports whether at most byteCount bytes remain.
func (c *cache) evictDownTo(byteCount int64, mayEvictUsedMetadata bool) bool {
	// Concurrent readers raise uses, so the number of second chances is bounded.
	for chances := (maxUses + 1) * len(c.entries); c.getUsedBytesLocked() > byteCount; chances-- {
		class := c.chooseVictimClass()
		candidate := c.getCandidate(class)
		if class == classProbation {
			c.endProbation(candidate)
			continue
		}
		if class == classMetadata && !mayEvictUsedMetadata && candidate.uses.Load() > 0 && !c.hasExcessUsedMetadata() {
			c.sweepMetadata()
			return false
		}
		if uses := candidate.uses.Load(); chances > 0 && uses > 0 {
			candidate.uses.Store(uses - 1)
			c.unlink(candidate)
			c.linkBlock(candidate)
			continue
		}
		c.removeLocked(candidate)
		c.isIncomplete[class] = true
		c.writeToDisk(candidate)
		if class != classMetadata {
			c.sweepMetadata()
		}
	}
	return true
}

func (c *cache) chooseVictimClass() blockClass {
	stored, unpacked, metadata := c.classBytes[classStored], c.classBytes[classUnpacked], c.classBytes[classMetadata]
	maxUnpacked := (c.capacity - metadata) * unpackedPercent / 100
	if c.hasFrequentMisses {
		maxUnpacked /= shortageDivisor
	}
	switch {
	case c.hasExcessProbation(), stored+unpacked == 0 && c.classBytes[classProbation] > 0:
		return classProbation
	case c.hasExcessUsedMetadata() || stored+unpacked == 0,
		c.hasExcessMetadata() && c.getCandidate(classMetadata).uses.Load() == 0:
		return classMetadata
	case unpacked > maxUnpacked || stored == 0:
		return classUnpacked
	case c.classBytes[classProbation] > 0 && unpacked > 0 && c.getFreeBytesLocked() >= 0:
		return classUnpacked
	}
	return classStored
}

func (c *cache) hasExcessMetadata() bool {
	return c.classBytes[classMetadata] > c.capacity*metadataPercent/100
}

func (c *cache) hasExcessUsedMetadata() bool {
	return c.classBytes[classMetadata] > c.capacity*usedMetadataPercent/100
}

// sweepMetadata moves the eviction hand past one tail or filter, and removes it if no partition of the node uses its file any more.
func (c *cache) sweepMetadata() {
	// A new table may wait this many generations for its partition to arrive, or for its rewrite to be installed.
	const graceGenerations = 8
	b := c.getCandidate(classMetadata)
	if b == nil {
		return
	}
	if entry := &c.entries[b.entry]; c.generation-entry.generation > graceGenerations && c.liveFiles[b.address.file] == 0 {
		if b.uses.Load() == 0 {
			c.removeLocked(b)
			return
		}
		b.uses.Store(0) // A WriteSet may still use it.
		entry.generation = c.generation
	} else if c.hasExcessMetadata() {
		b.uses.Store(max(b.uses.Load()-1, 0))
	}
	c.unlink(b)
	c.linkBlock(b)
}

// remove evicts b, which may be nil.
func (c *cache) remove(b *block) {
	if b == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b.entry != 0 {
		c.removeLocked(b)
	}
}

func (c *cache) removeLocked(b *block) {
	for position := 0; b.leaf != nil && position < len(b.leaf.unpackedBlocks); position++ {
		if unpacked := b.leaf.unpackedBlocks[position].Load(); unpacked != nil {
			c.removeLocked(unpacked)
		}
	}
	if b.cachedPointer != nil {
		b.cachedPointer.Store(nil)
		b.cachedPointer = nil
	}
	if b.class != classUnpacked {
		for _, cachedPointer := range c.moreCachedPointers[b.address] {
			cachedPointer.Store(nil)
		}
		delete(c.moreCachedPointers, b.address)
		delete(c.indexes, b.address)
	}
	c.unlink(b)
	c.entries[b.entry].block, c.freeIndexes = nil, append(c.freeIndexes, b.entry)
	c.classBytes[b.class] -= b.getMemoryBytes()
	b.entry = 0
}

func (c *cache) linkBlock(b *block) {
	sentinel := int32(b.class)
	last := c.entries[sentinel].previous
	c.entries[b.entry].previous, c.entries[b.entry].next = last, sentinel
	c.entries[last].next, c.entries[sentinel].previous = b.entry, b.entry
}

func (c *cache) unlink(b *block) {
	entry := c.entries[b.entry]
	c.entries[entry.previous].next, c.entries[entry.next].previous = entry.next, entry.previous
}
