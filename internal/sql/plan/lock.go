package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// ReadSiteKey identifies the reads of one index for the relation whose columns start at firstSlot.
type ReadSiteKey struct {
	firstSlot int
	index     keys.IndexID
}

func (p *planner) getReadSite(source *tree.TableSource, index *catalog.Index) kv.ReadSite {
	key := ReadSiteKey{source.Slots[0], index.ID}
	if p.result.ReadSites == nil {
		p.result.ReadSites = map[ReadSiteKey]kv.ReadSite{}
	}
	if p.result.ReadSites[key] == 0 {
		p.result.ReadSites[key] = kv.NewReadSite()
	}
	return p.result.ReadSites[key]
}

func getLockOptions(l *tree.RowLock, decoder *table.Decoder) kv.ReadOptions {
	switch l.Strength {
	case tree.KeyShareLock:
		keyMask := table.GetUniqueKeyMask(l.Source.Table)
		return kv.ReadOptions{
			Mode: kv.Shared, Wait: l.Wait, Scope: kv.ExistingRow,
			Columns: keyMask | decoder.GetMask(), LocksKeys: true, UnlockedColumns: decoder.GetMask() &^ keyMask,
		}
	case tree.ShareLock:
		return kv.ReadOptions{Mode: kv.Shared, Wait: l.Wait, Scope: kv.ExistingRow}
	}
	return kv.ReadOptions{Mode: kv.Exclusive, Wait: l.Wait, Scope: kv.ExistingRow, LocksKeys: l.Strength == tree.UpdateLock}
}

// listInnerConditions returns the conditions of n that apply to every row of a relation that can be locked.
func listInnerConditions(n *tree.FromNode) (conditions []*tree.Expression) {
	switch n.Kind {
	case tree.InnerJoin:
		for _, child := range n.Children {
			conditions = append(conditions, listInnerConditions(child)...)
		}
		return append(conditions, n.Conditions...)
	case tree.LeftJoin:
		return listInnerConditions(n.Children[0])
	}
	return nil
}

// listRechecks returns the conditions of n that a locked row must still satisfy.
func listRechecks(n *tree.FromNode) []*tree.Expression {
	return collect.Filter(listInnerConditions(n), func(e *tree.Expression) bool { return !e.IsVolatile() })
}

// listRowConditions returns the conditions of n that read no relation but source, and that may be evaluated again.
func listRowConditions(n *tree.FromNode, source *tree.TableSource) []*tree.Expression {
	others := n.Provides.Subtract(source.Slots)
	return collect.Filter(listInnerConditions(n), func(e *tree.Expression) bool {
		return e.Inputs.Overlaps(source.Slots) && !e.Inputs.Overlaps(others) && !e.HasSideEffects()
	})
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
func (p *planner) planUnchangedRows(q *tree.Query, request planRequest, sortInputs tree.SlotSet) *Node {
	locks := collect.Filter(q.Locks, func(lock *tree.RowLock) bool { return lock.FollowsChange || p.CallsVolatileRoutine })
	for _, lock := range locks {
		request.needed = request.needed.Union(lock.Source.GetKeySlots())
	}
	lockedValues := collect.Filter(q.LockedValues, func(a tree.Assignment) bool { return request.needed.Contains(a.Slot) || a.Value.HasSideEffects() })
	var outputs []*tree.Expression
	if p.CallsVolatileRoutine {
		outputs = collect.Filter(tree.GetValues(q.Columns), (*tree.Expression).HasSideEffects)
		request.needed = request.needed.Union(tree.GetInputs(outputs...), tree.GetAssignmentInputs(lockedValues))
	}
	result := p.planAssignments(p.planLockedRows(q, request, sortInputs), lockedValues)
	if input := result; p.CallsVolatileRoutine {
		result = input.wrap("", &RoutineChangeFilterOperator{Input: input, Locks: locks, Outputs: outputs})
	}
	for _, lock := range collect.Filter(locks, func(lock *tree.RowLock) bool { return lock.FollowsChange }) {
		result = result.wrap("", &UnchangedFilterOperator{Input: result, Source: lock.Source})
	}
	return result
}

// planLockedRows plans the FROM clause, the order and the locks of q. sortInputs holds the slots that
// the order reads.
//
// Rows given by their whole primary key are locked by their first read, as are those that SKIP LOCKED claims. Any
// others are found first, with as few columns as possible, and then locked in batches, read whole and tested again.
func (p *planner) planLockedRows(q *tree.Query, request planRequest, sortInputs tree.SlotSet) *Node {
	sort := func(input *Node, needed tree.SlotSet) *Node {
		if len(q.Order) == 0 || len(request.order) > 0 && input.isOrdered {
			return input
		} else if sorted := p.planPartialSort(q, input, needed, request.sortedDemand); sorted != nil {
			return sorted
		}
		return p.planSort(p.planAssignments(input, q.SortValues), q.Order, needed, nil)
	}
	rechecks := listRechecks(q.From)
	needed := request.needed.Union(tree.GetInputs(rechecks...))
	if slices.ContainsFunc(q.Locks, func(lock *tree.RowLock) bool { return lock.Source.IsUnlocked }) {
		needed = needed.Union(getRowIdentity(q.From))
	}
	oneTimeFilters, _ := splitOneTimeFilters(q.From, rechecks)
	if oneTimeFilters == nil && !q.Locks[0].IsForWrite { // The lock is the side effect.
		oneTimeFilters = collect.Filter(rechecks, q.From.IsOneTimeFilter)
	}
	if scan := p.newClaimingScan(q, request, needed.Union(sortInputs.Intersect(q.From.Provides))); scan != nil {
		index := scan.Path.Index
		readsAhead := index.Group.IsSharded() || index.RowGroup != 0 || scan.Path.List != nil
		return p.planOneTimeFilters(p.planSkippingScan(q, p.planFilter(p.planScan(scan), rechecks), readsAhead), oneTimeFilters)
	}
	locking := p.newLockingScan(q, request)
	if locking != nil && (!p.CallsVolatileRoutine || locking.Path.IsSingleKey()) {
		lock := q.Locks[0]
		isWeakened := p.mustTestBeforeLock(lock, locking.Filter)
		locking.Options.LocksKeys = locking.Options.LocksKeys && !isWeakened
		scan := p.planScan(locking)
		isSorted := len(q.Order) > 0 && (len(request.order) == 0 || !scan.isOrdered) && !locking.Path.IsSingleKey()
		if !isWeakened && !isSorted {
			return p.planOneTimeFilters(sort(scan, request.needed), oneTimeFilters)
		} else if lock.Wait != kv.Skip { // a claim must not take rows ahead, and finds the latest versions without a lock
			saved := request.needed.Union(lock.Source.GetKeySlots())
			if isWeakened {
				locking.LocksEachRow = true
				scan = planLockUpgrade(scan, lock, saved, locking.Filter, isSorted)
			}
			if isSorted {
				locking.CursorScan = newCursorScan(locking, q, sortInputs)
				scan = planCursorLock(sort(scan, saved), locking, lock, saved)
			}
			return p.planOneTimeFilters(scan, oneTimeFilters)
		}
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
	from, omitted := p.omitConditionsOfUniqueRow(q)
	result := sort(p.planCandidates(from, scanRequest), scanRequest.needed)
	batchSize := request.demand
	if p.CallsVolatileRoutine || request.demand == nil && q.Limit != nil {
		batchSize = NewFixedDemand(1)
	}
	saved := scanRequest.needed
	for _, lock := range q.Locks {
		result = p.planLock(result, lock, q.From, saved, needed, compared.Intersect(lock.Source.Slots), batchSize)
		saved = saved.Union(needed.Intersect(lock.Source.Slots))
	}
	if from != q.From {
		lock, options := q.Locks[0], &result.Operator.(*LockOperator).Options
		result = result.wrap("Filter", &UnlockingFilterOperator{Input: result, Source: lock.Source, Mode: options.Mode, Conjuncts: rechecks})
		if p.mustTestBeforeLock(lock, omitted) {
			options.LocksKeys = false
			result = planLockUpgrade(result, lock, saved, rechecks, false)
		}
	} else {
		result = p.planFilter(result, rechecks)
	}
	if slices.ContainsFunc(q.Locks, func(lock *tree.RowLock) bool { return lock.Source.IsUnlocked }) {
		result = p.planSkippingScan(q, result, true)
	}
	return p.planOneTimeFilters(result, oneTimeFilters)
}

// newLockingScan returns a scan by primary key that takes the locks of q itself, or nil if that would
// lock rows that another transaction may expect to be free, as it does while a volatile condition waits.
func (p *planner) newLockingScan(q *tree.Query, request planRequest) *TableScan {
	source, conjuncts := q.From.GetOnlyTable()
	if source == nil {
		return nil
	}
	lock := q.Locks[0]
	request.conjuncts = conjuncts
	request.needed = request.needed.Union(source.GetKeySlots()) // for newUnlockingFilter
	scan := p.newTableScan(source, request)
	path := scan.Path
	if !path.IsPoint || !path.Index.IsPrimary() || path.GetTokenSearch() != nil || path.List != nil && (q.Limit != nil || request.demand != nil) ||
		lock.Wait != kv.Block && len(path.residual) > 0 || slices.ContainsFunc(conjuncts, (*tree.Expression).IsVolatile) {
		return nil
	}
	if p.lockOnRead(scan, lock); lock.Wait == kv.Skip && (readsOtherRows(q.From) || path.List != nil && path.List.Input != nil) {
		scan.Options.Scope = kv.DecidedRow
	}
	return scan
}

// newCursorScan returns the TableScan.CursorScan of locking, which finds the rows of q. It reads only what the order needs, so that other
// changes of an unfetched row are no conflict. It keeps the filter if a sort key is computed, and so could fail for a rejected row.
func newCursorScan(locking *TableScan, q *tree.Query, sortInputs tree.SlotSet) *TableScan {
	scan, source := *locking, locking.Source
	scan.LocksEachRow = false
	if len(q.SortValues) == 0 && collect.All(q.Order, func(key tree.SortKey) bool { return key.Value.Kind == tree.SlotKind }) {
		scan.Filter = nil
	}
	scan.Decoder = table.NewDecoder(source.Table.Primary, source.GetPositions(sortInputs.Union(source.GetKeySlots(), tree.GetInputs(scan.Filter...))))
	scan.Options, scan.LockFilter = kv.ReadOptions{Scope: kv.LatestRow, Columns: scan.Decoder.GetMask(), HighColumns: scan.Decoder.GetHighColumns()}, nil
	return &scan
}

// planLockUpgrade takes lock on the rows that input has locked more weakly, and that have satisfied conjuncts.
func planLockUpgrade(input *Node, lock *tree.RowLock, saved tree.SlotSet, conjuncts []*tree.Expression, hasCursorScan bool) *Node {
	decoder := newValueDecoder(lock.Source, saved.Union(tree.GetInputs(conjuncts...)))
	return input.wrap("", &LockUpgradeOperator{
		Input: input, Source: lock.Source, Decoder: decoder, Options: getLockOptions(lock, decoder), Conjuncts: conjuncts, HasCursorScan: hasCursorScan,
	})
}

// planCursorLock locks and tests each row of the CursorScan of locking, as locking itself would.
func planCursorLock(input *Node, locking *TableScan, lock *tree.RowLock, saved tree.SlotSet) *Node {
	decoder := newValueDecoder(lock.Source, saved.Union(tree.GetInputs(locking.Filter...)))
	options := getLockOptions(lock, decoder)
	return input.wrap("", &CursorLockOperator{Input: input, Scan: locking, Decoder: decoder, Options: options, IsUpgraded: options.LocksKeys != locking.Options.LocksKeys})
}

// mustTestBeforeLock reports whether lock, if it preceded the test of conjuncts, could wait for the inserts that reference a rejected row.
// The test then runs under the lock of FOR NO KEY UPDATE. The row's owner tests what newLockFilter returns before it grants any lock.
func (p *planner) mustTestBeforeLock(lock *tree.RowLock, conjuncts []*tree.Expression) bool {
	return lock.Strength == tree.UpdateLock && len(conjuncts) > 0 && len(p.Catalog.ListReferences(lock.Source.Table.OID)) > 0 &&
		len(p.newLockFilter(lock, conjuncts)) < len(conjuncts)
}

// mayChangeEarlier reports whether another part of the statement can change a row before lock is taken on it.
func (p *planner) mayChangeEarlier(lock *tree.RowLock) bool {
	count := len(collect.Filter(p.TargetTables, func(target *catalog.Table) bool { return target == lock.Source.Table }))
	return p.CallsVolatileRoutine || count > 1
}

// omitConditionsOfUniqueRow returns the FROM clause of q. If a unique secondary key gives its one row, the result lacks
// the other conditions, which would read that row before it is locked.
func (p *planner) omitConditionsOfUniqueRow(q *tree.Query) (_ *tree.FromNode, omitted []*tree.Expression) {
	source, conjuncts := q.From.GetOnlyTable()
	if source == nil || q.Locks[0].Wait != kv.Block || slices.ContainsFunc(conjuncts, (*tree.Expression).IsVolatile) {
		return q.From, nil
	}
	path := p.choosePath(source, planRequest{conjuncts: conjuncts})
	if !path.IsSingleKey() {
		return q.From, nil
	}
	enforced := collect.Filter(conjuncts, func(e *tree.Expression) bool { return !slices.Contains(path.residual, e) })
	return tree.NewJoin(tree.InnerJoin, slices.Concat(enforced, path.Index.Predicate), &tree.FromNode{Table: source, Provides: source.Slots}), path.residual
}

// newClaimingScan returns the scan for LIMIT ... FOR UPDATE SKIP LOCKED through a secondary index, or nil. It locks the
// entries that it returns, so that the next claimer skips them at the index's owner, and then their rows.
func (p *planner) newClaimingScan(q *tree.Query, request planRequest, needed tree.SlotSet) *TableScan {
	source, conjuncts := q.From.GetOnlyTable()
	lock := q.Locks[0]
	if source == nil || lock.Wait != kv.Skip || !lock.IsExclusive() || len(request.order) < len(q.Order) || p.CallsVolatileRoutine {
		return nil
	}
	request.conjuncts, request.needed = conjuncts, needed
	scan := p.newTableScan(source, request)
	if scan.Demand == nil || scan.Path.IsPoint || scan.Path.Index.IsPrimary() || len(scan.Filter) > 0 {
		return nil
	}
	scan.Options = getLockOptions(lock, scan.Decoder)
	scan.Options.Scope = kv.DecidedRow
	return scan
}

func (s *TableScan) IsClaiming() bool { return s.Options.Mode == kv.Exclusive && !s.Path.IsPoint }

// planLock locks and reads the rows of input. compared is LockOperator.Compared.
func (p *planner) planLock(input *Node, lock *tree.RowLock, from *tree.FromNode, saved, needed, compared tree.SlotSet, batchSize *Demand) *Node {
	source := lock.Source
	decoder, rechecks := newValueDecoder(source, needed), listRechecks(from)
	options, filter := getLockOptions(lock, decoder), p.newLockFilter(lock, rechecks)
	if lock.Wait == kv.Skip && (!source.IsUnlocked || readsOtherRows(from)) {
		if options.Scope = kv.DecidedRow; lock.IsExclusive() {
			filter = p.newRowFilter(source, rechecks)
		}
	}
	return input.wrap("LockRows on "+source.Table.Name, &LockOperator{
		Input: input, Source: source, Decoder: decoder, Options: options, Filter: filter,
		Saved: input.Provides.Intersect(saved), Compared: compared, RowConditions: listRowConditions(from, source), BatchSize: batchSize,
	})
}
