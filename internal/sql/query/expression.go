package query

import (
	"slices"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// expressionKind distinguishes the expressions that the planner or the binder looks into.
type expressionKind uint8

const (
	// callKind is any computation that its name and arguments identify.
	callKind expressionKind = iota
	constantKind
	parameterKind
	slotKind
	castKind
	comparisonKind
	// rowComparisonKind has the left fields followed by the right fields as its arguments.
	rowComparisonKind
	andKind
	orKind
	notKind
	isNullKind
	isNotNullKind
	rowKind
	subqueryKind
)

// expression is an immutable, typed and compiled scalar expression.
type expression struct {
	kind      expressionKind
	name      string
	valueType *types.Type
	arguments []*expression
	evaluate  evaluator
	// inputs holds the slots that evaluate reads.
	inputs     slotSet
	volatility builtin.Volatility
	// declaredVolatility comes only from functions, casts and subqueries. It decides whether an index or a generated column may
	// store the value. volatility is weaker where a part must not be folded, such as the check of a domain.
	declaredVolatility builtin.Volatility
	// nodeCount counts a shared subexpression once per use.
	nodeCount int
	// isCostly is set if evaluate runs a subquery or a stored routine.
	isCostly bool
	// hasSideEffects does not imply a volatile value: a subquery that is cached counts as stable.
	hasSideEffects bool
	// isAlwaysNull is set for a strict operation on NULL.
	isAlwaysNull bool

	// value is that of a constant, and index that of a slot or parameter.
	value types.Value
	index int
	// accepted holds the results for which a comparison is true.
	accepted builtin.Ordering
	// membership is set if the expression is true exactly when some operands are in a list.
	membership *membership
	semiJoin   *semiJoin
	// outerColumns holds the columns of enclosing queries that a subquery names.
	outerColumns []*expression
	// literal is the syntax of a quoted constant.
	literal *ast.String
	// columnName is set if the expression was written as a column reference.
	columnName string
}

// membership describes IN or = ANY for the planner.
type membership struct {
	operands []*expression
	// list returns the tuples, concatenated. inputs holds the slots that it reads.
	list   func(f *frame) ([]types.Value, error)
	inputs slotSet
}

var (
	trueValue  = types.NewBool(true)
	falseValue = types.NewBool(false)

	trueConstant  = newConstant(trueValue, types.Bool)
	falseConstant = newConstant(falseValue, types.Bool)
)

func newExpression(kind expressionKind, name string, valueType *types.Type, evaluate evaluator, arguments ...*expression) *expression {
	e := &expression{
		kind: kind, name: name, valueType: inheritCollation(valueType, arguments...), evaluate: evaluate, arguments: arguments,
		inputs: getInputs(arguments...), nodeCount: 1,
	}
	for _, argument := range arguments {
		e.volatility, e.declaredVolatility = max(e.volatility, argument.volatility), max(e.declaredVolatility, argument.declaredVolatility)
		e.nodeCount += argument.nodeCount
		e.isCostly = e.isCostly || argument.isCostly
		e.hasSideEffects = e.hasSideEffects || argument.hasSideEffects
	}
	checkNodeCount(e.nodeCount)
	if valueType != nil && valueType.CountNestedFields() > maxNestedFields {
		panic(newFailure(sqlerr.StatementTooComplex, "row type exceeds the limit of %d fields, nested ones included", maxNestedFields))
	}
	return e
}

func newConstant(value types.Value, valueType *types.Type) *expression {
	e := newExpression(constantKind, "", valueType, func(*frame) (types.Value, error) { return value, nil })
	e.value = value
	return e
}

func newParameter(index int, valueType *types.Type) *expression {
	e := newExpression(parameterKind, "", valueType, func(f *frame) (types.Value, error) { return f.parameters[index], nil })
	e.index = index
	return e
}

func newSlot(index int, valueType *types.Type) *expression {
	e := newExpression(slotKind, "", valueType, func(f *frame) (types.Value, error) { return f.slots[index], nil })
	e.index, e.inputs = index, slotSet{index}
	return e
}

// newCall returns an expression that passes the values of arguments to call, NULL included.
func (c *compiler) newCall(name string, valueType *types.Type, call func(f *frame, values []types.Value) (types.Value, error), arguments ...*expression) *expression {
	return c.newLimitedCall(name, valueType, callLimits{}, call, arguments...)
}

func (c *compiler) newLimitedCall(
	name string, valueType *types.Type, limits callLimits, call func(f *frame, values []types.Value) (types.Value, error), arguments ...*expression,
) *expression {
	evaluators, first := getEvaluators(arguments), c.allocateSlots(len(arguments))
	return newExpression(callKind, name, valueType, func(f *frame) (types.Value, error) {
		values := f.slots[first : first+len(evaluators)]
		if err := f.evaluateAll(evaluators, values); err != nil {
			return types.Null, err
		}
		return limits.runCall(f, getRowSize(values), func() (types.Value, error) { return call(f, values) })
	}, arguments...)
}

// newUnary returns an expression that passes the value of argument to convert, NULL included.
func newUnary(kind expressionKind, name string, valueType *types.Type, argument *expression, convert func(value types.Value) types.Value) *expression {
	evaluate := argument.evaluate
	return newExpression(kind, name, valueType, func(f *frame) (types.Value, error) {
		value, err := evaluate(f)
		if err != nil {
			return types.Null, err
		}
		return convert(value), nil
	}, argument)
}

// addVolatility weakens the volatility of the new expression e.
func (c *compiler) addVolatility(e *expression, volatility builtin.Volatility) *expression {
	if volatility == builtin.Volatile {
		c.volatileCount++
	}
	e.volatility, e.declaredVolatility = max(e.volatility, volatility), max(e.declaredVolatility, volatility)
	return e
}

func (e *expression) withType(valueType *types.Type) *expression {
	duplicate := *e
	duplicate.valueType = valueType
	return &duplicate
}

// asComposite returns e in a form that compares as one value, in which NULL fields are equal.
func (e *expression) asComposite() *expression {
	if e.kind != rowKind {
		return e
	}
	composite := *e
	composite.kind = callKind
	return &composite
}

func (e *expression) isVolatile() bool { return e.volatility == builtin.Volatile }

func (e *expression) isUnknown() bool { return e.valueType.Is(types.Unknown) }

func (e *expression) isNullConstant() bool { return e.kind == constantKind && e.value.IsNull() }

// isEqual reports whether e and other are the same computation.
func (e *expression) isEqual(other *expression) bool {
	switch {
	case e == other:
		return true
	case e.kind != other.kind || e.name != other.name || e.index != other.index:
		return false
	case e.kind == callKind && deriveCollation(e.arguments...).IsASCII() != deriveCollation(other.arguments...).IsASCII():
		return false
	case e.kind == constantKind:
		return isSameType(e.valueType, other.valueType) && e.value.IsNull() == other.value.IsNull() &&
			e.valueType.FormatText(e.value, nil) == other.valueType.FormatText(other.value, nil)
	case e.name == "ROW" && !isSameType(e.valueType, other.valueType):
		return false
	case e.kind == callKind || e.kind == castKind:
		return slices.EqualFunc(e.arguments, other.arguments, (*expression).isEqualArgument)
	}
	return slices.EqualFunc(e.arguments, other.arguments, (*expression).isEqual)
}

// isEqualArgument is isEqual for the arguments of calls. A cast that converts nothing keeps the value, but can select
// another overload.
func (e *expression) isEqualArgument(other *expression) bool {
	return e.isEqual(other) && isSameType(e.valueType, other.valueType)
}

// isSameType ignores modifiers, collations and domains, but not the names of fields.
func isSameType(left, right *types.Type) bool {
	return left == right || left.Is(right) && (left.Element == nil || isSameType(left.Element, right.Element)) &&
		slices.EqualFunc(left.Fields, right.Fields, func(a, b types.Field) bool { return a.Name == b.Name && isSameType(a.Type, b.Type) })
}

// contains reports whether part equals e or one of its subexpressions.
func (e *expression) contains(part *expression) bool {
	return e.isEqual(part) || slices.ContainsFunc(e.arguments, func(argument *expression) bool { return argument.contains(part) })
}

func getEvaluators(expressions []*expression) []evaluator {
	return mapItems(expressions, func(e *expression) evaluator { return e.evaluate })
}

func getTypes(expressions []*expression) []*types.Type {
	return mapItems(expressions, func(e *expression) *types.Type { return e.valueType })
}

const (
	// maxFoldedSize bounds the bytes of a constant that folding adds to a cached plan.
	maxFoldedSize = 4096
	// After maxFoldingDuration the remaining constants are left for the execution, which the client can cancel.
	maxFoldingDuration = time.Second
)

// fold replaces an immutable expression of constants by its value. An error is left for run time,
// because the expression may never be evaluated.
func (c *compiler) fold(e *expression) *expression {
	if e.volatility != builtin.Immutable || e.isCostly || c.foldingDuration > maxFoldingDuration || !c.isEnabled(tuning.ConstantFolding) ||
		slices.ContainsFunc(e.arguments, func(argument *expression) bool { return argument.kind != constantKind }) {
		return e
	}
	f := &c.foldFrame
	f.runtime, f.isFolding = c.runtime, true
	f.slots = append(f.slots, make([]types.Value, c.slotCount-len(f.slots))...)
	c.runtime.usesZoneAbbreviations = false // AT TIME ZONE is immutable, but sessions share the plan.
	start, wereUnchecked := time.Now(), c.runtime.areBodiesUnchecked
	c.runtime.areBodiesUnchecked = false // The plan also serves later statements.
	value, err := e.evaluate(f)
	c.runtime.areBodiesUnchecked = wereUnchecked
	c.foldingDuration += min(time.Since(start), maxFoldingDuration/8) // One pause of the process must not end the folding.
	if err == nil && value.GetSize() <= maxFoldedSize && !c.runtime.usesZoneAbbreviations {
		return newConstant(value, e.valueType)
	}
	return e
}

// foldStrict is fold for a new expression that is NULL if an argument is. As in PostgreSQL, the other
// arguments are then not evaluated, except for their constant parts.
func (c *compiler) foldStrict(e *expression) *expression {
	if slices.ContainsFunc(e.arguments, func(argument *expression) bool { return argument.isAlwaysNull || argument.isNullConstant() }) {
		checked := filterItems(e.arguments, func(argument *expression) bool {
			return hasConstantCall(argument) && (c.text != "" || !hasParameter(argument))
		})
		e.isAlwaysNull, e.evaluate = true, func(f *frame) (_ types.Value, err error) {
			for index := 0; err == nil && index < len(checked); index++ {
				_, _, err = f.reduceConstants(checked[index])
			}
			return types.Null, err
		}
	}
	return c.fold(e)
}

type cachedValue struct {
	value   types.Value
	err     error
	isValid bool
}

func (v *cachedValue) reset(*frame) { *v = cachedValue{} }

// cacheValue makes the new expression e evaluate once per execution, even if it fails. It must read no slot.
func (c *compiler) cacheValue(e *expression) *expression {
	return cacheValueAt(newState[cachedValue](c), e)
}

// cacheValueAt makes the new expression e evaluate once until the state at key is reset.
func cacheValueAt(key stateKey[cachedValue], e *expression) *expression {
	evaluate := e.evaluate
	e.evaluate = func(f *frame) (types.Value, error) {
		cache := key.get(f)
		if !cache.isValid {
			value, err := evaluate(f)
			*cache = cachedValue{value, err, true}
		}
		return cache.value, cache.err
	}
	return e
}

// newJunction returns the AND or OR of arguments, in three-valued logic.
func newJunction(kind expressionKind, arguments []*expression) *expression {
	if len(arguments) == 1 {
		return arguments[0]
	}
	evaluators, decisive := getEvaluators(arguments), kind == orKind
	return newExpression(kind, "", types.Bool, func(f *frame) (types.Value, error) {
		result := types.NewBool(!decisive)
		for _, evaluate := range evaluators {
			value, err := evaluate(f)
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
	}, arguments...)
}

func newNegation(argument *expression) *expression {
	return newUnary(notKind, "", types.Bool, argument, func(value types.Value) types.Value {
		if value.IsNull() {
			return value
		}
		return types.NewBool(!value.Bool())
	})
}

// newNullTest returns IS NULL or IS NOT NULL. A composite value passes if all of its fields do.
func newNullTest(argument *expression, expectsNull bool) *expression {
	kind, name := isNotNullKind, "IS NOT NULL"
	if expectsNull {
		kind, name = isNullKind, "IS NULL"
	}
	if argument.valueType.Kind == types.KindRecord {
		kind = callKind
	}
	return newUnary(kind, name, types.Bool, argument, func(value types.Value) types.Value {
		if record := value.Record(); record != nil {
			return types.NewBool(!slices.ContainsFunc(record.Fields, func(field types.Value) bool { return field.IsNull() != expectsNull }))
		}
		return types.NewBool(value.IsNull() == expectsNull)
	})
}

// splitJunction returns the operands of nested ANDs or ORs. e may be nil.
func splitJunction(kind expressionKind, e *expression) []*expression {
	if e == nil {
		return nil
	}
	if e.kind != kind {
		return []*expression{e}
	}
	var operands []*expression
	for _, argument := range e.arguments {
		operands = append(operands, splitJunction(kind, argument)...)
	}
	return operands
}

func splitConjuncts(e *expression) []*expression { return splitJunction(andKind, e) }

// newFilter returns a step that calls next if every conjunct is true. Costly conjuncts come late, and those with side effects last.
func newFilter(conjuncts []*expression, next step) step {
	if len(conjuncts) == 0 {
		return next
	}
	costly, cheap := partitionItems(conjuncts, func(e *expression) bool { return e.isCostly })
	last, first := partitionItems(append(cheap, costly...), hasSideEffects)
	evaluators := getEvaluators(append(first, last...))
	return func(f *frame) error {
		for _, evaluate := range evaluators {
			if value, err := evaluate(f); err != nil || !value.Bool() {
				return err
			}
		}
		return next(f)
	}
}

// newComparison returns a comparison of two values of one kind by types.Compare.
func newComparison(accepted builtin.Ordering, left, right *expression) *expression {
	evaluateLeft, evaluateRight := left.evaluate, right.evaluate
	e := newExpression(comparisonKind, comparisonNames[accepted], types.Bool, func(f *frame) (types.Value, error) {
		leftValue, err := evaluateLeft(f)
		if err != nil {
			return types.Null, err
		}
		rightValue, err := evaluateRight(f)
		if err != nil || leftValue.IsNull() || rightValue.IsNull() {
			return types.Null, err
		}
		var order int
		err = f.runComparison(leftValue.Kind(), leftValue.GetSize()+rightValue.GetSize(), func() { order = types.Compare(leftValue, rightValue) })
		return types.NewBool(accepted.Accepts(order)), err
	}, left, right)
	e.accepted = accepted
	return e
}

var comparisonNames = [...]string{
	builtin.Less: "<", builtin.Equal: "=", builtin.Greater: ">",
	builtin.Less | builtin.Equal: "<=", builtin.Greater | builtin.Equal: ">=", builtin.Less | builtin.Greater: "<>",
}

// commuteOrdering returns the ordering of a comparison whose operands are swapped.
func commuteOrdering(accepted builtin.Ordering) builtin.Ordering {
	return accepted&builtin.Equal | accepted&builtin.Less<<2 | accepted&builtin.Greater>>2
}

// requireOrdered checks that values of e can be sorted or grouped, and resolves an unknown type.
func (c *compiler) requireOrdered(e *expression, operation string) *expression {
	e = c.resolveUnknown(e)
	if !e.valueType.IsOrdered() {
		panic(newFailure(sqlerr.UndefinedFunction, "could not identify an %s operator for type %s", operation, e.valueType.GetSQLName()))
	}
	return e
}
