package session

import (
	"context"
	"errors"

	"spate/internal/rpc"
	"spate/internal/sql/advisory"
)

var errLockLost = errors.New("advisory lock is not held")

// heldLock is a session-level advisory lock that this node has acquired for a client of a link.
type heldLock struct {
	release context.CancelFunc
	// ended is closed when the lock is no longer held.
	ended chan struct{}
}

func decodeLocks(messages []*AdvisoryLock) (locks []advisory.Lock) {
	for _, message := range messages {
		target := advisory.Target{Tuple: string(message.Tuple), IsShared: message.IsShared}
		locks = append(locks, advisory.Lock{Target: target, Count: message.Count, Token: message.Token})
	}
	return locks
}

// encodeChangedLocks returns the value of Reply.locks.
func encodeChangedLocks(set *advisory.Set) *AdvisoryLocks {
	if !set.IsChanged() {
		return nil
	}
	encoded := &AdvisoryLocks{}
	for _, lock := range set.Held {
		encoded.Locks = append(encoded.Locks, &AdvisoryLock{Tuple: []byte(lock.Tuple), IsShared: lock.IsShared, Count: lock.Count, Token: lock.Token})
	}
	return encoded
}

// settleLocks must precede the sending of reply. It keeps the new locks that reply reports, and releases the others.
func (w *worker) settleLocks(reply *Reply) {
	if reply.Locks == nil {
		w.session.Locks.Revert()
	}
	for _, holder := range w.session.Locks.Settle() {
		w.link.holdLock(holder)
	}
}

// holdLock keeps a lock until it is released or lost, or the link ends.
func (l *link) holdLock(holder *advisory.Holder) {
	ctx, release := context.WithCancel(l.conn.Context())
	lock := &heldLock{release, make(chan struct{})}
	l.locks.Store(holder.Token, lock)
	go func() {
		defer release()
		_ = holder.Hold(ctx) // the proxy knows whether it has asked for the release
		l.locks.Delete(holder.Token)
		close(lock.ended)
	}()
}

func (l *link) receiveWatchLock(call rpc.Request, id *LockToken) {
	value, found := l.locks.Load(id.Token)
	if !found {
		call.Fail(errLockLost)
		return
	}
	go func() {
		<-value.(*heldLock).ended
		call.Reply(nil)
	}()
}

func (l *link) receiveUnlock(call rpc.Request, id *LockToken) {
	if value, found := l.locks.Load(id.Token); found {
		value.(*heldLock).release()
	}
	l.receiveWatchLock(call, id)
}
