package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/rpc"
)

func acquiresFirstAccount(record *nodestate.Record) bool {
	for _, handoff := range record.Handoffs {
		if handoff.Range.Span().Contains(encodeRoute(0)) {
			return true
		}
	}
	return false
}

func TestNewOwnersDieBeforeTheirFirstCheckpoint(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		isCheckpoint := matchObjects(nil, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect)
		checkpoints := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return isCheckpoint(p, request) && !strings.HasPrefix(p.Name, "controller")
		})
		const ownerCount = 4
		var owner *Node
		for index := range int64(ownerCount) {
			owner = s.waitForOwner(0, owner)
			s.runAtOwner(0, func(txn kv.Txn) error {
				_, err := addAmount(s.ctx, txn, getAccountKey(0), 1<<index)
				return err
			})
			checkpoints.waitForHit(owner.Process)
			owner.Process.Kill(false)
		}
		checkpoints.release()
		s.waitForRemoval(owner)
		s.requireDurableAmounts(1<<ownerCount - 1)
	})
}

func TestGrantTimesOutAndRangeIsGrantedAgain(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 1)
		var grantee atomic.Pointer[Process]
		isAcquireSlot := matchRecords(nil, memstore.BeforeEffect, acquiresFirstAccount)
		acquire := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return isAcquireSlot(p, request) && (grantee.CompareAndSwap(nil, p) || grantee.Load() == p)
		})
		s.nodes[0].Process.Kill(false)
		id, _, _ := layout.Slot.ParseName(acquire.waitForHit(nil).request.Name)
		first := s.findNode(id)
		// The first grantee serves at once, although its Acquire is not durable.
		commit := startCall(s.begin(first).put(0, 99).commit)

		s.waitForOwner(0, first)
		s.requireAmounts(1)
		s.write(0, 2)
		acquire.release()
		require.ErrorIs(t, commit.wait(t), kv.ErrInDoubt)
		require.ErrorIs(t, first.Wait(), wal.ErrFenced)
		s.requireDurableAmounts(2)
	})
}

func TestHandoffArrivesTwiceLate(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		target := s.nodes[1]
		slots := s.recordRequests(matchRecords(target.Process, memstore.BeforeEffect, acquiresFirstAccount))
		s.write(0, 1)
		s.move(encodeRoute(0), target)
		duplicate := &cluster.AcquireRequest{}
		for _, record := range decodeRecords(slots.waitForHit(nil).request) {
			duplicate.Handoffs = append(duplicate.Handoffs, record.Handoffs...)
		}
		require.NotEmpty(t, duplicate.Handoffs[0].Image)
		pool := rpc.NewPool(s.ctx, s.NewProcess("sender"), nil)
		sendDuplicate := func() {
			partitionCount := target.Engine.GetPartitionCount()
			err := pool.Call(s.ctx, s.getView().GetNode(target.ID).GetPeer(), cluster.MethodAcquire, duplicate, nil)
			if err != nil {
				require.ErrorContains(t, err, "has been assigned again")
			}
			require.Equal(t, partitionCount, target.Engine.GetPartitionCount())
		}

		s.write(0, 2)
		sendDuplicate() // while the target owns the range
		s.requireAmounts(2)
		s.move(encodeRoute(0), s.nodes[2])
		s.write(0, 3)
		sendDuplicate() // after the range has left
		s.move(encodeRoute(0), target)
		time.Sleep(convergenceDelay)
		sendDuplicate() // after it has returned at a later epoch
		s.requireDurableAmounts(3)
	})
}

func TestMoveDoesNotWaitForRerunnableTransaction(t *testing.T) {
	for _, isRerunnable := range []bool{false, true} {
		runScenario(t, func(t *testing.T, s *scenario) {
			txn, err := s.nodes[0].Engine.Begin(s.ctx, kv.Options{IsRerunnable: isRerunnable})
			require.NoError(t, err)
			holder := (&scriptedTxn{txn, t, s.ctx}).put(0, 1)
			input := s.getView().FindRange(encodeRoute(0))
			move := startCall(func() error { return s.Admin.MovePartition(s.ctx, input.Id, s.nodes[1].ID) })
			time.Sleep(130 * time.Millisecond) // the intent is recorded, and the ordinary grace has not ended
			if isRerunnable {
				requireRetryable(t, kv.Move, holder.commit())
			} else {
				require.NoError(t, holder.commit())
			}
			require.NoError(t, move.wait(t))
		})
	}
}
