package query

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// query is a bound SELECT. VALUES, a set operation and a data-modifying statement are each a query
// whose FROM clause is one special leaf. The fields are in the order of evaluation.
type query struct {
	level *queryLevel
	ctes  []*commonTable
	// from holds the WHERE clause among its conditions.
	from *fromNode

	isGrouped bool
	// groupValues and sortValues evaluate the keys that must not be evaluated twice.
	groupValues []assignment
	groupKeys   []*expression
	having      *expression
	sortValues  []assignment
	// afterHaving holds the conditions of an outer query that need a whole group.
	afterHaving []*expression

	distinctKeys []*expression
	isDistinctOn bool
	hasOrderBy   bool
	order        []sortKey
	locks        []*rowLock
	// lockedValues evaluates the outputs that can change a locked row, which is then omitted.
	lockedValues []assignment
	// limit and offset may be nil.
	limit, offset *expression
	withTies      bool

	// columns are evaluated by the consumer. A literal or parameter may still have type unknown.
	columns []column
	// isVolatile is set if two executions in one statement can differ in their rows or side effects.
	isVolatile     bool
	hasSideEffects bool
	// dependsOnPlan is set if the query, or one inside it, has dependsOnRowOrder. The order of a scan can then decide which rows it yields.
	dependsOnPlan bool
	// command is INSERT, UPDATE or DELETE, or empty for SELECT.
	command      string
	hasReturning bool
	// identity is the expression.index of a subquery, which equal subqueries share, or nil.
	identity *int
	// estimate is set by estimateQuery.
	estimate *estimate
}

// assignment stores a value in a slot.
type assignment struct {
	slot  int
	value *expression
}

// isSimple reports whether q only filters and projects, so that an enclosing query can absorb it.
func (q *query) isSimple() bool {
	return !q.isGrouped && !q.isVolatile && len(q.level.derived) == 0 && len(q.ctes) == 0 &&
		q.distinctKeys == nil && q.order == nil && q.limit == nil && q.offset == nil
}

// dependsOnRowOrder reports whether q does more than filter, project and group with aggregates that ignore the order of their input.
func (q *query) dependsOnRowOrder() bool {
	return q.isVolatile || len(q.level.windows)+len(q.level.setCalls)+len(q.ctes) > 0 ||
		q.distinctKeys != nil || q.order != nil || q.limit != nil || q.offset != nil ||
		slices.ContainsFunc(q.level.aggregates, func(a *aggregateCall) bool {
			return a.result.valueType.Kind == types.KindFloat ||
				!slices.Contains([]string{"count", "sum", "avg", "min", "max", "bool_and", "bool_or"}, a.function.Name)
		})
}

func (c *compiler) resolveColumnTypes(q *query) {
	for index := range q.columns {
		q.columns[index].value = c.resolveUnknown(c.refreshParameter(q.columns[index].value))
	}
}

// bindStatement binds a SELECT, INSERT, UPDATE or DELETE.
func (s *scope) bindStatement(node *ast.Node) *query {
	switch node := node.GetNode().(type) {
	case *ast.Node_SelectStmt:
		return s.bindSelect(node.SelectStmt)
	case *ast.Node_InsertStmt:
		return s.bindInsert(node.InsertStmt)
	case *ast.Node_UpdateStmt:
		return s.bindUpdate(node.UpdateStmt)
	case *ast.Node_DeleteStmt:
		return s.bindDelete(node.DeleteStmt)
	case *ast.Node_MergeStmt:
		return s.bindMerge(node.MergeStmt)
	}
	panic(newUnsupported("%s", getConstructName(node)))
}

// bindQuery creates the level of a query inside s, binds its WITH clause and lets bindBody do the rest.
func (s *scope) bindQuery(statement queryStatement, bindBody func(s *scope, q *query)) *query {
	s.enter()
	defer s.leave()
	volatileCount, sideEffectCount, orderDependentCount := s.volatileCount, s.sideEffectCount, s.orderDependentCount
	inner := s.newLevel()
	q := &query{level: inner.level}
	inner.bindWith(statement, q)
	bindBody(inner, q)
	q.isVolatile, q.hasSideEffects = s.volatileCount > volatileCount, s.sideEffectCount > sideEffectCount
	if q.dependsOnRowOrder() {
		s.orderDependentCount++
	}
	q.dependsOnPlan = s.orderDependentCount > orderDependentCount
	checkColumnCount(len(q.columns))
	return q
}

func checkColumnCount(count int) {
	if count > maxColumns {
		panic(newFailure(sqlerr.TooManyColumns, "target lists can have at most %d entries", maxColumns))
	}
}

func (s *scope) bindSelect(statement *ast.SelectStmt) *query {
	if statement.IntoClause != nil {
		panic(newFailure(sqlerr.SyntaxError, "SELECT ... INTO is not allowed here"))
	}
	return s.bindQuery(statement, func(s *scope, q *query) {
		switch {
		case statement.Larg != nil:
			s.bindSetOperation(q, statement, s.bindSelect(statement.Larg), s.bindSelect(statement.Rarg))
			s.bindSetOrder(q, statement)
		case len(statement.ValuesLists) > 0:
			s.bindValues(q, statement)
		default:
			s.bindSelectBody(q, statement)
		}
		s.bindLimit(q, statement)
	})
}

func (s *scope) bindSelectBody(q *query, statement *ast.SelectStmt) {
	sourceCount := len(s.tableSources)
	q.from = s.bindFromList(statement.FromClause)
	s.level.namedWindows = mapItems(statement.WindowClause, (*ast.Node).GetWindowDef)
	checkColumnCount(len(s.level.namedWindows))
	for index, window := range s.level.namedWindows {
		if slices.ContainsFunc(s.level.namedWindows[:index], func(earlier *ast.WindowDef) bool { return earlier.Name == window.Name }) {
			panic(newFailure(sqlerr.WindowingError, `window "%s" is already defined`, window.Name))
		}
	}
	output := s.inClause("a select list", allowsAll)
	q.columns = output.bindTargets(statement.TargetList)
	checkColumnCount(max(len(q.columns), len(statement.GroupClause), len(statement.SortClause), len(statement.DistinctClause)))
	s.bindWhere(q.from, statement.WhereClause)
	q.having = s.bindCondition(statement.HavingClause, "HAVING", allowsAggregates)
	s.bindGroupKeys(q, statement.GroupClause)
	output.reuseGroupValues(q, statement)
	q.order, q.hasOrderBy = output.bindOrder(q, statement.SortClause), len(statement.SortClause) > 0
	output.bindDistinct(q, statement.DistinctClause)
	if q.isGrouped = len(statement.GroupClause) > 0 || q.having != nil || len(s.level.aggregates) > 0; q.isGrouped {
		s.checkGrouping(q)
		q.copyHavingToWhere()
	}
	s.bindLocking(q, statement.LockingClause)
	s.precomputeSortKeys(q)
	s.precomputeLockedValues(q)
	if catalog.GetProjectedRelation(statement) == nil { // A printed view may group by the key of a projection.
		for _, source := range s.tableSources[sourceCount:] {
			source.isInSubquery = true
		}
	}
}

// copyHavingToWhere also tests the conditions of HAVING that need no aggregate before the grouping, as PostgreSQL does.
func (q *query) copyHavingToWhere() {
	available := q.from.provides.union(q.level.outerInputs)
	q.from.conditions = append(q.from.conditions, filterItems(splitConjuncts(q.having), func(e *expression) bool {
		return !e.isVolatile() && len(e.inputs.subtract(available)) == 0 && (!containsSubplan(e) || q.from.isGuard(e))
	})...)
}

func (s *scope) bindWhere(from *fromNode, node *ast.Node) {
	from.conditions = append(from.conditions, mapItems(splitConjuncts(s.bindCondition(node, "WHERE", 0)), s.withProbes)...)
}

func (s *scope) bindTargets(nodes []*ast.Node) (columns []column) {
	for _, node := range nodes {
		target := node.GetResTarget()
		if expanded, isStar := s.expandStar(target.Val); isStar {
			columns = append(columns, expanded...)
			continue
		}
		name := getTargetName(target) // Binding can rewrite the node.
		value := s.bind(target.Val)
		if value.isVolatile() {
			s.level.targetSyntax[value] = target.Val
		}
		if s.bindings != nil {
			s.bindings.OutputNames[target] = name
		}
		columns = append(columns, column{name, value})
	}
	return columns
}

func getBareName(node *ast.Node) string {
	if fields := node.GetColumnRef().GetFields(); len(fields) == 1 {
		return fields[0].GetString_().GetSval()
	}
	return ""
}

// findOutputColumn returns the index of the output column that node means by its position or name, or -1.
func findOutputColumn(q *query, node *ast.Node, clause string) int {
	if constant := node.GetAConst(); constant != nil {
		position := int(constant.GetIval().GetIval())
		if constant.GetIval() == nil {
			panic(newFailure(sqlerr.SyntaxError, "non-integer constant in %s", clause))
		}
		if position < 1 || position > len(q.columns) {
			panic(newFailure(sqlerr.InvalidColumnReference, "%s position %d is not in select list", clause, position))
		}
		return position - 1
	}
	name, found := getBareName(node), -1
	for index, candidate := range q.columns {
		if candidate.name == name && found < 0 {
			found = index
		} else if candidate.name == name && !candidate.value.isEqual(q.columns[found].value) {
			panic(newFailure(sqlerr.AmbiguousColumn, `%s "%s" is ambiguous`, clause, name))
		}
	}
	return found
}

// bindKey binds an item of ORDER BY, GROUP BY or DISTINCT ON, which may name an output column.
func (s *scope) bindKey(q *query, node *ast.Node, clause, operation string) *expression {
	if index := findOutputColumn(q, node, clause); index >= 0 {
		q.columns[index].value = s.requireOrdered(q.columns[index].value, operation)
		s.fixLiteralsOfKey(q.columns[index].value, false)
		return q.columns[index].value
	}
	volatileCount := s.volatileCount
	key := s.requireOrdered(s.inClause(s.clause, s.features|reusesSetCalls).bind(node), operation)
	s.fixLiteralsOfKey(key, s.volatileCount > volatileCount)
	if key.isVolatile() {
		candidates := slices.Concat(getValues(q.columns), getSortValues(q.order))
		if index := slices.IndexFunc(candidates, key.isEqual); index >= 0 {
			return candidates[index]
		}
	}
	return key
}

// fixLiteralsOfKey keeps the literals constant if key is volatile or set-returning. The rows then depend on whether other
// expressions equal key, and so on the values of their literals.
func (s *scope) fixLiteralsOfKey(key *expression, hasVolatilePart bool) {
	if hasVolatilePart || key.isVolatile() || slices.ContainsFunc(s.level.setCalls, func(call *setCall) bool { return key.inputs.contains(call.result.index) }) {
		s.template.fixAllLiterals()
	}
}

// reuseGroupValues binds the output columns and HAVING again if they contain a volatile key of GROUP BY, so that they
// read its slot.
func (s *scope) reuseGroupValues(q *query, statement *ast.SelectStmt) {
	s.level.groupValues = q.groupValues
	containsKey := func(e *expression) bool {
		return e != nil && slices.ContainsFunc(q.groupValues, func(a assignment) bool { return e.contains(a.value) })
	}
	for index, output := range q.columns {
		if node := s.level.targetSyntax[output.value]; node != nil && containsKey(output.value) {
			q.columns[index].value = s.bind(node)
		}
	}
	if containsKey(q.having) {
		q.having = s.bindCondition(statement.HavingClause, "HAVING", allowsAggregates)
	}
}

func (s *scope) bindOrder(q *query, nodes []*ast.Node) []sortKey {
	return bindSortKeys(nodes, func(node *ast.Node) *expression { return s.bindKey(q, node, "ORDER BY", "ordering") })
}

func (s *scope) bindGroupKeys(q *query, nodes []*ast.Node) {
	s = s.inClause("GROUP BY", allowsSetCalls)
	for _, node := range nodes {
		if row := node.GetRowExpr(); row.GetRowFormat() == ast.CoercionForm_COERCE_IMPLICIT_CAST {
			s.enter()
			s.bindGroupKeys(q, row.Args)
			s.leave()
			continue
		}
		if node.GetGroupingSet() != nil {
			panic(newUnsupported("GROUPING SETS, ROLLUP or CUBE"))
		}
		// Unlike in ORDER BY, an input column hides an output column of the same name.
		key := s.findColumnIn(s, s.listUnqualified(), getBareName(node), -1)
		if key == nil {
			key = s.bindKey(q, node, "GROUP BY", "equality")
		} else {
			s.recordReference(node.GetColumnRef())
		}
		for _, aggregate := range s.level.aggregates {
			if key.inputs.contains(aggregate.result.index) {
				panic(newFailure(sqlerr.GroupingError, "aggregate functions are not allowed in GROUP BY"))
			}
		}
		for _, window := range s.level.windows {
			if key.inputs.contains(window.result.index) {
				panic(newFailure(sqlerr.WindowingError, "window functions are not allowed in GROUP BY"))
			}
		}
		if key.isVolatile() {
			key = s.precompute(q, key, &q.groupValues)
		}
		q.groupKeys = append(q.groupKeys, s.requireOrdered(key, "equality"))
	}
}

// precompute makes the output columns and keys of q that are value read it from a new slot.
func (c *compiler) precompute(q *query, value *expression, assignments *[]assignment) *expression {
	slot := newSlot(c.allocateSlots(1), value.valueType)
	*assignments = append(*assignments, assignment{slot.index, value})
	for index := range q.columns {
		// SELECT random(), random() ORDER BY 1 has two different values.
		if q.columns[index].value == value {
			q.columns[index].value = slot
		}
	}
	for index := range q.order {
		if q.order[index].value == value {
			q.order[index].value = slot
		}
	}
	for index, key := range q.distinctKeys {
		if key == value {
			q.distinctKeys[index] = slot
		}
	}
	return slot
}

func (c *compiler) precomputeSortKeys(q *query) {
	precompute := func(key *expression) {
		if key.isVolatile() || key.isCostly && q.locks == nil {
			c.precompute(q, key, &q.sortValues)
		}
	}
	for index := range q.distinctKeys {
		precompute(q.distinctKeys[index])
	}
	for index := range q.order {
		precompute(q.order[index].value)
	}
}

func (s *scope) bindDistinct(q *query, nodes []*ast.Node) {
	if len(nodes) == 0 {
		return
	}
	if q.isDistinctOn = nodes[0].GetNode() != nil; q.isDistinctOn {
		q.distinctKeys = mapItems(nodes, func(node *ast.Node) *expression { return s.bindKey(q, node, "DISTINCT ON", "equality") })
	} else {
		for index := range q.columns {
			q.columns[index].value = s.requireOrdered(q.columns[index].value, "equality")
		}
		q.distinctKeys = getValues(q.columns)
	}
	unsorted, hasOtherKey := q.distinctKeys, false
	for _, key := range q.order {
		isDistinctKey := slices.ContainsFunc(q.distinctKeys, key.value.isEqual)
		if !isDistinctKey && !q.isDistinctOn {
			panic(newFailure(sqlerr.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list"))
		}
		if hasOtherKey = hasOtherKey || !isDistinctKey; !hasOtherKey {
			unsorted = filterItems(unsorted, func(e *expression) bool { return !e.isEqual(key.value) })
		}
	}
	if hasOtherKey && len(unsorted) > 0 {
		panic(newFailure(sqlerr.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"))
	}
	if q.isDistinctOn {
		q.order = append(q.order, mapItems(unsorted, func(e *expression) sortKey { return sortKey{value: e} })...)
	}
}

// checkGrouping verifies that the output of q is the same for all rows of a group. Execution relies on
// this: it evaluates the output over the first row of each group.
func (s *scope) checkGrouping(q *query) {
	var grouped slotSet
	for _, key := range q.groupKeys {
		if key.kind == slotKind {
			grouped = grouped.union(key.inputs)
		}
	}
	ungrouped := q.from.provides
	var keyed []*tableSource
	q.from.visitLeaves(func(leaf *fromNode) {
		// Text of formats up to 4 may group by the key of a subquery.
		if source := leaf.table; source != nil && (!source.isInSubquery || s.stored != nil) && source.table.HasPrimaryKey() &&
			len(source.getKeySlots().subtract(grouped)) == 0 {
			ungrouped, keyed = ungrouped.subtract(leaf.provides), append(keyed, source)
		}
	})
	// A column of a merged query can be any expression.
	isUngroupedColumn := func(e *expression) bool {
		return e.inputs.subtract(grouped).overlaps(ungrouped) && !slices.ContainsFunc(q.groupKeys, e.isEqual)
	}
	var checkExpression func(e *expression, columnName string)
	checkExpression = func(e *expression, columnName string) {
		if e == nil || slices.ContainsFunc(q.groupKeys, e.isEqual) {
			return
		}
		if columnName == "" {
			columnName = e.columnName
		}
		switch {
		case e.kind == slotKind && ungrouped.contains(e.index) && columnName != "":
			panic(newFailure(sqlerr.GroupingError, `column "%s" must appear in the GROUP BY clause or be used in an aggregate function`, columnName))
		case e.kind == subqueryKind && slices.ContainsFunc(e.outerColumns, isUngroupedColumn):
			panic(newFailure(sqlerr.GroupingError, "subquery uses ungrouped column from outer query"))
		case e.getWholeRowField() != nil && !slices.ContainsFunc(q.groupKeys, e.arguments[0].isEqual):
			checkExpression(e.getWholeRowField(), cmp.Or(columnName, e.arguments[0].columnName))
			return
		case e.kind == slotKind:
			for _, argument := range s.level.derived[e.index] {
				checkExpression(argument, "")
			}
		}
		for _, argument := range e.arguments {
			checkExpression(argument, columnName)
		}
	}
	checkOutput := func() {
		for _, e := range slices.Concat(getValues(q.columns), getSortValues(q.order), q.distinctKeys, []*expression{q.having}) {
			checkExpression(e, "")
		}
	}
	checkOutput()
	withoutKey := ungrouped
	for _, source := range keyed {
		s.recordGroupingKey(source, func() {
			ungrouped = withoutKey.union(source.slots)
			checkOutput()
		})
	}
}

func (s *scope) bindLimit(q *query, statement *ast.SelectStmt) {
	bindCount := func(node *ast.Node, clause string) *expression {
		if node == nil {
			return nil
		}
		count := s.coerceArgument(s.inClause(clause, 0).bind(node), types.Int8, clause)
		if count.inputs.overlaps(q.from.provides) {
			panic(newFailure(sqlerr.InvalidColumnReference, "argument of %s must not contain variables", clause))
		}
		return count
	}
	q.offset, q.limit = bindCount(statement.LimitOffset, "OFFSET"), bindCount(statement.LimitCount, "LIMIT")
	q.withTies = statement.LimitOption == ast.LimitOption_LIMIT_OPTION_WITH_TIES
}

func (s *scope) bindValues(q *query, statement *ast.SelectStmt) {
	if len(statement.LockingClause) > 0 {
		panic(newUnsupported("a locking clause on VALUES"))
	}
	rows := s.bindRows(statement.ValuesLists, s.inClause("VALUES", 0).bindList)
	fields := make([]types.Field, len(rows[0]))
	for index := range fields {
		values, common := s.coerceToCommonType("VALUES", mapItems(rows, func(row []*expression) *expression { return row[index] }))
		fields[index] = types.Field{Name: "column" + strconv.Itoa(index+1), Type: common}
		for rowIndex, value := range values {
			rows[rowIndex][index] = value
		}
	}
	var slots slotSet
	q.columns, slots = s.newSlotColumns(fields)
	q.from = newValuesLeaf(rows, slots)
	s.relations = []*relation{{name: "*VALUES*", columns: slices.Clone(q.columns)}}
	q.order = s.inClause("ORDER BY of VALUES", 0).bindOrder(q, statement.SortClause)
}

func (s *scope) bindRows(lists []*ast.Node, bindRow func(nodes []*ast.Node) []*expression) [][]*expression {
	rows := mapItems(lists, func(node *ast.Node) []*expression { return bindRow(node.GetList().GetItems()) })
	for _, row := range rows {
		if len(row) != len(rows[0]) {
			panic(newFailure(sqlerr.SyntaxError, "VALUES lists must all be the same length"))
		}
	}
	return rows
}

// newValuesLeaf returns a relation that evaluates each of rows into slots, which are consecutive.
func newValuesLeaf(rows [][]*expression, slots slotSet) *fromNode {
	evaluators := mapItems(rows, getEvaluators)
	return newLeaf("Values Scan", slots, getInputs(slices.Concat(rows...)...), float64(len(rows)), func(next step) step {
		return func(f *frame) error {
			for _, row := range evaluators {
				if err := f.evaluateAll(row, f.getRange(slots)); err != nil {
					return err
				}
				if err := f.emit(next); err != nil {
					return err
				}
			}
			return nil
		}
	})
}

// getRange returns the values of consecutive slots.
func (f *frame) getRange(slots slotSet) []types.Value {
	if len(slots) == 0 {
		return nil
	}
	return f.slots[slots[0] : slots[0]+len(slots)]
}

// newAssigner returns a step that performs assignments in order and calls next.
func newAssigner(assignments []assignment, next step) step {
	if len(assignments) == 0 {
		return next
	}
	return func(f *frame) (err error) {
		for _, a := range assignments {
			if f.slots[a.slot], err = a.value.evaluate(f); err != nil {
				return err
			}
		}
		return next(f)
	}
}

func getAssignedSlots(assignments []assignment) slotSet {
	return slotSet(nil).union(mapItems(assignments, func(a assignment) int { return a.slot }))
}

func getAssignmentInputs(assignments []assignment) slotSet {
	return getInputs(mapItems(assignments, func(a assignment) *expression { return a.value })...)
}

// assignColumns returns the assignments of the columns of q, converted, to the slots of targets.
func (c *compiler) assignColumns(q *query, targets []column) []assignment {
	assignments := make([]assignment, len(targets))
	for index, target := range targets {
		assignments[index] = assignment{target.value.index, c.coerce(q.columns[index].value, target.value.valueType, builtin.Implicit)}
	}
	return assignments
}
