package replica

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"spate/internal/base/priority"
)

const (
	throttleChunkSize = 128 << 10
	// minBytesPerTick is 32 MiB/s. Below it, slow commits probably have another cause.
	minBytesPerTick = float64(32 << 20 / (time.Second / tickInterval))
	maxBytesPerTick = 64 * minBytesPerTick
	// The limit rises by increaseFactor per tick. A slow commit lowers it to decreaseFactor times the recent
	// throughput, and it then stays for holdTicks, while the queues drain.
	increaseFactor = 1.01
	decreaseFactor = 0.85
	holdTicks      = 10
)

// throttle limits the rate at which a node receives large bodies, so that they do not fill the queues of its
// network and disk. The limit falls while commits are slow and rises otherwise. See journal/decisions/storage-throttle.md.
type throttle struct {
	mu sync.Mutex
	// All three are bytes per tick. throughput is a moving average.
	limit, used, throughput float64
	remainingHoldTicks      int
	// waiters ascend by startTime, so that a few transfers finish instead of all timing out.
	waiters []throttleWaiter
}

type throttleWaiter struct {
	startTime time.Time
	size      int
	granted   chan struct{}
}

func (t *throttle) tick(isCommitSlow bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.throughput += (t.used - t.throughput) / holdTicks
	t.used = max(0, t.used-t.limit)
	switch {
	case t.remainingHoldTicks > 0:
		t.remainingHoldTicks--
	case isCommitSlow:
		t.limit, t.remainingHoldTicks = decreaseFactor*min(t.limit, t.throughput), holdTicks
	default:
		t.limit *= increaseFactor
	}
	t.limit = min(max(t.limit, minBytesPerTick), maxBytesPerTick)
	for len(t.waiters) > 0 && t.used < t.limit {
		t.used += float64(t.waiters[0].size)
		close(t.waiters[0].granted)
		t.waiters = t.waiters[1:]
	}
}

// reserve returns nil, or a channel that is closed when size bytes may be received.
func (t *throttle) reserve(startTime time.Time, size int) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.used < t.limit {
		t.used += float64(size)
		return nil
	}
	index := len(t.waiters)
	for index > 0 && t.waiters[index-1].startTime.After(startTime) {
		index--
	}
	t.waiters = slices.Insert(t.waiters, index, throttleWaiter{startTime, size, make(chan struct{})})
	return t.waiters[index].granted
}

// ReceiveLargeBody fills buffer from reader as fast as small writes allow. An earlier startTime goes first. A body of
// Control or Log does not wait.
func (n *Node) ReceiveLargeBody(ctx context.Context, startTime time.Time, reader io.Reader, buffer []byte) error {
	isThrottled := priority.GetClass(ctx, priority.Background) > priority.Log
	for chunk := range slices.Chunk(buffer, throttleChunkSize) {
		if isThrottled {
			if err := n.waitForGrant(ctx, n.throttle.reserve(startTime, len(chunk))); err != nil {
				return err
			}
		}
		if _, err := io.ReadFull(reader, chunk); err != nil {
			return err
		}
	}
	return nil
}

// waitForGrant returns at once if granted is nil.
func (n *Node) waitForGrant(ctx context.Context, granted <-chan struct{}) error {
	if granted == nil {
		return nil
	}
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return ErrUnavailable
	}
}
