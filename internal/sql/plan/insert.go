package plan

import (
	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

type insertionPlanner struct {
	*modificationPlanner
	*tree.Insertion
}

// planValues evaluates each of n.rows into n.candidate.
func (n *insertionPlanner) planValues() *Node {
	if n.EvaluationOrder == nil {
		return planValues(n.Rows, n.Candidate.Slots)
	}
	slots := tree.NewSlotRange(n.AllocateSlots(len(n.EvaluationOrder)), len(n.EvaluationOrder))
	rows := collect.Map(n.Rows, func(row []*tree.Expression) []*tree.Expression {
		return collect.Map(n.EvaluationOrder, func(position int) *tree.Expression { return row[position] })
	})
	assignments := make([]tree.Assignment, len(slots))
	for index, position := range n.EvaluationOrder {
		assignments[index] = tree.Assignment{Slot: n.Candidate.Slots[position], Value: tree.NewSlot(slots[index], n.writer.Table.Columns[position].Type)}
	}
	return n.planAssignments(planValues(rows, slots), assignments)
}

func (n *insertionPlanner) planInsertion(needed tree.SlotSet) *Node {
	input := n.planValues()
	if n.Source != nil {
		source := n.planQuery(n.Source, tree.GetInputs(n.Rows[0]...), nil)
		input = newPlan("", nil, &NestedLoopOperator{Left: source, Right: input}, source)
	}
	input = n.withSequenceDemand(input)
	label, update := "Insert on ", n.planEscrow(needed)
	if update != nil {
		label = "Escrow Insert on "
	}
	return newPlan(label+n.writer.Table.Name, n.Before.Slots.Union(n.After.Slots), &InsertOperator{Input: input, Target: n.getTarget(), Update: update}, input)
}

// withSequenceDemand lets a VALUES list take all its values of a sequence in one call.
func (n *insertionPlanner) withSequenceDemand(input *Node) *Node {
	repeatCount, counts, columns := int64(1), n.SequenceCounts, n.writer.Table.Columns
	if n.Source != nil {
		if literals, isLiteral := n.Source.From.Source.(*tree.LiteralRowsSource); isLiteral {
			repeatCount = int64(len(literals.Items) / len(literals.Slots))
		}
	}
	if counts == nil || repeatCount == 1 && len(n.Rows) == 1 {
		return input
	}
	return newPlan("", nil, &SequenceDemandOperator{Input: input, Columns: columns, Counts: counts, RepeatCount: repeatCount}, input)
}
