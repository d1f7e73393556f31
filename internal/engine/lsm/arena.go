package lsm

import "sync/atomic"

const (
	minChunkBytes = 512
	maxChunkBytes = 64 << 10
	// An arenaAddress counts units of arenaAlignment bytes.
	arenaAlignment    = 8
	addressesPerChunk = maxChunkBytes / arenaAlignment
	// A value of at least retainBytes is retained instead of copied.
	retainBytes = 2 << 10
)

// bytesList is an append-only list with one writer and concurrent readers.
type bytesList struct {
	// elements has unused ones from count onward.
	elements atomic.Pointer[[][]byte]
	count    uint32
}

func (l *bytesList) add(element []byte) (index uint32) {
	elements := l.elements.Load()
	if elements == nil || len(*elements) == int(l.count) {
		grown := make([][]byte, 2*l.count+2)
		if elements != nil {
			copy(grown, *elements)
		}
		elements = &grown
		l.elements.Store(elements)
	}
	(*elements)[l.count] = element
	l.count++
	return l.count - 1
}

func (l *bytesList) get(index uint32) []byte { return (*l.elements.Load())[index] }

// arenaAddress locates an allocation in an arena.
type arenaAddress = uint32

// arena is append-only memory without pointers, which the garbage collector does not scan. Allocations never move, so
// readers may use any address that the one writer has published through an atomic variable.
type arena struct {
	// firstChunk usually holds everything, and saves two dependent loads.
	firstChunk  []byte
	laterChunks bytesList
	// retained holds the values that are not copied into a chunk.
	retained bytesList

	// free is the rest of the last chunk, and starts at nextAddress.
	free           []byte
	nextAddress    arenaAddress
	allocatedBytes int
}

func alignBytes(size int) int { return (size + arenaAlignment - 1) &^ (arenaAlignment - 1) }

func getChunkBytes(expectedBytes int) int {
	return min(max(alignBytes(expectedBytes), minChunkBytes), maxChunkBytes)
}

func (a *arena) initialize(expectedBytes int) {
	a.firstChunk = make([]byte, getChunkBytes(expectedBytes))
	a.free = a.firstChunk
}

// allocate returns size zero bytes.
func (a *arena) allocate(size int) (arenaAddress, []byte) {
	alignedSize := alignBytes(size)
	if alignedSize > len(a.free) {
		a.free = make([]byte, max(alignedSize, getChunkBytes(a.allocatedBytes/2)))
		a.nextAddress = (a.laterChunks.add(a.free) + 1) * addressesPerChunk
	}
	address, allocated := a.nextAddress, a.free[:size:size]
	a.free = a.free[alignedSize:]
	a.nextAddress += arenaAddress(alignedSize / arenaAlignment)
	a.allocatedBytes += alignedSize
	return address, allocated
}

// getBytes returns the memory from address to the end of its chunk.
func (a *arena) getBytes(address arenaAddress) []byte {
	if address < addressesPerChunk {
		return a.firstChunk[address*arenaAlignment:]
	}
	return a.laterChunks.get(address/addressesPerChunk - 1)[address%addressesPerChunk*arenaAlignment:]
}
