package objstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeysOfDownEndpointSpreadOverAllOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const endpointCount, downIndex, keysPerEndpoint = 8, 5, 10
		var endpoints []*endpoint
		for index := range endpointCount {
			endpoints = append(endpoints, &endpoint{isDown: index == downIndex})
		}
		set := newEndpointSet(endpoints, func(context.Context, *endpoint, string) bool { return false })
		counts := map[*endpoint]int{}
		for key := range uint32((endpointCount - 1) * keysPerEndpoint) {
			_, c := set.beginCall(t.Context(), "key", key*endpointCount+downIndex, false)
			counts[c.endpoint]++
			set.endCall(c, callAnswered)
		}
		require.Len(t, counts, endpointCount-1)
		for e, count := range counts {
			require.NotSame(t, endpoints[downIndex], e)
			require.Equal(t, keysPerEndpoint, count)
		}
		time.Sleep(2 * watchdogIdleTicks * watchdogInterval) // lets the watchdog end
	})
}
