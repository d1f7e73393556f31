package bind

import (
	"fmt"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// This file is the part of describer for queries. The declare methods say what each slot holds, and the describe methods return digests.

func (d *describer) declareAssignments(assignments []tree.Assignment) {
	for _, assignment := range assignments {
		if d.slots[assignment.Slot] == nil { // The others are columns of the target of a data change.
			d.slots[assignment.Slot] = func() meaning { return d.findMeaning(assignment.Value) }
		}
	}
}

// declareOutputs is declareAssignments for the columns of leaf, which two references to one WITH query do not share.
func (d *describer) declareOutputs(leaf *tree.FromNode, outputs []tree.Assignment) {
	for _, output := range outputs {
		d.slots[output.Slot] = func() meaning { return d.passThrough(leaf, output.Value) }
	}
}

func (d *describer) passThrough(leaf *tree.FromNode, value *tree.Expression) meaning {
	result := d.findMeaning(value)
	result.origin = newDigest(d.identify(leaf), result.origin)
	return result
}

func (d *describer) declareQuery(q *tree.Query) {
	d.declareAssignments(slices.Concat(q.GroupValues, q.WindowValues, q.SortValues, q.LockedValues))
	declareCall := func(result *tree.Expression, call tree.Call, describeClauses func() []any) {
		d.slots[result.Index] = func() meaning {
			return meaning{origin: newDigest(d.identify(q.Level), d.describeCall(call), describeClauses())}
		}
	}
	for _, call := range q.Level.Aggregates {
		declareCall(call.Result, call.Call, func() []any { return []any{call.IsDistinct, d.describeOrder(call.Order), d.describe(call.Filter)} })
	}
	for _, call := range q.Level.Windows {
		declareCall(call.Result, call.Call, func() []any {
			return []any{call.Name, d.describe(call.Filter), d.describeOrder(call.Keys), call.PartitionCount, call.Options, d.describeAll(call.Offsets[:])}
		})
	}
	for _, call := range q.Level.SetCalls {
		declareCall(call.Result, call.Call, func() []any { return nil })
	}
	q.From.VisitLeaves(d.declareLeaf)
}

func (d *describer) declareLeaf(leaf *tree.FromNode) {
	switch source := leaf.Source.(type) {
	case *tree.SubquerySource:
		view := d.viewLeaves[leaf]
		if view == nil {
			d.declareOutputs(leaf, source.Outputs)
			return
		}
		for index, output := range source.Outputs {
			d.slots[output.Slot] = func() meaning { return d.selectField(d.identify(leaf), view.RowType, index) }
		}
	case *tree.CommonTableSource:
		d.declareOutputs(leaf, source.Outputs)
	case *tree.FunctionSource:
		for number, scan := range source.Scans {
			for index, slot := range scan.Slots {
				d.slots[slot] = func() meaning { return d.selectField(newDigest(d.identify(leaf), number), scan.RowType, index) }
			}
		}
		d.slots[source.Ordinality] = func() meaning { return meaning{origin: d.identify(leaf)} }
	case *tree.SetOperation:
		d.declareSetOperation(leaf, source)
	case *tree.RecursiveUnion:
		d.declareSetOperation(leaf, &source.SetOperation)
	case *tree.WorkTableSource:
		for index, slot := range source.Slots {
			d.slots[slot] = func() meaning { return d.passThrough(leaf, d.findRecursiveUnion(source).Left.Assignments[index].Value) }
		}
	case *tree.Modification:
		d.declareModification(source)
	case nil:
	default:
		for index, slot := range leaf.Provides {
			d.slots[slot] = func() meaning { return d.selectField(d.identify(leaf), nil, index) }
		}
	}
}

func (d *describer) findRecursiveUnion(work *tree.WorkTableSource) *tree.RecursiveUnion {
	index := slices.IndexFunc(d.Queries, func(q *tree.Query) bool {
		union, isUnion := q.From.Source.(*tree.RecursiveUnion)
		return isUnion && union.WorkTableID == work.ID
	})
	return d.Queries[index].From.Source.(*tree.RecursiveUnion)
}

func (d *describer) declareSetOperation(leaf *tree.FromNode, operation *tree.SetOperation) {
	for index, output := range operation.Outputs {
		d.slots[output.Index] = func() meaning {
			left, right := d.passThrough(leaf, operation.Left.Assignments[index].Value), d.findMeaning(operation.Right.Assignments[index].Value)
			if left.relation == right.relation && left.column == right.column {
				return meaning{newDigest(left.origin, right.origin), left.relation, left.column}
			}
			return meaning{origin: newDigest(left, right)}
		}
	}
}

func (d *describer) declareModification(m *tree.Modification) {
	if d.declareAssignments(m.Assignments); m.Merge != nil {
		m.Merge.Join.VisitLeaves(d.declareLeaf)
		for _, action := range m.Merge.Actions {
			d.declareAssignments(action.Assignments)
		}
	}
}

func (d *describer) describeCall(call tree.Call) digest {
	return newDigest(describeFunction(call.Function), d.describeAll(call.Arguments))
}

func (d *describer) describeOrder(keys []tree.SortKey) []digest {
	return collect.Map(keys, func(key tree.SortKey) digest {
		return newDigest(d.describe(key.Value), key.IsDescending, key.NullsFirst)
	})
}

// describeQuery accepts nil. Of the columns of q it covers only the origins: the expressions that read them cover the rest, so a star
// may gain a column that nothing reads.
func (d *describer) describeQuery(q *tree.Query) digest {
	if q == nil {
		return digest{}
	}
	d.Enter()
	defer d.Leave()
	return newDigest(
		collect.Map(q.With, func(table *tree.CommonTable) digest { return d.describeQuery(table.Query) }), d.describeFrom(q.From),
		q.IsGrouped, d.describeAll(q.GroupKeys), d.describe(q.Having), d.describeKeys(q.DistinctKeys), d.describeOrder(q.Order),
		d.describe(q.Limit), d.describe(q.Offset),
		slices.Compact(collect.Map(q.Columns, func(column tree.Column) digest { return d.findMeaning(column.Value).origin })),
	)
}

func (d *describer) describeFrom(node *tree.FromNode) digest {
	switch {
	case node.Table != nil:
		return newDigest(d.identify(node.Table), node.Table.Table.OID)
	case node.Kind == tree.NoJoin:
		return newDigest(d.identify(node), fmt.Sprintf("%T", node.Source), d.describeSource(node))
	}
	children := collect.Map(node.Children, d.describeFrom)
	if node.Kind == tree.InnerJoin && len(children) == 1 && len(node.Conditions) == 0 {
		return children[0] // Such a node only marks the presence of a row.
	}
	return newDigest(node.Kind, children, d.describeAll(node.Conditions))
}

func (d *describer) describeSource(leaf *tree.FromNode) any {
	switch source := leaf.Source.(type) {
	case *tree.SubquerySource:
		if view := d.viewLeaves[leaf]; view != nil {
			return view.OID
		}
		return d.describeQuery(source.Query)
	case *tree.CommonTableSource:
		return d.identify(source.Table)
	case *tree.FunctionSource:
		return collect.Map(source.Scans, func(scan tree.FunctionScan) digest {
			return newDigest(d.describe(scan.Value), d.describeCall(scan.Call))
		})
	case *tree.ValuesSource:
		return collect.Map(source.Rows, d.describeAll)
	case *tree.SystemSource:
		return source.Table.OID
	case *tree.SequenceSource:
		return source.Sequence.OID
	case *tree.SetOperation:
		return d.describeSetOperation(source)
	case *tree.RecursiveUnion:
		return d.describeSetOperation(&source.SetOperation)
	case *tree.Modification:
		return d.describeModification(source)
	}
	return nil
}

func (d *describer) describeSetOperation(operation *tree.SetOperation) []any {
	parts := []any{d.describeQuery(operation.Left.Query), d.describeQuery(operation.Right.Query)}
	if operation.KeepsDuplicates && operation.Operator == tree.UnionOperator {
		return parts
	}
	return append(parts, d.describeKeys(operation.Outputs))
}

func (d *describer) describeModification(m *tree.Modification) []any {
	parts := []any{m.Command, m.Before.Table.OID, d.identify(m.Before), d.identify(m.After), d.describeQuery(m.Selection)}
	describeTarget := func(position int, value *tree.Expression, isInserted bool) {
		if !isInserted || removeWrappers(value).Kind != tree.DefaultKind {
			parts = append(parts, m.After.Table.Columns[position].ID, d.describe(value))
		}
	}
	if insertion := m.Insertion; insertion != nil {
		parts = append(parts, d.describeQuery(insertion.Source), d.describe(insertion.Condition))
		for _, values := range insertion.Rows {
			for position, value := range values {
				describeTarget(position, value, true)
			}
		}
	}
	for _, assignment := range m.Assignments {
		if m.After.Slots.Contains(assignment.Slot) {
			describeTarget(assignment.Slot-m.After.Slots[0], assignment.Value, m.Command == "INSERT" && m.Insertion == nil)
		}
	}
	if m.Merge != nil {
		parts = append(parts, d.describeFrom(m.Merge.Join))
		for _, action := range m.Merge.Actions {
			parts = append(parts, d.describe(action.Condition), d.describeModification(action.Modification))
		}
	}
	return parts
}
