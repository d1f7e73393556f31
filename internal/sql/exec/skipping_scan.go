package exec

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

var errChangedCandidate = &kv.RetryError{Cause: kv.Conflict, Detail: "a concurrent transaction changed the order or the join of a row that SKIP LOCKED had found"}

// hasEntryOrder reports false if an update has changed the OrderElements of the fetched row, and removed its entry at key. The scan then either
// reaches the row's new entry or has that as a conflict. A claiming scan has locked the row by now, so it cannot omit it.
func (s *scanner) hasEntryOrder(f *Frame, key []byte) (bool, error) {
	var buffer [32]byte
	for _, position := range s.OrderElements {
		tuple, element := key[keys.PrefixLength:], s.Path.Index.Elements[position]
		for range position {
			tuple = tuple[keys.GetElementLength(tuple):]
		}
		value, err := f.Evaluate(element.Value)
		switch {
		case err == nil && bytes.Equal(tuple[:keys.GetElementLength(tuple)], types.AppendKey(buffer[:0], value, element.IsDescending)):
			continue
		case err != nil && (s.Path.Index.Predicate == nil || !sqlerr.IsCausedByValues(err)): // the row may have left a partial index
			return false, err
		}
		// An expression can also differ from its entry without a concurrent update, if its routine is not truly immutable.
		entry, err := f.Execution.Txn.Get(f.Execution.Context, key, kv.ReadOptions{Mode: kv.Unlocked, Columns: row.Existence, Before: f.Before})
		if err == nil && entry == nil && s.IsClaiming() {
			err = errChangedCandidate
		}
		return entry != nil, err
	}
	return true, nil
}

// omitRepeatedRows returns a step that calls next once for each row of a run of s.
func (s *scanner) omitRepeatedRows(next Step) Step {
	if !s.OmitsRepeatedRows {
		return next
	}
	return func(f *Frame) error {
		rows := s.emittedRows.get(f)
		rows.key = table.AppendPrimaryKey(rows.key[:0], s.Source.Table, f.GetRange(s.Source.Slots))
		if isNew, err := rows.addKey(f); err != nil || !isNew {
			return err
		}
		return next(f)
	}
}

// newBoundRecorder returns a step that bounds the running skipping scan at each row.
func newBoundRecorder(b plan.OrderBound, next Step) Step {
	if b == nil {
		return next
	}
	return func(f *Frame) error {
		var bound kv.OrderBound
		for _, terms := range b {
			bound = appendOrderTerms(bound, f, terms)
		}
		f.Execution.Txn.BoundSkippingScan(bound)
		return next(f)
	}
}

func appendOrderTerms(bound kv.OrderBound, f *Frame, terms []plan.OrderTerm) kv.OrderBound {
	for _, term := range terms {
		encoded := kv.OrderTerm{Index: term.Index}
		switch value, err := f.Evaluate(term.Value); {
		case err != nil || value.IsNull() && !term.IsInKey:
			return bound
		case term.IsInKey:
			encoded.Key = kv.KeyCondition{Element: term.Element, Operand: types.AppendKey(nil, value, term.IsDescending), Accepted: term.Accepted}
		default:
			encoded.Field = table.EncodeCondition(term.Column, value, term.Accepted)
		}
		bound = append(bound, encoded)
	}
	return bound
}

// buildDistinctInput links the input of s, without its repeated rows, to next.
func (b *Builder) buildDistinctInput(s *plan.SkippingScanOperator, next Step) Step {
	if !s.HasMovableEntries {
		return b.Build(s.Input, next)
	}
	return b.linkDistinct(&plan.DistinctOperator{Input: s.Input, Keys: s.RowIdentity}, next)
}

func (b *Builder) linkSkippingScan(o *plan.SkippingScanOperator, next Step) Step {
	outerScan := newState[kv.SkippingScanID](b)
	run := b.buildDistinctInput(o, newBoundRecorder(o.Bound, func(f *Frame) error {
		own := f.Execution.Txn.SwitchSkippingScan(*outerScan.get(f))
		err := next(f)
		if !errors.Is(err, context.Canceled) { // the transaction of a cursor may have ended
			*outerScan.get(f) = f.Execution.Txn.SwitchSkippingScan(own)
		}
		return err
	}))
	return func(f *Frame) error {
		*outerScan.get(f) = f.Execution.Txn.StartSkippingScan(o.IsOrdered)
		err := run(f)
		if errors.Is(err, context.Canceled) {
			return err
		}
		finishErr := f.Execution.Txn.FinishSkippingScan(f.Execution.Context, err == nil)
		f.Execution.Txn.SwitchSkippingScan(*outerScan.get(f))
		if _, isStopped := errors.AsType[stopSignal](err); isStopped {
			return cmp.Or(finishErr, err)
		}
		return cmp.Or(err, finishErr)
	}
}
