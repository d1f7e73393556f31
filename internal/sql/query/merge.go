package query

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// merge is a bound MERGE. It joins the source and the target in the snapshot, and runs the first matching action for
// each row. The transaction validates those reads, so a concurrent change of a row that it acts on causes a retry.
type merge struct {
	*modification
	join *fromNode
	// hasSource and hasTarget are NULL if the join has found no such row.
	hasSource, hasTarget *expression
	actions              []*mergeAction
	// actionName holds the result of merge_action().
	actionName *expression
}

// mergeAction is a WHEN clause.
type mergeAction struct {
	*modification
	match     ast.MergeMatchKind
	condition *expression
}

var mergeCommands = map[ast.CmdType]string{ast.CmdType_CMD_INSERT: "INSERT", ast.CmdType_CMD_UPDATE: "UPDATE", ast.CmdType_CMD_DELETE: "DELETE"}

func (s *scope) bindMerge(statement *ast.MergeStmt) *query {
	return s.bindQuery(statement, func(s *scope, q *query) {
		m := &merge{modification: s.newModification("MERGE", statement.Relation), actionName: newSlot(s.allocateSlots(1), types.Text)}
		sources := m.bindJoin(s, statement)
		for _, node := range statement.MergeWhenClauses {
			m.bindAction(s, node.GetMergeWhenClause(), sources)
		}
		// As in PostgreSQL, generated columns and UPDATE OF triggers follow the targets of all actions.
		for _, action := range m.actions {
			m.assigned = append(m.assigned, action.assigned...)
		}
		for _, action := range m.actions {
			action.assigned = m.assigned
		}
		s.mergeActionName, s.mergeLevel = m.actionName, s.level
		m.finish(s, q, statement.ReturningClause, m.after, sources, m.plan)
		s.mergeActionName = nil
	})
}

func (m *merge) bindJoin(s *scope, statement *ast.MergeStmt) (sources []*relation) {
	hasClause := func(match ast.MergeMatchKind) bool {
		return slices.ContainsFunc(statement.MergeWhenClauses, func(node *ast.Node) bool { return node.GetMergeWhenClause().MatchKind == match })
	}
	keepsTarget, keepsSource := hasClause(ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE), hasClause(ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET)
	source, sources := s.bindFromItem(statement.SourceRelation, keepsTarget)
	m.hasSource, m.hasTarget = newConstant(trueValue, types.Bool), m.before.columns[m.writer.Table.Primary.Keys[0].Position].value
	if keepsTarget {
		source, m.hasSource = s.addPresence(source)
		source.isPresenceUsed = true
	}
	conditions := splitConjuncts(s.withRelations(joinRelations([]*relation{m.target}, sources)...).bindCondition(statement.JoinCondition, "JOIN/ON", 0))
	switch {
	case keepsTarget && keepsSource:
		m.join = newJoin(fullJoin, conditions, source, m.target.node)
	case keepsTarget:
		m.join = newJoin(leftJoin, conditions, m.target.node, source)
	case keepsSource:
		m.join = newJoin(leftJoin, conditions, source, m.target.node)
	default:
		m.join = newJoin(innerJoin, conditions, source, m.target.node)
	}
	return sources
}

func (m *merge) bindAction(s *scope, clause *ast.MergeWhenClause, sources []*relation) {
	if slices.ContainsFunc(m.actions, func(earlier *mergeAction) bool { return earlier.match == clause.MatchKind && earlier.condition == nil }) {
		panic(newFailure(sqlerr.SyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause"))
	}
	switch clause.MatchKind {
	case ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
		s = s.withRelations(m.target)
	case ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET:
		s = s.withRelations(sources...)
	default:
		s = s.withRelations(append([]*relation{m.target}, sources...)...)
	}
	action := &mergeAction{modification: new(*m.modification), match: clause.MatchKind, condition: s.bindCondition(clause.Condition, "MERGE WHEN conditions", 0)}
	action.command, action.mayRepeatRows, action.rejectsRepeatedRows = mergeCommands[clause.CommandType], true, true
	m.actions = append(m.actions, action)
	switch action.command {
	case "UPDATE":
		action.bindAssignments(s, clause.TargetList)
	case "INSERT":
		n := &insertion{modification: action.modification, statement: &ast.InsertStmt{Cols: clause.TargetList, Override: clause.Override}}
		for position, value := range n.completeRow(n.bindTargets(), s.inClause("VALUES", 0).bindValueList(clause.Values)) {
			action.assignments = append(action.assignments, assignment{m.after.slots[position], value})
		}
	}
	action.omitChecksOfCopies(nil)
	s.requirePrivilege(s.relationAccess, m.writer.Table, cmp.Or(catalog.ParsePrivilege(action.command), catalog.Select))
}

func (m *merge) plan(needed slotSet) *plan {
	needed = needed.union(m.before.slots, m.hasSource.inputs)
	for _, action := range m.actions {
		needed = needed.union(getInputs(splitConjuncts(action.condition)...), getAssignmentInputs(action.assignments))
	}
	input := m.planFrom(newJoin(innerJoin, nil, m.join), planRequest{needed: needed})
	return newPlan("Merge on "+m.writer.Table.Name, input.provides.union(m.after.slots, m.actionName.inputs), func(next step) step {
		actions, hasSource, hasTarget := m.actions, m.hasSource, m.hasTarget
		changes := mapItems(actions, func(action *mergeAction) step { return action.link(m.actionName.index, next) })
		return m.build(input, func(f *frame) error {
			match := ast.MergeMatchKind_MERGE_WHEN_MATCHED
			if source, _ := hasSource.evaluate(f); source.IsNull() {
				match = ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE
			} else if f.slots[hasTarget.index].IsNull() {
				match = ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET
			}
			for index, action := range actions {
				if isChosen, err := action.isChosen(f, match); err != nil {
					return err
				} else if isChosen {
					return changes[index](f)
				}
			}
			return nil
		})
	}, input)
}

func (a *mergeAction) isChosen(f *frame, match ast.MergeMatchKind) (bool, error) {
	if a.match != match || a.condition == nil {
		return a.match == match, nil
	}
	result, err := a.condition.evaluate(f)
	return result.Bool(), err
}

func (a *mergeAction) link(nameSlot int, next step) step {
	name, before, after := types.NewText(a.command), a.before.slots, a.after.slots
	emit := func(f *frame) error {
		f.slots[nameSlot] = name
		return next(f)
	}
	switch a.command {
	case "":
		return func(*frame) error { return nil }
	case "INSERT":
		inserter := (&insertion{modification: a.modification}).newInserter(emit)
		return newAssigner(a.assignments, a.withBeforeTriggers(catalog.OnInsert, a.after, inserter))
	case "UPDATE":
		return a.newUpdater(a.newChangeRecorder(a.before, emit))
	}
	return a.newDeleter(a.newChangeRecorder(a.before, func(f *frame) error {
		copy(f.getRange(after), f.getRange(before))
		return emit(f)
	}))
}

func (s *scope) bindMergeAction() *expression {
	if s.mergeActionName == nil {
		panic(newFailure(sqlerr.SyntaxError, "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command"))
	}
	return s.recordColumn(s.mergeLevel, s.mergeActionName)
}
