package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// modificationBinder binds a modification.
type modificationBinder struct {
	*Binder
	*tree.Modification
	writer *table.Writer
	// target is the row before the change, under the statement's name for it.
	target *relation
}

func (s *scope) newModification(command string, name *ast.RangeVar) *modificationBinder {
	if pgcatalog.FindVisibleTable(s.Namespace.Catalog, s.Namespace.Path, name.Schemaname, name.Relname) != nil {
		panic(failure.NewUnsupported("%s on system table %s", command, name.Relname))
	}
	object := s.resolveRelation(name)
	definition, isTable := object.(*catalog.Table)
	if _, isView := object.(*catalog.View); isView {
		panic(failure.NewUnsupported("%s on a view", command))
	} else if !isTable {
		panic(failure.New(sqlerr.WrongObjectType, `cannot change %s "%s"`, object.GetKind(), name.Relname))
	}
	s.checkAt(name.Location, s.Namespace.CheckTypeLimits(name.Schemaname, definition))
	if command != "MERGE" { // Each of its actions has its own privilege.
		s.requirePrivilege(s.relationAccess, definition, catalog.ParsePrivilege(command))
	}
	s.RecordWrite(command)
	s.holdTriggerRowType(definition)
	s.TargetTables = append(s.TargetTables, definition)
	if command != "INSERT" {
		s.ChangedTables = append(s.ChangedTables, definition)
	}
	m := &modificationBinder{
		Binder: s.Binder, writer: failure.Must(table.GetWriter(s.host, s.Namespace.Catalog, definition)),
		Modification: &tree.Modification{Command: command, TargetNumber: len(s.TargetTables) - 1, Before: s.newTableSource(definition), After: s.newTableSource(definition)},
	}
	s.CallsVolatileRoutine = s.CallsVolatileRoutine || m.writer.HasTriggers() || m.writer.HasVolatileAccess
	m.target = m.newTargetRelation(m.Before)
	if name.Alias != nil {
		m.target.name, m.target.schema = name.Alias.Aliasname, ""
	}
	return m
}

// newTargetRelation returns a row of the target, whose columns only a role with SELECT may name.
func (m *modificationBinder) newTargetRelation(source *tree.TableSource) *relation {
	target := m.newTableRelation(source)
	target.recordRead = func() { m.requirePrivilege(m.relationAccess, source.Table, catalog.Select) }
	return target
}

// finishModification binds RETURNING, in which the target's name means result, and makes the modification the FROM clause of q.
// others are the statement's other relations.
func (m *modificationBinder) finishModification(s *scope, q *tree.Query, clause *ast.ReturningClause, result *tree.TableSource, others []*relation) {
	if len(clause.GetOptions()) > 0 {
		panic(failure.NewUnsupported("RETURNING WITH"))
	}
	current := m.newTargetRelation(result)
	current.name, current.schema = m.target.name, m.target.schema
	if m.Command == "INSERT" {
		current.systemColumns = []tree.Column{{Name: "xmax", Value: m.newUpdateMarker()}}
	}
	s.relations = append([]*relation{current}, others...)
	if m.Command == "MERGE" {
		s.relations = append(slices.Clip(others), current)
	} else if s.Variables == nil {
		s.relations = append(s.relations, m.newVersionRelation("old", m.Before), m.newVersionRelation("new", m.After))
	}
	q.Command, q.HasReturning = m.Command, clause != nil
	m.earlierTargets = append(m.earlierTargets, m.writer.Table)
	q.Columns = s.inClause("RETURNING", 0).bindTargets(clause.GetExprs())
	if q.HasReturning && len(q.Columns) == 0 {
		panic(failure.New(sqlerr.SyntaxError, "RETURNING must have at least one column"))
	}
	q.From = &tree.FromNode{Source: m.Modification}
}

// newUpdateMarker returns xmax for a row of INSERT: 0 unless ON CONFLICT has updated it. Rows hold no transaction IDs, so it is then 1.
func (m *modificationBinder) newUpdateMarker() *tree.Expression {
	inserted, updated := tree.NewConstant(types.NewInt(0), types.TransactionID), tree.NewConstant(types.NewInt(1), types.TransactionID)
	if m.Insertion.Candidate == m.After {
		return inserted
	}
	isInserted := tree.NewOperation(tree.IsNullKind, types.Bool, m.Before.Columns[m.Before.Table.Primary.Keys[0].Position].Value)
	return tree.NewOperation(tree.CaseKind, types.TransactionID, isInserted, updated, inserted)
}

func (m *modificationBinder) newVersionRelation(name string, source *tree.TableSource) *relation {
	version := m.newTargetRelation(source)
	version.name, version.schema, version.isQualifiedOnly = name, "", true
	version.presence = source.Columns[source.Table.Primary.Keys[0].Position].Value
	return version
}

func (m *modificationBinder) findColumn(target *ast.ResTarget) *catalog.Column {
	found := m.writer.Table.FindColumn(target.Name)
	if found == nil {
		panic(m.newFailureAt(target.Location, sqlerr.New(sqlerr.UndefinedColumn,
			`column "%s" of relation "%s" does not exist`, target.Name, m.writer.Table.Name)))
	}
	m.recordColumnUse(m.writer.Table, found.Name)
	return found
}

func (m *modificationBinder) newDefault(target *catalog.Column) *tree.Expression {
	if m.Namespace.Catalog.GetDefault(target) == nil && target.Sequence == 0 && m.ComparedCatalog == nil {
		return tree.NewConstant(types.Null, target.Type)
	}
	m.CallsVolatileRoutine = m.CallsVolatileRoutine || m.writer.DefaultHasVolatileAccess(target.Position)
	return tree.NewExpression(tree.Expression{Kind: tree.DefaultKind, ID: m.TargetNumber, Index: target.Position, ValueType: target.Type})
}

// coerceToColumn is coerceAssignment for a column of the target.
func (m *modificationBinder) coerceToColumn(value *tree.Expression, target *catalog.Column) *tree.Expression {
	if target.Type.HasDomain() && value.ValueType.GetDeclaredOID() == target.Type.GetDeclaredOID() && !m.mayBeInferred(value) {
		m.CopiedColumns = collect.AppendMissing(m.CopiedColumns, target)
	}
	return m.coerceAssignment(value, target.Type, target.Name)
}

// bindOrDefault returns nil for DEFAULT.
func (s *scope) bindOrDefault(node *ast.Node) *tree.Expression {
	if node.GetSetToDefault() != nil {
		return nil
	}
	return s.bind(node)
}

// bindAssignments binds a SET clause.
func (m *modificationBinder) bindAssignments(s *scope, nodes []*ast.Node) {
	m.earlierTargets = append(m.earlierTargets, m.writer.Table) // the assignments of a row follow the changes of earlier rows
	s = s.inClause("UPDATE", 0)
	var (
		tuple    []*tree.Expression
		assigned = map[*catalog.Column]*ast.ResTarget{}
	)
	for _, node := range nodes {
		syntax := node.GetResTarget()
		var value *tree.Expression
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
			panic(failure.New(sqlerr.SyntaxError, `multiple assignments to same column "%s"`, target.Name))
		}
		assigned[target], m.Assigned = syntax, append(m.Assigned, target.ID)
		switch {
		case value == nil && syntax.Indirection == nil:
			value = s.withUnvalidatedCheck(m.newDefault(target), types.Unknown, target.Type)
		case target.Generated != nil || target.Identity == catalog.IdentityAlways:
			panic(failure.New(sqlerr.GeneratedAlways, `column "%s" can only be updated to DEFAULT`, target.Name))
		case syntax.Indirection != nil:
			value = m.bindElementAssignment(s, target, syntax.Indirection, value)
		default:
			value = s.withUnvalidatedCheck(m.coerceToColumn(value, target), value.ValueType, target.Type)
		}
		m.Assignments = append(m.Assignments, tree.Assignment{Slot: m.After.Slots[target.Position], Value: value})
	}
	for position, target := range m.writer.Table.Columns { // A domain over an array is checked after the last of its elements.
		if assigned[target].GetIndirection() != nil && target.Type.Domain != 0 && m.Namespace.Catalog.HasUnvalidatedCheck(target.Type) {
			m.Assignments = append(m.Assignments, tree.Assignment{Slot: m.After.Slots[position], Value: s.withDomainCheck(m.After.Columns[position].Value, target.Type)})
		}
	}
}

// bindTuple returns the values of SET (a, b) = ...
func (m *modificationBinder) bindTuple(s *scope, syntax *ast.MultiAssignRef) (values []*tree.Expression) {
	if link := syntax.Source.GetSubLink(); link.GetSubLinkType() == ast.SubLinkType_EXPR_SUBLINK {
		record := s.newRowSubquery(s.bindInnerQuery(link))
		stored := tree.NewSlot(s.AllocateSlots(1), record.ValueType)
		m.Assignments = append(m.Assignments, tree.Assignment{Slot: stored.Index, Value: record})
		for index := range record.ValueType.Fields {
			values = append(values, tree.NewFieldSelection(stored, index))
		}
	} else if row := syntax.Source.GetRowExpr(); row != nil {
		values = s.bindValueList(row.Args)
	} else {
		panic(failure.New(sqlerr.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"))
	}
	if len(values) != int(syntax.Ncolumns) {
		panic(failure.New(sqlerr.SyntaxError, "number of columns does not match number of values"))
	}
	return values
}

// bindValueList is bindList with nil for DEFAULT.
func (s *scope) bindValueList(nodes []*ast.Node) (values []*tree.Expression) {
	for index, node := range nodes {
		if node.GetSetToDefault() != nil {
			values = append(values, nil)
		} else {
			values = append(values, s.bindList(nodes[index:index+1])...)
		}
	}
	return values
}

func (m *modificationBinder) bindElementAssignment(s *scope, target *catalog.Column, steps []*ast.Node, value *tree.Expression) *tree.Expression {
	isSubscript := func(node *ast.Node) bool { return node.GetAIndices() != nil && !node.GetAIndices().IsSlice }
	if target.Type.Element == nil || value == nil || len(collect.Filter(steps, isSubscript)) < len(steps) {
		panic(failure.NewUnsupported("assignment to a field, a slice or a JSON subscript, or of DEFAULT to an element,"))
	}
	subscripts := collect.Map(steps, func(node *ast.Node) *tree.Expression { return s.bindSubscript(node.GetAIndices().Uidx, 0) })
	element := s.withUnvalidatedCheck(s.coerceAssignment(value, target.Type.Element, target.Name), value.ValueType, target.Type.Element)
	operands := []*tree.Expression{m.After.Columns[target.Position].Value, element}
	return tree.NewOperation(tree.SetElementKind, target.Type, append(operands, subscripts...)...)
}

// bindSelection binds the FROM or USING clause and WHERE, as a query that locks the target's rows.
func (m *modificationBinder) bindSelection(s *scope, from []*ast.Node, where *ast.Node, strength tree.LockStrength) {
	if where.GetCurrentOfExpr() != nil {
		panic(failure.NewUnsupported("WHERE CURRENT OF"))
	}
	m.target.node.IsTarget = true
	selection := &tree.Query{Level: &tree.QueryLevel{}, From: s.bindFromList(from, m.target.node)}
	s.relations = joinRelations([]*relation{m.target}, s.relations)
	s.bindWhere(selection.From, where)
	m.Selection, s.Queries = selection, append(s.Queries, selection)
	m.LockedTables = append(m.LockedTables, m.Before.Table)
	selection.Locks = []*tree.RowLock{{Source: m.Before, Strength: strength, IsForWrite: true}}
	selection.DeriveEffects()
}

func (s *scope) bindUpdate(statement *ast.UpdateStmt) *tree.Query {
	return s.bindQuery(statement, func(s *scope, q *tree.Query) {
		m := s.newModification("UPDATE", statement.Relation)
		m.bindSelection(s, statement.FromClause, statement.WhereClause, tree.NoKeyUpdateLock)
		m.bindAssignments(s, statement.TargetList)
		m.omitChecksOfCopies(nil)
		m.finishModification(s, q, statement.ReturningClause, m.After, s.relations[1:])
	})
}

func (s *scope) bindDelete(statement *ast.DeleteStmt) *tree.Query {
	return s.bindQuery(statement, func(s *scope, q *tree.Query) {
		m := s.newModification("DELETE", statement.Relation)
		m.bindSelection(s, statement.UsingClause, statement.WhereClause, tree.UpdateLock)
		m.finishModification(s, q, statement.ReturningClause, m.Before, s.relations[1:])
	})
}

// omitChecksOfCopies exempts from a domain with a NOT VALID check the columns that rows and m.assignments fill only from columns
// of that domain.
func (m *modificationBinder) omitChecksOfCopies(rows [][]*tree.Expression) {
	for position, target := range m.writer.Table.Columns {
		if target.Generated != nil || !m.Namespace.Catalog.HasUnvalidatedCheck(target.Type) {
			continue
		}
		if collect.All(rows, func(row []*tree.Expression) bool { return m.isColumnOfType(row[position], target.Type) }) &&
			collect.All(m.Assignments, func(a tree.Assignment) bool {
				return a.Slot != m.After.Slots[position] || m.isColumnOfType(a.Value, target.Type)
			}) {
			m.UncheckedColumns = append(m.UncheckedColumns, target)
		}
	}
}
