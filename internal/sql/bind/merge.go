package bind

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

type mergeBinder struct {
	*modificationBinder
	*tree.Merge
}

var mergeMatches = map[ast.MergeMatchKind]tree.MergeMatch{
	ast.MergeMatchKind_MERGE_WHEN_MATCHED:               tree.WhenMatched,
	ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE: tree.WhenNotMatchedBySource,
	ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET: tree.WhenNotMatchedByTarget,
}

var mergeCommands = map[ast.CmdType]string{ast.CmdType_CMD_INSERT: "INSERT", ast.CmdType_CMD_UPDATE: "UPDATE", ast.CmdType_CMD_DELETE: "DELETE"}

func (s *scope) bindMerge(statement *ast.MergeStmt) *tree.Query {
	return s.bindQuery(statement, func(s *scope, q *tree.Query) {
		m := &mergeBinder{s.newModification("MERGE", statement.Relation), &tree.Merge{ActionName: tree.NewSlot(s.AllocateSlots(1), types.Text)}}
		m.Modification.Merge = m.Merge
		sources := m.bindJoin(s, statement)
		for _, node := range statement.MergeWhenClauses {
			m.bindAction(s, node.GetMergeWhenClause(), sources)
		}
		// As in PostgreSQL, generated columns and UPDATE OF triggers follow the targets of all actions.
		for _, action := range m.Actions {
			m.Assigned = append(m.Assigned, action.Assigned...)
		}
		for _, action := range m.Actions {
			action.Assigned = m.Assigned
		}
		s.mergeActionName, s.mergeLevel = m.ActionName, s.level
		m.finishModification(s, q, statement.ReturningClause, m.After, sources)
		s.mergeActionName = nil
	})
}

func (m *mergeBinder) bindJoin(s *scope, statement *ast.MergeStmt) (sources []*relation) {
	hasClause := func(match ast.MergeMatchKind) bool {
		return slices.ContainsFunc(statement.MergeWhenClauses, func(node *ast.Node) bool { return node.GetMergeWhenClause().MatchKind == match })
	}
	keepsTarget, keepsSource := hasClause(ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE), hasClause(ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET)
	source, sources := s.bindFromItem(statement.SourceRelation, keepsTarget)
	m.HasSource, m.HasTarget = tree.NewConstant(tree.TrueValue, types.Bool), m.Before.Columns[m.writer.Table.Primary.Keys[0].Position].Value
	if keepsTarget {
		source, m.HasSource = s.addPresence(source)
		source.IsPresenceUsed = true
	}
	conditions := tree.SplitConjuncts(s.withRelations(joinRelations([]*relation{m.target}, sources)...).bindCondition(statement.JoinCondition, "JOIN/ON", 0))
	switch {
	case keepsTarget && keepsSource:
		m.Join = tree.NewJoin(tree.FullJoin, conditions, source, m.target.node)
	case keepsTarget:
		m.Join = tree.NewJoin(tree.LeftJoin, conditions, m.target.node, source)
	case keepsSource:
		m.Join = tree.NewJoin(tree.LeftJoin, conditions, source, m.target.node)
	default:
		m.Join = tree.NewJoin(tree.InnerJoin, conditions, source, m.target.node)
	}
	return sources
}

func (m *mergeBinder) bindAction(s *scope, clause *ast.MergeWhenClause, sources []*relation) {
	if slices.ContainsFunc(m.Actions, func(earlier *tree.MergeAction) bool {
		return earlier.Match == mergeMatches[clause.MatchKind] && earlier.Condition == nil
	}) {
		panic(failure.New(sqlerr.SyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause"))
	}
	switch clause.MatchKind {
	case ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
		s = s.withRelations(m.target)
	case ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET:
		s = s.withRelations(sources...)
	default:
		s = s.withRelations(append([]*relation{m.target}, sources...)...)
	}
	action := new(*m.modificationBinder)
	action.Modification = &tree.Modification{Command: mergeCommands[clause.CommandType], TargetNumber: m.TargetNumber, Before: m.Before, After: m.After}
	m.Actions = append(m.Actions, &tree.MergeAction{Modification: action.Modification, Match: mergeMatches[clause.MatchKind], Condition: s.bindCondition(clause.Condition, "MERGE WHEN conditions", 0)})
	switch action.Command {
	case "UPDATE":
		action.bindAssignments(s, clause.TargetList)
	case "INSERT":
		n := &insertionBinder{action, &tree.Insertion{}, &ast.InsertStmt{Cols: clause.TargetList, Override: clause.Override}}
		for position, value := range n.completeRow(n.bindTargets(), s.inClause("VALUES", 0).bindValueList(clause.Values)) {
			action.Assignments = append(action.Assignments, tree.Assignment{Slot: m.After.Slots[position], Value: value})
		}
	}
	action.omitChecksOfCopies(nil)
	s.requirePrivilege(s.relationAccess, m.writer.Table, cmp.Or(catalog.ParsePrivilege(action.Command), catalog.Select))
}

func (s *scope) bindMergeAction() *tree.Expression {
	if s.mergeActionName == nil {
		panic(failure.New(sqlerr.SyntaxError, "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command"))
	}
	return s.recordColumn(s.mergeLevel, s.mergeActionName)
}
