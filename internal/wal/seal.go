package wal

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"spate/internal/layout"
	"spate/internal/objstore"
)

// Seal fences the log of node and returns the index of its lowest seal (I2). The node must be marked
// as sealing first, and every slot below first must have held data.
func Seal(ctx context.Context, store objstore.Store, node, first uint64) (end uint64, err error) {
	// A writer has at most window slots in flight, so a probe of twice as many overtakes it.
	for ; ; first += 2 * window {
		isSeal := make([]bool, 2*window)
		group, groupCtx := errgroup.WithContext(ctx)
		for offset := range isSeal {
			group.Go(func() error {
				index := first + uint64(offset)
				name := layout.Slot.Name(node, index)
				existing, err := objstore.Create(groupCtx, store, name, encodeSeal(name))
				isSeal[offset] = existing == nil
				if existing != nil {
					var slot *Slot
					slot, err = decodeSlot(node, index, existing)
					isSeal[offset] = slot == nil
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		if offset := slices.Index(isSeal, true); offset >= 0 {
			return first + uint64(offset), nil
		}
	}
}
