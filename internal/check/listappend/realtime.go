package listappend

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"spate/internal/check"
)

// checkLostAppends finds acknowledged appends that no read returned, although one began later.
func (c *checker) checkLostAppends(key *keyHistory) {
	if len(key.reads) == 0 {
		return
	}
	last := slices.MaxFunc(key.reads, func(a, b read) int {
		return cmp.Compare(c.history[a.transaction].Start, c.history[b.transaction].Start)
	})
	for _, w := range key.writes {
		if writer := c.history[w.transaction]; w.position < 0 && writer.Outcome == check.Committed && writer.End < c.history[last.transaction].Start {
			c.report.Addf(RuleLostAppend, "key=%d: element=%d of %s is missing from the later read %s by T%d",
				key.key, w.element, c.describe(w.transaction), formatList(last.list), last.transaction)
		}
	}
}

// checkStaleReads finds reads that end before an append that was acknowledged before they began.
func (c *checker) checkStaleReads(key *keyHistory, order []*write) {
	// earliest[i] is the first to be acknowledged of order[i:], or nil.
	earliest := make([]*write, len(order)+1)
	for i, w := range slices.Backward(order) {
		earliest[i] = earliest[i+1]
		if writer := c.history[w.transaction]; writer.Outcome == check.Committed && (earliest[i] == nil || writer.End < c.history[earliest[i].transaction].End) {
			earliest[i] = w
		}
	}
	for _, r := range key.reads {
		if w := earliest[findNextVersion(order, r)]; w != nil && c.history[w.transaction].End < c.history[r.transaction].Start {
			c.report.Addf(RuleStaleRead, "key=%d: element=%d of %s is missing from the later %s", key.key, w.element, c.describe(w.transaction), c.describe(r.transaction))
		}
	}
}

// findFirstReaders maps each writer to the reader that ended first among those that returned one of its elements.
// Both are indexes into the history. versionOrders is parallel to keys.
func (c *checker) findFirstReaders(keys []*keyHistory, versionOrders [][]*write) map[int]int {
	firstReaders := map[int]int{}
	for i, key := range keys {
		order := versionOrders[i]
		for _, r := range key.reads {
			for _, w := range order[:findNextVersion(order, r)] {
				first, exists := firstReaders[w.transaction]
				if !exists || c.history[r.transaction].End < c.history[first].End {
					firstReaders[w.transaction] = r.transaction
				}
			}
		}
	}
	return firstReaders
}

// checkFutureReads finds writers that began after one of their elements had been returned.
func (c *checker) checkFutureReads(firstReaders map[int]int) {
	for _, writer := range slices.Sorted(maps.Keys(firstReaders)) {
		if reader := firstReaders[writer]; c.history[reader].End < c.history[writer].Start {
			c.report.Addf(RuleFutureRead, "%s read an element of the later %s", c.describe(reader), c.describe(writer))
		}
	}
}

// checkPartialCommits finds reads that lack an element although its writer had been seen to commit before they began.
func (c *checker) checkPartialCommits(key *keyHistory, firstReaders map[int]int) {
	for _, w := range key.writes {
		first, exists := firstReaders[w.transaction]
		if !exists {
			continue
		}
		index := slices.IndexFunc(key.reads, func(r read) bool {
			return (w.position < 0 || w.position >= len(r.list)) && c.history[first].End < c.history[r.transaction].Start
		})
		if index >= 0 {
			c.report.Addf(RulePartialCommit, "key=%d: T%d saw a commit of %s, but element=%d is missing from the later %s",
				key.key, first, c.describe(w.transaction), w.element, c.describe(key.reads[index].transaction))
		}
	}
}

// checkAppendOrder finds acknowledged appends that follow, in the key's list, an append that began after them.
func (c *checker) checkAppendOrder(key *keyHistory, order []*write) {
	var latest *write // the last to begin among the preceding writes
	for _, w := range order {
		writer := c.history[w.transaction]
		if latest == nil || writer.Start > c.history[latest.transaction].Start {
			latest = w
		} else if writer.Outcome == check.Committed && writer.End < c.history[latest.transaction].Start {
			c.report.Addf(RuleReorderedAppend, "key=%d: element=%d of %s follows element=%d of the later %s",
				key.key, w.element, c.describe(w.transaction), latest.element, c.describe(latest.transaction))
		}
	}
}

// addRealTimeEdges orders each acknowledged transaction before all that start after its end. A
// chain of extra nodes, one per end time, keeps the number of edges linear.
func (c *checker) addRealTimeEdges() {
	var byEnd []int
	for index, transaction := range c.history {
		if transaction.Outcome == check.Committed {
			byEnd = append(byEnd, index)
		}
	}
	slices.SortStableFunc(byEnd, func(a, b int) int { return cmp.Compare(c.history[a].End, c.history[b].End) })
	firstNode := c.graph.addNodes(len(byEnd))
	for i, index := range byEnd {
		c.graph.addEdge(index, firstNode+i, realTime, 0)
		if i > 0 {
			c.graph.addEdge(firstNode+i-1, firstNode+i, realTime, 0)
		}
	}
	for index, transaction := range c.history {
		endedCount := sort.Search(len(byEnd), func(i int) bool { return c.history[byEnd[i]].End >= transaction.Start })
		if c.isCommitted[index] && endedCount > 0 {
			c.graph.addEdge(firstNode+endedCount-1, index, realTime, 0)
		}
	}
}
