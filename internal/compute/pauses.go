package compute

import (
	"context"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
)

const (
	// pauseSampleInterval is also the shortest pause that counts.
	pauseSampleInterval = 10 * time.Millisecond
	// pauseIdleTimeout is how long sampling continues after the last request or pause. An idle node does not wake up for it.
	pauseIdleTimeout = 2 * time.Second
)

// pauseMeter measures the time in which the process should have run and got no CPU time, as when its host withholds the cores.
// Requests spend that time in sockets, where no queue delay shows it. See journal/decisions/slow-node.md.
type pauseMeter struct {
	pausedNanos atomic.Int64
	hasRequests atomic.Bool
}

func (m *pauseMeter) runSampling(ctx context.Context, readCPUTime func() time.Duration) {
	for ctxtime.Sleep(ctx, cluster.HeartbeatInterval) {
		if m.hasRequests.Load() {
			m.sampleUntilIdle(ctx, readCPUTime)
		}
	}
}

func (m *pauseMeter) sampleUntilIdle(ctx context.Context, readCPUTime func() time.Duration) {
	sampledAt, cpuTime := time.Now(), readCPUTime()
	for activeAt := sampledAt; sampledAt.Sub(activeAt) < pauseIdleTimeout && ctxtime.Sleep(ctx, pauseSampleInterval); {
		previousAt, previousCPUTime := sampledAt, cpuTime
		sampledAt, cpuTime = time.Now(), readCPUTime()
		if pause := sampledAt.Sub(previousAt) - max(pauseSampleInterval, cpuTime-previousCPUTime); pause >= pauseSampleInterval {
			m.pausedNanos.Add(int64(pause))
			activeAt = sampledAt
		} else if m.hasRequests.Load() {
			activeAt = sampledAt
		}
	}
}

// takePausedTime returns the total since the previous call.
func (m *pauseMeter) takePausedTime(hasRequests bool) time.Duration {
	m.hasRequests.Store(hasRequests)
	return time.Duration(m.pausedNanos.Swap(0))
}
