package lsm

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
)

func makeIndexKey(index keys.IndexID, elements ...int64) []byte {
	key := keys.AppendPrefix(nil, index, 1)
	for _, element := range elements {
		key = keys.AppendInteger(key, element)
	}
	return key
}

func (h *harness) openWholePartition() *Partition {
	return h.open(&Image{Layout: &Descriptor{Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}})
}

// reopenOnPeer returns p on a node whose cache has the tails, and no capacity for the pages.
func (h *harness) reopenOnPeer(p *Partition, switches ...tuning.Switch) (*harness, *Partition) {
	peer := h.newPeer(100 << 10)
	peer.store.ApplySwitches(tuning.NewSwitches(switches...))
	reopened := peer.open(&Image{Layout: p.GetView().getDescriptor()})
	peer.loadTails(reopened)
	return peer, reopened
}

func TestElementRangesExcludeNoStoredKey(t *testing.T) {
	drawKey := rapid.Custom(func(t *rapid.T) []byte {
		key := makeIndexKey(keys.IndexID(rapid.IntRange(1, 3).Draw(t, "index")), rapid.SliceOfN(rapid.Int64(), 0, 5).Draw(t, "elements")...)
		if rapid.Bool().Draw(t, "hasBytes") {
			key = keys.AppendBytes(key, rapid.SliceOfN(rapid.Byte(), 0, 12).Draw(t, "bytes"))
		}
		return key
	})
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t, 1<<20)
		h.store.limits.pageBytes, h.store.limits.inlineBytes = 16, 0
		p, stored := h.openWholePartition(), rapid.SliceOfNDistinct(drawKey, 20, 200, func(key []byte) string { return string(key) }).Draw(t, "keys")
		for _, key := range stored {
			p.Apply(key, makeVersion(Put, 1, makeRow(1, 0)))
		}
		h.flush(1, p)
		require.NotEmpty(t, h.store.cache.find(p.GetView().segments[0].layers[0].tables[0].tail, nil).tail.elementRanges)
		for _, key := range stored {
			require.NotNil(t, h.get(p, &Read{Snapshot: 1}, key))
			for prefix := range listPrefixes(key) {
				entries := h.scan(p, &Read{Snapshot: 1}, keys.Span{Start: prefix, End: keys.PrefixEnd(prefix)}, false, 1000)
				require.True(t, slices.ContainsFunc(entries, func(found entry) bool { return slices.Equal(found.key, key) }))
			}
		}
	})
}

func TestNewIDOfOldCustomerNeedsNoGet(t *testing.T) {
	const customerCount, saleSpacing = 2000, 1 << 40
	countReads := func(switches ...tuning.Switch) int {
		h := newHarness(t, 0)
		h.store.ApplySwitches(tuning.NewSwitches(switches...))
		p := h.openWholePartition()
		for sale := int64(0); sale < 20; sale += 2 {
			for customer := range int64(customerCount) {
				p.Apply(makeIndexKey(1, customer, sale*saleSpacing+customer*7919%customerCount), makeVersion(Put, 1, makeRandomRow(int(customer), 20)))
			}
		}
		h.flush(1, p)
		peer, reopened := h.reopenOnPeer(p)
		for customer := int64(0); customer < customerCount; customer += 50 {
			for _, sale := range []int64{7, 20} {
				key := makeIndexKey(1, customer, sale*saleSpacing+customer)
				require.Nil(t, peer.get(reopened, &Read{Snapshot: 1}, key))
				require.Zero(t, peer.countRows(reopened, keys.Span{Start: key, End: keys.PrefixEnd(key)}))
			}
		}
		return peer.storageReads
	}
	require.Zero(t, countReads())
	require.Positive(t, countReads(tuning.Disable(tuning.ElementRanges)))
}

func TestRunsAreMergedOnceTheirMissesHaveCostAsMuch(t *testing.T) {
	const rowCount = 30_000
	h := newHarness(t, 0)
	p := h.openEmpty(0, rowCount)
	for step := 1; step <= 3; step++ {
		for number := 0; number < rowCount; number += step {
			p.Apply(makeKey(1, number), makeVersion(Put, hlc.Timestamp(step), makeRandomRow(number+step, 30)))
		}
		h.flush(0, p)
	}
	scanRandomly := func(peer *harness, p *Partition, scanCount int) {
		for index := range scanCount {
			start := index * 7919 % (rowCount - 10)
			require.Equal(t, 10, peer.countRows(p, makeSpan(1, start, start+10)))
		}
	}
	peer, reopened := h.reopenOnPeer(p)
	scanRandomly(peer, reopened, 5)
	require.False(t, peer.compact(0, reopened), "the merge costs more than the misses so far")
	scanRandomly(peer, reopened, 300)
	require.True(t, peer.compact(0, reopened))
	require.Len(t, reopened.GetView().segments[0].layers, 1)
	scanRandomly(peer, reopened, 300)
	require.False(t, peer.compact(0, reopened))

	peer, reopened = h.reopenOnPeer(p, tuning.Disable(tuning.MissCompactions))
	scanRandomly(peer, reopened, 300)
	require.False(t, peer.compact(0, reopened))
}
