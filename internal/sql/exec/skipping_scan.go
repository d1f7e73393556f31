package exec

import (
	"cmp"
	"context"
	"errors"

	"spate/internal/kv"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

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

func (b *Builder) linkSkippingScan(o *plan.SkippingScanOperator, next Step) Step {
	run := b.Build(o.Input, newBoundRecorder(o.Bound, next))
	return func(f *Frame) error {
		f.Execution.Txn.StartSkippingScan(o.IsOrdered)
		err := run(f)
		if errors.Is(err, context.Canceled) { // the transaction of a cursor may have ended
			return err
		}
		finishErr := f.Execution.Txn.FinishSkippingScan(f.Execution.Context, err == nil)
		if _, isStopped := errors.AsType[stopSignal](err); isStopped {
			return cmp.Or(finishErr, err)
		}
		return cmp.Or(err, finishErr)
	}
}
