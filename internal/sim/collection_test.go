package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// writeForDuration overwrites account until duration has passed, which causes flushes, compactions and
// collections. It returns the last amount.
func (s *scenario) writeForDuration(account int64, duration time.Duration) (amount int64) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(convergenceDelay) {
		amount++
		s.write(account, amount)
	}
	return amount
}

func TestPausedCollectorWakes(t *testing.T) {
	markParallel(t)
	for name, stop := range map[string]struct {
		operation objstore.Operation
		phase     memstore.Phase
	}{"before it marks": {objstore.OpList, memstore.AfterEffect}, "before it deletes": {objstore.OpDelete, memstore.BeforeEffect}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				collector := s.getActiveController()
				requests := s.holdRequests(matchObjects(collector, stop.operation, layout.File, stop.phase))
				WaitUntil(t, "the collector reaches the breakpoint", func() bool {
					s.writeForDuration(0, time.Second)
					return len(requests.listHits()) > 0
				})
				s.pauseUntilTakeover(collector)
				s.move(encodeRoute(0), s.nodes[1])
				amount := s.writeForDuration(0, 10*time.Second)
				requests.release()
				collector.Resume()
				time.Sleep(10 * time.Second)
				s.requireDurableAmounts(amount, 0, 0)
			})
		})
	}
}

func TestCollectionRacesSplit(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const rowCount = 10
		s.runAtOwner(0, func(txn kv.Txn) (err error) {
			for index := int64(0); index < rowCount && err == nil; index++ {
				err = putAmount(s.ctx, txn, encodeKey(counterIndex, 0, index), index)
			}
			return err
		})
		s.writeForDuration(1, 4*time.Second)

		// The collector has taken its version of the cluster state, in which node 0 alone refers to the file.
		listing := s.holdRequests(matchObjects(nil, objstore.OpList, layout.File, memstore.AfterEffect))
		s.writeForDuration(1, 3*time.Second)
		listing.waitForHit(nil)
		s.Split(t, encodeRoute(0, rowCount/2))
		s.move(encodeRoute(0), s.nodes[1])
		s.move(encodeRoute(0, rowCount/2), s.nodes[2])
		time.Sleep(3 * time.Second) // node 0 writes a checkpoint without the file
		deletions := s.recordRequests(matchObjects(nil, objstore.OpDelete, layout.File, memstore.AfterEffect))
		listing.release()
		s.writeForDuration(1, 15*time.Second)
		deletions.waitForHit(nil)

		s.KillNodes()
		s.runAtOwner(0, func(txn kv.Txn) error {
			entries, err := scanAll(s.ctx, txn, kv.ScanRequest{Span: getIndexSpan(counterIndex)})
			if err == nil {
				require.Len(t, entries, rowCount)
			}
			return err
		})
	})
}

func TestCollectionRacesUpload(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.writeForDuration(0, 3*time.Second)
		upload := s.holdRequests(matchObjects(s.nodes[0].Process, objstore.OpPut, layout.File, memstore.AfterEffect))
		s.write(0, 99)
		name := upload.waitForHit(nil).request.Name

		// The file exists and nothing refers to it, while the collector deletes the files of another node.
		deletions := s.recordRequests(matchObjects(nil, objstore.OpDelete, layout.File, memstore.AfterEffect))
		s.writeForDuration(1, 20*time.Second)
		deletions.waitForHit(nil)
		_, err := s.Store.Head(s.ctx, name)
		require.NoError(t, err)
		upload.release()
		s.waitForTruncation(s.nodes[0])
		s.requireDurableAmounts(99)
	})
}

// retainedState measures what must not grow with the number of transactions or moves.
type retainedState struct{ objectCount, byteCount, decisionCount, releaseCount int }

// measureRetainedState raises each field of peak to its current value. The checkpoints show the nodes' memory.
func (s *scenario) measureRetainedState(peak *retainedState) {
	stats := s.Store.GetStats()
	peak.objectCount, peak.byteCount = max(peak.objectCount, int(stats.ObjectCount)), max(peak.byteCount, int(stats.ByteCount))
	for _, node := range s.getView().Nodes {
		if checkpoint, err := nodestate.ReadCheckpoint(s.ctx, s.Store, node.Id, node.Checkpoint.GetSequence()); err == nil {
			peak.decisionCount, peak.releaseCount = max(peak.decisionCount, len(checkpoint.Decisions)), max(peak.releaseCount, len(checkpoint.Releases))
		}
	}
}

func TestRetainedStateLevelsOff(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const roundCount, commitsPerRound = 240, 5
		var early, late retainedState
		for round := range int64(roundCount) {
			s.move(encodeRoute(0), s.nodes[round%3])
			for range commitsPerRound {
				s.runAtOwner(1, func(txn kv.Txn) error {
					return txn.Write(s.ctx, []kv.Mutation{{Key: getAccountKey(0), Value: encodeAmount(round)}, {Key: getAccountKey(2), Value: encodeAmount(round)}})
				})
			}
			if round < roundCount/4 {
				s.measureRetainedState(&early)
			} else {
				s.measureRetainedState(&late)
			}
		}
		// Anything that leaks would be four times as large.
		require.Less(t, late.objectCount, 2*early.objectCount)
		require.Less(t, late.byteCount, 2*early.byteCount)
		require.Positive(t, late.decisionCount)
		require.Less(t, late.decisionCount, 10*commitsPerRound)
		require.Positive(t, late.releaseCount)
		require.Less(t, late.releaseCount, 10)
		s.requireDurableAmounts(roundCount-1, 0, roundCount-1)
	})
}
