//go:build deterministic

package sim

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// This file is built only by scripts/build-simulator. A second thread or a collection during a run would
// reorder goroutines, so Run collects between runs instead.
func init() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	beforeRun = func(t *testing.T, seed uint64) {
		getVerifier() // only the first run of a process would draw its salt
		cryptotest.SetGlobalRandom(t, seed)
		// An element of a sync.Pool survives one collection, and may hold state of the previous run, as lsm's workspace does.
		runtime.GC()
		runtime.GC()
	}
}

func markParallel(*testing.T) {}

func TestSeedFixesTheRun(t *testing.T) {
	fingerprints := map[uint64]bool{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		fingerprint := runRandomFaults(t, seed, Counters{})
		require.Equal(t, fingerprint, runRandomFaults(t, seed, Counters{}), "seed %d", seed)
		fingerprints[fingerprint] = true
	}
	require.Len(t, fingerprints, int(*seedCount))
}

// The runtime's own goroutines, such as the scavenger, wake in real time too.
func TestSeedFixesTheRunBesideRealTimers(t *testing.T) {
	const seed, timerCount = 2, 50
	fingerprint := runRandomFaults(t, seed, Counters{})
	for range timerCount {
		go func() {
			for t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
		}()
	}
	require.Equal(t, fingerprint, runRandomFaults(t, seed, Counters{}))
}

// The two runs differ only in which case of the select has the channel with the lower address.
func TestSeedFixesTheRunWithSimultaneousTimers(t *testing.T) {
	var selectedCases [2][]int
	for run := range selectedCases {
		synctest.Test(t, func(*testing.T) {
			for range 16 {
				timers := []<-chan time.Time{time.After(time.Second), time.After(time.Second)}
				select {
				case <-timers[run]:
					selectedCases[run] = append(selectedCases[run], 0)
				case <-timers[1-run]:
					selectedCases[run] = append(selectedCases[run], 1)
				}
			}
		})
	}
	require.Equal(t, selectedCases[0], selectedCases[1])
}

func TestSeedFixesTheRunWithEmptyPools(t *testing.T) {
	var pool sync.Pool
	for range 2 {
		Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, _ *Cluster) {
			require.Nil(t, pool.Get(), "an element of the previous run is still pooled")
			pool.Put(new(int))
		})
	}
}
