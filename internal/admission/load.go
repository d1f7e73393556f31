package admission

import (
	"math/bits"
	"time"

	"spate/internal/base/latency"
)

// Load is the traffic of a node in one interval. It includes what senders have held or refused.
type Load struct {
	// ArrivalCount counts the first attempts of transactions, and RemoteArrivalCount the tasks of RemoteKey.
	ArrivalCount, RemoteArrivalCount uint64
	// CompletedCount counts requests of proxies.
	CompletedCount, RefusedCount uint64
	// QueueDelay is near the 90th percentile of requests or of remote operations, whichever is higher.
	QueueDelay time.Duration
}

type loadCounter struct {
	Load
	delays, remoteDelays delayHistogram
}

// delayHistogram counts at index i the delays of i bits, in microseconds.
type delayHistogram [32]uint64

func (c *loadCounter) countArrivals(key Key, count int) {
	switch key {
	case RemoteKey:
		c.RemoteArrivalCount += uint64(count)
	case DescribeKey:
	default:
		c.ArrivalCount += uint64(count)
	}
}

func (c *loadCounter) recordDelay(delay time.Duration, isRemote bool) {
	histogram := &c.delays
	if isRemote {
		histogram = &c.remoteDelays
	}
	histogram[min(bits.Len64(uint64(delay.Microseconds())), len(histogram)-1)]++
}

func (h *delayHistogram) getPercentile90() time.Duration {
	bitCount, _ := latency.FindBucket(h[:], 0.9)
	if bitCount < 0 {
		return 0
	}
	return time.Microsecond << bitCount * 3 / 4 // the middle of the bucket
}

// CountUnsubmitted records work for key that has arrived, or was refused, without a call of Submit.
func (s *Scheduler) CountUnsubmitted(key Key, arrivalCount, refusedCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.load.countArrivals(key, arrivalCount)
	s.load.RefusedCount += uint64(refusedCount)
}

// TakeLoad returns the traffic since the previous call, and stops some of the workers that were not needed.
func (s *Scheduler) TakeLoad() Load {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := s.load.Load
	load.QueueDelay = max(s.load.delays.getPercentile90(), s.load.remoteDelays.getPercentile90())
	s.load = loadCounter{}
	s.workers.StopUnused(idleWorkerDecay)
	return load
}
