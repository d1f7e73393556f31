package s3server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/s3server/s3servertest"
)

func TestHandoverLetsNodesRestartWhileAnotherIsCutOff(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	history := startHistory(t, 1, cluster.OpenClient(0), cluster.OpenClient(1))
	cluster.Network.Isolate(2, 0, 1)
	for round, index := range []int{1, 0, 0, 1} {
		history.waitForOperations(cluster, 50)
		cluster.TerminateNode(index)
		if round == 1 {
			for path, size := range cluster.Disks[index].ListFiles("/data/journal") {
				if size > 0 {
					require.NoError(t, cluster.Disks[index].FlipByte(path, 0))
				}
			}
		}
		cluster.StartNode(index)
	}
	history.waitForOperations(cluster, 50)
	cluster.Network.Heal()
	cluster.WaitUntilRebuilt()
	require.Empty(t, history.finish(cluster.OpenClient()))
}

func TestHandoverServesOnlyTheNextRun(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	cluster.StopNode(2)
	cluster.TerminateNode(0)
	copyWithMark := cluster.Disks[0].CloneAfterCrash(nil)
	cluster.StartNode(0)
	requireAllShardsServe(t, cluster, "after a handover")
	cluster.StopNode(0)
	cluster.Disks[0] = copyWithMark
	cluster.StartNode(0)
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(10 * time.Millisecond) {
		require.False(t, cluster.GetStatus(0).Serving)
	}
}
