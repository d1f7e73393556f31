package bind

import (
	"slices"
	"sync"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/rewrite"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// queryStatement is a SELECT, INSERT, UPDATE, DELETE or MERGE.
type queryStatement interface {
	proto.Message
	GetWithClause() *ast.WithClause
}

// withQuery is a WITH query as names see it. Its query is nil while that is being bound.
type withQuery struct {
	*tree.CommonTable
	syntax *ast.CommonTableExpr
	// getNameCounts returns countReferences of the statement that defines the query.
	getNameCounts func() map[string]int
	// comparesRowOrders returns the result of that method for the same statement.
	comparesRowOrders func() bool
	// mayHaveVolatilePart returns the result of that method for the same statement.
	mayHaveVolatilePart func() bool
	// owner is the scope in which the query is defined.
	owner  *scope
	fields []types.Field
	// isInlined is set once a reference has merged query. Any further one binds it again.
	isInlined bool
	// work is set while the recursive term is being bound.
	work *workTable
}

// workTable stands for the rows of the previous iteration of a recursive query.
type workTable struct {
	id int
	// marker is a slot that readers depend on, so that no subquery caches them across iterations.
	marker tree.SlotSet
	level  *scopeLevel
	isUsed bool
}

// visitSyntax calls visit for root and each node below it.
func (b *Binder) visitSyntax(root proto.Message, visit func(node proto.Message)) {
	for pending := []proto.Message{root}; len(pending) > 0; pending = pending[1:] {
		b.AddWork(1)
		visit(pending[0])
		_ = catalog.VisitChildren(pending[0], func(child proto.Message) error {
			pending = append(pending, child)
			return nil
		})
	}
}

// countRelationNames returns how often each unqualified relation name occurs in statement, other than as the target of a data change.
func (b *Binder) countRelationNames(statement proto.Message) map[string]int {
	counts := map[string]int{}
	b.visitSyntax(statement, func(node proto.Message) {
		if name, isName := node.(*ast.RangeVar); isName && name.Schemaname == "" {
			counts[name.Relname]++
		}
		if change, hasTarget := node.(interface{ GetRelation() *ast.RangeVar }); hasTarget && change.GetRelation().GetSchemaname() == "" {
			counts[change.GetRelation().GetRelname()]--
		}
	})
	return counts
}

// comparesRowOrders reports whether statement may read its WITH queries through several LIMIT or OFFSET clauses without ORDER BY.
func (b *Binder) comparesRowOrders(statement queryStatement) bool {
	limitCount, hasCopies := 0, false
	b.visitSyntax(statement, func(node proto.Message) {
		switch node := node.(type) {
		case *ast.CommonTableExpr:
			hasCopies = hasCopies || node.Ctematerialized == ast.CTEMaterialize_CTEMaterializeNever
		case *ast.SelectStmt:
			if len(node.SortClause) > 0 || node.LimitCount == nil && node.LimitOffset == nil || limitCount > 1 {
				return
			}
			counts := b.countRelationNames(node)
			if slices.ContainsFunc(statement.GetWithClause().Ctes, func(cte *ast.Node) bool { return counts[cte.GetCommonTableExpr().Ctename] > 0 }) {
				limitCount++
			}
		}
	})
	return limitCount > 1 || limitCount == 1 && hasCopies
}

// mayHaveVolatilePart reports whether statement has a call with the name of a volatile function, a row lock, or a
// LATERAL subquery, which can read a volatile view.
func (b *Binder) mayHaveVolatilePart(statement queryStatement) (isFound bool) {
	isVolatile := func(function *catalog.Function) bool { return function.Volatility == builtin.Volatile }
	b.visitSyntax(statement, func(node proto.Message) {
		switch node := node.(type) {
		case *ast.LockingClause:
			isFound = true
		case *ast.RangeSubselect:
			isFound = isFound || node.Lateral
		case *ast.FuncCall:
			schema, name := b.splitCallName(node)
			isFound = isFound || builtin.HasVolatileOverload(name) || slices.ContainsFunc(b.Namespace.Catalog.ListFunctions(b.Namespace.Path, schema, name), isVolatile)
		}
	})
	return isFound
}

// countReferences returns, for each WITH query of statement, more than 1 if it may have several references. Without RECURSIVE, its
// name means another relation in its own definition and in earlier ones.
func (b *Binder) countReferences(statement queryStatement) map[string]int {
	counts, clause := b.countRelationNames(statement), statement.GetWithClause()
	isDefined := map[string]bool{}
	for _, node := range clause.Ctes {
		syntax := node.GetCommonTableExpr()
		for name, count := range b.countRelationNames(node) {
			if !isDefined[name] && !clause.Recursive {
				counts[name] -= count
			}
		}
		isDefined[syntax.Ctename] = true
	}
	for _, node := range slices.Backward(clause.Ctes) { // Each copy of a query repeats its references.
		if syntax := node.GetCommonTableExpr(); syntax.Ctematerialized == ast.CTEMaterialize_CTEMaterializeNever && counts[syntax.Ctename] > 1 {
			for name, count := range b.countRelationNames(node) {
				counts[name] += count
			}
		}
	}
	return counts
}

func (s *scope) bindWith(statement queryStatement, q *tree.Query) {
	clause := statement.GetWithClause()
	if clause == nil {
		return
	}
	getNameCounts := sync.OnceValue(func() map[string]int { return s.countReferences(statement) })
	comparesRowOrders := sync.OnceValue(func() bool { return s.comparesRowOrders(statement) })
	mayHaveVolatilePart := sync.OnceValue(func() bool { return s.mayHaveVolatilePart(statement) })
	for _, node := range clause.GetCtes() {
		syntax := node.GetCommonTableExpr()
		s.AddWork(len(s.ctes))
		switch {
		case syntax.SearchClause != nil || syntax.CycleClause != nil:
			panic(failure.NewUnsupported("SEARCH or CYCLE"))
		case slices.ContainsFunc(s.ctes, func(other *withQuery) bool { return other.syntax.Ctename == syntax.Ctename }):
			panic(failure.New(sqlerr.DuplicateAlias, `WITH query name "%s" specified more than once`, syntax.Ctename))
		case syntax.Ctequery.GetSelectStmt() == nil && s.level.parent.parent != nil:
			panic(failure.New(sqlerr.FeatureNotSupported, "WITH clause containing a data-modifying statement must be at the top level"))
		}
		// The query sees the earlier entries, and with RECURSIVE all of them.
		s.ctes = append(s.ctes, &withQuery{
			CommonTable: &tree.CommonTable{Name: syntax.Ctename, ID: s.AllocateState()},
			syntax:      syntax, getNameCounts: getNameCounts, comparesRowOrders: comparesRowOrders, owner: s.withRelations(),
			mayHaveVolatilePart: mayHaveVolatilePart,
		})
	}
	for _, cte := range s.ctes {
		if clause.Recursive {
			cte.owner.ctes = s.ctes
		}
		if statement := cte.syntax.Ctequery.GetSelectStmt(); clause.Recursive && statement.GetOp() == ast.SetOperation_SETOP_UNION {
			cte.Query = cte.owner.bindRecursiveUnion(cte, statement)
		} else {
			cte.Query = cte.owner.bindStatement(cte.syntax.Ctequery)
		}
		s.ResolveColumnTypes(cte.Query)
		cte.setFields(cte.Query)
		cte.IsMaterialized = cte.Query.HasVolatilePart() || cte.syntax.Ctematerialized == ast.CTEMaterialize_CTEMaterializeAlways
		q.With = append(q.With, cte.CommonTable)
		if cte.Query.Command != "" {
			s.ModifyingWith = append(s.ModifyingWith, cte.CommonTable)
		}
		if len(cte.Query.Level.OuterInputs) > 0 {
			q.CorrelatedWith = append(q.CorrelatedWith, cte.CommonTable)
		}
	}
}

func (t *withQuery) setFields(q *tree.Query) {
	t.fields = tree.GetFields(renameColumns(q.Columns, t.syntax.Aliascolnames, "WITH query", t.syntax.Ctename))
}

func (s *scope) findCommonTable(name string) *withQuery {
	for owner := s; owner != nil; owner = owner.parent {
		for _, cte := range owner.ctes {
			if cte.syntax.Ctename == name {
				return cte
			}
		}
	}
	return nil
}

// describeUsage returns what the rule for inlining must know of the statement that defines t.
func (t *withQuery) describeUsage() rewrite.WithUsage {
	return rewrite.WithUsage{
		IsNotMaterialized:   t.syntax.Ctematerialized == ast.CTEMaterialize_CTEMaterializeNever,
		HasOneReference:     func() bool { return t.getNameCounts()[t.Name] == 1 },
		ComparesRowOrders:   t.comparesRowOrders,
		MayHaveVolatilePart: t.mayHaveVolatilePart,
	}
}

// bindCommonTableReference inlines a simple query, streams one that is read once, and materializes any other.
func (s *scope) bindCommonTableReference(cte *withQuery, isNullable bool) *relation {
	name, q := cte.syntax.Ctename, cte.Query
	switch {
	case cte.work != nil:
		return s.bindWorkTableReference(cte, isNullable)
	case q == nil:
		panic(failure.NewUnsupported(`a reference to "%s" before its definition, or outside the recursive term of a UNION,`, name))
	case q.Command != "" && !q.HasReturning:
		panic(failure.New(sqlerr.FeatureNotSupported, `WITH query "%s" does not have a RETURNING clause`, name))
	}
	s.recordInputs(cte.owner.level, q.Level.OuterInputs)
	if s.Rewriter.CanInline(cte.CommonTable, cte.describeUsage()) {
		if cte.isInlined {
			q = cte.owner.bindSelect(cte.syntax.Ctequery.GetSelectStmt())
		}
		cte.isInlined = true
		result := s.newSubqueryRelation(q, isNullable)
		result.columns = renameColumns(result.columns, cte.syntax.Aliascolnames, "WITH query", name)
		result.node.IsUnlockable = true
		for index, column := range result.columns {
			if usage := cte.describeUsage(); len(column.Value.Inputs) == 0 && !usage.IsNotMaterialized && !usage.HasOneReference() {
				result.columns[index].Value = new(*column.Value)
				result.columns[index].Value.IsRowValue = true
			}
		}
		return result
	}
	cte.ReferenceCount++
	columns, slots := s.newSlotColumns(cte.fields)
	source := &tree.CommonTableSource{Table: cte.CommonTable, Outputs: s.assignColumns(q, columns)}
	node := &tree.FromNode{Source: source, Provides: slots, Requires: q.Level.OuterInputs, IsUnlockable: true}
	return &relation{columns: columns, node: node}
}

func (s *scope) bindWorkTableReference(cte *withQuery, isNullable bool) *relation {
	work := cte.work
	if work.isUsed || isNullable {
		panic(failure.New(sqlerr.InvalidRecursion,
			`recursive reference to query "%s" must not appear more than once or within an outer join`, cte.syntax.Ctename))
	}
	work.isUsed = true
	s.recordInputs(work.level, work.marker)
	columns, slots := s.newSlotColumns(cte.fields)
	node := &tree.FromNode{Source: &tree.WorkTableSource{Name: cte.Name, ID: work.id, Slots: slots}, Provides: slots, Requires: work.marker}
	return &relation{columns: columns, node: node}
}

func (s *scope) bindRecursiveUnion(cte *withQuery, statement *ast.SelectStmt) *tree.Query {
	return s.bindQuery(statement, func(s *scope, q *tree.Query) {
		left := s.bindSelect(statement.Larg)
		s.ResolveColumnTypes(left)
		cte.setFields(left)
		work := &workTable{id: s.AllocateState(), marker: tree.SlotSet{s.AllocateSlots(1)}, level: s.level}
		cte.work = work
		right := s.bindSelect(statement.Rarg)
		cte.work = nil
		switch {
		case !work.isUsed:
			s.bindSetOperation(q, statement, left, right)
			s.bindSetOrder(q, statement)
			s.bindLimit(q, statement)
			return
		case len(statement.SortClause) > 0 || statement.LimitCount != nil || statement.LimitOffset != nil:
			panic(failure.NewUnsupported("ORDER BY, LIMIT or OFFSET in a recursive query"))
		case len(right.Level.Aggregates) > 0:
			panic(failure.New(sqlerr.InvalidRecursion, "aggregate functions are not allowed in a recursive query's recursive term"))
		}
		source := &tree.RecursiveUnion{SetOperation: *s.bindSetColumns(q, statement, left, right), WorkTableID: work.id}
		for index, field := range cte.fields {
			if overall := q.Columns[index].Value.ValueType; !overall.Is(field.Type) || overall.Modifier != field.Type.Modifier {
				panic(failure.New(sqlerr.DatatypeMismatch, `recursive query "%s" column %d has type %s in non-recursive term but type %s overall`,
					cte.syntax.Ctename, index+1, field.Type, overall))
			}
		}
		q.From = &tree.FromNode{Source: source, Provides: tree.GetInputs(source.Outputs...), Requires: q.Level.OuterInputs}
	})
}
