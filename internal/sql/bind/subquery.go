package bind

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (s *scope) bindSubquery(link *ast.SubLink) *tree.Expression {
	var left *tree.Expression
	if link.Testexpr != nil {
		left = s.bind(link.Testexpr)
	}
	q := s.bindInnerQuery(link)
	switch link.SubLinkType {
	case ast.SubLinkType_EXISTS_SUBLINK:
		return s.newExistenceTest(q)
	case ast.SubLinkType_EXPR_SUBLINK:
		return s.newSingleRowSubquery(q, getOnlyColumn(q))
	case ast.SubLinkType_ARRAY_SUBLINK:
		return s.newArraySubquery(q)
	case ast.SubLinkType_ANY_SUBLINK, ast.SubLinkType_ALL_SUBLINK:
		name := "="
		if len(link.OperName) > 0 {
			name = s.getOperatorName(link.OperName)
		}
		if isAny := link.SubLinkType == ast.SubLinkType_ANY_SUBLINK; isAny || name != "<>" {
			return s.newQuantifiedSubquery(name, left, q, isAny, link.Location)
		}
		return tree.NewNegation(s.newQuantifiedSubquery("=", left, q, true, link.Location))
	}
	panic(failure.NewUnsupported("subquery form %s", link.SubLinkType))
}

func (s *scope) bindInnerQuery(link *ast.SubLink) *tree.Query {
	if s.isStored {
		panic(failure.New(sqlerr.FeatureNotSupported, "cannot use subquery in %s", s.clause))
	}
	q := s.bindSelect(link.Subselect.GetSelectStmt())
	s.ResolveColumnTypes(q)
	if (s.features != 0 || s.clause == "aggregate function calls") && (!q.HasVolatilePart() || len(q.Level.OuterInputs) > 0) {
		s.identifySubquery(link, q)
	}
	return q
}

type subqueryKey struct {
	form   ast.SubLinkType
	syntax string
}

// identifySubquery gives q the identity of an earlier subquery of this level that has the same syntax.
func (s *scope) identifySubquery(link *ast.SubLink, q *tree.Query) {
	key := subqueryKey{link.SubLinkType, failure.Must(catalog.EncodeSyntax(link.Subselect))}
	s.AddWork(len(key.syntax) / 8) // One step is about one node.
	if earlier := s.level.subqueries[key]; earlier != nil && slices.Equal(earlier.Level.OuterInputs, q.Level.OuterInputs) {
		q.Identity = earlier.Identity
		s.Template.fixAllLiterals()
		return
	}
	if s.level.subqueries == nil {
		s.level.subqueries = map[subqueryKey]*tree.Query{}
	}
	q.Identity, s.level.subqueries[key] = s.newIdentity(), q
}

func getOnlyColumn(q *tree.Query) *tree.Expression {
	if len(q.Columns) != 1 {
		panic(failure.New(sqlerr.SyntaxError, "subquery must return only one column"))
	}
	return q.Columns[0].Value
}

func (b *Binder) newIdentity() int {
	b.identityCount++
	return b.identityCount
}

// newSubquery returns the expression that runs added. An uncorrelated one runs once per execution, and a volatile
// one once per row of the innermost query that it reads.
func (b *Binder) newSubquery(added *tree.Subquery, valueType *types.Type) *tree.Expression {
	q := added.Query
	added.Number, b.Subqueries = len(b.Subqueries), append(b.Subqueries, added)
	e := tree.NewExpression(tree.Expression{Kind: tree.SubqueryKind, Index: cmp.Or(q.Identity, b.newIdentity()), Subquery: added, ValueType: valueType})
	if e.IsVolatile() && slices.ContainsFunc(q.Level.OuterColumns, hasRowValue) {
		return e
	}
	if len(e.Inputs) == 0 {
		return b.CacheValue(e)
	} else if !e.IsVolatile() {
		return e
	}
	var outermost *scopeLevel // of those during whose run the inputs are constant
	for level := b.parentLevels[q]; level != nil && len(e.Inputs.Subtract(level.OuterInputs)) == 0; level = level.parent {
		outermost = level
	}
	if outermost != nil {
		e = b.CacheValue(e)
		outermost.CachedValues = append(outermost.CachedValues, e.ID)
	}
	return e
}

func hasRowValue(e *tree.Expression) bool {
	return e.IsRowValue || slices.ContainsFunc(e.Arguments, hasRowValue)
}

func (b *Binder) newExistenceTest(q *tree.Query) *tree.Expression {
	var outputs []*tree.Expression
	if q.Locks != nil { // As in PostgreSQL, the outputs are then evaluated, although none is read.
		outputs = collect.Filter(tree.GetValues(q.Columns), func(e *tree.Expression) bool { return e.Kind != tree.SlotKind })
	}
	return b.newSubquery(&tree.Subquery{Form: tree.ExistsForm, Query: q, Results: outputs}, types.Bool)
}

// newSingleRowSubquery returns the value of result for the only row of q, or NULL if there is none.
func (b *Binder) newSingleRowSubquery(q *tree.Query, result *tree.Expression) *tree.Expression {
	return b.newSubquery(&tree.Subquery{Form: tree.SingleRowForm, Query: q, Results: []*tree.Expression{result}}, result.ValueType)
}

func (b *Binder) newArraySubquery(q *tree.Query) *tree.Expression {
	element := getOnlyColumn(q)
	form, arrayType := tree.NestedArrayForm, element.ValueType
	if !b.isSubarray(arrayType) {
		form, arrayType = tree.ArrayForm, getArrayType(arrayType)
	}
	return b.newSubquery(&tree.Subquery{Form: form, Query: q, Results: []*tree.Expression{element}}, arrayType)
}

func checkSubqueryWidth(q *tree.Query, expected int) {
	if len(q.Columns) > expected {
		panic(failure.New(sqlerr.SyntaxError, "subquery has too many columns"))
	}
	if len(q.Columns) < expected {
		panic(failure.New(sqlerr.SyntaxError, "subquery has too few columns"))
	}
}

func (b *Binder) newQuantifiedSubquery(name string, left *tree.Expression, q *tree.Query, isAny bool, location int32) *tree.Expression {
	operands := []*tree.Expression{left}
	if left.Kind == tree.RowKind {
		operands = left.Arguments
	}
	checkSubqueryWidth(q, len(operands))
	r, operands, results := b.newComparator(name, operands, tree.GetValues(q.Columns), location)
	list := &tree.Subquery{Form: tree.ListForm, Query: q, Results: results}
	test := b.newQuantifier(name, r, operands, b.newSubquery(list, types.AnyArray), isAny)
	test.Subquery = list
	list.Operands, _ = test.GetMembership()
	return test
}

// newRowSubquery returns the only row of q as a record.
func (b *Binder) newRowSubquery(q *tree.Query) *tree.Expression {
	return b.newSingleRowSubquery(q, b.newRow(nil, tree.GetValues(q.Columns)))
}

// bindRowSubqueryComparison binds (a, b) <operator> (SELECT ...).
func (s *scope) bindRowSubqueryComparison(name string, left *tree.Expression, link *ast.SubLink) *tree.Expression {
	q := s.bindInnerQuery(link)
	checkSubqueryWidth(q, len(left.Arguments))
	record := s.newRowSubquery(q)
	return s.evaluateOnceIf(len(record.Inputs) > 0, record, func(record *tree.Expression) *tree.Expression {
		fields := make([]*tree.Expression, len(q.Columns))
		for index := range fields {
			fields[index] = tree.NewFieldSelection(record, index)
		}
		return s.compareRows(name, left.Arguments, fields, link.Location)
	})
}
