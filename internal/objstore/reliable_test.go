package objstore_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// These tests run in virtual time, so their durations are exact.

func measureCreates(t *testing.T, store objstore.Store, count int) (sorted []time.Duration) {
	for i := range count {
		start := time.Now()
		existing, err := objstore.Create(t.Context(), store, fmt.Sprint("slot/", i), []byte("own"))
		require.NoError(t, err)
		require.Nil(t, existing)
		sorted = append(sorted, time.Since(start))
	}
	time.Sleep(time.Hour) // Lets cancelled attempts and duplicates finish.
	slices.Sort(sorted)
	return sorted
}

func TestCreateRecognisesItsOwnAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := memstore.New(memstore.Options{
			MaxLatency: 30 * time.Millisecond, ErrorProbability: 0.2, LostReplyProbability: 0.2,
			DuplicateProbability: 0.2, MaxDuplicateDelay: time.Second,
		})
		store := objstore.NewReliable(memory)
		require.NoError(t, objstore.Probe(t.Context(), store))
		measureCreates(t, store, 500)
		stats := memory.GetStats()
		require.Positive(t, min(stats.PreconditionFailures, stats.LostReplies, stats.Errors, stats.Duplicates))

		existing, err := objstore.Create(t.Context(), store, "slot/0", []byte("other"))
		require.NoError(t, err)
		require.Equal(t, "own", string(existing))
	})
}

func TestCreateRetriesWhenTheObjectVanishes(t *testing.T) {
	memory := memstore.New(memstore.Options{})
	putObject(t, memory, "name", nil)
	existing, err := objstore.Create(t.Context(), memory, "name", []byte("own"))
	require.NoError(t, err)
	require.NotNil(t, existing, "an empty object is another writer's")

	client := memory.NewClient(func(ctx context.Context, request memstore.Request) error {
		if request.Operation == objstore.OpGet && request.Phase == memstore.BeforeEffect {
			return memory.Delete(ctx, []string{"name"})
		}
		return nil
	})
	existing, err = objstore.Create(t.Context(), client, "name", []byte("own"))
	require.NoError(t, err)
	require.Nil(t, existing)
}

func TestHedgingCutsTheTailWithinItsBudget(t *testing.T) {
	for _, tailProbability := range []float64{0.01, 0.5} {
		synctest.Test(t, func(t *testing.T) {
			const count = 5000
			store := objstore.NewReliable(memstore.New(memstore.Options{
				MinLatency: 10 * time.Millisecond, MaxLatency: 30 * time.Millisecond,
				TailProbability: tailProbability, TailLatency: 800 * time.Millisecond,
			}))
			latencies := measureCreates(t, store, count)
			counters := store.GetCounters()[objstore.OpPut]
			t.Logf("tail %v: p99.5 %v, %+v", tailProbability, latencies[count*995/1000], counters)
			require.Positive(t, counters.Hedges)
			require.LessOrEqual(t, counters.Hedges, int64(count/20))
			if tailProbability < 0.02 {
				require.Less(t, latencies[count*995/1000], 100*time.Millisecond)
			}
		})
	}
}

func TestAttemptsAreBoundedAndEndWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hangCount atomic.Int32
		hangCount.Store(2)
		store := objstore.NewReliable(memstore.New(memstore.Options{}).NewClient(func(ctx context.Context, _ memstore.Request) error {
			if hangCount.Add(-1) >= 0 {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		putObject(t, store, "name", nil)
		require.EqualValues(t, 2, store.GetCounters()[objstore.OpPut].Retries)

		hangCount.Store(1000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := store.Head(ctx, "name")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// weakenedStore drops part of each condition, as some S3-compatible servers do.
type weakenedStore struct {
	objstore.Store
	weaken func(*objstore.Condition)
}

func (s weakenedStore) Put(ctx context.Context, name string, data []byte, condition objstore.Condition) (string, error) {
	s.weaken(&condition)
	return s.Store.Put(ctx, name, data, condition)
}

func TestProbeRefusesBrokenConditions(t *testing.T) {
	for _, weaken := range []func(*objstore.Condition){
		func(condition *objstore.Condition) { condition.IfAbsent = false },
		func(condition *objstore.Condition) { condition.IfMatch = "" },
		func(condition *objstore.Condition) { condition.IfMatch += "x" },
	} {
		memory := memstore.New(memstore.Options{})
		require.ErrorIs(t, objstore.Probe(t.Context(), weakenedStore{memory, weaken}), objstore.ErrUnsupportedStore)
		require.Zero(t, memory.GetStats().ObjectCount)
	}
}
