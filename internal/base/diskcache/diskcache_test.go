package diskcache

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const capacityBytes = 10_000

// faultyFile is a file on a disk of len(data) bytes.
type faultyFile struct {
	mutex                 sync.Mutex
	data                  []byte
	readDelay, writeDelay time.Duration
	losesWrites           bool
	failsReads            bool
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(f.readDelay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failsReads {
		return 0, io.ErrUnexpectedEOF
	}
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f *faultyFile) WriteAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(f.writeDelay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if int(offset)+len(buffer) > len(f.data) {
		return 0, syscall.ENOSPC
	} else if f.losesWrites {
		return len(buffer), nil
	}
	return copy(f.data[offset:], buffer), nil
}

func makeValue(key int) Value {
	data := make([]byte, 50+key%100)
	_, _ = rand.NewChaCha8([32]byte{byte(key), byte(key >> 8)}).Read(data) // never fails
	return Value{data, uint8(key)}
}

func TestGetReturnsTheLatestValuesOrNothing(t *testing.T) {
	const keyCount = 1000
	for name, test := range map[string]struct {
		file                     *faultyFile
		diskBytes, maxEntryCount int
		minHitCount, maxHitCount int
	}{
		"healthy":       {&faultyFile{}, capacityBytes, keyCount, 90, 110},
		"small index":   {&faultyFile{}, capacityBytes, 10, 10, 10},
		"full disk":     {&faultyFile{}, capacityBytes / 2, keyCount, 30, 55},
		"no space":      {&faultyFile{}, 0, keyCount, 0, 0},
		"lost writes":   {&faultyFile{losesWrites: true}, capacityBytes, keyCount, 0, 0},
		"failed reads":  {&faultyFile{failsReads: true}, capacityBytes, keyCount, 0, 0},
		"stalled reads": {&faultyFile{readDelay: time.Minute}, capacityBytes, keyCount, 0, 0},
		"stalled write": {&faultyFile{writeDelay: time.Minute}, capacityBytes, keyCount, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			test.file.data = make([]byte, test.diskBytes)
			c, start := New[int](t.Context(), test.file, capacityBytes, test.maxEntryCount), time.Now()
			for key := range keyCount {
				c.Put(key, makeValue(key))
				synctest.Wait()
			}
			hitCount := 0
			for key := range keyCount {
				if value, ok := c.Get(key); ok {
					require.Equal(t, makeValue(key), value, name)
					require.Greater(t, key, keyCount-200, name)
					hitCount++
				}
			}
			require.GreaterOrEqual(t, hitCount, test.minHitCount, name)
			require.LessOrEqual(t, hitCount, test.maxHitCount, name)
			require.LessOrEqual(t, time.Since(start), maxReadCount*readTimeout, name)
			require.True(t, name != "healthy" || c.Counters.Failures.Load() == 0)
			time.Sleep(2 * keyCount * time.Minute) // The stalled calls end.
		})
	}
}
