package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/controller/policy"
	"spate/internal/keys"
)

const (
	minNodeCount = 4
	tick         = cluster.HeartbeatInterval
	// handoffTicks is the time from a plan until its outputs serve.
	handoffTicks = 2
	// Every node has one core. When it is saturated, a request costs requestSeconds of it, varying by costNoise.
	requestSeconds = 80e-6
	costNoise      = 0.1
	// A node spends idleLoad without requests, and up to slotLoad on log writes, of which there are at most
	// slotRate a second. A request that finds it idle costs wakeRatio times its usual cost on top.
	idleLoad    = 0.02
	slotLoad    = 0.12
	slotRate    = 150
	wakeRatio   = 2
	sampleCount = 64
	// Ranges with fewer requests in a tick send no samples, which the tracker would discard.
	minSampledCount = 25
	windowTicks     = int(5 * time.Second / tick)
	// warmUp is left out of the results of a run that starts at the peak, which starts unbalanced.
	warmUp = 29 * time.Second
)

type setup struct {
	peakNodeCount, partitionCount int
	startDelay                    time.Duration
	seed                          uint64
	isVerbose                     bool
}

type result struct {
	// Shares of the requests that exceeded their node's capacity: overall, and in the worst 5 s.
	refusedShare, worstRefusedShare                float64
	peakNodeCount, finalNodeCount, finalRangeCount int
	// nodeTimeRatio compares the node-seconds with those that the load needs at the target utilization.
	nodeTimeRatio float64
	counters      *cluster.Counters
	// returnCount counts the moves back to a node that the range left within a minute.
	returnCount                 int
	medianPlanTime, maxPlanTime time.Duration
}

type departure struct{ rangeID, node uint64 }

type simulation struct {
	setup
	workload   *workload
	state      *draft.Draft
	tracker    *policy.Tracker
	autoscaler *policy.Autoscaler
	now        time.Time
	// pendingStarts holds the times at which starting nodes register, and inFlight the intents of each tick.
	pendingStarts []time.Time
	inFlight      [handoffTicks][]*cluster.Intent
	// spans caches the cells of state.Ranges, by index.
	spans       []cachedSpan
	departures  map[departure]time.Time
	returnCount int
	planTimes   []time.Duration
}

type cachedSpan struct {
	cellSpan
	id uint64
}

func newSimulation(base setup, source trace, config policy.Config) *simulation {
	start := time.Unix(0, 0)
	s := &simulation{
		setup: base, now: start, workload: newWorkload(source, base.partitionCount, rand.New(rand.NewPCG(base.seed, 0))),
		state:   draft.New(&cluster.State{NextNodeId: 1, NextEpoch: uint64(base.partitionCount) + 1, Counters: &cluster.Counters{}}),
		tracker: policy.NewTracker(config), autoscaler: policy.NewAutoscaler(start, config), departures: map[departure]time.Time{},
	}
	nodeCount := max(minNodeCount, int(source.getRate(0)*float64(base.peakNodeCount)))
	if source.startsAtPeak {
		nodeCount = base.peakNodeCount
	}
	for range nodeCount {
		s.registerNode()
	}
	for index := range base.partitionCount {
		s.state.Ranges = append(s.state.Ranges, &cluster.Range{
			Id: uint64(index + 1), Epoch: 1, Owner: uint64(1 + index*nodeCount/base.partitionCount), IsPinned: true,
			Start: encodeCell(index * showsPerPartition * sectionCount), End: encodeCell((index + 1) * showsPerPartition * sectionCount),
		})
	}
	s.state.Ranges[0].Start, s.state.Ranges[base.partitionCount-1].End = keys.AppendGroup(nil, group), keys.AllRoutes().End
	return s
}

func (s *simulation) registerNode() {
	s.state.Register(&cluster.RegisterRequest{Cores: 1, Token: binary.AppendUvarint(nil, s.state.NextNodeId)})
}

func simulate(base setup, source trace) (result, error) {
	config, err := policy.Config{MinNodes: minNodeCount, MaxNodes: 2 * base.peakNodeCount, NodeStartTime: base.startDelay}.Resolve()
	if err != nil {
		return result{}, err
	}
	s := newSimulation(base, source, config)
	targetRate := findTargetRate(config.TargetUtilization)
	var outcome result
	var offered, refused []float64
	var nodeTicks, idealNodeTicks float64
	for index := range int(source.duration / tick) {
		elapsed := time.Duration(index) * tick
		if source.startsAtPeak && elapsed == warmUp {
			offered, refused, s.returnCount, s.state.Counters = nil, nil, 0, &cluster.Counters{}
		}
		s.now = s.now.Add(tick)
		s.workload.shiftHotShows(elapsed)
		for _, intent := range s.inFlight[index%handoffTicks] {
			s.completeIntent(intent)
		}
		neededNodeCount := source.getRate(elapsed) * float64(base.peakNodeCount)
		offeredCount, refusedCount, isAlarmed := s.serveRequests(neededNodeCount * targetRate * tick.Seconds())
		offered, refused = append(offered, offeredCount), append(refused, refusedCount)
		s.inFlight[index%handoffTicks] = nil
		isPeriodic := index%2 == 0
		if isPeriodic {
			s.scale()
		}
		if isPeriodic || isAlarmed {
			if s.inFlight[index%handoffTicks], err = s.balance(!isPeriodic); err != nil {
				return result{}, err
			}
		}
		outcome.peakNodeCount = max(outcome.peakNodeCount, len(s.state.Nodes))
		nodeTicks, idealNodeTicks = nodeTicks+float64(len(s.state.Nodes)), idealNodeTicks+max(neededNodeCount, minNodeCount)
	}
	for end := windowTicks; end <= len(offered); end++ {
		outcome.worstRefusedShare = max(outcome.worstRefusedShare, sum(refused[end-windowTicks:end])/sum(offered[end-windowTicks:end]))
	}
	slices.Sort(s.planTimes)
	outcome.refusedShare, outcome.nodeTimeRatio = sum(refused)/sum(offered), nodeTicks/idealNodeTicks
	outcome.finalNodeCount, outcome.finalRangeCount = len(s.state.Nodes), len(s.state.Ranges)
	outcome.counters, outcome.returnCount = s.state.Counters, s.returnCount
	outcome.medianPlanTime, outcome.maxPlanTime = s.planTimes[len(s.planTimes)/2], s.planTimes[len(s.planTimes)-1]
	return outcome, nil
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

func (s *simulation) completeIntent(intent *cluster.Intent) {
	var acquired []uint64
	for _, output := range intent.Outputs {
		acquired = append(acquired, output.Id)
		if output.Owner != intent.Source {
			if leftAt, ok := s.departures[departure{output.Id, output.Owner}]; ok && s.now.Sub(leftAt) < time.Minute {
				s.returnCount++
			}
			s.departures[departure{output.Id, intent.Source}] = s.now
		}
	}
	s.state.AcceptIntent(intent.Id, acquired)
}

func (s *simulation) getSpan(index int) cellSpan {
	if index == len(s.spans) {
		s.spans = append(s.spans, cachedSpan{})
	}
	if current := s.state.Ranges[index]; s.spans[index].id != current.Id {
		s.spans[index] = cachedSpan{cellSpan{s.workload.decodeCell(current.Start), s.workload.decodeCell(current.End)}, current.Id}
	}
	return s.spans[index].cellSpan
}

// getUtilization returns the CPU share that a node uses for requestRate. The curve is fitted to nodes under the
// on-sale workload, and is not the one that the policy assumes.
func getUtilization(requestRate, cost float64) float64 {
	fixedLoad, load := idleLoad+slotLoad*(1-math.Exp(-requestRate/slotRate)), requestRate*cost
	return fixedLoad + (1-fixedLoad)*load*(1+wakeRatio)/(1+wakeRatio*load)
}

// findTargetRate returns the request rate at which the policy sees a node at targetUtilization.
func findTargetRate(targetUtilization float64) float64 {
	return float64(sort.Search(1/requestSeconds, func(rate int) bool {
		return policy.RemoveOverhead(getUtilization(float64(rate), requestSeconds), 1, float64(rate)) >= targetUtilization
	}))
}

// serveRequests offers one tick of requests and passes every node's heartbeat to the tracker.
func (s *simulation) serveRequests(meanCount float64) (offeredCount, refusedCount float64, isAlarmed bool) {
	partitions := make([][]*cluster.PartitionLoad, s.state.NextNodeId)
	for index, current := range s.state.Ranges {
		span := s.getSpan(index)
		count := s.workload.drawPoisson(meanCount * s.workload.getShare(span))
		if count == 0 {
			continue
		}
		load := &cluster.PartitionLoad{Id: current.Id, OperationCount: uint64(count), SizeBytes: int64(span.end-span.first) << 10}
		for count >= minSampledCount && len(load.Samples) < min(int(count), sampleCount) {
			load.Samples = append(load.Samples, s.workload.drawAccess(span))
		}
		partitions[current.Owner] = append(partitions[current.Owner], load)
	}
	for _, node := range s.state.Nodes {
		var count float64
		for _, load := range partitions[node.Id] {
			count += float64(load.OperationCount)
		}
		cost := requestSeconds * max(0.5, 1+costNoise*s.workload.random.NormFloat64())
		served := min(count, tick.Seconds()/cost)
		utilization := getUtilization(served/tick.Seconds(), cost)
		heartbeat := &cluster.Heartbeat{
			IntervalNanos: int64(tick), CpuNanos: int64(utilization * float64(tick)), Partitions: partitions[node.Id],
			Requests: &cluster.RequestLoad{CompletedCount: uint64(served), RefusedCount: uint64(count - served)},
		}
		isAlarmed = s.tracker.Observe(s.now, node, heartbeat) || isAlarmed
		offeredCount, refusedCount = offeredCount+count, refusedCount+count-served
	}
	return offeredCount, refusedCount, isAlarmed
}

func (s *simulation) takeSnapshot() *policy.Snapshot {
	return s.tracker.TakeSnapshot(s.now, s.state.State, func(uint64) bool { return true })
}

func (s *simulation) balance(isUrgentOnly bool) (intents []*cluster.Intent, err error) {
	start := time.Now()
	reshapes := s.takeSnapshot().Plan(isUrgentOnly)
	s.planTimes = append(s.planTimes, time.Since(start))
	for _, reshape := range reshapes {
		intent, err := s.state.AddIntent(reshape.Inputs, reshape.Pieces)
		if err != nil {
			return nil, err
		}
		s.tracker.NoteIntent(s.now, intent, reshape.Shares)
		if s.isVerbose {
			fmt.Printf("%.1fs %s: range %d of node %d in %d pieces, the first to node %d\n",
				s.now.Sub(time.Unix(0, 0)).Seconds(), reshape.Reason, intent.Inputs[0].Id, intent.Source, len(intent.Outputs), intent.Outputs[0].Owner)
		}
		intents = append(intents, intent)
	}
	return intents, nil
}

func (s *simulation) scale() {
	for ; len(s.pendingStarts) > 0 && !s.now.Before(s.pendingStarts[0]); s.pendingStarts = s.pendingStarts[1:] {
		s.registerNode()
	}
	demand := policy.Demand{CoresPerNode: 1, NodeCount: len(s.pendingStarts), StartTime: s.startDelay}
	var draining []uint64
	for _, node := range s.state.Nodes {
		s.tracker.AddDemand(&demand, node)
		if node.State == cluster.NodeState_DRAINING {
			draining = append(draining, node.Id)
		} else {
			demand.NodeCount++
		}
	}
	if len(draining) > 0 {
		isReferenced := draft.GetReferencedNodes(s.state.State)
		for _, id := range draining {
			if !isReferenced[id] {
				s.state.RemoveNode(id)
			}
		}
	}
	bounds := s.autoscaler.Decide(s.now, demand)
	s.tracker.IsOversized = bounds.IsOversized
	for count := demand.NodeCount; count < bounds.Floor; count++ {
		s.pendingStarts = append(s.pendingStarts, s.now.Add(s.startDelay))
	}
	if demand.NodeCount-len(s.pendingStarts) > bounds.Ceiling {
		for _, id := range s.takeSnapshot().ChooseNodesToDrain(bounds.Ceiling, func(uint64) bool { return true }) {
			s.state.SetLiveState(id, cluster.NodeState_DRAINING)
		}
	}
}
