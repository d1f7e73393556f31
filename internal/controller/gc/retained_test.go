package gc

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// historyFixture is a cluster whose only checkpoint replaces all its files in each version.
type historyFixture struct {
	*Collector
	t          *testing.T
	store      *memstore.Store
	state      *cluster.State
	isSpaceLow bool
}

func newHistoryFixture(t *testing.T) *historyFixture {
	f := &historyFixture{t: t, store: memstore.New(memstore.Options{}), state: &cluster.State{NextNodeId: 1}}
	getView := func() *cluster.View { return &cluster.View{State: f.state} }
	f.Collector = New(Config{
		Store: f.store, GetView: getView, IsSpaceLow: func() bool { return f.isSpaceLow }, Logger: slog.New(slog.DiscardHandler),
		History: history.Config{Period: history.DefaultPeriod, BaseLogBytes: 1, RefreshView: func(context.Context) (*cluster.View, error) { return getView(), nil }},
	})
	return f
}

// collectNewVersion returns the number of listings that the cycle took.
func (f *historyFixture) collectNewVersion(fileCount, fileBytes int) int64 {
	node, checkpoint := f.state.NextNodeId, &nodestate.Checkpoint{}
	for sequence := range uint64(fileCount) {
		checkpoint.PendingFiles = append(checkpoint.PendingFiles, &nodestate.File{Node: node, Sequence: sequence})
		_, err := f.store.Put(f.t.Context(), layout.FileName(node, sequence), make([]byte, fileBytes), objstore.Condition{})
		require.NoError(f.t, err)
	}
	require.NoError(f.t, nodestate.WriteCheckpoint(f.t.Context(), f.store, node, 1, checkpoint))
	f.state = &cluster.State{Version: node, NextNodeId: node + 1, Nodes: []*cluster.Node{
		{Id: node, State: cluster.NodeState_RECOVERED, Checkpoint: &cluster.CheckpointReference{Sequence: 1, Timestamp: node}},
	}}
	previousCount := f.store.GetStats().Requests[objstore.OpList]
	require.NoError(f.t, f.Collect(f.t.Context(), false))
	return f.store.GetStats().Requests[objstore.OpList] - previousCount
}

func TestLongHistoryIsNotListedForFewChanges(t *testing.T) {
	f, prefixCount := newHistoryFixture(t), int64(len(layout.File.ListPrefixes()))
	f.collectNewVersion(2*freeListedCount, 1)
	require.Greater(t, f.collectNewVersion(1, 1), prefixCount)
	require.Greater(t, f.getHistoryStatus().ObjectCount, int64(2*freeListedCount))
	require.Less(t, f.collectNewVersion(1, 1), 2*prefixCount, "only the bodies are listed")
}

func TestLowSpaceDiscardsOldestHistoryFirst(t *testing.T) {
	const versionCount = 8
	f := newHistoryFixture(t)
	for range versionCount {
		f.collectNewVersion(1, minShortenedBytes/4)
	}
	require.True(t, exists(t, f.store, layout.FileName(1, 0)))
	f.isSpaceLow = true
	for range versionCount {
		require.NoError(t, f.Collect(t.Context(), false))
	}
	require.False(t, exists(t, f.store, layout.FileName(1, 0)))
	require.True(t, exists(t, f.store, layout.FileName(versionCount-1, 0)))
	require.Less(t, f.getHistoryStatus().ByteCount, int64(minShortenedBytes))
}

func TestCollectorReportsNoSizeBeforeFirstListing(t *testing.T) {
	f := newHistoryFixture(t)
	var reported HistoryStatus
	f.config.ReportHistory = func(status HistoryStatus) { reported = status }
	_, err := f.updateHistory(t.Context())
	require.NoError(t, err)
	require.NotZero(t, reported.Start)
	require.Zero(t, reported.ObjectCount, "the count of the objects that this collector wrote is not the total")
	f.collectNewVersion(1, 1)
	require.Positive(t, reported.ObjectCount)
}
