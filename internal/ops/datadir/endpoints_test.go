package datadir

import (
	"crypto/rand"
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
	// roundCount counts the requests for cluster.RootName, of which each round of verification makes one.
	roundCount atomic.Int64
}

func startEndpoint(t *testing.T, names *sync.Map) *testEndpoint {
	names.Store("/bucket/"+cluster.RootName, nil)
	e := &testEndpoint{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"1"`)
		if strings.HasSuffix(r.URL.Path, cluster.RootName) {
			e.roundCount.Add(1)
		}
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

	require.NoError(t, directory.WriteStore(newTestStore(first)))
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

func newTestStore(endpoints ...*testEndpoint) Store {
	store := Store{URL: "s3://bucket", IsBuiltInStore: true}
	for _, e := range endpoints {
		store.Endpoints = append(store.Endpoints, e.url)
	}
	return store
}

// openStoreInBackground calls OpenClusterStore. errs receives its error, or a later mismatch.
func openStoreInBackground(t *testing.T, recorded, requested Store) (clients chan *objstore.S3, errs chan error) {
	directory := newDirectory(t)
	require.NoError(t, directory.WriteStore(recorded))
	clients, errs = make(chan *objstore.S3, 1), make(chan error, 1)
	go func() {
		if client, err := directory.OpenClusterStore(t.Context(), requested, func(err error) { errs <- err }); err != nil {
			errs <- err
		} else {
			clients <- client
		}
	}()
	return clients, errs
}

// waitForRound returns when a whole round of verification has passed, or isDone holds.
func (e *testEndpoint) waitForRound(t *testing.T, isDone func() bool) {
	expectedCount := e.roundCount.Load() + 3
	require.Eventually(t, func() bool { return isDone() || e.roundCount.Load() >= expectedCount }, time.Minute, endpointRetryDelay/10)
}

func canWrite(t *testing.T, client *objstore.S3) bool {
	_, err := client.Put(t.Context(), rand.Text(), nil, objstore.Condition{})
	return err == nil
}

func TestProcessDoesNotStartOnCopyWhileStoreIsUnreachable(t *testing.T) {
	t.Parallel()
	for _, isRecorded := range []bool{false, true} {
		copiedNames := &sync.Map{}
		original, copied := startEndpoint(t, &sync.Map{}), startEndpoint(t, copiedNames)
		recorded, requested := newTestStore(), newTestStore(copied, original)
		if isRecorded { // A recorded endpoint takes precedence over a majority.
			recorded, requested = newTestStore(original), newTestStore(copied, startEndpoint(t, copiedNames), original)
		}
		original.isDown.Store(true)
		clients, errs := openStoreInBackground(t, recorded, requested)
		copied.waitForRound(t, func() bool { return len(clients) > 0 })
		require.Empty(t, clients)
		original.isDown.Store(false)
		require.ErrorIs(t, <-errs, ErrMixedEndpoints)
	}
}

func TestCopyMadeDuringOutageReplacesNoDeadEndpoint(t *testing.T) {
	t.Parallel()
	names, copiedNames := &sync.Map{}, &sync.Map{}
	original, copied := startEndpoint(t, names), startEndpoint(t, copiedNames)
	copied.isDown.Store(true)
	clients, errs := openStoreInBackground(t, newTestStore(original), newTestStore(original, copied))
	client := <-clients
	original.isDown.Store(true)
	for name := range names.Range {
		copiedNames.Store(name, nil)
	}
	copied.isDown.Store(false)
	copied.waitForRound(t, func() bool { return canWrite(t, client) })
	require.Zero(t, copied.putCount.Load())
	original.isDown.Store(false)
	require.ErrorIs(t, <-errs, ErrMixedEndpoints)
}

func TestRecordedEndpointReplacesDeadOne(t *testing.T) {
	t.Parallel()
	names := &sync.Map{}
	first, second, unrecorded := startEndpoint(t, names), startEndpoint(t, names), startEndpoint(t, names)
	second.isDown.Store(true)
	unrecorded.isDown.Store(true)
	clients, errs := openStoreInBackground(t, newTestStore(first, second), newTestStore(first, second, unrecorded))
	client := <-clients
	first.isDown.Store(true)
	second.isDown.Store(false)
	require.Eventually(t, func() bool { return canWrite(t, client) }, time.Minute, endpointRetryDelay/10)
	require.Empty(t, errs)
}

func TestUnlistedRecordedEndpointVerifiesTheListedOnes(t *testing.T) {
	t.Parallel()
	names := &sync.Map{}
	recorded, first, second := startEndpoint(t, names), startEndpoint(t, names), startEndpoint(t, names)
	first.isDown.Store(true)
	clients, errs := openStoreInBackground(t, newTestStore(recorded), newTestStore(first, second))
	client := <-clients
	second.isDown.Store(true)
	first.isDown.Store(false)
	require.Eventually(t, func() bool { return canWrite(t, client) && first.putCount.Load() > 0 }, time.Minute, endpointRetryDelay/10)
	require.Empty(t, errs)
	require.Zero(t, recorded.putCount.Load())
}

func TestSingleEndpointOfCopyIsRefused(t *testing.T) {
	t.Parallel()
	clients, errs := openStoreInBackground(t, newTestStore(startEndpoint(t, &sync.Map{})), newTestStore(startEndpoint(t, &sync.Map{})))
	require.Eventually(t, func() bool { return len(clients)+len(errs) > 0 }, time.Minute, endpointRetryDelay/10)
	require.Empty(t, clients)
	require.ErrorIs(t, <-errs, ErrMixedEndpoints)
}

func TestAgreementOfAllListedEndpointsReplacesUnreachableRecordedOnes(t *testing.T) {
	t.Parallel()
	names := &sync.Map{}
	recorded := startEndpoint(t, names)
	recorded.isDown.Store(true)
	clients, _ := openStoreInBackground(t, newTestStore(recorded), newTestStore(startEndpoint(t, names), startEndpoint(t, names)))
	require.True(t, canWrite(t, <-clients))
}

// This test passes while its bug shows. See journal/bugs/object-storage/unverified-endpoints-never-used.md.
func TestKnownBugUnverifiedEndpointReplacesNoDeadOne(t *testing.T) {
	t.Parallel()
	names := &sync.Map{}
	first, second := startEndpoint(t, names), startEndpoint(t, names)
	second.isDown.Store(true)
	clients, errs := openStoreInBackground(t, newTestStore(first), newTestStore(first, second))
	client := <-clients
	first.isDown.Store(true)
	second.isDown.Store(false)
	second.waitForRound(t, func() bool { return canWrite(t, client) })
	require.Zero(t, second.putCount.Load())
	first.isDown.Store(false)
	require.Eventually(t, func() bool { return canWrite(t, client) && second.putCount.Load() > 0 }, time.Minute, endpointRetryDelay/10)
	require.Empty(t, errs)
}

func TestCopyAtMajorityOfUnrecordedEndpointsIsNotUsed(t *testing.T) {
	t.Parallel()
	original, copiedNames := startEndpoint(t, &sync.Map{}), &sync.Map{}
	original.isDown.Store(true)
	clients, errs := openStoreInBackground(t, newTestStore(), newTestStore(original, startEndpoint(t, copiedNames), startEndpoint(t, copiedNames)))
	original.waitForRound(t, func() bool { return len(clients) > 0 })
	require.Empty(t, clients)
	original.isDown.Store(false)
	require.ErrorIs(t, <-errs, ErrMixedEndpoints)
}
