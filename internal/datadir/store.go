package datadir

import (
	"context"
	"errors"
	"fmt"
	"time"

	"spate/internal/cluster"
	"spate/internal/objstore"
)

const storeTimeout = time.Minute

// OpenStore returns a client of store without contacting it.
func (d Directory) OpenStore(ctx context.Context, store Store) (*objstore.S3, error) {
	config := objstore.Config{URL: store.URL, Endpoints: store.Endpoints}
	if store.IsStandIn {
		if err := d.configureStandIn(&config); err != nil {
			return nil, err
		}
	}
	return objstore.Open(ctx, config)
}

// InitializeStore checks that store can fence, and creates a cluster in it. It creates a missing bucket.
// If a cluster exists, it returns cluster.ErrAlreadyInitialized.
func (d Directory) InitializeStore(ctx context.Context, store Store) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	client, err := d.OpenStore(ctx, store)
	if err != nil {
		return err
	}
	reliable := objstore.NewReliable(client)
	if err = objstore.Probe(ctx, reliable); errors.Is(err, objstore.ErrRejected) {
		if createErr := client.CreateBucket(ctx); createErr != nil {
			err = fmt.Errorf("%w; create the bucket: %w", err, createErr)
		} else {
			err = objstore.Probe(ctx, reliable)
		}
	}
	if err != nil {
		return fmt.Errorf("use %s at %v: %w; check the address and the credentials", store.URL, store.Endpoints, err)
	}
	// Initialize cannot tell an earlier command's first state from its own, since the two are equal.
	if _, err := reliable.Head(ctx, cluster.RootName); err == nil {
		return cluster.ErrAlreadyInitialized
	}
	return cluster.Initialize(ctx, reliable)
}
