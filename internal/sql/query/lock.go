package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// readSiteKey identifies the reads of one index for the relation whose columns start at firstSlot.
type readSiteKey struct {
	firstSlot int
	index     keys.IndexID
}

func (c *compiler) getReadSite(source *tree.TableSource, index *catalog.Index) kv.ReadSite {
	key := readSiteKey{source.Slots[0], index.ID}
	if c.readSites == nil {
		c.readSites = map[readSiteKey]kv.ReadSite{}
	}
	if c.readSites[key] == 0 {
		c.readSites[key] = kv.NewReadSite()
	}
	return c.readSites[key]
}

func getLockOptions(l *tree.RowLock, decoder *table.Decoder) kv.ReadOptions {
	switch l.Strength {
	case tree.KeyShareLock:
		keyMask := table.GetUniqueKeyMask(l.Source.Table)
		return kv.ReadOptions{
			Mode: kv.Shared, Wait: l.Wait, Scope: kv.ExistingRow,
			Columns: keyMask | decoder.GetMask(), GuardsKeys: true, UnlockedColumns: decoder.GetMask() &^ keyMask,
		}
	case tree.ShareLock:
		return kv.ReadOptions{Mode: kv.Shared, Wait: l.Wait, Scope: kv.ExistingRow}
	}
	return kv.ReadOptions{Mode: kv.Exclusive, Wait: l.Wait, Scope: kv.ExistingRow, GuardsKeys: l.Strength == tree.UpdateLock && !l.IsForWrite}
}

// listRechecks returns the conditions of node that a locked row must still satisfy.
func listRechecks(n *tree.FromNode) (conditions []*tree.Expression) {
	switch n.Kind {
	case tree.InnerJoin:
		for _, child := range n.Children {
			conditions = append(conditions, listRechecks(child)...)
		}
		return append(conditions, collect.Filter(n.Conditions, func(e *tree.Expression) bool { return !e.IsVolatile() })...)
	case tree.LeftJoin:
		return listRechecks(n.Children[0])
	}
	return nil
}

// getJoinInputs returns the slots that n reads, other than in those of rechecks that read no relation of n but source.
func getJoinInputs(n *tree.FromNode, source *tree.TableSource, rechecks []*tree.Expression) tree.SlotSet {
	others := n.Provides.Subtract(source.Slots)
	conditions := collect.Filter(n.Conditions, func(e *tree.Expression) bool { return e.Inputs.Overlaps(others) || !slices.Contains(rechecks, e) })
	return n.Requires.Union(tree.GetInputs(conditions...)).Union(collect.Map(n.Children, func(child *tree.FromNode) tree.SlotSet {
		return getJoinInputs(child, source, rechecks).Union(child.GetRequires())
	})...)
}

// planUnchangedRows is planLockedRows for a SELECT. As in PostgreSQL, it omits the rows that a WITH query or a routine has changed.
func (c *compiler) planUnchangedRows(q *tree.Query, request planRequest, sortInputs tree.SlotSet) *plan {
	locks := collect.Filter(q.Locks, func(lock *tree.RowLock) bool { return lock.FollowsChange || c.CallsVolatileRoutine })
	for _, lock := range locks {
		request.needed = request.needed.Union(lock.Source.GetKeySlots())
	}
	lockedValues := collect.Filter(q.LockedValues, func(a tree.Assignment) bool { return request.needed.Contains(a.Slot) || a.Value.HasSideEffects() })
	var outputs []*tree.Expression
	if c.CallsVolatileRoutine {
		outputs = collect.Filter(tree.GetValues(q.Columns), (*tree.Expression).HasSideEffects)
		request.needed = request.needed.Union(tree.GetInputs(outputs...), tree.GetAssignmentInputs(lockedValues))
	}
	result := c.planAssignments(c.planLockedRows(q, request, sortInputs), lockedValues)
	if input := result; c.CallsVolatileRoutine {
		result = input.wrap("", func(next step) step {
			return c.build(input, newRoutineChangeFilter(locks, c.newDiscardingStep(outputs), next))
		})
	}
	for _, lock := range collect.Filter(locks, func(lock *tree.RowLock) bool { return lock.FollowsChange }) {
		input, locked := result, &modificationPlanner{compiler: c, Modification: &tree.Modification{Before: lock.Source}, mayRepeatRows: true}
		result = input.wrap("", func(next step) step { return c.build(input, locked.newUnchangedFilter(next)) })
	}
	return result
}

// newRoutineChangeFilter returns a step that calls omit if a routine of the statement has changed one of the rows of locks, and
// otherwise next.
func newRoutineChangeFilter(locks []*tree.RowLock, omit, next step) step {
	return func(f *frame) error {
		if slices.ContainsFunc(locks, func(lock *tree.RowLock) bool { return f.isChangedByRoutine(lock.Source) }) {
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
func (c *compiler) planLockedRows(q *tree.Query, request planRequest, sortInputs tree.SlotSet) *plan {
	sort := func(input *plan, needed tree.SlotSet) *plan {
		if len(q.Order) == 0 || len(request.order) > 0 && input.isOrdered {
			return input
		}
		return c.planSort(c.planAssignments(input, q.SortValues), q.Order, needed, nil)
	}
	rechecks := listRechecks(q.From)
	needed := request.needed.Union(tree.GetInputs(rechecks...))
	guards, _ := splitGuards(q.From, rechecks)
	if guards == nil && !q.Locks[0].IsForWrite { // The lock is the side effect.
		guards = collect.Filter(rechecks, q.From.IsGuard)
	}
	if scan := c.newClaimingScan(q, request, needed.Union(sortInputs.Intersect(q.From.Provides))); scan != nil {
		index := scan.path.index
		readsAhead := index.Group.IsSharded() || index.RowGroup != 0 || scan.path.list != nil
		return c.planGuards(c.planSkippingScan(q, c.planFilter(scan.plan(), rechecks), readsAhead), guards)
	}
	locking := c.newLockingScan(q, request)
	if locking != nil && (!c.CallsVolatileRoutine || locking.path.isSingleKey()) {
		return c.planGuards(sort(locking.plan(), request.needed), guards)
	}
	// SKIP LOCKED finds its rows by reads that are not validated, so the locking read may return a newer version.
	var compared tree.SlotSet
	for _, lock := range q.Locks {
		if lock.Source.IsUnlocked {
			compared = compared.Union(getJoinInputs(q.From, lock.Source, rechecks).Union(sortInputs).Intersect(lock.Source.Slots))
		}
	}
	needed = needed.Union(compared)
	scanRequest := request
	scanRequest.needed = needed
	for _, lock := range q.Locks {
		scanRequest.needed = scanRequest.needed.Subtract(lock.Source.Slots).Union(lock.Source.GetKeySlots())
	}
	scanRequest.needed = scanRequest.needed.Union(sortInputs, compared)
	from := c.omitConditionsOfUniqueRow(q)
	result := sort(c.planFrom(from, scanRequest), scanRequest.needed)
	batchSize := request.demand
	if c.CallsVolatileRoutine || request.demand == nil && q.Limit != nil {
		batchSize = newFixedDemand(1)
	}
	saved := scanRequest.needed
	for _, lock := range q.Locks {
		result = c.planLock(result, lock, rechecks, saved, needed, compared.Intersect(lock.Source.Slots), batchSize)
		saved = saved.Union(needed.Intersect(lock.Source.Slots))
	}
	if locked := result; from != q.From {
		result = locked.wrap("Filter", func(next step) step { return c.build(locked, newUnlockingFilter(q.Locks[0].Source, rechecks, next)) })
	} else {
		result = c.planFilter(result, rechecks)
	}
	if slices.ContainsFunc(q.Locks, func(lock *tree.RowLock) bool { return lock.Source.IsUnlocked }) {
		result = c.planSkippingScan(q, result, true)
	}
	return c.planGuards(result, guards)
}

// newLockingScan returns a scan by primary key that takes the locks of q itself, or nil if that would
// lock rows that another transaction may expect to be free, as it does while a volatile condition waits.
func (c *compiler) newLockingScan(q *tree.Query, request planRequest) *tableScan {
	source, conjuncts := q.From.GetOnlyTable()
	if source == nil {
		return nil
	}
	lock := q.Locks[0]
	request.conjuncts = conjuncts
	request.needed = request.needed.Union(source.GetKeySlots()) // for newUnlockingFilter
	scan := c.newTableScan(source, request)
	path := scan.path
	if !path.isPoint || !path.index.IsPrimary() || path.list != nil && (q.Limit != nil || request.demand != nil) ||
		lock.Wait != kv.Block && len(path.residual) > 0 || slices.ContainsFunc(conjuncts, (*tree.Expression).IsVolatile) {
		return nil
	}
	scan.lockOnRead(lock)
	return scan
}

// mayChangeEarlier reports whether another part of the statement can change a row before lock is taken on it.
func (c *compiler) mayChangeEarlier(lock *tree.RowLock) bool {
	count := len(collect.Filter(c.TargetTables, func(target *catalog.Table) bool { return target == lock.Source.Table }))
	return c.CallsVolatileRoutine || count > 1
}

// omitConditionsOfUniqueRow returns the FROM clause of q. If a unique secondary key gives its one row, the result lacks
// the other conditions, which would read that row before it is locked.
func (c *compiler) omitConditionsOfUniqueRow(q *tree.Query) *tree.FromNode {
	source, conjuncts := q.From.GetOnlyTable()
	if source == nil || q.Locks[0].Wait != kv.Block || slices.ContainsFunc(conjuncts, (*tree.Expression).IsVolatile) {
		return q.From
	}
	path := c.choosePath(source, planRequest{conjuncts: conjuncts})
	if !path.isSingleKey() {
		return q.From
	}
	enforced := collect.Filter(conjuncts, func(e *tree.Expression) bool { return !slices.Contains(path.residual, e) })
	return tree.NewJoin(tree.InnerJoin, slices.Concat(enforced, path.index.Predicate), &tree.FromNode{Table: source, Provides: source.Slots})
}

// newClaimingScan returns the scan for LIMIT ... FOR UPDATE SKIP LOCKED through a secondary index, or nil. It locks the
// entries that it returns, so that the next claimer skips them at the index's owner, and then their rows.
func (c *compiler) newClaimingScan(q *tree.Query, request planRequest, needed tree.SlotSet) *tableScan {
	source, conjuncts := q.From.GetOnlyTable()
	lock := q.Locks[0]
	if source == nil || lock.Wait != kv.Skip || !lock.IsExclusive() || len(request.order) < len(q.Order) || c.CallsVolatileRoutine {
		return nil
	}
	request.conjuncts, request.needed = conjuncts, needed
	scan := c.newTableScan(source, request)
	if scan.demand == nil || scan.path.isPoint || scan.path.index.IsPrimary() || len(scan.filter) > 0 {
		return nil
	}
	scan.options = getLockOptions(lock, scan.decoder)
	return scan
}

func (s *tableScan) isClaiming() bool { return s.options.Mode == kv.Exclusive && !s.path.isPoint }

// planLock locks and reads the rows of input. It omits those in which a column among compared has changed.
func (c *compiler) planLock(input *plan, lock *tree.RowLock, rechecks []*tree.Expression, saved, needed, compared tree.SlotSet, batchSize demand) *plan {
	source := lock.Source
	decoder := newValueDecoder(source, needed)
	return input.wrap("LockRows on "+source.Table.Name, func(next step) step {
		lookup := &batchLookup{
			saved: input.provides.Intersect(saved), options: getLockOptions(lock, decoder),
			demand: batchSize, state: newState[lookupState](c), lockFilter: c.newLockFilter(lock, rechecks),
			appendKey: func(f *frame, buffer []byte) ([]byte, error) {
				return table.AppendPrimaryKey(buffer, source.Table, f.getRange(source.Slots)), nil
			},
		}
		if len(compared) == 0 {
			return lookup.link(c, input, lookup.newDecoder(source, decoder, false, next))
		}
		earlier := c.AllocateSlots(len(compared))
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
