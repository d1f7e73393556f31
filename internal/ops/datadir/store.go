package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"spate/internal/cluster"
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

func (s Store) hasURL(storeURL string) bool {
	return strings.TrimRight(s.URL, "/") == strings.TrimRight(storeURL, "/")
}

func (s Store) hasEndpoints(endpoints []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(s.Endpoints)), slices.Sorted(slices.Values(endpoints)))
}

// splitByEndpoint returns one Store for each endpoint.
func (s Store) splitByEndpoint() []Store {
	servers := slices.Repeat([]Store{s}, len(s.Endpoints))
	for index, endpoint := range s.Endpoints {
		servers[index].Endpoints = []string{endpoint}
	}
	return servers
}

// addRecordedEndpoints appends the endpoints that d records for store and that store lacks. It also returns the indexes of all recorded ones.
func (d Directory) addRecordedEndpoints(store Store) (_ Store, indexes []int) {
	recorded, _ := d.ReadStore() // An unreadable record has no endpoints.
	for _, endpoint := range recorded.Endpoints {
		if recorded.hasURL(store.URL) && !slices.Contains(store.Endpoints, endpoint) {
			store.Endpoints = append(slices.Clip(store.Endpoints), endpoint)
		}
	}
	for index, endpoint := range store.Endpoints {
		if slices.Contains(recorded.Endpoints, endpoint) {
			indexes = append(indexes, index)
		}
	}
	return store, indexes
}

// ResolveStore returns requested if it names another URL than d records, and otherwise the recorded store with the
// fields that requested sets.
func (d Directory) ResolveStore(requested Store) (Store, error) {
	recorded, err := d.ReadStore()
	switch {
	case requested.URL != "" && !recorded.hasURL(requested.URL):
		return requested, nil
	case err != nil:
		return recorded, fmt.Errorf("no --store given: %w", err)
	case len(requested.Endpoints) > 0:
		recorded.Endpoints = requested.Endpoints
	default:
		recorded = recorded.withParentEndpoints()
	}
	recorded.IsBuiltInStore = recorded.IsBuiltInStore || requested.IsBuiltInStore
	return recorded, nil
}

// CheckStoreURL returns an error if storeURL is not empty and d records another. The processes that d's cluster starts
// later would otherwise join the other cluster.
func (d Directory) CheckStoreURL(storeURL string) error {
	recorded, err := d.ReadStore()
	switch {
	case storeURL == "" || errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && !recorded.hasURL(storeURL):
		return fmt.Errorf("%s belongs to the cluster in %s; use another --data-dir for %s, or stop that cluster and delete %s",
			d, recorded.URL, storeURL, d.Join(storeFile))
	}
	return err
}

// CheckStoreEndpoints returns an error if d records other endpoints than those of store, unless they lead to the existing
// cluster of d. Stores on different servers can have the same URL. isMoved is the operator's statement that store is no copy,
// which counts only if the recorded endpoints do not serve the cluster.
func (d Directory) CheckStoreEndpoints(ctx context.Context, store Store, isAdopting, isMoved bool) error {
	recorded, err := d.ReadStore()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil || recorded.hasEndpoints(store.Endpoints):
		return err
	case isAdopting:
		err = errors.New("--adopt creates another cluster")
	default:
		err = d.checkSameCluster(ctx, recorded, store, isMoved)
	}
	if err != nil {
		return fmt.Errorf("use endpoints %v: %w; %s belongs to the cluster at %v; for another cluster use another --data-dir, or stop that cluster and delete %s",
			store.Endpoints, err, d, recorded.Endpoints, d.Join(storeFile))
	}
	return nil
}

// checkSameCluster compares the two stores. Nothing in requested alone distinguishes a copy from a store that has moved.
func (d Directory) checkSameCluster(ctx context.Context, recorded, requested Store, isMoved bool) error {
	requestedID, err := d.readClusterID(ctx, requested, storeTimeout)
	if err != nil {
		return err
	}
	recordedID, err := d.readClusterID(ctx, recorded, dialTimeout)
	if err != nil {
		if isMoved {
			return nil
		}
		return fmt.Errorf("they may hold a copy that lacks later commits, and the recorded endpoints cannot be compared (%w); "+
			"if the store itself has moved there, pass --store-moved", err)
	}
	if recordedID != requestedID {
		return errors.New("they hold another cluster")
	}
	err = d.checkSameObjects(ctx, requested, recorded)
	if errors.Is(err, objstore.ErrNotFound) {
		return errors.New("they hold a copy of the cluster")
	}
	return err
}

// CheckSingleStore returns an error unless every endpoint of store responds and serves the same objects, or d records that list.
func (d Directory) CheckSingleStore(ctx context.Context, store Store) error {
	if recorded, err := d.ReadStore(); len(store.Endpoints) < 2 || err == nil && recorded.hasEndpoints(store.Endpoints) {
		return nil
	}
	servers := store.splitByEndpoint()
	if err := d.checkSameObjects(ctx, servers[0], servers[1:]...); err != nil {
		return fmt.Errorf("every --store-endpoint must respond and belong to one store: %w", err)
	}
	return nil
}

// checkSameObjects returns an error unless an object that it writes to first appears in each of others. A copy has the same cluster ID.
func (d Directory) checkSameObjects(ctx context.Context, first Store, others ...Store) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	client, err := d.OpenStore(ctx, first)
	if err != nil {
		return err
	}
	writer, name := objstore.NewReliable(client), objstore.NewProbeName()
	probeCtx, cancelProbe := context.WithTimeout(ctx, storeTimeout/2) // leaves time for the Delete
	defer cancelProbe()
	if _, err := writer.Put(probeCtx, name, []byte{0}, objstore.Condition{}); err != nil {
		return fmt.Errorf("write to %v: %w", first.Endpoints, err)
	}
	for _, other := range others {
		if client, err = d.OpenStore(ctx, other); err == nil {
			_, err = objstore.NewReliable(client).Head(probeCtx, name)
		}
		if err != nil {
			err = fmt.Errorf("read from %v an object written to %v: %w", other.Endpoints, first.Endpoints, err)
			break
		}
	}
	return errors.Join(err, writer.Delete(ctx, []string{name}))
}

// readClusterID returns "" for the state of an earlier version.
func (d Directory) readClusterID(ctx context.Context, store Store, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client, err := d.OpenStore(ctx, store)
	if err != nil {
		return "", err
	}
	m, err := d.newMembership(objstore.NewReliable(client), store.URL)
	if err != nil {
		return "", err
	}
	id, err := m.client.ReadID(ctx, m.expected)
	if errors.Is(err, cluster.ErrNotUpgraded) {
		return "", nil
	}
	return id, err
}

// InitializeStore checks that store can fence, and creates a cluster in it. It creates a missing bucket.
// If the store holds the cluster of d, it returns cluster.ErrAlreadyInitialized.
func (d Directory) InitializeStore(ctx context.Context, store Store) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	reliable, err := d.prepareStore(ctx, store)
	if err != nil {
		return err
	}
	return d.createCluster(ctx, reliable, store.URL)
}

// InitializeStoreWith is InitializeStore for a cluster that create writes. It then records store.
func (d Directory) InitializeStoreWith(ctx context.Context, store Store, create func(objstore.Store, *cluster.Identity) error) error {
	checkCtx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	reliable, err := d.prepareStore(checkCtx, store)
	if err != nil {
		return err
	}
	m, err := d.newMembership(reliable, store.URL)
	if err != nil {
		return err
	}
	if err := create(reliable, m.expected); err != nil {
		return err
	}
	return d.WriteStore(store)
}

// prepareStore makes the checks of InitializeStore.
func (d Directory) prepareStore(ctx context.Context, store Store) (*objstore.Reliable, error) {
	client, err := d.OpenStore(ctx, store)
	if err != nil {
		return nil, err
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
		return nil, fmt.Errorf("use %s at %v: %w; check the address and the credentials", store.URL, store.Endpoints, err)
	}
	if err := d.CheckSingleStore(ctx, store); err != nil {
		return nil, err
	}
	// An existing cluster must be able to change its endpoints whatever its bucket keeps.
	if _, err := reliable.Head(ctx, cluster.RootName); errors.Is(err, objstore.ErrNotFound) {
		if err := d.checkNotNested(ctx, store); err != nil {
			return nil, err
		}
		if err := errors.Join(client.CheckVersionCleanup(ctx), objstore.CheckKeyRate(ctx, client)); err != nil {
			return nil, fmt.Errorf("use %s at %v: %w", store.URL, store.Endpoints, err)
		}
	}
	return reliable, nil
}
