package delay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

const ms = time.Millisecond

func TestNestedSpansCountEachMomentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &Recorder{Context: t.Context()}
		ctx, cancel := context.WithCancel(recorder)
		defer cancel()
		outer := StartSpan(ctx)
		time.Sleep(5 * ms)
		call := StartSpan(ctx)
		time.Sleep(30 * ms)
		call.EndRemote(Breakdown{Durations{Lock: 20 * ms, Move: 6 * ms}, 7})
		outer.End(Log)
		time.Sleep(2 * ms)
		outer.End(Release)
		expected := Breakdown{Durations{Log: 5 * ms, RemoteLock: 20 * ms, Move: 6 * ms, RemoteNetwork: 4 * ms, Release: 2 * ms, CPU: 3 * ms}, 7}
		assert.Equal(t, expected, recorder.GetBreakdown(40*ms))
		recorder.DiscardAttempt()
		assert.Equal(t, Durations{Retry: 11 * ms, RemoteLock: 20 * ms, Move: 6 * ms}, recorder.GetBreakdown(37*ms).Durations)
	})
}

func TestConcurrentWaitsAreScaledToTheTotal(t *testing.T) {
	durations := Durations{Lock: 30 * ms, Miss: 10 * ms}
	durations.FitTo(20*ms, CPU)
	assert.Equal(t, "lock 15 ms, miss 5 ms", durations.Describe())
}

func TestDecodingAcceptsAnyPrefix(t *testing.T) {
	breakdown := Breakdown{Durations{Proxy: time.Microsecond, Lock: 100 * time.Hour, RemoteLog: ms}, 300}
	encoded := breakdown.AppendEncoded(nil)
	assert.Equal(t, breakdown, DecodeBreakdown(append(encoded, byte(CauseCount), 1)))
	for length := range encoded {
		assert.Zero(t, DecodeBreakdown(encoded[:length]).Durations[RemoteLog])
	}
}

func TestTotalsChargeRemoteWaitsToTheRemoteNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var totals Totals
		totals.Record(&Breakdown{Durations{Log: 99 * ms}, 2}, 1)
		totals.Record(&Breakdown{Durations{Log: 50 * ms, RemoteMiss: 200 * ms}, 2}, 1)
		bands, nodes := totals.GetSums()
		assert.Equal(t, [len(Bands)]Sum{0: {1, [CauseCount]uint64{Log: 99_000}}, 2: {1, [CauseCount]uint64{Log: 50_000, RemoteMiss: 200_000}}}, bands)
		assert.Equal(t, map[uint64]Sum{1: {1, [CauseCount]uint64{Log: 50_000}}, 2: {0, [CauseCount]uint64{RemoteMiss: 200_000}}}, nodes)

		time.Sleep(2 * nodeRetention)
		totals.Record(&Breakdown{Durations: Durations{Lock: time.Second}}, 3)
		_, nodes = totals.GetSums()
		assert.Len(t, nodes, 1)
	})
}

// recordCommit does what a node and a proxy do for a request that waits for the log.
func recordCommit(recorder *Recorder, totals *Totals) {
	var buffer [TypicalEncodedBytes]byte
	recorder.Reset()
	recorder.Add(Admission, time.Microsecond)
	recorder.StartSpan().End(Log)
	breakdown := recorder.GetBreakdown(ms)
	breakdown = DecodeBreakdown(breakdown.AppendEncoded(buffer[:0]))
	breakdown.FitTo(2*ms, Network)
	totals.Record(&breakdown, 1)
}

func TestRecordingDoesNotAllocate(t *testing.T) {
	recorder, totals := &Recorder{}, &Totals{}
	assert.Zero(t, testing.AllocsPerRun(100, func() { recordCommit(recorder, totals) }))
}

func BenchmarkRecordCommit(b *testing.B) {
	recorder, totals := &Recorder{}, &Totals{}
	for b.Loop() {
		recordCommit(recorder, totals)
	}
}
