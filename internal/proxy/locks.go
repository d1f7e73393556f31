package proxy

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/session"
	"spate/internal/sql/advisory"
)

// advisoryLocks holds a client's session-level advisory locks. Each is kept by the node that acquired it, for
// as long as the link to that node lasts.
type advisoryLocks struct {
	// held goes with every request.
	held    []*session.AdvisoryLock
	watches map[uint64]*lockWatch
	// isLost is set by another goroutine, and ends the connection.
	isLost atomic.Bool
}

type lockWatch struct {
	link       *link
	isReleased atomic.Bool
}

// applyLocks records the locks that a reply on l reports, if they have changed.
func (c *client) applyLocks(l *link, changed *session.AdvisoryLocks) {
	if changed == nil {
		return
	}
	locks := &c.locks
	locks.held = changed.Locks
	for _, lock := range locks.held {
		if locks.watches[lock.Token] == nil {
			c.watchLock(l, lock.Token)
		}
	}
	for token, watch := range locks.watches {
		if !slices.ContainsFunc(locks.held, func(lock *session.AdvisoryLock) bool { return lock.Token == token }) {
			watch.isReleased.Store(true)
			watch.link.unlock(token)
			delete(locks.watches, token)
		}
	}
}

func (c *client) releaseLocks() { c.applyLocks(nil, &session.AdvisoryLocks{}) }

func (c *client) watchLock(l *link, token uint64) {
	if c.locks.watches == nil {
		c.locks.watches = map[uint64]*lockWatch{}
	}
	watch := &lockWatch{link: l}
	c.locks.watches[token] = watch
	l.conn.Go(session.MethodWatchLock, &session.LockToken{Token: token}, nil, func(error) {
		if !watch.isReleased.Load() {
			c.locks.isLost.Store(true)
			_ = c.socket.SetReadDeadline(time.Now())
			go c.cancelRequest()
		}
	})
}

// checkLocks sets fatalErr if a lock is lost, and returns fatalErr.
func (c *client) checkLocks() error {
	if c.locks.isLost.Load() {
		c.fatalErr = advisory.NewLostError()
	}
	return c.fatalErr
}

// unlock returns when the node has released a lock, or will do so because the link has ended.
func (l *link) unlock(token uint64) {
	l.countCall()
	_ = l.conn.Call(context.Background(), session.MethodUnlock, &session.LockToken{Token: token}, nil) // fails only if the lock is gone
	l.replyCount.Add(1)
}
