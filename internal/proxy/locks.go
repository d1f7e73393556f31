package proxy

import (
	"context"
	"slices"
	"sync"
	"time"

	"spate/internal/base/collect"
	"spate/internal/cluster"
	"spate/internal/protocol"
	"spate/internal/sql/advisory"
	"spate/internal/sql/sqlerr"
)

// unlockTimeout bounds the attempts to release a lock, which otherwise expires.
const unlockTimeout = 10 * time.Second

// advisoryLocks holds a client's session-level advisory locks. Each is kept by the node that acquired it, and by
// another node once the link to that one has ended.
type advisoryLocks struct {
	// held goes with every request.
	held    []*protocol.AdvisoryLock
	owner   advisory.Owner
	watches map[uint64]*lockWatch
}

// lockWatch is the goroutine that keeps one lock.
type lockWatch struct {
	release context.CancelFunc
	ended   chan struct{}
}

// applyLocks records the locks that a reply on l reports, if they have changed.
func (c *client) applyLocks(l *link, changed *protocol.AdvisoryLocks) {
	if changed == nil {
		return
	}
	locks := &c.locks
	locks.held = changed.Locks
	locks.owner.Generation++
	for _, lock := range locks.held {
		if locks.watches[lock.Token] == nil {
			c.startLockWatch(l, lock.CloneVT())
		}
	}
	var released []*lockWatch
	for token, watch := range locks.watches {
		if !slices.ContainsFunc(locks.held, func(lock *protocol.AdvisoryLock) bool { return lock.Token == token }) {
			watch.release()
			released = append(released, watch)
			delete(locks.watches, token)
		}
	}
	// A release that finds its partition unavailable goes on in the background (I12).
	timeout := time.After(protocol.MaxPartitionWait)
	for _, watch := range released {
		select {
		case <-watch.ended:
		case <-timeout:
			return
		}
	}
}

// holdsAll reports whether the session has released none of earlier, a previous value of held.
func (l *advisoryLocks) holdsAll(earlier []*protocol.AdvisoryLock) bool {
	return collect.All(earlier, func(lock *protocol.AdvisoryLock) bool { return l.watches[lock.Token] != nil })
}

// restoreLocks undoes the changes since held was earlier. It requires holdsAll.
func (c *client) restoreLocks(earlier []*protocol.AdvisoryLock) {
	if !slices.Equal(earlier, c.locks.held) {
		c.applyLocks(nil, &protocol.AdvisoryLocks{Locks: earlier})
	}
}

func (c *client) releaseLocks() { c.applyLocks(nil, &protocol.AdvisoryLocks{}) }

func (c *client) startLockWatch(l *link, lock *protocol.AdvisoryLock) {
	if c.locks.watches == nil {
		c.locks.watches = map[uint64]*lockWatch{}
	}
	r := c.proxy.router
	ctx, release := context.WithCancel(r.ctx)
	watch := &lockWatch{release, make(chan struct{})}
	c.locks.watches[lock.Token] = watch
	lock = lock.CloneVT()
	lock.ProcessId = c.processID
	go func() {
		defer close(watch.ended)
		for l != nil && ctx.Err() == nil {
			if l.conn.Call(ctx, protocol.MethodWatchLock, lock, nil) == nil {
				c.terminate(sqlerr.Convert(advisory.NewLostError()))
				return
			} else if ctx.Err() == nil {
				l = r.waitForAnyLink(ctx)
			}
		}
		ctx, cancel := context.WithTimeout(r.ctx, unlockTimeout)
		defer cancel()
		_ = r.callAnyNode(ctx, l, protocol.MethodUnlock, lock, &cluster.Empty{}) // the lock expires otherwise
	}()
}

// lostLockQueue holds the lost requests whose locks are not released yet. One call covers all that the failure of a node has lost.
type lostLockQueue struct {
	mutex     sync.Mutex
	requests  []*protocol.LostLockRequest
	isCalling bool
}

// releaseLostLocks releases, in the background, the locks that the session's lost request of generation may have acquired.
func (c *client) releaseLostLocks(generation uint16) {
	heldTokens := collect.Map(c.locks.held, func(lock *protocol.AdvisoryLock) uint64 { return lock.Token })
	q := &c.proxy.lostLocks
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, &protocol.LostLockRequest{LockOwner: c.locks.owner.ID, LockGeneration: uint32(generation), HeldTokens: heldTokens})
	if !q.isCalling {
		q.isCalling = true
		go q.runCalls(c.proxy.router)
	}
}

func (q *lostLockQueue) takeRequests() (requests []*protocol.LostLockRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requests, q.requests, q.isCalling = q.requests, nil, len(q.requests) > 0
	return requests
}

func (q *lostLockQueue) runCalls(r *router) {
	for requests := q.takeRequests(); len(requests) > 0; requests = q.takeRequests() {
		ctx, cancel := context.WithTimeout(r.ctx, unlockTimeout)
		_ = r.callAnyNode(ctx, nil, protocol.MethodReleaseLostLocks, &protocol.LostLockRequests{Requests: requests}, &cluster.Empty{}) // the locks expire otherwise
		cancel()
	}
}
