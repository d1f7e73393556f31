package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/kv"
	"spate/internal/txn/clockround"
	"spate/internal/txn/wire"
)

// A transaction that only reads outlives the nodes that it has read (I14). See journal/decisions/read-only-snapshots.md.

// lostCallTimeout bounds a lost call together with the wait for the next owner (I12).
const lostCallTimeout = wire.UnavailableTimeout + 300*time.Millisecond

// hasRowLocks is hasLocks without the pinned locks, under which nothing is read.
func (t *Txn) hasRowLocks() bool { return t.hasLocks && t.hasRequestedRowLock }

// isReader reports whether the participants hold nothing but tracked reads and pinned locks.
func (t *Txn) isReader() bool {
	return !t.hasRowLocks() && !t.statistics.HasWrites && t.statistics.UpdatedIndexes == 0
}

func (t *Txn) isFixedReader() bool { return t.round != nil && t.isReader() }

// dropLostReaders removes the participants of a fixed reader whose connections have closed, if their results are confirmed.
func (t *Txn) dropLostReaders() {
	if !t.isFixedReader() {
		return
	}
	for _, r := range slices.Backward(t.remotes) {
		if !r.needsConfirm && !r.hasLocks && r.Conn.Context().Err() != nil {
			t.dropReader(r)
		}
	}
}

func (t *Txn) dropReader(r *remote) {
	t.hasLostReads = t.hasLostReads || r.hasReads
	t.removeRemote(slices.Index(t.remotes, r))
}

// handleLostCall follows a call to r, sent at sentAt, that failed. Its operation may still be running, so the participant
// cannot be used again. If the result is nil, r has been removed and the operation can go to the partition's next owner.
func (t *Txn) handleLostCall(ctx context.Context, r *remote, sentAt time.Time) error {
	err := t.getLossError(r, sentAt)
	if err != wire.ErrNodeLost && t.round != nil && !r.needsConfirm && ctx.Err() == nil {
		t.dropReader(r)
		t.options.LimitOwnerWait(sentAt.Add(lostCallTimeout))
		t.SetOwnerDeadline(t.options.OwnerDeadline)
		return nil
	}
	t.failure = err
	return cmp.Or(context.Cause(ctx), t.failure)
}

// getLossError returns ErrNodeLost for a reader only if the call has used up the wait for a partition (I12).
func (t *Txn) getLossError(r *remote, sentAt time.Time) *kv.RetryError {
	hasTimedOut := time.Since(sentAt) >= wire.UnavailableTimeout-wire.SweepInterval && !t.db.Cluster.GetView().IsFenced(r.Node)
	if t.isReader() && !r.hasLocks && !hasTimedOut {
		// As a conflict, its retries are not limited by the time that the reader has run.
		return &kv.RetryError{Cause: kv.Conflict, Detail: "a node stopped before it confirmed what the transaction had read", WaitStart: sentAt}
	}
	return wire.ErrNodeLost
}

// GetFixedSnapshot implements kv.Txn.
func (t *Txn) GetFixedSnapshot() (kv.FixedSnapshot, bool) {
	if !t.isFixedReader() || t.hasLocks || t.lockEpoch.hasNewLock || t.local.HasTableUses() ||
		t.failure != nil || t.conflict != nil || !t.local.HasLatestCatalog() {
		return kv.FixedSnapshot{}, false
	}
	snapshot := kv.FixedSnapshot{Timestamp: t.snapshot, CatalogHash: t.db.hashCatalog(t.catalog.Committed), IsGlobal: t.isSnapshotGlobal}
	select {
	case <-t.round.VerificationDone:
		snapshot.IsGlobal = t.round.IsVerified
	default:
	}
	return snapshot, true
}

// resumeSnapshot moves a transaction that has read nothing back to snapshot, which can then never advance.
func (t *Txn) resumeSnapshot(snapshot *kv.FixedSnapshot) error {
	db := t.db
	if snapshot.IsImported && snapshot.Timestamp > t.snapshot {
		return kv.ErrUnknownSnapshot
	} else if !snapshot.IsImported && db.hashCatalog(t.catalog.Committed) != snapshot.CatalogHash {
		return wire.ErrSchemaChanged
	}
	db.Clock.Observe(snapshot.Timestamp)
	t.snapshot, t.isSnapshotGlobal, t.hasLostReads = snapshot.Timestamp, snapshot.IsGlobal, true
	t.setRound(clockround.NewEmptyRound(snapshot.IsGlobal))
	return nil
}

type hashedCatalog struct {
	catalog *kv.Catalog
	hash    uint64
}

// hashCatalog has the same result on every node.
func (db *DB) hashCatalog(catalog *kv.Catalog) uint64 {
	hashed := db.lastHashedCatalog.Load()
	if hashed == nil || hashed.catalog != catalog {
		hashed = &hashedCatalog{catalog: catalog}
		for id, data := range catalog.Objects {
			hashed.hash += (2*uint64(id) + 1) * xxhash.Sum64(data)
		}
		db.lastHashedCatalog.Store(hashed)
	}
	return hashed.hash
}
