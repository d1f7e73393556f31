package query

import "slices"

// A guard is a condition of a join that reads none of its columns, and is tested once before the join starts.

func (n *fromNode) isGuard(e *expression) bool {
	return !e.isVolatile() && !e.inputs.overlaps(n.provides)
}

// splitGuards returns the guards of the inner join n, and those of its conditions that remain.
func (n *fromNode) splitGuards(conditions []*expression) (guards, others []*expression) {
	guards, others = partitionItems(conditions, n.isGuard)
	if n.containsSideEffects() {
		own, nested := n.listRequiredConditions()
		return filterItems(slices.Concat(own, nested), n.isGuard), others
	}
	// A guard now only keeps a function or a subquery from failing. In NOT EXISTS and outer joins, PostgreSQL tests a condition
	// on the outer row only for matches, and it may fail for other rows. So it is a guard only if an operand reads that row too.
	readsOuterRow := n.containsNode(func(node *fromNode) bool { return len(node.requires.subtract(n.provides)) > 0 })
	if n.hasOnlyTables() || !readsOuterRow && len(getInputs(guards...)) > 0 {
		return nil, conditions
	}
	if len(guards) > 0 {
		own, _ := n.listRequiredConditions()
		guards = filterItems(own, func(e *expression) bool { return n.isGuard(e) && (readsOuterRow || len(e.inputs) == 0) })
	}
	return guards, others
}

// listRequiredConditions returns conditions without which n has no rows: those of its joins, and the guards without side effects of
// the subqueries that run on their own.
func (n *fromNode) listRequiredConditions() (own, nested []*expression) {
	switch {
	case n.kind == leftJoin:
		return n.children[0].listRequiredConditions()
	case n.kind == innerJoin:
		for _, child := range n.children {
			childOwn, childNested := child.listRequiredConditions()
			own, nested = append(own, childOwn...), append(nested, childNested...)
		}
		return append(own, n.conditions...), nested
	case n.refusesLock && (!n.inner.isGrouped || len(n.inner.groupKeys) > 0) && len(n.inner.ctes) == 0:
		own, nested = n.inner.from.listRequiredConditions()
		return nil, filterItems(slices.Concat(own, nested), func(e *expression) bool {
			return n.inner.from.isGuard(e) && !e.hasSideEffects && (len(e.inputs) == 0 || len(n.inner.level.cachedValues) == 0)
		})
	}
	return nil, nil
}

// planGuards runs input only if guards, which read none of its slots, are true.
func (c *compiler) planGuards(input *plan, guards []*expression) *plan {
	if len(guards) == 0 {
		return input
	}
	return input.wrap("One-Time Filter", func(next step) step { return newFilter(guards, c.build(input, next)) })
}
