package wal

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
)

// probeCount is the number of slots that one round of Seal tries to occupy.
const probeCount = 2 * window

// Seal fences the log of node and returns the index of its lowest seal (I2). The node must be marked
// as sealing first, and every slot below first must have held data.
//
// A live writer can fill consecutive slots as fast as Seal finds them occupied. So after a round without a seal,
// the probes spread out until one lands ahead of the writer, and then close in again. See journal/sealing.md.
func Seal(ctx context.Context, store objstore.Store, node, first uint64) (end uint64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A seal in the place of a lost slot looks like the end. Only a listing finds the slots beyond a gap of any length.
	var listing errgroup.Group
	var last uint64
	listing.Go(func() (err error) {
		last, err = findLastDataSlot(ctx, store, node)
		return err
	})
	for stride := uint64(1); ; {
		slots, err := createSeals(ctx, store, node, first, stride)
		if err != nil {
			return 0, err
		}
		sealOffset := slices.Index(slots, nil)
		if sealOffset < 0 {
			first = max(first, slots[probeCount-1].DurableCount)
			stride *= window
			continue
		}
		end = first + uint64(sealOffset)*stride
		if err := checkNotDurable(node, end, slots); err != nil {
			return 0, err
		}
		if stride == 1 || sealOffset == 0 {
			if err = listing.Wait(); err == nil {
				err = checkLastSlot(ctx, store, node, end, last)
			}
			if err != nil {
				return 0, err
			}
			return end, nil
		}
		first = max(first, slots[sealOffset-1].DurableCount)
		stride = (end - first + probeCount - 2) / (probeCount - 1) // The last probe is at or after end.
	}
}

// createSeals tries to seal probeCount slots that lie stride apart. It returns their contents, nil for a seal.
func createSeals(ctx context.Context, store objstore.Store, node, first, stride uint64) ([]*Slot, error) {
	var objects [probeCount][2]*Slot
	group, ctx := errgroup.WithContext(ctx)
	for offset := range objects {
		index := first + uint64(offset)*stride
		names := ListNames(node, index)
		for nameIndex, name := range names {
			group.Go(func() error {
				existing, err := objstore.Create(ctx, store, name, encodeSeal(names[0]))
				if existing != nil {
					objects[offset][nameIndex], err = decodeSlot(node, index, existing)
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var slots []*Slot
	for _, pair := range objects {
		slots = append(slots, cmp.Or(pair[:]...))
	}
	return slots, nil
}
