package wal

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// measureSeal seals a writer that starts a slot every 5 ms, from the position that it had lag earlier.
func measureSeal(t *testing.T, options memstore.Options, lag time.Duration) (elapsed time.Duration) {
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
		end, err := Seal(ctx, objstore.NewReliable(store), testNode, 0)
		elapsed = time.Since(start)
		require.NoError(t, err)
		require.ErrorIs(t, <-stopped, ErrFenced)
		require.LessOrEqual(t, log.GetDurableSlot(), end)
		_, err = readPayloads(t, store, end)
		require.NoError(t, err)
	})
	return elapsed
}

func TestSealOvertakesBusyWriterInFewRounds(t *testing.T) {
	for _, latency := range [][2]time.Duration{{10, 30}, {50, 150}, {100, 200}} {
		for lag, maxRoundCount := range map[time.Duration]time.Duration{100 * time.Millisecond: 3, 4 * time.Second: 3, 20 * time.Second: 5} {
			options := memstore.Options{MinLatency: latency[0] * time.Millisecond, MaxLatency: latency[1] * time.Millisecond}
			for options.Seed = range uint64(3) {
				elapsed := measureSeal(t, options, lag)
				t.Logf("latency %v to %v, lag %v: %v", options.MinLatency, options.MaxLatency, lag, elapsed)
				require.LessOrEqual(t, elapsed, (maxRoundCount+2)*2*options.MaxLatency,
					"a round is a PUT and a GET; the head takes two if the writer updates it during the first")
			}
		}
	}
}

func TestLostSlotIsNotTakenForTheEnd(t *testing.T) {
	for _, lost := range [][]uint64{{0}, {6}, {18}, {3, 4, 5}} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			for range 20 {
				require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("record"))}))
			}
			objects := map[string][]byte{}
			for _, index := range lost {
				name := layout.Slot.Name(testNode, index)
				objects[name], _, _ = store.Get(t.Context(), name)
				require.NoError(t, store.Delete(t.Context(), []string{name}))
			}
			_, err := readPayloads(t, store, UnknownEnd)
			require.ErrorIs(t, err, ErrLostSlot)
			for range 2 {
				_, err = Seal(t.Context(), store, testNode, 0)
				require.ErrorIs(t, err, ErrLostSlot)
				require.ErrorContains(t, err, layout.Slot.Name(testNode, lost[0])+" is gone")
			}

			for name, data := range objects {
				_, err = store.Put(t.Context(), name, data, objstore.Condition{})
				require.NoError(t, err)
			}
			end, err := Seal(t.Context(), store, testNode, 0)
			require.NoError(t, err)
			require.EqualValues(t, 20, end)
		})
	}
}
