package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// A waiter whose lock timeout has passed releases the implicit locks of its blockers, and is woken by that, for as long as they have any.
func TestOwnerWithUndoneReservationHasNoImplicitLocksAfterTheirRelease(t *testing.T) {
	table, shard, owner := New(func(ShardSet) {}), NewShard(0), &Owner{}
	key, stored := keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), row.AppendInteger(nil, valueColumn, initialValue)
	lock := shard.Grant(owner, nil, key, Request{Mode: Escrow, Columns: row.GetMask(valueColumn), Origin: Explicit})
	delta := kv.Delta{Column: valueColumn, Amount: -1, Condition: kv.Interval{Min: 1, Max: 999}, Bounds: kv.Interval{Max: 999}}
	_, reservations := lock.GetEntry().DecideDeltas(owner, stored, []kv.Delta{delta}, nil)
	lock.Reserve(stored, reservations)
	shard.Grant(owner, lock.GetEntry(), key, Request{Mode: Shared, Columns: row.Existence, Origin: Explicit})
	require.True(t, table.UndoReservations(owner, 0))
	table.UndoSince(owner, 0, func([]byte, row.Mask) UndoAction { return Release })

	table.ReleaseImplicitLocks(owner)
	require.Len(t, owner.ListLocks(), 1)
	require.False(t, owner.HasImplicitLocks())
}
