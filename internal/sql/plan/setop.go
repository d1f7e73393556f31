package plan

import (
	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// planArm applies the volatile conjuncts of request.
func (p *planner) planArm(arm tree.SetArm, request planRequest) *Node {
	input := p.planAssignedQuery(arm.Query, arm.Assignments, tree.GetAssignedSlots(arm.Assignments), request)
	return p.planRemainingFilter(input, collect.Filter(request.conjuncts, (*tree.Expression).IsVolatile))
}

func (p *planner) planSetOperation(source *tree.SetOperation, request planRequest) *Node {
	left, right := source.Left, source.Right
	volatile, others := collect.Partition(request.conjuncts, (*tree.Expression).IsVolatile)
	if source.Operator != tree.UnionOperator || !source.KeepsDuplicates {
		volatile, request.conjuncts = nil, others
	} else {
		left.Assignments, right.Assignments = request.listUsed(left.Assignments), request.listUsed(right.Assignments)
	}
	var result *Node
	if source.Operator == tree.UnionOperator {
		result = p.planAppend(tree.GetInputs(source.Outputs...), p.planArm(left, request), p.planArm(right, request))
	} else {
		request.demand = nil
		result = p.planSetDifference(p.planArm(left, request), p.planArm(right, request), source)
	}
	if !source.KeepsDuplicates {
		result = p.planDistinct(result, source.Outputs)
	}
	result.applied = volatile
	return result
}

func (p *planner) planAppend(slots tree.SlotSet, inputs ...*Node) *Node {
	return newPlan("Append", slots, &AppendOperator{Inputs: inputs}, inputs...)
}

// planSetDifference runs INTERSECT or EXCEPT. It leaves duplicates for the caller to remove.
func (p *planner) planSetDifference(left, right *Node, source *tree.SetOperation) *Node {
	label := "HashSetOp Except"
	if source.Operator == tree.IntersectOperator {
		label = "HashSetOp Intersect"
	}
	return newPlan(label, tree.GetInputs(source.Outputs...), &SetDifferenceOperator{Left: left, Right: right, Source: source}, left, right)
}

func (p *planner) planRecursion(source *tree.RecursiveUnion) *Node {
	left, right := p.planArm(source.Left, planRequest{}), p.planArm(source.Right, planRequest{})
	slots := tree.GetInputs(source.Outputs...)
	return newPlan("Recursive Union", slots, &RecursionOperator{Left: left, Right: right, Source: source, Slots: slots}, left, right)
}

func planWorkTableScan(source *tree.WorkTableSource) *Node {
	return newPlan("WorkTable Scan on "+source.Name, source.Slots, &WorkTableOperator{Source: source})
}
