package spill

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkRandomOperations compares a queue with a byte slice.
func checkRandomOperations(t *testing.T, pool *Pool, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	var queue Queue
	defer queue.Clear(pool)
	var expected []byte
	for index := range 300 {
		if random.IntN(5) < 3 {
			sizes := []int{1 + random.IntN(20_000), 1 + random.IntN(20_000), blockBytes, 1 + random.IntN(3*blockBytes)}
			record := bytes.Repeat([]byte{byte(index), byte(seed), 7}, blockBytes)[:sizes[random.IntN(len(sizes))]]
			queue.Append(pool, record)
			expected = append(expected, record...)
			continue
		}
		records, err := queue.Peek()
		assert.NoError(t, err)
		assert.True(t, bytes.HasPrefix(expected, records) && (len(records) > 0 || len(expected) == 0))
		byteCount := min(len(records), random.IntN(2*blockBytes))
		queue.Discard(pool, byteCount)
		expected = expected[byteCount:]
		assert.Equal(t, len(expected), queue.Len())
	}
}

func TestQueuesKeepTheirRecords(t *testing.T) {
	directory := t.TempDir()
	missingDirectory := filepath.Join(directory, "missing")
	for name, pool := range map[string]*Pool{
		"file":         {Directories: []string{missingDirectory, directory}, MaxMemoryBytes: 4 * blockBytes, MaxFileBytes: 1 << 30},
		"full file":    {Directories: []string{directory}, MaxFileBytes: 8 * blockBytes},
		"no directory": {Directories: []string{missingDirectory}, MaxFileBytes: 1 << 30},
	} {
		var group sync.WaitGroup
		for seed := range uint64(3) {
			group.Go(func() { checkRandomOperations(t, pool, seed) })
		}
		group.Wait()
		assert.Zero(t, pool.memoryBytes, name)
		assert.Nil(t, pool.file, name)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}

func TestRecordStaysInMemoryIfWriteFails(t *testing.T) {
	pool, record := &Pool{Directories: []string{t.TempDir()}, MaxFileBytes: 1 << 30}, bytes.Repeat([]byte{1}, blockBytes)
	var spilled, retained Queue
	defer spilled.Clear(pool)
	spilled.Append(pool, record)
	assert.Zero(t, pool.memoryBytes)
	require.NoError(t, pool.file.Close())
	retained.Append(pool, record)
	records, err := retained.Peek()
	require.NoError(t, err)
	assert.Equal(t, record, records)
	_, err = spilled.Peek()
	assert.Error(t, err)
}

func TestFileLeavesHalfOfFreeDiskSpace(t *testing.T) {
	pool, record := &Pool{Directories: []string{t.TempDir()}, MaxFileBytes: 1 << 30}, bytes.Repeat([]byte{1}, blockBytes)
	var freeBlockCount int
	pool.getDiskUsage = func(string) (vfs.DiskUsage, error) {
		return vfs.DiskUsage{AvailBytes: uint64((freeBlockCount - pool.blockCount) * blockBytes)}, nil
	}
	for _, freeBlockCount = range []int{0, 10} {
		var queue Queue
		for range 20 {
			queue.Append(pool, record)
		}
		assert.Equal(t, freeBlockCount/2, pool.blockCount)
		assert.Equal(t, 20*blockBytes, queue.Len())
		assert.True(t, pool.IsOverflowing())
		queue.Clear(pool)
		assert.Nil(t, pool.file)
	}
}

func TestFilesOfAllPoolsShareTheirBound(t *testing.T) {
	directories := []string{filepath.Join(t.TempDir(), "missing"), t.TempDir()}
	fillPool := func() (*Pool, *Queue) {
		pool, queue := &Pool{Directories: directories, MaxFileBytes: 8 * blockBytes}, &Queue{}
		for range 6 {
			queue.Append(pool, make([]byte, blockBytes))
		}
		return pool, queue
	}
	first, firstQueue := fillPool()
	second, secondQueue := fillPool()
	assert.Equal(t, 2, second.blockCount)
	firstQueue.Clear(first)
	abandoned, _ := fillPool()
	assert.Equal(t, 6, abandoned.blockCount)
	secondQueue.Clear(second)
	assert.Eventually(t, func() bool {
		runtime.GC()
		return processBlockCount.Load() == 0
	}, time.Minute, time.Millisecond)
}
