package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"spate/internal/objstore"
)

const storeTimeout = time.Minute

// OpenStore returns a client of store without contacting it.
func (d Directory) OpenStore(ctx context.Context, store Store) (*objstore.S3, error) {
	config := objstore.Config{URL: store.URL, Endpoints: store.Endpoints}
	if store.IsBuiltInStore {
		if err := d.configureBuiltInStore(&config); err != nil {
			return nil, err
		}
	}
	return objstore.Open(ctx, config)
}

// CheckStoreURL returns an error if storeURL is not empty and d records another. The processes that d's cluster starts
// later would otherwise join the other cluster.
func (d Directory) CheckStoreURL(storeURL string) error {
	recorded, err := d.ReadStore()
	switch {
	case storeURL == "" || errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && storeURL != recorded.URL:
		return fmt.Errorf("%s belongs to the cluster in %s; use another --data-dir for %s, or stop that cluster and delete %s",
			d, recorded.URL, storeURL, d.Join(storeFile))
	}
	return err
}

// InitializeStore checks that store can fence, and creates a cluster in it. It creates a missing bucket.
// If the store holds the cluster of d, it returns cluster.ErrAlreadyInitialized.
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
	return d.createCluster(ctx, reliable, store.URL)
}
