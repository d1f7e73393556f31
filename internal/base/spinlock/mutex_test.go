package spinlock

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMutexExcludesAndWakesEverySleeper(t *testing.T) {
	const goroutineCount, incrementCount = 16, 64
	var mutex Mutex
	var goroutines sync.WaitGroup
	total := 0
	for range goroutineCount {
		goroutines.Go(func() {
			for index := range incrementCount {
				mutex.Lock()
				previous := total
				if index%16 == 0 {
					runtime.Gosched() // makes the others sleep
				}
				total = previous + 1
				mutex.Unlock()
			}
		})
	}
	goroutines.Wait()
	require.Equal(t, goroutineCount*incrementCount, total)
}

func TestUnlockOfUnlockedMutexPanics(t *testing.T) {
	require.Panics(t, new(Mutex).Unlock)
}
