package controller

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/controller/allocator"
	"spate/internal/controller/draft"
	"spate/internal/kv/keys"
)

const (
	balanceInterval = 200 * time.Millisecond
	// Periodic plans are planIntervalRatio times their duration apart, which bounds their share of a core.
	planIntervalRatio = 4
	sizeSplitInterval = time.Second
	// maxSizeSubrangeCount bounds the subranges of one split by size.
	maxSizeSubrangeCount = 1024
)

// takeSnapshot admits nodes that lack the catalog only if no other is healthy. One of them must then own the catalog's range.
func (l *leader) takeSnapshot(state *cluster.State) *allocator.Snapshot {
	isUsable := l.monitor.isHealthy
	if slices.ContainsFunc(state.Nodes, func(node *cluster.Node) bool { return node.IsLive() && l.monitor.isReady(node.Id) }) {
		isUsable = l.monitor.isReady
	}
	l.trackerMu.Lock()
	defer l.trackerMu.Unlock()
	snapshot := l.tracker.TakeSnapshot(time.Now(), state, isUsable)
	snapshot.Groups = l.groups.Load()
	return snapshot
}

// runGroupListing finds the partition groups whose relations were dropped, so that their boundaries can be merged away.
func (l *leader) runGroupListing() {
	const listingsPerDelay = 4
	for ctxtime.Sleep(l.ctx, max(l.Policy.ScaleInDelay/listingsPerDelay, sizeSplitInterval)) {
		l.refreshGroups(l.ctx)
	}
}

// refreshGroups asks the owner of the catalog. After a failure, no group counts as unused.
func (l *leader) refreshGroups(ctx context.Context) {
	view, groups := l.client.GetView(), &cluster.PartitionGroups{}
	if owner := view.GetNode(view.Ranges[0].Owner); !owner.IsLive() || l.callNode(ctx, owner, cluster.MethodListGroups, &cluster.Empty{}, groups) != nil {
		groups = nil
	}
	l.groups.Store(groups)
}

// addIntent records a reshape in the draft and in the load history.
func (l *leader) addIntent(d *draft.Draft, reshape allocator.Reshape) error {
	intent, err := d.AddIntent(reshape.Inputs, reshape.Subranges)
	if err != nil {
		return err
	}
	if reshape.Reason == allocator.ReasonBurst {
		// The source drains and the targets load their subranges during the update, which saves a storage round.
		source, request := d.GetNode(intent.Source), &cluster.ReshapeRequest{Intent: intent}
		l.background.Go(func() { _ = l.callNode(l.ctx, source, cluster.MethodAnnounce, request, nil) })
	}
	l.trackerMu.Lock()
	l.tracker.RecordIntent(time.Now(), intent, reshape)
	l.trackerMu.Unlock()
	l.Logger.Debug("intent recorded", "intent", intent.Id, "reason", reshape.Reason, "source", intent.Source, "range", intent.Inputs[0].Id,
		"inputs", len(intent.Inputs), "outputs", len(intent.Outputs), "first_owner", intent.Outputs[0].Owner, "shares", reshape.Shares)
	return nil
}

func (l *leader) takeUrgency() bool {
	l.trackerMu.Lock()
	defer l.trackerMu.Unlock()
	return l.tracker.TakeUrgency()
}

// runBalancer plans periodically, and at once when a node joins or a range with a burst can be split.
func (l *leader) runBalancer() {
	periodic := time.NewTimer(balanceInterval)
	defer periodic.Stop()
	for {
		isDue := false
		select {
		case <-periodic.C:
			isDue = true
		case <-l.alarm:
		case <-l.client.Changed():
		case <-l.ctx.Done():
			return
		}
		isUrgent := l.takeUrgency()
		if !isDue && !isUrgent {
			continue
		}
		start := time.Now()
		reshapes := l.takeSnapshot(l.client.GetView().State).Plan()
		periodic.Reset(max(balanceInterval, planIntervalRatio*time.Since(start)))
		if len(reshapes) > 0 {
			l.applyPlan(reshapes)
		}
	}
}

func (l *leader) applyPlan(reshapes []allocator.Reshape) {
	l.mustUpdate(func(d *draft.Draft) {
		var recorded []allocator.Reshape
		for _, reshape := range reshapes {
			// An intent is refused if the state changed since the snapshot. The next plan reflects that.
			if err := l.addIntent(d, reshape); err == nil {
				recorded = append(recorded, reshape)
			}
		}
		l.logPlan(recorded)
	})
}

// runSizeSplitter splits ranges that are too large or that hold several partition groups.
func (l *leader) runSizeSplitter() {
	if l.Policy.IsPlacementManual {
		return
	}
	runPeriodically(l.ctx, sizeSplitInterval, func() {
		view := l.client.GetView()
		var group errgroup.Group
		group.SetLimit(handoffConcurrency)
		ranges := l.takeSnapshot(view.State).Ranges
		for index := range ranges {
			candidate, subrangeCount := &ranges[index], int64(1)
			if maxBytes := l.Policy.MaxPartitionBytes; candidate.SizeBytes > maxBytes {
				subrangeCount = candidate.SizeBytes/(maxBytes*3/4+1) + 1
			}
			if candidate.IsBusy || candidate.IsIndivisible || subrangeCount == 1 && !allocator.SpansGroups(candidate.Span()) {
				continue
			}
			group.Go(func() error {
				l.splitBySize(view, allocator.SizeSplit{Range: candidate, SubrangeCount: int(subrangeCount)})
				return nil
			})
		}
		_ = group.Wait()
	})
}

// splitBySize splits current in place. After a failure, the next round tries again.
func (l *leader) splitBySize(view *cluster.View, split allocator.SizeSplit) {
	current, subrangeCount := split.Range.Range, uint32(min(split.SubrangeCount, maxSizeSubrangeCount))
	ctx, cancel := context.WithTimeout(l.ctx, storageTimeout)
	defer cancel()
	routes, err := l.suggestBoundaries(ctx, view, current, subrangeCount)
	if subrangeCount == 1 { // the shards of a small group stay together
		for index, route := range routes {
			routes[index] = keys.AppendGroup(nil, keys.GetGroup(route))
		}
		routes = slices.DeleteFunc(sortRoutes(routes), func(route []byte) bool { return bytes.Compare(route, current.Start) <= 0 })
	}
	if routes = slices.DeleteFunc(routes, l.groups.Load().IsUnused); err != nil {
		return
	} else if len(routes) == 0 {
		l.trackerMu.Lock()
		defer l.trackerMu.Unlock()
		l.tracker.RecordIndivisible(time.Now(), split)
		return
	}
	reshape := allocator.Reshape{Inputs: []*cluster.Range{current}, Subranges: []draft.Subrange{{Owner: current.Owner}}, Reason: allocator.ReasonSize}
	for _, route := range routes {
		reshape.Subranges = append(reshape.Subranges, draft.Subrange{Start: route, Owner: current.Owner})
	}
	l.applyPlan([]allocator.Reshape{reshape})
}

// suggestBoundaries returns ascending routes inside current.
func (l *leader) suggestBoundaries(ctx context.Context, view *cluster.View, current *cluster.Range, subrangeCount uint32) ([][]byte, error) {
	request, response := &cluster.SuggestSplitRequest{RangeId: current.Id, SubrangeCount: subrangeCount}, &cluster.Boundaries{}
	if err := l.callNode(ctx, view.GetNode(current.Owner), cluster.MethodSuggestSplit, request, response); err != nil {
		return nil, err
	}
	return sortRoutes(slices.DeleteFunc(response.Routes, func(route []byte) bool {
		return len(route) < keys.GroupLength || !current.Span().Contains(route) || bytes.Equal(route, current.Start)
	})), nil
}

func sortRoutes(routes [][]byte) [][]byte {
	slices.SortFunc(routes, bytes.Compare)
	return slices.CompactFunc(routes, bytes.Equal)
}
