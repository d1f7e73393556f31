package query

func (n *insertion) countSequenceUse(position int) {
	if columns := n.writer.Table.Columns; columns[position].Sequence != 0 {
		if n.sequenceCounts == nil {
			n.sequenceCounts = make([]int64, len(columns))
		}
		n.sequenceCounts[position]++
	}
}

// withSequenceDemand lets a VALUES list take all its values of a sequence in one call.
func (n *insertion) withSequenceDemand(input *plan) *plan {
	repeatCount, counts, columns := int64(1), n.sequenceCounts, n.writer.Table.Columns
	if n.literalRows != nil {
		repeatCount = int64(len(n.literalRows.Items) / n.literalRows.Width)
	}
	if counts == nil || repeatCount == 1 && len(n.rows) == 1 {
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
