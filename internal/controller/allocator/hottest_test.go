package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestHottestRouteCountsEachRecentTransactionOnce(t *testing.T) {
	now := time.Unix(1000, 0)
	r := &Range{Range: &cluster.Range{Start: []byte("b"), End: []byte("y")}}
	addSamples := func(count int, low, high string, age time.Duration) {
		for range count {
			r.samples = append(r.samples, sample{[]byte(low), []byte(high), 1, now.Add(-age)})
		}
	}
	addSamples(100, "c", "c", time.Minute)
	addSamples(5, "d", "d", time.Second)
	route, _ := r.FindHottestRoute(now)
	require.Nil(t, route)

	addSamples(5, "e", "m", time.Second)
	addSamples(5, "m", "m", time.Second)
	addSamples(25, "a", "a", time.Second) // Inherited from before a split.
	route, share := r.FindHottestRoute(now)
	require.Equal(t, "m", string(route))
	require.InDelta(t, 0.25, share, 1e-9)
}
