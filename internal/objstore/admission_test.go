package objstore

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
)

// These tests run in virtual time, on models of a store that knows no priorities.

const (
	testFileName = "00/file/1/1"
	testSlotName = "00/log/1/1"
)

var errTestSlowDown = &ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}

type modelStore struct {
	Store
	serve func(ctx context.Context, op Operation, size int64) error
}

func (s modelStore) GetRange(ctx context.Context, _ string, _, length int64) ([]byte, error) {
	return nil, s.serve(ctx, OpGetRange, length)
}

func (s modelStore) Put(ctx context.Context, _ string, data []byte, _ Condition) (string, error) {
	return "etag", s.serve(ctx, OpPut, int64(len(data)))
}

// newLinkStore responds after 20 ms, through one FIFO link of 10 MB/s. A cancelled request still uses the link.
func newLinkStore() Store {
	var mu sync.Mutex
	var idleAt time.Time
	return modelStore{serve: func(ctx context.Context, _ Operation, size int64) error {
		mu.Lock()
		idleAt = time.Now().Add(max(time.Until(idleAt), 0) + time.Duration(size)*100)
		delay := time.Until(idleAt) + 20*time.Millisecond
		mu.Unlock()
		ctxtime.Sleep(ctx, delay)
		return ctx.Err()
	}}
}

// startReaders reads in readerCount closed loops until the test ends, and returns the count of successful reads.
func startReaders(t *testing.T, store Store, class priority.Class, readerCount int, size int64) *atomic.Int64 {
	readCount, ctx := &atomic.Int64{}, priority.WithClass(t.Context(), class)
	for range readerCount {
		go func() {
			for ctx.Err() == nil {
				if _, err := store.GetRange(ctx, testFileName, 0, size); err == nil {
					readCount.Add(1)
				}
			}
		}()
	}
	return readCount
}

func measureSlowestSlot(t *testing.T, store Store, duration time.Duration) (slowest time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		start := time.Now()
		_, err := store.Put(t.Context(), testSlotName, make([]byte, 1000), Condition{})
		require.NoError(t, err)
		slowest = max(slowest, time.Since(start))
	}
	return slowest
}

func TestReadsLeaveNoStandingQueueOnASaturatedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewReliable(newLinkStore())
		startReaders(t, store, priority.Read, 1, 10_000)
		measureSlowestSlot(t, store, time.Second)
		missCount, warmedCount := startReaders(t, store, priority.Read, 2000, 10_000), startReaders(t, store, priority.Background, 40, 100_000)
		measureSlowestSlot(t, store, 10*time.Second)
		missCount.Store(0)
		warmedCount.Store(0)
		require.Less(t, measureSlowestSlot(t, store, 20*time.Second), 400*time.Millisecond)
		require.Greater(t, missCount.Load(), int64(15_000), "the link carries 20,000")
		require.Greater(t, warmedCount.Load(), int64(100))
	})
}

func TestSlowStoreRegainsItsConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowAt := time.Now().Add(time.Second)
		readCount := startReaders(t, NewReliable(modelStore{serve: func(ctx context.Context, _ Operation, _ int64) error {
			latency := 20 * time.Millisecond
			if time.Now().After(slowAt) {
				latency *= 10
			}
			ctxtime.Sleep(ctx, latency)
			return ctx.Err()
		}}), priority.Read, 500, 8000)
		time.Sleep(6 * time.Second)
		readCount.Store(0)
		time.Sleep(2 * time.Second)
		require.Greater(t, readCount.Load(), int64(4500), "500 readers can complete 5,000")
	})
}

func TestReadsConvergeToARateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := rate.NewLimiter(1000, 50)
		store := NewReliable(modelStore{serve: func(ctx context.Context, _ Operation, _ int64) error {
			if ctxtime.Sleep(ctx, 20*time.Millisecond) && !limit.Allow() {
				return errTestSlowDown
			}
			return ctx.Err()
		}})
		readCount, refusals := startReaders(t, store, priority.Read, 2000, 8000), &store.GetClassCounters(priority.Read).Refusals
		time.Sleep(2 * time.Second)
		readCount.Store(0)
		refusals.Store(0)
		time.Sleep(10 * time.Second)
		require.Greater(t, readCount.Load(), int64(9000))
		require.Less(t, refusals.Load(), int64(2500))
	})
}

func TestRetriesBeyondTheBudgetAreDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		store := NewReliable(modelStore{serve: func(context.Context, Operation, int64) error {
			return &ResponseError{StatusCode: http.StatusServiceUnavailable}
		}})
		startReaders(t, store, priority.Read, requestCount, 1)
		time.Sleep(100 * time.Millisecond)
		require.LessOrEqual(t, store.GetCounters()[OpGetRange].Retries, int64(maxSavedRetries+requestCount/requestsPerRetry))
	})
}

func TestObjectNamesImplyAClass(t *testing.T) {
	for _, test := range []struct {
		op       Operation
		name     string
		expected priority.Class
	}{
		{OpGet, "cluster/state", priority.Control}, {OpPut, testSlotName, priority.Log}, {OpPut, GetSpareName(testSlotName), priority.Log},
		{OpGetRange, testFileName, priority.Read}, {OpPut, testFileName, priority.Background}, {OpDelete, "", priority.Background},
	} {
		require.Equal(t, test.expected, getClass(t.Context(), test.op, test.name), test.name)
		require.Equal(t, priority.Control, getClass(priority.WithClass(t.Context(), priority.Control), test.op, test.name))
	}
}

func TestSuspectedEndpointCanStillRespond(t *testing.T) {
	hedged := make(chan struct{})
	reportHedge := sync.OnceFunc(func() { close(hedged) })
	var putCount atomic.Int32
	client := openTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || putCount.Add(1) > 1 {
			<-t.Context().Done()
			return
		}
		<-hedged
		writeETag(w, r)
	}, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			reportHedge()
			writeError(w, http.StatusServiceUnavailable, "ServiceUnavailable")
		}
	})
	name := "0"
	for index := 1; client.hashKey(client.prefix+name)%2 != 0; index++ {
		name = fmt.Sprint(index)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	// The size gives the first attempt a timeout of a minute.
	_, err := runObjectRequest(ctx, NewReliable(client), OpPut, name, 30<<20, func(ctx context.Context) (string, error) {
		return client.Put(ctx, name, nil, Condition{})
	})
	require.NoError(t, err)
}
