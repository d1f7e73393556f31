package wal

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"spate/internal/base/ctxtime"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// measureP99 appends a record every 2 ms for duration, and returns the 99th percentile of their latency.
func measureP99(log *Log, duration time.Duration) time.Duration {
	const recordInterval = 2 * time.Millisecond
	latencies := measureRecordLatencies(log, int(duration/recordInterval), recordInterval)
	return latencies[len(latencies)*99/100]
}

func TestSlowPrefixesDoNotDelayTheLog(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond, time.Hour} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			usual := measureP99(log, 5*time.Second)
			store.SetHook(func(ctx context.Context, request memstore.Request) error {
				if request.Name < "08/" && request.Phase == memstore.BeforeEffect {
					ctxtime.Sleep(ctx, delay)
				}
				return ctx.Err()
			})
			time.AfterFunc(61*time.Second, func() { store.SetHook(nil) })
			first, later := measureP99(log, 5*time.Second), measureP99(log, 55*time.Second)
			t.Logf("8 of 64 prefixes take %v longer: p99 %v before, %v in the first 5 s, %v later", delay, usual, first, later)
			require.Less(t, first, 65*time.Millisecond)
			require.Less(t, later, 50*time.Millisecond)

			time.Sleep(time.Second)
			end, err := Seal(t.Context(), store, testNode, 0)
			require.NoError(t, err)
			payloads, err := readPayloads(t, store, end)
			require.NoError(t, err)
			require.Equal(t, 32_500, len(payloads))
		})
	}
}

func TestSlowServerOfAThirdOfTheEntriesDoesNotDelayTheLog(t *testing.T) {
	for _, delay := range []time.Duration{80 * time.Millisecond, time.Hour} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			measureP99(log, time.Second)
			store.SetHook(func(ctx context.Context, request memstore.Request) error {
				if strings.HasPrefix(request.Name, objstore.GetSpareName("")) && request.Phase == memstore.AfterEffect {
					ctxtime.Sleep(ctx, delay)
				}
				return ctx.Err()
			})
			require.Less(t, measureP99(log, 30*time.Second), 60*time.Millisecond)
		})
	}
}

// With two slow entries a slot has to wait for one of them, which must be the faster one.
func TestBusyLogWaitsForTheFasterOfTwoSlowServers(t *testing.T) {
	const shortDelay, longDelay = 80 * time.Millisecond, 400 * time.Millisecond
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		log.SetPace(Pace{Shortest: 15 * time.Millisecond, Longest: 25 * time.Millisecond, Redundant: 22 * time.Millisecond, RedundantRecordRate: 100})
		measureP99(log, 5*time.Second)
		delays := map[string]time.Duration{"_spare": longDelay, "_spare2": shortDelay}
		store.SetHook(func(ctx context.Context, request memstore.Request) error {
			if directory, _, _ := strings.Cut(request.Name, "/"); request.Phase == memstore.BeforeEffect {
				ctxtime.Sleep(ctx, delays[directory])
			}
			return ctx.Err()
		})
		p99 := measureP99(log, 5*time.Second)
		t.Logf("p99 %v", p99)
		require.Less(t, p99, shortDelay+2*maxTestLatency)
	})
}

// This test is expected to fail: it passes while its bug shows. See journal/decisions/slow-replica-groups.md.
func TestKnownBugTwoUnresponsiveEntriesStallLog(t *testing.T) {
	const outage = 3 * time.Second
	for _, directories := range [][]string{{"_spare"}, {"_spare", "_spare2"}} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			measureP99(log, time.Second)
			end := time.Now().Add(outage)
			store.SetHook(func(ctx context.Context, request memstore.Request) error {
				if directory, _, _ := strings.Cut(request.Name, "/"); slices.Contains(directories, directory) && request.Phase == memstore.BeforeEffect {
					ctxtime.Sleep(ctx, time.Until(end))
				}
				return ctx.Err()
			})
			p99 := measureP99(log, outage)
			require.Equal(t, len(directories) == 2, p99 > outage/2, "p99 is %v without %v", p99, directories)
		})
	}
}

func TestSlotInTwoEntriesOutranksSealInThird(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		name := getEntryName(testNode, 0)
		_, err := objstore.Create(t.Context(), store, name, entry{state: emptySeal}.encode(testNode, 0)) // A sealer that stopped halfway.
		require.NoError(t, err)
		sealer := store.NewClient(nil)
		store.SetHook(func(_ context.Context, request memstore.Request) error {
			if request.Name == name || request.Name == getEntryName(testNode, 1) {
				return memstore.ErrInjected
			}
			return nil
		})
		require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("acknowledged"))}))

		end, err := Seal(t.Context(), sealer, testNode, 0)
		require.NoError(t, err)
		payloads, err := readPayloads(t, sealer, end)
		require.NoError(t, err)
		require.Equal(t, []string{"acknowledged"}, payloads)
		require.ErrorIs(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("late"))}), ErrFenced)
	})
}

func TestLogSlowsToTheRequestRateOfTheStore(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		limit := rate.NewLimiter(60, 6)
		var throttledCount atomic.Int64
		store.SetHook(func(_ context.Context, request memstore.Request) error {
			if request.Phase != memstore.BeforeEffect || limit.Allow() {
				return nil
			}
			throttledCount.Add(1)
			time.Sleep(20 * time.Millisecond)
			return &objstore.ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
		})
		first, later := measureP99(log, 5*time.Second), measureP99(log, 25*time.Second)
		t.Logf("p99 %v in the first 5 s, %v later; %d slots, %d refusals", first, later, log.GetDurableSlot(), throttledCount.Load())
		require.Less(t, later, 80*time.Millisecond+maxTestLatency)
		require.Less(t, throttledCount.Load(), int64(log.GetDurableSlot()/10))

		store.SetHook(nil)
		measureP99(log, 22*time.Second) // The interval halves every 7 s.
		before := log.GetDurableSlot()
		measureP99(log, time.Second)
		require.InEpsilon(t, float64(time.Second/DefaultSlotInterval), log.GetDurableSlot()-before, 0.1, "slots per second after the limit is lifted")
	})
}

func TestFindSlotSeesSlotUnderSpareName(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		store.SetHook(func(ctx context.Context, request memstore.Request) error {
			if request.Name == layout.Slot.Name(testNode, 0) {
				return memstore.ErrInjected
			}
			return ctx.Err()
		})
		require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("record"))}))
		require.NoError(t, FindSlot(t.Context(), store, testNode, 0))
		require.ErrorIs(t, FindSlot(t.Context(), store, testNode, 1), objstore.ErrNotFound)
		measureP99(log, time.Second)
		require.NoError(t, FindSlot(t.Context(), store, testNode, 1))
		require.ErrorIs(t, FindSlot(t.Context(), store.NewClient(nil), testNode, log.GetDurableSlot()), objstore.ErrNotFound)
	})
}
