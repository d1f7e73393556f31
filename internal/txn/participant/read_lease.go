package participant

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
	"spate/internal/txn/wire"
)

const (
	// minStableAge is how long the columns must have been unchanged to be leased. It keeps copies from delaying the
	// writers of a row that changes all the time.
	minStableAge = hlc.Timestamp(200 * time.Millisecond)
	// readLeaseCheckInterval is how often the owner asks whether a copy is still in use.
	readLeaseCheckInterval = 5 * time.Second
	maxReadLeaseCount      = 4096
)

// readLease is the owner's record of a copy. Its participant, whose ID names the holder and the copy, has a read lock
// and is in state Leased: nothing but the holder's consent or recovery ends it.
type readLease struct {
	// revoke ends the wait between two checks.
	revoke context.CancelFunc
	// sharesKeys is wire.ReadLeaseRequest.SharesKeys. isAwaited is set by revokeKeyLeases.
	sharesKeys, isAwaited bool
}

// readLeaseTable counts the read leases of a node by holder. The log lists the holders, so that recovery can revoke their copies.
type readLeaseTable struct {
	countByHolder map[uint64]int
	count         int
	lastRecord    hlc.Timestamp
}

func (e *Engine) logCopyHolders() hlc.Timestamp {
	holders := slices.Sorted(maps.Keys(e.readLeases.countByHolder))
	e.readLeases.lastRecord = e.appendRecord(&nodestate.Record{Kind: nodestate.Record_COPY_HOLDERS, CopyHolders: holders})
	return e.readLeases.lastRecord
}

// getReadLeaseWatermark keeps a failed holder in the cluster state until this node's recovery could do without its floor.
func (e *Engine) getReadLeaseWatermark() hlc.Timestamp {
	if durable := e.Log.GetDurableClock(); e.readLeases.count > 0 || e.readLeases.lastRecord > durable {
		return durable + wal.LeaseDuration
	}
	return hlc.Max
}

func (e *Engine) handleReadLeaseRequest(call rpc.Request, leaseRequest *wire.ReadLeaseRequest) {
	if len(leaseRequest.Key) < keys.PrefixLength || leaseRequest.CopyId == 0 {
		call.Fail(wire.ErrInvalidOperation)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	p := &participant{engine: e, id: vote.TransactionID{Coordinator: leaseRequest.Holder, Start: leaseRequest.CopyId}, snapshot: hlc.Max}
	grant := p.readForReadLease(leaseRequest.Key, leaseRequest.Columns|row.Existence)
	if !grant.IsGranted {
		call.Reply(grant)
		return
	}
	ctx, revoke := context.WithCancel(e.Context)
	p.readLease = &readLease{revoke: revoke, sharesKeys: leaseRequest.SharesKeys}
	e.centralActive.add(p)
	p.owner.Transaction, p.owner.IsInternal = p, true
	p.grantLock(p.shard.locks.Find(leaseRequest.Key), leaseRequest.Key, newReadLeaseRequest(leaseRequest.Columns|row.Existence))
	e.locks.Lease(&p.owner)
	e.readLeases.countByHolder[leaseRequest.Holder]++
	e.readLeases.count++
	e.replyWhenDurable(call, wal.Barrier{Stamp: e.logCopyHolders()}, grant)
	go p.runReadLease(ctx)
}

func newReadLeaseRequest(columns row.Mask) locktable.Request {
	return locktable.Request{Mode: locktable.Shared, Columns: columns, Origin: locktable.Explicit}
}

// readForReadLease never waits. It refuses a row that is cold, absent, large, leaving, locked or recently changed.
func (p *participant) readForReadLease(key []byte, columns row.Mask) *wire.Grant {
	e := p.engine
	defer p.finishOperation(&wire.Result{})
	owned := p.findPartition(keys.GetRoute(key))
	p.enterShard(owned)
	entry := p.shard.locks.Find(key)
	if owned == nil || e.readLeases.count >= maxReadLeaseCount || p.mustYieldToRelease(key) || !p.findSpilledLock(key).isZero() ||
		entry.GetExclusiveOwner() != nil || entry.IsBlocked(&p.owner, newReadLeaseRequest(columns)) || entry.HasWaitingKeyExcluder() || hasAwaitedKeyLease(entry) {
		return &wire.Grant{}
	}
	stableSince := max(e.Clock.Now(), minStableAge) - minStableAge
	hasChanged, ok := owned.HasChanged(p.startRead(columns), keys.Span{Start: key}, max(stableSince, owned.OldestSnapshot()), hlc.Max)
	if hasChanged || !ok {
		return &wire.Grant{}
	}
	value, ok := owned.Get(p.startRead(columns), key)
	if !ok || value == nil || len(value) > maxCopyBytes {
		return &wire.Grant{}
	}
	return &wire.Grant{IsGranted: true, Value: value, ValidFrom: max(p.read.NewestCommit, owned.OldestSnapshot())}
}

// revokeReadLeases starts to revoke every read lease of the key that p has locked, if p, which may be nil, is a read lease.
func (p *participant) revokeReadLeases(columns row.Mask) {
	if p == nil || p.readLease == nil || p.hasEnded() {
		return
	}
	lock := p.owner.ListLocks()[0]
	p.engine.locks.VisitReaders(nil, lock.GetEntry(), lock.GetKey(), &locktable.Write{Columns: columns}, false, func(reader *locktable.Owner) bool {
		if reader.GetState() == locktable.Leased {
			getParticipant(reader).readLease.revoke()
		}
		return true
	})
}

// runReadLease ends the read lease once it is revoked, which cancels ctx, or unused.
func (p *participant) runReadLease(ctx context.Context) {
	e, holder := p.engine, p.id.Coordinator
	defer p.readLease.revoke()
	for e.Context.Err() == nil {
		revocation := &vote.Revocation{Owner: e.Node, CopyId: p.id.Start, IsIfUnused: ctxtime.Sleep(ctx, readLeaseCheckInterval)}
		timestamp, err := e.revokeCopy(holder, revocation)
		e.mu.Lock()
		if timestamp != 0 {
			e.Clock.Observe(timestamp)
			e.Statistics.CopyRevocations.Add(1)
			e.readLeases.count--
			e.readLeases.countByHolder[holder]--
			if e.readLeases.countByHolder[holder] == 0 {
				delete(e.readLeases.countByHolder, holder)
				e.logCopyHolders()
			}
			p.end(nil)
			e.mu.Unlock()
			return
		}
		if revocation.IsIfUnused && e.Log.GetDurableClock()+wal.LeaseDuration < e.Clock.Now() {
			e.logCopyHolders() // an idle node would hold back getReadLeaseWatermark
		}
		e.mu.Unlock()
		if err != nil {
			ctxtime.Sleep(e.Context, 5*wire.RerouteDelay)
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
	return vote.Revoke(e.Context, e.Pool, view.GetNode(holder), revocation)
}
