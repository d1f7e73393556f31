package cluster

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func getRoute(index int) []byte { return keys.AppendInteger(keys.AppendGroup(nil, 1), int64(index)) }

// splitRange adds a boundary at route, with a new epoch on both sides.
func splitRange(state *State, route []byte) {
	index := state.FindRangeIndex(route)
	left, right := state.Ranges[index].CloneVT(), state.Ranges[index].CloneVT()
	left.End, right.Start, left.Epoch, right.Epoch = route, route, state.NextEpoch, state.NextEpoch+1
	state.NextEpoch += 2
	if !left.Span().IsEmpty() {
		state.Ranges = slices.Replace(state.Ranges, index, index+1, left, right)
	}
}

func openWriter(t *testing.T, store objstore.Store, token uint64) (*Writer, *View) {
	writer, view, err := NewClient(store, nil).NewWriter(t.Context(), token)
	require.NoError(t, err)
	return writer, view
}

func TestInitializeRefusesToOverwrite(t *testing.T) {
	store := memstore.New(memstore.Options{})
	_, err := NewClient(store, nil).Refresh(t.Context())
	require.ErrorIs(t, err, ErrNotInitialized)
	require.NoError(t, Initialize(t.Context(), store))
	writer, view := openWriter(t, store, 1)
	_, err = writer.Commit(t.Context(), view.Copy())
	require.NoError(t, err)
	require.ErrorIs(t, Initialize(t.Context(), store), ErrAlreadyInitialized)
}

func TestReadersFollowSnapshotsDespiteLostReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // lets duplicates arrive
		store := memstore.New(memstore.Options{
			MaxLatency: 30 * time.Millisecond, ErrorProbability: 0.1, LostReplyProbability: 0.2,
			DuplicateProbability: 0.2, MaxDuplicateDelay: time.Second,
		})
		require.NoError(t, Initialize(t.Context(), store))
		writer, view := openWriter(t, store, 1)
		follower := NewClient(store, nil)
		for round := range 60 {
			next := view.Copy()
			for offset := range 100 {
				splitRange(next, getRoute(offset*100+round))
			}
			next.Nodes = append(next.Nodes[len(next.Nodes)/4:], &Node{Id: uint64(round + 1)})
			expected := next.CloneVT()
			expected.Version++
			var err error
			view, err = writer.Commit(t.Context(), next)
			require.NoError(t, err)
			require.NoError(t, DeleteOldSnapshots(t.Context(), objstore.NewReliable(store)))
			for _, reader := range []*Client{follower, NewClient(store, nil)} {
				if round%7 == 0 {
					read, err := reader.Refresh(t.Context())
					require.NoError(t, err)
					require.True(t, proto.Equal(expected, read.State))
				}
			}
		}
		require.NotZero(t, store.GetStats().PreconditionFailures)
		require.NotZero(t, writer.stored.root.SnapshotVersion)
		require.Less(t, writer.stored.root.SizeVT(), view.SizeVT()/4)
	})
}

func TestOldWriterIsDeposed(t *testing.T) {
	store := memstore.New(memstore.Options{})
	require.NoError(t, Initialize(t.Context(), store))
	first, view := openWriter(t, store, 1)
	second, _ := openWriter(t, store, 2)
	_, err := second.Commit(t.Context(), view.Copy())
	require.NoError(t, err)
	_, err = first.Commit(t.Context(), view.Copy())
	require.ErrorIs(t, err, ErrDeposed)
}

func TestCommitRefusesGapInRanges(t *testing.T) {
	store := memstore.New(memstore.Options{})
	require.NoError(t, Initialize(t.Context(), store))
	writer, view := openWriter(t, store, 1)
	next := view.Copy()
	splitRange(next, getRoute(5))
	next.Ranges[1].Start = getRoute(6)
	_, err := writer.Commit(t.Context(), next)
	require.ErrorContains(t, err, "leave a gap")
}

func TestCorruptRootIsAnError(t *testing.T) {
	store := memstore.New(memstore.Options{})
	for _, data := range [][]byte{[]byte("not a cluster state"), layout.Wrap(RootName, nil)} {
		_, err := store.Put(t.Context(), RootName, data, objstore.Condition{})
		require.NoError(t, err)
		_, err = NewClient(store, nil).Refresh(context.Background())
		require.ErrorIs(t, err, layout.ErrCorrupt)
	}
}

func TestLocateReturnsHighestEpoch(t *testing.T) {
	const routeCount = 12
	rapid.Check(t, func(t *rapid.T) {
		client := NewClient(memstore.New(memstore.Options{}), nil)
		var expected [routeCount]uint64
		state := newEmptyView().State
		state.NextEpoch = 1
		for range rapid.IntRange(1, 20).Draw(t, "steps") {
			first := rapid.IntRange(0, routeCount-1).Draw(t, "first")
			if rapid.IntRange(0, 3).Draw(t, "kind") == 0 {
				state = state.Copy()
				state.Version++
				splitRange(state, getRoute(first))
				client.publishView(&View{State: state})
			} else {
				end, epoch := rapid.IntRange(first+1, routeCount).Draw(t, "end"), rapid.Uint64Range(1, 15).Draw(t, "epoch")
				client.UpdateRouteCache(&Range{Start: getRoute(first), End: getRoute(end), Epoch: epoch})
				for index := first; index < end; index++ {
					expected[index] = max(expected[index], epoch)
				}
			}
			for index, epoch := range expected {
				located := client.Locate(getRoute(index))
				require.Equal(t, max(epoch, state.FindRange(getRoute(index)).Epoch), located.Epoch)
				require.True(t, located.Span().Contains(getRoute(index)))
			}
		}
	})
}

// BenchmarkCommit moves one of 100,000 ranges per update, and reports the mean size of the root.
func BenchmarkCommit(b *testing.B) {
	store := memstore.New(memstore.Options{})
	require.NoError(b, Initialize(b.Context(), store))
	writer, view, err := NewClient(store, nil).NewWriter(b.Context(), 1)
	require.NoError(b, err)
	next := view.Copy()
	for index := range 100_000 {
		splitRange(next, getRoute(index))
	}
	view, err = writer.Commit(b.Context(), next)
	require.NoError(b, err)
	rootBytes := 0
	for b.Loop() {
		next = view.Copy()
		index := int(view.Version) % len(next.Ranges)
		next.Ranges[index] = next.Ranges[index].CloneVT()
		view, err = writer.Commit(b.Context(), next)
		require.NoError(b, err)
		rootBytes += writer.stored.root.SizeVT()
	}
	b.ReportMetric(float64(rootBytes)/float64(b.N), "root-bytes")
	b.ReportMetric(float64(view.SizeVT()), "state-bytes")
}

func TestOverwrittenObjectsDiscardTheirVersions(t *testing.T) {
	objects := memstore.New(memstore.Options{})
	require.NoError(t, Initialize(t.Context(), objects))
	discardsByName := map[string]bool{}
	store := objects.NewClient(func(_ context.Context, request memstore.Request) error {
		if request.Operation == objstore.OpPut {
			discardsByName[request.Name] = request.Condition.DiscardsReplaced
		}
		return nil
	})
	writer, view := openWriter(t, store, 1)
	_, err := writer.Commit(t.Context(), view.Copy())
	require.NoError(t, err)
	require.NoError(t, WriteObject(t.Context(), store, "cluster/written", &Usage{}))
	require.NoError(t, UpdateObject(t.Context(), store, "cluster/updated", &Usage{}, &Usage{}, func() bool { return false }))
	_, err = OpenChallenge(t.Context(), store, "")
	require.NoError(t, err)
	require.Equal(t, map[string]bool{RootName: true, "cluster/written": true, "cluster/updated": true, ChallengeName: true}, discardsByName)
}
