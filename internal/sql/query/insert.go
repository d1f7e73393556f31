package query

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// insertion is a bound INSERT.
type insertion struct {
	*modification
	statement *ast.InsertStmt
	// candidate holds the row to insert. With ON CONFLICT DO UPDATE it is the relation excluded.
	candidate *tableSource
	// rows has an expression for every column of the table. With source it has one row, which reads source.
	rows   [][]*expression
	source *query
	// evaluationOrder lists the positions of rows if their order matters and is not that of the table.
	evaluationOrder []int
	// sequenceCounts counts, by column position, the elements of rows that take a value of the column's sequence.
	sequenceCounts []int64

	// arbiters is nil without a conflict target. parameterizedTarget replaces it if the target has parameters.
	arbiters            []*catalog.Index
	parameterizedTarget *parameterizedTarget
	condition           *expression
	// isVolatileAfterSource is set if the conflict clause or RETURNING can observe when the source runs.
	isVolatileAfterSource bool
}

func (s *scope) bindInsert(statement *ast.InsertStmt) *query {
	return s.bindQuery(statement, func(s *scope, q *query) {
		n := &insertion{modification: s.newModification("INSERT", statement.Relation), statement: statement}
		n.candidate = n.after
		targets := n.bindTargets()
		isVolatile := false
		for _, values := range n.bindSource(s, targets) {
			n.rows = append(n.rows, n.completeRow(targets, values))
			isVolatile = isVolatile || slices.ContainsFunc(values, func(e *expression) bool { return e != nil && e.isVolatile() })
		}
		if isVolatile && (n.source != nil || len(n.rows) > 1) {
			n.setEvaluationOrder(targets)
		}
		volatileCount := s.volatileCount
		n.bindConflictClause(s, statement.OnConflictClause)
		n.omitChecksOfCopies(n.rows)
		n.finish(s, q, statement.ReturningClause, n.after, nil, n.plan)
		n.isVolatileAfterSource = s.volatileCount > volatileCount
	})
}

// setEvaluationOrder puts the listed values first, from left to right, and then the defaults. Like PostgreSQL, a single
// row of VALUES keeps the order of the table.
func (n *insertion) setEvaluationOrder(targets []*catalog.Column) {
	omitted := filterItems(n.writer.Table.Columns, func(column *catalog.Column) bool { return !slices.Contains(targets, column) })
	if order := mapItems(slices.Concat(targets, omitted), func(column *catalog.Column) int { return column.Position }); !slices.IsSorted(order) {
		n.evaluationOrder = order
	}
}

// planValues evaluates each of n.rows into n.candidate.
func (n *insertion) planValues() *plan {
	if n.evaluationOrder == nil {
		return newValuesLeaf(n.rows, n.candidate.slots).planLeaf(planRequest{})
	}
	slots := newSlotRange(n.allocateSlots(len(n.evaluationOrder)), len(n.evaluationOrder))
	rows := mapItems(n.rows, func(row []*expression) []*expression {
		return mapItems(n.evaluationOrder, func(position int) *expression { return row[position] })
	})
	assignments := make([]assignment, len(slots))
	for index, position := range n.evaluationOrder {
		assignments[index] = assignment{n.candidate.slots[position], newSlot(slots[index], n.writer.Table.Columns[position].Type)}
	}
	return n.planAssignments(newValuesLeaf(rows, slots).planLeaf(planRequest{}), assignments)
}

func (n *insertion) bindTargets() (targets []*catalog.Column) {
	if len(n.statement.Cols) == 0 {
		return n.writer.Table.GetVisibleColumns()
	}
	for _, node := range n.statement.Cols {
		target := n.findColumn(node.GetResTarget())
		if len(node.GetResTarget().Indirection) > 0 {
			panic(newUnsupported("INSERT into a field or an array element"))
		}
		if slices.Contains(targets, target) {
			panic(newFailure(sqlerr.DuplicateColumn, `column "%s" specified more than once`, target.Name))
		}
		targets = append(targets, target)
	}
	return targets
}

// bindSource returns the rows of values to insert, with nil for DEFAULT.
func (n *insertion) bindSource(s *scope, targets []*catalog.Column) [][]*expression {
	source := n.statement.SelectStmt.GetSelectStmt()
	switch {
	case source == nil:
		return [][]*expression{nil}
	case n.literalRows != nil:
		return [][]*expression{n.bindLiteralRows(s, targets)}
	case isPlainValuesList(source):
		return s.bindRows(source.ValuesLists, s.inClause("VALUES", 0).bindValueList)
	}
	n.source = s.bindSelect(source)
	return [][]*expression{getValues(n.source.columns)}
}

// isPlainValuesList accepts a nil source.
func isPlainValuesList(source *ast.SelectStmt) bool {
	return len(source.GetValuesLists()) > 0 && source.SortClause == nil && source.LimitCount == nil && source.LimitOffset == nil &&
		source.LockingClause == nil && source.WithClause == nil
}

func (n *insertion) completeRow(targets []*catalog.Column, values []*expression) []*expression {
	if len(values) > len(targets) {
		panic(newFailure(sqlerr.SyntaxError, "INSERT has more expressions than target columns"))
	}
	if len(values) < len(n.statement.Cols) {
		panic(newFailure(sqlerr.SyntaxError, "INSERT has more target columns than expressions"))
	}
	row := make([]*expression, len(n.writer.Table.Columns))
	for index, value := range values {
		if value == nil {
			continue
		}
		target, override := targets[index], n.statement.Override
		n.recordColumnUse(n.writer.Table, target.Name)
		value = n.coerceAssignment(value, target.Type, target.Name)
		switch {
		case target.Identity != catalog.NoIdentity && override == ast.OverridingKind_OVERRIDING_USER_VALUE:
		case target.Generated != nil || target.Identity == catalog.IdentityAlways && override != ast.OverridingKind_OVERRIDING_SYSTEM_VALUE:
			panic(newFailure(sqlerr.GeneratedAlways, `cannot insert a non-DEFAULT value into column "%s"`, target.Name))
		default:
			row[target.Position] = value
		}
	}
	for position, value := range row {
		if value == nil {
			row[position] = n.newDefault(n.writer.Table.Columns[position])
			n.countSequenceUse(position)
		}
	}
	return row
}

func (n *insertion) bindConflictClause(s *scope, clause *ast.OnConflictClause) {
	if clause.GetInfer() != nil {
		n.target.recordRead()
		n.bindConflictTarget(s.withRelations(n.target).inClause("ON CONFLICT", 0), clause.Infer)
	}
	if clause.GetAction() != ast.OnConflictAction_ONCONFLICT_UPDATE {
		return
	}
	if clause.Infer == nil {
		panic(newFailure(sqlerr.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name"))
	}
	n.requirePrivilege(n.relationAccess, n.writer.Table, catalog.Update)
	n.candidate, n.upsertTables = s.newTableSource(n.writer.Table), append(n.upsertTables, n.writer.Table)
	excluded := n.newTargetRelation(n.candidate)
	excluded.name, excluded.schema = "excluded", ""
	if s = s.withRelations(n.target, excluded); n.target.name == excluded.name {
		// A qualifier without a schema finds the first relation.
		excluded.recordRead = func() { panic(newFailure(sqlerr.AmbiguousAlias, `table reference "excluded" is ambiguous`)) }
		s = s.withRelations(excluded, n.target)
	}
	n.bindAssignments(s, clause.TargetList)
	n.condition = s.bindCondition(clause.WhereClause, "WHERE", 0)
}

// bindConflictTarget sets n.arbiters or n.parameterizedTarget.
func (n *insertion) bindConflictTarget(s *scope, target *ast.InferClause) {
	keys := mapItems(target.IndexElems, func(node *ast.Node) *expression {
		element := node.GetIndexElem()
		switch {
		case len(element.Collation) > 0 || len(element.Opclass) > 0:
			panic(newUnsupported("a collation or operator class in ON CONFLICT"))
		case element.Ordering > ast.SortByDir_SORTBY_DEFAULT || element.NullsOrdering > ast.SortByNulls_SORTBY_NULLS_DEFAULT:
			panic(newFailure(sqlerr.InvalidColumnReference, "ASC, DESC and NULLS FIRST/LAST are not allowed in ON CONFLICT clause"))
		case element.Expr != nil:
			return s.bind(element.Expr)
		}
		return n.before.columns[n.findColumn(&ast.ResTarget{Name: element.Name, Location: -1}).Position].value
	})
	conjuncts := splitConjuncts(s.bindCondition(target.WhereClause, "WHERE", 0))
	var candidates []arbiterCandidate
	for _, definition := range n.writer.Table.ListIndexes() {
		if definition.WriteOnly && !definition.IsEnforcedByScan() {
			continue
		}
		index := n.bindIndex(n.before, definition)
		elements := getSortValues(index.elements[:len(index.Keys)])
		for position, key := range index.Keys {
			if key.IsOperatorClassCast {
				elements[position] = n.bindStored(n.before, key.GetDeclaredExpression())
			}
		}
		if target.Conname == index.Name && index.ConstraintOID != 0 {
			n.arbiters = append(n.arbiters, index.Index)
			n.recordConstraint(target, index.Index)
		} else if index.IsDeclaredUnique() {
			candidates = append(candidates, arbiterCandidate{index.Index, elements, index.predicate})
		}
	}
	switch {
	case target.Conname != "":
		if n.arbiters == nil {
			panic(newFailure(sqlerr.UndefinedObject, `constraint "%s" for table "%s" does not exist`, target.Conname, n.writer.Table.Name))
		}
	case n.bindings != nil: // A body needs the index only when it runs: a dump creates indexes last.
	case slices.ContainsFunc(slices.Concat(keys, conjuncts), hasParameter):
		n.parameterizedTarget = &parameterizedTarget{keys, conjuncts, candidates, newState[inferredArbiters](n.compiler)}
	default:
		n.arbiters = n.inferArbiters(keys, conjuncts, candidates)
	}
}

func (n *insertion) plan(slotSet) *plan {
	input := n.planValues()
	if n.source != nil {
		values := input
		source := n.planQuery(n.source, getInputs(n.rows[0]...), nil)
		input = newPlan("", nil, func(next step) step { return n.build(source, values.link(next)) }, source)
	}
	input = n.withSequenceDemand(input)
	return newPlan("Insert on "+n.writer.Table.Name, n.before.slots.union(n.after.slots), func(next step) step {
		if n.statement.OnConflictClause == nil {
			return n.build(input, n.withBeforeTriggers(catalog.OnInsert, n.candidate, n.newInserter(next)))
		}
		if n.source == nil && len(n.rows) == 1 || n.isVolatileAfterSource || n.callsVolatileRoutine || n.modificationCount > 1 {
			return n.withArbiterInference(n.build(input, n.withBeforeTriggers(catalog.OnInsert, n.candidate, n.newUpserter(next))))
		}
		return n.withArbiterInference(n.buildStaged(input, n.newUpserter(next)))
	}, input)
}

// buildStaged runs upsert for the rows of input in batches, whose keys are locked together.
func (n *insertion) buildStaged(input *plan, upsert step) step {
	writer, getArbiters, candidate := n.writer, n.newArbiterGetter(), n.candidate.slots
	processStaged := func(f *frame) error {
		return f.batch.ProcessStaged(writer, n.newConflictTarget(getArbiters(f)), func(values []types.Value) error {
			copy(f.getRange(candidate), values)
			return upsert(f)
		})
	}
	stageAll := n.build(input, func(f *frame) error {
		if f.batch.Stage(f.getRange(candidate)) {
			return processStaged(f)
		}
		return nil
	})
	return func(f *frame) error {
		err := stageAll(f)
		if err != nil && !isDataError(err) {
			return err
		}
		// The error of an earlier row comes first.
		return cmp.Or(processStaged(f), err)
	}
}

func (n *insertion) newInserter(next step) step {
	writer, after := n.writer, n.after.slots
	next = n.withAfterTriggers(catalog.OnInsert, n.newFlusher(n.withNewRowRecorder(next)))
	insert := (*table.Batch).Insert
	if n.statement.GetOnConflictClause() != nil {
		insert = (*table.Batch).InsertCompleted
	}
	return func(f *frame) error {
		if err := insert(f.batch, writer, f.getRange(after)); err != nil {
			return err
		}
		return next(f)
	}
}

func (n *insertion) newConflictTarget(arbiters []*catalog.Index) table.ConflictTarget {
	return table.ConflictTarget{Arbiters: arbiters, IsUpdate: n.candidate != n.after}
}

func (n *insertion) newUpserter(next step) step {
	resolve := func(*frame) error { return nil }
	if n.candidate != n.after {
		if n.source != nil || len(n.rows) > 1 || n.modificationCount > 1 || n.locksAfterChange {
			resolve, next = n.newRepeatedUpdater(next)
		} else {
			resolve = newFilter(splitConjuncts(n.condition), n.newUpdater(next))
		}
		if n.callsVolatileRoutine {
			resolve = newRoutineChangeFilter([]*rowLock{{source: n.before}}, rejectSecondChange, resolve)
		}
	}
	writer, getArbiters, insert := n.writer, n.newArbiterGetter(), n.newInserter(next)
	before, candidate, after := n.before.slots, n.candidate.slots, n.after.slots
	return func(f *frame) error {
		existing, err := f.batch.FindConflict(writer, f.getRange(candidate), n.newConflictTarget(getArbiters(f)))
		switch {
		case err != nil:
			return err
		case existing != nil:
			copy(f.getRange(before), existing)
			return resolve(f)
		}
		f.clearSlots(before)
		copy(f.getRange(after), f.getRange(candidate))
		return insert(f)
	}
}

// newRepeatedUpdater returns the DO UPDATE of a statement with several rows, which must not change a row
// twice, and the step that must follow each of its writes.
func (n *insertion) newRepeatedUpdater(next step) (resolve, afterWrite step) {
	n.mayRepeatRows = true
	getBefore := n.newChangeSet(n.before)
	afterWrite = n.newChangeRecorder(n.after, next)
	update := newFilter(splitConjuncts(n.condition), n.newUpdater(n.newChangeRecorder(n.before, afterWrite)))
	return func(f *frame) error {
		if _, isChanged := getBefore(f).find(); isChanged {
			return rejectSecondChange(f)
		}
		return update(f)
	}, afterWrite
}

func rejectSecondChange(*frame) error {
	return sqlerr.New(sqlerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
		WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
}
