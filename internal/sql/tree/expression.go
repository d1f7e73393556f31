package tree

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// ExpressionKind is the operation of an expression.
type ExpressionKind uint8

// The kinds of expressions. Each comment names the fields and the arguments of its kind.
const (
	// ConstantKind has value.
	ConstantKind ExpressionKind = iota
	// ParameterKind and SlotKind have index.
	ParameterKind
	SlotKind
	// CastKind converts its argument with function.
	CastKind
	// SessionLiteralKind is a CastKind of a client's literal, such as 'now', whose value depends on the session.
	SessionLiteralKind
	// ComparisonKind compares two values of one kind by types.Compare, and has accepted.
	ComparisonKind
	// RowComparisonKind is a RowOperatorKind that follows from types.Compare, and has accepted.
	RowComparisonKind
	AndKind
	OrKind
	NotKind
	IsNullKind
	IsNotNullKind
	// RowKind constructs a record of target. It compares field by field.
	RowKind
	// SubqueryKind has subquery, and an index that equal subqueries share.
	SubqueryKind
	// CachedKind evaluates its argument once, even if that fails, until the state id is reset.
	CachedKind

	// CallKind calls function. This kind and the following ones satisfy IsCall.
	CallKind
	// RowOperatorKind applies comparator to the left fields, which the right fields follow.
	RowOperatorKind
	// AnyKind and AllKind apply comparator to their operands and to the tuples that the last argument, an array, concatenates.
	AnyKind
	AllKind
	// DistinctKind and NullIfKind have the equality as function.
	DistinctKind
	NullIfKind
	// NullIfTrueKind is its first argument unless the second is true.
	NullIfTrueKind
	// FieldsNullKind and FieldsNotNullKind test all fields of a record.
	FieldsNullKind
	FieldsNotNullKind
	// BooleanTestKind compares its argument with value, which may be NULL, and has accepted.
	BooleanTestKind
	// CaseKind has the conditions, the ELSE result and the other results.
	CaseKind
	CoalesceKind
	GreatestKind
	LeastKind
	ArrayKind
	NestedArrayKind
	// CompositeKind is a RowKind that compares as one value, in which NULL fields are equal.
	CompositeKind
	// WholeRowKind is its first argument unless the second is NULL.
	WholeRowKind
	// FieldKind selects the field at index.
	FieldKind
	// ElementKind has an array and subscripts, and SliceKind an array, the lower bounds and the upper bounds.
	ElementKind
	SliceKind
	// NameElementKind selects one byte of a value of the type name.
	NameElementKind
	// SetElementKind has an array, the new element and subscripts.
	SetElementKind
	// LetKind stores its first argument in the slot id, from which OperandKind reads it in the second.
	LetKind
	OperandKind
	// DomainCheckKind checks the domain of target, FieldDomainCheckKind those of its fields, and NullDomainCheckKind only a NULL.
	DomainCheckKind
	FieldDomainCheckKind
	NullDomainCheckKind
	// DefaultKind is the default of the column at position index of the statement's target table number id.
	DefaultKind
	// OncePerRowKind tests its first argument once for each value of the others, which identify a row, until the state id is reset.
	// No rewrite moves it.
	OncePerRowKind
	// RefusedKind fails with the SQLSTATE name and the message value.
	RefusedKind
)

// Expression is an immutable, typed scalar expression. Use NewExpression.
type Expression struct {
	Kind ExpressionKind
	// Accepted holds the results for which a comparison is true.
	Accepted    builtin.Ordering
	CastContext builtin.CastContext
	// IsAlwaysNull is set for a strict operation on NULL. It evaluates only the invariant parts of its arguments, and those with
	// parameters only if HasConstantParameters.
	IsAlwaysNull, HasConstantParameters bool
	// AllowsProbes is set for an IN in which NULL equals false.
	AllowsProbes bool
	// IsSessionCache is set for a CachedKind whose argument is evaluated again after a change of a setting or a sequence.
	IsSessionCache bool
	// IsRowValue is set for a column of an inlined WITH query that reads no slot, but that PostgreSQL reads from materialized rows.
	IsRowValue bool
	// Name is that of the function or operator, or of the type of a cast.
	Name      string
	ValueType *types.Type
	Arguments []*Expression
	Value     types.Value
	Index     int
	// ID, unlike index, may differ between equal expressions.
	ID int
	// Target is the type that the operation has produced. A cast that converts nothing changes only ValueType.
	Target     *types.Type
	Function   *builtin.Function
	Comparator *Comparator
	// Subquery is also set for an AnyKind or AllKind over one.
	Subquery *Subquery
	// ColumnName is set if the expression was written as a column reference.
	ColumnName string
	// Origin, if it is set, is the column of a merged query, or the whole row of a relation, that the expression stands for.
	Origin *Column
	// FoldedFrom is the expression that a constant replaces, if that reads such a column.
	FoldedFrom *Expression
	Properties
}

// NewExpression returns e with its properties and its collation.
func NewExpression(e Expression) *Expression {
	e.ValueType = InheritCollation(e.ValueType, e.Arguments...)
	e.Properties = deriveProperties(&e)
	CheckNodeCount(e.NodeCount)
	if e.ValueType != nil && e.ValueType.CountNestedFields() > maxNestedFields {
		panic(failure.New(sqlerr.StatementTooComplex, "row type exceeds the limit of %d fields, nested ones included", maxNestedFields))
	}
	return &e
}

// NewOperation returns an expression of a kind that has only arguments.
func NewOperation(kind ExpressionKind, valueType *types.Type, arguments ...*Expression) *Expression {
	return NewExpression(Expression{Kind: kind, ValueType: valueType, Arguments: arguments})
}

func NewConstant(value types.Value, valueType *types.Type) *Expression {
	return NewExpression(Expression{Kind: ConstantKind, ValueType: valueType, Value: value})
}

func NewParameter(index int, valueType *types.Type) *Expression {
	return NewExpression(Expression{Kind: ParameterKind, ValueType: valueType, Index: index})
}

func NewSlot(index int, valueType *types.Type) *Expression {
	return NewExpression(Expression{Kind: SlotKind, ValueType: valueType, Index: index})
}

// NewCall returns an expression of a kind that has a function.
func NewCall(kind ExpressionKind, function *builtin.Function, valueType *types.Type, arguments ...*Expression) *Expression {
	return NewExpression(Expression{Kind: kind, Name: function.Name, Function: function, ValueType: valueType, Arguments: arguments})
}

// NewRefusal returns an expression whose evaluation fails.
func NewRefusal(code sqlerr.Code, message string, valueType *types.Type) *Expression {
	return NewExpression(Expression{Kind: RefusedKind, Name: code, Value: types.NewText(message), ValueType: valueType})
}

// NewJunction returns the AND or OR of arguments, in three-valued logic.
func NewJunction(kind ExpressionKind, arguments []*Expression) *Expression {
	if len(arguments) == 1 {
		return arguments[0]
	}
	return NewOperation(kind, types.Bool, arguments...)
}

func NewNegation(argument *Expression) *Expression {
	return NewOperation(NotKind, types.Bool, argument)
}

// NewNullTest returns IS NULL or IS NOT NULL. A composite value passes if all of its fields do.
func NewNullTest(argument *Expression, expectsNull bool) *Expression {
	kind, recordKind := IsNotNullKind, FieldsNotNullKind
	if expectsNull {
		kind, recordKind = IsNullKind, FieldsNullKind
	}
	if argument.ValueType.Kind == types.KindRecord {
		kind = recordKind
	}
	return NewOperation(kind, types.Bool, argument)
}

// NewComparison returns a comparison of two values of one kind by types.Compare.
func NewComparison(accepted builtin.Ordering, left, right *Expression) *Expression {
	return NewExpression(Expression{Kind: ComparisonKind, Name: ComparisonNames[accepted], Accepted: accepted, ValueType: types.Bool, Arguments: []*Expression{left, right}})
}

// IsCall reports whether e computes a value in a way that depends on the types and collations of its arguments.
func (e *Expression) IsCall() bool { return e.Kind >= CallKind }

// GetMembership returns the parts of e if it is true exactly when operands equal one of the tuples in list, and otherwise nil.
func (e *Expression) GetMembership() (operands []*Expression, list *Expression) {
	if !e.IsMembership() {
		return nil, nil
	}
	last := len(e.Arguments) - 1
	return e.Arguments[:last:last], e.Arguments[last]
}

// IsMembership reports whether e is IN or = ANY by types.Compare.
func (e *Expression) IsMembership() bool { return e.Kind == AnyKind && e.Comparator.isHashable() }

// GetSemiJoin returns nil unless a rewrite has found that e, an IN or EXISTS, is a semi-join.
func (e *Expression) GetSemiJoin() *SemiJoin {
	if e.Subquery == nil {
		return nil
	}
	return e.Subquery.SemiJoin
}

// ContainsKind reports whether e or one of its subexpressions has kind.
func (e *Expression) ContainsKind(kind ExpressionKind) bool {
	return e.Kind == kind || slices.ContainsFunc(e.Arguments, func(argument *Expression) bool { return argument.ContainsKind(kind) })
}

var (
	TrueValue  = types.NewBool(true)
	FalseValue = types.NewBool(false)

	TrueConstant  = NewConstant(TrueValue, types.Bool)
	falseConstant = NewConstant(FalseValue, types.Bool)
)

func (e *Expression) WithType(valueType *types.Type) *Expression {
	duplicate := *e
	duplicate.ValueType = valueType
	return &duplicate
}

// AsComposite returns e in a form that compares as one value, in which NULL fields are equal.
func (e *Expression) AsComposite() *Expression {
	if e.Kind != RowKind {
		return e
	}
	composite := *e
	composite.Kind = CompositeKind
	return &composite
}

func (e *Expression) IsUnknown() bool { return e.ValueType.Is(types.Unknown) }

func (e *Expression) IsNullConstant() bool { return e.Kind == ConstantKind && e.Value.IsNull() }

func GetTypes(expressions []*Expression) []*types.Type {
	return collect.Map(expressions, func(e *Expression) *types.Type { return e.ValueType })
}

func NewFieldSelection(record *Expression, index int) *Expression {
	return NewExpression(Expression{Kind: FieldKind, Index: index, ValueType: record.ValueType.Fields[index].Type, Arguments: []*Expression{record}})
}

// GetWholeRowField returns the column that e selects from the whole row of a relation, or nil.
func (e *Expression) GetWholeRowField() *Expression {
	if e.Kind != FieldKind {
		return nil
	}
	record := e.Arguments[0]
	if record.Kind == WholeRowKind {
		record = record.Arguments[0]
	}
	if record.Kind == CompositeKind {
		return record.Arguments[e.Index]
	}
	return nil
}

// HasParameter reports whether e reads a parameter. Outside a client's statement, that is a variable or a column.
func HasParameter(e *Expression) bool { return e.ContainsKind(ParameterKind) }

// DeriveCollation returns the collation of an operation on arguments.
func DeriveCollation(arguments ...*Expression) (collation types.Collation) {
	for _, argument := range arguments {
		collation = collation.CombineWith(argument.ValueType.Collation)
	}
	return collation
}

// InheritCollation returns the type of a result that is computed from arguments.
func InheritCollation(result *types.Type, arguments ...*Expression) *types.Type {
	if collation := DeriveCollation(arguments...); collation != types.DefaultCollation {
		return result.WithCollation(collation)
	}
	return result
}
