package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

func TestDropTimesSurviveMergesAboveHorizon(t *testing.T) {
	var entries []kv.Entry
	for _, index := range []uint64{100, 101, 102, 104, 105} {
		entries = append(entries, kv.Entry{Key: EncodeKey(DroppedIndexBase + index), Value: []byte{}})
	}
	merged, writes := MergeDroppedEntries(entries)
	require.Len(t, merged, 2)
	require.Len(t, writes, 5)
	state := NewState()
	require.NoError(t, state.LoadEntries(merged, 10))
	for offset := range uint64(3) {
		state.ApplyChanges([]*wire.CatalogChange{{Entry: DroppedIndexBase + 106 + offset}}, 20+10*offset)
	}
	state.MergeDrops(25)
	assert.Len(t, state.Dropped, 4)
	for index, expected := range map[keys.IndexID]hlc.Timestamp{99: hlc.Max, 100: 10, 102: 10, 103: hlc.Max, 104: 20, 106: 20, 107: 30, 108: 40, 109: hlc.Max} {
		assert.Equal(t, expected, state.Dropped.GetDropTime(index), "index %d", index)
	}
}

func TestForgottenChangesStillFailEarlierStamps(t *testing.T) {
	state := NewState()
	require.NoError(t, state.LoadEntries(nil, 0))
	for id := range uint64(2 * minForgottenCount) {
		state.ApplyChanges([]*wire.CatalogChange{{Entry: id, IsDeleted: true}}, id+1)
	}
	state.ForgetChanges(2*minForgottenCount - 1)
	assert.Len(t, state.changedAt, 1)
	assert.True(t, state.HasChangedSince(5, 5))
	assert.False(t, state.HasChangedSince(5, 2*minForgottenCount-1))
	assert.True(t, state.HasChangedSince(2*minForgottenCount-1, 2*minForgottenCount-1))
}

func TestMergedChangeIsAdditiveOnlyIfAllAre(t *testing.T) {
	var use Use
	use.AddChange(&wire.CatalogChange{Entry: 7, Data: []byte("first")}, 1)
	use.AddChange(&wire.CatalogChange{Entry: 7, Data: []byte("second"), IsAdditive: true, IsAnnotation: true}, 1)
	use.AddChange(&wire.CatalogChange{Entry: 7, Data: []byte("third"), IsAdditive: true}, 2)
	assert.Len(t, use.Changes, 2)
	assert.Equal(t, []*wire.CatalogChange{{Entry: 7, Data: []byte("third")}}, use.ListNetChanges())
	use.RollBackTo(2, false)
	assert.Equal(t, []*wire.CatalogChange{{Entry: 7, Data: []byte("second")}}, use.ListNetChanges())
}
