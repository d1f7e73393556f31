package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

// maxNodeFloorCount bounds the floors, because every update of the cluster state holds them all.
const maxNodeFloorCount = 16

func (l *leader) checkNodeCount(nodeCount uint32) error {
	if l.Provisioner == nil {
		return errors.New("the controller has no provisioner, so it cannot start or stop nodes")
	}
	if int(nodeCount) > l.Policy.MaxNodes {
		return fmt.Errorf("node count %d is above the maximum of %d", nodeCount, l.Policy.MaxNodes)
	}
	return nil
}

func (l *leader) pinNodeCount(ctx context.Context, request *ScaleRequest) error {
	if err := l.checkNodeCount(request.NodeCount); err != nil {
		return err
	}
	return l.updateState(ctx, func(d *draft.Draft) error {
		d.PinnedNodeCount = request.NodeCount
		d.IsChanged = true
		return nil
	})
}

func (l *leader) addNodeFloor(ctx context.Context, floor *cluster.NodeFloor) error {
	if floor.NodeCount == 0 {
		return l.updateState(ctx, func(d *draft.Draft) error {
			d.NodeFloors = nil
			d.IsChanged = true
			return nil
		})
	}
	if err := l.checkNodeCount(floor.NodeCount); err != nil {
		return err
	}
	if floor.Until <= max(floor.From, time.Now().Unix()) {
		return fmt.Errorf("the period lasts from %s until %s, but must end in the future and after its start",
			time.Unix(floor.From, 0).UTC(), time.Unix(floor.Until, 0).UTC())
	}
	return l.updateState(ctx, func(d *draft.Draft) error {
		if d.PinnedNodeCount != 0 {
			return fmt.Errorf("the node count is pinned at %d, which overrides --min; run `spate scale auto` first", d.PinnedNodeCount)
		}
		floors := slices.DeleteFunc(removeExpiredFloors(d.NodeFloors), func(old *cluster.NodeFloor) bool {
			return old.From == floor.From && old.Until == floor.Until
		})
		if len(floors) >= maxNodeFloorCount {
			return fmt.Errorf("the cluster already has the maximum of %d periods", maxNodeFloorCount)
		}
		floors = append(floors, floor)
		if err := checkSpreadPrefixes(floors); err != nil {
			return err
		}
		d.NodeFloors = floors
		d.IsChanged = true
		return nil
	})
}

// removeExpiredFloors returns a new slice.
func removeExpiredFloors(floors []*cluster.NodeFloor) []*cluster.NodeFloor {
	return slices.DeleteFunc(slices.Clone(floors), func(floor *cluster.NodeFloor) bool { return floor.Until <= time.Now().Unix() })
}

// getFloorCount returns the highest node count of the floors that apply now or within leadTime.
func getFloorCount(floors []*cluster.NodeFloor, leadTime time.Duration) (nodeCount int) {
	for _, floor := range removeExpiredFloors(floors) {
		if floor.From <= time.Now().Add(leadTime).Unix() {
			nodeCount = max(nodeCount, int(floor.NodeCount))
		}
	}
	return nodeCount
}
