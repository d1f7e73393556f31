// Package collect holds the operations on slices and maps that the standard library lacks.
package collect

import "slices"

// Map returns the result of convert for each of items.
func Map[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

// Filter returns a new slice, or nil if no item is kept.
func Filter[S ~[]T, T any](items S, isKept func(T) bool) S {
	kept, _ := Partition(items, isKept)
	return kept
}

// Partition keeps the order of items.
func Partition[S ~[]T, T any](items S, matches func(T) bool) (matching, others S) {
	for _, item := range items {
		if matches(item) {
			matching = append(matching, item)
		} else {
			others = append(others, item)
		}
	}
	return matching, others
}

// All reports whether every item matches.
func All[T any](items []T, matches func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !matches(item) })
}

// AppendMissing appends those of added that items lacks.
func AppendMissing[T comparable](items []T, added ...T) []T {
	for _, item := range added {
		if !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	return items
}

// SetEntry stores value under key, after creating the map if it is nil.
func SetEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = map[K]V{}
	}
	(*entries)[key] = value
}
