//go:build deterministic

package sim

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

// This file is built only by scripts/build-simulator. A second thread or a collection during a run would
// reorder goroutines, so Run collects between runs instead.
func init() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	beforeRun = runtime.GC
}

func TestSeedFixesTheRun(t *testing.T) {
	fingerprints := map[uint64]bool{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		fingerprint := runRandomFaults(t, seed)
		require.Equal(t, fingerprint, runRandomFaults(t, seed), "seed %d", seed)
		fingerprints[fingerprint] = true
	}
	require.Len(t, fingerprints, int(*seedCount))
}
