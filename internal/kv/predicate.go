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
}

// MatchesKey reports whether key satisfies every condition.
func MatchesKey(key []byte, conditions []KeyCondition) bool {
	for index := range conditions {
		condition, tuple := &conditions[index], key[keys.PrefixLength:]
		for range min(condition.Element, len(tuple)) {
			tuple = tuple[keys.GetElementLength(tuple):]
		}
		element := tuple[:keys.GetElementLength(tuple)]
		if condition.Accepted&(row.Less<<(1+bytes.Compare(element, condition.Operand))) == 0 {
			return false
		}
	}
	return true
}
