package query

import "slices"

// splitGuards returns those conditions of the inner join n that are tested before it starts, since a function or subquery can write
// or fail before it yields a row.
func (n *fromNode) splitGuards(conditions []*expression) (guards, others []*expression) {
	hasVolatileKey := slices.ContainsFunc(conditions, func(e *expression) bool { return e.hasVolatileSubquery && e.inputs.overlaps(n.provides) })
	if n.hasOnlyTables() && !hasVolatileKey {
		return nil, conditions
	}
	// In NOT EXISTS and outer joins, PostgreSQL tests a condition on the outer row only for matches, and it may fail for other rows.
	// So it is a guard only if an operand has side effects or reads that row too.
	allowsCorrelated := hasVolatileKey
	n.visitLeaves(func(leaf *fromNode) {
		// A data-modifying WITH query runs regardless of any guard.
		isVolatileSelect := leaf.inner != nil && leaf.inner.isVolatile && leaf.inner.command == ""
		allowsCorrelated = allowsCorrelated || leaf.hasVolatileCall || isVolatileSelect || len(leaf.requires.subtract(n.provides)) > 0
	})
	guards, others = partitionItems(conditions, func(e *expression) bool { return !e.isVolatile() && !e.inputs.overlaps(n.provides) })
	if !allowsCorrelated && len(getInputs(guards...)) > 0 {
		// An uncorrelated guard can write or fail, so it must not precede the conditions on the outer row.
		return nil, conditions
	}
	return guards, others
}

// planGuards runs input only if guards, which read none of its slots, are true.
func (c *compiler) planGuards(input *plan, guards []*expression) *plan {
	if len(guards) == 0 {
		return input
	}
	return input.wrap("One-Time Filter", func(next step) step { return newFilter(guards, c.build(input, next)) })
}
