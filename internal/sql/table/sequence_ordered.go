package table

import (
	"context"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// A statement asks the allocator for each of its first singleValueCount values, or surplusWaitCount near the end of the sequence.
// Every further request multiplies the number that it has taken by blockGrowth. A lock request restarts that count.
const singleValueCount = 4

// isOrdered reports whether the values of sequence come from the allocator, and not from blocks of each node.
func isOrdered(sequence *catalog.Sequence) bool { return sequence.Cache <= 1 }

// statementValues holds what one statement has taken from an ordered sequence.
type statementValues struct {
	sequence     *catalog.Sequence
	dependencies []kv.ObjectID
	// values was granted during the request with requestNumber, while kv.Txn.GetLockRequestCount was lockRequestCount.
	values           block
	requestNumber    uint64
	lockRequestCount int
	// last is the latest of takenCount values.
	last, takenCount int64
}

func (u *SequenceUsage) getValues(sequence *catalog.Sequence) *statementValues {
	index := slices.IndexFunc(u.ordered, func(taken statementValues) bool { return taken.sequence.CounterID == sequence.CounterID })
	if index < 0 {
		index, u.ordered = len(u.ordered), append(u.ordered, statementValues{sequence: sequence, dependencies: []kv.ObjectID{sequence.GetObjectID()}})
	}
	u.ordered[index].sequence = sequence
	return &u.ordered[index]
}

// ExpectValues declares that the statement is about to take count values of sequence.
func (u *SequenceUsage) ExpectValues(sequence types.OID, count int64) {
	if u.expectedCounts == nil {
		u.expectedCounts = map[types.OID]int64{}
	}
	u.expectedCounts[sequence] = count
}

// countExpectedValue records that one value of sequence is taken, and returns how many more are expected.
func (u *SequenceUsage) countExpectedValue(sequence types.OID) int64 {
	if u.expectedCounts[sequence] > 0 {
		u.expectedCounts[sequence]--
	}
	return u.expectedCounts[sequence]
}

func (v *statementValues) chooseSurplusCount() int64 {
	if v.takenCount < singleValueCount || v.takenCount < surplusWaitCount && isNearEnd(v.sequence, v.last) {
		return 0
	}
	return min(v.takenCount*(blockGrowth-1), 1<<maxSurplusShift) - 1
}

func (s *Sequences) advanceOrdered(host Host, sequence *catalog.Sequence, caller SequenceCaller, usage *SequenceUsage) (int64, error) {
	transaction, taken := host.GetTransaction(), usage.getValues(sequence)
	transaction.UseCatalog(taken.dependencies)
	if err := transaction.AcquireBufferedLocks(host.GetContext()); err != nil {
		return 0, err
	}
	// The statement of a cursor outlasts requests, and alternates with other statements of its session.
	if taken.requestNumber != caller.RequestNumber || taken.last != caller.Previous.Value {
		taken.values, taken.takenCount, taken.requestNumber = block{}, 0, caller.RequestNumber
	}
	// An earlier holder of a new lock may have taken values above the statement's surplus.
	if count := transaction.GetLockRequestCount(); count != taken.lockRequestCount {
		if !taken.values.isEmpty() {
			s.returnValues(host.GetContext(), taken)
			delete(usage.expectedCounts, sequence.OID) // a lock per row would otherwise discard the rest of the list each time
		}
		taken.values, taken.takenCount, taken.lockRequestCount = block{}, 0, count
	}
	expectedCount := usage.countExpectedValue(sequence.OID)
	if taken.values.isEmpty() {
		taken.values = s.reclaimValues(host.GetContext(), sequence)
	}
	if taken.values.isEmpty() {
		if value, ok := s.allocator.tryAdvance(sequence); ok {
			taken.values = newValueRange(value, 1)
		} else if err := s.fetchValues(host, taken, caller, expectedCount); err != nil {
			return 0, err
		}
	}
	taken.last = taken.values.takeValues(1, sequence.Increment).first
	if taken.takenCount == 0 && (max(taken.last, -taken.last) < keys.FirstSpreadInteger || isNearEnd(sequence, taken.last)) {
		transaction.DisableRedirect() // it would discard the value, and a gap among the first IDs looks like a lost row
	}
	taken.takenCount++
	return taken.last, nil
}

func (s *Sequences) fetchValues(host Host, taken *statementValues, caller SequenceCaller, expectedCount int64) error {
	var waiter valueWaiter
	if host.GetSwitches().IsEnabled(tuning.SequenceSurplus) {
		waiter.surplusCount = max(taken.chooseSurplusCount(), expectedCount)
		if waiter.surplusCount == expectedCount && !caller.HasSessionLocks && !s.allocator.isPrivate() {
			waiter.horizon = host.GetTransaction().GetContentionHorizon()
		}
	}
	return s.allocateAfterChanges(host, taken.sequence, func() (err error) {
		taken.values, err = s.client.fetchValues(host.GetContext(), taken.sequence, waiter)
		return err
	})
}

// readAllocatorState replaces state, which is that of the counter of sequence, by the allocator's if that has a reservation.
func (s *Sequences) readAllocatorState(ctx context.Context, sequence *catalog.Sequence, state *catalog.SequenceState) error {
	results, _, err := s.db.CallInTenure(ctx, allocatorKey, []int64{readOperation, sequence.CounterID})
	if len(results) > 0 {
		_, err = listStateFields(state).decodeValues(results)
	}
	return err
}
