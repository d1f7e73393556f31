package query

import (
	"cmp"
	"math"
	"slices"

	"spate/internal/admission"
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// reduction lets the owners of one table combine the rows that an aggregation cannot tell apart, before any
// filter or join that follows the scan. Each resulting row counts as the number of rows in slot rowCount.
type reduction struct {
	rowCount int
	// partials holds the aggregates over a column of that table, which the owners compute.
	partials map[*tree.AggregateCall]partialAggregate
	slots    tree.SlotSet
	// isApplied is set once a scan has been planned that sets slots.
	isApplied bool
}

// partialAggregate has the slots of a kv.Partial.
type partialAggregate struct {
	column       *catalog.Column
	role         kv.Role
	value, count int
}

// getRole returns how rows with equal arguments can be combined for a, or false if its result depends on their order.
func getRole(a *tree.AggregateCall) (role kv.Role, isCombinable bool) {
	if len(a.Order) > 0 || a.Filter.IsVolatile() || slices.ContainsFunc(a.Arguments, (*tree.Expression).IsVolatile) {
		return 0, false
	}
	switch a.Function.Name {
	case "count":
		return kv.Count, true
	case "sum", "avg":
		return kv.Sum, a.Arguments[0].ValueType.IsInteger() || a.Arguments[0].ValueType.Kind == types.KindNumeric
	case "min", "bool_and", "every":
		return kv.Min, a.Arguments[0].ValueType.IsFieldOrdered()
	case "max", "bool_or":
		return kv.Max, a.Arguments[0].ValueType.IsFieldOrdered()
	}
	return 0, false
}

// planReducedFrom plans an inner join of tables with one of them reduced, or returns nil. needed holds the slots
// that the consumer reads apart from aggregates.
func (c *compiler) planReducedFrom(q *tree.Query, needed tree.SlotSet) (*plan, *reduction) {
	if !c.isEnabled(tuning.PartialAggregation) || q.From.Kind != tree.InnerJoin || q.From.IsPresenceUsed ||
		slices.ContainsFunc(q.GroupKeys, (*tree.Expression).IsVolatile) ||
		slices.ContainsFunc(q.GroupValues, func(a tree.Assignment) bool { return a.Value.IsVolatile() }) {
		return nil, nil
	}
	items, conditions := q.From.Flatten()
	if len(items) == 0 || slices.ContainsFunc(conditions, (*tree.Expression).IsVolatile) ||
		slices.ContainsFunc(items, func(item *tree.FromNode) bool { return item.Table == nil }) {
		return nil, nil
	}
	largest := slices.MaxFunc(items, func(a, b *tree.FromNode) int {
		// Without statistics, the table with the longest key is taken for the largest.
		return cmp.Or(cmp.Compare(c.estimateNode(a, planRequest{}).rowCount, c.estimateNode(b, planRequest{}).rowCount),
			len(a.Table.Table.Primary.Keys)-len(b.Table.Table.Primary.Keys))
	})
	leaf, source := *largest, *largest.Table
	r := &reduction{rowCount: c.AllocateSlots(1), partials: map[*tree.AggregateCall]partialAggregate{}}
	r.slots = tree.SlotSet{r.rowCount}
	for _, aggregate := range q.Level.Aggregates {
		role, isCombinable := getRole(aggregate)
		if !isCombinable {
			return nil, nil
		}
		var column *catalog.Column
		if len(aggregate.Arguments) == 1 {
			column = source.GetColumn(aggregate.Arguments[0])
		}
		if column == nil || !table.CanFilter(source.Table.Primary, column) {
			needed = needed.Union(aggregate.GetInputs())
			continue
		}
		first := c.AllocateSlots(2)
		r.partials[aggregate], r.slots = partialAggregate{column, role, first, first + 1}, r.slots.Union(tree.SlotSet{first, first + 1})
		needed = needed.Union(aggregate.Filter.Inputs)
	}
	collect.SetEntry(&c.reductions, &source, r)
	leaf.Table, leaf.Provides = &source, leaf.Provides.Union(r.slots)
	items[slices.Index(items, largest)] = &leaf
	result := c.planFrom(tree.NewJoin(tree.InnerJoin, conditions, items...), planRequest{needed: needed.Union(r.slots)})
	if !r.isApplied {
		return nil, nil
	}
	return result, r
}

// reducedScan is the part of a tableScan that decodes reduced entries.
type reducedScan struct {
	kv.Reduction
	rowCount int
	partials []partialAggregate
	// fieldIndexes has the index in Fields of each of partials.
	fieldIndexes []int
	// isOptional is set if whole rows are little larger than groups of one row.
	isOptional bool
}

// reductionProgress counts the entries that one run of a reducedScan has decoded, and the rows for which they stand.
type reductionProgress struct {
	entryCount, rowCount int64
	// isAbandoned is set once the entries are whole rows.
	isAbandoned bool
}

// minJudgedEntries is the number of entries from which a scan abandons an optional reduction that does not halve them.
const minJudgedEntries = 100

// chooseReduction accepts a nil s.
func (s *reducedScan) chooseReduction(f *frame, progress *reductionProgress) *kv.Reduction {
	if s == nil {
		return nil
	}
	progress.isAbandoned = s.isOptional && progress.entryCount >= int64(f.getThreshold(tuning.ReducedEntries, minJudgedEntries)) &&
		2*progress.entryCount > progress.rowCount
	if progress.isAbandoned {
		return nil
	}
	return &s.Reduction
}

// planReduction returns nil unless s reads spans of an index that has the aggregated columns, and rows can agree in
// all that it decodes.
func (s *tableScan) planReduction(r *reduction) *reducedScan {
	if r == nil || s.path.isPoint || s.fetchDecoder != nil || s.isShortProbe(s.source, s.path) {
		return nil
	}
	reduced := &reducedScan{rowCount: r.rowCount}
	var columns []row.ColumnID
	var isSupported bool
	if reduced.KeyElements, columns, isSupported = s.decoder.GetSources(); !isSupported {
		return nil
	}
	if (reduced.KeyElements|(1<<len(s.path.prefix)-1))+1 == 1<<len(s.path.index.Elements) {
		return nil
	}
	for _, column := range columns {
		reduced.Fields = append(reduced.Fields, kv.ReducedField{Column: column, Role: kv.Group})
	}
	for _, partial := range r.partials {
		if !table.CanFilter(s.path.index.Index, partial.column) {
			return nil
		}
		reduced.partials = append(reduced.partials, partial)
		reduced.Fields = append(reduced.Fields, kv.ReducedField{Column: partial.column.ID, Role: partial.role})
	}
	slices.SortFunc(reduced.Fields, func(a, b kv.ReducedField) int {
		return cmp.Or(cmp.Compare(a.Column, b.Column), cmp.Compare(a.Role, b.Role))
	})
	reduced.Fields = slices.Compact(reduced.Fields)
	for _, partial := range reduced.partials {
		reduced.fieldIndexes = append(reduced.fieldIndexes, slices.Index(reduced.Fields, kv.ReducedField{Column: partial.column.ID, Role: partial.role}))
		s.options.Columns |= row.GetMask(partial.column.ID)
	}
	s.options.HighColumns = nil // That list lacks the aggregated columns, which decodeSingleRow reads from whole rows.
	reduced.isOptional = collect.All(s.source.Table.Columns, func(column *catalog.Column) bool {
		return column.Type.Size > 0 || slices.Contains(columns, column.ID)
	})
	r.isApplied = true
	return reduced
}

// decodeGroup sets the slots of the reduction from the value of an entry, and returns the row of its other columns.
func (s *reducedScan) decodeGroup(f *frame, state *scanState, value []byte) (_ []byte, err error) {
	if state.progress.isAbandoned {
		return value, s.decodeSingleRow(f, value)
	}
	state.partials = slices.Grow(state.partials[:0], len(s.Fields))[:len(s.Fields)]
	rowCount, grouped := s.DecodeGroup(value, state.partials)
	f.slots[s.rowCount] = types.NewInt(rowCount)
	state.progress.entryCount++
	state.progress.rowCount += rowCount
	for index, target := range s.partials {
		partial := &state.partials[s.fieldIndexes[index]]
		f.slots[target.count] = types.NewInt(partial.Count)
		if f.slots[target.value], err = target.column.Type.DecodeField(&partial.Value); err != nil {
			return nil, err
		}
	}
	return grouped, nil
}

// decodeSingleRow sets the slots of the reduction for a group of only the row in value.
func (s *reducedScan) decodeSingleRow(f *frame, value []byte) (err error) {
	f.slots[s.rowCount] = types.NewInt(1)
	for _, target := range s.partials {
		f.slots[target.value], err = target.column.Type.DecodeField(new(row.FindField(value, target.column.ID)))
		if err != nil {
			return err
		}
		f.slots[target.count] = types.NewInt(1)
		if f.slots[target.value].IsNull() {
			f.slots[target.count] = types.NewInt(0)
		}
	}
	return nil
}

// newAdder returns the function that adds a reduced row to the aggregator of runner, after its FILTER.
func (r *reduction) newAdder(runner aggregateRunner) func(f *frame, aggregator builtin.Aggregator) error {
	if partial, isPartial := r.partials[runner.AggregateCall]; isPartial {
		return func(f *frame, aggregator builtin.Aggregator) error {
			if count := f.slots[partial.count].Int(); count > 0 {
				return aggregator.(builtin.Combiner).AddPartial(f.runtime, f.slots[partial.value], count)
			}
			return nil
		}
	}
	role, _ := getRole(runner.AggregateCall)
	return func(f *frame, aggregator builtin.Aggregator) (err error) {
		value, count := tree.TrueValue, f.slots[r.rowCount].Int()
		if len(runner.expressions) > 0 {
			if value, err = f.evaluate(runner.expressions[0]); err != nil || value.IsNull() {
				return err
			}
		}
		combiner := aggregator.(builtin.Combiner)
		switch {
		case role != kv.Sum:
			return combiner.AddPartial(f.runtime, value, count)
		case value.Kind() == types.KindInt && value.Int() <= math.MaxInt64/count && value.Int() >= math.MinInt64/count:
			return combiner.AddPartial(f.runtime, types.NewInt(value.Int()*count), count)
		}
		for ; err == nil && count > 0; count-- {
			err = combiner.AddPartial(f.runtime, value, 1)
		}
		return err
	}
}

// sortThreshold lets the owners omit the rows that a bounded sort would discard.
type sortThreshold struct {
	// slot holds the first sort key of the last row that the sort has kept, or NULL.
	slot     int
	column   *catalog.Column
	accepted row.Ordering
}

// pushThreshold returns nil unless the owners can compare key.
func (s *tableScan) pushThreshold(key tree.SortKey) *sortThreshold {
	column := s.source.GetColumn(key.Value)
	if column == nil || s.path.isPoint || s.demand != nil || s.options.Mode != kv.Snapshot || !table.CanFilter(s.path.index.Index, column) ||
		s.classifier != nil || slices.ContainsFunc(s.filter, (*tree.Expression).IsVolatile) {
		return nil
	}
	s.threshold = &sortThreshold{slot: s.AllocateSlots(1), column: column, accepted: row.Less | row.Equal}
	if key.IsDescending {
		s.threshold.accepted = row.Greater | row.Equal
	}
	if key.NullsFirst {
		s.threshold.accepted |= row.IsNull
	}
	return s.threshold
}

// scanUnordered reads state.spans on all their owners at once.
func (s *tableScan) scanUnordered(f *frame, state *scanState, next step) error {
	state.progress = reductionProgress{}
	chooseReduction := func() *kv.Reduction { return s.reduced.chooseReduction(f, &state.progress) }
	request := &state.request
	return table.ScanParallel(f.runtime.ctx, f.runtime.txn, request, chooseReduction, s.path.index.Index, state.spans, func(entries []kv.Entry) error {
		state.entries = append(state.entries[:0], entries...)
		if err := s.emitEntries(f, state, next); err != nil {
			return err
		}
		if t := s.threshold; t != nil && !f.slots[t.slot].IsNull() {
			condition := row.Condition{Operand: t.column.Type.EncodeField(t.column.ID, f.slots[t.slot]), Accepted: t.accepted}
			request.Conditions = append(request.Conditions[:len(collect.Filter(s.pushed, isFieldCondition))], condition)
		}
		return admission.Yield(f.runtime.ctx)
	})
}
