package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// windowFunctions holds the overloads of the functions that exist only with OVER.
var windowFunctions = map[string][]*builtin.Function{
	"row_number":   {newSignature(types.Int8)},
	"rank":         {newSignature(types.Int8)},
	"dense_rank":   {newSignature(types.Int8)},
	"percent_rank": {newSignature(types.Float8)},
	"cume_dist":    {newSignature(types.Float8)},
	"ntile":        {newSignature(types.Int4, types.Int4)},
	"lag":          shiftOverloads,
	"lead":         shiftOverloads,
	"first_value":  {newSignature(types.AnyElement, types.AnyElement)},
	"last_value":   {newSignature(types.AnyElement, types.AnyElement)},
	"nth_value":    {newSignature(types.AnyElement, types.AnyElement, types.Int4)},
}

var shiftOverloads = []*builtin.Function{
	newSignature(types.AnyCompatible, types.AnyCompatible),
	newSignature(types.AnyCompatible, types.AnyCompatible, types.Int4),
	newSignature(types.AnyCompatible, types.AnyCompatible, types.Int4, types.AnyCompatible),
}

func newSignature(result *types.Type, arguments ...*types.Type) *builtin.Function {
	return &builtin.Function{Arguments: arguments, Result: result}
}

func (s *scope) bindWindowCall(syntax *ast.FuncCall, name string) *tree.Expression {
	switch {
	case s.features&allowsWindows == 0 && s.clause == "aggregate function calls":
		panic(failure.New(sqlerr.GroupingError, "aggregate function calls cannot contain window function calls"))
	case s.features&allowsWindows == 0:
		panic(failure.New(sqlerr.WindowingError, "window functions are not allowed in %s", s.clause))
	case syntax.AggDistinct || len(syntax.AggOrder) > 0:
		panic(failure.NewUnsupported("DISTINCT or ORDER BY in the arguments of a window function"))
	}
	inner := s.inClause("window function calls", allowsAggregates)
	added := &tree.Window{Name: name, Filter: tree.TrueConstant}
	if overloads := windowFunctions[name]; overloads != nil {
		arguments, names := inner.bindArguments(syntax)
		if syntax.AggFilter != nil || hasNamedArguments(names) {
			panic(failure.NewUnsupported("FILTER or named notation for window function %s", name))
		}
		function := failure.Must(builtin.ResolveFunction(name, tree.GetTypes(arguments), overloads...))
		// The result and an untyped default of lag or lead take the domain of the first argument, which the resolution drops from an array.
		if (name == "lag" || name == "lead") && arguments[0].ValueType.HasDomain() && !s.usesOldBinding() {
			shifted := arguments[0].ValueType
			if len(arguments) == 3 && arguments[2].IsUnknown() {
				function.Arguments[2] = shifted
			}
			if len(arguments) < 3 || arguments[2].IsUnknown() || arguments[2].ValueType.GetDeclaredOID() == shifted.GetDeclaredOID() {
				function.Result = shifted
			}
		}
		added.Call = s.newResolvedCall(function, arguments)
	} else {
		if added.Call = inner.resolveCall(syntax, false); added.Function.NewAggregator == nil {
			panic(failure.New(sqlerr.WrongObjectType, "OVER specified, but %s is not a window function nor an aggregate function", name))
		}
		added.Filter = inner.bindAggregateFilter(syntax, added.Call)
	}
	inner.bindWindowDefinition(added, syntax.Over)
	for _, earlier := range s.level.Windows {
		if earlier.Name == name && earlier.Options == added.Options && earlier.PartitionCount == added.PartitionCount &&
			slices.EqualFunc(earlier.Keys, added.Keys, tree.SortKey.IsEqual) && slices.EqualFunc(earlier.Offsets[:], added.Offsets[:], (*tree.Expression).IsEqual) &&
			slices.EqualFunc(earlier.ListExpressions(), added.ListExpressions(), (*tree.Expression).IsEqualArgument) &&
			s.canShare(added.Call, added.Filter) {
			return earlier.Result
		}
	}
	added.Result = s.addDerivedSlot(added.Function.Result, added.ListExpressions())
	s.level.Windows = append(s.level.Windows, added)
	return added.Result
}

// resolveWindowName returns the named window among candidates with what it inherits from earlier ones.
func resolveWindowName(name string, candidates []*ast.WindowDef) *ast.WindowDef {
	index := slices.IndexFunc(candidates, func(candidate *ast.WindowDef) bool { return candidate.Name == name })
	if index < 0 {
		panic(failure.New(sqlerr.UndefinedObject, `window "%s" does not exist`, name))
	}
	return inheritWindow(candidates[index], candidates[:index])
}

func inheritWindow(syntax *ast.WindowDef, candidates []*ast.WindowDef) *ast.WindowDef {
	if syntax.Refname == "" {
		return syntax
	}
	base := resolveWindowName(syntax.Refname, candidates)
	if len(syntax.PartitionClause) > 0 || len(syntax.OrderClause) > 0 && len(base.OrderClause) > 0 || base.FrameOptions&tree.FrameIsExplicit != 0 {
		panic(failure.New(sqlerr.WindowingError, `cannot override a clause of window "%s", or copy its frame clause`, syntax.Refname))
	}
	return &ast.WindowDef{
		PartitionClause: base.PartitionClause, OrderClause: slices.Concat(base.OrderClause, syntax.OrderClause),
		FrameOptions: syntax.FrameOptions, StartOffset: syntax.StartOffset, EndOffset: syntax.EndOffset,
	}
}

func (s *scope) bindWindowDefinition(w *tree.Window, syntax *ast.WindowDef) {
	if syntax.Name != "" {
		syntax = resolveWindowName(syntax.Name, s.level.namedWindows)
	} else {
		syntax = inheritWindow(syntax, s.level.namedWindows)
	}
	w.Options, w.PartitionCount = syntax.FrameOptions, len(syntax.PartitionClause)
	if w.Options&(tree.FrameGroups|tree.FrameHasExclusions) != 0 || w.Options&tree.FrameRows == 0 && (syntax.StartOffset != nil || syntax.EndOffset != nil) {
		panic(failure.NewUnsupported("a window frame with GROUPS, EXCLUDE or a RANGE offset"))
	}
	for _, node := range syntax.PartitionClause {
		w.Keys = append(w.Keys, tree.SortKey{Value: s.requireOrdered(s.bind(node), "equality")})
	}
	w.Keys = append(w.Keys, s.bindSortExpressions(syntax.OrderClause)...)
	for index, node := range []*ast.Node{syntax.StartOffset, syntax.EndOffset} {
		w.Offsets[index] = tree.NewConstant(types.NewInt(0), types.Int8)
		ownCount := s.level.references.own
		if node != nil {
			w.Offsets[index] = s.coerceArgument(s.inClause("window ROWS", 0).bind(node), types.Int8, "ROWS")
		}
		if s.level.references.own > ownCount && (!s.usesOldBinding() || len(w.Offsets[index].Inputs) > 0) { // Old text can name a constant column.
			panic(failure.New(sqlerr.InvalidColumnReference, "argument of ROWS must not contain variables"))
		}
	}
}

// precomputeWindowKeys evaluates each volatile key of a window once per row, for all equal keys and for the first equal output.
func (s *scope) precomputeWindowKeys(q *tree.Query) {
	for _, w := range s.level.Windows {
		for position := range w.Keys {
			key := w.Keys[position].Value
			if !key.IsVolatile() {
				continue
			}
			s.fixLiteralsOfKey(key)
			if index := slices.IndexFunc(tree.GetAssignedValues(q.WindowValues), key.IsEqual); index >= 0 {
				w.Keys[position].Value = tree.NewSlot(q.WindowValues[index].Slot, key.ValueType)
				continue
			}
			candidates := slices.Concat(tree.GetValues(q.Columns), tree.GetSortValues(q.Order), q.DistinctKeys, []*tree.Expression{key})
			w.Keys[position].Value = s.precompute(q, candidates[slices.IndexFunc(candidates, key.IsEqual)], &q.WindowValues)
		}
	}
}

// groupWindows makes the functions with equal keys adjacent. Their sorts are stable, so they then see ties in the same order.
func (s *scope) groupWindows() {
	windows := s.level.Windows
	if len(windows) < 3 {
		return
	}
	s.level.Windows = nil
	for len(windows) > 0 {
		keys := windows[0].Keys
		if slices.ContainsFunc(tree.GetSortValues(keys), tree.HasParameter) {
			s.Template.fixAllLiterals()
		}
		s.AddWork(len(windows))
		var group []*tree.Window
		group, windows = collect.Partition(windows, func(w *tree.Window) bool { return slices.EqualFunc(w.Keys, keys, tree.SortKey.IsEqual) })
		s.level.Windows = append(s.level.Windows, group...)
	}
}
