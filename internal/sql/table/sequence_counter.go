package table

import (
	"context"
	"errors"

	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

func (s *Sequences) runTransaction(ctx context.Context, run func(context.Context, kv.Txn) error) error {
	ctx, cancel := context.WithTimeout(ctx, allocationTimeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		transaction, err := s.db.Begin(ctx, kv.Options{})
		if err == nil {
			if err = run(ctx, transaction); err == nil {
				err = transaction.Commit(ctx, kv.Receipt{})
			}
			transaction.Rollback()
		}
		if errors.Is(err, kv.ErrInDoubt) || errors.Is(err, context.DeadlineExceeded) {
			// Only values are lost; the outcome of the caller's transaction is not in doubt.
			return &kv.RetryError{Cause: kv.Overload, Detail: "sequence counter is unavailable: " + err.Error()}
		}
		if _, isRetryable := errors.AsType[*kv.RetryError](err); !isRetryable || attempt == allocationAttempts {
			return err
		}
	}
}

func getSequenceKey(index keys.IndexID, sequence *catalog.Sequence) []byte {
	return keys.AppendInteger(keys.AppendPrefix(nil, index, keys.SystemGroup), sequence.CounterID)
}

func getCounterKey(sequence *catalog.Sequence) []byte { return getSequenceKey(counterIndex, sequence) }

func readCounter(ctx context.Context, transaction kv.Txn, sequence *catalog.Sequence, mode kv.ReadMode) (catalog.SequenceState, error) {
	stored, err := transaction.Get(ctx, getCounterKey(sequence), kv.ReadOptions{Mode: mode})
	if stored == nil {
		return sequence.Initial, err
	}
	return catalog.SequenceState{Value: row.FindField(stored, counterColumn).Integer, IsCalled: true}, err
}

// allocateBlock takes up to size values. If no node has allocated since this one took unused, it starts
// with those, so that a sequence used on one node has no gaps.
func allocateBlock(ctx context.Context, transaction kv.Txn, sequence *catalog.Sequence, size int64, unused block) (block, error) {
	state, err := readCounter(ctx, transaction, sequence, kv.Exclusive)
	if err != nil {
		return block{}, err
	}
	first := state.Value
	switch {
	case !state.IsCalled:
	case unused.count > 0 && unused.next+(unused.count-1)*sequence.Increment == state.Value:
		first = unused.next
	case countSteps(sequence, state.Value) > 0:
		first += sequence.Increment
	case sequence.Increment > 0 && sequence.Cycles:
		first = sequence.Minimum
	case sequence.Cycles:
		first = sequence.Maximum
	case sequence.Increment > 0:
		return block{}, sqlerr.New(sqlerr.SequenceGeneratorLimitExceeded, `nextval: reached maximum value of sequence "%s" (%d)`, sequence.Name, sequence.Maximum)
	default:
		return block{}, sqlerr.New(sqlerr.SequenceGeneratorLimitExceeded, `nextval: reached minimum value of sequence "%s" (%d)`, sequence.Name, sequence.Minimum)
	}
	steps := int64(min(countSteps(sequence, first), uint64(size-1)))
	counter := row.AppendInteger(nil, counterColumn, first+steps*sequence.Increment)
	return block{first, steps + 1}, transaction.Write(ctx, []kv.Mutation{{Key: getCounterKey(sequence), Value: counter}})
}

// countSteps returns the number of values after value within the bounds of sequence.
func countSteps(sequence *catalog.Sequence, value int64) uint64 {
	switch {
	case sequence.Increment > 0 && value < sequence.Maximum:
		return uint64(sequence.Maximum-value) / uint64(sequence.Increment)
	case sequence.Increment < 0 && value > sequence.Minimum:
		return uint64(value-sequence.Minimum) / uint64(-sequence.Increment)
	}
	return 0
}
