package objstore

import (
	"bytes"
	"context"
	"log"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
)

func TestKeysOfDownEndpointGoToItsOtherReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const endpointCount, downIndex, keyCount = 8, 6, 10
		var endpoints []*endpoint
		for index := range endpointCount {
			endpoints = append(endpoints, &endpoint{isDown: index == downIndex})
		}
		set := newEndpointSet(endpoints, func(context.Context, *endpoint, string) bool { return false })
		countByIndex := func(r *request) map[int]int {
			counts := map[int]int{}
			for key := range uint32(keyCount) {
				c := set.beginCall(t.Context(), r, key*endpointCount+downIndex)
				counts[slices.Index(endpoints, c.endpoint)]++
				set.endCall(c, callResponded)
			}
			return counts
		}
		require.Equal(t, map[int]int{7: keyCount}, countByIndex(&request{key: "key"}))
		require.Equal(t, map[int]int{7: keyCount / 2, 0: keyCount / 2}, countByIndex(&request{key: "key", byteRange: "bytes=0-1"}))
		set.mu.Lock()
		endpoints[7].isDown, endpoints[0].isDown = true, true
		set.mu.Unlock()
		require.Equal(t, map[int]int{1: keyCount}, countByIndex(&request{key: "key"}))
		time.Sleep(2 * watchdogIdleTicks * watchdogInterval) // lets the watchdog end
	})
}

func TestResponseGapOfAllEndpointsInTurnStartsNoFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const endpointCount, period, pauseDuration = 9, 800 * time.Millisecond, 680 * time.Millisecond
		var endpoints []*endpoint
		for range endpointCount {
			endpoints = append(endpoints, &endpoint{})
		}
		var isBrownOut, isFirstStopped atomic.Bool
		start := time.Now()
		serveRequest := func(ctx context.Context, e *endpoint, _ string) bool {
			offset := time.Duration(slices.Index(endpoints, e)) * period / endpointCount
			for ctxtime.Sleep(ctx, 15*time.Millisecond) {
				isPaused := isBrownOut.Load() && (time.Since(start)+offset)%period < pauseDuration || isFirstStopped.Load() && e == endpoints[0]
				if !isPaused {
					return true
				}
			}
			return false
		}
		set := newEndpointSet(endpoints, serveRequest)
		var failoverCount atomic.Int64
		var clients sync.WaitGroup
		ctx, cancel := context.WithCancel(withAttemptOptions(t.Context(), attemptOptions{startFailover: func() { failoverCount.Add(1) }}))
		defer time.Sleep(2*watchdogIdleTicks*watchdogInterval + probeTimeout) // lets the watchdog and its probes end
		defer clients.Wait()
		defer cancel()
		for keyHash := range uint32(endpointCount) {
			clients.Go(func() {
				for ctx.Err() == nil {
					c := set.beginCall(ctx, &request{}, keyHash)
					serveRequest(ctx, c.endpoint, "")
					set.endCall(c, callResponded)
				}
			})
		}
		countFailovers := func(duration time.Duration) int64 {
			failoverCount.Store(0)
			time.Sleep(duration)
			return failoverCount.Load()
		}

		isBrownOut.Store(true)
		time.Sleep(2 * period)
		require.Zero(t, countFailovers(30*time.Second))
		isFirstStopped.Store(true)
		require.Positive(t, countFailovers(1200*time.Millisecond), "a stopped endpoint during the brown-out")

		isBrownOut.Store(false)
		isFirstStopped.Store(false)
		time.Sleep(2 * sharedGapMemory)
		isFirstStopped.Store(true)
		require.Positive(t, countFailovers(200*time.Millisecond), "a stopped endpoint after the brown-out")
	})
}

func TestRecoveryIsLoggedOnlyAfterLoggedFailure(t *testing.T) {
	var output bytes.Buffer
	defer log.SetOutput(log.Writer())
	log.SetOutput(&output)
	e := &endpoint{host: "recovering"}
	set := newEndpointSet([]*endpoint{e}, nil)
	for expectedCount := range 2 {
		set.setDown(e, "a connection failed")
		e.meanLatency = time.Millisecond
		set.setDown(e, "")
		require.Equal(t, expectedCount, strings.Count(output.String(), "responds again endpoint=recovering"))
	}
}
