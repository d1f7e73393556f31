package controller

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/autoscaler"
	"spate/internal/controller/draft"
	"spate/internal/controller/load"
)

const (
	scaleInterval = autoscaler.DecisionInterval
	// listInterval is the period of the calls to Provisioner.List.
	listInterval = 200 * time.Millisecond
	// A drained node is sealed once it has coordinated nothing for drainedIdleTime. One that is slow or has
	// received SIGTERM is also sealed after drainedTimeout, which aborts its open transactions as retryable.
	drainedIdleTime = time.Second
	drainedTimeout  = 30 * time.Second
	// Each seal takes 96 PUTs, and schema changes wait until the node is recovered. So drained nodes are sealed in groups of
	// maxSealingCount, sealingPause after the last recovery. See journal/mass-scale-in.md.
	maxSealingCount = 2
	sealingPause    = 100 * time.Millisecond
)

// scaler carries out the autoscaler's decisions, and retires the nodes that are draining.
type scaler struct {
	instanceSet
	autoscaler *autoscaler.Autoscaler
	// drainedAt holds the time since which each draining node has had no range.
	drainedAt            map[uint64]time.Time
	listedAt, nextSealAt time.Time
	// isListed reports that the latest call to Provisioner.List succeeded.
	isListed bool
}

func newScaler(l *leader, random *rand.Rand) *scaler {
	return &scaler{
		instanceSet: instanceSet{leader: l, random: random, instances: map[string]*instance{}, startTime: l.Policy.NodeStartTime},
		autoscaler:  autoscaler.New(time.Now(), l.Policy.GetAutoscalerConfig(), *l.demandHistory.Load()), drainedAt: map[uint64]time.Time{},
	}
}

func (s *scaler) updateNodeCount() {
	for _, node := range s.client.GetView().Nodes {
		if node.State == cluster.NodeState_SERVING && s.monitor.getHealth(node.Id).isLeaving {
			s.setState([]uint64{node.Id}, cluster.NodeState_DRAINING, "drain", "it received SIGTERM, or is slow")
		}
	}
	if s.Provisioner != nil && time.Since(s.listedAt) >= listInterval {
		ctx, cancel := context.WithTimeout(s.ctx, provisionTimeout)
		listed, err := s.Provisioner.List(ctx)
		cancel()
		s.listedAt = time.Now()
		// A deposed controller must not judge its successor's instances by an old view.
		s.isListed = err == nil && s.isTermConfirmed()
		if s.isListed {
			s.updateInstances(listed, s.client.GetView())
		} else if err != nil && s.ctx.Err() == nil {
			s.Logger.Warn("instances could not be listed", "error", err)
		}
	}
	if s.isListed && s.isTermConfirmed() {
		s.resizeCluster(s.client.GetView())
	}
	s.sealDrained()
}

func (s *scaler) setState(nodes []uint64, state cluster.NodeState, verb, reason string) {
	if len(nodes) > 0 {
		s.recordDecision(fmt.Sprintf("%s nodes %v", verb, nodes), reason)
		s.mustUpdate(func(d *draft.Draft) {
			for _, id := range nodes {
				d.SetLiveState(id, state)
			}
		})
	}
}

func (s *scaler) resizeCluster(view *cluster.View) {
	starting := s.classifyStarting(view)
	startingCount := starting.count
	s.reports.startingNodeCount.Store(uint32(startingCount))
	s.trackerMu.Lock()
	var loads []*load.Node
	for _, node := range view.Nodes {
		if node.IsLive() {
			loads = append(loads, s.tracker.GetLoad(node))
		}
	}
	demand := autoscaler.MeasureDemand(loads)
	s.tracker.ExpectedNextNodeID = view.NextNodeId + uint64(starting.imminentCount)
	s.trackerMu.Unlock()
	demand.PinnedCount, demand.StartTime = int(view.PinnedNodeCount), s.startTime
	demand.MinCount = getFloorCount(view.NodeFloors, s.getOverdueAge())
	var servingCount int
	var resumable []uint64
	for _, node := range view.Nodes {
		if !node.IsLive() {
			continue
		}
		state := s.monitor.getHealth(node.Id)
		if node.State == cluster.NodeState_SERVING {
			servingCount++
		} else if state.hasReported && !state.isLeaving {
			resumable = append(resumable, node.Id)
		}
	}
	demand.StartingCount = startingCount - starting.overdueCount
	demand.NodeCount = servingCount + demand.StartingCount
	bounds := s.autoscaler.Decide(time.Now(), demand)
	s.demandHistory.Store(new(s.autoscaler.GetHistory()))
	s.trackerMu.Lock()
	s.tracker.ExpectedGrowth = bounds.ExpectedGrowth
	s.trackerMu.Unlock()
	s.cancelStarts(starting.cancellable[:min(bounds.CancelCount, len(starting.cancellable))])
	if missingCount := bounds.Floor - demand.NodeCount; missingCount > 0 {
		resumable = resumable[:min(missingCount, len(resumable))]
		s.setState(resumable, cluster.NodeState_SERVING, "resume", bounds.FloorReason)
		s.startInstances(min(missingCount, max(s.Policy.MaxNodes, bounds.Floor)-servingCount-startingCount)-len(resumable), bounds.FloorReason)
	} else if servingCount > bounds.Ceiling {
		canStop := func(id uint64) bool { return s.instances[view.GetNode(id).Instance] != nil }
		s.setState(s.takeSnapshot(view.State).ChooseNodesToDrain(bounds.Ceiling, canStop), cluster.NodeState_DRAINING, "drain", bounds.CeilingReason)
	}
}

// sealDrained ends the nodes that have given up every range. Their logs are sealed and recovered like
// those of failed nodes, so a range that reaches one late is not lost.
func (s *scaler) sealDrained() {
	view, now := s.client.GetView(), time.Now()
	if !slices.ContainsFunc(view.Nodes, func(node *cluster.Node) bool { return node.State == cluster.NodeState_DRAINING }) {
		clear(s.drainedAt)
		return
	}
	isReferenced := draft.GetReferencedNodes(view.State)
	isDrained := func(id uint64) bool {
		return view.GetNode(id).GetState() == cluster.NodeState_DRAINING && !isReferenced[id]
	}
	maps.DeleteFunc(s.drainedAt, func(id uint64, _ time.Time) bool { return !isDrained(id) })
	var finished []uint64
	if slices.ContainsFunc(view.Nodes, func(node *cluster.Node) bool { return !node.IsLive() && node.State != cluster.NodeState_RECOVERED }) {
		s.nextSealAt = now.Add(scaleInterval + sealingPause)
	}
	for _, node := range view.Nodes {
		if !isDrained(node.Id) {
			continue
		}
		if s.drainedAt[node.Id].IsZero() {
			s.drainedAt[node.Id] = now
		}
		if now.Before(s.nextSealAt) || len(finished) == maxSealingCount {
			continue
		}
		drainedTime := now.Sub(s.drainedAt[node.Id])
		state := s.monitor.getHealth(node.Id)
		if min(drainedTime, now.Sub(state.activeAt)) >= drainedIdleTime || state.isLeaving && drainedTime >= drainedTimeout {
			finished = append(finished, node.Id)
			if tracked := s.instances[node.Instance]; tracked != nil {
				tracked.stopAt = now
			}
		}
	}
	s.setState(finished, cluster.NodeState_SEALING, "seal", "they are drained")
}
