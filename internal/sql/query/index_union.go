package query

import (
	"slices"
	"sync"
)

// newIndexUnion returns the primary keys that scans for the arms of disjunction find, or nil unless an index serves each arm.
// The plain ones of the other conjuncts narrow those scans.
func (c *compiler) newIndexUnion(source *tableSource, disjunction *expression, conjuncts []*expression) *keyList {
	shared := filterItems(conjuncts, func(e *expression) bool { return e.kind != orKind && !e.isCostly && !e.isVolatile() })
	c.listIndexes(source)
	armSource := *source
	armSource.reduction = nil
	var requests []planRequest
	for _, arm := range splitJunction(orKind, disjunction) {
		own := filterItems(splitConjuncts(arm), func(e *expression) bool { return e.kind != orKind })
		request := planRequest{conjuncts: slices.Concat(own, shared), needed: source.getKeySlots()}
		usesArm := func(path *accessPath) bool {
			return !allItems(own, func(e *expression) bool { return slices.Contains(path.residual, e) })
		}
		if !slices.ContainsFunc(c.listPaths(&armSource, request), usesArm) &&
			!slices.ContainsFunc(c.listPaths(&armSource, planRequest{conjuncts: own}), (*accessPath).isKeyRestricted) {
			return nil
		}
		requests = append(requests, request)
	}
	list := &keyList{membership: &membership{operands: getSortValues(source.indexes[0].elements)}, conjunct: disjunction}
	list.estimate = sync.OnceValue(func() (total estimate) {
		for _, request := range requests {
			_, arm := c.rankPaths(&armSource, c.listPaths(&armSource, request), request)
			total.cost, total.rowCount = total.cost+arm.cost, total.rowCount+arm.rowCount
		}
		return total
	})
	list.prepare = func() {
		arms := mapItems(requests, func(request planRequest) *plan { return c.newTableScan(&armSource, request).plan() })
		union := c.planAppend(source.slots, arms...)
		union.label = "Index Union"
		c.setListInput(list, union, list.operands)
	}
	return list
}

// setListInput makes list consist of the values of results for each row of input.
func (c *compiler) setListInput(list *keyList, input *plan, results []*expression) {
	key, evaluators := newState[rowBuffer](c), getEvaluators(results)
	list.input = input
	list.list = newCollector(key, c.build(input, func(f *frame) error { return key.get(f).addSlots(f, nil, evaluators...) }))
}
