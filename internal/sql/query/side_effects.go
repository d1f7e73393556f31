package query

import (
	"slices"

	"spate/internal/sql/builtin"
)

// A side effect is a call of a routine that may write, a change of a sequence or a setting, an advisory lock or a row lock.
// Expressions, queries and relations each have the property hasSideEffects. docs/sql-functions.md lists what a plan guarantees for it.

// readOnlyVolatileFunctions holds the volatile built-in functions without side effects, other than the random ones.
var readOnlyVolatileFunctions = []string{"clock_timestamp", "uuidv7", "currval", "lastval"}

// recordSideEffects counts a call of function, and reports whether it has side effects.
func (c *compiler) recordSideEffects(function *builtin.Function) (hasSideEffects bool) {
	hasSideEffects = function.Volatility == builtin.Volatile && !function.IsRandom && !slices.Contains(readOnlyVolatileFunctions, function.Name)
	if stored, isStored := function.Definition.(*routine); isStored && !hasSideEffects {
		hasSideEffects = c.namespace.catalog.HasVolatileAccess(stored.definition)
	}
	if hasSideEffects {
		c.sideEffectCount++
	}
	return hasSideEffects
}

func hasSideEffects(e *expression) bool { return e.hasSideEffects }

// repeatsSideEffects reports whether each evaluation of e can have side effects, unlike that of a cached subquery.
func repeatsSideEffects(e *expression) bool { return e.hasSideEffects && e.isVolatile() }

// containsNode reports whether n or a node below it matches.
func (n *fromNode) containsNode(matches func(*fromNode) bool) bool {
	return matches(n) || slices.ContainsFunc(n.children, func(child *fromNode) bool { return child.containsNode(matches) })
}

// containsSideEffects reports whether a leaf or a condition of n has side effects.
func (n *fromNode) containsSideEffects() bool {
	return n.containsNode(func(node *fromNode) bool {
		return node.hasSideEffects || slices.ContainsFunc(node.conditions, hasSideEffects)
	})
}

// isRepeatable reports whether a second scan of n yields the same rows and has no further side effects.
func (n *fromNode) isRepeatable() bool {
	return !n.containsNode(func(node *fromNode) bool {
		return node.refusesLock && node.inner.isVolatile || node.hasSideEffects && len(node.requires) > 0 ||
			slices.ContainsFunc(node.conditions, repeatsSideEffects)
	})
}
