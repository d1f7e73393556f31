package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
)

type insertionBinder struct {
	*modificationBinder
	*tree.Insertion
	syntax *ast.InsertStmt
}

func (s *scope) bindInsert(statement *ast.InsertStmt) *tree.Query {
	return s.bindQuery(statement, func(s *scope, q *tree.Query) {
		m := s.newModification("INSERT", statement.Relation)
		m.Insertion = &tree.Insertion{Candidate: m.After, HasConflictClause: statement.OnConflictClause != nil}
		n := &insertionBinder{m, m.Insertion, statement}
		targets := n.bindTargets()
		isVolatile := false
		for _, values := range n.bindSource(s, targets) {
			n.Rows = append(n.Rows, n.completeRow(targets, values))
			isVolatile = isVolatile || slices.ContainsFunc(values, func(e *tree.Expression) bool { return e != nil && e.IsVolatile() })
		}
		if isVolatile && (n.Source != nil || len(n.Rows) > 1) {
			n.setEvaluationOrder(targets)
		}
		n.bindConflictClause(s, statement.OnConflictClause)
		n.omitChecksOfCopies(n.Rows)
		n.finishModification(s, q, statement.ReturningClause, n.After, nil)
		n.IsVolatileAfterSource = tree.GetEffects(slices.Concat(tree.GetValues(q.Columns), tree.GetAssignedValues(n.Assignments), []*tree.Expression{n.Condition})...).HasVolatilePart()
	})
}

// setEvaluationOrder puts the listed values first, from left to right, and then the defaults. Like PostgreSQL, a single
// row of VALUES keeps the order of the table.
func (n *insertionBinder) setEvaluationOrder(targets []*catalog.Column) {
	omitted := collect.Filter(n.writer.Table.Columns, func(column *catalog.Column) bool { return !slices.Contains(targets, column) })
	if order := collect.Map(slices.Concat(targets, omitted), func(column *catalog.Column) int { return column.Position }); !slices.IsSorted(order) {
		n.EvaluationOrder = order
	}
}

func (n *insertionBinder) bindTargets() (targets []*catalog.Column) {
	if len(n.syntax.Cols) == 0 {
		return n.writer.Table.GetVisibleColumns()
	}
	for _, node := range n.syntax.Cols {
		target := n.findColumn(node.GetResTarget())
		if len(node.GetResTarget().Indirection) > 0 {
			panic(failure.NewUnsupported("INSERT into a field or an array element"))
		}
		if slices.Contains(targets, target) {
			panic(failure.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, target.Name))
		}
		targets = append(targets, target)
	}
	return targets
}

// bindSource returns the rows of values to insert, with nil for DEFAULT.
func (n *insertionBinder) bindSource(s *scope, targets []*catalog.Column) [][]*tree.Expression {
	source := n.syntax.SelectStmt.GetSelectStmt()
	switch {
	case source == nil:
		return [][]*tree.Expression{nil}
	case n.LiteralRows != nil:
		return [][]*tree.Expression{n.bindLiteralRows(s, targets)}
	case IsPlainValuesList(source):
		return s.bindRows(source.ValuesLists, s.inClause("VALUES", 0).bindValueList)
	}
	n.Source = s.bindSelect(source)
	return [][]*tree.Expression{tree.GetValues(n.Source.Columns)}
}

// IsPlainValuesList accepts a nil source.
func IsPlainValuesList(source *ast.SelectStmt) bool {
	return len(source.GetValuesLists()) > 0 && source.SortClause == nil && source.LimitCount == nil && source.LimitOffset == nil &&
		source.LockingClause == nil && source.WithClause == nil
}

func (n *insertionBinder) completeRow(targets []*catalog.Column, values []*tree.Expression) []*tree.Expression {
	if len(values) > len(targets) {
		panic(failure.New(sqlerr.SyntaxError, "INSERT has more expressions than target columns"))
	}
	if len(values) < len(n.syntax.Cols) {
		panic(failure.New(sqlerr.SyntaxError, "INSERT has more target columns than expressions"))
	}
	row := make([]*tree.Expression, len(n.writer.Table.Columns))
	for index, value := range values {
		target, override := targets[index], n.syntax.Override
		if n.recordColumnUse(n.writer.Table, target.Name); value == nil {
			continue
		}
		value = n.coerceToColumn(value, target)
		switch {
		case target.Identity != catalog.NoIdentity && override == ast.OverridingKind_OVERRIDING_USER_VALUE:
		case target.Generated != nil || target.Identity == catalog.IdentityAlways && override != ast.OverridingKind_OVERRIDING_SYSTEM_VALUE:
			panic(failure.New(sqlerr.GeneratedAlways, `cannot insert a non-DEFAULT value into column "%s"`, target.Name))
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

func (n *insertionBinder) countSequenceUse(position int) {
	if columns := n.writer.Table.Columns; columns[position].Sequence != 0 {
		if n.SequenceCounts == nil {
			n.SequenceCounts = make([]int64, len(columns))
		}
		n.SequenceCounts[position]++
	}
}

func (n *insertionBinder) bindConflictClause(s *scope, clause *ast.OnConflictClause) {
	if clause.GetInfer() != nil {
		n.target.recordRead()
		n.bindConflictTarget(s.withRelations(n.target).inClause("ON CONFLICT", 0), clause.Infer)
	}
	if clause.GetAction() != ast.OnConflictAction_ONCONFLICT_UPDATE {
		return
	}
	if clause.Infer == nil {
		panic(failure.New(sqlerr.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name"))
	}
	n.requirePrivilege(n.relationAccess, n.writer.Table, catalog.Update)
	n.Candidate, n.UpsertTables = s.newTableSource(n.writer.Table), append(n.UpsertTables, n.writer.Table)
	excluded := n.newTargetRelation(n.Candidate)
	excluded.name, excluded.schema = "excluded", ""
	if s = s.withRelations(n.target, excluded); n.target.name == excluded.name {
		// A qualifier without a schema finds the first relation.
		excluded.recordRead = func() { panic(failure.New(sqlerr.AmbiguousAlias, `table reference "excluded" is ambiguous`)) }
		s = s.withRelations(excluded, n.target)
	}
	n.bindAssignments(s, clause.TargetList)
	n.Condition = s.bindCondition(clause.WhereClause, "WHERE", 0)
}

// bindConflictTarget sets n.arbiters or n.ParameterizedTarget.
func (n *insertionBinder) bindConflictTarget(s *scope, target *ast.InferClause) {
	keys := collect.Map(target.IndexElems, func(node *ast.Node) *tree.Expression {
		element := node.GetIndexElem()
		switch {
		case len(element.Collation) > 0 || len(element.Opclass) > 0:
			panic(failure.NewUnsupported("a collation or operator class in ON CONFLICT"))
		case element.Ordering > ast.SortByDir_SORTBY_DEFAULT || element.NullsOrdering > ast.SortByNulls_SORTBY_NULLS_DEFAULT:
			panic(failure.New(sqlerr.InvalidColumnReference, "ASC, DESC and NULLS FIRST/LAST are not allowed in ON CONFLICT clause"))
		case element.Expr != nil:
			return s.bind(element.Expr)
		}
		return n.Before.Columns[n.findColumn(&ast.ResTarget{Name: element.Name, Location: -1}).Position].Value
	})
	conjuncts := tree.SplitConjuncts(s.bindCondition(target.WhereClause, "WHERE", 0))
	var candidates []tree.ArbiterCandidate
	n.isInferringArbiters = true
	defer func() { n.isInferringArbiters = false }()
	for _, definition := range n.writer.Table.ListIndexes() {
		if definition.WriteOnly && !definition.IsEnforcedByScan() {
			continue
		}
		candidate := n.bindArbiterCandidate(definition)
		if target.Conname == definition.Name && definition.ConstraintOID != 0 {
			n.Arbiters = append(n.Arbiters, definition)
			n.recordConstraint(target, definition)
		} else if definition.IsDeclaredUnique() {
			candidates = append(append(candidates, candidate), n.rebindArbiterCandidate(definition)...)
		}
	}
	switch {
	case target.Conname != "":
		if n.Arbiters == nil {
			panic(failure.New(sqlerr.UndefinedObject, `constraint "%s" for table "%s" does not exist`, target.Conname, n.writer.Table.Name))
		}
	case n.Bindings != nil: // A body needs the index only when it runs: a dump creates indexes last.
	case slices.ContainsFunc(slices.Concat(keys, conjuncts), tree.HasParameter):
		n.ParameterizedTarget = &tree.ParameterizedTarget{Keys: keys, Conjuncts: conjuncts, Candidates: candidates, ID: n.AllocateState()}
	default:
		n.Arbiters = tree.InferArbiters(&n.Budget, keys, conjuncts, candidates)
	}
}

func (n *insertionBinder) bindArbiterCandidate(definition *catalog.Index) tree.ArbiterCandidate {
	index := n.BindIndex(n.Before, definition)
	elements := tree.GetSortValues(index.Elements[:len(index.Keys)])
	for position, key := range index.Keys {
		if key.IsOperatorClassCast {
			elements[position] = n.BindStored(n.Before, key.GetDeclaredExpression())
		}
	}
	return tree.ArbiterCandidate{Index: definition, Keys: elements, Predicate: index.Predicate}
}
