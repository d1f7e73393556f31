package gc

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// countObjects returns how many objects of layout.Segment lie wholly below slot.
func countObjects(node *cluster.Node, slot uint64) uint64 {
	if node.GetHasRing() {
		return slot / wal.SlotsPerSegment
	}
	return slot
}

// isLogGarbage reports whether object is a segment or a body that no reader needs. Seals of legacy logs must stay (I3).
func isLogGarbage(view *cluster.View, object objstore.Object) bool {
	if id, sequence, isSegment := layout.Segment.ParseName(object.Name); isSegment && !wal.IsSeal(object) {
		return isRemoved(view, id) || sequence < countObjects(view.GetNode(id), view.GetNode(id).GetTruncatedSlot())
	}
	id, slot, isBody := layout.Body.ParseName(object.Name)
	return isBody && (isRemoved(view, id) || slot < view.GetNode(id).GetTruncatedSlot())
}

// deleteLogObjects deletes what is truncated and archived.
func (c *Collector) deleteLogObjects(ctx context.Context, view *cluster.View, isSweep bool) error {
	view = c.keeper.LimitTruncation(view)
	if view.Version == c.bodyVersion && !isSweep {
		return c.deleteSpareObjects(ctx, view)
	}
	err := errors.Join(c.deleteTruncatedSlots(ctx, view), c.deleteSpareObjects(ctx, view), c.sweepLogObjects(ctx, view, layout.Body))
	if err == nil && isSweep {
		err = errors.Join(c.sweepLogObjects(ctx, view, layout.Segment), c.sweepRings(ctx, view))
	}
	if err == nil {
		c.bodyVersion = view.Version
	}
	return err
}

// deleteTruncatedSlots deletes the first names of segments, and retires the rings of logs that are truncated to their end. It
// records its progress after each round, so that a controller with a short term, or a throttled one, still reduces a backlog.
func (c *Collector) deleteTruncatedSlots(ctx context.Context, view *cluster.View) error {
	slotsPerNode := uint64(1 + concurrency*deleteBatchSize/max(len(view.Nodes), 1))
	for offset := uint64(0); ; offset += slotsPerNode {
		var names []string
		var ended []*cluster.Node
		collected := map[uint64]uint64{}
		for _, node := range view.Nodes {
			first := node.CollectedSlot + offset
			end := min(first+slotsPerNode, node.TruncatedSlot)
			if first >= end {
				continue
			}
			for sequence := countObjects(node, first); sequence < countObjects(node, end); sequence++ {
				names = append(names, layout.Segment.Name(node.Id, sequence))
			}
			if node.HasRing && node.State == cluster.NodeState_RECOVERED && end == node.EndSlot {
				ended = append(ended, node)
			} else {
				collected[node.Id] = end
			}
		}
		if err := c.deleteObjects(ctx, names); err != nil || len(collected)+len(ended) == 0 {
			return err
		}
		if err := c.recordCollected(ctx, collected); err != nil {
			return err
		}
		for _, node := range ended {
			if err := c.retireRing(ctx, node.Id); err != nil {
				return err
			} else if err := c.recordCollected(ctx, map[uint64]uint64{node.Id: node.EndSlot}); err != nil {
				return err
			}
		}
	}
}

func (c *Collector) recordCollected(ctx context.Context, slots map[uint64]uint64) error {
	return c.runWrites(ctx, func(ctx context.Context) error { return c.config.RecordCollected(ctx, slots) })
}

// runWrites runs PUTs that let the collector delete objects. They use the store's reserve, and never wait for space.
func (c *Collector) runWrites(ctx context.Context, write func(context.Context) error) error {
	return c.keeper.Store.RunUnlessFull(priority.WithReserve(ctx, priority.DeletionReserve), write)
}

// retireRing removes the records from the entries of a log.
func (c *Collector) retireRing(ctx context.Context, node uint64) error {
	var names []string
	for position := range uint64(wal.RingSize) {
		entryNames := wal.ListEntryNames(node, position)
		names = append(names, entryNames[:]...)
	}
	var reads errgroup.Group
	reads.SetLimit(wal.RingSize)
	for index, name := range names {
		reads.Go(func() error {
			object, err := c.config.Store.Head(ctx, name)
			if errors.Is(err, objstore.ErrNotFound) || wal.IsSeal(object) {
				names[index], err = "", nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return c.retireEntries(ctx, slices.DeleteFunc(names, func(name string) bool { return name == "" }))
}

// sweepRings retires the entries that a paused writer has created after the retirement of its ring.
func (c *Collector) sweepRings(ctx context.Context, view *cluster.View) error {
	if c.ringListingDelay > 0 {
		c.ringListingDelay--
		return nil
	}
	var names []string
	entryCount := 0
	err := objstore.VisitObjects(ctx, c.config.Store, layout.Slot, func(node, _ uint64, object objstore.Object) {
		if entryCount++; isRemoved(view, node) && !wal.IsSeal(object) {
			names = append(names, object.Name)
		}
	})
	if c.ringListingDelay = entryCount / listedObjectsPerCycle; err != nil || len(names) == 0 {
		return err
	}
	return c.retireEntries(ctx, names)
}

func (c *Collector) retireEntries(ctx context.Context, names []string) error {
	return c.runWrites(ctx, func(ctx context.Context) error {
		return c.writeWithinBudget(ctx, names, 1, func(ctx context.Context, batch []string) error { return wal.RetireEntry(ctx, c.keeper.Store, batch[0]) })
	})
}

// deleteSpareObjects lists the spare names, since few objects use theirs and each deleted name counts as a write.
func (c *Collector) deleteSpareObjects(ctx context.Context, view *cluster.View) error {
	if c.spareListingDelay > 0 {
		c.spareListingDelay--
		return nil
	}
	if view.Version == c.spareVersion {
		return nil
	}
	objects, err := c.config.Store.List(ctx, objstore.GetSpareName(""))
	var names []string
	for _, object := range objects {
		if isLogGarbage(view, object) {
			names = append(names, object.Name)
		}
	}
	if err = errors.Join(err, c.deleteObjects(ctx, names)); err == nil {
		c.spareVersion, c.spareListingDelay = view.Version, (len(objects)-len(names))/listedObjectsPerCycle
	}
	return err
}

// sweepLogObjects lists the segments or the bodies.
func (c *Collector) sweepLogObjects(ctx context.Context, view *cluster.View, kind layout.Kind) error {
	var names []string
	err := objstore.VisitObjects(ctx, c.config.Store, kind, func(_, _ uint64, object objstore.Object) {
		if isLogGarbage(view, object) {
			names = append(names, object.Name)
		}
	})
	return errors.Join(err, c.deleteObjects(ctx, names))
}
