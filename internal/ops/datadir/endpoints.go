package datadir

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/objstore"
)

const (
	// The timeout of a request to one endpoint starts at minEndpointTimeout, and doubles after each failed round up to maxEndpointTimeout.
	minEndpointTimeout = 500 * time.Millisecond
	maxEndpointTimeout = 8 * time.Second
	endpointRetryDelay = 200 * time.Millisecond
	// endpointVerifyInterval separates the rounds in the background.
	endpointVerifyInterval = 500 * time.Millisecond
)

// ErrMixedEndpoints reports endpoints that all hold a cluster state, but not the same objects.
var ErrMixedEndpoints = errors.New("every --store-endpoint must belong to one store")

var errUnverifiedEndpoints = errors.New("the endpoints that respond may serve a copy of the store")

// OpenClusterStore returns a client of the cluster's store that never writes to two stores. Unless d records all endpoints of
// store, it waits for a recorded one; if store lists none of those, the agreement of all its endpoints suffices. The client uses an
// unrecorded endpoint only after that has found an object written through those, and ErrMixedEndpoints reports one that does not.
// Endpoints that do not respond are verified in the background until ctx ends; reportMismatch then receives that error.
func (d Directory) OpenClusterStore(ctx context.Context, store Store, reportMismatch func(error)) (*objstore.S3, error) {
	client, err := d.OpenStore(ctx, store)
	listedCount := len(store.Endpoints)
	store, recorded := d.addRecordedEndpoints(store)
	if err != nil || listedCount == 0 || len(store.Endpoints) < 2 || len(recorded) == len(store.Endpoints) {
		return client, err
	}
	v := &endpointVerifier{client: client, addresses: store.Endpoints, listedCount: listedCount, recorded: recorded, timeout: minEndpointTimeout}
	for _, server := range store.splitByEndpoint() {
		serverClient, err := d.OpenStore(ctx, server)
		if err != nil {
			return nil, err
		}
		v.servers = append(v.servers, serverClient)
	}
	for err = v.verifyEndpoints(ctx); objstore.IsTransient(err) && !errors.Is(err, ErrMixedEndpoints); err = v.verifyEndpoints(ctx) {
		slog.Warn("waiting for object storage", "cause", err)
		if !ctxtime.Sleep(ctx, endpointRetryDelay) {
			break
		}
	}
	if errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, ErrMixedEndpoints) {
		err = fmt.Errorf("%s has no %s at %v; check the location, or run `spate init`: %w", store.URL, cluster.RootName, store.Endpoints, err)
	}
	if err != nil {
		return nil, err
	}
	go v.verifyRemainingEndpoints(ctx, reportMismatch)
	return client, nil
}

// endpointVerifier gives a client the endpoints that have proved to belong to one store.
type endpointVerifier struct {
	client *objstore.S3
	// These have one element for each endpoint.
	addresses []string
	servers   []*objstore.S3
	// listedCount is the number of endpoints that client may use. The later ones are recorded, and only serve for the comparison.
	listedCount int

	// verified holds the sorted indexes of the endpoints that client uses.
	verified []int
	// recorded holds the indexes of the endpoints that the data directory records, which `spate init` has tested.
	recorded []int
	timeout  time.Duration
}

func (v *endpointVerifier) verifyRemainingEndpoints(ctx context.Context, reportMismatch func(error)) {
	for len(v.verified) < v.listedCount && ctxtime.Sleep(ctx, endpointVerifyInterval) {
		if err := v.verifyEndpoints(ctx); errors.Is(err, ErrMixedEndpoints) {
			reportMismatch(err)
			break
		} else if errors.Is(err, errUnverifiedEndpoints) {
			slog.Warn("waiting for object storage", "cause", err)
		}
	}
	for _, server := range v.servers {
		server.Close()
	}
}

// verifyEndpoints makes one attempt at each endpoint. It returns nil only if at least one is verified and responds.
//
// An endpoint joins the verified ones if it finds an object that was written after it had responded. A copy can have any earlier one.
func (v *endpointVerifier) verifyEndpoints(ctx context.Context) (err error) {
	defer func() {
		if v.timeout = min(2*v.timeout, maxEndpointTimeout); err == nil {
			v.timeout = minEndpointTimeout
		}
	}()
	indexes := make([]int, len(v.servers))
	for index := range indexes {
		indexes[index] = index
	}
	responding, failures := v.findObject(ctx, cluster.RootName, indexes)
	if len(responding) == 0 {
		return errors.Join(failures...)
	}
	trusted := mergeIndexes(v.recorded, v.verified)
	writers := slices.DeleteFunc(slices.Clone(responding), func(index int) bool { return !slices.Contains(trusted, index) })
	requiredCount := 1
	if len(writers) == 0 && len(v.selectListed(trusted)) == 0 {
		// Any endpoint that does not respond may be the only one of the store itself.
		writers, requiredCount = responding, v.listedCount
	}
	if len(writers) == 0 || len(v.selectListed(responding)) < requiredCount {
		// The failures are not wrapped, because a permanent one of a single endpoint must not end the wait.
		return fmt.Errorf("%w; if they serve the store itself, remove the others from --store-endpoint: %s", errUnverifiedEndpoints, fmt.Sprint(failures))
	}
	if len(v.verified) > 0 && len(writers) == len(responding) {
		return nil
	}
	found, err := v.findNewObject(ctx, v.servers[writers[0]], responding)
	if errors.Is(err, ErrMixedEndpoints) || len(v.selectListed(found)) < requiredCount {
		return err
	}
	return v.setVerified(v.selectListed(mergeIndexes(trusted, found)))
}

// selectListed returns those of sortedIndexes that are below listedCount.
func (v *endpointVerifier) selectListed(sortedIndexes []int) []int {
	count, _ := slices.BinarySearch(sortedIndexes, v.listedCount)
	return sortedIndexes[:count]
}

func mergeIndexes(first, second []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// findNewObject writes a temporary object through writer, and returns those of indexes whose servers find it.
func (v *endpointVerifier) findNewObject(ctx context.Context, writer *objstore.S3, indexes []int) ([]int, error) {
	name := objstore.NewProbeName()
	defer v.deleteProbeObject(ctx, writer, name)
	putCtx, cancel := context.WithTimeout(ctx, v.timeout)
	defer cancel()
	if _, err := writer.Put(putCtx, name, []byte{0}, objstore.Condition{}); err != nil {
		return nil, err
	}
	found, failures := v.findObject(ctx, name, indexes)
	err := errors.Join(failures...)
	if errors.Is(err, objstore.ErrNotFound) {
		err = fmt.Errorf("%w, but some of %v serve a copy or another cluster: %w", ErrMixedEndpoints, v.addresses, err)
	}
	return found, err
}

func (v *endpointVerifier) setVerified(indexes []int) error {
	if slices.Equal(indexes, v.verified) {
		return nil // The client keeps its connections and what it knows of each endpoint.
	}
	var addresses []string
	for _, index := range indexes {
		addresses = append(addresses, v.addresses[index])
	}
	slog.Info("verified the endpoints of object storage", "in_use", addresses, "configured", v.addresses)
	v.verified = indexes
	return v.client.SetEndpoints(addresses)
}

// findObject asks the servers with the given indexes in parallel. It returns the indexes of those that have the object, and the
// errors of the others.
func (v *endpointVerifier) findObject(ctx context.Context, name string, indexes []int) (found []int, failures []error) {
	ctx, cancel := context.WithTimeout(ctx, v.timeout)
	defer cancel()
	results := make([]error, len(v.servers))
	var requests sync.WaitGroup
	for _, index := range indexes {
		requests.Go(func() { _, results[index] = v.servers[index].Head(ctx, name) })
	}
	requests.Wait()
	for _, index := range indexes {
		if results[index] == nil {
			found = append(found, index)
		} else {
			failures = append(failures, results[index])
		}
	}
	return found, failures
}

func (v *endpointVerifier) deleteProbeObject(ctx context.Context, store objstore.Store, name string) {
	ctx, cancel := context.WithTimeout(ctx, v.timeout)
	defer cancel()
	_ = objstore.NewReliable(store).Delete(ctx, []string{name}) // A failure leaves one byte.
}
