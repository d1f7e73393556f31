//go:build faults

package s3server_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestHandoversDuringRandomFaults restarts a node with a handover during each fault. The disk of the victim is corrupted at that restart.
func TestHandoversDuringRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run := startFaultRun(t, seed, 3+int(seed%2), smallSegmentBytes)
			names := slices.Sorted(maps.Keys(faults))
			for _, nameIndex := range run.random.Perm(len(names)) {
				run.sleepUpTo(600 * time.Millisecond)
				faults[names[nameIndex]](run)
				run.sleepUpTo(300 * time.Millisecond)
				index := run.pickNode()
				if run.TerminateNode(index); index == run.victim {
					faults["corrupt disk"](run)
				}
				run.StartNode(index)
				run.sleepUpTo(500 * time.Millisecond)
				run.endFaults()
			}
			require.Empty(t, run.history.finish(run.OpenClient()), "seed %d", seed)
			run.WaitUntilRebuilt()
		})
	}
}
