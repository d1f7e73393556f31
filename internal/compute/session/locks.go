package session

import (
	"context"
	"errors"

	"spate/internal/base/collect"
	"spate/internal/cluster"
	"spate/internal/protocol"
	"spate/internal/rpc"
	"spate/internal/sql/advisory"
)

var errHolderStopped = errors.New("the holder of the advisory lock has stopped")

func decodeLock(message *protocol.AdvisoryLock) advisory.Lock {
	return advisory.Lock{Target: advisory.Target{Tuple: string(message.Tuple), IsShared: message.IsShared}, Count: message.Count, Token: message.Token}
}

func decodeLocks(messages []*protocol.AdvisoryLock) (locks []advisory.Lock) {
	for _, message := range messages {
		locks = append(locks, decodeLock(message))
	}
	return locks
}

// encodeChangedLocks returns the value of Reply.locks.
func encodeChangedLocks(set *advisory.Set) *protocol.AdvisoryLocks {
	if !set.IsChanged() {
		return nil
	}
	encoded := &protocol.AdvisoryLocks{}
	for _, lock := range set.Held {
		encoded.Locks = append(encoded.Locks, &protocol.AdvisoryLock{Tuple: []byte(lock.Tuple), IsShared: lock.IsShared, Count: lock.Count, Token: lock.Token})
	}
	return encoded
}

// prepareAdvisoryLocks must precede the steps of each attempt.
func (w *worker) prepareAdvisoryLocks() error {
	db := w.server.config.DB
	w.session.Locks.DeclareWaiters(db, w.txn)
	// PrepareCommit verifies the locks for a transaction that has written.
	isReadOnlyCommit := w.request.IsLast && !w.request.IsFirst && !w.txn.GetStatistics().HasWrites
	if !hasExecution(w.request) && !isReadOnlyCommit {
		return nil
	}
	return w.session.Locks.Verify(w.ctx, db, w.txn)
}

// syncAdvisoryLocks must precede the sending of reply. It keeps the new locks that reply reports, and releases the others.
func (w *worker) syncAdvisoryLocks(reply *protocol.Reply) {
	if reply.Locks == nil {
		w.session.Locks.Revert()
	}
	for _, holder := range w.session.Locks.CommitChanges(w.link.conn.Context()) {
		w.link.holdLock(holder)
	}
}

// holdLock keeps holder until its lock is released or lost, or the link ends.
func (l *link) holdLock(holder *advisory.Holder) {
	l.locks.Store(holder.Lock.Token, holder)
	stopWatching := context.AfterFunc(l.conn.Context(), holder.Stop)
	go func() {
		holder.Wait()
		stopWatching()
		l.locks.CompareAndDelete(holder.Lock.Token, holder)
	}()
}

func (l *link) findHolder(token uint64) *advisory.Holder {
	value, _ := l.locks.Load(token)
	holder, _ := value.(*advisory.Holder)
	return holder
}

func (l *link) receiveWatchLock(call rpc.Request, message *protocol.AdvisoryLock) {
	holder := l.findHolder(message.Token)
	if holder == nil {
		holder = advisory.StartHolder(l.server.config.DB, decodeLock(message))
		l.holdLock(holder)
	}
	l.server.watchedLocks.Store(message, nil)
	go func() {
		defer l.server.watchedLocks.Delete(message)
		if holder.Wait() {
			call.Reply(nil)
		} else {
			call.Fail(errHolderStopped)
		}
	}()
}

func (l *link) receiveUnlock(call rpc.Request, message *protocol.AdvisoryLock) {
	go func() {
		err := decodeLock(message).Release(l.conn.Context(), l.server.config.DB)
		if holder := l.findHolder(message.Token); holder != nil {
			holder.Stop()
		}
		if err != nil {
			call.Fail(err)
		} else {
			call.Reply(nil)
		}
	}()
}

func (s *Server) releaseLostLocks(ctx context.Context, message *protocol.LostLockRequests) (*cluster.Empty, error) {
	requests := collect.Map(message.Requests, func(lost *protocol.LostLockRequest) advisory.LostRequest {
		return advisory.LostRequest{Owner: advisory.Owner{ID: lost.LockOwner, Generation: uint16(lost.LockGeneration)}, HeldTokens: lost.HeldTokens}
	})
	return &cluster.Empty{}, advisory.ReleaseLostGrants(ctx, s.config.DB, requests)
}
