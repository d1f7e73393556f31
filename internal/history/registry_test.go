package history

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/lsm"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

type headDenyingStore struct {
	objstore.Store
	isDenying bool
}

func (s *headDenyingStore) Head(ctx context.Context, name string) (objstore.Object, error) {
	if s.isDenying {
		return objstore.Object{}, objstore.ErrRejected
	}
	return s.Store.Head(ctx, name)
}

func TestBranchKeepsCachedPinsIfHeadFails(t *testing.T) {
	const branchID = "0123456789abcdef"
	ctx, store := t.Context(), &headDenyingStore{Store: memstore.New(memstore.Options{}).NewClient(nil)}
	config := Config{Store: objstore.NewReliable(store)}
	require.NoError(t, UpdateRegistry(ctx, store, func(registry *Registry) error {
		registry.Branches = []*Branch{{Id: branchID, Name: "copy", State: Branch_READY}}
		return nil
	}))
	require.NoError(t, WriteInheritedFiles(ctx, store, branchID, slices.Values([]lsm.FileID{{}})))
	keeper := NewKeeper(config)
	require.NoError(t, keeper.updateBranches(ctx))
	store.isDenying = true
	require.NoError(t, keeper.updateBranches(ctx))
	require.Len(t, keeper.inheritedFiles[branchID], 1)
	require.ErrorIs(t, NewKeeper(config).updateBranches(ctx), objstore.ErrRejected, "without cached pins")
}
