package notify

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"spate/internal/base/collect"
	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/sqlerr"
)

const (
	// ringSize is the number of retained batches. It is part of the stored format.
	ringSize = 1024
	// A batch ends at either bound.
	maxBatchBytes = 256 << 10
	maxBatchRows  = 4096
	// maxReplyBatches bounds the result of AwaitBatches.
	maxReplyBatches = 8

	pollInterval = 5 * time.Millisecond
	pollTimeout  = time.Second
	// cleanupDelay is the time after which the node of a notifying transaction dispatches, in case no proxy does.
	cleanupDelay = time.Second
	// maxBacklogDuration is the age of the oldest row of a full outbox from which notifications are refused.
	maxBacklogDuration = 10 * time.Second
)

// ErrLost reports that a batch has been overwritten.
var ErrLost = errors.New("the batch of notifications is no longer retained")

// Queue is one node's access to the outbox and the ring. It is safe for concurrent use.
type Queue struct {
	db kv.DB
	// background ends the cleanup. If it is nil, there is none.
	background       context.Context
	isCleanupPending atomic.Bool
	// overdueAt is the time of the latest listing, if that has exceeded maxBacklogDuration, and otherwise nil. Another node may empty
	// the outbox, so it counts only for cleanupDelay.
	overdueAt atomic.Pointer[time.Time]
	// semaphore admits one dispatch, and guards latest.
	semaphore chan struct{}
	latest    batch
}

type batch struct {
	position int64
	contents []byte
}

// NewQueue returns a queue that empties the outbox until background, which may be nil, ends.
func NewQueue(background context.Context, db kv.DB) *Queue {
	return &Queue{db: db, background: background, semaphore: make(chan struct{}, 1)}
}

// Publish makes pending part of txn, which is about to commit.
func (q *Queue) Publish(ctx context.Context, txn kv.Txn, pending *Pending) error {
	if len(pending.entries) == 0 {
		return nil
	}
	q.scheduleCleanup()
	if overdueAt := q.overdueAt.Load(); overdueAt != nil && time.Since(*overdueAt) <= cleanupDelay {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "too many notifications in the NOTIFY queue").
			WithDetail("Notifications arrive faster than they are delivered, and the oldest has waited for %v.", maxBacklogDuration)
	}
	return pending.writeToOutbox(ctx, txn)
}

func (q *Queue) scheduleCleanup() {
	if q.background == nil || q.isCleanupPending.Swap(true) {
		return
	}
	go func() {
		if !ctxtime.Sleep(q.background, cleanupDelay) {
			return
		}
		q.isCleanupPending.Store(false)
		if err := q.flushOutbox(q.background); err != nil {
			q.scheduleCleanup()
		}
	}()
}

// FindEnd returns the position of the first batch that holds no notification acknowledged before the call.
func (q *Queue) FindEnd(ctx context.Context) (position int64, _ error) {
	if err := q.flushOutbox(ctx); err != nil {
		return 0, err
	}
	txn, err := q.db.Begin(ctx, kv.Options{IsInternal: true})
	if err != nil {
		return 0, err
	}
	defer txn.Rollback()
	head, err := txn.Get(ctx, getKey(headKind), kv.ReadOptions{})
	if err == nil {
		err = txn.Commit(ctx, kv.RequestRecord{})
	}
	return row.FindField(head, positionColumn).Integer, err
}

// flushOutbox dispatches until no row is left that was committed before the call.
func (q *Queue) flushOutbox(ctx context.Context) (err error) {
	var end []byte
	for isComplete := false; err == nil && !isComplete; {
		err = q.runExclusively(ctx, func() error {
			listed, err := q.listOutbox(ctx)
			if end == nil {
				end = listed.end
			}
			if isComplete = !listed.isFull || bytes.Compare(listed.rowKeys[0], end) > 0; err != nil {
				return err
			}
			return q.dispatchRows(ctx, listed.rowKeys)
		})
	}
	return err
}

func (q *Queue) runExclusively(ctx context.Context, run func() error) error {
	select {
	case q.semaphore <- struct{}{}:
		defer func() { <-q.semaphore }()
		return run()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// AwaitBatches returns consecutive batches from position on, or none after pollTimeout.
func (q *Queue) AwaitBatches(ctx context.Context, position int64) (batches [][]byte, err error) {
	for deadline := time.Now().Add(pollTimeout); ; {
		err = q.runExclusively(ctx, func() (err error) {
			if !q.isLatest(position) {
				if batches, err = q.readRing(ctx, position); err != nil || batches != nil {
					return err
				}
				var listed outboxListing
				if listed, err = q.listOutbox(ctx); err == nil {
					err = q.dispatchRows(ctx, listed.rowKeys)
				}
			}
			if q.isLatest(position) {
				batches = [][]byte{q.latest.contents}
			}
			return err
		})
		if err != nil || batches != nil || time.Now().After(deadline) || !ctxtime.Sleep(ctx, pollInterval) {
			return batches, err
		}
	}
}

func (q *Queue) isLatest(position int64) bool {
	return q.latest.contents != nil && q.latest.position == position
}

// readRing confirms only a result that is not empty, so that a poll writes nothing to storage.
func (q *Queue) readRing(ctx context.Context, position int64) (batches [][]byte, _ error) {
	txn, err := q.db.Begin(ctx, kv.Options{IsInternal: true})
	if err != nil {
		return nil, err
	}
	defer txn.Rollback()
	isLost := false
	for ; len(batches) < maxReplyBatches; position++ {
		stored, err := txn.Get(ctx, getKey(ringKind, position%ringSize), kv.ReadOptions{})
		if err != nil {
			return nil, err
		}
		if storedPosition := row.FindField(stored, positionColumn).Integer; stored == nil || storedPosition != position {
			isLost = storedPosition > position
			break
		}
		batches = append(batches, row.FindField(stored, contentsColumn).Bytes)
	}
	if batches == nil && !isLost {
		return nil, nil
	} else if err := txn.Commit(ctx, kv.RequestRecord{}); err != nil {
		return nil, err
	} else if isLost {
		return nil, ErrLost
	}
	return batches, nil
}

// outboxListing holds the first keys of the outbox, for one batch.
type outboxListing struct {
	rowKeys [][]byte
	// isFull is set if further rows may follow. end is above the keys of all rows that the snapshot has.
	isFull bool
	end    []byte
}

// listOutbox uses a transaction of its own, because a concurrent notification would invalidate the scan.
func (q *Queue) listOutbox(ctx context.Context) (listed outboxListing, _ error) {
	txn, err := q.db.Begin(ctx, kv.Options{IsInternal: true})
	if err != nil {
		return listed, err
	}
	defer txn.Rollback()
	request, byteCount := kv.ScanRequest{Span: keys.Span{Start: getKey(outboxKind), End: getKey(outboxKind + 1)}, Limit: maxBatchRows}, 0
	for !request.Span.IsEmpty() && !listed.isFull {
		entries, err := txn.Scan(ctx, &request, nil)
		if err != nil {
			return outboxListing{}, err
		}
		for index := 0; index < len(entries) && !listed.isFull; index++ {
			listed.rowKeys, byteCount = append(listed.rowKeys, entries[index].Key), byteCount+len(entries[index].Value)
			listed.isFull = byteCount >= maxBatchBytes || len(listed.rowKeys) == maxBatchRows
		}
	}
	now := int64(txn.ReadClock())
	if listed.end = getKey(outboxKind, now); listed.isFull && bytes.Compare(listed.rowKeys[0], getKey(outboxKind, now-int64(maxBacklogDuration))) < 0 {
		q.overdueAt.Store(new(time.Now()))
	} else {
		q.overdueAt.Store(nil)
	}
	return listed, nil
}

// dispatchRows moves those of rowKeys that no other dispatch has moved into the next batch.
func (q *Queue) dispatchRows(ctx context.Context, rowKeys [][]byte) error {
	if len(rowKeys) == 0 {
		return nil
	}
	txn, err := q.db.Begin(ctx, kv.Options{IsInternal: true})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	head, err := txn.Get(ctx, getKey(headKind), kv.ReadOptions{Mode: kv.Exclusive})
	if err != nil {
		return err
	}
	next := batch{position: row.FindField(head, positionColumn).Integer}
	if err := kv.VisitRows(ctx, txn, rowKeys, kv.ReadOptions{Mode: kv.Exclusive}, func(_ int, stored []byte) error {
		next.contents = append(next.contents, row.FindField(stored, contentsColumn).Bytes...)
		return nil
	}); err != nil || next.contents == nil {
		return err
	}
	mutations := append(collect.Map(rowKeys, func(key []byte) kv.Mutation { return kv.Mutation{Key: key} }),
		kv.Mutation{Key: getKey(headKind), Value: row.AppendInteger(nil, positionColumn, next.position+1)},
		kv.Mutation{Key: getKey(ringKind, next.position%ringSize), Value: row.AppendBytes(row.AppendInteger(nil, positionColumn, next.position), contentsColumn, next.contents)})
	if err = txn.Write(ctx, mutations); err == nil {
		err = txn.Commit(ctx, kv.RequestRecord{})
	}
	if err == nil {
		q.latest = next
	}
	return err
}
