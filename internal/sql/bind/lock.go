package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
)

var lockStrengths = map[ast.LockClauseStrength]tree.LockStrength{
	ast.LockClauseStrength_LCS_FORKEYSHARE: tree.KeyShareLock, ast.LockClauseStrength_LCS_FORSHARE: tree.ShareLock,
	ast.LockClauseStrength_LCS_FORNOKEYUPDATE: tree.NoKeyUpdateLock, ast.LockClauseStrength_LCS_FORUPDATE: tree.UpdateLock,
}

func (s *scope) bindLocking(q *tree.Query, nodes []*ast.Node) {
	for _, node := range nodes {
		clause := node.GetLockingClause()
		name := lockStrengths[clause.Strength].String()
		if q.IsGrouped || q.DistinctKeys != nil || len(s.level.Derived) > 0 {
			panic(failure.New(sqlerr.FeatureNotSupported,
				"%s is not allowed with DISTINCT, GROUP BY, aggregate, window or set-returning functions", name))
		}
		var named []*tree.FromNode
		for _, item := range clause.LockedRels {
			index := slices.IndexFunc(s.relations, func(r *relation) bool { return r.name == item.GetRangeVar().Relname && r.node != nil })
			if index < 0 || item.GetRangeVar().Schemaname != "" {
				panic(failure.New(sqlerr.UndefinedTable, `relation "%s" in %s clause not found in FROM clause`, item.GetRangeVar().Relname, name))
			}
			if s.relations[index].isJoin {
				panic(failure.New(sqlerr.FeatureNotSupported, "%s cannot be applied to a join", name))
			}
			named = append(named, s.relations[index].node)
		}
		s.addLocks(q, q.From, clause, named, false)
	}
}

// addLocks locks the tables in node that are inside one of named, or all if named is nil.
func (b *Binder) addLocks(q *tree.Query, node *tree.FromNode, clause *ast.LockingClause, named []*tree.FromNode, isNullable bool) {
	name := lockStrengths[clause.Strength].String()
	isNamed := slices.Contains(named, node)
	if isNamed {
		named = nil
	}
	switch {
	case node.IsUnlockable && !isNamed:
	case node.Kind != tree.NoJoin && !node.IsUnlockable:
		for index, child := range node.Children {
			b.addLocks(q, child, clause, named, isNullable || node.Kind == tree.FullJoin || node.Kind == tree.LeftJoin && index == 1)
		}
	case named != nil:
	case node.Table == nil && (isNamed || node.GetSubquery() != nil):
		panic(failure.NewUnsupported("%s on this kind of relation", name))
	case node.Table == nil:
	case isNullable:
		panic(failure.New(sqlerr.FeatureNotSupported, "%s cannot be applied to the nullable side of an outer join", name))
	default:
		b.RecordWrite("SELECT " + name)
		b.requirePrivilege(b.relationAccess, node.Table.Table, catalog.Update)
		index := slices.IndexFunc(q.Locks, func(lock *tree.RowLock) bool { return lock.Source == node.Table })
		if index < 0 {
			index, q.Locks = len(q.Locks), append(q.Locks, &tree.RowLock{Source: node.Table})
		}
		lock := q.Locks[index]
		b.LockingClauseTables = append(b.LockingClauseTables, node.Table.Table)
		if slices.Contains(b.earlierTargets, node.Table.Table) {
			lock.FollowsChange, b.LocksAfterChange = true, true
		}
		lock.Strength = max(lock.Strength, lockStrengths[clause.Strength])
		if clause.WaitPolicy == ast.LockWaitPolicy_LockWaitError {
			lock.Wait = kv.NoWait
		} else if clause.WaitPolicy == ast.LockWaitPolicy_LockWaitSkip && lock.Wait == kv.Block {
			lock.Wait = kv.Skip
		}
		node.Table.IsUnlocked = lock.Wait == kv.Skip && lock.Strength != tree.KeyShareLock // which most locks admit
		if lock.IsExclusive() {
			b.LockedTables = append(b.LockedTables, node.Table.Table)
		}
	}
}

// precomputeLockedValues moves the outputs with side effects before the test for changed rows, if a routine may write. The
// earlier outputs that can observe those effects move with them.
func (b *Binder) precomputeLockedValues(q *tree.Query) {
	if q.Locks == nil || !b.CallsVolatileRoutine {
		return
	}
	count := len(q.Columns)
	for count > 0 && !q.Columns[count-1].Value.HasSideEffects() {
		count--
	}
	for index := range count {
		if value := q.Columns[index].Value; value.HasSideEffects() {
			b.precompute(q, value, &q.LockedValues)
		} else if value.Volatility != builtin.Immutable { // It can be a sort key, which is needed before the lock.
			q.Columns[index].Value = tree.NewSlot(b.AllocateSlots(1), value.ValueType)
			q.LockedValues = append(q.LockedValues, tree.Assignment{Slot: q.Columns[index].Value.Index, Value: value})
		}
	}
}
