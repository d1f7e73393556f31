package txn

import (
	"context"
	"maps"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/rpc"
	"spate/internal/txn/locktable"
)

const (
	// minStableAge is how long the columns must have been unchanged to be lent. It keeps copies from delaying the
	// writers of a row that changes all the time.
	minStableAge = hlc.Timestamp(200 * time.Millisecond)
	// loanCheckInterval is how often the owner asks whether a copy is still in use.
	loanCheckInterval = 5 * time.Second
	maxLoanCount      = 4096
)

// loan is the owner's record of a copy. Its participant, whose ID names the holder and the copy, has a read lock
// and is in state Leased: nothing but the holder's consent or recovery ends it.
type loan struct {
	// revoke ends the wait between two checks.
	revoke context.CancelFunc
}

// loanTable counts the loans of a node by holder. The log lists the holders, so that recovery can revoke their copies.
type loanTable struct {
	countByHolder map[uint64]int
	count         int
	lastRecord    hlc.Timestamp
}

func (e *Engine) logCopyHolders() hlc.Timestamp {
	holders := slices.Sorted(maps.Keys(e.loans.countByHolder))
	e.loans.lastRecord = e.appendRecord(&nodestate.Record{Kind: nodestate.Record_COPY_HOLDERS, CopyHolders: holders})
	return e.loans.lastRecord
}

// getLoanWatermark keeps a failed holder in the cluster state until this node's recovery could do without its floor.
func (e *Engine) getLoanWatermark() hlc.Timestamp {
	if durable := e.Log.GetDurableClock(); e.loans.count > 0 || e.loans.lastRecord > durable {
		return durable + wal.LeaseDuration
	}
	return hlc.Max
}

func (e *Engine) handleBorrow(call rpc.Request, borrow *Borrow) {
	if len(borrow.Key) < keys.PrefixLength || borrow.CopyId == 0 {
		call.Fail(errInvalidOperation)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	p := &participant{engine: e, id: vote.TransactionID{Coordinator: borrow.Holder, Start: borrow.CopyId}, snapshot: hlc.Max}
	grant := p.readForLoan(borrow.Key, borrow.Columns|row.Existence)
	if !grant.IsGranted {
		call.Reply(grant)
		return
	}
	ctx, revoke := context.WithCancel(e.ctx)
	p.loan = &loan{revoke}
	e.centralActive.add(p)
	p.owner.Transaction = p
	p.grantLock(p.shard.locks.Find(borrow.Key), borrow.Key, newLoanRequest(borrow.Columns|row.Existence))
	e.locks.Lease(&p.owner)
	e.loans.countByHolder[borrow.Holder]++
	e.loans.count++
	e.replyWhenDurable(call, wal.Barrier{Stamp: e.logCopyHolders()}, grant)
	go p.runLoan(ctx)
}

func newLoanRequest(columns row.Mask) locktable.Request {
	return locktable.Request{Mode: locktable.Shared, Columns: columns, Origin: locktable.Explicit}
}

// readForLoan never waits. It refuses a row that is cold, absent, large, leaving, locked or recently changed.
func (p *participant) readForLoan(key []byte, columns row.Mask) *Grant {
	e := p.engine
	defer p.finishOperation(&Result{})
	owned := p.locate(keys.GetRoute(key))
	p.enterShard(owned)
	entry := p.shard.locks.Find(key)
	if owned == nil || e.loans.count >= maxLoanCount || p.mustYieldToRelease(key) || !p.findSpilledLock(key).isZero() ||
		entry.GetExclusiveOwner() != nil || entry.IsBlocked(&p.owner, newLoanRequest(columns)) {
		return &Grant{}
	}
	stableSince := max(e.Clock.Now(), minStableAge) - minStableAge
	hasChanged, ok := owned.HasChanged(p.startRead(columns), keys.Span{Start: key}, max(stableSince, owned.OldestSnapshot()), hlc.Max)
	if hasChanged || !ok {
		return &Grant{}
	}
	value, ok := owned.Get(p.startRead(columns), key)
	if !ok || value == nil || len(value) > maxCopyBytes {
		return &Grant{}
	}
	return &Grant{IsGranted: true, Value: value, ValidFrom: max(p.read.NewestCommit, owned.OldestSnapshot())}
}

// revokeLoans starts to revoke every loan of the key that p has locked, if p, which may be nil, is a loan.
func (p *participant) revokeLoans(columns row.Mask) {
	if p == nil || p.loan == nil || p.hasEnded() {
		return
	}
	lock := p.owner.ListLocks()[0]
	p.engine.locks.VisitReaders(nil, lock.GetEntry(), lock.GetKey(), &locktable.Write{Columns: columns}, false, func(reader *locktable.Owner) bool {
		if reader.GetState() == locktable.Leased {
			getParticipant(reader).loan.revoke()
		}
		return true
	})
}

// runLoan ends the loan once it is revoked, which cancels ctx, or unused.
func (p *participant) runLoan(ctx context.Context) {
	e, holder := p.engine, p.id.Coordinator
	defer p.loan.revoke()
	for e.ctx.Err() == nil {
		revocation := &vote.Revocation{Owner: e.Node, CopyId: p.id.Start, IsIfUnused: ctxtime.Sleep(ctx, loanCheckInterval)}
		timestamp, err := e.revokeCopy(holder, revocation)
		e.mu.Lock()
		if timestamp != 0 {
			e.Clock.Observe(timestamp)
			e.Statistics.CopyRevocations.Add(1)
			e.loans.count--
			e.loans.countByHolder[holder]--
			if e.loans.countByHolder[holder] == 0 {
				delete(e.loans.countByHolder, holder)
				e.logCopyHolders()
			}
			p.end(nil)
			e.mu.Unlock()
			return
		}
		if revocation.IsIfUnused && e.Log.GetDurableClock()+wal.LeaseDuration < e.Clock.Now() {
			e.logCopyHolders() // an idle node would hold back getLoanWatermark
		}
		e.mu.Unlock()
		if err != nil {
			ctxtime.Sleep(e.ctx, 5*rerouteDelay)
		}
	}
}

// revokeCopy returns a timestamp above every use of the copy, or 0 if the holder still has it or may have.
func (e *Engine) revokeCopy(holder uint64, revocation *vote.Revocation) (hlc.Timestamp, error) {
	view := e.Cluster.GetView()
	if node := view.GetNode(holder); node.GetState() == cluster.NodeState_RECOVERED || node == nil && holder < view.NextNodeId {
		// A node is removed only once every clock has passed its final checkpoint.
		return max(node.GetCheckpoint().GetTimestamp(), 1), nil
	}
	return vote.Revoke(e.ctx, e.Pool, view.GetNode(holder), revocation)
}
