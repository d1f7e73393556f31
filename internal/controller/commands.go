package controller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/allocator"
	"spate/internal/controller/draft"
	"spate/internal/kv/keys"
)

const (
	// maxBoundaryBytes bounds a boundary set by hand, because every process holds all boundaries.
	maxBoundaryBytes = 4096
	// boundaryOverheadBytes is the length of a boundary that costs as much memory as the rest of its partition.
	boundaryOverheadBytes = 100
)

// updateUntilDone repeats step while it returns draft.ErrBusy, which it also does after it has recorded an
// intent. So a command survives declined intents and failovers, and its reply follows its effect.
func (l *leader) updateUntilDone(ctx context.Context, step func(*draft.Draft) error) error {
	for {
		if err := l.updateState(ctx, step); !errors.Is(err, draft.ErrBusy) {
			return err
		}
		l.waitForChange(ctx, l.client.Changed())
	}
}

// declineBackoff is how long a command leaves a range open after its owner has declined an intent.
const declineBackoff = 300 * time.Millisecond

func (l *leader) getDeclineTime(declined *cluster.Range) time.Time {
	l.trackerMu.Lock()
	defer l.trackerMu.Unlock()
	return l.tracker.GetDeclineTime(declined.Id)
}

// startReshape returns draft.ErrBusy unless the reshape is invalid.
func (l *leader) startReshape(d *draft.Draft, inputs []*cluster.Range, subranges ...draft.Subrange) error {
	isMove := slices.ContainsFunc(subranges, func(subrange draft.Subrange) bool { return subrange.Owner != inputs[0].Owner })
	if isMove && time.Since(l.getDeclineTime(inputs[0])) < declineBackoff {
		return draft.ErrBusy
	}
	if err := l.addIntent(d, allocator.Reshape{Inputs: inputs, Subranges: subranges, Reason: allocator.ReasonManual}); err != nil {
		return err
	}
	return draft.ErrBusy
}

func findRangeByID(state *cluster.State, id uint64) (index int, err error) {
	index = slices.IndexFunc(state.Ranges, func(current *cluster.Range) bool { return current.Id == id })
	if index < 0 {
		return 0, fmt.Errorf("partition %d does not exist; a split or merge gives partitions new IDs", id)
	}
	return index, nil
}

// exceedsPinnedLimit reports whether routes add a boundary to the pinned ones of state and its intents, and all then exceed maxBytes.
func exceedsPinnedLimit(state *cluster.State, routes [][]byte, maxBytes int64) bool {
	var totalBytes int64
	isPinned := map[string]bool{}
	addBoundary := func(route []byte) {
		if !isPinned[string(route)] {
			isPinned[string(route)] = true
			totalBytes += int64(len(route) + boundaryOverheadBytes)
		}
	}
	ranges := slices.Clip(state.Ranges)
	for _, intent := range state.Intents {
		ranges = append(ranges, intent.Outputs...)
	}
	for _, current := range ranges {
		if current.IsPinned {
			addBoundary(current.Start)
		}
	}
	previousBytes := totalBytes
	for _, route := range routes {
		addBoundary(route)
	}
	return totalBytes > max(previousBytes, maxBytes)
}

// splitAt makes every route a pinned boundary, and spreads the new ranges over the nodes. A range whose owner declines that is split
// in place, because the transaction that keeps it there may be the caller's.
func (l *leader) splitAt(ctx context.Context, request *cluster.Boundaries) error {
	for _, route := range request.Routes {
		if len(route) < keys.GroupLength || len(route) > maxBoundaryBytes || !keys.AllRoutes().Contains(route) {
			return fmt.Errorf("boundary %.32x is not a route of %d to %d bytes", route, keys.GroupLength, maxBoundaryBytes)
		}
	}
	routes, startedAt := sortRoutes(request.Routes), time.Now()
	if slices.ContainsFunc(routes, l.groups.Load().IsUnused) { // A named group has a relation again.
		l.groups.Store(nil)
	}
	return l.updateUntilDone(ctx, func(d *draft.Draft) (err error) {
		if request.MaxPinnedBytes > 0 && exceedsPinnedLimit(d.State, routes, request.MaxPinnedBytes) {
			return cluster.ErrTooManyBoundaries
		}
		var snapshot *allocator.Snapshot
		for remaining := routes; len(remaining) > 0; {
			index := d.FindRangeIndex(remaining[0])
			if bytes.Equal(d.Ranges[index].Start, remaining[0]) {
				d.Pin(index)
				if !d.Ranges[index].IsPinned {
					err = draft.ErrBusy
				}
				remaining = remaining[1:]
				continue
			}
			current := d.Ranges[index]
			count, _ := slices.BinarySearchFunc(remaining, current.End, bytes.Compare)
			err = draft.ErrBusy
			if !d.IsBusy(current) {
				if snapshot == nil {
					snapshot = l.takeSnapshot(d.State)
				}
				subranges := make([]draft.Subrange, count+1)
				owners := slices.Repeat([]uint64{current.Owner}, len(subranges))
				if l.getDeclineTime(current).Before(startedAt) {
					owners = snapshot.SpreadChildren(current.Owner, len(subranges))
				}
				for position, owner := range owners {
					subranges[position] = draft.Subrange{Start: remaining[max(0, position-1)], Owner: owner, IsPinned: true}
				}
				if err = l.startReshape(d, []*cluster.Range{current}, subranges...); !errors.Is(err, draft.ErrBusy) {
					return err
				}
			}
			remaining = remaining[count:]
		}
		return err
	})
}

func (l *leader) splitEvenly(ctx context.Context, request *SplitRequest) error {
	if request.SubrangeCount < 2 || request.SubrangeCount > maxSizeSubrangeCount {
		return fmt.Errorf("subrange count is %d, but must be between 2 and %d", request.SubrangeCount, maxSizeSubrangeCount)
	}
	var current *cluster.Range
	err := l.updateUntilDone(ctx, func(d *draft.Draft) error {
		index, err := findRangeByID(d.State, request.RangeId)
		current = d.Ranges[index]
		if err == nil && d.IsBusy(current) {
			return draft.ErrBusy
		}
		return err
	})
	if err != nil {
		return err
	}
	routes, err := l.suggestBoundaries(ctx, l.client.GetView(), current, request.SubrangeCount)
	if err != nil {
		return fmt.Errorf("ask node %d for boundaries: %w", current.Owner, err)
	} else if len(routes) == 0 {
		return fmt.Errorf("partition %d holds too little data to be divided by size", request.RangeId)
	}
	return l.splitAt(ctx, &cluster.Boundaries{Routes: routes})
}

// moveRange checks the whole request before it starts any move. A range that has arrived is done, even if it moves on.
func (l *leader) moveRange(ctx context.Context, request *MoveRequest) error {
	remainingIDs := request.RangeIds
	return l.updateUntilDone(ctx, func(d *draft.Draft) error {
		var unmoved []*cluster.Range
		for _, id := range remainingIDs {
			index, err := findRangeByID(d.State, id)
			if err != nil {
				return err
			}
			if current := d.Ranges[index]; current.Owner != request.Node || current.IsPending() {
				unmoved = append(unmoved, current)
			}
		}
		if node := d.GetNode(request.Node); node == nil || node.State != cluster.NodeState_SERVING {
			return fmt.Errorf("node %d is not serving", request.Node)
		}
		if len(unmoved) == 0 {
			return nil
		}
		if !l.monitor.isHealthy(request.Node) {
			return draft.ErrBusy // it recovers or is replaced
		}
		remainingIDs = nil
		for _, current := range unmoved {
			remainingIDs = append(remainingIDs, current.Id)
			err := l.startReshape(d, []*cluster.Range{current}, draft.Subrange{Owner: request.Node})
			if !errors.Is(err, draft.ErrBusy) {
				return err
			}
		}
		return draft.ErrBusy
	})
}

// mergeRanges removes the boundary at the end of a range, after moving the next range to the same owner.
func (l *leader) mergeRanges(ctx context.Context, request *MergeRequest) error {
	view := l.client.GetView()
	index, err := findRangeByID(view.State, request.RangeId)
	if err != nil {
		return err
	}
	boundary := view.Ranges[index].End
	if allocator.IsGroupStart(boundary) {
		l.refreshGroups(ctx)
	}
	if allocator.IsGroupStart(boundary) && (index == len(view.Ranges)-1 || !l.groups.Load().IsUnused(boundary)) {
		return fmt.Errorf("partition %d is the last of its partition group, so it has no neighbour to merge with", request.RangeId)
	}
	return l.updateUntilDone(ctx, func(d *draft.Draft) error {
		index := d.FindRangeIndex(boundary)
		if !bytes.Equal(d.Ranges[index].Start, boundary) {
			return nil
		}
		inputs := d.Ranges[index-1 : index+1]
		if d.IsBusy(inputs[0]) {
			return draft.ErrBusy
		}
		subrange := draft.Subrange{Owner: inputs[0].Owner}
		if inputs[1].Owner != subrange.Owner {
			inputs = inputs[1:]
		}
		return l.startReshape(d, inputs, subrange)
	})
}
