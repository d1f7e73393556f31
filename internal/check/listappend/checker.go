package listappend

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"spate/internal/check"
)

// write is one append.
type write struct {
	transaction int
	// previous is the same transaction's preceding append to the key, and isLast is set if none follows.
	previous *write
	isLast   bool
	element  int64
	position int // in the key's longest read, or -1
}

// read is a read by a committed transaction.
type read struct {
	transaction int
	list        []int64
}

type keyHistory struct {
	key       int64
	writes    []*write
	byElement map[int64]*write
	reads     []read
}

type checker struct {
	history []Transaction
	report  *check.Report
	graph   *graph
	// isCommitted is set for acknowledged transactions, and for unknown ones that a read revealed.
	isCommitted []bool
}

// Level is the consistency level that a history must have.
type Level int

const (
	// FreshReads is serializability in which a transaction reflects every commit that a client knew of before it began.
	FreshReads Level = iota
	// Strict is strict serializability. It adds RuleRealTimeCycle.
	Strict
)

// Check returns the verdict on history. Messages name a transaction by its index, as T12. The
// result is deterministic. Check returns an error if an element is appended to a key twice.
func Check(history []Transaction, level Level) (*check.Report, error) {
	c := &checker{history: history, report: &check.Report{}, graph: newGraph(len(history)), isCommitted: make([]bool, len(history))}
	keys, err := c.indexByKey()
	if err != nil {
		return nil, err
	}
	for index := range history {
		if history[index].Outcome == check.Committed {
			c.isCommitted[index] = true
			c.checkInternal(index)
			c.report.Count("committed", 1)
		}
	}
	// Every key is resolved first, because one key can reveal a commit that matters for another.
	versionOrders := make([][]*write, len(keys))
	for i, key := range keys {
		versionOrders[i] = c.resolveVersionOrder(key)
	}
	firstReaders := c.findFirstReaders(keys, versionOrders)
	c.checkFutureReads(firstReaders)
	for i, key := range keys {
		c.checkPartialCommits(key, firstReaders)
		c.checkAppendOrder(key, versionOrders[i])
		c.checkLostAppends(key)
		c.checkStaleReads(key, versionOrders[i])
		c.addDependencies(key, versionOrders[i])
		c.report.Count("reads", len(key.reads))
		c.report.Count("appends_read", len(versionOrders[i]))
	}
	c.report.Count("transactions", len(history))
	hasDependencyCycle := c.reportCycles(RuleDependencyCycle)
	if level == Strict && !hasDependencyCycle {
		c.addRealTimeEdges()
		c.reportCycles(RuleRealTimeCycle)
	}
	return c.report, nil
}

func (c *checker) describe(index int) string {
	t := c.history[index]
	return fmt.Sprintf("T%d{%s %d..%d %v}", index, t.Outcome, t.Start, t.End, t.Operations)
}

func (c *checker) indexByKey() ([]*keyHistory, error) {
	keys := map[int64]*keyHistory{}
	for index, transaction := range c.history {
		for _, operation := range transaction.Operations {
			key := keys[operation.Key]
			if key == nil {
				key = &keyHistory{key: operation.Key, byElement: map[int64]*write{}}
				keys[operation.Key] = key
			}
			if !operation.IsAppend {
				if transaction.Outcome == check.Committed {
					key.reads = append(key.reads, read{index, operation.List})
				}
				continue
			}
			if key.byElement[operation.Element] != nil {
				return nil, fmt.Errorf("invalid history: element=%d is appended to key=%d twice", operation.Element, operation.Key)
			}
			w := &write{transaction: index, isLast: true, element: operation.Element, position: -1}
			if n := len(key.writes); n > 0 && key.writes[n-1].transaction == index {
				w.previous = key.writes[n-1]
				w.previous.isLast = false
			}
			key.writes, key.byElement[operation.Element] = append(key.writes, w), w
		}
	}
	return slices.SortedFunc(maps.Values(keys), func(a, b *keyHistory) int { return cmp.Compare(a.key, b.key) }), nil
}

// checkInternal checks that each read reflects exactly the transaction's own earlier operations.
func (c *checker) checkInternal(index int) {
	operations := c.history[index].Operations
	for i, operation := range operations {
		if operation.IsAppend {
			continue
		}
		var expected []int64 // the whole list if the key was read before, otherwise its suffix
		isWholeList, readsOwnFuture := false, false
		for j, other := range operations {
			switch {
			case other.Key != operation.Key:
			case j >= i:
				readsOwnFuture = readsOwnFuture || other.IsAppend && slices.Contains(operation.List, other.Element)
			case other.IsAppend:
				expected = append(expected, other.Element)
			default:
				expected, isWholeList = slices.Clone(other.List), true
			}
		}
		actual := operation.List
		if !isWholeList {
			actual = actual[max(0, len(actual)-len(expected)):]
		}
		if readsOwnFuture || !slices.Equal(actual, expected) {
			c.report.Addf(RuleInternal, "operation %d of %s contradicts the transaction's other operations", i, c.describe(index))
		}
	}
}

// resolveVersionOrder returns the valid writes of the key's longest read, in order, and drops the
// reads that disagree with it.
func (c *checker) resolveVersionOrder(key *keyHistory) []*write {
	if len(key.reads) == 0 {
		return nil
	}
	longest := slices.MaxFunc(key.reads, func(a, b read) int { return cmp.Compare(len(a.list), len(b.list)) })
	key.reads = slices.DeleteFunc(key.reads, func(r read) bool {
		if slices.Equal(r.list, longest.list[:len(r.list)]) {
			return false
		}
		c.report.Addf(RuleIncompatibleOrder, "key=%d: T%d read %v and T%d read %v", key.key, r.transaction, r.list, longest.transaction, longest.list)
		for _, element := range r.list {
			c.findCommittedWrite(key, r, element)
		}
		return true
	})

	var order []*write
	for position, element := range longest.list {
		w := c.findCommittedWrite(key, longest, element)
		if w == nil {
			continue
		}
		if w.position >= 0 {
			c.report.Addf(RuleDuplicateAppend, "key=%d: T%d read element=%d twice in %v", key.key, longest.transaction, element, longest.list)
			continue
		}
		if w.previous != nil && w.previous.position < 0 {
			c.report.Addf(RuleInternal, "key=%d: T%d read element=%d without the preceding append of %s", key.key, longest.transaction, element, c.describe(w.transaction))
		}
		w.position, c.isCommitted[w.transaction] = position, true
		order = append(order, w)
	}
	for _, r := range key.reads {
		if len(r.list) == 0 {
			continue
		}
		if w := key.byElement[r.list[len(r.list)-1]]; w != nil && !w.isLast && w.transaction != r.transaction {
			c.report.Addf(RuleIntermediateRead, "key=%d: T%d read up to element=%d, inside %s", key.key, r.transaction, w.element, c.describe(w.transaction))
		}
	}
	return order
}

// findCommittedWrite returns the append of an element that r returned. If r must not have returned
// the element, it reports that and returns nil.
func (c *checker) findCommittedWrite(key *keyHistory, r read, element int64) *write {
	w := key.byElement[element]
	switch {
	case w == nil:
		c.report.Addf(RuleUnwrittenElement, "key=%d: T%d read element=%d, which nobody appended", key.key, r.transaction, element)
	case !c.history[w.transaction].Outcome.MayCommit():
		c.report.Addf(RuleAbortedRead, "key=%d: T%d read element=%d of %s", key.key, r.transaction, element, c.describe(w.transaction))
	default:
		return w
	}
	return nil
}

// findNextVersion returns the index of the first write in order that r did not return.
func findNextVersion(order []*write, r read) int {
	return sort.Search(len(order), func(i int) bool { return order[i].position >= len(r.list) })
}

// addDependencies adds the edges that one key implies.
func (c *checker) addDependencies(key *keyHistory, order []*write) {
	// Committed appends that no read returned follow all that were read, in an unknown order.
	var unread []*write
	for _, w := range key.writes {
		if w.position < 0 && c.isCommitted[w.transaction] {
			unread = append(unread, w)
		}
	}
	addEdgesToVersion := func(from, next int, kind edgeKind) {
		successors := unread
		if next < len(order) {
			successors = order[next : next+1]
		}
		for _, w := range successors {
			c.graph.addEdge(from, w.transaction, kind, key.key)
		}
	}
	for i, w := range order {
		addEdgesToVersion(w.transaction, i+1, writeWrite)
	}
	for _, r := range key.reads {
		next := findNextVersion(order, r)
		if next > 0 {
			c.graph.addEdge(order[next-1].transaction, r.transaction, writeRead, key.key)
		}
		addEdgesToVersion(r.transaction, next, readWrite)
	}
}

// reportCycles reports one cycle per strongly connected component, and returns whether there was any.
func (c *checker) reportCycles(rule check.Rule) bool {
	cycles := c.graph.findCycles()
	for _, cycle := range cycles {
		text := ""
		for _, e := range cycle {
			if int(e.from) < len(c.history) {
				text += fmt.Sprintf("%s -%v-> ", c.describe(int(e.from)), e)
			}
		}
		c.report.Addf(rule, "%sT%d", text, cycle[0].from)
	}
	return len(cycles) > 0
}
