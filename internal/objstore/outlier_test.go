package objstore

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
)

// delayedEndpoints is a set of three in which a request takes 20 ms, and the extra latency of its endpoint.
type delayedEndpoints struct {
	*endpointSet
	delayMu        sync.Mutex
	extraLatencies [3]time.Duration
	probeCount     int
}

func runOutlierTest(t *testing.T, test func(*testing.T, *delayedEndpoints)) {
	synctest.Test(t, func(t *testing.T) {
		d := &delayedEndpoints{}
		d.endpointSet = newEndpointSet([]*endpoint{{}, {}, {}}, func(ctx context.Context, e *endpoint, key string) bool {
			return d.serveRequest(ctx, e, key != "")
		})
		test(t, d)
		time.Sleep(2 * watchdogIdleTicks * watchdogInterval) // lets the watchdog end
	})
}

func (d *delayedEndpoints) serveRequest(ctx context.Context, e *endpoint, isComparison bool) (hasResponse bool) {
	d.delayMu.Lock()
	extraLatency := d.extraLatencies[slices.Index(d.endpoints, e)]
	if isComparison {
		d.probeCount++
	}
	d.delayMu.Unlock()
	return ctxtime.Sleep(ctx, 20*time.Millisecond+extraLatency)
}

// runPhase requests a key of endpoint 0 for duration, and returns the endpoints that served it, without repetitions.
func (d *delayedEndpoints) runPhase(ctx context.Context, duration time.Duration, extraLatencies [3]time.Duration) (indexes []int) {
	d.delayMu.Lock()
	d.extraLatencies = extraLatencies
	d.delayMu.Unlock()
	for start := time.Now(); time.Since(start) < duration; {
		callCtx, cancel := context.WithCancel(ctx) // The failover ends the call at once.
		c := d.beginCall(withAttemptOptions(ctx, attemptOptions{endpointOffset: getEndpointOffset(ctx), startFailover: cancel}), &request{key: "key"}, 0)
		outcome := callCancelled
		if d.serveRequest(callCtx, c.endpoint, false) {
			outcome = callResponded
		}
		d.endCall(c, outcome)
		cancel()
		indexes = append(indexes, slices.Index(d.endpoints, c.endpoint))
	}
	return slices.Compact(indexes)
}

func TestKeyAvoidsItsSlowEndpointUntilThatRecovers(t *testing.T) {
	runOutlierTest(t, func(t *testing.T, d *delayedEndpoints) {
		fast, slow := [3]time.Duration{}, [3]time.Duration{60 * time.Millisecond} // No failover starts.
		require.Equal(t, []int{0}, d.runPhase(t.Context(), time.Minute, fast))
		require.Equal(t, []int{0, 1}, d.runPhase(t.Context(), 2*time.Second, slow))
		for range 10 {
			require.Equal(t, []int{1}, d.runPhase(t.Context(), 3*time.Second, fast))
			require.Equal(t, []int{1}, d.runPhase(t.Context(), 10*time.Second, slow))
		}
		require.Equal(t, []int{0}, d.runPhase(withEndpointOffset(t.Context(), 3), time.Second, slow), "retries must reach every endpoint")
		require.Equal(t, []int{1, 0}, d.runPhase(t.Context(), 20*time.Second, fast))
	})
}

// Failovers end the calls, and the watchdog marks the endpoint as up again after each probe.
func TestKeyAvoidsAnEndpointThatServesOnlyProbes(t *testing.T) {
	runOutlierTest(t, func(t *testing.T, d *delayedEndpoints) {
		slow := [3]time.Duration{400 * time.Millisecond}
		d.runPhase(t.Context(), time.Minute, [3]time.Duration{})
		d.runPhase(t.Context(), 3*time.Second, slow)
		require.Equal(t, []int{1}, d.runPhase(t.Context(), time.Minute, slow))
	})
}

func TestKeyThatIsSlowThroughEveryEndpointStays(t *testing.T) {
	runOutlierTest(t, func(t *testing.T, d *delayedEndpoints) {
		require.Equal(t, []int{0}, d.runPhase(t.Context(), time.Minute, [3]time.Duration{}))
		require.Equal(t, []int{0}, d.runPhase(t.Context(), time.Minute, [3]time.Duration{60 * time.Millisecond, 40 * time.Millisecond, 40 * time.Millisecond}))
		d.delayMu.Lock()
		defer d.delayMu.Unlock()
		require.Less(t, d.probeCount, 60)
	})
}
