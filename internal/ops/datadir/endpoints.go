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
	// The timeout of a request to one endpoint starts at minEndpointTimeout, and doubles after each failed round up to maxEndpointTimeout.
	minEndpointTimeout = 500 * time.Millisecond
	maxEndpointTimeout = 8 * time.Second
	endpointRetryDelay = 200 * time.Millisecond
	// endpointVerifyInterval separates the rounds in the background.
	endpointVerifyInterval = 500 * time.Millisecond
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
	v := &endpointVerifier{client: client, addresses: store.Endpoints, timeout: minEndpointTimeout}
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
		if v.probeName != "" {
			deleteProbeObject(ctx, client, v.probeName)
		}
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

	// verified holds the sorted indexes of the endpoints that client uses.
	verified []int
	// probeName is the last object that client has written for the test, or "" before the first.
	probeName string
	timeout   time.Duration
}

func (v *endpointVerifier) verifyRemainingEndpoints(ctx context.Context, reportMismatch func(error)) {
	for len(v.verified) < len(v.servers) && ctxtime.Sleep(ctx, endpointVerifyInterval) {
		if err := v.verifyEndpoints(ctx); errors.Is(err, ErrMixedEndpoints) {
			reportMismatch(err)
			break
		}
	}
	for _, server := range v.servers {
		server.Close()
	}
	deleteProbeObject(ctx, v.client, v.probeName)
}

// verifyEndpoints makes one attempt at each endpoint. It returns nil only if at least one is verified and answers.
//
// An endpoint joins the verified ones if it finds an object that they have just written. If none of them answers, those that find
// the last such object replace them. That object is renewed in every round, so an earlier copy lacks it.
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
	answering, failures := v.findObject(ctx, cluster.RootName, indexes)
	if len(answering) == 0 {
		return errors.Join(failures...)
	}
	if v.probeName == "" {
		if err := v.setVerified(answering[:1]); err != nil {
			return err
		}
	}
	var retained []int
	if slices.ContainsFunc(answering, func(index int) bool { return slices.Contains(v.verified, index) }) {
		if err := v.renewProbeObject(ctx); err != nil {
			return err
		}
		retained = v.verified
	}
	found, failures := v.findObject(ctx, v.probeName, answering)
	if err := errors.Join(failures...); errors.Is(err, objstore.ErrNotFound) {
		return fmt.Errorf("%w, but some of %v serve a copy or another cluster: %w", ErrMixedEndpoints, v.addresses, err)
	} else if len(found) == 0 {
		return err
	}
	return v.setVerified(slices.Compact(slices.Sorted(slices.Values(slices.Concat(retained, found)))))
}

// renewProbeObject keeps the previous object if the write fails.
func (v *endpointVerifier) renewProbeObject(ctx context.Context) error {
	putCtx, cancel := context.WithTimeout(ctx, v.timeout)
	defer cancel()
	name := objstore.ProbePrefix + rand.Text()
	_, err := v.client.Put(putCtx, name, []byte{0}, objstore.Condition{})
	obsoleteName := name
	if err == nil {
		obsoleteName, v.probeName = v.probeName, name
	}
	if obsoleteName != "" {
		go deleteProbeObject(ctx, v.client, obsoleteName)
	}
	return err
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

func deleteProbeObject(ctx context.Context, store objstore.Store, name string) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_ = objstore.NewReliable(store).Delete(ctx, []string{name}) // A failure leaves one byte.
}
