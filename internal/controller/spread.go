package controller

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/cluster"
	"spate/internal/controller/allocator"
	"spate/internal/kv/keys"
)

const (
	spreadInterval = 500 * time.Millisecond
	// maxSpreadPrefixCount and maxSpreadPrefixBytes bound those of all floors, because every update of the cluster state holds them.
	maxSpreadPrefixCount = 32
	maxSpreadPrefixBytes = 256
)

// checkSpreadPrefixes refuses nested prefixes, whose subranges could be moved back and forth.
func checkSpreadPrefixes(floors []*cluster.NodeFloor) error {
	var prefixes [][]byte
	for _, floor := range floors {
		prefixes = append(prefixes, floor.SpreadPrefixes...)
	}
	if len(prefixes) > maxSpreadPrefixCount {
		return fmt.Errorf("the periods would spread %d keys, but the maximum is %d", len(prefixes), maxSpreadPrefixCount)
	}
	prefixes = sortRoutes(prefixes)
	for index, prefix := range prefixes {
		isRoute := len(prefix) > keys.GroupLength && keys.AllRoutes().Contains(prefix)
		if !isRoute || len(prefix) > maxSpreadPrefixBytes || len(keys.PrefixEnd(prefix)) <= keys.GroupLength {
			return fmt.Errorf("key %.64s is not a route with a value and at most %d bytes", keys.FormatRoute(prefix), maxSpreadPrefixBytes)
		} else if index > 0 && bytes.HasPrefix(prefix, prefixes[index-1]) {
			return fmt.Errorf("key %s contains %s, so only one of them can be spread", keys.FormatRoute(prefixes[index-1]), keys.FormatRoute(prefix))
		}
	}
	return nil
}

// runSpreader spreads and warms the key prefixes of the node floors. See journal/decisions/announced-sale.md.
func (l *leader) runSpreader() {
	runPeriodically(l.ctx, spreadInterval, func() {
		view := l.client.GetView()
		var prefixes [][]byte
		for _, floor := range removeExpiredFloors(view.NodeFloors) {
			if l.isSpreadDue(floor) {
				prefixes = append(prefixes, floor.SpreadPrefixes...)
			}
		}
		if len(prefixes) == 0 {
			return
		}
		snapshot := l.takeSnapshot(view.State)
		var steps sync.WaitGroup
		for _, prefix := range sortRoutes(prefixes) {
			step := snapshot.PlanSpread(keys.Span{Start: prefix, End: keys.PrefixEnd(prefix)})
			steps.Go(func() { l.advanceSpread(view, step) })
		}
		steps.Wait()
	})
}

// isSpreadDue reports whether the period of floor is near and its nodes are ready, or they are overdue.
func (l *leader) isSpreadDue(floor *cluster.NodeFloor) bool {
	var readyCount uint32
	for _, node := range l.client.GetView().Nodes {
		if node.State == cluster.NodeState_SERVING && l.monitor.isReady(node.Id) {
			readyCount++
		}
	}
	remaining := time.Until(time.Unix(floor.From, 0))
	return readyCount >= floor.NodeCount && remaining < maxStartTimeout || remaining < -minStartTimeout
}

// advanceSpread carries out one step. After a failure, the next call repeats it.
func (l *leader) advanceSpread(view *cluster.View, step allocator.SpreadStep) {
	l.trackerMu.Lock()
	l.tracker.RecordSpread(time.Now(), step)
	l.trackerMu.Unlock()
	if len(step.Reshapes) > 0 {
		l.applyPlan(step.Reshapes)
	}
	ctx, cancel := context.WithTimeout(l.ctx, storageTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(handoffConcurrency)
	for _, split := range step.Splits {
		group.Go(func() error {
			l.splitBySize(view, split)
			return nil
		})
	}
	for _, subrange := range step.Subranges {
		if step.IsComplete {
			group.Go(func() error {
				return l.callNode(ctx, view.GetNode(subrange.Owner), cluster.MethodPreload, subrange, nil)
			})
		}
	}
	if err := group.Wait(); err != nil {
		l.Logger.Debug("a spread range was not loaded", "error", err)
	}
}
