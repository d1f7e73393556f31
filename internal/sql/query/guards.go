package query

import "slices"

// splitGuards returns those conditions of the inner join n that are tested before it starts, since a function or subquery can write
// or fail before it yields a row.
func (n *fromNode) splitGuards(conditions []*expression) (guards, others []*expression) {
	if n.hasOnlyTables() && !slices.ContainsFunc(conditions, func(e *expression) bool { return e.hasVolatileSubquery && e.inputs.overlaps(n.provides) }) {
		return nil, conditions
	}
	return partitionItems(conditions, func(e *expression) bool {
		return !e.isVolatile() && !e.inputs.overlaps(n.provides)
	})
}

// planGuards runs input only if guards, which read none of its slots, are true.
func (c *compiler) planGuards(input *plan, guards []*expression) *plan {
	if len(guards) == 0 {
		return input
	}
	return input.wrap("One-Time Filter", func(next step) step { return newFilter(guards, c.build(input, next)) })
}
