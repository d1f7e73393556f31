package datadir

import (
	"context"
	"crypto/rand"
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
	// The timeout of a request to one endpoint starts at minEndpointTimeout, and doubles in each round up to maxEndpointTimeout.
	minEndpointTimeout = 500 * time.Millisecond
	maxEndpointTimeout = 8 * time.Second
	endpointRetryDelay = 200 * time.Millisecond
)

// ErrMixedEndpoints reports endpoints that all hold a cluster state, but not the same objects.
var ErrMixedEndpoints = errors.New("every --store-endpoint must belong to one store")

// OpenClusterStore returns a client of the cluster's store that never writes to two stores. Unless d records all endpoints of
// store, the client uses only those that have found an object written through the others. It returns ErrMixedEndpoints if one
// does not. Endpoints that do not answer are verified in the background until ctx ends; reportMismatch then receives that error.
func (d Directory) OpenClusterStore(ctx context.Context, store Store, reportMismatch func(error)) (*objstore.S3, error) {
	client, err := d.OpenStore(ctx, store)
	if err != nil || !d.canMixStores(store) {
		return client, err
	}
	v := &endpointVerifier{client: client, addresses: store.Endpoints, isVerified: make([]bool, len(store.Endpoints)), timeout: minEndpointTimeout}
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

// endpointVerifier adds endpoints to a client as they prove to belong to one store.
type endpointVerifier struct {
	client *objstore.S3
	// These have one element for each endpoint.
	addresses  []string
	servers    []*objstore.S3
	isVerified []bool

	timeout time.Duration
}

func (v *endpointVerifier) verifyRemainingEndpoints(ctx context.Context, reportMismatch func(error)) {
	for slices.Contains(v.isVerified, false) && ctxtime.Sleep(ctx, endpointRetryDelay) {
		if err := v.verifyEndpoints(ctx); errors.Is(err, ErrMixedEndpoints) {
			reportMismatch(err)
			break
		}
	}
	for _, server := range v.servers {
		server.Close()
	}
}

// verifyEndpoints makes one attempt at each endpoint that is not verified. It returns nil only if at least one is verified.
func (v *endpointVerifier) verifyEndpoints(ctx context.Context) error {
	defer func() { v.timeout = min(2*v.timeout, maxEndpointTimeout) }()
	var unverified []int
	for index, isVerified := range v.isVerified {
		if !isVerified {
			unverified = append(unverified, index)
		}
	}
	answering, failures := v.findObject(ctx, cluster.RootName, unverified)
	if len(answering) == 0 {
		return errors.Join(failures...)
	}
	writer := v.client
	if len(unverified) == len(v.servers) {
		writer = v.servers[answering[0]]
	}
	name := objstore.ProbePrefix + rand.Text()
	putCtx, cancel := context.WithTimeout(ctx, v.timeout)
	defer cancel()
	defer func() { go deleteProbeObject(ctx, writer, name) }()
	if _, err := writer.Put(putCtx, name, []byte{0}, objstore.Condition{}); err != nil {
		return err
	}
	verified, failures := v.findObject(ctx, name, answering)
	if err := errors.Join(failures...); errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("%w, but some of %v serve a copy or another cluster: %w", ErrMixedEndpoints, v.addresses, err)
	} else if len(verified) == 0 {
		return err
	}
	var addresses []string
	for index, address := range v.addresses {
		if v.isVerified[index] = v.isVerified[index] || slices.Contains(verified, index); v.isVerified[index] {
			addresses = append(addresses, address)
		}
	}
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

func deleteProbeObject(ctx context.Context, store objstore.Store, name string) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_ = objstore.NewReliable(store).Delete(ctx, []string{name}) // A failure leaves one byte.
}
