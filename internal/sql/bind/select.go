package bind

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Binder) ResolveColumnTypes(q *tree.Query) {
	for index := range q.Columns {
		q.Columns[index].Value = b.resolveUnknown(b.refreshParameter(q.Columns[index].Value))
	}
}

// bindStatement binds a SELECT, INSERT, UPDATE or DELETE.
func (s *scope) bindStatement(node *ast.Node) *tree.Query {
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
	panic(failure.NewUnsupported("%s", getConstructName(node)))
}

// bindQuery creates the level of a query inside s, binds its WITH clause and lets bindBody do the rest.
func (s *scope) bindQuery(statement queryStatement, bindBody func(s *scope, q *tree.Query)) *tree.Query {
	s.Enter()
	defer s.Leave()
	inner := s.newLevel()
	q := &tree.Query{Level: inner.level.QueryLevel}
	inner.bindWith(statement, q)
	bindBody(inner, q)
	q.DeriveEffects()
	s.Queries = append(s.Queries, q)
	if len(q.Level.OuterInputs) > 0 {
		collect.SetEntry(&s.parentLevels, q, s.level)
	}
	checkColumnCount(len(q.Columns))
	return q
}

func checkColumnCount(count int) {
	if count > maxColumns {
		panic(failure.New(sqlerr.TooManyColumns, "target lists can have at most %d entries", maxColumns))
	}
}

func (s *scope) bindSelect(statement *ast.SelectStmt) *tree.Query {
	if statement.IntoClause != nil {
		panic(failure.New(sqlerr.SyntaxError, "SELECT ... INTO is not allowed here"))
	}
	return s.bindQuery(statement, func(s *scope, q *tree.Query) {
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

func (s *scope) bindSelectBody(q *tree.Query, statement *ast.SelectStmt) {
	sourceCount := len(s.tableSources)
	q.From = s.bindFromList(statement.FromClause)
	s.level.namedWindows = collect.Map(statement.WindowClause, (*ast.Node).GetWindowDef)
	checkColumnCount(len(s.level.namedWindows))
	for index, window := range s.level.namedWindows {
		if slices.ContainsFunc(s.level.namedWindows[:index], func(earlier *ast.WindowDef) bool { return earlier.Name == window.Name }) {
			panic(failure.New(sqlerr.WindowingError, `window "%s" is already defined`, window.Name))
		}
	}
	output := s.inClause("a select list", allowsAll)
	q.Columns = output.bindTargets(statement.TargetList)
	checkColumnCount(max(len(q.Columns), len(statement.GroupClause), len(statement.SortClause), len(statement.DistinctClause)))
	s.bindWhere(q.From, statement.WhereClause)
	q.Having = s.cacheOneTimeConditions(s.bindCondition(statement.HavingClause, "HAVING", allowsAggregates))
	s.bindGroupKeys(q, statement.GroupClause)
	output.reuseGroupValues(q, statement)
	q.Order, q.HasOrderBy = output.bindOrder(q, statement.SortClause), len(statement.SortClause) > 0
	output.bindDistinct(q, statement.DistinctClause)
	if q.IsGrouped = len(statement.GroupClause) > 0 || q.Having != nil || len(s.level.Aggregates) > 0; q.IsGrouped {
		s.checkGrouping(q)
	}
	s.bindLocking(q, statement.LockingClause)
	s.precomputeWindowKeys(q)
	s.groupWindows()
	s.precomputeSortKeys(q)
	s.precomputeLockedValues(q)
	if catalog.GetProjectedRelation(statement) == nil { // A printed view may group by the key of a projection.
		for _, source := range s.tableSources[sourceCount:] {
			source.IsInSubquery = true
		}
	}
}

func (s *scope) bindWhere(from *tree.FromNode, node *ast.Node) {
	from.Conditions = append(from.Conditions, tree.SplitConjuncts(s.cacheOneTimeConditions(s.bindCondition(node, "WHERE", 0)))...)
}

// cacheOneTimeConditions makes a loop or cursor test each stable conjunct without columns once, as PostgreSQL does, whichever
// settings the routine changes between two rows. condition may be nil.
func (s *scope) cacheOneTimeConditions(condition *tree.Expression) *tree.Expression {
	isTestedOnce := func(e *tree.Expression) bool {
		return len(e.Inputs) == 0 && !e.IsVolatile() && e.ReadsSession() && !tree.ContainsSubplan(e)
	}
	if !s.IsRoutineCursor || !slices.ContainsFunc(tree.SplitConjuncts(condition), isTestedOnce) {
		return condition
	}
	return tree.NewJunction(tree.AndKind, collect.Map(tree.SplitConjuncts(condition), func(e *tree.Expression) *tree.Expression {
		if isTestedOnce(e) {
			return s.CacheValue(e)
		}
		return e
	}))
}

func (s *scope) bindTargets(nodes []*ast.Node) (columns []tree.Column) {
	for _, node := range nodes {
		target := node.GetResTarget()
		if expanded, isStar := s.expandStar(target.Val); isStar {
			columns = append(columns, expanded...)
			continue
		}
		name := getTargetName(target) // Binding can rewrite the node.
		value := s.bind(target.Val)
		if value.IsVolatile() {
			s.level.targetSyntax[value] = target.Val
		}
		if s.Bindings != nil {
			s.Bindings.OutputNames[target] = name
		}
		columns = append(columns, tree.Column{Name: name, Value: value})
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
func findOutputColumn(q *tree.Query, node *ast.Node, clause string) int {
	if constant := node.GetAConst(); constant != nil {
		position := int(constant.GetIval().GetIval())
		if constant.GetIval() == nil {
			panic(failure.New(sqlerr.SyntaxError, "non-integer constant in %s", clause))
		}
		if position < 1 || position > len(q.Columns) {
			panic(failure.New(sqlerr.InvalidColumnReference, "%s position %d is not in select list", clause, position))
		}
		return position - 1
	}
	name, found := getBareName(node), -1
	for index, candidate := range q.Columns {
		if candidate.Name == name && found < 0 {
			found = index
		} else if candidate.Name == name && !candidate.Value.IsEqual(q.Columns[found].Value) {
			panic(failure.New(sqlerr.AmbiguousColumn, `%s "%s" is ambiguous`, clause, name))
		}
	}
	return found
}

// bindKey binds an item of ORDER BY, GROUP BY or DISTINCT ON, which may name an output column.
func (s *scope) bindKey(q *tree.Query, node *ast.Node, clause, operation string) *tree.Expression {
	if index := findOutputColumn(q, node, clause); index >= 0 {
		q.Columns[index].Value = s.requireOrdered(q.Columns[index].Value, operation)
		s.fixLiteralsOfKey(q.Columns[index].Value)
		return q.Columns[index].Value
	}
	key := s.requireOrdered(s.inClause(s.clause, s.features|reusesVolatileCalls).bind(node), operation)
	s.fixLiteralsOfKey(key)
	if key.IsVolatile() {
		candidates := slices.Concat(tree.GetValues(q.Columns), tree.GetSortValues(q.Order))
		if index := slices.IndexFunc(candidates, key.IsEqual); index >= 0 {
			return candidates[index]
		}
	} else if key.IsCostly && clause != "GROUP BY" { // precomputeSortKeys gives it one slot with an equal output.
		for _, output := range q.Columns {
			if output.Value.ValueType == key.ValueType && output.Value.Origin == key.Origin && output.Value.IsEqual(key) {
				return output.Value
			}
		}
	}
	return key
}

// fixLiteralsOfKey keeps the literals constant if key is volatile or set-returning. The rows then depend on whether other
// expressions equal key, and so on the values of their literals.
func (s *scope) fixLiteralsOfKey(key *tree.Expression) {
	if key.HasVolatilePart() || slices.ContainsFunc(s.level.SetCalls, func(call *tree.SetCall) bool { return key.Inputs.Contains(call.Result.Index) }) {
		s.Template.fixAllLiterals()
	}
}

// reuseGroupValues binds the output columns and HAVING again if they contain a volatile key of GROUP BY, so that they
// read its slot.
func (s *scope) reuseGroupValues(q *tree.Query, statement *ast.SelectStmt) {
	s.level.groupValues = q.GroupValues
	containsKey := func(e *tree.Expression) bool {
		return e != nil && slices.ContainsFunc(q.GroupValues, func(a tree.Assignment) bool { return e.Contains(a.Value) })
	}
	for index, output := range q.Columns {
		if node := s.level.targetSyntax[output.Value]; node != nil && containsKey(output.Value) {
			q.Columns[index].Value = s.bind(node)
		}
	}
	if containsKey(q.Having) {
		q.Having = s.bindCondition(statement.HavingClause, "HAVING", allowsAggregates)
	}
}

func (s *scope) bindOrder(q *tree.Query, nodes []*ast.Node) []tree.SortKey {
	return bindSortKeys(nodes, func(node *ast.Node) *tree.Expression { return s.bindKey(q, node, "ORDER BY", "ordering") })
}

func (s *scope) bindGroupKeys(q *tree.Query, nodes []*ast.Node) {
	s = s.inClause("GROUP BY", allowsSetCalls)
	for _, node := range nodes {
		if row := node.GetRowExpr(); row.GetRowFormat() == ast.CoercionForm_COERCE_IMPLICIT_CAST {
			s.Enter()
			s.bindGroupKeys(q, row.Args)
			s.Leave()
			continue
		}
		if node.GetGroupingSet() != nil {
			panic(failure.NewUnsupported("GROUPING SETS, ROLLUP or CUBE"))
		}
		// Unlike in ORDER BY, an input column hides an output column of the same name.
		var key *tree.Expression
		if s.findColumnIn(s, s.listUnqualified(), getBareName(node), -1) == nil {
			key = s.bindKey(q, node, "GROUP BY", "equality")
		} else {
			key = s.bindColumnReference(node.GetColumnRef())
		}
		for _, aggregate := range s.level.Aggregates {
			if key.Inputs.Contains(aggregate.Result.Index) {
				panic(failure.New(sqlerr.GroupingError, "aggregate functions are not allowed in GROUP BY"))
			}
		}
		for _, window := range s.level.Windows {
			if key.Inputs.Contains(window.Result.Index) {
				panic(failure.New(sqlerr.WindowingError, "window functions are not allowed in GROUP BY"))
			}
		}
		if key.IsVolatile() {
			key = s.precompute(q, key, &q.GroupValues)
		}
		q.GroupKeys = append(q.GroupKeys, s.requireOrdered(key, "equality"))
	}
}

// precompute makes the output columns and keys of q that are value read it from a new slot.
func (b *Binder) precompute(q *tree.Query, value *tree.Expression, assignments *[]tree.Assignment) *tree.Expression {
	slot := tree.NewSlot(b.AllocateSlots(1), value.ValueType)
	*assignments = append(*assignments, tree.Assignment{Slot: slot.Index, Value: value})
	for index := range q.Columns {
		// SELECT random(), random() ORDER BY 1 has two different values.
		if q.Columns[index].Value == value {
			q.Columns[index].Value = slot
		}
	}
	for index := range q.Order {
		if q.Order[index].Value == value {
			q.Order[index].Value = slot
		}
	}
	for index, key := range q.DistinctKeys {
		if key == value {
			q.DistinctKeys[index] = slot
		}
	}
	return slot
}

func (b *Binder) precomputeSortKeys(q *tree.Query) {
	precompute := func(key *tree.Expression) {
		if key.IsVolatile() || key.IsCostly && q.Locks == nil {
			b.precompute(q, key, &q.SortValues)
		}
	}
	for index := range q.DistinctKeys {
		precompute(q.DistinctKeys[index])
	}
	for index := range q.Order {
		precompute(q.Order[index].Value)
	}
}

func (s *scope) bindDistinct(q *tree.Query, nodes []*ast.Node) {
	if len(nodes) == 0 {
		return
	}
	if q.IsDistinctOn = nodes[0].GetNode() != nil; q.IsDistinctOn {
		q.DistinctKeys = collect.Map(nodes, func(node *ast.Node) *tree.Expression { return s.bindKey(q, node, "DISTINCT ON", "equality") })
	} else {
		for index := range q.Columns {
			q.Columns[index].Value = s.requireOrdered(q.Columns[index].Value, "equality")
		}
		q.DistinctKeys = tree.GetValues(q.Columns)
	}
	unsorted, hasOtherKey := q.DistinctKeys, false
	for _, key := range q.Order {
		isDistinctKey := slices.ContainsFunc(q.DistinctKeys, key.Value.IsEqual)
		if !isDistinctKey && !q.IsDistinctOn {
			panic(failure.New(sqlerr.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list"))
		}
		if hasOtherKey = hasOtherKey || !isDistinctKey; !hasOtherKey {
			unsorted = collect.Filter(unsorted, func(e *tree.Expression) bool { return !e.IsEqual(key.Value) })
		}
	}
	if hasOtherKey && len(unsorted) > 0 {
		panic(failure.New(sqlerr.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"))
	}
	if q.IsDistinctOn {
		q.Order = append(q.Order, collect.Map(unsorted, func(e *tree.Expression) tree.SortKey { return tree.SortKey{Value: e} })...)
	}
}

// checkGrouping verifies that the output of q is the same for all rows of a group. Execution relies on
// this: it evaluates the output over the first row of each group.
func (s *scope) checkGrouping(q *tree.Query) {
	var grouped tree.SlotSet
	for _, key := range q.GroupKeys {
		if key.Kind == tree.SlotKind {
			grouped = grouped.Union(key.Inputs)
		}
	}
	ungrouped := q.From.Provides
	var keyed []*tree.TableSource
	q.From.VisitLeaves(func(leaf *tree.FromNode) {
		// Text of formats up to 4 may group by the key of a subquery.
		if source := leaf.Table; source != nil && (!source.IsInSubquery || s.Stored != nil) && source.Table.HasPrimaryKey() &&
			len(source.GetKeySlots().Subtract(grouped)) == 0 {
			ungrouped, keyed = ungrouped.Subtract(leaf.Provides), append(keyed, source)
		}
	})
	// A column of a merged query can be any expression.
	isUngroupedColumn := func(e *tree.Expression) bool {
		return s.isUngroupedByIdentity(q, e, ungrouped) || e.Inputs.Subtract(grouped).Overlaps(ungrouped) && !slices.ContainsFunc(q.GroupKeys, e.IsEqual)
	}
	var checkExpression func(e *tree.Expression, columnName string)
	checkExpression = func(e *tree.Expression, columnName string) {
		if e != nil && s.isUngroupedByIdentity(q, e, ungrouped) {
			panic(newGroupingError(cmp.Or(e.ColumnName, e.Origin.Name)))
		} else if e == nil || slices.ContainsFunc(q.GroupKeys, e.IsEqual) {
			return
		}
		if columnName == "" {
			columnName = e.ColumnName
		}
		switch {
		case e.Kind == tree.SlotKind && ungrouped.Contains(e.Index) && columnName != "":
			panic(newGroupingError(columnName))
		case e.Kind == tree.SubqueryKind && slices.ContainsFunc(e.Subquery.Query.Level.OuterColumns, isUngroupedColumn):
			panic(failure.New(sqlerr.GroupingError, "subquery uses ungrouped column from outer query"))
		case e.FoldedFrom != nil && !s.level.mergedColumns[e.Origin]:
			checkExpression(e.FoldedFrom, columnName)
		case e.GetWholeRowField() != nil && !slices.ContainsFunc(q.GroupKeys, e.Arguments[0].IsEqual):
			checkExpression(e.GetWholeRowField(), cmp.Or(columnName, e.Arguments[0].ColumnName))
			return
		case e.Kind == tree.SlotKind:
			for _, argument := range s.level.Derived[e.Index] {
				checkExpression(argument, "")
			}
		}
		for _, argument := range e.Arguments {
			checkExpression(argument, columnName)
		}
	}
	checkOutput := func() {
		for _, e := range slices.Concat(tree.GetValues(q.Columns), tree.GetSortValues(q.Order), q.DistinctKeys, []*tree.Expression{q.Having}) {
			checkExpression(e, "")
		}
	}
	checkOutput()
	withoutKey := ungrouped
	for _, source := range keyed {
		s.recordGroupingKey(source, func() {
			ungrouped = withoutKey.Union(source.Slots)
			checkOutput()
		})
	}
}

func newGroupingError(columnName string) failure.Failure {
	return failure.New(sqlerr.GroupingError, `column "%s" must appear in the GROUP BY clause or be used in an aggregate function`, columnName)
}

// isUngroupedByIdentity reports whether e is a column of a merged query, or a whole row, that GROUP BY does not name, whatever its
// inputs. The row of a table is also grouped by its key, which has removed the table's slots from ungrouped.
func (s *scope) isUngroupedByIdentity(q *tree.Query, e *tree.Expression, ungrouped tree.SlotSet) bool {
	if s.level.mergedColumns[e.Origin] {
		return !slices.ContainsFunc(q.GroupKeys, func(key *tree.Expression) bool { return key.Origin == e.Origin })
	}
	source := s.level.wholeRows[e.Origin]
	if source == nil || slices.ContainsFunc(q.GroupKeys, e.IsEqual) {
		return false
	}
	return !source.node.ContainsNode(func(node *tree.FromNode) bool {
		return node.Table != nil && !node.Table.IsInSubquery && !node.Table.Slots.Overlaps(ungrouped)
	})
}

func (s *scope) bindLimit(q *tree.Query, statement *ast.SelectStmt) {
	bindCount := func(node *ast.Node, clause string) *tree.Expression {
		if node == nil {
			return nil
		}
		count := s.coerceArgument(s.inClause(clause, 0).bind(node), types.Int8, clause)
		if count.Inputs.Overlaps(q.From.Provides) {
			panic(failure.New(sqlerr.InvalidColumnReference, "argument of %s must not contain variables", clause))
		}
		return count
	}
	q.Offset, q.Limit = bindCount(statement.LimitOffset, "OFFSET"), bindCount(statement.LimitCount, "LIMIT")
	q.WithTies = statement.LimitOption == ast.LimitOption_LIMIT_OPTION_WITH_TIES
	if q.WithTies && statement.LimitCount.GetAConst().GetIsnull() && s.Stored == nil {
		panic(failure.New(sqlerr.InvalidRowCountInLimitClause, "row count cannot be null in FETCH FIRST ... WITH TIES clause"))
	}
}

func (s *scope) bindValues(q *tree.Query, statement *ast.SelectStmt) {
	if len(statement.LockingClause) > 0 {
		panic(failure.NewUnsupported("a locking clause on VALUES"))
	}
	rows := s.bindRows(statement.ValuesLists, s.inClause("VALUES", 0).bindList)
	fields := make([]types.Field, len(rows[0]))
	for index := range fields {
		values, common := s.coerceToCommonType("VALUES", collect.Map(rows, func(row []*tree.Expression) *tree.Expression { return row[index] }))
		fields[index] = types.Field{Name: "column" + strconv.Itoa(index+1), Type: common}
		for rowIndex, value := range values {
			rows[rowIndex][index] = value
		}
	}
	var slots tree.SlotSet
	q.Columns, slots = s.newSlotColumns(fields)
	q.From = newValuesLeaf(rows, slots)
	s.relations = []*relation{{name: "*VALUES*", columns: slices.Clone(q.Columns)}}
	q.Order = s.inClause("ORDER BY of VALUES", 0).bindOrder(q, statement.SortClause)
	s.precomputeSortKeys(q)
}

func (s *scope) bindRows(lists []*ast.Node, bindRow func(nodes []*ast.Node) []*tree.Expression) [][]*tree.Expression {
	rows := collect.Map(lists, func(node *ast.Node) []*tree.Expression { return bindRow(node.GetList().GetItems()) })
	for _, row := range rows {
		if len(row) != len(rows[0]) {
			panic(failure.New(sqlerr.SyntaxError, "VALUES lists must all be the same length"))
		}
	}
	return rows
}

// newValuesLeaf returns a relation that evaluates each of rows into slots, which are consecutive.
func newValuesLeaf(rows [][]*tree.Expression, slots tree.SlotSet) *tree.FromNode {
	return &tree.FromNode{Source: &tree.ValuesSource{Rows: rows, Slots: slots}, Provides: slots, Requires: tree.GetInputs(slices.Concat(rows...)...)}
}

// assignColumns returns the assignments of the columns of q, converted, to the slots of targets.
func (b *Binder) assignColumns(q *tree.Query, targets []tree.Column) []tree.Assignment {
	assignments := make([]tree.Assignment, len(targets))
	for index, target := range targets {
		assignments[index] = tree.Assignment{Slot: target.Value.Index, Value: b.coerce(q.Columns[index].Value, target.Value.ValueType, builtin.Implicit)}
	}
	return assignments
}

func bindSortKeys(nodes []*ast.Node, bind func(node *ast.Node) *tree.Expression) (keys []tree.SortKey) {
	for _, node := range nodes {
		syntax := node.GetSortBy()
		key := tree.SortKey{Value: bind(syntax.Node), IsDescending: syntax.SortbyDir == ast.SortByDir_SORTBY_DESC}
		if syntax.SortbyDir == ast.SortByDir_SORTBY_USING {
			operator := getLastName(syntax.UseOp)
			if key.IsDescending = operator == ">"; !key.IsDescending && operator != "<" {
				panic(failure.NewUnsupported("ORDER BY USING %s", operator))
			}
		}
		key.NullsFirst = syntax.SortbyNulls == ast.SortByNulls_SORTBY_NULLS_FIRST ||
			key.IsDescending && syntax.SortbyNulls != ast.SortByNulls_SORTBY_NULLS_LAST
		keys = append(keys, key)
	}
	return keys
}

func (s *scope) bindSortExpressions(nodes []*ast.Node) []tree.SortKey {
	return bindSortKeys(nodes, func(node *ast.Node) *tree.Expression { return s.requireOrdered(s.bind(node), "ordering") })
}
