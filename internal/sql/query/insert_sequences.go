package query

import "spate/internal/sql/tree"

// withSequenceDemand lets a VALUES list take all its values of a sequence in one call.
func (n *insertionPlanner) withSequenceDemand(input *plan) *plan {
	repeatCount, counts, columns := int64(1), n.SequenceCounts, n.writer.Table.Columns
	if n.Source != nil {
		if literals, isLiteral := n.Source.From.Source.(*tree.LiteralRowsSource); isLiteral {
			repeatCount = int64(len(literals.Items) / len(literals.Slots))
		}
	}
	if counts == nil || repeatCount == 1 && len(n.Rows) == 1 {
		return input
	}
	return newPlan("", nil, func(next step) step {
		run := n.build(input, next)
		return func(f *frame) error {
			for position, count := range counts {
				if count > 0 {
					f.runtime.sequenceUsage.ExpectValues(columns[position].Sequence, count*repeatCount)
				}
			}
			return run(f)
		}
	}, input)
}
