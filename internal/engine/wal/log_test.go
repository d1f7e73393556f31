package wal

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

const (
	testNode = 7
	// maxTestLatency bounds one storage round of runLogTest.
	maxTestLatency = 30 * time.Millisecond
)

type text string

func (t text) SizeVT() int                                       { return len(t) }
func (t text) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t), nil }

// runLogTest runs a log over a store with latency.
func runLogTest(t *testing.T, options memstore.Options, test func(*testing.T, *Log, *memstore.Store, <-chan error)) {
	synctest.Test(t, func(t *testing.T) {
		options.MinLatency, options.MaxLatency = 10*time.Millisecond, maxTestLatency
		store := memstore.New(options)
		log := NewLog(objstore.NewReliable(store), testNode, hlc.NewClock(time.Now), DefaultSlotInterval)
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan error, 1)
		go func() { stopped <- log.Run(ctx) }()
		test(t, log, store, stopped)
		cancel()
		time.Sleep(time.Minute)
	})
}

func readPayloads(t *testing.T, store objstore.Store, end uint64) ([]string, error) {
	return readPayloadsWithOptions(t, store, end, ReadOptions{})
}

func readPayloadsWithOptions(t *testing.T, store objstore.Store, end uint64, options ReadOptions) (payloads []string, err error) {
	err = Read(t.Context(), objstore.NewReliable(store), testNode, 0, end, options, func(slot *Slot) error {
		for _, record := range slot.Records {
			payloads = append(payloads, string(record.Payload))
		}
		return nil
	})
	return payloads, err
}

func TestRetriedPutMeetsItsOwnFirstAttempt(t *testing.T) {
	runLogTest(t, memstore.Options{LostReplyProbability: 0.4}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		var expected []string
		for index := range 50 {
			expected = append(expected, string(rune('a'+index)))
			require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text(expected[index]))}))
		}
		require.Positive(t, store.GetStats().PreconditionFailures)
		payloads, err := readPayloads(t, store, UnknownEnd)
		require.NoError(t, err)
		require.Equal(t, expected, payloads)
	})
}

func TestSlotIsMissingWhileLaterOnesExist(t *testing.T) {
	var release chan struct{}
	var hook memstore.Hook = func(_ context.Context, request memstore.Request) error {
		if strings.HasSuffix(request.Name, getEntryName(testNode, 1)) && request.Phase == memstore.BeforeEffect {
			<-release
		}
		return nil
	}
	synctest.Test(t, func(t *testing.T) {
		release = make(chan struct{})
		store := memstore.New(memstore.Options{})
		log := NewLog(store.NewClient(hook), testNode, hlc.NewClock(time.Now), DefaultSlotInterval)
		go func() { _ = log.Run(t.Context()) }()
		var stamps []hlc.Timestamp
		for _, payload := range []text{"durable", "delayed", "after the gap"} {
			stamps = append(stamps, log.Append(payload))
			time.Sleep(time.Second)
		}
		require.True(t, log.IsSatisfied(Barrier{Stamp: stamps[0]}))
		require.False(t, log.IsSatisfied(Barrier{Stamp: stamps[2]}))

		end, err := Seal(t.Context(), store, testNode, 0)
		require.NoError(t, err)
		require.EqualValues(t, 1, end)
		close(release)
		require.ErrorIs(t, log.Wait(t.Context(), Barrier{Stamp: stamps[2]}), ErrFenced)
		payloads, err := readPayloads(t, store, end)
		require.NoError(t, err)
		require.Equal(t, []string{"durable"}, payloads)
	})
}

func TestTwoSealersFenceBusyWriterAndAgree(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, stopped <-chan error) {
		acknowledged := make(chan struct{}, 10000)
		go func() {
			for range cap(acknowledged) {
				log.Notify(Barrier{Stamp: log.Append(text("record"))}, func(err error) {
					if err == nil {
						acknowledged <- struct{}{}
					}
				})
				time.Sleep(time.Millisecond)
			}
		}()
		time.Sleep(time.Second)
		ends := make(chan uint64)
		for range 2 {
			go func() {
				end, _ := Seal(t.Context(), store, testNode, 0)
				ends <- end
			}()
		}
		end := <-ends
		require.Equal(t, end, <-ends)
		require.ErrorIs(t, <-stopped, ErrFenced)
		payloads, err := readPayloads(t, store, end)
		require.NoError(t, err)
		require.Positive(t, len(acknowledged))
		require.GreaterOrEqual(t, len(payloads), len(acknowledged))
	})
}

func TestProofNeedsSlotStartedAfterIt(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		stamp := log.Append(text("in flight"))
		time.Sleep(time.Millisecond)
		proof, _ := log.StartProof()
		require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: proof}))
		require.EqualValues(t, 2, log.GetDurableSlot())
		require.True(t, log.IsSatisfied(Barrier{Stamp: stamp, Snapshot: proof + LeaseDuration}))
		require.False(t, log.IsSatisfied(Barrier{Stamp: stamp, Snapshot: proof + 2*LeaseDuration}))

		_, err := Seal(t.Context(), store, testNode, 0)
		require.NoError(t, err)
		proof, _ = log.StartProof()
		require.ErrorIs(t, log.Wait(t.Context(), Barrier{Stamp: proof}), ErrFenced)
	})
}

func TestReadRejectsMissingAndCorruptSlots(t *testing.T) {
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		for range 3 {
			require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("record"))}))
		}
		names := deleteEntries(t, store, 1)
		_, err := readPayloads(t, store, 3)
		require.ErrorIs(t, err, ErrMissingSlot)

		misplaced, _, err := store.Get(t.Context(), layout.Slot.Name(testNode, 0))
		require.NoError(t, err)
		restoreObjects(t, store, map[string][]byte{names[0]: misplaced, names[1]: misplaced}, names...)
		_, err = readPayloads(t, store, 3)
		require.ErrorIs(t, err, layout.ErrCorrupt)
	})
}

func TestSlotIntervalFollowsTheRecordRate(t *testing.T) {
	for recordInterval, expected := range map[time.Duration]time.Duration{
		2 * time.Millisecond: 17 * time.Millisecond, 100 * time.Microsecond: 7200 * time.Microsecond,
	} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, _ *memstore.Store, _ <-chan error) {
			log.SetPace(ChoosePace(4))
			for range time.Second / recordInterval {
				log.Append(text("record"))
				time.Sleep(recordInterval)
			}
			require.InEpsilon(t, float64(time.Second/expected), log.GetDurableSlot(), 0.1)
		})
	}
}
