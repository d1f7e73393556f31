//go:build faults

package s3server_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 100, "first seed of TestManySeeds")
	seedCount = flag.Uint64("seeds", 8, "number of seeds in TestManySeeds")
)

func TestManySeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkRandomFaults(t, seed, []int{3, 3, 4, 5}[seed%4], 2)
		})
	}
}

func TestProcessesAreLinearizableUnderSignals(t *testing.T) {
	cluster, random := startProcessCluster(t, 0, 2*time.Millisecond), rand.New(rand.NewPCG(1, 0))
	history := startHistory(t, 1, cluster.openClient(0, 1, 2), cluster.openClient(0), cluster.openClient(1), cluster.openClient(2))
	for round := range 20 {
		time.Sleep(1200 * time.Millisecond) // Leadership returns to its preferred node after a second.
		index := random.IntN(3)
		switch round % 5 {
		case 0, 1:
			cluster.signalNode(index, syscall.SIGSTOP)
		case 2:
			cluster.stopNode(index, syscall.SIGKILL)
		case 3:
			cluster.stopNode(0, syscall.SIGKILL)
			require.NoError(t, os.RemoveAll(cluster.configs[0].DataDirectory))
		case 4:
			for index := range 3 {
				cluster.stopNode(index, syscall.SIGKILL)
			}
		}
		time.Sleep(time.Duration(50+random.IntN(1200)) * time.Millisecond)
		for index := range 3 {
			cluster.startNode(index)
			cluster.signalNode(index, syscall.SIGCONT)
		}
	}
	require.Empty(t, history.finish(cluster.openClient(0, 1, 2)))
}
