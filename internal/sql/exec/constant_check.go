package exec

import (
	"slices"

	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// HasConstantCall reports whether e has an invariant part that can fail.
func HasConstantCall(e *tree.Expression) bool {
	return e.IsCall() && e.Kind != tree.ArrayKind && e.Kind != tree.NestedArrayKind && e.IsInvariant() || slices.ContainsFunc(e.Arguments, HasConstantCall)
}

// ReduceConstants evaluates the invariant parts of e that no other invariant part excludes. isKnown is set if they
// decide the value of e.
func (f *Frame) ReduceConstants(e *tree.Expression) (value types.Value, isKnown bool, err error) {
	if e.IsInvariant() {
		value, err = f.Evaluate(e)
		return value, true, err
	}
	if e.Kind == tree.CaseKind {
		return f.reduceCase(e)
	}
	isFirstValue := true
	for _, argument := range e.Arguments {
		value, isKnown, err = f.ReduceConstants(argument)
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

// reduceCase is ReduceConstants for CASE, whose arguments are the conditions, the ELSE result and the other results.
func (f *Frame) reduceCase(e *tree.Expression) (value types.Value, isKnown bool, err error) {
	conditionCount := len(e.Arguments) / 2
	last, isOnlyBranch := e.Arguments[conditionCount], true
	for index, condition := range e.Arguments[:conditionCount] {
		result := e.Arguments[conditionCount+1+index]
		value, isKnown, err = f.ReduceConstants(condition)
		if err == nil && !isKnown {
			isOnlyBranch = false
			_, _, err = f.ReduceConstants(result)
		}
		if err != nil {
			return types.Null, false, err
		}
		if isKnown && value.Bool() {
			last = result
			break
		}
	}
	value, isKnown, err = f.ReduceConstants(last)
	return value, isKnown && isOnlyBranch, err
}
