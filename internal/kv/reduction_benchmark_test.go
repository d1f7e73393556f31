package kv_test

import (
	"testing"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// BenchmarkScannedRow measures what the owner of a row does with it in a scan.
func BenchmarkScannedRow(b *testing.B) {
	key := keys.AppendInteger(keys.AppendInteger(keys.AppendPrefix(nil, 100, 100), 7), 1234)
	value := row.AppendInteger(row.AppendBytes(row.AppendInteger(nil, 3, 1), 4, []byte("held")), 5, 1_000_000_007)
	b.Run("Reduce", func(b *testing.B) {
		reducer := kv.Reducer{Reduction: &kv.Reduction{KeyElements: 1, Fields: []kv.ReducedField{{Column: 3, Role: kv.Count}, {Column: 5, Role: kv.Sum}}}}
		for b.Loop() {
			reducer.Add(key, value)
		}
	})
	b.Run("Match", func(b *testing.B) {
		conditions := []row.Condition{{Operand: row.Field{Column: 5, Kind: row.Integer, Integer: 5}, Accepted: row.Less}}
		for b.Loop() {
			row.Matches(value, conditions)
		}
	})
}
