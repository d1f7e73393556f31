package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/history"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// The slot's object stays, so the swap succeeds, as it does on a store that ignores If-Match for a deleted object.
func TestHolderNoticesADropWithoutAFailedSwap(t *testing.T) {
	ctx, slots := t.Context(), Slots{Store: memstore.New(memstore.Options{})}
	_, err := history.SwapReplicationSlot(ctx, slots.Store, 1, "", &history.ReplicationSlot{})
	require.NoError(t, err)
	require.NoError(t, history.UpdateReplicationSlots(ctx, slots.Store, func(ids map[string]uint64) error { ids["feed"] = 1; return nil }))
	held, err := slots.AcquireSlot(ctx, "feed", 0, 7)
	require.NoError(t, err)

	require.NoError(t, history.UpdateReplicationSlots(ctx, slots.Store, func(ids map[string]uint64) error { clear(ids); return nil }))
	require.ErrorContains(t, held.Renew(ctx, 0), "taken or dropped")
	_, _, err = history.ReadReplicationSlot(ctx, slots.Store, 1)
	require.ErrorIs(t, err, objstore.ErrNotFound)
}
