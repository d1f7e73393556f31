package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestCollectorReadsNoLogWhileOwnersStay(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.writeForDuration(0, 10*time.Second)
		reads := s.recordRequests(matchObjects(s.getActiveController(), objstore.OpGet, layout.Slot, memstore.BeforeEffect))
		deletions := s.recordRequests(matchObjects(nil, objstore.OpDelete, layout.File, memstore.AfterEffect))
		s.writeForDuration(0, 20*time.Second)
		require.NotEmpty(t, deletions.listHits())
		require.Zero(t, len(reads.listHits()))
	})
}

func TestCollectorKeepsFilesThatOnlyALogRefersTo(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 7)
		time.Sleep(5 * time.Second)
		isCheckpoint := matchObjects(s.nodes[1].Process, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect)
		s.AddStoreHook(func(p *Process, request memstore.Request) error {
			if isCheckpoint(p, request) {
				return errors.New("checkpoints are blocked")
			}
			return nil
		})
		s.move(encodeRoute(0), s.nodes[1])
		deletions := s.recordRequests(matchObjects(nil, objstore.OpDelete, layout.File, memstore.AfterEffect))
		amount := s.writeForDuration(2, 30*time.Second)
		require.NotEmpty(t, deletions.listHits())
		s.requireDurableAmounts(7, 0, amount)
	})
}

func TestOnlyAnIdleTransactionLosesItsSnapshot(t *testing.T) {
	markParallel(t)
	for name, test := range map[string]struct{ isFixed, isIdle bool }{
		"idle": {false, true}, "idle and read only": {true, true}, "running": {false, false}, "running on another node": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				reader, polledAccount := s.begin(s.nodes[1]), int64(0)
				defer reader.Rollback()
				if test.isFixed {
					polledAccount = 2
					require.NoError(t, reader.FixSnapshot(s.ctx))
				}
				reader.read(0, kv.Snapshot)
				// 100 MiB of superseded versions, on nodes of 64 MiB.
				mutations := []kv.Mutation{{Key: getAccountKey(0), Value: row.AppendBytes(encodeAmount(1), amountColumn+1, make([]byte, 128<<10))}}
				for range 800 {
					s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
					if !test.isIdle {
						reader.read(polledAccount, kv.Snapshot)
					}
				}
				value, err := reader.Get(s.ctx, getAccountKey(0), kv.ReadOptions{})
				if test.isIdle {
					require.ErrorContains(t, err, "no longer retained")
					return
				}
				require.NoError(t, err)
				require.Zero(t, decodeAmount(value))
			})
		})
	}
}

func TestFetchEndsWithItsTransaction(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		time.Sleep(5 * time.Second) // for a flush
		isFileRead := matchObjects(nil, objstore.OpGetRange, layout.File, memstore.BeforeEffect)
		s.AddStoreHook(func(p *Process, request memstore.Request) error {
			if !isFileRead(p, request) {
				return nil
			}
			return errors.New("reads are blocked")
		})
		s.nodes[0].Process.Kill(false)
		owner := s.waitForOwner(0, s.nodes[0])
		reader := s.begin(s.nodes[slices.IndexFunc(s.nodes, func(node *Node) bool { return node != owner && node != s.nodes[0] })])
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := reader.Get(ctx, getAccountKey(0), kv.ReadOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotZero(t, owner.Engine.Files.GetFetchingBytes())
		reader.Rollback()
		time.Sleep(convergenceDelay)
		require.Zero(t, owner.Engine.Files.GetFetchingBytes())
	})
}

func TestIdleTransactionKeepsVersionsUpToWholeMemoryLimit(t *testing.T) {
	options := getScenarioOptions()
	options.FixedMemoryBytes = 48 << 20
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		reader := s.begin(s.nodes[1])
		defer reader.Rollback()
		reader.read(0, kv.Snapshot)
		// 100 MiB of superseded versions, on nodes of 112 MiB.
		mutations := []kv.Mutation{{Key: getAccountKey(0), Value: row.AppendBytes(encodeAmount(1), amountColumn+1, make([]byte, 128<<10))}}
		for range 800 {
			s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
		}
		value, err := reader.Get(s.ctx, getAccountKey(0), kv.ReadOptions{})
		require.NoError(t, err)
		require.Zero(t, decodeAmount(value))
	})
}
