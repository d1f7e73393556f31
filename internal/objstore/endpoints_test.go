package objstore

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
				set.endCall(c, callAnswered)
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
