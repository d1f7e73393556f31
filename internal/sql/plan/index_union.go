package plan

import (
	"slices"
	"sync"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// newIndexUnion returns the primary keys that scans for the arms of disjunction find, or nil unless an index serves each arm.
// The plain ones of the other conjuncts narrow those scans.
func (p *planner) newIndexUnion(source *tree.TableSource, disjunction *tree.Expression, conjuncts []*tree.Expression) *keyList {
	shared := collect.Filter(conjuncts, func(e *tree.Expression) bool { return e.Kind != tree.OrKind && !e.IsCostly && !e.IsVolatile() })
	primary := p.listIndexes(source)[0]
	armSource := *source // A copy has no reduction.
	var requests []planRequest
	for _, arm := range tree.SplitJunction(tree.OrKind, disjunction) {
		own := collect.Filter(tree.SplitConjuncts(arm), func(e *tree.Expression) bool { return e.Kind != tree.OrKind })
		request := planRequest{conjuncts: slices.Concat(own, shared), needed: source.GetKeySlots()}
		usesArm := func(path *accessPath) bool {
			return !collect.All(own, func(e *tree.Expression) bool { return slices.Contains(path.residual, e) })
		}
		if !slices.ContainsFunc(p.listPaths(&armSource, request), usesArm) &&
			!slices.ContainsFunc(p.listPaths(&armSource, planRequest{conjuncts: own}), (*accessPath).isKeyRestricted) {
			return nil
		}
		requests = append(requests, request)
	}
	list := &keyList{Operands: tree.GetSortValues(primary.Elements), conjunct: disjunction}
	list.estimate = sync.OnceValue(func() (total estimate) {
		for _, request := range requests {
			_, arm := p.rankPaths(&armSource, p.listPaths(&armSource, request), request)
			total.cost, total.rowCount = total.cost+arm.cost, total.rowCount+arm.rowCount
		}
		return total
	})
	list.prepare = func() {
		arms := collect.Map(requests, func(request planRequest) *Node { return p.planScan(p.newTableScan(&armSource, request)) })
		union := p.planAppend(source.Slots, arms...)
		union.Label = "Index Union"
		list.Input, list.Results = union, list.Operands
	}
	return list
}
