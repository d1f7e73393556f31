package plan

import (
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// modificationPlanner plans a modification.
type modificationPlanner struct {
	*planner
	*tree.Modification
	writer *table.Writer
}

func (p *planner) newModificationPlanner(change *tree.Modification) *modificationPlanner {
	m := &modificationPlanner{planner: p, Modification: change, writer: p.result.Writers[change.TargetNumber]}
	if change.CopiedColumns != nil {
		m.writer = m.writer.WithCopiedDomains(change.CopiedColumns)
	}
	for _, unchecked := range change.UncheckedColumns {
		m.writer = m.writer.WithoutDomainCheck(unchecked)
	}
	return m
}

// planModification plans change for a RETURNING list that reads needed.
func (p *planner) planModification(change *tree.Modification, needed tree.SlotSet) *Node {
	m := p.newModificationPlanner(change)
	switch change.Command {
	case "INSERT":
		return (&insertionPlanner{m, change.Insertion}).planInsertion(needed)
	case "UPDATE":
		return m.planEscrow(m.planChange(needed.Union(tree.GetAssignmentInputs(m.Assignments)), "Update"), needed)
	case "DELETE":
		return m.planChange(needed, "Delete")
	}
	return (&mergePlanner{m, change.Merge}).planMerge(needed)
}

// planChange locks the rows of the selection, and changes each.
func (m *modificationPlanner) planChange(needed tree.SlotSet, label string) *Node {
	input := m.planLockedRows(m.Selection, planRequest{needed: needed.Union(m.Before.Slots)}, nil)
	return newPlan(label+" on "+m.writer.Table.Name, input.Provides.Union(m.After.Slots), &ChangeOperator{Input: input, Target: m.getTarget()}, input)
}

func (m *modificationPlanner) getTarget() ChangeTarget { return ChangeTarget{m.Modification, m.writer} }
