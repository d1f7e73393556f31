package query

import (
	"errors"
	"math/rand/v2"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/sql/ddl"
)

// RunTransaction implements ddl.Transactions. It pauses before a retry: a deadlock victim that took its range lock
// again before the waiting writer had run would repeat the deadlock without end.
func (r *Runtime) RunTransaction(step func(host ddl.Host) (resumeToken []byte, err error)) error {
	const maxRetryDelay = 64 * time.Millisecond
	// A deadlock through a session-level lock recurs in every attempt.
	const maxDeadlockCount = 8
	options, deadlockCount := kv.Options{Priority: r.Txn.GetPriority(), HolderAttempt: 1, IsInternal: true}, 0
	lockTimeout := r.session.Locks.Timeout
	var firstDeadlockAt time.Time
	for delay := time.Millisecond; ; delay = min(2*delay, maxRetryDelay) {
		txn, err := r.engine.db.Begin(r.Context, options)
		if err != nil {
			return err
		}
		r.engine.db.DeclareChild(txn)
		txn.SetLockTimeout(lockTimeout)
		options.LockReads = true
		err = r.commitStep(txn, step)
		retry, isRetryable := errors.AsType[*kv.RetryError](err)
		if isRetryable && retry.Cause == kv.Deadlock && len(r.session.Locks.Held) > 0 {
			deadlockCount++
		}
		if !isRetryable || deadlockCount == maxDeadlockCount {
			return err
		}
		switch {
		case retry.Reason == kv.CatalogHeld:
			options.HolderAttempt++
		case retry.Cause != kv.Deadlock:
		case firstDeadlockAt.IsZero():
			firstDeadlockAt = time.Now()
		case lockTimeout > 0 && time.Since(firstDeadlockAt) >= lockTimeout: // A backfill waits for a unique key through retries.
			return kv.ErrLockUnavailable
		}
		if !ctxtime.Sleep(r.Context, delay+rand.N(delay)) {
			return r.Context.Err()
		}
	}
}

func (r *Runtime) commitStep(txn kv.Txn, step func(host ddl.Host) (resumeToken []byte, err error)) error {
	defer txn.Rollback()
	inner := r.engine.acquireRuntime(r.Context, txn, r.session)
	defer r.engine.releaseRuntime(inner)
	resumeToken, err := step(inner)
	if err != nil {
		return err
	}
	if r.request.CommitProgress != nil {
		return r.request.CommitProgress(txn, resumeToken)
	}
	return txn.Commit(r.Context, kv.RequestRecord{})
}

// StartTransaction implements ddl.Transactions.
func (r *Runtime) StartTransaction(step func(host ddl.Host) error) (waitForCommit func() error) {
	result := make(chan error, 1)
	txn, err := r.engine.db.Begin(r.Context, kv.Options{IsInternal: true})
	if err == nil {
		err = r.startCommit(txn, step)
	}
	if errors.Is(err, kv.ErrDeferred) {
		txn.NotifyDeferred(func(err error) { result <- err })
	} else {
		result <- err
	}
	return func() error { return <-result }
}

// GuardSpace implements ddl.Transactions.
func (r *Runtime) GuardSpace() (waitForSpace func(writtenBytes int64) error) {
	if r.engine.GuardSpace == nil {
		return func(int64) error { return nil }
	}
	wait := r.engine.GuardSpace()
	return func(writtenBytes int64) error { return wait(r.Context, writtenBytes) }
}

func (r *Runtime) startCommit(txn kv.Txn, step func(host ddl.Host) error) error {
	defer txn.Rollback()
	txn.SetLockTimeout(r.session.Locks.Timeout)
	inner := r.engine.acquireRuntime(r.Context, txn, r.session)
	defer r.engine.releaseRuntime(inner)
	if err := step(inner); err != nil {
		return err
	}
	txn.AllowDeferral(true)
	return txn.Commit(r.Context, kv.RequestRecord{})
}
