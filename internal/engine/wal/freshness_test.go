package wal

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

func TestReadsDoNotQueueForThePreviousCheck(t *testing.T) {
	for _, readsPerRecord := range []int{3, math.MaxInt} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			log.SetPace(ChoosePace(4))
			latencies := make([]time.Duration, 10_000)
			for index := range latencies {
				if index%readsPerRecord == 0 {
					log.Append(text("record"))
				}
				start := time.Now()
				log.Notify(Barrier{Arrival: log.StartRead()}, func(error) { latencies[index] = time.Since(start) })
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			slices.Sort(latencies)
			t.Logf("p50 %v, p99 %v; requests in 10 s: %v", latencies[len(latencies)/2], latencies[len(latencies)*99/100], store.GetStats().Requests)
			require.Positive(t, latencies[0])
			require.Less(t, latencies[len(latencies)/2], maxTestLatency)
		})
	}
}

func TestLogAdvancesIfEveryPutIsReadBack(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, stopped <-chan error) {
		store.SetHook(func(_ context.Context, request memstore.Request) error {
			if request.Operation == objstore.OpPut && request.Phase == memstore.AfterEffect && request.Err == nil {
				return memstore.ErrInjected
			} else if request.Operation != objstore.OpPut && request.Phase == memstore.BeforeEffect {
				time.Sleep(maxTestLatency) // A check finds any slot that has started meanwhile.
			}
			return nil
		})
		require.Less(t, measureP99(log, 10*time.Second), 2*time.Second)
		_, err := Seal(t.Context(), store.NewClient(nil), testNode, 0)
		require.NoError(t, err)
		measureP99(log, time.Second)
		require.ErrorIs(t, <-stopped, ErrFenced)
	})
}

func TestSlowReaderOfBusyLogGetsEveryDurableSlot(t *testing.T) {
	runLogTest(t, memstore.Options{TailProbability: 0.05, TailLatency: time.Second}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		go measureP99(log, 30*time.Second)
		for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(time.Millisecond) {
			durableCount := log.GetDurableSlot()
			for _, end := range []uint64{durableCount, UnknownEnd} {
				next := max(durableCount, RingSize) - RingSize
				require.NoError(t, Read(t.Context(), store, testNode, next, end, ReadOptions{}, func(slot *Slot) error {
					require.Equal(t, next, slot.Index)
					next++
					return nil
				}))
				require.GreaterOrEqual(t, next, durableCount)
			}
		}
	})
}
