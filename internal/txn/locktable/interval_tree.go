package locktable

import (
	"bytes"
	"math/bits"

	"spate/internal/kv/keys"
)

// intervalTree finds the spans that overlap another in logarithmic time. It is a treap in the order of their starts.
type intervalTree[T any] struct {
	root         *intervalNode[T]
	lastPriority uint64
}

// intervalNode is embedded in its value. span must not change while the node is in a tree.
type intervalNode[T any] struct {
	span        keys.Span
	value       T
	left, right *intervalNode[T]
	// maxEnd is the highest span.End of the subtree.
	maxEnd []byte
	// priority is unique, and not above that of the parent. It also orders equal starts, by its lower half first.
	priority uint64
}

func (t *intervalTree[T]) isEmpty() bool { return t.root == nil }

func (t *intervalTree[T]) insert(node *intervalNode[T], span keys.Span, value T) {
	// Knuth's linear congruential generator has the full period, and keeps a simulation repeatable.
	t.lastPriority = t.lastPriority*6364136223846793005 + 1442695040888963407
	*node = intervalNode[T]{span: span, value: value, maxEnd: span.End, priority: t.lastPriority}
	t.root = t.root.insert(node)
}

func (t *intervalTree[T]) remove(node *intervalNode[T]) { t.root = t.root.remove(node) }

// visitOverlaps calls visit for each value that overlaps span, or contains span.Start if span.End is nil. It returns false if visit does.
func (t *intervalTree[T]) visitOverlaps(span keys.Span, visit func(T) bool) bool {
	return t.root.visitOverlaps(&span, visit)
}

func (n *intervalNode[T]) visitOverlaps(span *keys.Span, visit func(T) bool) bool {
	for ; n != nil && bytes.Compare(span.Start, n.maxEnd) < 0; n = n.right {
		switch {
		case !n.left.visitOverlaps(span, visit):
			return false
		case n.startsAfter(span):
			return true
		case bytes.Compare(span.Start, n.span.End) < 0 && !visit(n.value):
			return false
		}
	}
	return true
}

func (n *intervalNode[T]) startsAfter(span *keys.Span) bool {
	if span.End == nil {
		return bytes.Compare(n.span.Start, span.Start) > 0
	}
	return bytes.Compare(n.span.Start, span.End) >= 0
}

func (n *intervalNode[T]) isBefore(other *intervalNode[T]) bool {
	order := bytes.Compare(n.span.Start, other.span.Start)
	return order < 0 || order == 0 && bits.RotateLeft64(n.priority, 32) < bits.RotateLeft64(other.priority, 32)
}

// The remaining methods accept a nil receiver where it stands for a subtree, and return the new root.

func (n *intervalNode[T]) updateMaxEnd() *intervalNode[T] {
	n.maxEnd = n.span.End
	for _, child := range [...]*intervalNode[T]{n.left, n.right} {
		if child != nil && bytes.Compare(child.maxEnd, n.maxEnd) > 0 {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}

func (n *intervalNode[T]) insert(added *intervalNode[T]) *intervalNode[T] {
	switch {
	case n == nil || added.priority > n.priority:
		added.left, added.right = n.split(added)
		return added.updateMaxEnd()
	case added.isBefore(n):
		n.left = n.left.insert(added)
	default:
		n.right = n.right.insert(added)
	}
	return n.updateMaxEnd()
}

func (n *intervalNode[T]) split(pivot *intervalNode[T]) (before, after *intervalNode[T]) {
	if n == nil {
		return nil, nil
	}
	if n.isBefore(pivot) {
		n.right, after = n.right.split(pivot)
		return n.updateMaxEnd(), after
	}
	before, n.left = n.left.split(pivot)
	return before, n.updateMaxEnd()
}

func (n *intervalNode[T]) remove(removed *intervalNode[T]) *intervalNode[T] {
	switch {
	case n == removed:
		return n.left.join(n.right)
	case removed.isBefore(n):
		n.left = n.left.remove(removed)
	default:
		n.right = n.right.remove(removed)
	}
	return n.updateMaxEnd()
}

func (n *intervalNode[T]) join(after *intervalNode[T]) *intervalNode[T] {
	switch {
	case n == nil:
		return after
	case after == nil:
		return n
	case n.priority > after.priority:
		n.right = n.right.join(after)
		return n.updateMaxEnd()
	}
	after.left = n.join(after.left)
	return after.updateMaxEnd()
}
