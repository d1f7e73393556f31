package lsm

import (
	"math/rand/v2"
	"testing"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// BenchmarkSortWriteBuffer sorts one buffer of an index build.
func BenchmarkSortWriteBuffer(b *testing.B) {
	var set WriteSet
	for number := range int64(300_000) {
		set.Apply(keys.AppendInteger(keys.AppendInteger(keys.AppendPrefix(nil, 100, 100), rand.Int64N(1e9)), number), []byte{}, row.AllColumns, 1)
	}
	var block []byte
	for b.Loop() {
		for key := range set.active.listSorted {
			block = append(block[:0], key...)
		}
	}
}
