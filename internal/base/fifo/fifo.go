// Package fifo provides a first-in, first-out queue.
package fifo

// Queue is a ring buffer that grows. The zero value is empty.
type Queue[T any] struct {
	items       []T
	head, count int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.count }

// Push adds item at the end.
func (q *Queue[T]) Push(item T) {
	if q.count == len(q.items) {
		grown := make([]T, max(4, 2*q.count))
		copy(grown[copy(grown, q.items[q.head:]):], q.items[:q.head])
		q.items, q.head = grown, 0
	}
	q.items[(q.head+q.count)&(len(q.items)-1)] = item
	q.count++
}

// Peek returns the first item, which must exist.
func (q *Queue[T]) Peek() T { return q.items[q.head] }

// Pop removes and returns the first item, which must exist.
func (q *Queue[T]) Pop() (item T) {
	item, q.items[q.head] = q.items[q.head], item
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.count--
	return item
}
