package table

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// The owner of allocatorKey hands out the values of all ordered sequences, from reservations that it has committed to their
// counters. See journal/decisions/ordered-sequences.md and spec/sequence.pml.

const (
	// A reservation is sized to last reservationDuration, and is extended when half of that size is left.
	reservationDuration = 2 * time.Second
	minReservationSize  = 128
	// After each minEvictionCount new reservations, those that have not been used meanwhile are given up.
	minEvictionCount = 1 << 14
)

var allocatorKey = keys.AppendPrefix(nil, keys.SequenceAllocatorIndex, keys.SystemGroup)

// The first argument of a call to the allocator is one of these operations.
const (
	// takeOperation is followed by any number of valueRequest, and returns a valueGrant for each. It never waits.
	takeOperation = iota
	// waitOperation is takeOperation that waits for reservations.
	waitOperation
	// returnOperation is followed by a counter ID, the last value of a grant, and the number of unused values that end with it.
	returnOperation
	// readOperation is followed by a counter ID. It returns the state of the counter, or nothing if its row has that.
	readOperation
	// releaseOperation is followed by a counter ID. It removes the reservation, and returns an unusedValues or nothing.
	releaseOperation
)

// valueRequest asks for neededCount values, and up to surplusCount more.
type valueRequest struct {
	sequence                  catalog.Sequence
	neededCount, surplusCount int64
}

func (r *valueRequest) listFields() fieldList {
	return listSequenceFields(&r.sequence, []*int64{&r.neededCount, &r.surplusCount})
}

// valueGrant holds count consecutive values, which may be fewer than requested. The flags explain a failed reservation.
type valueGrant struct {
	first, count                                   int64
	isDefinitionLocked, isExhausted, isUnavailable bool
	// isNearEnd tells the caller to use allocateDirectly.
	isNearEnd bool
}

func (g *valueGrant) listFields() fieldList {
	return fieldList{[]*int64{&g.first, &g.count}, []*bool{&g.isDefinitionLocked, &g.isExhausted, &g.isUnavailable, &g.isNearEnd}}
}

func (g *valueGrant) getError(sequence *catalog.Sequence) error {
	switch {
	case g.isDefinitionLocked:
		return errDefinitionLocked
	case g.isExhausted:
		return newExhaustionError(sequence)
	case g.isUnavailable:
		return &kv.RetryError{Cause: kv.Move, Reason: kv.OwnerTimeout, Detail: "the counter of sequence " + sequence.Name + " is unavailable"}
	}
	return nil
}

func listStateFields(state *catalog.SequenceState) fieldList {
	return fieldList{[]*int64{&state.Value}, []*bool{&state.IsCalled}}
}

// allocator holds the reservations of one tenure, by counter ID. Methods need the mutex unless they take it.
type allocator struct {
	owner *Sequences

	mutex        sync.Mutex
	tenure       uint64
	reservations map[int64]*reservation
	// retainedCount reservations were left by the last eviction.
	retainedCount int
	// awaitedCounts sums neededCount over the running calls of waitForValues.
	awaitedCounts map[int64]int64
}

type reservation struct {
	// values ends with the stored value of the counter, whose state before them was previous.
	values    block
	previous  catalog.SequenceState
	increment int64
	// size was requested at extendedAt, and takenCount values have been handed out since.
	size, takenCount int64
	extendedAt       time.Time
	// lastGrantCount is what a return has left of the last grant.
	lastGrantCount int64
	// mayExtendEarly is set by a successful extension, and isNearEnd by one that has found no value before the end of the sequence.
	mayExtendEarly, isNearEnd bool
	// isIdle is set by an eviction, and cleared by a use.
	isIdle  bool
	pending *extension
}

// extension is a running update of a counter. err is set before done is closed.
type extension struct {
	done chan struct{}
	err  error
}

func (r *reservation) getState() catalog.SequenceState {
	if r.values.usedCount == 0 {
		return r.previous
	}
	return catalog.SequenceState{Value: r.values.getValue(r.values.usedCount-1, r.increment), IsCalled: true}
}

// checkTenure reports whether this node is the allocator. It discards the reservations of an earlier tenure.
func (a *allocator) checkTenure() bool {
	if tenure := a.owner.db.GetTenure(allocatorKey); tenure != a.tenure {
		a.tenure, a.reservations, a.retainedCount = tenure, map[int64]*reservation{}, 0
	}
	return a.tenure != 0
}

// isPrivate reports whether this node is the allocator and gets its own values without a message. It needs no mutex.
func (a *allocator) isPrivate() bool {
	return !a.owner.db.IsTenureShared() && a.owner.db.GetTenure(allocatorKey) != 0
}

// tryAdvance takes the mutex, and returns the next value if this node is the allocator, has reserved it, and serves no other node.
func (a *allocator) tryAdvance(sequence *catalog.Sequence) (value int64, ok bool) {
	if !a.isPrivate() {
		return 0, false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.owner.db.IsTenureShared() || !a.checkTenure() { // in this order, as a tenure stops being shared by ending
		return 0, false
	}
	grant := a.takeValues(sequence, 1)
	return grant.first, grant.count > 0
}

func (a *allocator) takeValues(sequence *catalog.Sequence, maxCount int64) valueGrant {
	r := a.reservations[sequence.CounterID]
	if r == nil {
		return valueGrant{}
	} else if r.values.isEmpty() {
		if r.isNearEnd {
			r.values = block{} // later values bypass r, so it has no state to report and accepts no return
		}
		return valueGrant{isNearEnd: r.isNearEnd}
	}
	taken := r.values.takeValues(maxCount, r.increment)
	r.takenCount += taken.count
	r.isIdle, r.lastGrantCount = false, taken.count
	if r.mayExtendEarly && r.values.countUnused() <= r.size/2 {
		a.startExtension(r, valueRequest{sequence: *sequence, neededCount: 1, surplusCount: maxCount - 1})
	}
	return valueGrant{first: taken.first, count: taken.count}
}

// waitForValues releases the mutex while it waits for an extension.
func (a *allocator) waitForValues(ctx context.Context, request *valueRequest) (valueGrant, error) {
	counterID := request.sequence.CounterID
	a.awaitedCounts[counterID] += request.neededCount
	defer func() {
		if a.awaitedCounts[counterID] -= request.neededCount; a.awaitedCounts[counterID] == 0 {
			delete(a.awaitedCounts, counterID)
		}
	}()
	for hasWaited := false; a.checkTenure(); hasWaited = true { // isNearEnd can date from before a cycle
		if grant := a.takeValues(&request.sequence, request.neededCount+request.surplusCount); grant.count > 0 || grant.isNearEnd && hasWaited {
			return grant, nil
		}
		r := a.getReservation(&request.sequence)
		isOwnExtension := r.pending == nil
		if isOwnExtension {
			demand := *request
			demand.neededCount = a.awaitedCounts[counterID]
			a.startExtension(r, demand)
		}
		pending := r.pending
		if err := a.waitForExtension(ctx, pending); err != nil {
			return valueGrant{}, err
		}
		isLocked := errors.Is(pending.err, errDefinitionLocked)
		if pending.err != nil && !errors.Is(pending.err, errWrongAllocationPath) && (isOwnExtension || !isLocked) {
			isExhausted := sqlerr.GetCode(pending.err) == sqlerr.SequenceGeneratorLimitExceeded
			return valueGrant{isDefinitionLocked: isLocked, isExhausted: isExhausted, isUnavailable: true}, nil
		}
	}
	return valueGrant{}, kv.ErrTenureEnded
}

// waitForExtension releases the mutex meanwhile.
func (a *allocator) waitForExtension(ctx context.Context, pending *extension) error {
	a.mutex.Unlock()
	defer a.mutex.Lock()
	select {
	case <-pending.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (a *allocator) getReservation(sequence *catalog.Sequence) *reservation {
	if a.reservations[sequence.CounterID] == nil {
		if len(a.reservations) >= a.retainedCount+minEvictionCount { // nothing reports a dropped sequence
			maps.DeleteFunc(a.reservations, func(_ int64, r *reservation) bool {
				wasIdle := r.isIdle
				r.isIdle = true
				return wasIdle && r.pending == nil
			})
			a.retainedCount = len(a.reservations)
		}
		a.reservations[sequence.CounterID] = &reservation{increment: sequence.Increment}
	}
	return a.reservations[sequence.CounterID]
}

func (a *allocator) startExtension(r *reservation, demand valueRequest) {
	request := blockRequest{neededCount: demand.neededCount, surplusCount: demand.surplusCount, now: time.Now()}
	size := min(r.takenCount*int64(reservationDuration)/max(int64(request.now.Sub(r.extendedAt)), 1), r.size*blockGrowth)
	request.size = min(max(size, (demand.neededCount+demand.surplusCount)*blockGrowth, minReservationSize), maxBlockSize)
	r.size, r.takenCount, r.extendedAt = request.size, 0, request.now
	r.pending, r.mayExtendEarly = &extension{done: make(chan struct{})}, false
	go a.runExtension(r, &allocation{sequence: demand.sequence, request: request})
}

// runExtension takes the mutex.
func (a *allocator) runExtension(r *reservation, update *allocation) {
	err := a.owner.commitAllocation(context.Background(), update)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r.pending.err = err
	close(r.pending.done)
	r.pending, r.isNearEnd = nil, errors.Is(err, errWrongAllocationPath)
	if err != nil {
		return
	}
	r.mayExtendEarly = true
	if r.values.endsAt(update.allocated.first-r.increment, r.increment) {
		r.values.count += update.allocated.count
	} else {
		r.values, r.previous = update.allocated, update.before.state
	}
}

// returnValues hands out again the count values that end with last, unless later ones have been taken. The caller has used an
// earlier value of the same grant, so the repeated return of a reverted machine does nothing.
func (a *allocator) returnValues(counterID, last, count int64) {
	if r := a.reservations[counterID]; r != nil && count < min(r.lastGrantCount, r.values.usedCount) && r.getState().Value == last {
		r.lastGrantCount -= count
		r.values.usedCount -= count
	}
}

// unusedValues follow last and extend to end.
type unusedValues struct {
	last catalog.SequenceState
	end  int64
}

func (u *unusedValues) listFields() fieldList {
	return fieldList{[]*int64{&u.last.Value, &u.end}, []*bool{&u.last.IsCalled}}
}

// removeReservation serves releaseOperation. It releases the mutex while it waits for an extension.
func (a *allocator) removeReservation(ctx context.Context, counterID int64) []int64 {
	r := a.reservations[counterID]
	delete(a.reservations, counterID)
	if r == nil || r.pending != nil && a.waitForExtension(ctx, r.pending) != nil || r.values.count == 0 {
		return nil
	}
	unused := unusedValues{r.getState(), r.values.getValue(r.values.count-1, r.increment)}
	return unused.listFields().encodeValues()
}

// releaseReservation takes the mutex, and returns the unused values of a counter to its row if this node is the allocator.
func (a *allocator) releaseReservation(ctx context.Context, counterID int64) error {
	if a.owner.db.GetTenure(allocatorKey) == 0 {
		return nil
	}
	results, _, err := a.owner.db.CallInTenure(ctx, allocatorKey, []int64{releaseOperation, counterID})
	if len(results) == 0 {
		return err
	}
	var unused unusedValues
	if _, err = unused.listFields().decodeValues(results); err == nil {
		_, _, err = a.owner.rewindCounter(ctx, &catalog.Sequence{CounterID: counterID}, unused.last, unused.end)
	}
	return err
}

// serveCall is the kv.Procedure of allocatorKey. It takes the mutex.
func (a *allocator) serveCall(ctx context.Context, arguments []int64) ([]int64, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case !a.checkTenure():
		return nil, kv.ErrTenureEnded
	case len(arguments) > 0 && (arguments[0] == takeOperation || arguments[0] == waitOperation):
		return a.serveRequests(ctx, arguments[1:], arguments[0] == waitOperation)
	case len(arguments) == 4 && arguments[0] == returnOperation:
		a.returnValues(arguments[1], arguments[2], arguments[3])
		return nil, nil
	case len(arguments) == 2 && arguments[0] == readOperation:
		if r := a.reservations[arguments[1]]; r != nil && r.values.count > 0 {
			return listStateFields(new(r.getState())).encodeValues(), nil
		}
		return nil, nil
	case len(arguments) == 2 && arguments[0] == releaseOperation:
		return a.removeReservation(ctx, arguments[1]), nil
	}
	return nil, fmt.Errorf("sequence allocator has no operation for arguments=%v", arguments)
}

func (a *allocator) serveRequests(ctx context.Context, encoded []int64, mayWait bool) (results []int64, err error) {
	var request valueRequest
	var grant valueGrant
	requestFields, grantFields := request.listFields(), grant.listFields()
	for len(encoded) > 0 {
		if encoded, err = requestFields.decodeValues(encoded); err != nil {
			return nil, err
		}
		if !mayWait {
			grant = a.takeValues(&request.sequence, request.neededCount+request.surplusCount)
		} else if grant, err = a.waitForValues(ctx, &request); err != nil {
			return nil, err
		}
		results = append(results, grantFields.encodeValues()...)
	}
	return results, nil
}
