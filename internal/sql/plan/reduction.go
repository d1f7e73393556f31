package plan

import (
	"cmp"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Reduction lets the owners of one table combine the rows that an aggregation cannot tell apart, before any
// filter or join that follows the scan. Each resulting row counts as the number of rows in slot RowCount.
type Reduction struct {
	RowCount int
	// Partials holds the aggregates over a column of that table, which the owners compute.
	Partials map[*tree.AggregateCall]partialAggregate
	slots    tree.SlotSet
	// isApplied is set once a scan has been planned that sets slots.
	isApplied bool
}

// partialAggregate has the slots of a kv.Partial.
type partialAggregate struct {
	Column       *catalog.Column
	role         kv.Role
	Value, Count int
}

// GetRole returns how rows with equal arguments can be combined for a, or false if its result depends on their order.
func GetRole(a *tree.AggregateCall) (role kv.Role, isCombinable bool) {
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
func (p *planner) planReducedFrom(q *tree.Query, needed tree.SlotSet) (*Node, *Reduction) {
	if !p.isEnabled(tuning.PartialAggregation) || q.From.Kind != tree.InnerJoin || q.From.IsPresenceUsed ||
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
		return cmp.Or(cmp.Compare(p.estimateNode(a, planRequest{}).rowCount, p.estimateNode(b, planRequest{}).rowCount),
			len(a.Table.Table.Primary.Keys)-len(b.Table.Table.Primary.Keys))
	})
	leaf, source := *largest, *largest.Table
	r := &Reduction{RowCount: p.AllocateSlots(1), Partials: map[*tree.AggregateCall]partialAggregate{}}
	r.slots = tree.SlotSet{r.RowCount}
	for _, aggregate := range q.Level.Aggregates {
		role, isCombinable := GetRole(aggregate)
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
		first := p.AllocateSlots(2)
		r.Partials[aggregate], r.slots = partialAggregate{column, role, first, first + 1}, r.slots.Union(tree.SlotSet{first, first + 1})
		needed = needed.Union(aggregate.Filter.Inputs)
	}
	collect.SetEntry(&p.reductions, &source, r)
	leaf.Table, leaf.Provides = &source, leaf.Provides.Union(r.slots)
	items[slices.Index(items, largest)] = &leaf
	result := p.planFrom(tree.NewJoin(tree.InnerJoin, conditions, items...), planRequest{needed: needed.Union(r.slots)})
	if !r.isApplied {
		return nil, nil
	}
	return result, r
}

// ReducedScan is the part of a TableScan that decodes reduced entries.
type ReducedScan struct {
	kv.Reduction
	RowCount int
	Partials []partialAggregate
	// FieldIndexes has the index in Fields of each of partials.
	FieldIndexes []int
	// IsOptional is set if whole rows are little larger than groups of one row.
	IsOptional bool
}

// planReduction returns nil unless s reads spans of an index that has the aggregated columns, and rows can agree in
// all that it decodes.
func (p *planner) planReduction(s *TableScan, r *Reduction) *ReducedScan {
	if r == nil || s.Path.IsPoint || s.FetchDecoder != nil || p.isShortProbe(s.Source, s.Path) {
		return nil
	}
	reduced := &ReducedScan{RowCount: r.RowCount}
	var columns []row.ColumnID
	var isSupported bool
	if reduced.KeyElements, columns, isSupported = s.Decoder.GetSources(); !isSupported {
		return nil
	}
	if (reduced.KeyElements|(1<<len(s.Path.Prefix)-1))+1 == 1<<len(s.Path.Index.Elements) {
		return nil
	}
	for _, column := range columns {
		reduced.Fields = append(reduced.Fields, kv.ReducedField{Column: column, Role: kv.Group})
	}
	for _, partial := range r.Partials {
		if !table.CanFilter(s.Path.Index.Index, partial.Column) {
			return nil
		}
		reduced.Partials = append(reduced.Partials, partial)
		reduced.Fields = append(reduced.Fields, kv.ReducedField{Column: partial.Column.ID, Role: partial.role})
	}
	slices.SortFunc(reduced.Fields, func(a, b kv.ReducedField) int {
		return cmp.Or(cmp.Compare(a.Column, b.Column), cmp.Compare(a.Role, b.Role))
	})
	reduced.Fields = slices.Compact(reduced.Fields)
	for _, partial := range reduced.Partials {
		reduced.FieldIndexes = append(reduced.FieldIndexes, slices.Index(reduced.Fields, kv.ReducedField{Column: partial.Column.ID, Role: partial.role}))
		s.Options.Columns |= row.GetMask(partial.Column.ID)
	}
	s.Options.HighColumns = nil // That list lacks the aggregated columns, which decodeSingleRow reads from whole rows.
	reduced.IsOptional = collect.All(s.Source.Table.Columns, func(column *catalog.Column) bool {
		return column.Type.Size > 0 || slices.Contains(columns, column.ID)
	})
	r.isApplied = true
	return reduced
}

// sortThreshold lets the owners omit the rows that a bounded sort would discard.
type sortThreshold struct {
	// Slot holds the first sort key of the last row that the sort has kept, or NULL.
	Slot     int
	Column   *catalog.Column
	Accepted row.Ordering
}

// pushThreshold returns nil unless the owners can compare key.
func (p *planner) pushThreshold(s *TableScan, key tree.SortKey) *sortThreshold {
	column := s.Source.GetColumn(key.Value)
	if column == nil || s.Path.IsPoint || s.Demand != nil || s.Options.Mode != kv.Snapshot || !table.CanFilter(s.Path.Index.Index, column) ||
		s.Classifier != nil || slices.ContainsFunc(s.Filter, (*tree.Expression).IsVolatile) {
		return nil
	}
	s.Threshold = &sortThreshold{Slot: p.AllocateSlots(1), Column: column, Accepted: row.Less | row.Equal}
	if key.IsDescending {
		s.Threshold.Accepted = row.Greater | row.Equal
	}
	if key.NullsFirst {
		s.Threshold.Accepted |= row.IsNull
	}
	return s.Threshold
}
