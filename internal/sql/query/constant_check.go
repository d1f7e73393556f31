package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// PostgreSQL evaluates constant subexpressions while it plans, so they fail even if no row reaches them. A plan here
// is shared by all values of its literals, so each execution starts with that evaluation.

// withConstantCheck returns run, preceded by the evaluation of the constant calls in the output and the WHERE clause of q.
func (c *compiler) withConstantCheck(q *tree.Query, run step) step {
	if c.Text == "" || len(q.From.Children) == 0 {
		return run
	}
	checked := collect.Filter(append(tree.GetValues(q.Columns), tree.NewJunction(tree.AndKind, q.From.Conditions)), hasConstantCall)
	if len(checked) == 0 {
		return run
	}
	return func(f *frame) error {
		for _, e := range checked {
			if _, _, err := f.reduceConstants(e); err != nil {
				return err
			}
		}
		return run(f)
	}
}

func hasConstantCall(e *tree.Expression) bool {
	return e.IsCall() && e.Kind != tree.ArrayKind && e.Kind != tree.NestedArrayKind && e.IsInvariant() || slices.ContainsFunc(e.Arguments, hasConstantCall)
}

// reduceConstants evaluates the invariant parts of e that no other invariant part excludes. isKnown is set if they
// decide the value of e.
func (f *frame) reduceConstants(e *tree.Expression) (value types.Value, isKnown bool, err error) {
	if e.IsInvariant() {
		value, err = f.evaluate(e)
		return value, true, err
	}
	if e.Kind == tree.CaseKind {
		return f.reduceCase(e)
	}
	isFirstValue := true
	for _, argument := range e.Arguments {
		value, isKnown, err = f.reduceConstants(argument)
		switch {
		case err != nil:
			return types.Null, false, err
		case !isKnown:
			isFirstValue = false
		case value.IsNull():
		case e.Kind == tree.CoalesceKind:
			return value, isFirstValue, nil
		case e.Kind == tree.NotKind:
			return types.NewBool(!value.Bool()), true, nil
		case e.Kind == tree.AndKind && !value.Bool(), e.Kind == tree.OrKind && value.Bool():
			return value, true, nil
		}
	}
	return types.Null, e.IsAlwaysNull, nil
}

// reduceCase is reduceConstants for CASE, whose arguments are the conditions, the ELSE result and the other results.
func (f *frame) reduceCase(e *tree.Expression) (value types.Value, isKnown bool, err error) {
	conditionCount := len(e.Arguments) / 2
	last, isOnlyBranch := e.Arguments[conditionCount], true
	for index, condition := range e.Arguments[:conditionCount] {
		result := e.Arguments[conditionCount+1+index]
		value, isKnown, err = f.reduceConstants(condition)
		if err == nil && !isKnown {
			isOnlyBranch = false
			_, _, err = f.reduceConstants(result)
		}
		if err != nil {
			return types.Null, false, err
		}
		if isKnown && value.Bool() {
			last = result
			break
		}
	}
	value, isKnown, err = f.reduceConstants(last)
	return value, isKnown && isOnlyBranch, err
}
