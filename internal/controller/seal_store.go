package controller

import (
	"context"

	"golang.org/x/sync/semaphore"

	"spate/internal/objstore"
)

// maxSealListCount lets a single seal list its log in two rounds.
const maxSealListCount = 64

// sealStore bounds the concurrent listings of all seals of legacy logs, which would otherwise delay the logs of the live nodes.
type sealStore struct {
	objstore.Store
	listings *semaphore.Weighted
}

func newSealStore(store objstore.Store) sealStore {
	return sealStore{store, semaphore.NewWeighted(maxSealListCount)}
}

func (s sealStore) List(ctx context.Context, prefix string) ([]objstore.Object, error) {
	if err := s.listings.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.listings.Release(1)
	return s.Store.List(ctx, prefix)
}
