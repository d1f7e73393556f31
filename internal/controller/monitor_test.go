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

func TestEndedSilenceExtendsTimeoutUntilItDecays(t *testing.T) {
	run := newMonitorRun()
	run.advance(time.Second, 0)
	require.Zero(t, run.advance(500*time.Millisecond, 2))
	run.advance(tickInterval, 0)
	require.Zero(t, run.advance(800*time.Millisecond, 1))
	run.advance(4*delayHalfLife, 0)
	require.Equal(t, 1, run.advance(800*time.Millisecond, 1))
}

func TestNodeWithGrowingLogIsSealedOnlyAfterMaxHeartbeatGap(t *testing.T) {
	run := newMonitorRun()
	run.advance(time.Second, 0)
	suspicionCount := 0
	for start := run.now; suspicionCount == 0; suspicionCount = run.advance(lateThreshold, 1) {
		require.Less(t, run.now.Sub(start), maxHeartbeatGap)
		run.nodes[1].loggedAt = run.now
	}
	require.GreaterOrEqual(t, run.now.Sub(run.nodes[1].heardAt), maxHeartbeatGap)
}

// stallLog returns the time after which node stalledID is suspected while its log stalls and the others
// advance, or limit.
func (r *monitorRun) stallLog(stalledID uint64, isCutOff bool, limit time.Duration) (stall time.Duration) {
	for ; stall < limit; stall, r.now = stall+tickInterval, r.now.Add(tickInterval) {
		for _, node := range r.view.Nodes {
			state := r.getNode(r.now, node.Id)
			heartbeat := &cluster.Heartbeat{Node: node.Id, DurableSlot: state.durableSlot + 1}
			if node.Id == stalledID {
				heartbeat.DurableSlot, heartbeat.LogStallNanos, state.isCutOff = state.durableSlot, int64(stall), isCutOff
			}
			r.observe(r.now, nil, heartbeat, false)
		}
		if suspicions, _ := r.check(r.now, r.view); len(suspicions) > 0 {
			break
		}
	}
	return stall
}

func TestStallTimeoutDependsOnEvidenceAboutStorage(t *testing.T) {
	require.Equal(t, stallTimeout, newMonitorRun().stallLog(1, true, time.Minute))
	require.Equal(t, maxStallTimeout, newMonitorRun().stallLog(1, false, time.Minute))

	run := newMonitorRun()
	require.Equal(t, time.Second, run.stallLog(2, true, time.Second))
	require.Greater(t, run.stallLog(1, true, time.Minute), 2*stallTimeout)
}

func TestSilenceOfOverloadedNodeWaitsForLongerTimeout(t *testing.T) {
	run := newMonitorRun()
	run.advance(time.Second, 0)
	requests := &cluster.RequestLoad{QueueDelayNanos: int64(overloadQueueDelay)}
	run.observe(run.now, nil, &cluster.Heartbeat{Node: 1, IntervalNanos: int64(tickInterval), Requests: requests}, true)
	require.Zero(t, run.advance(2*silenceTimeout, 1))
	require.Equal(t, 1, run.advance(silenceTimeout, 1))
}
