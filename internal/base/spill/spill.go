// Package spill holds queues, arrays and maps in memory and, beyond a bound that they share, in one temporary file.
package spill

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockBytes is the unit of the file, and the size up to which records are combined into a chunk.
const blockBytes = 64 << 10

// processBlockCount is the size of the files of all pools.
var processBlockCount atomic.Int64

// Pool holds the chunks of queues. It is safe for concurrent use. A chunk that the file cannot take stays in memory.
type Pool struct {
	// Directories lists the locations of the file in order of preference.
	Directories []string
	// MaxMemoryBytes bounds the chunks in memory, apart from the last of each queue. The file grows only while the files of all
	// pools of the process stay within MaxFileBytes.
	MaxMemoryBytes, MaxFileBytes int
	// getDiskUsage may be nil, which selects the file system of the process.
	getDiskUsage func(directory string) (vfs.DiskUsage, error)

	mu          sync.Mutex
	memoryBytes int
	// file has no name, and is nil while no block is in use.
	file       *os.File
	blockCount int
	freeBlocks []int
	// chargedCount is the part of processBlockCount that belongs to file. It outlives an abandoned pool.
	chargedCount *atomic.Int64
}

// Queue is a sequence of records. The zero value is empty. All calls must pass the same pool, and Clear must follow the last.
type Queue struct {
	chunks []chunk
	length int
}

// chunk holds whole records in data or in blocks of file. Those from offset start to end are unread.
type chunk struct {
	data       []byte
	file       *os.File
	blocks     []int
	start, end int
	// isSealed is set once the chunk is in the file or counts as memory of the pool.
	isSealed bool
}

// Len returns the number of unread bytes.
func (q *Queue) Len() int { return q.length }

// Append adds a copy of record.
func (q *Queue) Append(pool *Pool, record []byte) {
	if count := len(q.chunks); count == 0 || q.chunks[count-1].end+len(record) > blockBytes {
		if count > 0 {
			pool.sealChunk(&q.chunks[count-1])
		}
		q.chunks = append(q.chunks, chunk{})
	}
	last := &q.chunks[len(q.chunks)-1]
	last.data = append(last.data, record...)
	last.end += len(record)
	q.length += len(record)
	if last.end >= blockBytes {
		pool.sealChunk(last)
	}
}

// Peek returns the first records, which are at least one unless q is empty.
func (q *Queue) Peek() ([]byte, error) {
	if len(q.chunks) == 0 {
		return nil, nil
	}
	return q.chunks[0].readRecords()
}

func (c *chunk) readRecords() ([]byte, error) {
	if c.file == nil {
		return c.data[c.start:], nil
	}
	data := make([]byte, len(c.blocks)*blockBytes)[:c.end]
	for index, block := range c.blocks {
		if _, err := c.file.ReadAt(getBlock(data, index), int64(block)*blockBytes); err != nil {
			return nil, err
		}
	}
	return data[c.start:], nil
}

// VisitRange passes the byteCount unread bytes from offset to visit, in parts that end with a record. visit may retain them.
func (q *Queue) VisitRange(offset, byteCount int, visit func(records []byte) error) error {
	for index := 0; byteCount > 0; index++ {
		c := &q.chunks[index]
		if offset >= c.end-c.start {
			offset -= c.end - c.start
			continue
		}
		records, err := c.readRecords()
		if err != nil {
			return err
		}
		records = records[offset:min(len(records), offset+byteCount)]
		if err := visit(records); err != nil {
			return err
		}
		offset, byteCount = 0, byteCount-len(records)
	}
	return nil
}

// Discard removes the first byteCount bytes.
func (q *Queue) Discard(pool *Pool, byteCount int) {
	for q.length -= byteCount; byteCount > 0; {
		first := &q.chunks[0]
		count := min(byteCount, first.end-first.start)
		first.start, byteCount = first.start+count, byteCount-count
		if first.start == first.end {
			pool.releaseChunk(first)
			q.chunks = q.chunks[1:]
		}
	}
}

// Clear removes all records.
func (q *Queue) Clear(pool *Pool) {
	for index := range q.chunks {
		pool.releaseChunk(&q.chunks[index])
	}
	*q = Queue{}
}

// GetMemoryBytes returns the size of the chunks in memory, apart from the last of each queue.
func (p *Pool) GetMemoryBytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.memoryBytes
}

func getBlock(data []byte, index int) []byte {
	return data[index*blockBytes : min((index+1)*blockBytes, len(data))]
}

// IsOverflowing reports whether chunks that the file could not take exceed MaxMemoryBytes.
func (p *Pool) IsOverflowing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.memoryBytes > p.MaxMemoryBytes
}

func (p *Pool) sealChunk(c *chunk) {
	if c.isSealed {
		return
	}
	c.isSealed = true
	p.placeChunk(c)
	for index, block := range c.blocks {
		if _, err := c.file.WriteAt(getBlock(c.data, index), int64(block)*blockBytes); err != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.releaseBlocks(c)
			p.memoryBytes += c.end
			return
		}
	}
	if c.file != nil {
		c.data = nil
	}
}

// placeChunk allocates blocks for c, or counts it as memory.
func (p *Pool) placeChunk(c *chunk) {
	p.mu.Lock()
	defer p.mu.Unlock()
	neededCount := (c.end + blockBytes - 1) / blockBytes
	if p.memoryBytes+c.end <= p.MaxMemoryBytes || !p.prepareFile(neededCount-len(p.freeBlocks)) {
		p.memoryBytes += c.end
		return
	}
	for ; len(p.freeBlocks) < neededCount; p.blockCount++ {
		p.freeBlocks = append(p.freeBlocks, p.blockCount)
	}
	remainingCount := len(p.freeBlocks) - neededCount
	c.file, c.blocks, p.freeBlocks = p.file, slices.Clone(p.freeBlocks[remainingCount:]), p.freeBlocks[:remainingCount]
}

// chargeBlocks reports whether a file in directory may grow by addedCount blocks, and then counts them. The files of the process must
// leave their own size free, because a storage node may use the same disk. chargeBlocks requires p.mu.
func (p *Pool) chargeBlocks(directory string, addedCount int64) bool {
	getDiskUsage := p.getDiskUsage
	if getDiskUsage == nil {
		getDiskUsage = vfs.Default.GetDiskUsage
	}
	usage, err := getDiskUsage(directory)
	totalBytes := processBlockCount.Add(addedCount) * blockBytes
	if totalBytes > int64(p.MaxFileBytes) || err == nil && uint64(totalBytes+addedCount*blockBytes) > usage.AvailBytes {
		processBlockCount.Add(-addedCount)
		return false
	}
	p.chargedCount.Add(addedCount)
	return true
}

func releaseCharge(chargedCount *atomic.Int64) { processBlockCount.Add(-chargedCount.Swap(0)) }

// prepareFile reports whether the file is open and may grow by addedCount blocks. It requires p.mu.
func (p *Pool) prepareFile(addedCount int) bool {
	if p.file != nil {
		return addedCount <= 0 || p.chargeBlocks(filepath.Dir(p.file.Name()), int64(addedCount))
	}
	p.chargedCount = new(atomic.Int64)
	for _, directory := range p.Directories {
		if !p.chargeBlocks(directory, int64(addedCount)) {
			continue
		}
		if file, err := os.CreateTemp(directory, "spate-spill-"); err == nil {
			_ = os.Remove(file.Name()) // the file then ends with the process
			runtime.AddCleanup(file, releaseCharge, p.chargedCount)
			p.file = file
			return true
		}
		releaseCharge(p.chargedCount)
	}
	return false
}

func (p *Pool) releaseChunk(c *chunk) {
	if c.isSealed {
		p.mu.Lock()
		defer p.mu.Unlock()
		if c.file == nil {
			p.memoryBytes -= c.end
		} else {
			p.releaseBlocks(c)
		}
	}
	*c = chunk{}
}

// releaseBlocks requires p.mu.
func (p *Pool) releaseBlocks(c *chunk) {
	p.freeBlocks = append(p.freeBlocks, c.blocks...)
	c.file, c.blocks = nil, nil
	if len(p.freeBlocks) == p.blockCount {
		go p.file.Close() //nolint:errcheck // Freeing a large file takes long, and its contents are not needed.
		releaseCharge(p.chargedCount)
		p.file, p.blockCount, p.freeBlocks = nil, 0, nil
	}
}
