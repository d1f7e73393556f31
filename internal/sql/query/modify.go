package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// modification is the part that INSERT, UPDATE and DELETE share.
type modification struct {
	*compiler
	command string
	writer  *table.Writer
	// before and after hold the row before and after the change. target is before under the statement's name for it.
	before, after *tableSource
	target        *relation
	// assignments computes the changed columns of after, for UPDATE and for ON CONFLICT DO UPDATE.
	assignments []assignment
	// assigned lists their targets.
	assigned []row.ColumnID
	// selection finds the rows of UPDATE and DELETE.
	selection *query
	// mayRepeatRows is set if the statement can reach one row of the target several times.
	mayRepeatRows bool
	// rejectsRepeatedRows is set for an action of MERGE.
	rejectsRepeatedRows bool
}

func (s *scope) newModification(command string, name *ast.RangeVar) *modification {
	if pgcatalog.FindVisibleTable(s.namespace.catalog, s.namespace.path, name.Schemaname, name.Relname) != nil {
		panic(newUnsupported("%s on system table %s", command, name.Relname))
	}
	object := s.resolveRelation(name)
	definition, isTable := object.(*catalog.Table)
	if _, isView := object.(*catalog.View); isView {
		panic(newUnsupported("%s on a view", command))
	} else if !isTable {
		panic(newFailure(sqlerr.WrongObjectType, `cannot change %s "%s"`, object.GetKind(), name.Relname))
	}
	if command != "MERGE" { // Each of its actions has its own privilege.
		s.requirePrivilege(s.relationAccess, definition, catalog.ParsePrivilege(command))
	}
	s.recordWrite(command)
	s.holdTriggerRowType(definition)
	s.modificationCount++
	s.targetTables = append(s.targetTables, definition)
	if command != "INSERT" {
		s.changedTables = append(s.changedTables, definition)
	}
	m := &modification{
		compiler: s.compiler, command: command, writer: must(table.GetWriter(s.runtime, s.namespace.catalog, definition)),
		before: s.newTableSource(definition), after: s.newTableSource(definition),
	}
	s.callsVolatileRoutine = s.callsVolatileRoutine || m.writer.HasTriggers() || m.writer.HasVolatileAccess
	m.target = m.newTargetRelation(m.before)
	if name.Alias != nil {
		m.target.name, m.target.schema = name.Alias.Aliasname, ""
	}
	return m
}

// newTargetRelation returns a row of the target, whose columns only a role with SELECT may name.
func (m *modification) newTargetRelation(source *tableSource) *relation {
	target := m.newTableRelation(source)
	target.recordRead = func() { m.requirePrivilege(m.relationAccess, source.table, catalog.Select) }
	return target
}

// finish binds RETURNING, in which the target's name means result, and makes planBody the FROM clause of q.
// others are the statement's other relations.
func (m *modification) finish(s *scope, q *query, clause *ast.ReturningClause, result *tableSource, others []*relation, planBody func(needed slotSet) *plan) {
	if len(clause.GetOptions()) > 0 {
		panic(newUnsupported("RETURNING WITH"))
	}
	current := m.newTargetRelation(result)
	current.name, current.schema = m.target.name, m.target.schema
	s.relations = append([]*relation{current}, others...)
	if m.command == "MERGE" {
		s.relations = append(slices.Clip(others), current)
	} else if s.variables == nil {
		s.relations = append(s.relations, m.newVersionRelation("old", m.before), m.newVersionRelation("new", m.after))
	}
	q.command, q.hasReturning = m.command, clause != nil
	q.columns = s.inClause("RETURNING", 0).bindTargets(clause.GetExprs())
	if q.hasReturning && len(q.columns) == 0 {
		panic(newFailure(sqlerr.SyntaxError, "RETURNING must have at least one column"))
	}
	m.earlierTargets = append(m.earlierTargets, m.writer.Table)
	q.from = &fromNode{inner: m.selection, rowEstimate: listLength, planLeaf: func(request planRequest) *plan { return planBody(request.needed) }}
}

func (m *modification) newVersionRelation(name string, source *tableSource) *relation {
	version := m.newTargetRelation(source)
	version.name, version.schema, version.isQualifiedOnly = name, "", true
	version.presence = source.columns[source.table.Primary.Keys[0].Position].value
	return version
}

func (m *modification) findColumn(target *ast.ResTarget) *catalog.Column {
	found := m.writer.Table.FindColumn(target.Name)
	if found == nil {
		panic(m.newFailureAt(target.Location, sqlerr.New(sqlerr.UndefinedColumn,
			`column "%s" of relation "%s" does not exist`, target.Name, m.writer.Table.Name)))
	}
	m.recordColumnUse(m.writer.Table, found.Name)
	return found
}

func (m *modification) newDefault(target *catalog.Column) *expression {
	if m.namespace.catalog.GetDefault(target) == nil && target.Sequence == 0 {
		return newConstant(types.Null, target.Type)
	}
	writer := m.writer
	m.callsVolatileRoutine = m.callsVolatileRoutine || writer.DefaultHasVolatileAccess(target.Position)
	return m.addVolatility(newExpression(callKind, "DEFAULT", target.Type, func(f *frame) (types.Value, error) {
		return writer.EvaluateDefault(f.runtime, target.Position)
	}), builtin.Volatile)
}

// bindOrDefault returns nil for DEFAULT.
func (s *scope) bindOrDefault(node *ast.Node) *expression {
	if node.GetSetToDefault() != nil {
		return nil
	}
	return s.bind(node)
}

// bindAssignments binds a SET clause.
func (m *modification) bindAssignments(s *scope, nodes []*ast.Node) {
	s = s.inClause("UPDATE", 0)
	var (
		tuple    []*expression
		assigned = map[*catalog.Column]*ast.ResTarget{}
	)
	for _, node := range nodes {
		syntax := node.GetResTarget()
		var value *expression
		if multiple := syntax.Val.GetMultiAssignRef(); multiple != nil {
			if multiple.Colno == 1 {
				tuple = m.bindTuple(s, multiple)
			}
			value = tuple[multiple.Colno-1]
		} else {
			value = s.bindOrDefault(syntax.Val)
		}
		target := m.findColumn(syntax)
		if earlier := assigned[target]; earlier != nil && (earlier.Indirection == nil || syntax.Indirection == nil) {
			panic(newFailure(sqlerr.SyntaxError, `multiple assignments to same column "%s"`, target.Name))
		}
		assigned[target], m.assigned = syntax, append(m.assigned, target.ID)
		switch {
		case value == nil && syntax.Indirection == nil:
			value = s.withUnvalidatedCheck(m.newDefault(target), types.Unknown, target.Type)
		case target.Generated != nil || target.Identity == catalog.IdentityAlways:
			panic(newFailure(sqlerr.GeneratedAlways, `column "%s" can only be updated to DEFAULT`, target.Name))
		case syntax.Indirection != nil:
			value = m.bindElementAssignment(s, target, syntax.Indirection, value)
		default:
			value = s.withUnvalidatedCheck(s.coerceAssignment(value, target.Type, target.Name), value.valueType, target.Type)
		}
		m.assignments = append(m.assignments, assignment{m.after.slots[target.Position], value})
	}
}

// bindTuple returns the values of SET (a, b) = ...
func (m *modification) bindTuple(s *scope, syntax *ast.MultiAssignRef) (values []*expression) {
	if link := syntax.Source.GetSubLink(); link.GetSubLinkType() == ast.SubLinkType_EXPR_SUBLINK {
		record := s.newRowSubquery(s.bindInnerQuery(link))
		stored := newSlot(s.allocateSlots(1), record.valueType)
		m.assignments = append(m.assignments, assignment{stored.index, record})
		for index := range record.valueType.Fields {
			values = append(values, newFieldSelection(stored, index))
		}
	} else if row := syntax.Source.GetRowExpr(); row != nil {
		values = s.bindValueList(row.Args)
	} else {
		panic(newFailure(sqlerr.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"))
	}
	if len(values) != int(syntax.Ncolumns) {
		panic(newFailure(sqlerr.SyntaxError, "number of columns does not match number of values"))
	}
	return values
}

// bindValueList is bindList with nil for DEFAULT.
func (s *scope) bindValueList(nodes []*ast.Node) (values []*expression) {
	for index, node := range nodes {
		if node.GetSetToDefault() != nil {
			values = append(values, nil)
		} else {
			values = append(values, s.bindList(nodes[index:index+1])...)
		}
	}
	return values
}

func (m *modification) bindElementAssignment(s *scope, target *catalog.Column, steps []*ast.Node, value *expression) *expression {
	isSubscript := func(node *ast.Node) bool { return node.GetAIndices() != nil && !node.GetAIndices().IsSlice }
	if target.Type.Element == nil || value == nil || len(filterItems(steps, isSubscript)) < len(steps) {
		panic(newUnsupported("assignment to a field, a slice or a JSON subscript, or of DEFAULT to an element,"))
	}
	subscripts := mapItems(steps, func(node *ast.Node) *expression { return s.bindSubscript(node.GetAIndices().Uidx, 0) })
	operands := []*expression{m.after.columns[target.Position].value, s.coerceAssignment(value, target.Type.Element, target.Name)}
	return s.newCall("[]=", target.Type, func(_ *frame, values []types.Value) (types.Value, error) {
		if slices.ContainsFunc(values[2:], types.Value.IsNull) {
			return types.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "array subscript in assignment must not be null")
		}
		return types.SetElement(values[0], values[1], mapItems(values[2:], types.Value.Int)...)
	}, append(operands, subscripts...)...)
}

// bindSelection binds the FROM or USING clause and WHERE, as a query that locks the target's rows.
func (m *modification) bindSelection(s *scope, from []*ast.Node, where *ast.Node) *query {
	if where.GetCurrentOfExpr() != nil {
		panic(newUnsupported("WHERE CURRENT OF"))
	}
	volatileCount := s.volatileCount
	m.target.node.isTarget = true
	selection := &query{from: s.bindFromList(from, m.target.node)}
	s.relations = joinRelations([]*relation{m.target}, s.relations)
	s.bindWhere(selection.from, where)
	m.selection, selection.isVolatile = selection, s.volatileCount > volatileCount
	m.lockedTables = append(m.lockedTables, m.before.table)
	selection.locks = []*rowLock{{source: m.before, strength: ast.LockClauseStrength_LCS_FORUPDATE, isForWrite: true}}
	return selection
}

func (s *scope) bindUpdate(statement *ast.UpdateStmt) *query {
	return s.bindQuery(statement, func(s *scope, q *query) {
		m := s.newModification("UPDATE", statement.Relation)
		selection := m.bindSelection(s, statement.FromClause, statement.WhereClause)
		m.bindAssignments(s, statement.TargetList)
		m.omitChecksOfCopies(nil)
		m.finish(s, q, statement.ReturningClause, m.after, s.relations[1:], func(needed slotSet) *plan {
			locked := m.planChange(selection, needed.union(getAssignmentInputs(m.assignments)), "Update", m.newUpdater)
			return m.planEscrow(locked, needed)
		})
	})
}

func (s *scope) bindDelete(statement *ast.DeleteStmt) *query {
	return s.bindQuery(statement, func(s *scope, q *query) {
		m := s.newModification("DELETE", statement.Relation)
		selection := m.bindSelection(s, statement.UsingClause, statement.WhereClause)
		m.finish(s, q, statement.ReturningClause, m.before, s.relations[1:], func(needed slotSet) *plan {
			return m.planChange(selection, needed, "Delete", m.newDeleter)
		})
	})
}

// planChange locks the rows of selection and passes each to the step that linkChange returns.
func (m *modification) planChange(selection *query, needed slotSet, label string, linkChange func(next step) step) *plan {
	input := m.planLockedRows(selection, planRequest{needed: needed.union(m.before.slots)}, nil)
	return newPlan(label+" on "+m.writer.Table.Name, input.provides.union(m.after.slots), func(next step) step {
		source, _ := selection.from.getOnlyTable()
		m.mayRepeatRows = source == nil || m.modificationCount > 1 || m.locksAfterChange
		if m.mayRepeatRows {
			next = m.newChangeRecorder(m.before, next)
		}
		return m.build(input, m.withChangeForgetting(linkChange(next)))
	}, input)
}

// newUnchangedFilter returns a step that calls next unless the statement has changed the row in m.before.
func (m *modification) newUnchangedFilter(next step) step {
	if !m.mayRepeatRows {
		return next
	}
	getChanges, rejectsRepeatedRows := m.newChangeSet(m.before), m.rejectsRepeatedRows
	return func(f *frame) error {
		if _, isChanged := getChanges(f).find(); isChanged && rejectsRepeatedRows {
			return sqlerr.New(sqlerr.CardinalityViolation, "MERGE command cannot affect row a second time").
				WithHint("Ensure that not more than one source row matches any one target row.")
		} else if isChanged {
			return nil
		}
		return next(f)
	}
}

// newChangeRecorder returns a step that records that the statement has changed the row in source, and calls next.
func (c *compiler) newChangeRecorder(source *tableSource, next step) step {
	getChanges := c.newChangeSet(source)
	return func(f *frame) error {
		if _, _, err := getChanges(f).add(f); err != nil {
			return err
		}
		return next(f)
	}
}

// withNewRowRecorder returns next, preceded by recording the row in m.after if an upsert elsewhere in the statement can find it.
func (m *modification) withNewRowRecorder(next step) step {
	isTarget := func(target *catalog.Table) bool { return target == m.writer.Table }
	if len(filterItems(m.targetTables, isTarget)) > 1 && slices.ContainsFunc(m.upsertTables, isTarget) {
		return m.newChangeRecorder(m.after, next)
	}
	return next
}

// newChangeSet returns a function that returns the rows that the statement has changed, with the key
// of the row in source as the operand.
func (c *compiler) newChangeSet(source *tableSource) func(f *frame) *keyTable {
	if c.changedRows == nil {
		c.changedRows = new(newState[keyTable](c))
	}
	key := *c.changedRows
	return func(f *frame) *keyTable {
		changed := key.get(f)
		changed.key = table.AppendPrimaryKey(changed.key[:0], source.table, f.getRange(source.slots))
		return changed
	}
}

// newFlusher returns next, preceded by a flush if a routine that the statement calls may read its writes.
func (c *compiler) newFlusher(next step) step {
	if !c.callsVolatileRoutine {
		return next
	}
	return func(f *frame) error {
		if err := f.batch.Flush(); err != nil {
			return err
		}
		return next(f)
	}
}

// newUpdater returns the step that replaces the locked row in m.before and calls next.
func (m *modification) newUpdater(next step) step {
	writer, before, after := m.writer, m.before.slots, m.after.slots
	next = m.withAfterTriggers(catalog.OnUpdate, m.newFlusher(m.withNewRowRecorder(next)))
	write := func(f *frame) error {
		if err := f.batch.Update(writer, f.getRange(before), f.getRange(after), m.assigned...); err != nil {
			return err
		}
		return next(f)
	}
	if m.callsVolatileRoutine {
		write = m.newConflictCheck(write)
	}
	// As in PostgreSQL, the assignments run for every match of a row. They may also run a WITH query that changes it.
	assign := newAssigner(m.assignments, m.newUnchangedFilter(m.withBeforeTriggers(catalog.OnUpdate, m.after, write)))
	return func(f *frame) error {
		copy(f.getRange(after), f.getRange(before))
		return assign(f)
	}
}

// newConflictCheck returns a step that calls next unless a routine has changed the row
// in m.before since it was locked.
func (m *modification) newConflictCheck(next step) step {
	writer, before := m.writer, m.before.slots
	return func(f *frame) error {
		if err := f.batch.CheckUnchanged(writer, f.getRange(before)); err != nil {
			return err
		}
		return next(f)
	}
}

func (m *modification) newDeleter(next step) step {
	writer, before := m.writer, m.before.slots
	next = m.withAfterTriggers(catalog.OnDelete, m.newFlusher(next))
	write := func(f *frame) error {
		if err := f.batch.Delete(writer, f.getRange(before)); err != nil {
			return err
		}
		return next(f)
	}
	if m.callsVolatileRoutine {
		write = m.newConflictCheck(write)
	}
	return m.newUnchangedFilter(m.withBeforeTriggers(catalog.OnDelete, nil, write))
}
