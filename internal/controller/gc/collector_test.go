package gc

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func newCollector(store objstore.Store, state *cluster.State) *Collector {
	return New(Config{Store: store, GetView: func() *cluster.View { return &cluster.View{State: state} }, RecordCollected: func(context.Context, map[uint64]uint64) error { return nil }})
}

func exists(t *testing.T, store objstore.Store, name string) bool {
	_, err := store.Head(t.Context(), name)
	return err == nil
}

func TestFilesAreKeptUnlessEveryNodeWasRead(t *testing.T) {
	store := memstore.New(memstore.Options{})
	referenced, garbage, ofLaterNode := layout.FileName(1, 1), layout.FileName(1, 2), layout.FileName(3, 1)
	for _, name := range []string{referenced, garbage, ofLaterNode} {
		_, err := store.Put(t.Context(), name, nil, objstore.Condition{})
		require.NoError(t, err)
	}
	collector := newCollector(store, &cluster.State{Version: 1, NextNodeId: 3, Nodes: []*cluster.Node{
		{Id: 2, State: cluster.NodeState_RECOVERED, Checkpoint: &cluster.CheckpointReference{Sequence: 7}},
	}})
	for range 2 {
		require.Error(t, collector.Collect(t.Context(), false), "the checkpoint of node 2 is absent")
	}
	require.True(t, exists(t, store, garbage))

	release := &nodestate.Release{Files: []*nodestate.File{{Node: 1, Sequence: 1}}}
	require.NoError(t, nodestate.WriteCheckpoint(t.Context(), store, 2, 7, &nodestate.Checkpoint{Releases: []*nodestate.Release{release}}))
	for range 2 {
		require.NoError(t, collector.Collect(t.Context(), false))
	}
	require.False(t, exists(t, store, garbage))
	require.True(t, exists(t, store, referenced))
	require.True(t, exists(t, store, ofLaterNode))
}

// protectingStore deletes every name but one, like a bucket with a legal hold.
type protectingStore struct {
	objstore.Store
	protectedName string
}

func (s protectingStore) Delete(ctx context.Context, names []string) error {
	others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == s.protectedName })
	if err := s.Store.Delete(ctx, others); err != nil || len(others) == len(names) {
		return err
	}
	return objstore.ErrRejected
}

func TestUndeletableFileDoesNotStopCollection(t *testing.T) {
	store := protectingStore{memstore.New(memstore.Options{}), layout.FileName(1, 1)}
	collector := newCollector(store, &cluster.State{Version: 1, NextNodeId: 2})
	for sequence := uint64(1); sequence <= 3; sequence++ {
		_, err := store.Put(t.Context(), layout.FileName(1, sequence), nil, objstore.Condition{})
		require.NoError(t, err)
		_ = collector.Collect(t.Context(), true)
		require.ErrorIs(t, collector.Collect(t.Context(), true), objstore.ErrRejected)
		require.Equal(t, sequence == 1, exists(t, store, layout.FileName(1, sequence)))
	}
}

func TestEndedLogLeavesOnlySealsThatStillFenceItsWriter(t *testing.T) {
	store := memstore.New(memstore.Options{})
	clock := hlc.NewClock(time.Now)
	log := wal.NewLog(store, 1, clock, 0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = log.Run(ctx) }()
	large := &nodestate.Record{Result: make([]byte, 1<<20)}
	_, _ = rand.Read(large.Result)
	log.Append(large)
	for range 2*wal.RingSize - 1 {
		require.NoError(t, log.Wait(ctx, wal.Barrier{Stamp: clock.Now()}))
	}
	end, err := wal.Seal(ctx, store, 1, 0)
	require.NoError(t, err)
	for sequence := range end / wal.SlotsPerSegment {
		require.Eventually(t, func() bool {
			return slices.ContainsFunc(wal.ListObjectNames(1, sequence), func(name string) bool { return exists(t, store, name) })
		}, time.Minute, time.Millisecond)
	}
	_, err = wal.SealLegacy(ctx, store, 2, 0)
	require.NoError(t, err)

	node := &cluster.Node{Id: 1, HasRing: true, State: cluster.NodeState_RECOVERED, CollectedSlot: end / 2, TruncatedSlot: end, EndSlot: end}
	require.NoError(t, newCollector(store, &cluster.State{Version: 1, NextNodeId: 3, Nodes: []*cluster.Node{node}}).Collect(ctx, false))
	require.NoError(t, newCollector(store, &cluster.State{Version: 2, NextNodeId: 3}).Collect(ctx, true))
	objects, err := store.List(ctx, "")
	require.NoError(t, err)
	require.Len(t, slices.DeleteFunc(objects, wal.IsSeal), 2, "the heads")
	require.True(t, exists(t, store, layout.Segment.Name(2, 0)))
	require.ErrorIs(t, log.Wait(ctx, wal.Barrier{Stamp: clock.Now()}), wal.ErrFenced)
}

func TestEveryCycleDeletesTruncatedSlotsUnderBothNames(t *testing.T) {
	store := memstore.New(memstore.Options{})
	_, err := wal.SealLegacy(t.Context(), store, 1, 3)
	require.NoError(t, err)
	sealCount := store.GetStats().ObjectCount
	for node := uint64(1); node <= 2; node++ {
		for slot := range uint64(3) {
			for _, name := range wal.ListObjectNames(node, slot)[2-node:] { // A node is removed once its first names are deleted.
				_, err := store.Put(t.Context(), name, make([]byte, 100), objstore.Condition{})
				require.NoError(t, err)
			}
		}
	}
	state := &cluster.State{Version: 1, NextNodeId: 3, Nodes: []*cluster.Node{{Id: 2, TruncatedSlot: 2}}}
	require.NoError(t, newCollector(store, state).Collect(t.Context(), false))
	require.Equal(t, sealCount+2, store.GetStats().ObjectCount)
	for _, name := range wal.ListObjectNames(2, 2) {
		require.True(t, exists(t, store, name))
	}
}

func TestSweepRetiresEntriesOfResumedWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, clock := memstore.New(memstore.Options{}), hlc.NewClock(time.Now)
		writerStore := store.NewClient(nil)
		log := wal.NewLog(writerStore, 1, clock, wal.DefaultSlotInterval)
		go func() { _ = log.Run(t.Context()) }()
		require.NoError(t, log.Wait(t.Context(), wal.Barrier{Stamp: clock.Now()}))
		const pause = time.Second
		writerStore.SetHook(func(_ context.Context, request memstore.Request) error {
			if request.Phase == memstore.BeforeEffect {
				time.Sleep(pause)
			}
			return nil
		})
		for range 3 {
			log.Append(&nodestate.Record{Result: []byte("unacknowledged")})
			time.Sleep(2 * wal.DefaultSlotInterval)
		}
		end, err := wal.Seal(t.Context(), store, 1, 0)
		require.NoError(t, err)
		node := &cluster.Node{Id: 1, HasRing: true, State: cluster.NodeState_RECOVERED, TruncatedSlot: end, EndSlot: end}
		require.NoError(t, newCollector(store, &cluster.State{Version: 1, NextNodeId: 2, Nodes: []*cluster.Node{node}}).Collect(t.Context(), false))
		countEntries := func() (entryCount int) {
			objects, err := store.List(t.Context(), "")
			require.NoError(t, err)
			for _, object := range objects {
				if _, _, isEntry := layout.Slot.ParseName(object.Name); isEntry && !wal.IsSeal(object) {
					entryCount++
				}
			}
			return entryCount
		}
		require.Zero(t, countEntries())

		require.ErrorIs(t, log.Wait(t.Context(), wal.Barrier{Stamp: clock.Now()}), wal.ErrFenced)
		time.Sleep(time.Minute)
		require.Positive(t, countEntries())
		require.NoError(t, newCollector(store, &cluster.State{Version: 2, NextNodeId: 1}).Collect(t.Context(), true))
		require.Positive(t, countEntries(), "the node of an entry may have registered after the view")
		require.NoError(t, newCollector(store, &cluster.State{Version: 2, NextNodeId: 2}).Collect(t.Context(), true))
		require.Zero(t, countEntries())
	})
}

func TestSweepDeletesExpiredProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(memstore.Options{})
		const markerOfEarlierRelease = objstore.ProbePrefix + "marker-9f3c51d07a2be8146cd0e5a7b93f1024"
		expired := []string{markerOfEarlierRelease, objstore.NewProbeID().GetMarkerName(), objstore.NewProbeName() + "-unmatched"}
		time.Sleep(time.Hour)
		kept := []string{objstore.ProbePrefix + "health", objstore.NewProbeID().GetMarkerName(), objstore.NewProbeName()}
		time.Sleep(objstore.ProbeLifetime)
		for _, name := range slices.Concat(expired, kept) {
			_, err := store.Put(t.Context(), name, []byte{0}, objstore.Condition{})
			require.NoError(t, err)
		}
		require.NoError(t, newCollector(store, &cluster.State{Version: 1}).Collect(t.Context(), true))
		for _, name := range slices.Concat(expired, kept) {
			require.Equal(t, slices.Contains(kept, name), exists(t, store, name), name)
		}
	})
}
