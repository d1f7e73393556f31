package participant

import (
	"bytes"
	"context"
	"hash/fnv"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/vote"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/rpc"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

// A node whose transactions keep reading one row of another node, such as the parent of a foreign key, leases
// a copy of the columns that they read. The owner then does not become their participant. It holds a read lock
// for the copy, which a writer must revoke (read_lease.go). See spec/copy.pml and journal/decisions/read-copies.md.

const (
	// A row is leased at its copyThreshold-th remote read within copyWindow. A read counts stableReadWeight times
	// if no copy of its index was revoked within stableIndexAge.
	copyThreshold    = 16
	stableReadWeight = 4
	stableIndexAge   = 10 * time.Second
	copyWindow       = time.Second
	// copyRequestInterval is the least time between two requests for one row.
	copyRequestInterval = 100 * time.Millisecond
	readCounterSize     = 2048
	maxCopyCount        = 2048
	maxCopyBytes        = 8 << 10
	// maxCopyKeys is the largest batch that counts towards a copy.
	maxCopyKeys = 4
)

// rowCopy is a leased row. The central mutex guards it.
type rowCopy struct {
	owner   uint64
	key     []byte
	columns row.Mask
	// sharesKeys is wire.ReadLeaseRequest.SharesKeys.
	sharesKeys bool
	// value is nil until the owner has granted the copy. It is the row at every snapshot from validFrom to revokedAt.
	value     []byte
	validFrom hlc.Timestamp
	revokedAt atomic.Uint64
	// grantedAt is this node's clock when the grant arrived.
	grantedAt hlc.Timestamp
	// isUsed says that a transaction read it since the owner last asked.
	isUsed bool
}

// copyUse is a transaction's read of a copy. With locksKeys, the copy stands for the lock of kv.ReferencedRow.
type copyUse struct {
	*rowCopy
	readColumns row.Mask
	position    uint32
	locksKeys   bool
}

// readCounter counts the remote reads of the key with one hash.
type readCounter struct {
	hash               uint64
	start, requestedAt time.Time
	count              int
	columns            row.Mask
	locksKeys          bool
}

// copyTable holds the copies that a node has leased or asked for.
type copyTable struct {
	// byID is keyed by a timestamp of this node. byKey holds the latest granted copy of each key.
	byID     map[uint64]*rowCopy
	byKey    map[string]*rowCopy
	counters [readCounterSize]readCounter
	// revokedAt is indexed by index ID modulo its length.
	revokedAt [64]time.Time
}

func (c *copyTable) getRevocationTime(key []byte) *time.Time {
	return &c.revokedAt[int(keys.GetIndex(key))%len(c.revokedAt)]
}

// ReadCopies fills in the result of op, a GET for node, or returns false. It uses no copy whose owner is in excluded.
func (l *Local) ReadCopies(node uint64, excluded host.NodeSet, op *wire.Request, result *wire.Result) bool {
	e, columns := l.engine, op.GetReadColumns()
	e.mu.LockCentral()
	defer e.mu.Unlock()
	defer host.ExitOnPanic()
	isComplete := true
	for _, key := range op.Keys {
		if held := e.copies.byKey[string(key)]; held == nil || columns&^held.columns != 0 || op.LocksKeys && !held.sharesKeys {
			isComplete = false
			if len(op.Keys) <= maxCopyKeys {
				e.countRemoteRead(node, key, columns, op.LocksKeys)
			}
		} else if held.validFrom > op.Snapshot || excluded.Contains(held.owner) {
			isComplete = false
		}
	}
	if !isComplete {
		return false
	}
	for _, key := range op.Keys {
		held := e.copies.byKey[string(key)]
		result.HasMovedPartition = result.HasMovedPartition || held.grantedAt > l.id.Start
		held.isUsed = true
		result.Values = append(result.Values, held.value)
		if !slices.ContainsFunc(l.copyUses, func(use copyUse) bool {
			return use.rowCopy == held && columns&^use.readColumns == 0 && (use.locksKeys || !op.LocksKeys)
		}) {
			l.copyUses = append(l.copyUses, copyUse{held, columns, op.Position, op.LocksKeys})
		}
	}
	result.DoneCount = uint32(len(op.Keys))
	e.Statistics.CopyReads.Add(uint64(len(op.Keys)))
	return true
}

func (e *Engine) countRemoteRead(owner uint64, key []byte, columns row.Mask, locksKeys bool) {
	hasher := fnv.New64a()
	_, _ = hasher.Write(key) // cannot fail
	hash, now := hasher.Sum64(), time.Now()
	counter := &e.copies.counters[hash%readCounterSize]
	weight := 1
	if now.Sub(*e.copies.getRevocationTime(key)) > stableIndexAge {
		weight = stableReadWeight
	}
	if now.Sub(counter.start) > copyWindow || counter.hash != hash && counter.count <= weight {
		*counter = readCounter{hash: hash, start: now}
	} else if counter.hash != hash {
		counter.count -= weight // the key with most reads keeps the counter
		return
	}
	counter.columns |= columns
	counter.locksKeys = counter.locksKeys || locksKeys
	counter.count += weight
	if counter.count < copyThreshold || now.Sub(counter.requestedAt) < copyRequestInterval || len(e.copies.byID) >= maxCopyCount {
		return
	}
	counter.start = now
	counter.requestedAt = now
	counter.count = copyThreshold / 2
	// It is registered first, because its revocation can arrive before the grant.
	id, pending := e.Clock.Now(), &rowCopy{owner: owner, key: bytes.Clone(key), columns: counter.columns, sharesKeys: counter.locksKeys}
	if held := e.copies.byKey[string(key)]; held != nil {
		pending.columns |= held.columns
		pending.sharesKeys = pending.sharesKeys || held.sharesKeys
	}
	e.copies.byID[id] = pending
	go e.requestCopy(id, pending)
}

func (e *Engine) requestCopy(id uint64, pending *rowCopy) {
	ctx, cancel := context.WithTimeout(e.Context, wire.UnavailableTimeout)
	defer cancel()
	grant := &wire.Grant{}
	conn, err := e.ConnectToNode(ctx, pending.owner)
	if err == nil {
		err = conn.Call(ctx, wire.MethodReadLease, &wire.ReadLeaseRequest{
			Holder: e.Node, CopyId: id, Key: pending.key, Columns: pending.columns, SharesKeys: pending.sharesKeys,
		}, grant)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if err != nil || !grant.IsGranted || pending.revokedAt.Load() != 0 {
		delete(e.copies.byID, id)
		return
	}
	e.Clock.Observe(grant.ValidFrom)
	pending.value = append([]byte{}, grant.Value...)
	pending.validFrom = grant.ValidFrom
	pending.grantedAt = e.Clock.Now()
	e.copies.byKey[string(pending.key)] = pending
}

func (p *participant) usesCopy(matches func(*rowCopy) bool) bool {
	return p.local != nil && slices.ContainsFunc(p.local.copyUses, func(use copyUse) bool { return matches(use.rowCopy) })
}

// validateCopies is validate for the copies that the transaction read.
func (p *participant) validateCopies(through hlc.Timestamp, result *wire.Result) {
	if p.usesCopy(func(held *rowCopy) bool {
		revokedAt := held.revokedAt.Load()
		return revokedAt != 0 && revokedAt < through
	}) {
		failOperation(result, wire.ErrConflict)
	}
}

// handleRevocation replies with a timestamp above the commit and the snapshot of every user of the copies.
func (e *Engine) handleRevocation(call rpc.Request, revocation *vote.Revocation) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if held := e.copies.byID[revocation.CopyId]; held != nil && revocation.IsIfUnused {
		isHeld := func(other *rowCopy) bool { return other == held }
		if held.isUsed || slices.ContainsFunc(e.listActive(), func(p *participant) bool { return p.usesCopy(isHeld) }) {
			held.isUsed = false
			call.Reply(&vote.Revoked{})
			return
		}
	}
	now := e.Clock.Now()
	maps.DeleteFunc(e.copies.byID, func(id uint64, held *rowCopy) bool {
		if held.owner != revocation.Owner || revocation.CopyId != 0 && id != revocation.CopyId {
			return false
		}
		if !revocation.IsIfUnused {
			*e.copies.getRevocationTime(held.key) = time.Now()
		}
		held.revokedAt.Store(now)
		if e.copies.byKey[string(held.key)] == held {
			delete(e.copies.byKey, string(held.key))
		}
		return true
	})
	// This includes copies that an earlier revocation, whose reply was lost, has removed.
	isRevoked := func(held *rowCopy) bool { return held.owner == revocation.Owner && held.revokedAt.Load() != 0 }
	missingCount := 1
	countUser := func() {
		missingCount--
		if missingCount == 0 {
			call.Reply(&vote.Revoked{Timestamp: e.Clock.Now()})
		}
	}
	for _, p := range e.listActive() {
		if p.isPrepared() && p.usesCopy(isRevoked) {
			missingCount++
			p.outcomeCallbacks = append(p.outcomeCallbacks, countUser)
		}
	}
	countUser()
}

// ReplaceCopies stops validating each read of a revoked copy once trackAtOwner has succeeded for it. includesLocks adds the
// other copies that stand for a lock.
func (l *Local) ReplaceCopies(includesLocks bool, trackAtOwner func(key []byte, columns row.Mask, position uint32, locksKeys bool) error) error {
	for {
		index := slices.IndexFunc(l.copyUses, func(use copyUse) bool { return use.revokedAt.Load() != 0 || includesLocks && use.locksKeys })
		if index < 0 {
			return nil
		}
		use := l.copyUses[index]
		if err := trackAtOwner(use.key, use.readColumns, use.position, use.locksKeys); err != nil {
			return err
		}
		l.removeCopyUses(func(other copyUse) bool { return other == use })
	}
}

// HasReadCopies reports whether l validates a read of a copy.
func (l *Local) HasReadCopies() bool { return len(l.copyUses) > 0 }

// DropCopyReadsSince stops validating the reads of copies made since savepoint.
func (l *Local) DropCopyReadsSince(savepoint uint32) {
	l.removeCopyUses(func(use copyUse) bool { return use.position >= savepoint })
}

// UnlockCopiesSince leaves the reads of copies made since savepoint to validation alone.
func (l *Local) UnlockCopiesSince(savepoint uint32) {
	for index, use := range l.copyUses {
		if use.locksKeys && use.position >= savepoint {
			l.engine.runLocked(func() { l.copyUses[index].locksKeys = false })
		}
	}
}

func (l *Local) removeCopyUses(matches func(copyUse) bool) {
	l.engine.runLocked(func() { l.copyUses = slices.DeleteFunc(l.copyUses, matches) })
}
