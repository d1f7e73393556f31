package kv

import (
	"bytes"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// KeyCondition compares the encoded element at index Element of a key's tuple with Operand, bytewise.
type KeyCondition struct {
	Element  int
	Operand  []byte
	Accepted row.Ordering
	// With IsList, Operand is a result of row.EncodeSortedList, and the comparison is row.SearchSortedList.
	IsList bool
}

// MatchesKey reports whether key satisfies every condition.
func MatchesKey(key []byte, conditions []KeyCondition) bool {
	for index := range conditions {
		if condition := &conditions[index]; condition.Accepted&condition.compareKey(key) == 0 {
			return false
		}
	}
	return true
}

func (c *KeyCondition) compareKey(key []byte) row.Ordering {
	if c.Element == sampleElement && len(c.Operand) == sampleOperandBytes {
		return compareWithSample(key, c.Operand)
	}
	element := getElement(key, c.Element)
	if c.IsList {
		return row.SearchSortedList(c.Operand, func(item []byte) int { return bytes.Compare(element, item) })
	}
	return row.Less << (1 + bytes.Compare(element, c.Operand))
}

// getElement returns the encoded element at index of the tuple of key.
func getElement(key []byte, index int) []byte {
	tuple := key[keys.PrefixLength:]
	for range min(index, len(tuple)) {
		tuple = tuple[keys.GetElementLength(tuple):]
	}
	return tuple[:keys.GetElementLength(tuple)]
}

// OrderBound is a position in the order of a query. It has a term for each leading sort key that an index stores.
type OrderBound []OrderTerm

// OrderTerm compares one sort key in the entries of Index: with Key if that has an Operand, and otherwise with Field. The accepted
// results exclude an entry from preceding the bound.
type OrderTerm struct {
	Index keys.IndexID
	Key   KeyCondition
	Field row.Condition
}

// MayPrecede returns false only if the entry does not precede b. value is nil if it is unknown.
func (b OrderBound) MayPrecede(key, value []byte) bool {
	for index := range b {
		var result row.Ordering
		switch term := &b[index]; {
		case term.Index != keys.GetIndex(key):
			continue
		case len(term.Key.Operand) > 0:
			result = term.Key.compareKey(key)
		case value != nil:
			result = term.Field.CompareRow(value)
		}
		if (b[index].Key.Accepted|b[index].Field.Accepted)&result != 0 {
			return false
		} else if result != row.Equal {
			return true
		}
	}
	return true
}
