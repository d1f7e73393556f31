package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/priority"
)

// newFullWindow returns a window with count waiters of each class.
func newFullWindow(t *testing.T, count int, classes ...priority.Class) *sendWindow {
	w := &sendWindow{limit: minSendWindow, grantedBytes: minSendWindow}
	for _, class := range classes {
		for range count {
			require.NotNil(t, w.reserveBytes(t.Context(), class, time.Now(), sendChunkSize))
		}
	}
	return w
}

func TestSendWindowServesByClassAndLeavesBackgroundAShare(t *testing.T) {
	const count = 2 * backgroundShareDivisor
	w := newFullWindow(t, count, priority.Background, priority.Read, priority.Log)
	countWaitersAfterEchoes := func() []int {
		for range count {
			w.receiveEcho(marker{position: w.grantedBytes}, 0)
		}
		return []int{len(w.waiters[priority.Log]), len(w.waiters[priority.Read]), len(w.waiters[priority.Background])}
	}
	require.Equal(t, []int{0, count, count}, countWaitersAfterEchoes())
	require.Equal(t, []int{0, 2, count - 2}, countWaitersAfterEchoes())
}

func TestSendWindowFollowsTheDelayOfItsMarkers(t *testing.T) {
	w := newFullWindow(t, 2000, priority.Read)
	returnMarkers := func(count int, roundTrip time.Duration) int64 {
		for range count {
			w.receiveEcho(w.tick(time.Millisecond, true), roundTrip)
		}
		return w.limit
	}
	grown := returnMarkers(8, 2*time.Millisecond)
	require.Greater(t, grown, int64(16*minSendWindow))
	require.Equal(t, grown, returnMarkers(minSlowMarkerCount-1, 50*time.Millisecond))
	require.EqualValues(t, minSendWindow, returnMarkers(8, 50*time.Millisecond))
	w.tick(0, false)
	require.Empty(t, w.waiters[priority.Read], "no peer can return a marker")
}

func TestOnlyReadsThatWouldWaitLongAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newFullWindow(t, 1, priority.Log, priority.Read)
		isRefusedAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			w.tick(0, true)
			require.False(t, w.isOverloaded[priority.Log].Load())
			return w.isOverloaded[priority.Read].Load()
		}
		require.False(t, isRefusedAfter(tickInterval))
		require.True(t, isRefusedAfter(time.Second))
		w.tick(0, false)
		require.False(t, isRefusedAfter(0))
	})
}
