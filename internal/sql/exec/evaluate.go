package exec

import (
	"math"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// evaluators holds the implementation of each kind of expression. Its length spares the check of the index.
var evaluators [math.MaxUint8 + 1]func(*Frame, *tree.Expression) (types.Value, error)

func init() {
	evaluators = [len(evaluators)]func(*Frame, *tree.Expression) (types.Value, error){
		tree.ConstantKind:         func(_ *Frame, e *tree.Expression) (types.Value, error) { return e.Value, nil },
		tree.ParameterKind:        func(f *Frame, e *tree.Expression) (types.Value, error) { return f.Parameters[e.Index], nil },
		tree.SlotKind:             func(f *Frame, e *tree.Expression) (types.Value, error) { return f.slots[e.Index], nil },
		tree.OperandKind:          func(f *Frame, e *tree.Expression) (types.Value, error) { return f.slots[e.ID], nil },
		tree.SubqueryKind:         (*Frame).evaluateSubquery,
		tree.DefaultKind:          (*Frame).evaluateDefault,
		tree.RefusedKind:          (*Frame).evaluateRefusal,
		tree.CastKind:             (*Frame).evaluateCall,
		tree.CallKind:             (*Frame).evaluateCall,
		tree.SessionLiteralKind:   (*Frame).evaluateSessionLiteral,
		tree.ComparisonKind:       (*Frame).evaluateComparison,
		tree.AndKind:              (*Frame).evaluateJunction,
		tree.OrKind:               (*Frame).evaluateJunction,
		tree.AnyKind:              (*Frame).evaluateQuantifier,
		tree.AllKind:              (*Frame).evaluateQuantifier,
		tree.CachedKind:           (*Frame).evaluateCached,
		tree.CaseKind:             (*Frame).evaluateCase,
		tree.CoalesceKind:         (*Frame).evaluateCoalesce,
		tree.LetKind:              (*Frame).evaluateLet,
		tree.OncePerRowKind:       (*Frame).evaluateOncePerRow,
		tree.DomainCheckKind:      (*Frame).evaluateDomainCheck,
		tree.FieldDomainCheckKind: (*Frame).evaluateDomainCheck,
		tree.NullDomainCheckKind:  (*Frame).evaluateDomainCheck,
		tree.NotKind:              (*Frame).evaluateUnary,
		tree.IsNullKind:           (*Frame).evaluateUnary,
		tree.IsNotNullKind:        (*Frame).evaluateUnary,
		tree.FieldsNullKind:       (*Frame).evaluateUnary,
		tree.FieldsNotNullKind:    (*Frame).evaluateUnary,
		tree.BooleanTestKind:      (*Frame).evaluateUnary,
		tree.FieldKind:            (*Frame).evaluateUnary,
		tree.RowKind:              (*Frame).evaluateNary,
		tree.CompositeKind:        (*Frame).evaluateNary,
		tree.WholeRowKind:         (*Frame).evaluateNary,
		tree.RowComparisonKind:    (*Frame).evaluateNary,
		tree.RowOperatorKind:      (*Frame).evaluateNary,
		tree.DistinctKind:         (*Frame).evaluateNary,
		tree.NullIfKind:           (*Frame).evaluateNary,
		tree.NullIfTrueKind:       (*Frame).evaluateNary,
		tree.GreatestKind:         (*Frame).evaluateNary,
		tree.LeastKind:            (*Frame).evaluateNary,
		tree.ArrayKind:            (*Frame).evaluateNary,
		tree.NestedArrayKind:      (*Frame).evaluateNary,
		tree.ElementKind:          (*Frame).evaluateNary,
		tree.SliceKind:            (*Frame).evaluateNary,
		tree.NameElementKind:      (*Frame).evaluateNary,
		tree.SetElementKind:       (*Frame).evaluateNary,
	}
}

// Evaluate computes e from the parameters and slots of f.
func (f *Frame) Evaluate(e *tree.Expression) (types.Value, error) { return evaluators[e.Kind](f, e) }

func (f *Frame) evaluateSubquery(e *tree.Expression) (types.Value, error) {
	return f.Program.subqueries[e.Subquery.Number].run(f)
}

func (f *Frame) evaluateDefault(e *tree.Expression) (types.Value, error) {
	return f.Program.writers[e.ID].EvaluateDefault(f.Execution.Host, e.Index)
}

func (*Frame) evaluateRefusal(e *tree.Expression) (types.Value, error) {
	return types.Null, sqlerr.New(e.Name, "%s", e.Value.Text())
}

func (f *Frame) evaluateSessionLiteral(e *tree.Expression) (types.Value, error) {
	return e.Function.Call1(f.Program.NewLiteralEnvironment(f), e.Arguments[0].Value)
}

func (f *Frame) evaluateCall(e *tree.Expression) (types.Value, error) {
	function, limits := e.Function, callLimits{e.ParsesDocuments}
	switch {
	case e.IsAlwaysNull:
		return types.Null, f.checkConstantArguments(e)
	case len(e.Arguments) == 1 && function.Call1 != nil:
		value, err := f.Evaluate(e.Arguments[0])
		if err != nil || function.Strict && value.IsNull() {
			return types.Null, err
		}
		return limits.runCall(f, value.GetSize(), func() (types.Value, error) { return function.Call1(f.Execution.CallSession, value) })
	case len(e.Arguments) == 2 && function.Call2 != nil:
		left, err := f.Evaluate(e.Arguments[0])
		if err != nil {
			return types.Null, err
		}
		right, err := f.Evaluate(e.Arguments[1])
		if err != nil || function.Strict && (left.IsNull() || right.IsNull()) {
			return types.Null, err
		}
		return limits.runCall(f, left.GetSize()+right.GetSize(), func() (types.Value, error) { return function.Call2(f.Execution.CallSession, left, right) })
	}
	return f.evaluateNary(e)
}

// checkConstantArguments returns the first error of the constant parts of the arguments of e.
func (f *Frame) checkConstantArguments(e *tree.Expression) error {
	for _, argument := range e.Arguments {
		if HasConstantCall(argument) && (e.HasConstantParameters || !tree.HasParameter(argument)) {
			if _, _, err := f.ReduceConstants(argument); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Frame) evaluateComparison(e *tree.Expression) (types.Value, error) {
	if e.IsAlwaysNull {
		return types.Null, f.checkConstantArguments(e)
	}
	left, err := f.Evaluate(e.Arguments[0])
	if err != nil {
		return types.Null, err
	}
	right, err := f.Evaluate(e.Arguments[1])
	if err != nil || left.IsNull() || right.IsNull() {
		return types.Null, err
	}
	var order int
	err = f.runComparison(left.Kind(), left.GetSize()+right.GetSize(), func() { order = types.Compare(left, right) })
	return types.NewBool(e.Accepted.Accepts(order)), err
}

func (f *Frame) evaluateJunction(e *tree.Expression) (types.Value, error) {
	decisive := e.Kind == tree.OrKind
	result := types.NewBool(!decisive)
	for _, argument := range e.Arguments {
		if value, err := f.Evaluate(argument); err != nil {
			return types.Null, err
		} else if value.IsNull() {
			result = types.Null
		} else if value.Bool() == decisive {
			return value, nil
		}
	}
	return result, nil
}

func (f *Frame) evaluateCached(e *tree.Expression) (types.Value, error) {
	cache := stateKey[cachedValue](e.ID).get(f)
	if !cache.isValid || cache.changeCount != f.countSessionChanges(e) {
		value, err := f.Evaluate(e.Arguments[0])
		*cache = cachedValue{value, err, true, f.countSessionChanges(e)}
	}
	return cache.value, cache.err
}

// countSessionChanges returns the number of changes so far that invalidate e, a CachedKind. Only a routine can read currval and be stable.
func (f *Frame) countSessionChanges(e *tree.Expression) int {
	switch {
	case !e.IsSessionCache:
		return 0
	case e.IsCostly:
		return f.Execution.SettingChangeCount + f.Execution.SequenceChangeCount
	}
	return f.Execution.SettingChangeCount
}

func (f *Frame) evaluateCase(e *tree.Expression) (types.Value, error) {
	conditions, results := e.Arguments[:len(e.Arguments)/2], e.Arguments[len(e.Arguments)/2:]
	for index, condition := range conditions {
		if value, err := f.Evaluate(condition); err != nil {
			return types.Null, err
		} else if value.Bool() {
			return f.Evaluate(results[index+1])
		}
	}
	return f.Evaluate(results[0])
}

func (f *Frame) evaluateCoalesce(e *tree.Expression) (types.Value, error) {
	for _, argument := range e.Arguments {
		if value, err := f.Evaluate(argument); err != nil || !value.IsNull() {
			return value, err
		}
	}
	return types.Null, nil
}

func (f *Frame) evaluateLet(e *tree.Expression) (_ types.Value, err error) {
	if f.slots[e.ID], err = f.Evaluate(e.Arguments[0]); err != nil {
		return types.Null, err
	}
	return f.Evaluate(e.Arguments[1])
}

func (f *Frame) evaluateDomainCheck(e *tree.Expression) (types.Value, error) {
	value, err := f.Evaluate(e.Arguments[0])
	check := builtin.CheckDomain
	switch {
	case err != nil:
		return types.Null, err
	case e.Kind == tree.NullDomainCheckKind && value.IsNull():
		return value, f.Execution.Host.CheckDomain(e.Target, value)
	case e.Kind == tree.NullDomainCheckKind:
		return value, nil
	case e.Kind == tree.FieldDomainCheckKind:
		check = builtin.CheckDomainFields
	}
	return callLimits{}.runCall(f, value.GetSize(), func() (types.Value, error) { return value, check(f.Execution.CallSession, e.Target, value) })
}

// evaluateUnary evaluates the operations on one value that cannot fail.
func (f *Frame) evaluateUnary(e *tree.Expression) (types.Value, error) {
	value, err := f.Evaluate(e.Arguments[0])
	if err != nil {
		return types.Null, err
	}
	switch e.Kind {
	case tree.NotKind:
		if !value.IsNull() {
			return types.NewBool(!value.Bool()), nil
		}
	case tree.IsNullKind, tree.IsNotNullKind:
		return types.NewBool(value.IsNull() == (e.Kind == tree.IsNullKind)), nil
	case tree.FieldsNullKind, tree.FieldsNotNullKind:
		passes := func(field types.Value) bool { return field.IsNull() == (e.Kind == tree.FieldsNullKind) }
		if record := value.Record(); record != nil {
			return types.NewBool(collect.All(record.Fields, passes)), nil
		}
		return types.NewBool(passes(value)), nil
	case tree.BooleanTestKind:
		return types.NewBool(e.Accepted.Accepts(types.Compare(value, e.Value))), nil
	case tree.FieldKind:
		if fields := value.Elements(); e.Index < len(fields) {
			return fields[e.Index], nil
		}
	}
	return types.Null, nil
}

// pushOperands returns space for count values, which stays valid until popOperands, even if a later call replaces the stack.
func (f *Frame) pushOperands(count int) []types.Value {
	start := f.operandCount
	if f.operandCount += count; f.operandCount > len(f.operands) {
		f.operands = make([]types.Value, f.operandCount+start)
	}
	return f.operands[start:f.operandCount:f.operandCount]
}

func (f *Frame) popOperands(values []types.Value) {
	clear(values)
	f.operandCount -= len(values)
}

// evaluateNary evaluates the operations that take the values of all their arguments, NULL included.
func (f *Frame) evaluateNary(e *tree.Expression) (result types.Value, err error) {
	values := f.pushOperands(len(e.Arguments))
	if err = f.EvaluateAll(e.Arguments, values); err == nil {
		result, err = callLimits{e.ParsesDocuments}.runCall(f, getRowSize(values), func() (types.Value, error) {
			if e.Kind != tree.CallKind {
				return f.applyOperation(e, values)
			} else if e.Function.Strict && slices.ContainsFunc(values, types.Value.IsNull) {
				return types.Null, nil
			}
			return e.Function.Call(f.Execution.CallSession, values)
		})
	}
	f.popOperands(values)
	return result, err
}

func (f *Frame) applyOperation(e *tree.Expression, values []types.Value) (types.Value, error) {
	switch e.Kind {
	case tree.RowKind, tree.CompositeKind:
		return types.NewRecord(e.Target, slices.Clone(values)), nil
	case tree.ArrayKind:
		return types.NewArray(slices.Clone(values)), nil
	case tree.NestedArrayKind:
		return types.StackArrays(values)
	case tree.ElementKind, tree.SliceKind, tree.NameElementKind:
		return applySubscripts(e.Kind, values)
	case tree.SetElementKind:
		if slices.ContainsFunc(values[2:], types.Value.IsNull) {
			return types.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "array subscript in assignment must not be null")
		}
		return types.SetElement(values[0], values[1], collect.Map(values[2:], types.Value.Int)...)
	case tree.GreatestKind:
		return findExtremum(values, builtin.Greater), nil
	case tree.LeastKind:
		return findExtremum(values, builtin.Less), nil
	case tree.RowComparisonKind, tree.RowOperatorKind:
		return f.compareTuples(e.Comparator, values[:len(values)/2], values[len(values)/2:])
	case tree.DistinctKind:
		if values[0].IsNull() || values[1].IsNull() {
			return types.NewBool(values[0].IsNull() != values[1].IsNull()), nil
		}
		isEqual, err := callOperator(f, e.Function, values[0], values[1])
		return types.NewBool(!isEqual.Bool()), err
	case tree.NullIfKind:
		if isEqual, err := callOperator(f, e.Function, values[0], values[1]); err != nil || isEqual.Bool() {
			return types.Null, err
		}
	case tree.NullIfTrueKind:
		if values[1].Bool() {
			return types.Null, nil
		}
	case tree.WholeRowKind:
		if values[1].IsNull() {
			return types.Null, nil
		}
	}
	return values[0], nil
}

func findExtremum(values []types.Value, better builtin.Ordering) (best types.Value) {
	for _, value := range values {
		if !value.IsNull() && (best.IsNull() || better.Accepts(types.Compare(value, best))) {
			best = value
		}
	}
	return best
}

// applySubscripts takes a container followed by its subscripts.
func applySubscripts(kind tree.ExpressionKind, values []types.Value) (types.Value, error) {
	switch {
	case slices.ContainsFunc(values, types.Value.IsNull):
		return types.Null, nil
	case kind == tree.NameElementKind:
		name, offset := values[0].Text(), values[1].Int()
		if offset < 0 || offset >= int64(types.Name.Size) {
			return types.Null, nil
		}
		return types.Char.ParseBinary([]byte(name[min(len(name), int(offset)):min(len(name), int(offset)+1)]))
	case len(values) == 2:
		return values[0].Array().GetElement(values[1].Int()), nil
	}
	subscripts := collect.Map(values[1:], types.Value.Int)
	if kind == tree.SliceKind {
		return values[0].Array().GetSlice(subscripts[:len(subscripts)/2], subscripts[len(subscripts)/2:]), nil
	}
	return values[0].Array().GetElement(subscripts...), nil
}

type cachedValue struct {
	value   types.Value
	err     error
	isValid bool
	// changeCount is the result of countSessionChanges after the evaluation.
	changeCount int
}

func (v *cachedValue) reset(*Frame) { *v = cachedValue{} }
