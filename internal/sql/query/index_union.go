package query

import (
	"slices"
	"sync"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// newIndexUnion returns the primary keys that scans for the arms of disjunction find, or nil unless an index serves each arm.
// The plain ones of the other conjuncts narrow those scans.
func (c *compiler) newIndexUnion(source *tree.TableSource, disjunction *tree.Expression, conjuncts []*tree.Expression) *keyList {
	shared := collect.Filter(conjuncts, func(e *tree.Expression) bool { return e.Kind != tree.OrKind && !e.IsCostly && !e.IsVolatile() })
	primary := c.listIndexes(source)[0]
	armSource := *source // A copy has no reduction.
	var requests []planRequest
	for _, arm := range tree.SplitJunction(tree.OrKind, disjunction) {
		own := collect.Filter(tree.SplitConjuncts(arm), func(e *tree.Expression) bool { return e.Kind != tree.OrKind })
		request := planRequest{conjuncts: slices.Concat(own, shared), needed: source.GetKeySlots()}
		usesArm := func(path *accessPath) bool {
			return !collect.All(own, func(e *tree.Expression) bool { return slices.Contains(path.residual, e) })
		}
		if !slices.ContainsFunc(c.listPaths(&armSource, request), usesArm) &&
			!slices.ContainsFunc(c.listPaths(&armSource, planRequest{conjuncts: own}), (*accessPath).isKeyRestricted) {
			return nil
		}
		requests = append(requests, request)
	}
	list := &keyList{membership: &membership{operands: tree.GetSortValues(primary.Elements)}, conjunct: disjunction}
	list.estimate = sync.OnceValue(func() (total estimate) {
		for _, request := range requests {
			_, arm := c.rankPaths(&armSource, c.listPaths(&armSource, request), request)
			total.cost, total.rowCount = total.cost+arm.cost, total.rowCount+arm.rowCount
		}
		return total
	})
	list.prepare = func() {
		arms := collect.Map(requests, func(request planRequest) *plan { return c.newTableScan(&armSource, request).plan() })
		union := c.planAppend(source.Slots, arms...)
		union.label = "Index Union"
		c.setListInput(list, union, list.operands)
	}
	return list
}

// setListInput makes list consist of the values of results for each row of input.
func (c *compiler) setListInput(list *keyList, input *plan, results []*tree.Expression) {
	key := newState[rowBuffer](c)
	list.input = input
	list.list = newCollector(key, c.build(input, func(f *frame) error { return key.get(f).addSlots(f, nil, results...) }))
}
