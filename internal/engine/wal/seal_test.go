package wal

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// measureSeal seals a writer that starts a slot every 5 ms, from the position that it had lag earlier.
func measureSeal(t *testing.T, options memstore.Options, lag, sealerDelay time.Duration) (elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(options)
		ctx, cancel := context.WithTimeout(t.Context(), lag+time.Minute)
		defer time.Sleep(time.Minute)
		defer cancel()
		log, stopped := NewLog(objstore.NewReliable(store), testNode, hlc.NewClock(time.Now), DefaultSlotInterval), make(chan error, 1)
		go func() { stopped <- log.Run(ctx) }()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				log.StartProof()
			}
		}()
		time.Sleep(lag)
		start := time.Now()
		sealer := store.NewClient(func(_ context.Context, request memstore.Request) error {
			if request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
				time.Sleep(sealerDelay)
			}
			return nil
		})
		end, err := Seal(ctx, sealer, testNode, 0)
		elapsed = time.Since(start)
		require.NoError(t, err)
		require.ErrorIs(t, <-stopped, ErrFenced)
		require.LessOrEqual(t, log.GetDurableSlot(), end)
		_, err = readPayloads(t, store, end)
		require.NoError(t, err)
	})
	return elapsed
}

func TestSealFencesBusyWriterInFewRounds(t *testing.T) {
	for _, latency := range [][2]time.Duration{{10, 30}, {50, 150}, {100, 200}} {
		for lag, maxRoundCount := range map[time.Duration]time.Duration{100 * time.Millisecond: 3, 4 * time.Second: 3, 20 * time.Second: 5} {
			options := memstore.Options{MinLatency: latency[0] * time.Millisecond, MaxLatency: latency[1] * time.Millisecond}
			for options.Seed = range uint64(3) {
				elapsed := measureSeal(t, options, lag, 0)
				t.Logf("latency %v to %v, lag %v: %v", options.MinLatency, options.MaxLatency, lag, elapsed)
				require.LessOrEqual(t, elapsed, (maxRoundCount+2)*2*options.MaxLatency, "a round is a GET and a PUT")
			}
		}
	}
}

func TestSealerThatIsSlowerThanALapFencesTheWriter(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		elapsed := measureSeal(t, memstore.Options{MinLatency: 10 * time.Millisecond, MaxLatency: maxTestLatency}, time.Second, delay)
		t.Logf("each PUT takes %v longer: %v", delay, elapsed)
		require.Less(t, elapsed, 8*delay)
	}
}

func TestSealOfDeadWriterTakesThreePuts(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		f.commitRecords(100)
		before := f.store.GetStats().Requests
		_, err := Seal(t.Context(), f.store, testNode, 97)
		require.NoError(t, err)
		after := f.store.GetStats().Requests
		require.EqualValues(t, 3, after[objstore.OpPut]-before[objstore.OpPut])
		require.EqualValues(t, objstore.ReplicaCount*RingSize+1, after[objstore.OpGet]-before[objstore.OpGet], "the ring and the head")
	})
}
