package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/autoscaler"
	"spate/internal/controller/draft"
	"spate/internal/controller/liveness"
	"spate/internal/controller/load"
	"spate/internal/controller/provision"
)

const (
	scaleInterval = autoscaler.DecisionInterval
	// listInterval is the period of the calls to Provisioner.List.
	listInterval = 200 * time.Millisecond
)

// scaler carries out the autoscaler's decisions.
type scaler struct {
	instanceSet
	autoscaler *autoscaler.Autoscaler
	listedAt   time.Time
	// isListed reports that the latest call to Provisioner.List succeeded.
	isListed bool
	// scaledCount is the value for cluster.State.ScaledNodeCount, or nil before the first decision.
	scaledCount atomic.Pointer[uint32]
	// stableSince is when repairZoneSpread last ran or found the cluster changing.
	stableSince time.Time
}

func newScaler(l *leader, random *rand.Rand) *scaler {
	startTime := max(l.Policy.NodeStartTime, time.Duration(l.client.GetView().NodeStartNanos))
	s := &scaler{
		instanceSet: instanceSet{leader: l, random: random, instances: map[string]*instance{}, startTime: startTime},
		autoscaler:  autoscaler.New(time.Now(), l.Policy.GetAutoscalerConfig(), *l.demandHistory.Load()),
		stableSince: time.Now(),
	}
	if view := l.client.GetView(); l.hasRecentWrites(view) {
		s.autoscaler.KeepNodes(int(view.ScaledNodeCount))
	}
	return s
}

// hasRecentWrites is false if no log has advanced within the scale-in delay, as in a cluster that was stopped.
func (l *leader) hasRecentWrites(view *cluster.View) bool {
	return slices.ContainsFunc(view.Nodes, func(node *cluster.Node) bool {
		return time.Since(time.Unix(0, node.NextTruncatedSinceUnixNanos)) < l.LogRetention+l.Policy.ScaleInDelay
	})
}

// recordScaledCount also records the start time. The next controller needs both.
func (s *scaler) recordScaledCount() {
	if nanos := s.slowStartNanos.Swap(nil); nanos != nil && *nanos != s.client.GetView().NodeStartNanos {
		s.mustUpdate(func(d *draft.Draft) { d.NodeStartNanos, d.IsChanged = *nanos, true })
	}
	if count := s.scaledCount.Load(); count != nil && *count != s.client.GetView().ScaledNodeCount {
		s.mustUpdate(func(d *draft.Draft) { d.ScaledNodeCount, d.IsChanged = *count, true })
	}
}

func (s *scaler) updateNodeCount() {
	if s.Takeover.isAwaitingNodes() {
		return
	}
	if s.Provisioner != nil && time.Since(s.listedAt) >= listInterval {
		ctx, cancel := context.WithTimeout(s.ctx, provisionTimeout)
		start := time.Now()
		listed, err := s.Provisioner.List(ctx)
		cancel()
		s.listedAt = time.Now()
		if err != nil || s.listedAt.Sub(start) > overdueMargin {
			s.recordOutage()
		}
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
}

func (l *leader) setState(nodes []uint64, state cluster.NodeState, verb, reason string) {
	if len(nodes) > 0 {
		l.recordDecision(fmt.Sprintf("%s nodes %v", verb, nodes), reason)
		l.mustUpdate(func(d *draft.Draft) {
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
			nodeLoad := s.tracker.GetLoad(node)
			loads = append(loads, nodeLoad)
			if recorder, canRecord := s.Provisioner.(provision.SlownessRecorder); canRecord && 2*nodeLoad.LostShare > 1 {
				recorder.RecordSlowness(node.Instance)
			}
		}
	}
	demand := autoscaler.MeasureDemand(loads)
	s.tracker.ExpectedNextNodeID = view.NextNodeId + uint64(starting.imminentCount)
	s.trackerMu.Unlock()
	demand.PinnedCount, demand.StartTime = min(int(view.PinnedNodeCount), s.Policy.MaxNodes), s.startTime
	demand.MinCount = getFloorCount(view.NodeFloors, s.getOverdueAge())
	s.monitor.updateDetector(func(detector *liveness.Detector) {
		demand.HasOutage = detector.HasOutage(time.Now()) || slices.ContainsFunc(view.Nodes, (*cluster.Node).IsRecovering)
	})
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
	s.scaledCount.Store(new(uint32(s.autoscaler.GetScaledCount())))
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
		s.setState(s.chooseNodesToDrain(view, bounds.Ceiling), cluster.NodeState_DRAINING, "drain", bounds.CeilingReason)
	}
	s.repairZoneSpread(view, demand, bounds)
}

func (s *scaler) chooseNodesToDrain(view *cluster.View, ceiling int) []uint64 {
	canStop := func(id uint64) bool { return s.instances[view.GetNode(id).Instance] != nil }
	return s.takeSnapshot(view.State).ChooseNodesToDrain(ceiling, canStop)
}
