package tree

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// This file derives the volatility and the side effects of every node from its children.

// Effects is the set of what an expression, a relation or a query contains at any depth, even inside a cached subquery.
type Effects uint8

const (
	// randomEffect is a call with builtin.Function.IsRandom.
	randomEffect Effects = 1 << iota
	// timingEffect is any other volatile call, a row lock or a write. Its result can depend on when it runs.
	timingEffect
	// sideEffect is a call of a routine that may write, a change of a sequence or a setting, an advisory lock, a row lock or a write.
	// docs/reference/sql-functions.md lists what a plan guarantees for it.
	sideEffect
	// rowOrderEffect is a query whose rows can depend on the order of a scan.
	rowOrderEffect
	// sessionEffect is a stable operation, whose result can depend on a setting, or a call of a stored routine.
	sessionEffect
	// catalogEffect is a scan of a system table.
	catalogEffect
	// sequenceReadEffect is a call of currval, lastval or a stored routine without side effects.
	sequenceReadEffect

	// WriteEffects are those of a write or a row lock.
	WriteEffects = timingEffect | sideEffect
)

// HasVolatilePart reports whether two runs in one statement can differ in their results or side effects, unless those are cached.
func (e Effects) HasVolatilePart() bool { return e&(randomEffect|timingEffect) != 0 }

// DependsOnTiming is HasVolatilePart without the functions that only return random values.
func (e Effects) DependsOnTiming() bool { return e&timingEffect != 0 }

// HasSideEffects does not imply a volatile value: a subquery that is cached counts as stable.
func (e Effects) HasSideEffects() bool { return e&sideEffect != 0 }

// DependsOnPlan reports whether the order of a scan can decide the result.
func (e Effects) DependsOnPlan() bool { return e&rowOrderEffect != 0 }

// ReadsSession reports whether a later evaluation in the same snapshot could be told from an earlier one.
func (e Effects) ReadsSession() bool { return e&(sessionEffect|timingEffect) != 0 }

// MayReadSequenceValue reports whether the result can depend on earlier calls of nextval.
func (e Effects) MayReadSequenceValue() bool { return e&sequenceReadEffect != 0 }

// ReadsCatalog reports whether a system table is scanned.
func (e Effects) ReadsCatalog() bool { return e&catalogEffect != 0 }

// StoredRoutine is the builtin.Function.Definition of a function that calls a routine of the catalog.
type StoredRoutine struct {
	OID types.OID
	// HasVolatileAccess is set if the routine can reach a volatile one, whatever its own volatility.
	HasVolatileAccess bool
}

// readOnlyVolatileFunctions holds the volatile built-in functions without side effects, other than the random ones and those of sequences.
var readOnlyVolatileFunctions = []string{"clock_timestamp", "uuidv7"}

func getFunctionEffects(function *builtin.Function) Effects {
	switch stored, isStored := function.Definition.(StoredRoutine); {
	case function.Volatility != builtin.Volatile && stored.HasVolatileAccess:
		return sideEffect
	case function.Volatility != builtin.Volatile && isStored:
		return sessionEffect | sequenceReadEffect
	case function.Volatility == builtin.Stable:
		return sessionEffect
	case function.Name == "currval" || function.Name == "lastval":
		return timingEffect | sequenceReadEffect
	case function.Volatility != builtin.Volatile:
		return 0
	case function.IsRandom:
		return randomEffect
	case slices.Contains(readOnlyVolatileFunctions, function.Name):
		return timingEffect
	}
	return WriteEffects
}

// GetEffects ignores nil entries.
func GetEffects(expressions ...*Expression) (result Effects) {
	for _, e := range expressions {
		if e != nil {
			result |= e.Effects
		}
	}
	return result
}

// Properties holds the fields of an expression that follow from the others.
type Properties struct {
	// Inputs holds the slots that the expression reads.
	Inputs SlotSet
	// NodeCount counts a shared subexpression once per use.
	NodeCount  int
	Volatility builtin.Volatility
	// DeclaredVolatility comes only from functions, casts and subqueries. It decides whether an index or a generated column may
	// store the value. The other volatility is weaker where a part must not be folded, such as the check of a domain.
	DeclaredVolatility builtin.Volatility
	// IsCostly is set if the expression runs a subquery or a stored routine.
	IsCostly bool
	// ParsesDocuments is set if the node itself is a built-in function or a cast that takes or returns JSON.
	ParsesDocuments bool
	Effects
}

func (p *Properties) addVolatility(volatility builtin.Volatility) {
	p.Volatility, p.DeclaredVolatility = max(p.Volatility, volatility), max(p.DeclaredVolatility, volatility)
}

func deriveProperties(e *Expression) Properties {
	p := Properties{Inputs: GetInputs(e.Arguments...), NodeCount: 1, Effects: GetEffects(e.Arguments...)}
	for _, argument := range e.Arguments {
		p.Volatility, p.DeclaredVolatility = max(p.Volatility, argument.Volatility), max(p.DeclaredVolatility, argument.DeclaredVolatility)
		p.NodeCount += argument.NodeCount
		p.IsCostly = p.IsCostly || argument.IsCostly
	}
	if function := e.Function; function != nil {
		_, isStored := function.Definition.(StoredRoutine)
		p.IsCostly, p.ParsesDocuments = p.IsCostly || isStored, !isStored && HasDocument(function.Result, e.Arguments)
		p.Effects |= getFunctionEffects(function)
		p.addVolatility(function.Volatility)
	}
	switch e.Kind {
	case SlotKind:
		p.Inputs = SlotSet{e.Index}
	case RowComparisonKind, RowOperatorKind, AnyKind, AllKind:
		if p.addVolatility(e.Comparator.Volatility); e.Comparator.Volatility == builtin.Stable {
			p.Effects |= sessionEffect
		}
	case OperandKind, DomainCheckKind, FieldDomainCheckKind: // ALTER DOMAIN can change the outcome, but not the value.
		p.Volatility = max(p.Volatility, builtin.Stable)
	case DefaultKind:
		p.Effects |= timingEffect
		p.addVolatility(builtin.Volatile)
	case CachedKind:
		p.Volatility, p.DeclaredVolatility = min(p.Volatility, builtin.Stable), min(p.DeclaredVolatility, builtin.Stable)
	case SubqueryKind:
		q := e.Subquery.Query
		p.Inputs, p.IsCostly, p.Effects = q.Level.OuterInputs, true, q.Effects
		if p.addVolatility(builtin.Stable); q.HasVolatilePart() {
			p.addVolatility(builtin.Volatile)
		}
	}
	return p
}

// HasDocument reports whether result, or the type of one of arguments, is json or jsonb.
func HasDocument(result *types.Type, arguments []*Expression) bool {
	isDocument := func(t *types.Type) bool { return t.Is(types.JSON) || t.Is(types.JSONB) }
	return isDocument(result) || slices.ContainsFunc(arguments, func(e *Expression) bool { return isDocument(e.ValueType) })
}

func (c Call) getEffects() Effects {
	return getFunctionEffects(c.Function) | GetEffects(c.Arguments...)
}

// GetEffects returns the effects of the leaves and the conditions of n.
func (n *FromNode) GetEffects() Effects {
	result := GetEffects(n.Conditions...)
	if n.Source != nil {
		result |= n.Source.getEffects()
	}
	for _, child := range n.Children {
		result |= child.GetEffects()
	}
	return result
}

// HasSideEffects reports whether n is a leaf that can be the operand of a join, and whose reading has some.
func (n *FromNode) HasSideEffects() bool {
	switch n.Source.(type) {
	case *SubquerySource, *FunctionSource, *CommonTableSource, *SetOperation:
		return n.Source.getEffects().HasSideEffects()
	}
	return false
}

func (*SystemSource) getEffects() Effects      { return catalogEffect }
func (*SequenceSource) getEffects() Effects    { return 0 }
func (*LiteralRowsSource) getEffects() Effects { return 0 }
func (*WorkTableSource) getEffects() Effects   { return 0 }
func (s *SubquerySource) getEffects() Effects  { return s.Query.Effects }
func (s *SetOperation) getEffects() Effects    { return s.Left.Query.Effects | s.Right.Query.Effects }

// All readers of a WITH query get the same rows. One that modifies data runs whether or not it is read.
func (s *CommonTableSource) getEffects() Effects {
	if q := s.Table.Query; q.Command == "" {
		return q.Effects & sideEffect
	}
	return 0
}

func (s *ValuesSource) getEffects() (result Effects) {
	for _, row := range s.Rows {
		result |= GetEffects(row...)
	}
	return result
}

func (s *FunctionSource) getEffects() (result Effects) {
	for _, scan := range s.Scans {
		if result |= GetEffects(scan.Value); scan.Value == nil {
			result |= scan.Call.getEffects()
		}
	}
	return result
}

// A write subsumes the effects of the expressions of its statement.
func (*Modification) getEffects() Effects { return WriteEffects }

// DeriveEffects sets the effects of q, whose clauses are complete.
func (q *Query) DeriveEffects() {
	q.Effects = q.From.GetEffects() | GetEffects(q.Having, q.Limit, q.Offset) | GetEffects(slices.Concat(
		GetValues(q.Columns), q.GroupKeys, q.DistinctKeys, GetSortValues(q.Order), GetAssignedValues(slices.Concat(q.GroupValues, q.WindowValues, q.SortValues, q.LockedValues)),
	)...)
	for _, table := range q.With {
		q.Effects |= table.Query.Effects
	}
	for _, aggregate := range q.Level.Aggregates {
		q.Effects |= GetEffects(aggregate.listExpressions()...)
	}
	for _, w := range q.Level.Windows {
		q.Effects |= GetEffects(w.ListExpressions()...) | GetEffects(w.Offsets[:]...)
	}
	for _, set := range q.Level.SetCalls {
		q.Effects |= set.getEffects()
	}
	if slices.ContainsFunc(q.Locks, func(lock *RowLock) bool { return !lock.IsForWrite }) {
		q.Effects |= WriteEffects
	}
	if q.dependsOnRowOrder() {
		q.Effects |= rowOrderEffect
	}
}

func (e *Expression) IsVolatile() bool { return e.Volatility == builtin.Volatile }

// DependsOnSession reports whether e has a stable call, whose result a side effect of the same statement can change. A cached
// subquery keeps its result.
func (e *Expression) DependsOnSession() bool {
	if e.Kind == CachedKind {
		return e.IsSessionCache
	}
	return e.Function != nil && e.Function.Volatility != builtin.Immutable || slices.ContainsFunc(e.Arguments, (*Expression).DependsOnSession)
}

// IsInvariant reports whether e depends only on constants and parameters.
func (e *Expression) IsInvariant() bool {
	return len(e.Inputs) == 0 && e.Volatility == builtin.Immutable && !e.IsCostly
}

// IsKnownAtStart reports whether e can be evaluated for an estimate, before the statement runs.
func (e *Expression) IsKnownAtStart() bool {
	return len(e.Inputs) == 0 && !e.IsCostly && !e.IsVolatile()
}

// RepeatsSideEffects reports whether each evaluation of e can have side effects, unlike that of a cached subquery.
func RepeatsSideEffects(e *Expression) bool { return e.HasSideEffects() && e.IsVolatile() }

// ContainsSideEffects reports whether a leaf or a condition of n has side effects.
func (n *FromNode) ContainsSideEffects() bool {
	return n.ContainsNode(func(node *FromNode) bool {
		return node.HasSideEffects() || slices.ContainsFunc(node.Conditions, (*Expression).HasSideEffects)
	})
}

// IsRepeatable reports whether a second scan of n yields the same rows and has no further side effects.
func (n *FromNode) IsRepeatable() bool {
	return !n.ContainsNode(func(node *FromNode) bool {
		return node.GetSubquery() != nil && node.GetSubquery().HasVolatilePart() || node.HasSideEffects() && len(node.Requires) > 0 ||
			slices.ContainsFunc(node.Conditions, RepeatsSideEffects)
	})
}

// dependsOnRowOrder reports whether q does more than filter, project and group with aggregates that ignore the order of their input.
func (q *Query) dependsOnRowOrder() bool {
	return q.HasVolatilePart() || len(q.Level.Windows)+len(q.Level.SetCalls)+len(q.CorrelatedWith) > 0 ||
		q.DistinctKeys != nil || q.Order != nil || q.Limit != nil || q.Offset != nil ||
		slices.ContainsFunc(q.Level.Aggregates, func(a *AggregateCall) bool {
			return a.Result.ValueType.Kind == types.KindFloat ||
				!slices.Contains([]string{"count", "sum", "avg", "min", "max", "bool_and", "bool_or"}, a.Function.Name)
		})
}
