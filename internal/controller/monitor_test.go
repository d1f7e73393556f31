package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// monitorRun drives a monitor with ten nodes in simulated time.
type monitorRun struct {
	*monitor
	view *cluster.View
	now  time.Time
}

func newMonitorRun() *monitorRun {
	run := &monitorRun{view: &cluster.View{State: &cluster.State{NextNodeId: 11}}, now: time.Unix(0, 0)}
	for id := range uint64(10) {
		run.view.Nodes = append(run.view.Nodes, &cluster.Node{Id: id + 1})
	}
	run.monitor = newMonitor(run.now, run.view)
	return run
}

// advance returns the number of suspicions raised while the nodes up to silentCount send no heartbeat.
func (r *monitorRun) advance(duration time.Duration, silentCount uint64) (suspicionCount int) {
	for end := r.now.Add(duration); r.now.Before(end); r.now = r.now.Add(tickInterval) {
		for _, node := range r.view.Nodes[silentCount:] {
			r.observe(r.now, nil, &cluster.Heartbeat{Node: node.Id, ResolvedBefore: 100 + node.Id}, false)
		}
		suspicions, _ := r.check(r.now, r.view)
		suspicionCount += len(suspicions)
	}
	return suspicionCount
}

func TestSealsOnSilenceAreRateLimited(t *testing.T) {
	run := newMonitorRun()
	run.advance(time.Second, 0)
	require.Zero(t, run.advance(silenceTimeout-2*tickInterval, 4))
	require.Equal(t, 1, run.advance(silenceTimeout, 4))
	require.Equal(t, 3, run.advance(silenceTimeout, 4))
}

func TestSilenceOfAllNodesWaitsForLongerTimeout(t *testing.T) {
	run := newMonitorRun()
	run.advance(time.Second, 0)
	require.Zero(t, run.advance(2*silenceTimeout, 10))
	require.Equal(t, 10, run.advance(silenceTimeout, 10))
}

func TestTakeoverAndOwnPauseCauseNoSuspicion(t *testing.T) {
	run := newMonitorRun()
	require.Zero(t, run.advance(firstHeartbeatGrace+silenceTimeout/2, 1))
	run.advance(time.Second, 0)
	run.now = run.now.Add(15 * time.Second)
	require.Zero(t, run.advance(silenceTimeout/2, 1))
}

func TestResolvedBeforeWaitsForEveryUnrecoveredNode(t *testing.T) {
	run := newMonitorRun()
	run.view.Nodes[0].State = cluster.NodeState_SEALED
	run.advance(time.Second, 1)
	require.Zero(t, run.getResolvedBefore())
	run.view.Nodes[0].State = cluster.NodeState_RECOVERED
	run.advance(time.Second, 1)
	require.EqualValues(t, 102, run.getResolvedBefore())
}
