package keys_test

import (
	"encoding/hex"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"pgregory.net/rapid"

	"spate/internal/kv/keys"
)

func TestShardSpansHoldExactlyTheTuplesOfASpan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		group := keys.NewShardedGroup(20, rapid.SampledFrom([]keys.Sharding{keys.ByIntegerRun, keys.ByHash}).Draw(t, "sharding"), rapid.IntRange(0, 1).Draw(t, "position"))
		base := rapid.SampledFrom([]int64{-3000, keys.FirstSpreadInteger - 1000, 1<<24 - 1000, math.MaxInt64 - 6000}).Draw(t, "base")
		_, position := group.GetSharding()
		newKey := func(offset int64) []byte {
			key := keys.AppendPrefix(nil, 30, group)
			if position == 1 {
				key = keys.AppendBytes(key, []byte("held"))
			}
			return keys.AppendInteger(key, base+offset)
		}
		first := rapid.Int64Range(0, 5999).Draw(t, "first")
		span := keys.Span{Start: newKey(first), End: keys.PrefixEnd(newKey(rapid.Int64Range(first, 6000).Draw(t, "last")))}
		if rapid.Bool().Draw(t, "isOpen") {
			span.End = keys.PrefixEnd(keys.AppendPrefix(nil, 30, group))
		}
		spans, isOrdered := keys.SplitByShard(span)
		previousIndex := 0
		for offset := range int64(6001) {
			key := keys.AppendInteger(newKey(offset), 7)
			isExpected := span.Contains(key)
			keys.SetShard(keys.GetRoute(key))
			index := slices.IndexFunc(spans, func(s keys.Span) bool { return s.Contains(key) })
			if isExpected != (index >= 0) || isExpected && isOrdered && index < previousIndex {
				t.Fatalf("offset %d is in span %d after span %d, expected in a span: %t", offset, index, previousIndex, isExpected)
			}
			previousIndex = max(previousIndex, index)
		}
	})
}

func TestShardsOfStoredKeysDoNotChange(t *testing.T) {
	for sharding, expected := range map[keys.Sharding]string{keys.ByIntegerRun: "80001403", keys.ByHash: "80001484"} {
		route := keys.AppendInteger(keys.AppendGroup(nil, keys.NewShardedGroup(20, sharding, 0)), 1_000_000)
		keys.SetShard(route)
		assert.Equal(t, expected, hex.EncodeToString(route[:keys.GroupLength]))
	}
}
