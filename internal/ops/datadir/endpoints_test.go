package datadir

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
)

// testEndpoint serves a set of object names, and counts the PUTs that are not probes.
type testEndpoint struct {
	url      string
	isDown   atomic.Bool
	putCount atomic.Int64
}

func startEndpoint(t *testing.T, names *sync.Map) *testEndpoint {
	names.Store("/bucket/"+cluster.RootName, nil)
	e := &testEndpoint{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"1"`)
		switch _, isFound := names.Load(r.URL.Path); {
		case e.isDown.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.Method == http.MethodPut:
			names.Store(r.URL.Path, nil)
			if !strings.Contains(r.URL.Path, objstore.ProbePrefix) {
				e.putCount.Add(1)
			}
		case !isFound:
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	e.url = server.URL
	return e
}

func TestClientNeverWritesToStoreAndCopy(t *testing.T) {
	directory, original := newDirectory(t), &sync.Map{}
	first, second, copied := startEndpoint(t, original), startEndpoint(t, original), startEndpoint(t, &sync.Map{})
	mismatches := make(chan error, 1)
	openStore := func(endpoints ...string) (*objstore.S3, error) {
		store := Store{URL: "s3://bucket", Endpoints: endpoints, IsBuiltInStore: true}
		return directory.OpenClusterStore(t.Context(), store, func(err error) { mismatches <- err })
	}
	_, err := openStore(first.url, second.url, copied.url)
	require.ErrorIs(t, err, ErrMixedEndpoints)
	_, err = openStore(copied.url, first.url)
	require.ErrorIs(t, err, ErrMixedEndpoints)

	second.isDown.Store(true)
	copied.isDown.Store(true)
	client, err := openStore(copied.url, second.url, first.url)
	require.NoError(t, err)
	writeObjects := func() {
		for index := range 20 {
			_, err := client.Put(t.Context(), fmt.Sprint("object", index), nil, objstore.Condition{})
			require.NoError(t, err)
		}
	}
	writeObjects()
	second.isDown.Store(false)
	for second.putCount.Load() == 0 {
		time.Sleep(endpointRetryDelay / 10)
		writeObjects()
	}
	copied.isDown.Store(false)
	require.ErrorIs(t, <-mismatches, ErrMixedEndpoints)
	writeObjects()
	require.Zero(t, copied.putCount.Load())
}

// openWithOneEndpoint returns a client that has verified only the first of two endpoints.
func openWithOneEndpoint(t *testing.T, first, second *testEndpoint) (_ *objstore.S3, mismatches chan error) {
	second.isDown.Store(true)
	mismatches = make(chan error, 1)
	store := Store{URL: "s3://bucket", Endpoints: []string{first.url, second.url}, IsBuiltInStore: true}
	client, err := newDirectory(t).OpenClusterStore(t.Context(), store, func(err error) { mismatches <- err })
	require.NoError(t, err)
	return client, mismatches
}

func TestUnverifiedEndpointReplacesDeadOne(t *testing.T) {
	t.Parallel()
	names := &sync.Map{}
	first, second := startEndpoint(t, names), startEndpoint(t, names)
	client, mismatches := openWithOneEndpoint(t, first, second)
	first.isDown.Store(true)
	second.isDown.Store(false)
	require.Eventually(t, func() bool {
		_, err := client.Put(t.Context(), "object", nil, objstore.Condition{})
		return err == nil
	}, time.Minute, endpointRetryDelay/10)
	require.Empty(t, mismatches)
}

func TestCopyMadeAfterTheStartReplacesNoDeadEndpoint(t *testing.T) {
	t.Parallel()
	original, copiedNames := &sync.Map{}, &sync.Map{}
	first, copied := startEndpoint(t, original), startEndpoint(t, copiedNames)
	client, mismatches := openWithOneEndpoint(t, first, copied)
	for name := range original.Range {
		copiedNames.Store(name, nil)
	}
	require.Eventually(t, func() bool {
		newNameCount := 0
		for name := range original.Range {
			if _, isCopied := copiedNames.Load(name); !isCopied {
				newNameCount++
			}
		}
		return newNameCount > 1 // The client has seen the outcome of the first.
	}, time.Minute, endpointRetryDelay/10)
	first.isDown.Store(true)
	copied.isDown.Store(false)
	select {
	case err := <-mismatches:
		require.ErrorIs(t, err, ErrMixedEndpoints)
	case <-time.After(time.Minute):
		t.Fatal("no mismatch was reported")
	}
	_, err := client.Put(t.Context(), "object", nil, objstore.Condition{})
	require.Error(t, err)
	require.Zero(t, copied.putCount.Load())
}

// This test passes while its bug shows. See journal/bug-copy-made-during-outage-replaces-store.md.
func TestKnownBugCopyMadeDuringOutageReplacesDeadEndpoint(t *testing.T) {
	t.Parallel()
	original, copiedNames := &sync.Map{}, &sync.Map{}
	first, copied := startEndpoint(t, original), startEndpoint(t, copiedNames)
	client, mismatches := openWithOneEndpoint(t, first, copied)
	first.isDown.Store(true)
	for name := range original.Range {
		copiedNames.Store(name, nil)
	}
	copied.isDown.Store(false)
	require.Eventually(t, func() bool {
		_, err := client.Put(t.Context(), "object", nil, objstore.Condition{})
		return err == nil
	}, time.Minute, endpointRetryDelay/10)
	require.Positive(t, copied.putCount.Load())
	require.Empty(t, mismatches)
}
