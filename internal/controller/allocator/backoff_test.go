package allocator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/kv/keys"
)

// splitSimulation runs the allocator on four nodes, and completes every intent at once.
type splitSimulation struct {
	t       *testing.T
	state   *draft.Draft
	tracker *Tracker
	now     time.Time
	random  *rand.Rand
	// hasFullPools makes a saturated node delay requests instead of refusing them.
	hasFullPools bool
}

func newSplitSimulation(t *testing.T) *splitSimulation {
	state := draft.New(&cluster.State{NextNodeId: 1, NextEpoch: 2, Counters: &cluster.Counters{}, Ranges: []*cluster.Range{
		{Id: 1, Owner: 1, Start: getRoute(0), End: getRoute(1 << 62)},
	}})
	for token := range byte(4) {
		state.Register(&cluster.RegisterRequest{Cores: 1, Token: []byte{token}})
	}
	return &splitSimulation{t, state, NewTracker(testConfig), time.Unix(0, 0), rand.New(rand.NewPCG(1, 0)), false}
}

// runInterval reports a load that would saturate one node, uniformly over the keys from start to end, and returns the number of splits.
func (s *splitSimulation) runInterval(start, end int64) (splitCount int) {
	s.now = s.now.Add(cluster.HeartbeatInterval)
	const sampleCount = 64
	var routes [][]byte
	for range sampleCount {
		routes = append(routes, getRoute(int(start+s.random.Int64N(end-start))))
	}
	for _, node := range s.state.Nodes {
		heartbeat := &cluster.Heartbeat{IntervalNanos: int64(cluster.HeartbeatInterval), Requests: &cluster.RequestLoad{}}
		for _, current := range s.state.Ranges {
			load := &cluster.PartitionLoad{Id: current.Id}
			for _, route := range routes {
				if current.Owner == node.Id && current.Span().Contains(route) {
					load.Samples = append(load.Samples, &cluster.Access{Low: route, High: route})
					load.OperationCount += 16
					heartbeat.CpuNanos += heartbeat.IntervalNanos / sampleCount
				}
			}
			if load.OperationCount > 0 {
				heartbeat.Partitions = append(heartbeat.Partitions, load)
				heartbeat.Requests.CompletedCount += load.OperationCount
			}
		}
		if isSaturated := heartbeat.CpuNanos == heartbeat.IntervalNanos; isSaturated && s.hasFullPools {
			heartbeat.Requests.QueueDelayNanos = int64(20 * time.Millisecond)
		} else if isSaturated {
			heartbeat.Requests.RefusedCount = 500
		}
		heartbeat.Requests.ArrivalCount = heartbeat.Requests.CompletedCount + heartbeat.Requests.RefusedCount
		s.tracker.Observe(s.now, node, heartbeat)
	}
	for _, reshape := range s.tracker.TakeSnapshot(s.now, s.state.State, func(uint64) bool { return true }).Plan() {
		intent, err := s.state.AddIntent(reshape.Inputs, reshape.Subranges)
		require.NoError(s.t, err)
		s.tracker.RecordIntent(s.now, intent, reshape)
		var acquired []uint64
		for _, output := range intent.Outputs {
			acquired = append(acquired, output.Id)
		}
		s.state.AcceptIntent(intent.Id, acquired)
		if len(intent.Outputs) > 1 {
			splitCount++
		}
	}
	return splitCount
}

// runUselessSplits keeps all load on the first range for 30 s, and returns the number of splits.
func (s *splitSimulation) runUselessSplits() (splitCount int) {
	for range 300 {
		end, _, _ := keys.DecodeElement(s.state.Ranges[0].End[keys.GroupLength:])
		splitCount += s.runInterval(0, end.Integer)
	}
	return splitCount
}

// requirePromptSplit makes the 1,000 keys from start hot, until 1 s after their split.
func (s *splitSimulation) requirePromptSplit(start int64) {
	for hotAt := s.now; s.runInterval(start, start+1000) == 0; {
		require.Less(s.t, s.now.Sub(hotAt), 3*time.Second, "the keys from %d are not split", start)
	}
	for range 10 {
		s.runInterval(start, start+1000)
	}
}

// The samples are uniform over the hot range, but after each split all load is on its first subrange.
func TestSplitsThatDoNotSpreadLoadBackOff(t *testing.T) {
	splitCount := newSplitSimulation(t).runUselessSplits()
	require.Positive(t, splitCount)
	require.LessOrEqual(t, splitCount, 5)
}

func TestSplitsAfterShiftsOfHotKeysDoNotBackOff(t *testing.T) {
	for _, step := range []int64{10000, -10000} {
		for _, hasFullPools := range []bool{false, true} {
			simulation := newSplitSimulation(t)
			simulation.hasFullPools = hasFullPools
			for index := range int64(8) {
				simulation.requirePromptSplit(1<<20 + index*step)
			}
		}
	}
}

func TestShiftOfHotKeysEndsBackoff(t *testing.T) {
	simulation := newSplitSimulation(t)
	simulation.runUselessSplits()
	sibling := simulation.state.Ranges[1]
	require.Equal(t, returnDelay, simulation.tracker.ranges[sibling.Id].splitBackoff)
	start, _, _ := keys.DecodeElement(sibling.Start[keys.GroupLength:])
	simulation.requirePromptSplit(start.Integer)
}

// In a ramp, a range is split again and again although each split halves its load.
func TestSplitsThatSpreadLoadDoNotBackOff(t *testing.T) {
	tracker, now := NewTracker(testConfig), time.Unix(0, 0)
	parent := &cluster.Range{Id: 1}
	tracker.getRange(now, parent.Id).load = average{8, now}
	for range 4 {
		children := []*cluster.Range{{Id: 2 * parent.Id}, {Id: 2*parent.Id + 1}}
		tracker.RecordIntent(now, &cluster.Intent{Inputs: []*cluster.Range{parent}, Outputs: children}, Reshape{Shares: []float64{0.5, 0.5}})
		parent = children[0]
		require.Equal(t, cooldown, tracker.getRange(now, parent.Id).splitBackoff)
		now = now.Add(4 * time.Second)
	}
}

// The load of a saturated node is a lower bound, so each child can have as much as its parent seemed to have.
func TestSplitsOfUnderestimatedLoadDoNotBackOff(t *testing.T) {
	tracker, now := NewTracker(testConfig), time.Unix(0, 0)
	parent := &cluster.Range{Id: 1}
	tracker.getRange(now, parent.Id).load = average{1, now}
	for range 4 {
		children := []*cluster.Range{{Id: 2 * parent.Id}, {Id: 2*parent.Id + 1}}
		tracker.RecordIntent(now, &cluster.Intent{Inputs: []*cluster.Range{parent}, Outputs: children}, Reshape{Shares: []float64{0.5, 0.5}})
		now = now.Add(cooldown)
		for _, child := range children {
			require.Equal(t, cooldown, tracker.getRange(now, child.Id).splitBackoff)
			tracker.getRange(now, child.Id).load = average{1, now}
		}
		parent = children[0]
	}
}
