//go:build deterministic

package sim

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/cryptotest"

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
