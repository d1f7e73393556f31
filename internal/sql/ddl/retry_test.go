package ddl_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

// deadlockingDB fails the first attemptLimit transactions that scan, and records when.
type deadlockingDB struct {
	kv.DB
	attemptLimit int
	attemptTimes []time.Time
}

type deadlockingTxn struct {
	kv.Txn
	db *deadlockingDB
}

func (db *deadlockingDB) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	txn, err := db.DB.Begin(ctx, options)
	return deadlockingTxn{txn, db}, err
}

func (t deadlockingTxn) Scan(ctx context.Context, request *kv.ScanRequest, entries []kv.Entry) ([]kv.Entry, error) {
	if db := t.db; len(db.attemptTimes) < db.attemptLimit {
		db.attemptTimes = append(db.attemptTimes, time.Now())
		return nil, &kv.RetryError{Cause: kv.Deadlock}
	}
	return t.Txn.Scan(ctx, request, entries)
}

func TestOnlineIndexBuildPausesAfterDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := kvtest.New()
		db := &deadlockingDB{DB: stored, attemptLimit: 5}
		session := newSpateSession(stored, sql.NewEngine(db, sql.Options{}))
		session.mustRun(t, "CREATE TABLE t (id int PRIMARY KEY, code int)", "CREATE INDEX CONCURRENTLY ON t (code)")
		require.Len(t, db.attemptTimes, db.attemptLimit)
		for index, later := range db.attemptTimes[1:] {
			require.Positive(t, later.Sub(db.attemptTimes[index]))
		}
	})
}
