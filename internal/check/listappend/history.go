// Package listappend checks that a history of list-append transactions is serializable and respects real time.
//
// Each key holds a list, and a transaction appends unique elements to lists and reads whole lists.
// A read therefore reveals the order of all earlier writes to its key, from which the checker
// derives the dependencies between transactions. The method is that of Elle (Kingsbury and Alvaro).
// It reports only real anomalies, and finds more of them the more of the appends are read: end a
// history with a read of every key.
package listappend

import (
	"fmt"

	"spate/internal/check"
)

// The rules. The names in parentheses are Adya's.
const (
	// RuleAbortedRead (G1a): a read returned an element of a transaction that did not commit.
	RuleAbortedRead check.Rule = "aborted_read"
	// RuleIntermediateRead (G1b): a read returned some of a transaction's appends to a key, not all.
	RuleIntermediateRead check.Rule = "intermediate_read"
	// RuleUnwrittenElement: a read returned an element that nobody appended to that key.
	RuleUnwrittenElement check.Rule = "unwritten_element"
	// RuleDuplicateAppend: a list has an element twice.
	RuleDuplicateAppend check.Rule = "duplicate_append"
	// RuleLostAppend: a read lacks an element that was acknowledged before the read's transaction began.
	RuleLostAppend check.Rule = "lost_append"
	// RuleStaleRead: the same for an element that another read returned.
	RuleStaleRead check.Rule = "stale_read"
	// RulePartialCommit: a read lacks an element of a transaction whose commit an earlier read had revealed.
	RulePartialCommit check.Rule = "partial_commit"
	// RuleFutureRead: a read returned an element of a transaction that began after the read ended.
	RuleFutureRead check.Rule = "future_read"
	// RuleReorderedAppend: an element precedes one that was acknowledged before its own transaction began.
	RuleReorderedAppend check.Rule = "reordered_append"
	// RuleIncompatibleOrder: of two reads of one key, neither is a prefix of the other.
	RuleIncompatibleOrder check.Rule = "incompatible_order"
	// RuleInternal: a transaction's operations did not take effect in their order.
	RuleInternal check.Rule = "internal_inconsistency"
	// RuleDependencyCycle (G0, G1c, G2): no serial order explains the reads.
	RuleDependencyCycle check.Rule = "dependency_cycle"
	// RuleRealTimeCycle: every serial order that explains the reads contradicts real time.
	RuleRealTimeCycle check.Rule = "real_time_cycle"
)

// Operation appends Element to the list at Key, or reads that list.
type Operation struct {
	Key      int64 `json:"key"`
	IsAppend bool  `json:"append,omitempty"`
	// Element must be unique among the appends to Key, over all transactions.
	Element int64 `json:"element,omitempty"`
	// List is the result of a read. It is ignored unless the transaction's outcome is Committed.
	List []int64 `json:"list,omitempty"`
}

// Append returns an append operation.
func Append(key, element int64) Operation {
	return Operation{Key: key, IsAppend: true, Element: element}
}

// Read returns a read operation that returned list.
func Read(key int64, list ...int64) Operation { return Operation{Key: key, List: list} }

// Transaction is one transaction as its client saw it.
type Transaction struct {
	// Start precedes the first request and End follows the last reply, on one clock of any unit.
	Start      int64         `json:"start"`
	End        int64         `json:"end"`
	Outcome    check.Outcome `json:"outcome"`
	Operations []Operation   `json:"operations"`
}

func (o Operation) String() string {
	if o.IsAppend {
		return fmt.Sprintf("append(%d, %d)", o.Key, o.Element)
	}
	return fmt.Sprintf("read(%d)=%s", o.Key, formatList(o.List))
}

func formatList(list []int64) string {
	const maxLength = 8
	if len(list) > maxLength {
		return fmt.Sprintf("[%d elements]+%v", len(list)-maxLength, list[len(list)-maxLength:])
	}
	return fmt.Sprint(list)
}
