package locktable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

func TestEntriesSurviveResizeAndMove(t *testing.T) {
	const keyCount = 5000
	encodeKey := func(number int64) []byte {
		return keys.AppendInteger(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), number)
	}
	var latched ShardSet
	table, shards, owner := New(func(added ShardSet) { latched |= added }), [2]Shard{NewShard(0), NewShard(5)}, &Owner{}
	for number := range int64(keyCount) {
		shards[0].Grant(owner, nil, encodeKey(number), Request{Mode: Exclusive}).PushWrite(Write{Columns: row.AllColumns})
	}
	table.Prepare(owner, Preparation{Proposal: 1, Rank: 1})
	findShard := func(key []byte) *Shard { return &shards[key[len(key)-1]%2] }
	shards[0].MoveEntries(findShard)
	for number := range int64(keyCount) {
		key := encodeKey(number)
		require.Equal(t, key, findShard(key).Find(key).GetKey())
		writer, _ := findShard(key).FindPreparedWriter(&Read{Span: keys.Span{Start: key, End: keys.Next(key)}, Columns: row.AllColumns}, 0, hlc.Max)
		require.Same(t, owner, writer)
	}
	require.Nil(t, shards[0].Find(encodeKey(keyCount)))

	table.End(owner)
	require.Equal(t, shards[0].GetShardSet()|shards[1].GetShardSet(), latched)
	for index := range shards {
		require.Zero(t, shards[index].entryCount)
		require.False(t, shards[index].hasPreparedWrites())
		require.LessOrEqual(t, len(shards[index].buckets), maxSparseBucketCount)
	}
}

// A large statement fills a shard and empties it, again and again.
func BenchmarkLockManyKeys(b *testing.B) {
	lockedKeys := make([][]byte, 30_000)
	for index := range lockedKeys {
		lockedKeys[index] = keys.AppendInteger(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), int64(index))
	}
	table, shard := New(func(ShardSet) {}), NewShard(0)
	for b.Loop() {
		owner := &Owner{}
		for _, key := range lockedKeys {
			shard.Grant(owner, shard.Find(key), key, Request{Mode: Exclusive})
		}
		table.End(owner)
	}
}

// Each transaction prepares four writes, and ends after 200 later ones have prepared.
func BenchmarkPrepareAmongMany(b *testing.B) {
	table, shard := New(func(ShardSet) {}), NewShard(0)
	var owners [200]Owner
	for number := uint64(1); b.Loop(); number++ {
		owner := &owners[number%uint64(len(owners))]
		table.End(owner)
		*owner = Owner{}
		for index := range keys.IndexID(4) {
			key := keys.AppendInteger(keys.AppendPrefix(make([]byte, 0, 24), keys.FirstUserID+index, keys.FirstUserID), int64(number*7919%100_003))
			shard.Grant(owner, nil, key, Request{Mode: Exclusive}).PushWrite(Write{Columns: row.AllColumns})
		}
		table.Prepare(owner, Preparation{Proposal: number, Rank: number})
	}
}
