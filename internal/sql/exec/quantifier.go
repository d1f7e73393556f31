package exec

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (f *Frame) evaluateQuantifier(e *tree.Expression) (types.Value, error) {
	if e.AllowsProbes && f.Program.subqueries[e.Subquery.Number].chooseProbe != nil {
		if probe := f.Program.subqueries[e.Subquery.Number].chooseProbe(f); probe != nil {
			return probe(f)
		}
	}
	r, list, operand := e.Comparator, e.Arguments[len(e.Arguments)-1], f.pushOperands(len(e.Arguments)-1)
	defer f.popOperands(operand)
	if err := f.EvaluateAll(e.Arguments[:len(operand)], operand); err != nil {
		return types.Null, err
	}
	array, err := f.Evaluate(list)
	if err != nil || array.IsNull() {
		return types.Null, err
	}
	candidates := array.Elements()
	if len(candidates) >= minHashedCandidates && e.IsMembership() && len(list.Inputs) == 0 && !list.IsVolatile() {
		set := stateKey[candidateSet](e.ID).get(f)
		if changeCount := f.countSessionChanges(list); changeCount != set.changeCount {
			set.reset(f)
			set.changeCount = changeCount
		}
		return set.contains(f, r, operand, candidates)
	}
	return f.compareAll(r, operand, candidates, e.Kind == tree.AnyKind)
}

func (f *Frame) compareTuples(r *tree.Comparator, left, right []types.Value) (types.Value, error) {
	if r.Equalities != nil {
		index := 0
		for ; index < len(left)-1; index++ {
			isEqual, err := callOperator(f, r.Equalities[index], left[index], right[index])
			if err != nil || isEqual.IsNull() {
				return types.Null, err
			}
			if !isEqual.Bool() {
				break
			}
		}
		return callOperator(f, r.Operators[index], left[index], right[index])
	}
	decisive := r.Accepted != builtin.Equal
	result := types.NewBool(!decisive)
	for index, operator := range r.Operators {
		value, err := callOperator(f, operator, left[index], right[index])
		switch {
		case err != nil:
			return types.Null, err
		case value.IsNull():
			result = types.Null
		case value.Bool() == decisive:
			return value, nil
		}
	}
	return result, nil
}

func callOperator(f *Frame, operator *builtin.Function, left, right types.Value) (types.Value, error) {
	switch {
	case operator.Strict && (left.IsNull() || right.IsNull()):
		return types.Null, nil
	case operator.Call2 != nil:
		return operator.Call2(f.Execution.CallSession, left, right)
	}
	return operator.Call(f.Execution.CallSession, []types.Value{left, right})
}

// compareAll evaluates ANY or ALL over candidates, which holds concatenated tuples.
func (f *Frame) compareAll(r *tree.Comparator, operand, candidates []types.Value, isAny bool) (types.Value, error) {
	result := types.NewBool(!isAny)
	for ; len(candidates) > 0; candidates = candidates[len(operand):] {
		value, err := f.compareTuples(r, operand, candidates[:len(operand)])
		if err == nil {
			err = f.Execution.CheckCancellation()
		}
		switch {
		case err != nil:
			return types.Null, err
		case value.IsNull():
			result = types.Null
		case value.Bool() == isAny:
			return value, nil
		}
	}
	return result, nil
}

// minHashedCandidates is the list length from which a hash table is faster than a linear search.
const minHashedCandidates = 16

// candidateSet evaluates = ANY for a list that is the same for all rows.
type candidateSet struct {
	keyTable
	isBuilt bool
	// changeCount is that of the cachedValue of the list.
	changeCount int
	// partial holds the tuples that contain a NULL.
	partial []types.Value
}

func (s *candidateSet) reset(f *Frame) {
	s.keyTable.reset(f)
	s.isBuilt, s.partial = false, nil
}

func (s *candidateSet) contains(f *Frame, r *tree.Comparator, operand, candidates []types.Value) (types.Value, error) {
	if !s.isBuilt {
		for tuple := range slices.Chunk(candidates, len(operand)) {
			if hasNull, err := s.encodeKey(tuple); err != nil {
				return types.Null, err
			} else if hasNull {
				s.partial = append(s.partial, tuple...)
			} else if _, _, err := s.add(f); err != nil {
				return types.Null, err
			}
		}
		s.isBuilt = true
	}
	if hasNull, err := s.encodeKey(operand); err != nil {
		return types.Null, err
	} else if hasNull {
		if len(operand) == 1 {
			return types.Null, nil
		}
		return f.compareAll(r, operand, candidates, true)
	}
	if _, found := s.find(); found {
		return tree.TrueValue, nil
	}
	return f.compareAll(r, operand, s.partial, true)
}
