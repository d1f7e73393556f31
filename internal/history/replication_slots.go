package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// The object of a slot is named by an ID that is never reused, because a DELETE has no condition and can arrive late. A slot pins nothing.
const slotRegistryName = layout.ReplicationDirectory + "slots"

func getSlotName(id uint64) string { return fmt.Sprintf("%sslot/%x", layout.ReplicationDirectory, id) }

func readSlotRegistry(ctx context.Context, store objstore.Store) (registry *SlotRegistry, etag string, err error) {
	registry = &SlotRegistry{Ids: map[string]uint64{}}
	if etag, err = readObject(ctx, store, slotRegistryName, registry); errors.Is(err, objstore.ErrNotFound) {
		err = nil
	}
	return registry, etag, err
}

// ListReplicationSlots returns the ID of each slot by its name.
func ListReplicationSlots(ctx context.Context, store objstore.Store) (map[string]uint64, error) {
	registry, _, err := readSlotRegistry(ctx, store)
	return registry.Ids, err
}

// UpdateReplicationSlots lets modify change the result of ListReplicationSlots. It may be called again, also on its own result.
func UpdateReplicationSlots(ctx context.Context, store objstore.Store, modify func(ids map[string]uint64) error) error {
	for {
		registry, etag, err := readSlotRegistry(ctx, store)
		if err == nil {
			err = modify(registry.Ids)
		}
		if err != nil {
			return err
		}
		registry.Token = rand.Uint64()
		if _, err = swapObject(ctx, store, slotRegistryName, etag, registry); !errors.Is(err, objstore.ErrPreconditionFailed) {
			return err
		}
	}
}

// ReadReplicationSlot fails with objstore.ErrNotFound if no slot has id.
func ReadReplicationSlot(ctx context.Context, store objstore.Store, id uint64) (slot *ReplicationSlot, etag string, err error) {
	slot = &ReplicationSlot{}
	etag, err = readObject(ctx, store, getSlotName(id), slot)
	return slot, etag, err
}

// SwapReplicationSlot replaces the slot that has etag, or creates it if etag is empty. It returns the new ETag.
func SwapReplicationSlot(ctx context.Context, store objstore.Store, id uint64, etag string, slot *ReplicationSlot) (string, error) {
	slot.Token = rand.Uint64()
	return swapObject(ctx, store, getSlotName(id), etag, slot)
}

// DeleteReplicationSlot makes the next swap of the slot's holder fail.
func DeleteReplicationSlot(ctx context.Context, store objstore.Store, id uint64) error {
	return store.Delete(ctx, []string{getSlotName(id)})
}
