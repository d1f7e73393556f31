// Package diskcache keeps immutable values in a file of bounded size, and replaces the oldest. A value that the disk fails to
// write, to read in time or to return intact is reported as absent.
package diskcache

import (
	"context"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/wakeup"
)

const (
	// EntryMemoryBytes approximates the memory of one value's index entry.
	EntryMemoryBytes = 128
	// Put drops a value while maxQueuedBytes wait for the disk.
	maxQueuedBytes = 4 << 20
	// Get waits for readTimeout, and not at all while maxReadCount reads are in flight. Each of them occupies a thread.
	readTimeout  = 20 * time.Millisecond
	maxReadCount = 32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// File is the part of os.File that a Cache uses.
type File interface {
	io.ReaderAt
	io.WriterAt
}

// Value must not be modified after Put.
type Value struct {
	Data []byte
	Tag  uint8
}

// Counters holds the totals of a Cache.
type Counters struct {
	// Failures counts failed writes, and reads that failed, timed out or returned other data.
	Hits, Failures, WrittenBytes atomic.Int64
}

type entry struct {
	// position is the offset in the file plus a multiple of the capacity. It ascends with each write.
	position         int64
	length, checksum uint32
	tag              uint8
}

type write[K any] struct {
	key   K
	value Value
}

// Cache is safe for concurrent use. Its index and checksums are in memory, so the earlier contents of its file do not matter.
type Cache[K comparable] struct {
	Counters Counters

	file          File
	capacityBytes int64
	maxEntryCount int
	readSlots     chan struct{}
	writeNeeded   chan struct{}

	mutex   sync.Mutex
	entries map[K]entry
	// keys holds those of entries, oldest first.
	keys        []K
	queue       []write[K]
	queuedBytes int
}

// New returns a cache in the first capacityBytes of file, which stores values until ctx ends.
func New[K comparable](ctx context.Context, file File, capacityBytes int64, maxEntryCount int) *Cache[K] {
	c := &Cache[K]{
		file: file, capacityBytes: capacityBytes, maxEntryCount: maxEntryCount, entries: map[K]entry{},
		readSlots: make(chan struct{}, maxReadCount), writeNeeded: make(chan struct{}, 1),
	}
	go c.runWrites(ctx)
	return c
}

// Put queues value, unless key is present. It never waits for the disk.
func (c *Cache[K]) Put(key K, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isPresent := c.entries[key]; !isPresent && c.queuedBytes+len(value.Data) <= maxQueuedBytes && int64(len(value.Data)) <= c.capacityBytes {
		c.queue, c.queuedBytes = append(c.queue, write[K]{key, value}), c.queuedBytes+len(value.Data)+EntryMemoryBytes
		wakeup.Send(c.writeNeeded)
	}
}

// Get returns the value of key, or false.
func (c *Cache[K]) Get(key K) (Value, bool) {
	found, isPresent := c.findEntry(key)
	if !isPresent {
		return Value{}, false
	}
	select {
	case c.readSlots <- struct{}{}:
	default:
		return Value{}, false
	}
	data, isIntact := make([]byte, found.length), make(chan bool, 1)
	go func() {
		count, _ := c.file.ReadAt(data, found.position%c.capacityBytes) // An error implies a short count.
		<-c.readSlots
		isIntact <- count == len(data) && crc32.Checksum(data, castagnoli) == found.checksum
	}()
	select {
	case ok := <-isIntact:
		if current, _ := c.findEntry(key); current != found { // A write has reused the space.
			return Value{}, false
		} else if ok {
			c.Counters.Hits.Add(1)
			return Value{data, found.tag}, true
		}
	case <-time.After(readTimeout):
	}
	c.Counters.Failures.Add(1)
	return Value{}, false
}

func (c *Cache[K]) findEntry(key K) (entry, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, isPresent := c.entries[key]
	return found, isPresent
}

func (c *Cache[K]) runWrites(ctx context.Context) {
	for position := int64(0); ; {
		select {
		case <-c.writeNeeded:
		case <-ctx.Done():
			return
		}
		c.mutex.Lock()
		queue := c.queue
		c.queue, c.queuedBytes = nil, 0
		c.mutex.Unlock()
		for _, next := range queue {
			if _, isPresent := c.findEntry(next.key); !isPresent {
				position = c.writeValue(next.key, next.value, position)
			}
		}
	}
}

// writeValue returns the position of the next write.
func (c *Cache[K]) writeValue(key K, value Value, position int64) int64 {
	length, wrappedPosition := int64(len(value.Data)), (position+c.capacityBytes-1)/c.capacityBytes*c.capacityBytes
	if position%c.capacityBytes+length > c.capacityBytes {
		position = wrappedPosition
	}
	c.removeEntriesBelow(position + length - c.capacityBytes)
	if _, err := c.file.WriteAt(value.Data, position%c.capacityBytes); err != nil {
		c.Counters.Failures.Add(1)
		return wrappedPosition // On a full disk, the cache continues in the space that the file has.
	}
	c.Counters.WrittenBytes.Add(length)
	added := entry{position, uint32(length), crc32.Checksum(value.Data, castagnoli), value.Tag}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[key], c.keys = added, append(c.keys, key)
	return position + length
}

// removeEntriesBelow also leaves capacity for one more entry.
func (c *Cache[K]) removeEntriesBelow(position int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.keys) > 0 && (c.entries[c.keys[0]].position < position || len(c.keys) >= c.maxEntryCount) {
		delete(c.entries, c.keys[0])
		c.keys = c.keys[1:]
	}
}
