package coordinator

import (
	"context"
	"errors"
	sync "sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/txn/host"
	"spate/internal/txn/participant"
	"spate/internal/txn/wire"
)

// A live coordinator acknowledges a schema change only after every other node has applied it or is fenced, or it has stored the outcome.
// Until then a live node on which the change is undecided may go on starting transactions with the previous catalog (I10). See
// spec/catalog_outcome.pml.

// storedOutcomeName is the object with the Outcome of the latest schema change that a node was slow to apply.
const storedOutcomeName = "cluster/schema-outcome"

// verifyUnacknowledged follows a readCatalog that has left out an undecided schema change of coordinator. Unless later
// reads of storage prove that change unacknowledged, it reads the catalog again.
func (t *Txn) verifyUnacknowledged(ctx context.Context, coordinator uint64) error {
	db := t.db
	view, err := db.Cluster.Refresh(ctx)
	if err == nil {
		err = db.storedOutcomeRead.Run(ctx, func() error { return db.applyStoredOutcome(ctx) })
	}
	if err == nil && !host.IsRecovered(view, coordinator) && !view.IsFenced(db.Node) && db.storedCommit.Load() <= t.catalog.Stamp {
		return nil
	}
	t.schemaChanges.needsOutcome = true
	return t.refreshCatalog(ctx)
}

// applyStoredOutcome sets db.storedCommit, and commits the stored schema change if it is undecided on this node.
func (db *DB) applyStoredOutcome(ctx context.Context) error {
	outcome := &wire.Outcome{}
	if err := cluster.ReadObject(ctx, db.Store, storedOutcomeName, outcome); errors.Is(err, objstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	db.storedCommit.Store(outcome.CommitTimestamp)
	db.participants.ApplyCatalogOutcome(outcome)
	return nil
}

// storeOutcome never lowers the stored commit timestamp, so a late write cannot hide a later change.
func (db *DB) storeOutcome(ctx context.Context, outcome *wire.Outcome) error {
	stored := &wire.Outcome{}
	return cluster.UpdateObject(ctx, db.Store, storedOutcomeName, stored, outcome, func() bool { return stored.CommitTimestamp >= outcome.CommitTimestamp })
}

// IsDeliveringOutcome reports whether the request with requestID has a schema change that must not be acknowledged yet.
func (db *DB) IsDeliveringOutcome(requestID []byte) bool {
	_, exists := db.undeliveredRequests.Load(string(requestID))
	return exists
}

// completeSchemaChange returns a function that calls done with the result of the commit of t, once that may be acknowledged.
func (t *Txn) completeSchemaChange(done func(error)) func(error) {
	db, requestID, remotes := t.db, t.schemaChanges.requestID, t.remotes
	commit, _ := t.local.GetOutcome()
	outcome := &wire.Outcome{Coordinator: db.Node, Start: t.local.GetID().Start, CommitTimestamp: commit}
	return func(failure error) {
		if failure != nil {
			db.undeliveredRequests.Delete(requestID)
			done(failure)
			return
		}
		timer := time.AfterFunc(participant.VoteTimeout, func() { done(kv.ErrVoteTimeout) })
		go func() {
			db.publishOutcome(remotes, outcome)
			if db.Context.Err() != nil {
				failure = kv.ErrInDoubt
			} else {
				db.undeliveredRequests.Delete(requestID)
			}
			if timer.Stop() {
				done(failure)
			}
		}()
	}
}

// publishOutcome returns once outcome is in storage or deliverOutcome has returned for each of remotes.
func (db *DB) publishOutcome(remotes []*remote, outcome *wire.Outcome) {
	ctx, finish := context.WithCancel(db.Context)
	defer finish()
	var deliveries sync.WaitGroup
	for _, r := range remotes {
		deliveries.Go(func() { db.deliverOutcome(r.Node, outcome) })
	}
	go func() {
		deliveries.Wait()
		finish()
	}()
	for ctxtime.Sleep(ctx, wire.ReleaseTimeout) {
		if db.storeOutcome(ctx, outcome) == nil {
			return
		}
	}
}

// deliverOutcome returns once node has applied outcome or is fenced, or the engine has stopped.
func (db *DB) deliverOutcome(node uint64, outcome *wire.Outcome) {
	for !db.Cluster.GetView().IsFenced(node) {
		ctx, cancel := context.WithTimeout(db.Context, wire.UnavailableTimeout)
		conn, err := db.ConnectToNode(ctx, node)
		if err == nil {
			err = conn.Call(ctx, wire.MethodOutcome, outcome, nil)
		}
		cancel()
		if err == nil || !ctxtime.Sleep(db.Context, wire.SweepInterval) {
			return
		}
	}
}
