package query

import (
	"bytes"

	"spate/internal/sql/types"
)

// planGuards runs input only if guards, which read none of its slots, are true.
func (c *compiler) planGuards(input *plan, guards []*expression) *plan {
	if len(guards) == 0 {
		return input
	}
	return input.wrap("One-Time Filter", func(next step) step { return newFilter(guards, c.build(input, next)) })
}

// conditionResult is the last value of a volatile condition, and the primary keys of the rows for which it was evaluated.
type conditionResult struct {
	value        types.Value
	key, lastKey []byte
}

// withSharedResults returns the volatile conjuncts of join. One that reads only some of its tables is evaluated once for
// consecutive joined rows that have the same rows of those. results must be reset whenever join starts.
func (c *compiler) withSharedResults(join *fromNode, conjuncts []*expression) (shared []*expression, results []stateKey[conditionResult]) {
	shared = mapItems(conjuncts, func(conjunct *expression) *expression {
		keys := join.listRowKeys(conjunct.inputs)
		if keys == nil {
			return conjunct
		}
		state, evaluators, result := newState[conditionResult](c), getEvaluators(keys), *conjunct
		results, result.inputs = append(results, state), conjunct.inputs.union(getInputs(keys...))
		result.evaluate = func(f *frame) (_ types.Value, err error) {
			last, hasNull := state.get(f), false
			// The rows for which an outer join found no match all have a key of NULL.
			if last.key, hasNull, err = f.appendKey(last.key[:0], evaluators); err == nil && (hasNull || !bytes.Equal(last.key, last.lastKey)) {
				last.key, last.lastKey = last.lastKey, last.key
				last.value, err = conjunct.evaluate(f)
			}
			return last.value, err
		}
		return &result
	})
	return shared, results
}

// listRowKeys returns the primary keys of the tables of n that provide inputs. It returns nil if those are all leaves of n, or if
// something else in n provides one of inputs.
func (n *fromNode) listRowKeys(inputs slotSet) (keys []*expression) {
	remaining, hasOtherLeaf := inputs.intersect(n.provides), false
	n.visitLeaves(func(leaf *fromNode) {
		if leaf.table == nil || !inputs.overlaps(leaf.provides) {
			hasOtherLeaf = true
			return
		}
		remaining = remaining.subtract(leaf.table.slots)
		for _, key := range leaf.table.table.Primary.Keys {
			keys = append(keys, leaf.table.columns[key.Position].value)
		}
	})
	if len(remaining) > 0 || !hasOtherLeaf {
		return nil
	}
	return keys
}

// planResultReset discards results whenever input starts.
func (c *compiler) planResultReset(input *plan, results []stateKey[conditionResult]) *plan {
	if len(results) == 0 {
		return input
	}
	return input.wrap("", func(next step) step {
		run := c.build(input, next)
		return func(f *frame) error {
			for _, result := range results {
				result.get(f).lastKey = nil
			}
			return run(f)
		}
	})
}
