package kvtest

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

func (t *transaction) Write(ctx context.Context, mutations []kv.Mutation) error {
	for index, mutation := range mutations {
		rows, err := t.openForRead(ctx, mutation.Key, kv.ReadOptions{Mode: kv.Exclusive})
		if err != nil {
			return err
		}
		key := string(mutation.Key)
		previous, _ := rows.Get(key)
		if mutation.MustNotExist && previous != nil {
			return &kv.KeyExistsError{Index: index}
		}
		if t.history == nil {
			t.history = map[string][]int{}
		}
		t.history[key] = append(t.history[key], len(t.undo))
		t.undo = append(t.undo, undoRecord{key: key, value: previous})
		rows.Set(key, bytes.Clone(mutation.Value))
	}
	return nil
}

func (t *transaction) Add(ctx context.Context, key []byte, deltas []kv.Delta, constraints ...kv.Constraint) (kv.AddResult, error) {
	value, err := t.Get(ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
	if value == nil {
		return kv.NotMatched, err
	}
	var amounts []byte
	result := kv.Applied
	for _, kind := range []kv.ConstraintKind{kv.Precondition, kv.Condition, kv.Bound} {
		switch isTrue, isKnown := evaluateConstraints(value, kind, constraints); {
		case !isKnown, !isTrue && kind == kv.Precondition:
			return kv.NeedsLock, nil
		case !isTrue && kind == kv.Condition:
			return kv.NotMatched, nil
		case !isTrue:
			result = kv.NeedsLock
		}
	}
	for _, delta := range deltas {
		field := row.FindField(value, delta.Column)
		sum := field.Integer + delta.Amount
		switch {
		case field.Kind != row.Integer, field.Integer > 1<<60, field.Integer < -1<<60:
			return kv.NeedsLock, nil
		case field.Integer < delta.Condition.Min || field.Integer > delta.Condition.Max:
			return kv.NotMatched, nil
		case sum < delta.Bounds.Min || sum > delta.Bounds.Max || (sum < field.Integer) != (delta.Amount < 0):
			result = kv.NeedsLock
		}
		amounts = row.AppendInteger(amounts, delta.Column, delta.Amount)
	}
	if result != kv.Applied {
		return result, nil
	}
	return result, t.Write(ctx, []kv.Mutation{{Key: key, Value: row.AppendSum([]byte{}, value, amounts)}})
}

// evaluateConstraints evaluates those of kind on the row value. isKnown is false if a term is no integer below 2^56.
func evaluateConstraints(value []byte, kind kv.ConstraintKind, constraints []kv.Constraint) (isTrue, isKnown bool) {
	for _, constraint := range constraints {
		var sum int64
		for _, term := range constraint.Terms {
			field := row.FindField(value, term.Column)
			if product := float64(field.Integer) * float64(term.Factor); field.Kind != row.Integer || max(product, -product) >= 1<<56 {
				return false, false
			}
			sum += field.Integer * term.Factor
		}
		if constraint.Kind == kind && (sum < constraint.Sum.Min || sum > constraint.Sum.Max) {
			return false, true
		}
	}
	return true, true
}

func (t *transaction) CreateSavepoint() kv.Savepoint {
	t.undo = append(t.undo, undoRecord{isSavepoint: true})
	return kv.Savepoint(len(t.undo))
}

func (t *transaction) GetSavepoint() kv.Savepoint { return kv.Savepoint(len(t.undo) + 1) }

func (t *transaction) ReserveMemory(int64) error { return nil }

func (t *transaction) hasWrites() bool {
	return slices.ContainsFunc(t.undo, func(record undoRecord) bool { return !record.isSavepoint })
}

func (t *transaction) ReleaseSavepoints(kv.Savepoint) {}

func (t *transaction) RollbackTo(_ context.Context, savepoint kv.Savepoint) error {
	for len(t.undo) > int(savepoint) || len(t.undo) == int(savepoint) && !t.undo[savepoint-1].isSavepoint {
		record := t.undo[len(t.undo)-1]
		t.undo = t.undo[:len(t.undo)-1]
		if record.catalog != nil {
			t.catalog = record.catalog
		} else if record.key != "" {
			t.views[getDomain([]byte(record.key))].rows.Set(record.key, record.value)
			t.history[record.key] = t.history[record.key][:len(t.history[record.key])-1]
		}
	}
	return nil
}

// RollbackAndUnlock keeps the locks, which cover more than rows.
func (t *transaction) RollbackAndUnlock(ctx context.Context, savepoint kv.Savepoint) error {
	return t.RollbackTo(ctx, savepoint)
}

// RestartFrom cannot tell reads before savepoint from those after it, so it fails if there may be any.
func (t *transaction) RestartFrom(ctx context.Context, savepoint kv.Savepoint) error {
	if t.firstRead != 0 && t.firstRead <= savepoint {
		return &kv.RetryError{Cause: kv.Conflict, Detail: "kvtest restarts only whole transactions"}
	}
	return t.RollbackTo(ctx, savepoint)
}
