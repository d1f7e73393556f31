package sim

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

const largeVersionBytes = 128 << 10

// writeLargeVersions commits versionCount incompressible versions of account 0.
func (s *scenario) writeLargeVersions(versionCount int, amount int64) {
	for range versionCount {
		filler := make([]byte, largeVersionBytes)
		_, _ = rand.Read(filler)
		mutations := []kv.Mutation{{Key: getAccountKey(0), Value: row.AppendBytes(encodeAmount(amount), amountColumn+1, filler)}}
		s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
	}
}

// countReadSlots returns how many of the archived or large slots of node a request fetches.
func countReadSlots(node *Node, request memstore.Request) int64 {
	for kind, slotCount := range map[layout.Kind]int64{layout.Segment: wal.SlotsPerSegment, layout.Body: 1} {
		if id, _, _ := kind.ParseName(request.Name); id == node.ID && matchObjects(nil, objstore.OpGet, kind, memstore.BeforeEffect)(nil, request) {
			return slotCount
		}
	}
	return 0
}

func TestLookupFetchesFewLargeSlotsAtATime(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const versionCount = 100
		firstSlot, requestID := s.nodes[0].GetDurableSlot(), []byte("absent")
		s.pauseAllControllers() // The log stays whole.
		s.writeLargeVersions(versionCount, 2)
		var readCount atomic.Int64
		reads := s.holdRequests(func(p *Process, request memstore.Request) bool {
			slotCount := countReadSlots(s.nodes[0], request)
			return p == s.nodes[0].Process && slotCount > 0 && readCount.Add(slotCount) > 0
		})
		lookup := &cluster.LookupRequest{Node: s.nodes[0].ID, FirstSlot: firstSlot, RequestIds: [][]byte{requestID}}
		response := &cluster.LookupResponse{}
		call := startCall(func() error {
			return s.nodes[1].Engine.Pool.Call(s.ctx, s.getView().GetNode(lookup.Node).GetPeer(), cluster.MethodLookup, lookup, response)
		})
		reads.waitForHit(s.nodes[0].Process)
		time.Sleep(convergenceDelay)
		require.Less(t, readCount.Load(), int64(versionCount/2))
		reads.release()
		require.NoError(t, call.wait(t))
		require.Equal(t, cluster.LookupResponse_NOT_COMMITTED, response.Outcomes[0].Status)
	})
}

func TestRecoveryUsesCheckpointsThatNoControllerRecorded(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.nodes[0]
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		s.writeLargeVersions(200, 1)
		for range 3 {
			s.write(0, 2)
			time.Sleep(3 * time.Second)
		}
		s.write(0, 3)
		old.Process.Kill(false)
		matchOwnObjects := func(operation objstore.Operation, kind layout.Kind) requestMatcher {
			return func(p *Process, request memstore.Request) bool {
				node, _, _ := kind.ParseName(request.Name)
				return node == old.ID && matchObjects(nil, operation, kind, memstore.BeforeEffect)(p, request)
			}
		}
		uploads := s.recordRequests(matchOwnObjects(objstore.OpPut, layout.File))
		// Hedges and the search for the replay slot fetch a segment again at random, so its slots count once.
		var readCount, requestCount atomic.Int64
		var readNames sync.Map
		s.recordRequests(func(_ *Process, request memstore.Request) bool {
			if slotCount := countReadSlots(old, request); slotCount > 0 {
				requestCount.Add(1)
				if _, isRepeated := readNames.LoadOrStore(request.Name, true); !isRepeated {
					readCount.Add(slotCount)
				}
			}
			return false
		})

		s.StartController()
		s.waitForRemoval(old)
		require.Zero(t, len(uploads.listHits()), "recovery writes files only if it holds more than 8 MiB of rows")
		require.Less(t, readCount.Load(), int64(150))
		require.Less(t, requestCount.Load(), int64(24))
		s.requireDurableAmounts(3)
	})
}

func TestMoveIsDeclinedIfItsFlushFails(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		source, target := s.nodes[0], s.nodes[1]
		isUpload := matchObjects(source.Process, objstore.OpPut, layout.File, memstore.BeforeEffect)
		var isRepaired atomic.Bool
		s.AddStoreHook(func(p *Process, request memstore.Request) error {
			if !isRepaired.Load() && isUpload(p, request) {
				return objstore.ErrRejected
			}
			return nil
		})
		s.writeLargeVersions(32, 1)
		rangeID := s.getView().FindRange(encodeRoute(0)).Id
		move := startCall(func() error { return s.Admin.MovePartition(s.ctx, rangeID, target.ID) })
		move.requireBlocked(t)
		require.EqualValues(t, 1, s.begin(source).read(0, kv.Snapshot))

		isRepaired.Store(true)
		require.NoError(t, move.wait(t))
		s.requireDurableAmounts(1)
	})
}

// This test is expected to fail: it passes while its bug shows. See journal/bugs/log-and-files/running-reader-retains-every-version.md.
func TestKnownBugRunningReaderRetainsVersionsThatItCannotRead(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		reader := s.begin(s.nodes[1])
		defer reader.Rollback()
		require.NoError(t, reader.FixSnapshot(s.ctx))
		const versionCount = 100
		for range versionCount {
			s.writeLargeVersions(1, 1)
			require.Zero(t, reader.read(0, kv.Snapshot))
		}
		for range 60 {
			time.Sleep(time.Second)
			require.Zero(t, reader.read(0, kv.Snapshot))
		}
		require.Greater(t, s.Store.GetStats().ByteCount, int64(versionCount*largeVersionBytes), "only the first and the last version are needed")
	})
}
