//go:build faults

package s3server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/cpu"
	"spate/internal/objstore"
)

// TestFirstBurst reports how long a new client takes for 512 concurrent GETs.
func TestFirstBurst(t *testing.T) {
	const requestCount, rangeSize = 512, 8 << 10
	cluster := startProcessCluster(t, defaultMinLatency, defaultMaxLatency)
	writer := objstore.NewReliable(cluster.openClient(0, 1, 2))
	runBurst := func(send func(name string) error) time.Duration {
		start := time.Now()
		var requests errgroup.Group
		for index := range int64(requestCount) {
			requests.Go(func() error { return send(getLogObjectName(index)) })
		}
		require.NoError(t, requests.Wait())
		return time.Since(start).Round(time.Millisecond)
	}
	runBurst(func(name string) error {
		_, err := writer.Put(t.Context(), name, make([]byte, rangeSize), objstore.Condition{})
		return err
	})
	for _, connectionCount := range []int{0, 96, 256} {
		store, startCPUTime := objstore.NewReliable(cluster.openClient(0, 1, 2)), cpu.ReadTime()
		if connectionCount > 0 {
			store.Preconnect(connectionCount)
			time.Sleep(300 * time.Millisecond)
		}
		burstCPUTime := cpu.ReadTime()
		duration := runBurst(func(name string) error {
			_, err := store.GetRange(t.Context(), name, 0, rangeSize)
			return err
		})
		t.Logf("%d connections opened in advance, with %v of CPU time: burst %v, with %v of CPU time", connectionCount,
			(burstCPUTime - startCPUTime).Round(time.Millisecond), duration, (cpu.ReadTime() - burstCPUTime).Round(time.Millisecond))
	}
}
