package proxy

import (
	"context"
	"errors"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster/activity"
)

// The statements that hold a pool of messages may wait for the lock of a client that waits for that pool. Pools serve the oldest
// transaction first, so such a client adds to the age of its own. See journal/bugs/resource-limits/lock-waiters-block-unrelated-large-messages.md.
const (
	blockerAgeOffset = 20 * 365 * 24 * time.Hour
	// Lock waits do not name the holder of a session-level advisory lock, so each is a possible blocker.
	sessionLockAgeOffset = blockerAgeOffset / 2
	blockerPollInterval  = time.Second
)

// blockerCache holds the process IDs of the transactions that others wait for. The zero value is ready.
type blockerCache struct {
	mu           sync.Mutex
	processIDs   map[uint32]bool
	isRefreshing bool
}

// isBlocker decides from the last report of the nodes, and requests the next one.
func (b *blockerCache) isBlocker(r *router, processID uint32) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isRefreshing {
		b.isRefreshing = true
		go b.refreshProcessIDs(r)
	}
	return b.processIDs[processID]
}

func (b *blockerCache) refreshProcessIDs(r *router) {
	waits, _ := (&activity.Service{Pool: r.pool, Cluster: r.cluster}).CollectLockWaits(r.ctx)
	processIDs := map[uint32]bool{}
	for _, wait := range waits {
		processIDs[wait.Blocker.Statement.GetProcessId()] = true
	}
	b.mu.Lock()
	b.processIDs = processIDs
	b.mu.Unlock()
	ctxtime.Sleep(r.ctx, blockerPollInterval/2)
	b.mu.Lock()
	b.isRefreshing = false
	b.mu.Unlock()
}

// waitForMemory calls reserve as runInterruptibly does. When the client's ageOffset increases, it cancels and repeats that call.
func (c *client) waitForMemory(reserve func(ctx context.Context, ageOffset time.Duration) error) error {
	mayHoldLocks, holdsSessionLock := c.mayHoldLocks(), len(c.locks.held) > 0
	return c.runInterruptibly(func(ctx context.Context) error {
		if !mayHoldLocks {
			return reserve(ctx, 0)
		}
		for ageOffset := time.Duration(0); ; {
			attemptCtx, cancel := context.WithCancel(ctx)
			nextOffset := make(chan time.Duration, 1)
			go func() {
				defer cancel()
				nextOffset <- c.waitForGreaterAgeOffset(attemptCtx, ageOffset, holdsSessionLock)
			}()
			err := reserve(attemptCtx, ageOffset)
			cancel()
			if ctx.Err() != nil || !errors.Is(err, context.Canceled) {
				return err
			}
			ageOffset = <-nextOffset
		}
	})
}

// waitForGreaterAgeOffset returns ageOffset if ctx ends first.
func (c *client) waitForGreaterAgeOffset(ctx context.Context, ageOffset time.Duration, holdsSessionLock bool) time.Duration {
	for {
		switch ctxtime.Sleep(ctx, blockerPollInterval); {
		case ctx.Err() != nil:
			return ageOffset
		case ageOffset < blockerAgeOffset && c.proxy.blockers.isBlocker(c.proxy.router, c.processID):
			return blockerAgeOffset
		case ageOffset < sessionLockAgeOffset && holdsSessionLock:
			return sessionLockAgeOffset
		}
	}
}
