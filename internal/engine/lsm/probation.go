package lsm

import (
	"encoding/binary"

	"spate/internal/kv/keys"
)

// Blocks of wide rows and of long scans enter classProbation, so that they do not evict narrow rows. They move to classStored when they
// are read again. See journal/decisions/cache-eviction.md.
const (
	// A full cache keeps up to 1/probationDivisor of its capacity on probation, each block for probationGenerations.
	probationDivisor     = 8
	probationGenerations = 2
	// ghostSlotBytes of capacity add one slot to ghostTable.
	ghostSlotBytes = 4 << 10
)

// blockOrigin says why a block is loaded.
type blockOrigin uint8

const (
	originNarrowRows blockOrigin = iota
	originWideRows
	// One scan uses a block several times, so the uses of originScan do not show that it is read again.
	originScan
)

// ghostTable remembers, without their contents, the blocks that were last evicted from classProbation. A collision loses the older one.
type ghostTable struct {
	slots        []ghostSlot
	evictedBytes int64
}

type ghostSlot struct {
	// evictedKiB is ghostTable.evictedBytes/1024 at the eviction, modulo 2^32.
	fingerprint, evictedKiB uint32
}

func (g *ghostTable) findSlot(address blockAddress) (slot *ghostSlot, fingerprint uint32) {
	var buffer [3 * binary.MaxVarintLen64]byte
	hash := hashKey(appendUvarints(buffer[:0], address.file.Node, address.file.Sequence, uint64(address.offset)))
	return &g.slots[hash%uint64(len(g.slots))], uint32(hash>>32) | 1
}

func (g *ghostTable) addBlock(b *block, capacity int64) {
	if g.slots == nil {
		g.slots = make([]ghostSlot, capacity/ghostSlotBytes+1)
	}
	g.evictedBytes += b.getMemoryBytes()
	slot, fingerprint := g.findSlot(b.address)
	*slot = ghostSlot{fingerprint, uint32(g.evictedBytes >> 10)}
}

// hasBlock reports whether the block at address is among the last windowBytes that were added.
func (g *ghostTable) hasBlock(address blockAddress, windowBytes int64) bool {
	if g.slots == nil {
		return false
	}
	slot, fingerprint := g.findSlot(address)
	return slot.fingerprint == fingerprint && int64(uint32(g.evictedBytes>>10)-slot.evictedKiB)<<10 < windowBytes
}

// chooseClass returns the class of a new block. It requires c.mutex, as do the methods below.
func (c *cache) chooseClass(b *block) blockClass {
	switch {
	case b.tail != nil || b.kind == typeFilter:
		return classMetadata
	case b.address.length == 0:
		return classUnpacked
	case b.origin == originNarrowRows && !b.isBlob(),
		c.skipsProbation, c.ghosts.hasBlock(b.address, c.capacity*(100-unpackedPercent)/100):
		return classStored
	}
	return classProbation
}

func (c *cache) hasExcessProbation() bool {
	oldest, maxBytes := c.getCandidate(classProbation), c.capacity/probationDivisor
	if oldest == nil {
		return false
	} else if oldest.origin != originScan && c.hasFrequentMisses {
		maxBytes /= shortageDivisor
	}
	return c.classBytes[classProbation] > maxBytes || c.generation-c.entries[oldest.entry].generation >= probationGenerations
}

// endProbation promotes or evicts b.
func (c *cache) endProbation(b *block) {
	if b.origin == originScan || b.uses.Load() < maxUses {
		c.ghosts.addBlock(b, c.capacity)
		c.removeLocked(b)
		return
	}
	c.unlink(b)
	c.classBytes[classProbation] -= b.getMemoryBytes()
	c.classBytes[classStored] += b.getMemoryBytes()
	b.class = classStored
	c.linkBlock(b)
}

// getOrigin returns the origin of the pages of an index.
func (s *indexStatistics) getOrigin() blockOrigin {
	if s.keyCount > 0 && s.bytes-s.blobBytes-s.obsoleteBytes >= minWideRowBytes*s.keyCount {
		return originWideRows
	}
	return originNarrowRows
}

// getOrigin returns the origin of a block, by the index of its last key.
func (t *tableTail) getOrigin(reference *FileReference, blockIndex int) blockOrigin {
	var id [keys.IndexLength]byte
	copy(id[copy(id[:], t.keyPrefix):], t.getKeySuffix(blockIndex))
	for index, statistics := range t.listStatistics(reference) {
		if index == keys.GetIndex(id[:]) {
			return statistics.getOrigin()
		}
	}
	return originNarrowRows
}
