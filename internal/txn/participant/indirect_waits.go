package participant

import (
	"bytes"
	"context"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// declarationInterval is how often DeclareWaiters repeats its messages, which may be lost or reach a former owner.
const declarationInterval = 50 * time.Millisecond

// DeclareAsChild is kv.DB.DeclareChild for l.
func (l *Local) DeclareAsChild() {
	e, p := l.engine, &l.participant
	e.mu.Lock()
	defer e.mu.Unlock()
	if !p.hasEnded() {
		p.isChild = true
		e.children[p.owner.Priority] = append(e.children[p.owner.Priority], p)
	}
}

// DetachFromParent reverses DeclareAsChild.
func (l *Local) DetachFromParent() {
	l.engine.runLocked(func() { l.engine.removeChild(&l.participant) })
}

func (e *Engine) removeChild(child *participant) {
	if remaining := slices.DeleteFunc(e.children[child.owner.Priority], func(p *participant) bool { return p == child }); len(remaining) > 0 {
		e.children[child.owner.Priority] = remaining
	} else {
		delete(e.children, child.owner.Priority)
	}
}

// findInnermostChild returns the child for which the transaction of p waits, or else p.
func (p *participant) findInnermostChild() *participant {
	if children := p.engine.children[p.owner.Priority]; p.local != nil && len(children) > 0 {
		return children[len(children)-1]
	}
	return p
}

// DeclareWaiters implements kv.DB.
func (e *Engine) DeclareWaiters(priority uint64, lockedKeys [][]byte) (stop func()) {
	ctx, cancel := context.WithCancel(e.Context)
	e.declarationCount.Add(1)
	go func() {
		defer e.declarationCount.Add(-1)
		for ctxtime.Sleep(ctx, declarationInterval) {
			e.mu.Lock()
			awaited := e.findActive(func(p *participant) bool { return p.owner.Priority == priority && p.local != nil && !p.isChild })
			e.mu.Unlock()
			if awaited == nil {
				continue
			}
			keysByOwner := map[uint64][][]byte{}
			for _, key := range lockedKeys {
				owner := e.Cluster.Locate(keys.GetRoute(key)).Owner
				keysByOwner[owner] = append(keysByOwner[owner], key)
			}
			for owner, owned := range keysByOwner {
				e.SendMessage(owner, wire.MethodDeclareWaiters, &wire.WaitDeclaration{Keys: owned, Coordinator: e.Node, Start: awaited.id.Start, Priority: priority})
			}
		}
	}()
	return cancel
}

func (e *Engine) handleWaitDeclaration(_ rpc.Request, declaration *wire.WaitDeclaration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, key := range declaration.Keys {
		if holder := e.findEntry(key).GetExclusiveOwner(); holder != nil {
			getParticipant(holder).awaited = declaration
		}
	}
}

// listOtherAdvisoryHolders returns the holders for which p has to wait after those of p.blocker.entry, if that belongs to an advisory lock.
// A request waits for the transaction-level holders and for each session-level one in turn, and an idle one must not hide a deadlock.
func (p *participant) listOtherAdvisoryHolders() (holders []*participant) {
	e, entry := p.engine, p.blocker.entry
	index, route := keys.GetIndex(entry.GetKey()), keys.GetRoute(entry.GetKey())
	// An exclusive owner of the lock's key excludes other holders, or waits for them itself. An exclusive request for a liveness key is a holder's.
	awaitsTransactions := index == keys.AdvisoryLockIndex && entry.GetExclusiveOwner() == nil
	awaitsSession := index >= keys.FirstLivenessIndex && p.blocker.request.Mode == locktable.Shared
	if !awaitsTransactions && !awaitsSession {
		return nil
	}
	sharedHolders := e.findEntry(keys.Join(keys.SharedHoldersIndex, route))
	for owner := range sharedHolders.ListOwners {
		if holder := getParticipant(owner); holder.awaited != nil {
			holders = append(holders, holder)
		}
	}
	if awaitsTransactions || sharedHolders == nil {
		return holders
	}
	// After a deadlock, p waits without the lock's key. An owner that has not pinned it is another waiter.
	e.mu.latchAllShards()
	lockKey := keys.Join(keys.AdvisoryLockIndex, route)
	for owner := range e.findEntry(lockKey).ListOwners {
		holder := getParticipant(owner)
		if !p.isParentOrChildOf(holder) && slices.ContainsFunc(holder.pinnedKeys, func(key []byte) bool { return bytes.Equal(key, lockKey) }) {
			holders = append(holders, holder)
		}
	}
	return holders
}

// isParentOrChildOf is also true for p itself.
func (p *participant) isParentOrChildOf(other *participant) bool {
	return other.owner.Priority == p.owner.Priority && other.id.Coordinator == p.id.Coordinator
}
