package table

import (
	"context"
	"errors"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
)

// runTransaction passes the counter's lock on at the prepare. Held until the commit, it would allow about 25 allocations per second,
// which ten nodes use up.
func (s *Sequences) runTransaction(ctx context.Context, run func(context.Context, kv.Txn) error) error {
	ctx, cancel := context.WithTimeout(ctx, allocationTimeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		transaction, err := s.db.Begin(ctx, kv.Options{MayTakeOverLocks: true, IsRerunnable: true})
		if err == nil {
			transaction.Speculate(attempt == 1)
			if err = run(ctx, transaction); err == nil {
				err = transaction.Commit(ctx, kv.RequestRecord{})
			}
			transaction.Rollback()
		}
		if errors.Is(err, kv.ErrInDoubt) || errors.Is(err, context.DeadlineExceeded) {
			// Only values are lost; the outcome of the caller's transaction is not in doubt.
			return &kv.RetryError{Cause: kv.Overload, Detail: "sequence counter is unavailable: " + err.Error()}
		}
		retry, isRetryable := errors.AsType[*kv.RetryError](err)
		if !isRetryable || attempt == allocationAttempts || retry.Reason == kv.OwnerTimeout || retry.Reason == kv.Outage { // I12
			return err
		}
	}
}

func getSequenceKey(index keys.IndexID, sequence *catalog.Sequence) []byte {
	return keys.AppendInteger(keys.AppendPrefix(nil, index, keys.SystemGroup), sequence.CounterID)
}

func getCounterKey(sequence *catalog.Sequence) []byte { return getSequenceKey(counterIndex, sequence) }

// listFields returns the stored fields of w, whose columns follow counterColumn.
func (w *window) listFields() []*int64 {
	return []*int64{&w.first, &w.rowCount, &w.stride, &w.usedWidth, &w.openedAt}
}

func readCounter(ctx context.Context, transaction kv.Txn, sequence *catalog.Sequence, mode kv.ReadMode) (counter, error) {
	stored, err := transaction.Get(ctx, getCounterKey(sequence), kv.ReadOptions{Mode: mode})
	if stored == nil {
		return counter{state: sequence.Initial}, err
	}
	result := counter{state: catalog.SequenceState{Value: row.FindField(stored, counterColumn).Integer, IsCalled: true}}
	for index, field := range result.window.listFields() {
		*field = row.FindField(stored, counterColumn+1+row.ColumnID(index)).Integer
	}
	return result, err
}

// advanceCounter allocates a block, and also returns the earlier state of the counter.
func advanceCounter(ctx context.Context, transaction kv.Txn, sequence *catalog.Sequence, request blockRequest) (counter, block, error) {
	before, err := readCounter(ctx, transaction, sequence, kv.Exclusive)
	if err != nil {
		return before, block{}, err
	}
	after := before
	allocated, err := after.allocateBlock(sequence, request)
	if err != nil {
		return before, block{}, err
	}
	encoded := row.AppendInteger(nil, counterColumn, after.state.Value)
	if after.window.rowCount > 0 {
		for index, field := range after.window.listFields() {
			encoded = row.AppendInteger(encoded, counterColumn+1+row.ColumnID(index), *field)
		}
	}
	return before, allocated, transaction.Write(ctx, []kv.Mutation{{Key: getCounterKey(sequence), Value: encoded}})
}
