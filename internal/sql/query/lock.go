package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// rowLock is the lock that a statement takes on the rows of one table that it returns or changes.
type rowLock struct {
	source   *tableSource
	strength ast.LockClauseStrength
	wait     kv.WaitPolicy
	// isForWrite is set for the target of UPDATE and DELETE.
	isForWrite bool
	// followsChange is set if an earlier WITH query may have changed the rows.
	followsChange bool
}

var strengthNames = map[ast.LockClauseStrength]string{
	ast.LockClauseStrength_LCS_FORKEYSHARE: "FOR KEY SHARE", ast.LockClauseStrength_LCS_FORSHARE: "FOR SHARE",
	ast.LockClauseStrength_LCS_FORNOKEYUPDATE: "FOR NO KEY UPDATE", ast.LockClauseStrength_LCS_FORUPDATE: "FOR UPDATE",
}

func (l *rowLock) isExclusive() bool { return l.strength >= ast.LockClauseStrength_LCS_FORNOKEYUPDATE }

// readSiteKey identifies the reads of one index for the relation whose columns start at firstSlot.
type readSiteKey struct {
	firstSlot int
	index     keys.IndexID
}

func (c *compiler) getReadSite(source *tableSource, index *catalog.Index) kv.ReadSite {
	key := readSiteKey{source.slots[0], index.ID}
	if c.readSites == nil {
		c.readSites = map[readSiteKey]kv.ReadSite{}
	}
	if c.readSites[key] == 0 {
		c.readSites[key] = kv.NewReadSite()
	}
	return c.readSites[key]
}

func (l *rowLock) getOptions(decoder *table.Decoder) kv.ReadOptions {
	switch l.strength {
	case ast.LockClauseStrength_LCS_FORKEYSHARE:
		keyMask := table.GetUniqueKeyMask(l.source.table)
		return kv.ReadOptions{
			Mode: kv.Shared, Wait: l.wait, Scope: kv.ExistingRow,
			Columns: keyMask | decoder.GetMask(), GuardsKeys: true, UnlockedColumns: decoder.GetMask() &^ keyMask,
		}
	case ast.LockClauseStrength_LCS_FORSHARE:
		return kv.ReadOptions{Mode: kv.Shared, Wait: l.wait, Scope: kv.ExistingRow}
	}
	return kv.ReadOptions{Mode: kv.Exclusive, Wait: l.wait, Scope: kv.ExistingRow, GuardsKeys: l.strength == ast.LockClauseStrength_LCS_FORUPDATE && !l.isForWrite}
}

func (s *scope) bindLocking(q *query, nodes []*ast.Node) {
	for _, node := range nodes {
		clause := node.GetLockingClause()
		name := strengthNames[clause.Strength]
		if q.isGrouped || q.distinctKeys != nil || len(s.level.derived) > 0 {
			panic(newFailure(sqlerr.FeatureNotSupported,
				"%s is not allowed with DISTINCT, GROUP BY, aggregate, window or set-returning functions", name))
		}
		var named []*fromNode
		for _, item := range clause.LockedRels {
			index := slices.IndexFunc(s.relations, func(r *relation) bool { return r.name == item.GetRangeVar().Relname && r.node != nil })
			if index < 0 || item.GetRangeVar().Schemaname != "" {
				panic(newFailure(sqlerr.UndefinedTable, `relation "%s" in %s clause not found in FROM clause`, item.GetRangeVar().Relname, name))
			}
			if s.relations[index].isJoin {
				panic(newFailure(sqlerr.FeatureNotSupported, "%s cannot be applied to a join", name))
			}
			named = append(named, s.relations[index].node)
		}
		s.addLocks(q, q.from, clause, named, false)
	}
}

// addLocks locks the tables in node that are inside one of named, or all if named is nil.
func (c *compiler) addLocks(q *query, node *fromNode, clause *ast.LockingClause, named []*fromNode, isNullable bool) {
	name := strengthNames[clause.Strength]
	isNamed := slices.Contains(named, node)
	if isNamed {
		named = nil
	}
	switch {
	case node.isUnlockable && !isNamed:
	case node.kind != noJoin && !node.isUnlockable:
		for index, child := range node.children {
			c.addLocks(q, child, clause, named, isNullable || node.kind == fullJoin || node.kind == leftJoin && index == 1)
		}
	case named != nil:
	case node.table == nil && (isNamed || node.refusesLock):
		panic(newUnsupported("%s on this kind of relation", name))
	case node.table == nil:
	case isNullable:
		panic(newFailure(sqlerr.FeatureNotSupported, "%s cannot be applied to the nullable side of an outer join", name))
	default:
		c.recordWrite("SELECT " + name)
		c.requirePrivilege(c.relationAccess, node.table.table, catalog.Update)
		index := slices.IndexFunc(q.locks, func(lock *rowLock) bool { return lock.source == node.table })
		if index < 0 {
			index, q.locks = len(q.locks), append(q.locks, &rowLock{source: node.table})
		}
		lock := q.locks[index]
		c.lockingClauseTables = append(c.lockingClauseTables, node.table.table)
		if slices.Contains(c.earlierTargets, node.table.table) {
			lock.followsChange, c.locksAfterChange = true, true
		}
		lock.strength = max(lock.strength, clause.Strength)
		if clause.WaitPolicy == ast.LockWaitPolicy_LockWaitError {
			lock.wait = kv.NoWait
		} else if clause.WaitPolicy == ast.LockWaitPolicy_LockWaitSkip && lock.wait == kv.Block {
			lock.wait = kv.Skip
		}
		node.table.isUnlocked = lock.wait == kv.Skip && lock.strength != ast.LockClauseStrength_LCS_FORKEYSHARE // which most locks admit
		if lock.isExclusive() {
			c.lockedTables = append(c.lockedTables, node.table.table)
		}
	}
}

// listRechecks returns the conditions of node that a locked row must still satisfy.
func (n *fromNode) listRechecks() (conditions []*expression) {
	switch n.kind {
	case innerJoin:
		for _, child := range n.children {
			conditions = append(conditions, child.listRechecks()...)
		}
		return append(conditions, filterItems(n.conditions, func(e *expression) bool { return !e.isVolatile() })...)
	case leftJoin:
		return n.children[0].listRechecks()
	}
	return nil
}

// getJoinInputs returns the slots that n reads, other than in those of rechecks that read no relation of n but source.
func (n *fromNode) getJoinInputs(source *tableSource, rechecks []*expression) slotSet {
	others := n.provides.subtract(source.slots)
	conditions := filterItems(n.conditions, func(e *expression) bool { return e.inputs.overlaps(others) || !slices.Contains(rechecks, e) })
	return n.requires.union(getInputs(conditions...)).union(mapItems(n.children, func(child *fromNode) slotSet {
		return child.getJoinInputs(source, rechecks).union(child.getRequires())
	})...)
}

// precomputeLockedValues moves the outputs with side effects before the test for changed rows, if a routine may write. The
// earlier outputs that can observe those effects move with them.
func (c *compiler) precomputeLockedValues(q *query) {
	if q.locks == nil || !c.callsVolatileRoutine {
		return
	}
	count := len(q.columns)
	for count > 0 && !q.columns[count-1].value.hasSideEffects {
		count--
	}
	for index := range count {
		if value := q.columns[index].value; value.hasSideEffects {
			c.precompute(q, value, &q.lockedValues)
		} else if value.volatility != builtin.Immutable { // It can be a sort key, which is needed before the lock.
			q.columns[index].value = newSlot(c.allocateSlots(1), value.valueType)
			q.lockedValues = append(q.lockedValues, assignment{q.columns[index].value.index, value})
		}
	}
}

// planUnchangedRows is planLockedRows for a SELECT. As in PostgreSQL, it omits the rows that a WITH query or a routine has changed.
func (c *compiler) planUnchangedRows(q *query, request planRequest, sortInputs slotSet) *plan {
	locks := filterItems(q.locks, func(lock *rowLock) bool { return lock.followsChange || c.callsVolatileRoutine })
	for _, lock := range locks {
		request.needed = request.needed.union(lock.source.getKeySlots())
	}
	lockedValues := filterItems(q.lockedValues, func(a assignment) bool { return request.needed.contains(a.slot) || a.value.hasSideEffects })
	var outputs []*expression
	if c.callsVolatileRoutine {
		outputs = filterItems(getValues(q.columns), hasSideEffects)
		request.needed = request.needed.union(getInputs(outputs...), getAssignmentInputs(lockedValues))
	}
	result := c.planAssignments(c.planLockedRows(q, request, sortInputs), lockedValues)
	if input := result; c.callsVolatileRoutine {
		result = input.wrap("", func(next step) step {
			return c.build(input, newRoutineChangeFilter(locks, c.newDiscardingStep(outputs), next))
		})
	}
	for _, lock := range filterItems(locks, func(lock *rowLock) bool { return lock.followsChange }) {
		input, locked := result, &modification{compiler: c, before: lock.source, mayRepeatRows: true}
		result = input.wrap("", func(next step) step { return c.build(input, locked.newUnchangedFilter(next)) })
	}
	return result
}

// newRoutineChangeFilter returns a step that calls omit if a routine of the statement has changed one of the rows of locks, and
// otherwise next.
func newRoutineChangeFilter(locks []*rowLock, omit, next step) step {
	return func(f *frame) error {
		if slices.ContainsFunc(locks, func(lock *rowLock) bool { return f.isChangedByRoutine(lock.source) }) {
			return omit(f)
		}
		return next(f)
	}
}

// planLockedRows plans the FROM clause, the order and the locks of q. sortInputs holds the slots that
// the order reads.
//
// Rows given by their whole primary key are locked by their first read, as are those that SKIP LOCKED claims. Any
// others are found first, with as few columns as possible, and then locked in batches, read whole and tested again.
func (c *compiler) planLockedRows(q *query, request planRequest, sortInputs slotSet) *plan {
	sort := func(input *plan, needed slotSet) *plan {
		if len(q.order) == 0 || len(request.order) > 0 && input.isOrdered {
			return input
		}
		return c.planSort(c.planAssignments(input, q.sortValues), q.order, needed, nil)
	}
	rechecks := q.from.listRechecks()
	needed := request.needed.union(getInputs(rechecks...))
	guards, _ := q.from.splitGuards(rechecks)
	if guards == nil && !q.locks[0].isForWrite { // The lock is the side effect.
		guards = filterItems(rechecks, q.from.isGuard)
	}
	if scan := c.newClaimingScan(q, request, needed.union(sortInputs.intersect(q.from.provides))); scan != nil {
		index := scan.path.index
		readsAhead := index.Group.IsSharded() || index.RowGroup != 0 || scan.path.list != nil
		return c.planGuards(c.planSkippingScan(q, c.planFilter(scan.plan(), rechecks), readsAhead), guards)
	}
	locking := c.newLockingScan(q, request)
	if locking != nil && (!c.callsVolatileRoutine || locking.path.isSingleKey()) {
		return c.planGuards(sort(locking.plan(), request.needed), guards)
	}
	// SKIP LOCKED finds its rows by reads that are not validated, so the locking read may return a newer version.
	var compared slotSet
	for _, lock := range q.locks {
		if lock.source.isUnlocked {
			compared = compared.union(q.from.getJoinInputs(lock.source, rechecks).union(sortInputs).intersect(lock.source.slots))
		}
	}
	needed = needed.union(compared)
	scanRequest := request
	scanRequest.needed = needed
	for _, lock := range q.locks {
		scanRequest.needed = scanRequest.needed.subtract(lock.source.slots).union(lock.source.getKeySlots())
	}
	scanRequest.needed = scanRequest.needed.union(sortInputs, compared)
	from := c.omitConditionsOfUniqueRow(q)
	result := sort(c.planFrom(from, scanRequest), scanRequest.needed)
	batchSize := request.demand
	if c.callsVolatileRoutine || request.demand == nil && q.limit != nil {
		batchSize = newFixedDemand(1)
	}
	saved := scanRequest.needed
	for _, lock := range q.locks {
		result = c.planLock(result, lock, rechecks, saved, needed, compared.intersect(lock.source.slots), batchSize)
		saved = saved.union(needed.intersect(lock.source.slots))
	}
	if locked := result; from != q.from {
		result = locked.wrap("Filter", func(next step) step { return c.build(locked, newUnlockingFilter(q.locks[0].source, rechecks, next)) })
	} else {
		result = c.planFilter(result, rechecks)
	}
	if slices.ContainsFunc(q.locks, func(lock *rowLock) bool { return lock.source.isUnlocked }) {
		result = c.planSkippingScan(q, result, true)
	}
	return c.planGuards(result, guards)
}

// newLockingScan returns a scan by primary key that takes the locks of q itself, or nil if that would
// lock rows that another transaction may expect to be free, as it does while a volatile condition waits.
func (c *compiler) newLockingScan(q *query, request planRequest) *tableScan {
	source, conjuncts := q.from.getOnlyTable()
	if source == nil {
		return nil
	}
	lock := q.locks[0]
	request.conjuncts = conjuncts
	request.needed = request.needed.union(source.getKeySlots()) // for newUnlockingFilter
	scan := c.newTableScan(source, request)
	path := scan.path
	if !path.isPoint || !path.index.IsPrimary() || path.list != nil && (q.limit != nil || request.demand != nil) ||
		lock.wait != kv.Block && len(path.residual) > 0 || slices.ContainsFunc(conjuncts, (*expression).isVolatile) {
		return nil
	}
	scan.lockOnRead(lock)
	return scan
}

// mayChangeEarlier reports whether another part of the statement can change a row before lock is taken on it.
func (c *compiler) mayChangeEarlier(lock *rowLock) bool {
	count := len(filterItems(c.targetTables, func(target *catalog.Table) bool { return target == lock.source.table }))
	return c.callsVolatileRoutine || count > 1
}

// omitConditionsOfUniqueRow returns the FROM clause of q. If a unique secondary key gives its one row, the result lacks
// the other conditions, which would read that row before it is locked.
func (c *compiler) omitConditionsOfUniqueRow(q *query) *fromNode {
	source, conjuncts := q.from.getOnlyTable()
	if source == nil || q.locks[0].wait != kv.Block || slices.ContainsFunc(conjuncts, (*expression).isVolatile) {
		return q.from
	}
	path := c.choosePath(source, planRequest{conjuncts: conjuncts})
	if !path.isSingleKey() {
		return q.from
	}
	enforced := filterItems(conjuncts, func(e *expression) bool { return !slices.Contains(path.residual, e) })
	return newJoin(innerJoin, slices.Concat(enforced, path.index.predicate), &fromNode{table: source, provides: source.slots})
}

// newClaimingScan returns the scan for LIMIT ... FOR UPDATE SKIP LOCKED through a secondary index, or nil. It locks the
// entries that it returns, so that the next claimer skips them at the index's owner, and then their rows.
func (c *compiler) newClaimingScan(q *query, request planRequest, needed slotSet) *tableScan {
	source, conjuncts := q.from.getOnlyTable()
	lock := q.locks[0]
	if source == nil || lock.wait != kv.Skip || !lock.isExclusive() || len(request.order) < len(q.order) || c.callsVolatileRoutine {
		return nil
	}
	request.conjuncts, request.needed = conjuncts, needed
	scan := c.newTableScan(source, request)
	if scan.demand == nil || scan.path.isPoint || scan.path.index.IsPrimary() || len(scan.filter) > 0 {
		return nil
	}
	scan.options = lock.getOptions(scan.decoder)
	return scan
}

func (s *tableScan) isClaiming() bool { return s.options.Mode == kv.Exclusive && !s.path.isPoint }

// planLock locks and reads the rows of input. It omits those in which a column among compared has changed.
func (c *compiler) planLock(input *plan, lock *rowLock, rechecks []*expression, saved, needed, compared slotSet, batchSize demand) *plan {
	source := lock.source
	decoder := source.newValueDecoder(needed)
	return input.wrap("LockRows on "+source.table.Name, func(next step) step {
		lookup := &batchLookup{
			saved: input.provides.intersect(saved), options: lock.getOptions(decoder),
			demand: batchSize, state: newState[lookupState](c), lockFilter: c.newLockFilter(lock, rechecks),
			appendKey: func(f *frame, buffer []byte) ([]byte, error) {
				return table.AppendPrimaryKey(buffer, source.table, f.getRange(source.slots)), nil
			},
		}
		if len(compared) == 0 {
			return lookup.link(c, input, lookup.newDecoder(source, decoder, false, next))
		}
		earlier := c.allocateSlots(len(compared))
		decode := lookup.newDecoder(source, decoder, false, func(f *frame) error {
			for index, slot := range compared {
				if types.Compare(f.slots[earlier+index], f.slots[slot]) != 0 {
					return nil
				}
			}
			return next(f)
		})
		return lookup.link(c, input, func(f *frame) error {
			for index, slot := range compared {
				f.slots[earlier+index] = f.slots[slot]
			}
			return decode(f)
		})
	})
}
