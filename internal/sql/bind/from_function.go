package bind

import (
	"cmp"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// listFunctions returns the calls of a function item, with unnest(a, b) rewritten to unnest(a), unnest(b).
func listFunctions(syntax *ast.RangeFunction) (calls []*ast.Node) {
	for _, node := range syntax.Functions {
		items := node.GetList().GetItems()
		if len(syntax.Coldeflist) > 0 && syntax.IsRowsfrom || len(items) > 1 && len(items[1].GetList().GetItems()) > 0 {
			panic(failure.NewUnsupported("a column definition list with ROWS FROM"))
		}
		function := items[0].GetFuncCall()
		if len(function.GetFuncname()) != 1 || getLastName(function.Funcname) != "unnest" || len(function.Args) < 2 {
			calls = append(calls, items[0])
			continue
		}
		checkPlainCall(function, "unnest")
		for _, argument := range function.Args {
			single := &ast.FuncCall{Funcname: append([]*ast.Node{oliphant.MakeStrNode("pg_catalog")}, function.Funcname...), Args: []*ast.Node{argument}, Location: function.Location}
			calls = append(calls, &ast.Node{Node: &ast.Node_FuncCall{FuncCall: single}})
		}
	}
	return calls
}

func (s *scope) bindFunctions(syntax *ast.RangeFunction) *relation {
	calls := listFunctions(syntax)
	result := &relation{function: syntax}
	result.name, _ = getColumnName(calls[0])
	source := &tree.FunctionSource{Name: result.name}
	var requires tree.SlotSet
	for _, node := range calls {
		name, _ := getColumnName(node)
		if len(calls) == 1 {
			name = cmp.Or(syntax.Alias.GetAliasname(), name)
		}
		scan := s.inClause("functions in FROM", 0).bindFunction(node, name, syntax.Coldeflist)
		columns, slots := s.newSlotColumns(scan.Fields)
		s.declareColumns(scan.RowType, slots)
		result.columns = append(result.columns, columns...)
		scan.Slots = slots
		source.Scans, requires = append(source.Scans, scan), requires.Union(tree.GetInputs(scan.Value), tree.GetInputs(scan.Call.Arguments...))
		if len(calls) == 1 && !syntax.Ordinality {
			result.rowType, result.isScalar = scan.RowType, scan.RowType == nil
		}
	}
	s.recordColumnUses(tree.GetValues(result.columns[:min(len(syntax.Alias.GetColnames()), len(result.columns))])...)
	source.Ordinality = s.AllocateSlots(1)
	if syntax.Ordinality {
		result.columns = append(result.columns, tree.Column{Name: "ordinality", Value: tree.NewSlot(source.Ordinality, types.Int8)})
	}
	source.Slots = tree.GetInputs(tree.GetValues(result.columns)...)
	result.node = &tree.FromNode{Source: source, Provides: source.Slots, Requires: requires}
	return result
}

// bindFunction binds one function in FROM. name is that of its column if the result is a scalar.
func (s *scope) bindFunction(node *ast.Node, name string, columnDefinitions []*ast.Node) tree.FunctionScan {
	syntax := node.GetFuncCall()
	if len(columnDefinitions) > 0 {
		return s.bindRecordFunction(syntax, columnDefinitions)
	} else if syntax == nil || syntax.Over != nil || builtin.IsAggregate(getLastName(syntax.Funcname)) || s.findCastTarget(syntax) != nil {
		return s.newValueScan(s.bind(node), name)
	}
	checkPlainCall(syntax, name)
	return s.newFunctionScan(s.resolveCall(syntax, false), name)
}

func (s *scope) newFunctionScan(resolved tree.Call, name string) tree.FunctionScan {
	if resolved.Function.Call != nil {
		if len(resolved.Function.Columns) == 1 {
			name = resolved.Function.Columns[0].Name
		}
		return s.newValueScan(s.newFunctionCall(resolved), name)
	}
	scan := tree.FunctionScan{Call: resolved, Fields: resolved.Function.Columns}
	if len(tree.GetInputs(resolved.Arguments...)) == 0 { // Each scan must yield the same rows.
		scan.Call.Arguments = collect.Map(resolved.Arguments, s.cacheIfVolatile)
		scan.IsCached, scan.CacheID = resolved.Function.Volatility == builtin.Volatile, s.AllocateState()
	}
	if result := resolved.Function.Result; scan.Fields == nil {
		return s.expandResult(scan, result, name)
	} else if result.Kind == types.KindRecord {
		scan.RowType = result
	}
	return scan
}

// cacheIfVolatile returns e, evaluated once per execution if it is volatile and reads no slot.
func (b *Binder) cacheIfVolatile(e *tree.Expression) *tree.Expression {
	if !e.IsVolatile() || len(e.Inputs) > 0 {
		return e
	}
	return b.CacheValue(e)
}

func (s *scope) newValueScan(value *tree.Expression, name string) tree.FunctionScan {
	return s.expandResult(tree.FunctionScan{Value: s.cacheIfVolatile(value)}, value.ValueType, name)
}

// expandResult completes a scan whose rows hold one value: a composite value becomes its fields.
func (b *Binder) expandResult(scan tree.FunctionScan, result *types.Type, name string) tree.FunctionScan {
	if result.Kind != types.KindRecord {
		scan.Fields = []types.Field{{Name: name, Type: result}}
		return scan
	}
	if result.Fields == nil {
		panic(failure.New(sqlerr.SyntaxError, `a column definition list is required for functions returning "record"`))
	}
	scan.Fields, scan.RowType, scan.ExpandsRecord = result.Fields, result, true
	return scan
}

// addRowNumber gives node a RowNumber slot if it is a leaf other than a table, and returns node.
func (b *Binder) addRowNumber(node *tree.FromNode) *tree.FromNode {
	if node.Kind == tree.NoJoin && node.Table == nil && node.RowNumber == nil {
		node.RowNumber = tree.SlotSet{b.AllocateSlots(1)}
		node.Provides = node.Provides.Union(node.RowNumber)
	}
	return node
}
