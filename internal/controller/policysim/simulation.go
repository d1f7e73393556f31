package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller"
	"spate/internal/controller/allocator"
	"spate/internal/controller/autoscaler"
	"spate/internal/controller/draft"
	"spate/internal/controller/load"
	"spate/internal/kv/keys"
)

const (
	minNodeCount = 4
	tick         = cluster.HeartbeatInterval
	windowTicks  = int(5 * time.Second / tick)
	startJitter  = 400 * time.Millisecond
	// warmUp is left out of the results of a run that starts at the peak, which starts unbalanced.
	warmUp = 29 * time.Second
)

type setup struct {
	peakNodeCount, partitionCount int
	startDelay                    time.Duration
	seed                          uint64
	isVerbose                     bool
	// The remaining fields are optional.
	targetUtilization float64
	nodeLimit         int
	duration          time.Duration
}

type result struct {
	// Shares of the requests that were delayed by a queue, a handoff or a lock: overall, and in the worst 5 s.
	delayedShare, worstDelayedShare               float64
	maxNodeCount, finalNodeCount, finalRangeCount int
	// busyShare is the share of the requests that arrived at a node above busyUtilization.
	busyShare float64
	// nodeTimeRatio compares the node-seconds, starting nodes included, with those that the load needs.
	nodeTimeRatio float64
	counters      *cluster.Counters
	// returnCount counts the moves back to a node that the range left within a minute.
	returnCount, startCount int
	// firstStart is the time of the first request for a node, and maxShareDelay the longest time from the registration
	// of a node until it had a third of the mean arrivals.
	firstStart, maxShareDelay   time.Duration
	medianPlanTime, maxPlanTime time.Duration
	// peakTime is when the last node got that share, and finalTime when the last one was removed.
	peakTime, finalTime time.Duration
	// maxHeartbeatBytes is the largest size of the heartbeats of one tick.
	maxHeartbeatBytes int
	burstPlanCount    int
	// maxOwnedCount is the highest number of ranges on one node at the end.
	maxOwnedCount int
	// overloadTime is the total time in which over a tenth of the requests were delayed.
	overloadTime time.Duration
}

type simulation struct {
	setup
	result
	workload   *workload
	pools      clientPools
	state      *draft.Draft
	tracker    *allocator.Tracker
	autoscaler *autoscaler.Autoscaler
	start, now time.Time
	nodes      map[uint64]*node
	// pendingStarts holds the times at which starting nodes register.
	pendingStarts []time.Time
	handoffs      []handoff
	// spans and isPaused are indexed by range ID.
	spans    map[uint64]*cachedSpan
	isPaused map[uint64]bool
	// rateGrowth is the rate of this tick relative to the usual one, or 1.
	rateGrowth, meanRate float64
	busyCount            float64
	departures           map[departure]time.Time
	planTimes            []time.Duration
}

func newSimulation(base setup, source trace, config controller.Policy) *simulation {
	start := time.Unix(0, 0)
	tableCount := source.applicationCount * tablesPerApplication
	s := &simulation{
		setup: base, start: start, now: start, workload: newWorkload(source, base.partitionCount, rand.New(rand.NewPCG(base.seed, 0))),
		state:   draft.New(&cluster.State{NextNodeId: 1, NextEpoch: uint64(base.partitionCount+tableCount) + 1, Counters: &cluster.Counters{}}),
		tracker: allocator.NewTracker(config.GetAllocatorConfig()), autoscaler: autoscaler.New(start, config.GetAutoscalerConfig(), nil),
		nodes: map[uint64]*node{}, spans: map[uint64]*cachedSpan{}, isPaused: map[uint64]bool{}, departures: map[departure]time.Time{},
	}
	nodeCount := max(minNodeCount, int(source.getRate(0)*float64(base.peakNodeCount)))
	if source.startsAtPeak {
		nodeCount = base.peakNodeCount
	}
	for range nodeCount {
		s.registerNode().hasShare = true
	}
	for index := range base.partitionCount {
		s.state.Ranges = append(s.state.Ranges, &cluster.Range{
			Id: uint64(index + 1), Epoch: 1, Owner: uint64(1 + index*nodeCount/base.partitionCount), IsPinned: true,
			Start: encodeCell(index * showsPerPartition * sectionCount), End: encodeCell((index + 1) * showsPerPartition * sectionCount),
		})
	}
	s.state.Ranges[0].Start, s.state.Ranges[base.partitionCount-1].End = keys.AppendGroup(nil, group), getTableStart(0)
	for table := range tableCount {
		added := &cluster.Range{Id: uint64(base.partitionCount + table + 1), Epoch: 1, Owner: 1, Start: getTableStart(table), End: getTableStart(table + 1)}
		if source.startsScattered {
			added.Owner = uint64(1 + table%nodeCount)
		}
		s.state.Ranges = append(s.state.Ranges, added)
	}
	return s
}

func (s *simulation) registerNode() *node {
	id := s.state.Register(&cluster.RegisterRequest{Cores: 1, Token: binary.AppendUvarint(nil, s.state.NextNodeId)})
	s.nodes[id] = &node{registeredAt: s.now}
	return s.nodes[id]
}

func simulate(base setup, source trace) (result, error) {
	maxNodeCount := cmp.Or(base.nodeLimit, base.peakNodeCount*cmp.Or(source.maxNodeRatio, 8))
	config, err := controller.Policy{
		MinNodes: minNodeCount, MaxNodes: maxNodeCount, NodeStartTime: base.startDelay, TargetUtilization: base.targetUtilization,
	}.Resolve()
	if err != nil {
		return result{}, err
	}
	s := newSimulation(base, source, config)
	targetRate := findTargetRate(controller.DefaultTargetUtilization) / (1 + spanningShare*remoteCostRatio)
	s.pools.connectionCount = source.poolTime.Seconds() * targetRate * float64(base.peakNodeCount)
	var offered, delayed []float64
	var nodeTicks, idealNodeTicks float64
	for index := range int(cmp.Or(base.duration, source.duration) / tick) {
		elapsed := time.Duration(index) * tick
		if source.startsAtPeak && elapsed == warmUp {
			offered, delayed, s.busyCount = nil, nil, 0
			s.returnCount, s.burstPlanCount, s.state.Counters = 0, 0, &cluster.Counters{}
		}
		neededNodeCount := source.getRate(elapsed) * float64(base.peakNodeCount)
		offeredCount, delayedCount, err := s.runTick(index, s.limitRate(neededNodeCount*targetRate))
		if err != nil {
			return result{}, err
		}
		if s.pools.waitingCount > 0 {
			delayedCount = offeredCount
		}
		if 10*delayedCount > offeredCount {
			s.overloadTime += tick
		}
		offered, delayed = append(offered, offeredCount), append(delayed, delayedCount)
		s.maxNodeCount = max(s.maxNodeCount, len(s.state.Nodes))
		nodeTicks += float64(len(s.state.Nodes) + len(s.pendingStarts))
		idealNodeTicks += max(neededNodeCount, minNodeCount)
	}
	for end := windowTicks; end <= len(offered); end++ {
		s.worstDelayedShare = max(s.worstDelayedShare, sum(delayed[end-windowTicks:end])/max(1, sum(offered[end-windowTicks:end])))
	}
	slices.Sort(s.planTimes)
	s.delayedShare, s.nodeTimeRatio = sum(delayed)/sum(offered), nodeTicks/idealNodeTicks
	s.finalNodeCount, s.finalRangeCount = len(s.state.Nodes), len(s.state.Ranges)
	s.busyShare = s.busyCount / sum(offered)
	s.counters = s.state.Counters
	for _, owner := range s.takeSnapshot().Nodes {
		s.maxOwnedCount = max(s.maxOwnedCount, owner.RangeCount)
	}
	s.medianPlanTime, s.maxPlanTime = s.planTimes[len(s.planTimes)/2], s.planTimes[len(s.planTimes)-1]
	return s.result, nil
}

func (s *simulation) runTick(index int, rate float64) (offeredCount, delayedCount float64, err error) {
	s.workload.shiftHotShows(s.now.Sub(s.start))
	s.now = s.now.Add(tick)
	s.advanceHandoffs()
	for len(s.pendingStarts) > 0 && !s.now.Before(s.pendingStarts[0]) {
		s.pendingStarts = s.pendingStarts[1:]
		s.registerNode()
	}
	s.rateGrowth = max(1, rate/max(s.meanRate, 1))
	s.meanRate += (rate - s.meanRate) / 8
	offeredCount, delayedCount = s.serveRequests(rate * tick.Seconds())
	for _, live := range s.state.Nodes {
		if n := s.nodes[live.Id]; !n.hasShare {
			n.hasShare = 3*n.arrivalCount >= offeredCount/float64(len(s.state.Nodes))
			s.peakTime = s.now.Sub(s.start)
			s.maxShareDelay = max(s.maxShareDelay, s.now.Sub(n.registeredAt))
		}
	}
	s.runAutoscaler()
	isUrgent := s.tracker.TakeUrgency()
	if isUrgent || index%2 == 0 {
		err = s.runBalancer()
	}
	return offeredCount, delayedCount, err
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

func (s *simulation) takeSnapshot() *allocator.Snapshot {
	return s.tracker.TakeSnapshot(s.now, s.state.State, func(uint64) bool { return true })
}

func (s *simulation) runBalancer() error {
	var intents []*cluster.Intent
	start := time.Now()
	reshapes := s.takeSnapshot().Plan()
	s.planTimes = append(s.planTimes, time.Since(start))
	for _, reshape := range reshapes {
		intent, err := s.state.AddIntent(reshape.Inputs, reshape.Subranges)
		if err != nil {
			return err
		}
		s.tracker.RecordIntent(s.now, intent, reshape)
		if s.isVerbose {
			fmt.Printf("%.1fs %s: range %d of node %d in %d subranges, the first to node %d\n",
				s.now.Sub(time.Unix(0, 0)).Seconds(), reshape.Reason, intent.Inputs[0].Id, intent.Source, len(intent.Outputs), intent.Outputs[0].Owner)
		}
		intents = append(intents, intent)
	}
	if slices.ContainsFunc(reshapes, func(reshape allocator.Reshape) bool { return reshape.Reason == allocator.ReasonBurst }) {
		s.burstPlanCount++
	}
	s.startHandoffs(intents)
	return nil
}

func (s *simulation) runAutoscaler() {
	var loads []*load.Node
	for _, node := range s.state.Nodes {
		loads = append(loads, s.tracker.GetLoad(node))
	}
	demand := autoscaler.MeasureDemand(loads)
	demand.NodeCount, demand.StartingCount = len(s.pendingStarts), len(s.pendingStarts)
	demand.StartTime = s.startDelay
	var draining []uint64
	for _, node := range s.state.Nodes {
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
				s.finalTime = s.now.Sub(s.start)
			}
		}
	}
	bounds := s.autoscaler.Decide(s.now, demand)
	s.tracker.ExpectedGrowth = bounds.ExpectedGrowth
	for count := demand.NodeCount; count < bounds.Floor; count++ {
		jitter := time.Duration(s.workload.random.Float64() * float64(startJitter))
		s.pendingStarts = append(s.pendingStarts, s.now.Add(s.startDelay+jitter))
		s.firstStart = cmp.Or(s.firstStart, s.now.Sub(s.start))
		s.startCount++
	}
	slices.SortFunc(s.pendingStarts, time.Time.Compare)
	s.pendingStarts = s.pendingStarts[:len(s.pendingStarts)-bounds.CancelCount]
	imminentCount, _ := slices.BinarySearchFunc(s.pendingStarts, s.now.Add(startJitter+tick), time.Time.Compare)
	s.tracker.ExpectedNextNodeID = s.state.NextNodeId + uint64(imminentCount)
	if demand.NodeCount-demand.StartingCount > bounds.Ceiling {
		for _, id := range s.takeSnapshot().ChooseNodesToDrain(bounds.Ceiling, func(uint64) bool { return true }) {
			s.state.SetLiveState(id, cluster.NodeState_DRAINING)
		}
	}
}
