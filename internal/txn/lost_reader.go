package txn

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/kv"
)

// A transaction that only reads outlives the nodes that it has read (I14). See journal/read-only-snapshots.md.

// lostCallTimeout bounds a lost call together with the wait for the next owner (I12).
const lostCallTimeout = unavailableTimeout + 300*time.Millisecond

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
		if !r.needsConfirm && !r.hasLocks && r.conn.Context().Err() != nil {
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
	if err != errNodeLost && t.round != nil && !r.needsConfirm && ctx.Err() == nil {
		t.dropReader(r)
		t.options.LimitOwnerWait(sentAt.Add(lostCallTimeout))
		t.SetOwnerDeadline(t.options.OwnerDeadline)
		return nil
	}
	t.failure = err
	return cmp.Or(context.Cause(ctx), t.failure)
}

// getLossError returns errNodeLost for a reader only if the call has used up the wait for a partition (I12).
func (t *Txn) getLossError(r *remote, sentAt time.Time) *kv.RetryError {
	hasTimedOut := time.Since(sentAt) >= unavailableTimeout-sweepInterval && !t.engine.Cluster.GetView().IsFenced(r.node)
	if t.isReader() && !r.hasLocks && !hasTimedOut {
		// As a conflict, its retries are not limited by the time that the reader has run.
		return &kv.RetryError{Cause: kv.Conflict, Detail: "a node stopped before it confirmed what the transaction had read", WaitStart: sentAt}
	}
	return errNodeLost
}

// GetFixedSnapshot implements kv.Txn.
func (t *Txn) GetFixedSnapshot() (kv.FixedSnapshot, bool) {
	if !t.isFixedReader() || t.hasLocks || t.lockEpoch.hasNewLock || t.failure != nil || t.conflict != nil || t.engine.catalogUnchangedSince.Load() > t.catalog.stamp {
		return kv.FixedSnapshot{}, false
	}
	snapshot := kv.FixedSnapshot{Timestamp: t.snapshot, CatalogHash: t.engine.hashCatalog(t.catalog.committed), IsGlobal: t.isSnapshotGlobal}
	select {
	case <-t.round.verificationDone:
		snapshot.IsGlobal = t.round.isVerified
	default:
	}
	return snapshot, true
}

// resumeSnapshot moves a transaction that has read nothing back to snapshot, which can then never advance.
func (t *Txn) resumeSnapshot(snapshot *kv.FixedSnapshot) error {
	e := t.engine
	if e.hashCatalog(t.catalog.committed) != snapshot.CatalogHash {
		return errSchemaChanged
	}
	e.Clock.Observe(snapshot.Timestamp)
	e.mu.LockCentral()
	defer e.mu.Unlock()
	t.round, t.isSnapshotGlobal, t.hasLostReads = newEmptyClockRound(snapshot.IsGlobal), snapshot.IsGlobal, true
	t.snapshot, t.local.snapshot = snapshot.Timestamp, snapshot.Timestamp
	return nil
}

type hashedCatalog struct {
	catalog *kv.Catalog
	hash    uint64
}

// hashCatalog has the same result on every node.
func (e *Engine) hashCatalog(catalog *kv.Catalog) uint64 {
	hashed := e.lastHashedCatalog.Load()
	if hashed == nil || hashed.catalog != catalog {
		hashed = &hashedCatalog{catalog: catalog}
		for id, data := range catalog.Objects {
			hashed.hash += (2*uint64(id) + 1) * xxhash.Sum64(data)
		}
		e.lastHashedCatalog.Store(hashed)
	}
	return hashed.hash
}
