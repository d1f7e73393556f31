package query

import (
	"slices"
	"sync"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// queryStatement is a SELECT, INSERT, UPDATE, DELETE or MERGE.
type queryStatement interface {
	proto.Message
	GetWithClause() *ast.WithClause
}

// commonTable is a WITH query.
type commonTable struct {
	syntax *ast.CommonTableExpr
	// getNameCounts returns countReferences of the statement that defines the query.
	getNameCounts func() map[string]int
	// comparesRowOrders returns the result of that method for the same statement.
	comparesRowOrders func() bool
	// owner is the scope in which the query is defined.
	owner *scope
	// query is nil while it is being bound.
	query          *query
	fields         []types.Field
	referenceCount int
	// isInlined is set once a reference has merged query. Any further one binds it again.
	isInlined bool
	// work is set while the recursive term is being bound.
	work *workTable

	// run adds the rows of query to those at key.
	key stateKey[materializedRows]
	run step
}

// workTable holds the rows of the previous iteration of a recursive query.
type workTable struct {
	key stateKey[recursionState]
	// marker is a slot that readers depend on, so that no subquery caches them across iterations.
	marker slotSet
	level  *queryLevel
	isUsed bool
}

type recursionState struct{ previous, current rowBuffer }

func (r *recursionState) reset(f *frame) {
	r.previous.reset(f)
	r.current.reset(f)
}

// visitSyntax calls visit for root and each node below it.
func (c *compiler) visitSyntax(root proto.Message, visit func(node proto.Message)) {
	for pending := []proto.Message{root}; len(pending) > 0; pending = pending[1:] {
		c.addWork(1)
		visit(pending[0])
		_ = catalog.VisitChildren(pending[0], func(child proto.Message) error {
			pending = append(pending, child)
			return nil
		})
	}
}

// countRelationNames returns how often each unqualified relation name occurs in statement, other than as the target of a data change.
func (c *compiler) countRelationNames(statement proto.Message) map[string]int {
	counts := map[string]int{}
	c.visitSyntax(statement, func(node proto.Message) {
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
func (c *compiler) comparesRowOrders(statement queryStatement) bool {
	limitCount, hasCopies := 0, false
	c.visitSyntax(statement, func(node proto.Message) {
		switch node := node.(type) {
		case *ast.CommonTableExpr:
			hasCopies = hasCopies || node.Ctematerialized == ast.CTEMaterialize_CTEMaterializeNever
		case *ast.SelectStmt:
			if len(node.SortClause) > 0 || node.LimitCount == nil && node.LimitOffset == nil || limitCount > 1 {
				return
			}
			counts := c.countRelationNames(node)
			if slices.ContainsFunc(statement.GetWithClause().Ctes, func(cte *ast.Node) bool { return counts[cte.GetCommonTableExpr().Ctename] > 0 }) {
				limitCount++
			}
		}
	})
	return limitCount > 1 || limitCount == 1 && hasCopies
}

// countReferences returns, for each WITH query of statement, more than 1 if it may have several references. Without RECURSIVE, its
// name means another relation in its own definition and in earlier ones.
func (c *compiler) countReferences(statement queryStatement) map[string]int {
	counts, clause := c.countRelationNames(statement), statement.GetWithClause()
	isDefined := map[string]bool{}
	for _, node := range clause.Ctes {
		syntax := node.GetCommonTableExpr()
		for name, count := range c.countRelationNames(node) {
			if !isDefined[name] && !clause.Recursive {
				counts[name] -= count
			}
		}
		isDefined[syntax.Ctename] = true
	}
	for _, node := range slices.Backward(clause.Ctes) { // Each copy of a query repeats its references.
		if syntax := node.GetCommonTableExpr(); syntax.Ctematerialized == ast.CTEMaterialize_CTEMaterializeNever && counts[syntax.Ctename] > 1 {
			for name, count := range c.countRelationNames(node) {
				counts[name] += count
			}
		}
	}
	return counts
}

func (s *scope) bindWith(statement queryStatement, q *query) {
	clause := statement.GetWithClause()
	if clause == nil {
		return
	}
	getNameCounts := sync.OnceValue(func() map[string]int { return s.countReferences(statement) })
	comparesRowOrders := sync.OnceValue(func() bool { return s.comparesRowOrders(statement) })
	for _, node := range clause.GetCtes() {
		syntax := node.GetCommonTableExpr()
		s.addWork(len(s.ctes))
		switch {
		case syntax.SearchClause != nil || syntax.CycleClause != nil:
			panic(newUnsupported("SEARCH or CYCLE"))
		case slices.ContainsFunc(s.ctes, func(other *commonTable) bool { return other.syntax.Ctename == syntax.Ctename }):
			panic(newFailure(sqlerr.DuplicateAlias, `WITH query name "%s" specified more than once`, syntax.Ctename))
		case syntax.Ctequery.GetSelectStmt() == nil && s.level.parent.parent != nil:
			panic(newFailure(sqlerr.FeatureNotSupported, "WITH clause containing a data-modifying statement must be at the top level"))
		}
		// The query sees the earlier entries, and with RECURSIVE all of them.
		s.ctes = append(s.ctes, &commonTable{
			syntax: syntax, getNameCounts: getNameCounts, comparesRowOrders: comparesRowOrders, owner: s.withRelations(), key: newState[materializedRows](s.compiler),
		})
	}
	for _, cte := range s.ctes {
		if clause.Recursive {
			cte.owner.ctes = s.ctes
		}
		if statement := cte.syntax.Ctequery.GetSelectStmt(); clause.Recursive && statement.GetOp() == ast.SetOperation_SETOP_UNION {
			cte.query = cte.owner.bindRecursiveUnion(cte, statement)
		} else {
			cte.query = cte.owner.bindStatement(cte.syntax.Ctequery)
		}
		s.resolveColumnTypes(cte.query)
		cte.setFields(cte.query)
		if cte.query.command != "" {
			s.finalizers = append(s.finalizers, s.planMaterialization(cte, false).fill)
		}
		if len(cte.query.level.outerInputs) > 0 {
			q.ctes = append(q.ctes, cte)
		}
	}
}

func (t *commonTable) setFields(q *query) {
	t.fields = getFields(renameColumns(q.columns, t.syntax.Aliascolnames, "WITH query", t.syntax.Ctename))
}

func (s *scope) findCommonTable(name string) *commonTable {
	for owner := s; owner != nil; owner = owner.parent {
		for _, cte := range owner.ctes {
			if cte.syntax.Ctename == name {
				return cte
			}
		}
	}
	return nil
}

// canInline reports whether each reference may have its own copy of the query. All copies must yield the same rows.
func (t *commonTable) canInline() bool {
	if !t.query.isSimple() || t.syntax.Ctequery.GetSelectStmt().Larg != nil || len(t.query.level.outerInputs) > 0 {
		return false
	}
	return t.syntax.Ctematerialized == ast.CTEMaterialize_CTEMaterializeNever || t.getNameCounts()[t.syntax.Ctename] == 1 ||
		!t.query.dependsOnPlan && !t.comparesRowOrders()
}

// bindCommonTableReference inlines a simple query, streams one that is read once, and materializes any other.
func (s *scope) bindCommonTableReference(cte *commonTable, isNullable bool) *relation {
	name, q := cte.syntax.Ctename, cte.query
	switch {
	case cte.work != nil:
		return s.bindWorkTableReference(cte, isNullable)
	case q == nil:
		panic(newUnsupported(`a reference to "%s" before its definition, or outside the recursive term of a UNION,`, name))
	case q.command != "" && !q.hasReturning:
		panic(newFailure(sqlerr.FeatureNotSupported, `WITH query "%s" does not have a RETURNING clause`, name))
	}
	s.recordInputs(cte.owner.level, q.level.outerInputs)
	isForced := q.isVolatile || cte.syntax.Ctematerialized == ast.CTEMaterialize_CTEMaterializeAlways
	if !isForced && cte.canInline() && s.isEnabled(tuning.WithInlining) {
		if cte.isInlined {
			q = cte.owner.bindSelect(cte.syntax.Ctequery.GetSelectStmt())
		}
		if q.dependsOnPlan {
			s.orderDependentCount++
		}
		cte.isInlined = true
		result := s.newSubqueryRelation(q, isNullable)
		result.columns = renameColumns(result.columns, cte.syntax.Aliascolnames, "WITH query", name)
		result.node.isUnlockable = true
		return result
	}
	cte.referenceCount++
	columns, slots := s.newSlotColumns(cte.fields)
	node := &fromNode{provides: slots, requires: q.level.outerInputs, inner: q, isUnlockable: true}
	if node.hasSideEffects = q.hasSideEffects && q.command == ""; node.hasSideEffects {
		s.sideEffectCount++
	}
	node.planLeaf = func(request planRequest) *plan {
		if cte.referenceCount == 1 && !isForced {
			return s.planSubqueryScan(q, columns, request)
		}
		request, isOrdered := q.omitProvidedOrder(columns, request)
		demand := request.getUnorderedDemand()
		if q.command != "" {
			demand = nil
		}
		s.planMaterialization(cte, demand != nil)
		result := newPlan("CTE Scan on "+name, slots, func(next step) step {
			return func(f *frame) error { return cte.emitRows(f, slots, demand, next) }
		})
		result.isOrdered = isOrdered
		return result
	}
	return &relation{columns: columns, node: node}
}

func (s *scope) bindWorkTableReference(cte *commonTable, isNullable bool) *relation {
	work := cte.work
	if work.isUsed || isNullable {
		panic(newFailure(sqlerr.InvalidRecursion,
			`recursive reference to query "%s" must not appear more than once or within an outer join`, cte.syntax.Ctename))
	}
	work.isUsed = true
	s.recordInputs(work.level, work.marker)
	columns, slots := s.newSlotColumns(cte.fields)
	node := newLeaf("WorkTable Scan on "+cte.syntax.Ctename, slots, work.marker, 10, func(next step) step {
		return func(f *frame) error { return work.key.get(f).previous.emitRows(f, slots, next) }
	})
	return &relation{columns: columns, node: node}
}

func (s *scope) bindRecursiveUnion(cte *commonTable, statement *ast.SelectStmt) *query {
	return s.bindQuery(statement, func(s *scope, q *query) {
		left := s.bindSelect(statement.Larg)
		s.resolveColumnTypes(left)
		cte.setFields(left)
		work := &workTable{key: newState[recursionState](s.compiler), marker: slotSet{s.allocateSlots(1)}, level: s.level}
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
			panic(newUnsupported("ORDER BY, LIMIT or OFFSET in a recursive query"))
		case len(right.level.aggregates) > 0:
			panic(newFailure(sqlerr.InvalidRecursion, "aggregate functions are not allowed in a recursive query's recursive term"))
		}
		slots, leftArm, rightArm := s.bindSetColumns(q, statement, left, right)
		for index, field := range cte.fields {
			if overall := q.columns[index].value.valueType; !overall.Is(field.Type) || overall.Modifier != field.Type.Modifier {
				panic(newFailure(sqlerr.DatatypeMismatch, `recursive query "%s" column %d has type %s in non-recursive term but type %s overall`,
					cte.syntax.Ctename, index+1, field.Type, overall))
			}
		}
		keys := getValues(q.columns)
		q.from = &fromNode{provides: slots, requires: q.level.outerInputs, rowEstimate: subqueryRows}
		q.from.planLeaf = func(planRequest) *plan {
			return s.planRecursion(s.planArm(leftArm, planRequest{}), s.planArm(rightArm, planRequest{}), keys, work, statement.All)
		}
	})
}

func (c *compiler) planRecursion(left, right *plan, keys []*expression, work *workTable, keepsDuplicates bool) *plan {
	slots := getInputs(keys...)
	return newPlan("Recursive Union", slots, func(next step) step {
		consume := func(f *frame) error {
			if err := work.key.get(f).current.addSlots(f, slots); err != nil {
				return err
			}
			return next(f)
		}
		seen := newState[keyTable](c)
		if !keepsDuplicates {
			consume = newDuplicateFilter(seen, keys, consume)
		}
		runLeft, runRight := c.build(left, consume), c.build(right, consume)
		return func(f *frame) error {
			state := work.key.get(f)
			state.reset(f)
			seen.get(f).reset(f)
			err := runLeft(f)
			for err == nil && state.current.rowCount > 0 {
				state.previous, state.current = state.current, state.previous
				state.current.reset(f)
				err = f.emit(runRight)
			}
			return err
		}
	}, left, right)
}
