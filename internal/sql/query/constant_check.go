package query

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// PostgreSQL evaluates constant subexpressions while it plans, so they fail even if no row reaches them. A plan here
// is shared by all values of its literals, so each execution starts with that evaluation.

// withConstantCheck returns run, preceded by the evaluation of the constant calls in the output and the WHERE clause of q.
func (c *compiler) withConstantCheck(q *query, run step) step {
	if c.text == "" || len(q.from.children) == 0 {
		return run
	}
	checked := filterItems(append(getValues(q.columns), newJunction(andKind, q.from.conditions)), hasConstantCall)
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

// isInvariant reports whether e depends only on constants and parameters.
func (e *expression) isInvariant() bool {
	return len(e.inputs) == 0 && e.volatility == builtin.Immutable && !e.isCostly
}

func hasConstantCall(e *expression) bool {
	return e.kind == callKind && e.name != "ARRAY" && e.isInvariant() || slices.ContainsFunc(e.arguments, hasConstantCall)
}

// hasParameter reports whether e reads a parameter. Outside a client's statement, that is a variable or a column.
func hasParameter(e *expression) bool {
	return e.kind == parameterKind || slices.ContainsFunc(e.arguments, hasParameter)
}

// reduceConstants evaluates the invariant parts of e that no other invariant part excludes. isKnown is set if they
// decide the value of e.
func (f *frame) reduceConstants(e *expression) (value types.Value, isKnown bool, err error) {
	if e.isInvariant() {
		value, err = e.evaluate(f)
		return value, true, err
	}
	if e.name == "CASE" {
		return f.reduceCase(e)
	}
	isFirstValue := true
	for _, argument := range e.arguments {
		value, isKnown, err = f.reduceConstants(argument)
		switch {
		case err != nil:
			return types.Null, false, err
		case !isKnown:
			isFirstValue = false
		case value.IsNull():
		case e.name == "COALESCE":
			return value, isFirstValue, nil
		case e.kind == notKind:
			return types.NewBool(!value.Bool()), true, nil
		case e.kind == andKind && !value.Bool(), e.kind == orKind && value.Bool():
			return value, true, nil
		}
	}
	return types.Null, e.isAlwaysNull, nil
}

// reduceCase is reduceConstants for CASE, whose arguments are the conditions, the ELSE result and the other results.
func (f *frame) reduceCase(e *expression) (value types.Value, isKnown bool, err error) {
	conditionCount := len(e.arguments) / 2
	last, isOnlyBranch := e.arguments[conditionCount], true
	for index, condition := range e.arguments[:conditionCount] {
		result := e.arguments[conditionCount+1+index]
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
