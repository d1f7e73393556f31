package sim

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// moveAccounts moves the ranges of the accounts from 0 to count - 1 at once.
func (s *scenario) moveAccounts(count int64, getTarget func(account int64) *Node) {
	view := s.State.GetView()
	var moves errgroup.Group
	for account := range count {
		moves.Go(func() error {
			return s.Admin.MovePartition(s.ctx, view.FindRange(encodeRoute(account)).Id, getTarget(account).ID)
		})
	}
	require.NoError(s.t, moves.Wait())
}

// splitAccounts gives each account from 0 to count - 1 a range.
func (s *scenario) splitAccounts(count int64) {
	var routes [][]byte
	for account := range count {
		routes = append(routes, encodeRoute(account))
	}
	s.Split(s.t, routes...)
}

func TestThousandsOfRangesMoveUnderLoadInFewSlots(t *testing.T) {
	const accountCount, clientCount = 2000, 400
	runScenario(t, func(t *testing.T, s *scenario) {
		s.splitAccounts(accountCount)
		ctx, stop := context.WithCancel(s.ctx)
		var clients sync.WaitGroup
		for client := range uint64(clientCount) {
			clients.Go(func() {
				for random := rand.New(rand.NewPCG(client, 0)); ctx.Err() == nil; {
					first, second := random.Int64N(accountCount), random.Int64N(accountCount)
					err := runOnce(s.ctx, pickRandom(random, s.nodes).Engine, kv.Options{IsRerunnable: true}, func(txn kv.Txn) error {
						if err := putAmount(s.ctx, txn, encodeKey(ledgerIndex, first), 1); err != nil {
							return err
						}
						return putAmount(s.ctx, txn, encodeKey(ledgerIndex, second), 1)
					})
					if err != nil && !isRetryable(err) {
						t.Error(err)
					}
				}
			})
		}
		time.Sleep(convergenceDelay)
		releaseSlots := s.recordRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, isReshape))
		view, start := s.State.GetView(), time.Now()
		s.moveAccounts(accountCount, func(account int64) *Node {
			owner := s.findNode(view.FindRange(encodeRoute(account)).Owner)
			return s.nodes[(slices.Index(s.nodes, owner)+1)%len(s.nodes)]
		})
		elapsed := time.Since(start)
		stop()
		clients.Wait()

		largestCount := 0
		for _, hit := range releaseSlots.listHits() {
			largestCount = max(largestCount, len(decodeRecords(hit.request)))
		}
		t.Logf("%d moves in %v; the fullest of one source's %d slots has %d records", accountCount, elapsed, len(releaseSlots.listHits()), largestCount)
		require.Less(t, elapsed, 500*time.Millisecond)
		require.Greater(t, largestCount, accountCount/len(s.nodes)/3)
		s.requireDurableAmounts(0, 0, 0)
	})
}

func isReshape(record *nodestate.Record) bool { return record.Kind == nodestate.Record_RESHAPE }

func TestReleaseOutlastsSlowOutcome(t *testing.T) {
	t.Run("rerunnable holder", func(t *testing.T) { checkReleaseWithSlowOutcome(t, kv.Options{IsRerunnable: true}) })
	t.Run("interactive holder", func(t *testing.T) { checkReleaseWithSlowOutcome(t, kv.Options{}) })
}

func checkReleaseWithSlowOutcome(t *testing.T, holder kv.Options) {
	runScenario(t, func(t *testing.T, s *scenario) {
		source := s.nodes[0]
		// Storage is slow with the voter's slots for everyone, so the voter is not sealed.
		isSlotPut := matchObjects(s.nodes[1].Process, objstore.OpPut, layout.Slot, memstore.BeforeEffect)
		isSlotProbe := matchObjects(nil, objstore.OpGetRange, layout.Slot, memstore.BeforeEffect)
		vote := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return isSlotPut(p, request) || isSlotProbe(p, request)
		})
		commit := startCall(s.beginWith(source, holder).put(0, 1).put(1, 1).commit)
		vote.waitForHit(nil)
		move := startCall(func() error {
			return s.Admin.MovePartition(s.ctx, s.getView().FindRange(encodeRoute(0)).Id, s.nodes[2].ID)
		})
		var intents []*cluster.Intent
		WaitUntil(t, "the intent is recorded", func() bool { intents = s.getView().Intents; return len(intents) > 0 })
		time.Sleep(convergenceDelay)

		if !holder.IsRerunnable {
			require.NoError(t, runOnce(s.ctx, source.Engine, kv.Options{}, func(txn kv.Txn) error {
				return putAmount(s.ctx, txn, encodeKey(ledgerIndex, 0), 1)
			}), "the range stays open while the move is postponed")
			time.Sleep(2 * time.Second)
		}
		start, writer := time.Now(), s.begin(source)
		requireRetryable(t, kv.Move, putAmount(s.ctx, writer, encodeKey(ledgerIndex, 0), 1))
		require.Less(t, time.Since(start), 2*time.Second)
		writer.Rollback()
		vote.release()
		require.NoError(t, commit.wait(t))
		require.NoError(t, move.wait(t))
		require.Equal(t, intents[0].Outputs[0].Epoch, s.getView().FindRange(encodeRoute(0)).Epoch, "the first intent must succeed")
		s.requireDurableAmounts(1, 1)
	})
}

// startMoveToColdTarget stores rows in the range of account 0, and moves it to node 1, whose reads of files are held.
func (s *scenario) startMoveToColdTarget() (mutations []kv.Mutation, reads *breakpoint, move pendingCall) {
	const rowCount = 20_000
	target, random := s.nodes[1], rand.New(rand.NewPCG(1, 1))
	for index := range int64(rowCount) {
		value := row.AppendBytes(nil, 1, binary.LittleEndian.AppendUint64(nil, random.Uint64()))
		mutations = append(mutations, kv.Mutation{Key: keys.AppendInteger(slices.Clone(getAccountKey(0)), index), Value: value})
	}
	s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
	time.Sleep(5 * time.Second) // the rows are flushed
	reads = s.holdRequests(matchObjects(target.Process, objstore.OpGetRange, layout.File, memstore.BeforeEffect))
	move = startCall(func() error { return s.Admin.MovePartition(s.ctx, s.getView().FindRange(encodeRoute(0)).Id, target.ID) })
	reads.waitForHit(nil)
	return mutations, reads, move
}

func TestRangeThatBecomesHotDoesNotWaitForItsTarget(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		_, _, move := s.startMoveToColdTarget()
		start, rangeID := time.Now(), s.State.Locate(encodeRoute(0)).Id
		for range 200 {
			s.nodes[0].CountArrival(rangeID, encodeRoute(0))
			time.Sleep(200 * time.Microsecond)
		}
		require.NoError(t, move.wait(t))
		require.Less(t, time.Since(start), 300*time.Millisecond)
	})
}

func TestSourceServesUntilTargetIsWarm(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		source, target := s.nodes[0], s.nodes[1]
		mutations, reads, move := s.startMoveToColdTarget()
		time.Sleep(700 * time.Millisecond)
		require.Equal(t, source.ID, s.getView().FindRange(encodeRoute(0)).Owner)
		require.NoError(t, s.begin(source).put(0, 1).commit())
		reads.release()
		require.NoError(t, move.wait(t))

		reader := s.begin(target)
		for _, mutation := range mutations {
			value, err := reader.Get(s.ctx, mutation.Key, kv.ReadOptions{})
			require.NoError(t, err)
			require.Equal(t, mutation.Value, value)
		}
		require.Zero(t, reader.GetStatistics().StorageReads)
	})
}

func TestOneCommandMovesSeveralRanges(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		findRange := func(account int64) *cluster.Range { return s.getView().FindRange(encodeRoute(account)) }
		target := s.nodes[2].ID
		require.ErrorContains(t, s.Admin.MovePartitions(s.ctx, []uint64{findRange(0).Id, 1 << 40}, target), "does not exist")
		time.Sleep(convergenceDelay)
		require.Equal(t, s.nodes[0].ID, findRange(0).Owner)
		require.NoError(t, s.Admin.MovePartitions(s.ctx, []uint64{findRange(0).Id, findRange(1).Id, findRange(1).Id, findRange(2).Id}, target))
		require.Equal(t, []uint64{target, target}, []uint64{findRange(0).Owner, findRange(1).Owner})
	})
}
