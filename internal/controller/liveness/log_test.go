package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func (s *script) setWriteResult(hasSucceeded bool) {
	s.getProbeResult = func(probe Probe) ProbeResult {
		if probe.NeedsWrite {
			s.ObserveWrite(s.now, hasSucceeded)
		}
		return SlotAbsent
	}
}

func TestStallCountsOnlyWhileStorageAcceptsWrites(t *testing.T) {
	s := startScript(t)
	s.stallLogs(10)
	s.setWriteResult(false)
	require.Empty(t, s.advanceTime(time.Minute))

	s.setWriteResult(true)
	require.Empty(t, s.advanceTime(2*time.Second), "the nodes are in their back-off")
	stallLog := s.editHeartbeat
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		if heartbeat.Node == 1 {
			stallLog(heartbeat)
		}
	}
	require.Equal(t, []uint64{1}, s.advanceTime(time.Minute))
}

func TestOnlyNodeIsSealedIfTheControllerCanWrite(t *testing.T) {
	s := newScript(1)
	s.advanceTime(time.Second)
	s.stallLogs(1)
	s.setWriteResult(true)
	require.Empty(t, s.advanceTime(maxStallTimeout))
	require.Len(t, s.advanceTime(tickInterval), 1)
}

func TestIsolatedControllerDetectsLogGrowthAfterSlotRateDrops(t *testing.T) {
	for _, slotInterval := range []time.Duration{time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
		for _, isGrowing := range []bool{true, false} {
			s := newScript(3)
			start := s.now
			s.editHeartbeat = func(heartbeat *cluster.Heartbeat) { heartbeat.DurableSlot = uint64(s.now.Sub(start) / slotInterval) }
			s.advanceTime(5 * time.Second)
			loadEnd := s.now.Add(cluster.HeartbeatInterval)
			s.getProbeResult = func(probe Probe) ProbeResult {
				logEnd := uint64(loadEnd.Sub(start) / slotInterval)
				if isGrowing {
					logEnd += uint64(s.now.Sub(loadEnd) / cluster.HeartbeatInterval)
				}
				if probe.Slots[0] < logEnd {
					return SlotFound
				}
				return SlotAbsent
			}
			if isGrowing {
				require.Empty(t, s.advanceWithoutHeartbeats(time.Minute, 2), "slotInterval=%s", slotInterval)
			} else {
				require.Equal(t, []uint64{1, 2}, s.advanceWithoutHeartbeats(longHeartbeatTimeout, 2), "slotInterval=%s", slotInterval)
			}
		}
	}
}

func TestStallBeforeTheTermDoesNotCount(t *testing.T) {
	s := newScript(10)
	s.stallLogs(1)
	stallLog := s.editHeartbeat
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		stallLog(heartbeat)
		if heartbeat.Node == 1 {
			heartbeat.LogStallNanos += int64(30 * time.Second)
		}
	}
	require.Empty(t, s.advanceTime(stallTimeout), "the node is in its back-off")
	require.Equal(t, []uint64{1}, s.advanceTime(time.Second))
}

func TestNodeIsDrainedForRepeatedStallsThatStorageDoesNotExplain(t *testing.T) {
	const shortStall = 500 * time.Millisecond
	for name, test := range map[string]struct {
		// The logs up to stalledCount stall stallCount times for stallLength, and advance by slotGap in between.
		stalledCount, stallCount, slotGap uint64
		stallLength, entryLatency         time.Duration
		result                            ProbeResult
		expected                          []uint64
	}{
		"long stalls":              {1, 10, 1, 3 * time.Second, 0, SlotFound, []uint64{1}},
		"short stalls":             {1, 30, 10, shortStall, 0, SlotFound, []uint64{1}},
		"one long stall":           {1, 1, 1, 6 * time.Second, 0, SlotFound, nil},
		"two stalls":               {1, 2, 1, time.Second, 0, SlotFound, nil},
		"latency tail of busy log": {1, 30, 100, shortStall, 0, SlotFound, nil},
		"slow shard":               {1, 30, 10, shortStall, 0, NoResponse, nil},
		"slow head":                {1, 30, 10, shortStall, shortStall, SlotFound, nil},
		"most logs stall":          {6, 30, 10, shortStall, 0, SlotFound, nil},
	} {
		s := startScript(t)
		start := s.now
		s.getProbeResult = func(probe Probe) ProbeResult {
			if probe.NeedsEntries {
				s.ObserveEntryLatency(s.now, probe.Node, test.entryLatency)
			}
			return test.result
		}
		s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
			elapsed := s.now.Sub(start)
			heartbeat.DurableSlot, heartbeat.LogStallNanos = uint64(elapsed/tickInterval), int64(20*time.Millisecond)
			if endedCount := uint64(elapsed / test.stallLength); heartbeat.Node <= test.stalledCount && endedCount < test.stallCount {
				heartbeat.DurableSlot, heartbeat.LogStallNanos = endedCount*test.slotGap, int64(elapsed%test.stallLength)
			}
		}
		require.Equal(t, test.expected, slices.Compact(s.advanceTime(10*time.Second)), name)
	}
}

func TestNodeWithLongRepeatedStallsIsSealedWithin10Seconds(t *testing.T) {
	const stallLength = 5 * time.Second
	s := startScript(t)
	start := s.now
	s.setProbeResult(SlotFound)
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		elapsed := s.now.Sub(start)
		heartbeat.DurableSlot, heartbeat.LogStallNanos = uint64(elapsed/tickInterval), int64(20*time.Millisecond)
		if heartbeat.Node == 1 {
			heartbeat.DurableSlot, heartbeat.LogStallNanos = uint64(elapsed/stallLength), int64(elapsed%stallLength)
		}
	}
	require.Equal(t, []uint64{1, 1}, s.advanceTime(10*time.Second), "the drain, and then the seal")
}

// This test passes while its bug shows. See journal/bugs/cluster/lossy-storage-link-never-replaced.md.
func TestKnownBugNodeWithOneLongStallIsReplacedLate(t *testing.T) {
	s := startScript(t)
	s.setProbeResult(SlotFound) // Its later slots arrive.
	s.stallLogs(1)
	require.Empty(t, s.advanceTime(10*time.Second), "the promised bound")
	require.Equal(t, []uint64{1}, s.advanceTime(time.Second))
}

// throttlePuts makes storage refuse a PUT of node 1 every 250 ms, for duration.
func (s *script) throttlePuts(duration time.Duration) {
	start, editHeartbeat := s.now, s.editHeartbeat
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		editHeartbeat(heartbeat)
		if heartbeat.Node == 1 {
			heartbeat.Usage = &cluster.Usage{ThrottledPuts: uint64(min(s.now.Sub(start), duration) / (250 * time.Millisecond))}
		}
	}
}

func TestThrottledPutsShowThatNodeReachesStorage(t *testing.T) {
	for name, test := range map[string]struct{ throttledDuration, expectedDelay time.Duration }{
		"cut after throttling": {3 * time.Second, 3*time.Second + stallTimeout},
		"lasting throttling":   {time.Hour, maxStallTimeout},
	} {
		s := startScript(t)
		s.stallLogs(1)
		s.throttlePuts(test.throttledDuration)
		require.Empty(t, s.advanceTime(test.expectedDelay), name)
		require.Equal(t, []uint64{1}, s.advanceTime(tickInterval), name)
	}
}

func TestNodeWhoseShardsAreFullIsNotSealed(t *testing.T) {
	s := startScript(t)
	s.stallLogs(1)
	s.setWriteResult(true)
	stallLog, isFull := s.editHeartbeat, true
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		stallLog(heartbeat)
		heartbeat.IsStoreFull = isFull && heartbeat.Node == 1
	}
	require.Empty(t, s.advanceTime(time.Minute))
	isFull = false
	require.Equal(t, []uint64{1}, s.advanceTime(time.Minute), "a stall that outlasts the refusals counts")
}
