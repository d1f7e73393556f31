package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// ListReplicationSlots returns the sorted names of the slots. A slot pins nothing.
func ListReplicationSlots(ctx context.Context, store objstore.Store) (names []string, err error) {
	objects, err := store.List(ctx, layout.ReplicationDirectory)
	for _, object := range objects {
		names = append(names, strings.TrimPrefix(object.Name, layout.ReplicationDirectory))
	}
	slices.Sort(names)
	return names, err
}

// ReadReplicationSlot fails with objstore.ErrNotFound if there is no slot called name.
func ReadReplicationSlot(ctx context.Context, store objstore.Store, name string) (slot *ReplicationSlot, etag string, err error) {
	slot = &ReplicationSlot{}
	etag, err = readObject(ctx, store, layout.ReplicationDirectory+name, slot)
	return slot, etag, err
}

// SwapReplicationSlot replaces the slot that has etag, or creates it if etag is empty. It returns the new ETag.
func SwapReplicationSlot(ctx context.Context, store objstore.Store, name, etag string, slot *ReplicationSlot) (string, error) {
	slot.Token = rand.Uint64()
	return swapObject(ctx, store, layout.ReplicationDirectory+name, etag, slot)
}

// DeleteReplicationSlot makes the next swap of the slot's holder fail.
func DeleteReplicationSlot(ctx context.Context, store objstore.Store, name string) error {
	return store.Delete(ctx, []string{layout.ReplicationDirectory + name})
}
