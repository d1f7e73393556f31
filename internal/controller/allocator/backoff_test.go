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

// The samples are uniform over the hot range, but after each split all load is on its first subrange.
func TestSplitsThatDoNotSpreadLoadBackOff(t *testing.T) {
	state := draft.New(&cluster.State{NextNodeId: 1, NextEpoch: 2, Counters: &cluster.Counters{}, Ranges: []*cluster.Range{
		{Id: 1, Owner: 1, Start: getRoute(0), End: getRoute(1 << 62)},
	}})
	for token := range byte(4) {
		state.Register(&cluster.RegisterRequest{Cores: 1, Token: []byte{token}})
	}
	tracker, now, random := NewTracker(testConfig), time.Unix(0, 0), rand.New(rand.NewPCG(1, 0))
	splitCount := 0
	for range 300 {
		now = now.Add(cluster.HeartbeatInterval)
		hot := state.Ranges[0]
		end, _, _ := keys.DecodeElement(hot.End[keys.GroupLength:])
		for _, node := range state.Nodes {
			heartbeat := &cluster.Heartbeat{IntervalNanos: int64(cluster.HeartbeatInterval)}
			if node.Id == hot.Owner {
				load := &cluster.PartitionLoad{Id: hot.Id, OperationCount: 1000}
				for range 64 {
					route := getRoute(int(random.Int64N(end.Integer)))
					load.Samples = append(load.Samples, &cluster.Access{Low: route, High: route})
				}
				heartbeat.CpuNanos, heartbeat.Partitions = heartbeat.IntervalNanos, []*cluster.PartitionLoad{load}
				heartbeat.Requests = &cluster.RequestLoad{ArrivalCount: 1500, CompletedCount: 1000, RefusedCount: 500}
			}
			tracker.Observe(now, node, heartbeat)
		}
		for _, reshape := range tracker.TakeSnapshot(now, state.State, func(uint64) bool { return true }).Plan() {
			intent, err := state.AddIntent(reshape.Inputs, reshape.Subranges)
			require.NoError(t, err)
			tracker.RecordIntent(now, intent, reshape)
			var acquired []uint64
			for _, output := range intent.Outputs {
				acquired = append(acquired, output.Id)
			}
			state.AcceptIntent(intent.Id, acquired)
			if len(intent.Outputs) > 1 {
				splitCount++
			}
		}
	}
	require.Positive(t, splitCount)
	require.LessOrEqual(t, splitCount, 5)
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

// Each split divides the load of its hot keys. Two seconds later, other keys of one child are as hot.
func TestKnownBugSplitsAfterShiftsOfHotKeysBackOff(t *testing.T) {
	tracker, now := NewTracker(testConfig), time.Unix(0, 0)
	parent := &cluster.Range{Id: 1}
	for index, expected := range []time.Duration{time.Second, 4 * time.Second, 16 * time.Second, time.Minute} {
		history, hotRoute := tracker.getRange(now, parent.Id), getRoute(100*index)
		history.load, history.samples = average{1, now}, []sample{{hotRoute, hotRoute, 1, now}}
		children := []*cluster.Range{{Id: 2 * parent.Id}, {Id: 2*parent.Id + 1}}
		tracker.RecordIntent(now, &cluster.Intent{Inputs: []*cluster.Range{parent}, Outputs: children}, Reshape{Shares: []float64{0.5, 0.5}})
		parent = children[0]
		require.Equal(t, expected, tracker.getRange(now, parent.Id).splitBackoff)
		now = now.Add(max(expected, 2*time.Second))
	}
}
