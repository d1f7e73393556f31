// Package wal implements a compute node's log: numbered slots, several in flight, each written to two of the three entries
// of one position in a ring (I1 to I5). Entries are replaced conditionally and never deleted, so a seal at the next position fences
// the writer, and so does a clone of it that has advanced. Stored slots are copied into segments, which frees their positions.
// See journal/decisions/quorum-ring.md.
//
// Waiters name timestamps. A record gets its stamp, and a slot its clock, from the node's
// clock under one mutex. So a durable slot with a clock at or above timestamp T proves both that every
// record stamped up to T is durable and that the node was unfenced after T was issued.
package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/base/latency"
	"spate/internal/base/spinlock"
	"spate/internal/base/wakeup"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	// LeaseDuration is how far a slot's lease extends beyond its clock.
	LeaseDuration = hlc.Timestamp(300 * time.Millisecond)
	// window is the most slots in flight.
	window = 24
	// maxSlotBytes bounds a slot with more than one record, far below the size limit of any store.
	maxSlotBytes = 8 << 20
)

// ErrFenced reports that storage rejected a slot or a segment because of a seal.
var ErrFenced = errors.New("storage rejected the write: the log is sealed")

// ErrReverted reports that storage knows log slots of this node that the process has not written.
var ErrReverted = errors.New("the machine was reverted to a memory snapshot")

// Payload is a record's contents.
type Payload interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Barrier is satisfied by a durable slot whose clock is at least Stamp and whose lease is at least
// Snapshot, together with a slot or a check that began after Arrival. The node's clock must have
// reached all three.
type Barrier struct{ Stamp, Snapshot, Arrival hlc.Timestamp }

func (b Barrier) getRequiredClock() hlc.Timestamp {
	return max(b.Stamp, max(b.Snapshot, LeaseDuration)-LeaseDuration)
}

type pendingSlot struct {
	index     uint64
	clock     hlc.Timestamp // hlc.Max while the slot is open
	data      []byte        // the body, until Run replaces it by the entry
	startedAt time.Time
	// requestedAt is when the first record or waiter needed the slot. It can be zero for a full slot.
	requestedAt time.Time
	hasRecords  bool
	isStored    bool
	isRedundant bool
	// provenClock is proven once this slot and all earlier ones are stored.
	provenClock hlc.Timestamp
	callbacks   []func(error)
}

// SlotLatency divides the time of a log's slots. Wait ends when the PUTs start. Put and Durable start then, and end when the
// slot is stored, and when all earlier ones are too.
type SlotLatency struct{ Wait, Put, Durable latency.Histogram }

// Log is the writer of one node's log.
type Log struct {
	Latency SlotLatency

	store *objstore.Reliable
	node  uint64
	clock *hlc.Clock
	wake  chan struct{}
	ring  [RingSize]*objstore.QuorumObject
	// headUpdateNeeded wakes runHeadUpdates.
	headUpdateNeeded chan struct{}
	// fail ends Run.
	fail func(error)

	durableClock atomic.Uint64
	durableSlot  atomic.Uint64 // every lower slot is stored
	witness      witnessState

	mu spinlock.Mutex
	// pending holds startedCount slots that are in flight or await a proof, then any that are full and wait for Run, then the open slot.
	pending      []*pendingSlot
	startedCount int
	isRequested  bool // the open slot must be written
	// acknowledgedSlotEnd follows the highest slot that is known to be stored.
	acknowledgedSlotEnd uint64
	// endBySizeClass[class] follows the last closed slot whose length has class bits, or is 0.
	endBySizeClass [bits.UintSize]uint64
	pacer          pacer
	err            error
	archiveState
	freshnessState
}

// NewLog returns the log of node, which must be a new node ID.
func NewLog(store objstore.Store, node uint64, clock *hlc.Clock, slotInterval time.Duration) *Log {
	log := &Log{store: objstore.NewReliable(store), node: node, clock: clock, wake: make(chan struct{}, 1)}
	for index := range log.ring {
		log.ring[index] = log.store.NewQuorumObject(ListEntryNames(node, uint64(index)))
	}
	log.checkNeeded, log.headUpdateNeeded = make(chan struct{}, 1), make(chan struct{}, 1)
	log.SetPace(Pace{Shortest: slotInterval, Longest: slotInterval})
	log.pending = []*pendingSlot{newOpenSlot(nil)}
	log.witness.wake = make(chan struct{}, 1)
	return log
}

// SetPace changes the time between two slots.
func (l *Log) SetPace(pace Pace) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pacer.Pace = pace
	l.checkPacer.Shortest = max(pace.Shortest, minCheckInterval)
}

// newOpenSlot takes an empty buffer for the slot's data.
func newOpenSlot(buffer []byte) *pendingSlot {
	return &pendingSlot{clock: hlc.Max, data: append(buffer, make([]byte, bodyHeaderLength)...)}
}

func (l *Log) getOpenSlot() *pendingSlot { return l.pending[len(l.pending)-1] }

func (l *Log) requestSlot() {
	if !l.isRequested {
		l.isRequested, l.getOpenSlot().requestedAt = true, time.Now()
		l.signalWriter()
	}
}

func (l *Log) signalWriter() {
	wakeup.Send(l.wake)
}

// Append adds a record and returns its stamp. It never blocks.
func (l *Log) Append(payload Payload) hlc.Timestamp { return l.appendRecord(payload, true) }

// AppendLazily is Append for a record that can wait until something else calls for a slot.
func (l *Log) AppendLazily(payload Payload) hlc.Timestamp { return l.appendRecord(payload, false) }

func (l *Log) appendRecord(payload Payload, requestsSlot bool) hlc.Timestamp {
	size := payload.SizeVT()
	l.mu.Lock()
	defer l.mu.Unlock()
	if length := len(l.getOpenSlot().data); length > bodyHeaderLength && length+size > maxSlotBytes && l.err == nil {
		l.closeSlot(newOpenSlot(nil))
		l.signalWriter()
	}
	stamp, slot := l.clock.Now(), l.getOpenSlot()
	slot.data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(slot.data, stamp), uint32(size))
	offset := len(slot.data)
	slot.data = slices.Grow(slot.data, size)[:offset+size]
	_, _ = payload.MarshalToSizedBufferVT(slot.data[offset:]) // proto3 marshalling cannot fail
	if requestsSlot {
		l.pacer.recordCount++
		l.requestSlot()
	}
	return stamp
}

// StartProof returns a new timestamp and starts a slot that will cover it. It also returns the index
// of that slot, which is the first that can hold a record with a higher stamp.
func (l *Log) StartProof() (hlc.Timestamp, uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requestSlot()
	return l.clock.Now(), l.getOpenSlot().index
}

// IsSatisfied reports whether barrier is already satisfied.
func (l *Log) IsSatisfied(barrier Barrier) bool {
	return barrier.getRequiredClock() <= l.durableClock.Load() && l.isFresh(barrier.Arrival)
}

func (l *Log) isFresh(arrival hlc.Timestamp) bool {
	return arrival <= max(l.provenClock.Load(), l.witness.confirmedClock.Load())
}

// findSlot returns the first slot whose clock will reach required, or nil if a durable one has. It requires l.mu.
func (l *Log) findSlot(required hlc.Timestamp) *pendingSlot {
	if required <= l.durableClock.Load() {
		return nil
	}
	slot := l.getOpenSlot()
	for index := len(l.pending) - 2; index >= 0 && l.pending[index].clock >= required; index-- {
		slot = l.pending[index]
	}
	if slot.clock == hlc.Max {
		l.requestSlot()
	}
	return slot
}

// Wait blocks until barrier is satisfied. If it fails, pending records may or may not be durable (I4).
func (l *Log) Wait(ctx context.Context, barrier Barrier) error {
	if barrier.Arrival == 0 && l.IsSatisfied(barrier) {
		return nil
	}
	result := make(chan error, 1)
	if l.Notify(barrier, func(err error) { result <- err }); len(result) > 0 {
		return <-result
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Notify is Wait with a callback, which may run before Notify returns and must not block.
func (l *Log) Notify(barrier Barrier, callback func(error)) {
	l.mu.Lock()
	isWaiting, err := l.addWaiter(barrier, callback)
	l.mu.Unlock()
	if !isWaiting {
		callback(err)
	}
}

// addWaiter requires l.mu.
func (l *Log) addWaiter(barrier Barrier, callback func(error)) (isWaiting bool, err error) {
	if barrier.Arrival != 0 {
		l.observeReader(barrier.Arrival)
	}
	slot, isFresh := l.findSlot(barrier.getRequiredClock()), l.isFresh(barrier.Arrival)
	switch {
	case slot == nil && isFresh:
		return false, nil
	case l.err != nil:
		return false, l.err
	case isFresh || slot != nil && barrier.Arrival <= slot.clock:
		slot.callbacks = append(slot.callbacks, callback)
	case l.witness.isUsable.Load():
		check := l.witness.findCheck(barrier.Arrival)
		check.callbacks = append(check.callbacks, func(error) { l.Notify(barrier, callback) })
	default:
		l.readers = append(l.readers, waitingReader{barrier, callback})
		l.requestProof(barrier.Arrival)
	}
	return true, nil
}

// GetDurableSlot returns the index below which every slot is durable.
func (l *Log) GetDurableSlot() uint64 { return l.durableSlot.Load() }

// GetAcknowledgedSlotEnd returns one past the highest slot whose PUT has succeeded, or 0.
func (l *Log) GetAcknowledgedSlotEnd() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.acknowledgedSlotEnd
}

// GetDurableClock returns a timestamp up to which every record is durable.
func (l *Log) GetDurableClock() hlc.Timestamp { return l.durableClock.Load() }

// CountSlotsWithin returns how many of the closed slots from first onward are certain to fit in byteCount, and at least 1.
func (l *Log) CountSlotsWithin(first uint64, byteCount int64) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	class := len(l.endBySizeClass) - 1
	for class > 0 && l.endBySizeClass[class] <= first {
		class--
	}
	return max(int(byteCount>>class), 1)
}

// GetStall returns the age of the oldest slot that is not durable, or of a segment that the next slot waits for, or 0.
func (l *Log) GetStall() (stall time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.startedCount > 0 {
		stall = time.Since(l.pending[0].startedAt)
	}
	if len(l.segments) > 0 && l.isRingFull() {
		stall = max(stall, time.Since(l.segments[0].startedAt))
	}
	return stall
}

// isWindowFull is also true behind a slot that the store's rate limit delays. Later ones would compete with its retries. It requires l.mu.
func (l *Log) isWindowFull() bool {
	oldest := l.pending[0]
	if oldest.isStored {
		return l.startedCount >= window && !l.hasCheckFailed
	}
	return l.startedCount >= window || l.startedCount > 0 && time.Since(oldest.startedAt) > l.pacer.slotLatency*3/2 &&
		l.store.WasThrottledSince(objstore.OpPut, oldest.startedAt)
}

// isRingFull requires l.mu.
func (l *Log) isRingFull() bool { return l.pending[l.startedCount].index >= l.archived.count+RingSize }

// Run writes slots until ctx ends or another writer has changed an entry, then fails every waiter and returns the cause.
// Any other response of storage only stalls the log. The controller seals the node if storage works for others.
func (l *Log) Run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(objstore.WithRetriedRejections(ctx))
	defer fail(nil)
	l.fail = fail
	go l.runChecks(ctx)
	go l.runHeadUpdates(ctx)
	next := newOpenSlot(nil)
	encoder := slotEncoder{node: l.node}
	for ctx.Err() == nil {
		select {
		case <-l.wake:
		case <-ctx.Done():
		}
		for ctx.Err() == nil {
			slot, header, interval := l.startSlot(next)
			if slot == nil {
				break
			}
			records := slot.data
			var body []byte
			slot.data, body = encoder.encodeSlot(header, slot.clock, records)
			next = newOpenSlot(recycleBuffer(records))
			go l.storeSlot(ctx, slot, body)
			time.Sleep(interval - time.Since(slot.startedAt))
		}
	}
	l.mu.Lock()
	l.err = context.Cause(ctx)
	failed, readers := l.pending, l.readers
	l.mu.Unlock()
	finishSlots(failed, l.err)
	l.notifyReaders(readers)
	return l.err
}

// closeSlot replaces the open slot by next. It requires l.mu.
func (l *Log) closeSlot(next *pendingSlot) {
	slot := l.getOpenSlot()
	slot.clock, l.isRequested = l.clock.Now(), false
	slot.hasRecords, next.index = len(slot.data) > bodyHeaderLength, slot.index+1
	l.endBySizeClass[bits.Len(uint(len(slot.data)))] = next.index
	l.pending = append(l.pending, next)
}

// hasSlotToStart requires l.mu.
func (l *Log) hasSlotToStart() bool { return l.isRequested || l.startedCount < len(l.pending)-1 }

// startSlot returns the next slot to write, or nil if there is none or the window or the ring is full. If that is the open slot,
// next replaces it.
func (l *Log) startSlot(next *pendingSlot) (*pendingSlot, slotHeader, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.hasSlotToStart() || l.isWindowFull() || l.isRingFull() {
		return nil, slotHeader{}, 0
	}
	slot := l.pending[l.startedCount]
	if slot == l.getOpenSlot() {
		l.closeSlot(next)
	}
	l.startedCount++
	slot.startedAt = time.Now()
	if !slot.requestedAt.IsZero() {
		l.Latency.Wait.Record(slot.startedAt.Sub(slot.requestedAt))
	}
	interval := l.pacer.closeSlot(slot.startedAt, l.store.GetCounters()[objstore.OpPut].Refusals)
	slot.isRedundant = l.pacer.isRedundant
	l.nextSlotAt, l.hasCheckFailed = slot.startedAt.Add(interval), false
	l.recordProofStart(slot.clock, slot.startedAt)
	return slot, slotHeader{archived: l.archived, storedCount: l.durableSlot.Load()}, interval
}

// storeSlot writes body, unless it is nil, and then the entries of slot.
func (l *Log) storeSlot(ctx context.Context, slot *pendingSlot, body []byte) {
	var isReadBack bool
	var err error
	if body != nil {
		err = l.createObject(ctx, layout.Body.Name(l.node, slot.index), body)
	}
	if err == nil {
		isReadBack, err = l.ring[slot.index%RingSize].Replace(ctx, slot.data, slot.isRedundant)
	}
	if conflict, isConflict := errors.AsType[*objstore.ConflictError](err); isConflict {
		err = l.explainConflict(slot.index, conflict)
	}
	if err != nil {
		l.fail(fmt.Errorf("write slot %d: %w", slot.index, err))
		return
	}
	l.Latency.Put.RecordSince(slot.startedAt)
	l.mu.Lock()
	slot.isStored, l.acknowledgedSlotEnd = true, max(l.acknowledgedSlotEnd, slot.index+1)
	l.pacer.observeLatency(time.Since(slot.startedAt))
	if !isReadBack {
		slot.provenClock = max(slot.provenClock, slot.clock)
	}
	l.advanceStoredSlots(ctx)
	l.unlockAndRelease()
}

func (l *Log) explainConflict(index uint64, conflict *objstore.ConflictError) (err error) {
	var found entry
	if conflict.Data != nil {
		found, err = decodeEntry(l.node, index, conflict.Data)
	}
	switch {
	case err != nil:
	case found.state != openEntry:
		err = ErrFenced
	case found.slot != nil && found.slot.getIndex() >= index:
		err = ErrReverted
	default:
		err = errors.New("object storage has lost an update, or a reverted machine has written an earlier slot")
	}
	return fmt.Errorf("log entry %s: %w", conflict.Name, err)
}

// advanceStoredSlots passes the slots that are stored together with all earlier ones. It requires l.mu.
func (l *Log) advanceStoredSlots(ctx context.Context) {
	isProven := true
	for _, slot := range l.pending[l.durableSlot.Load()-l.pending[0].index:] {
		if !slot.isStored {
			break
		}
		l.durableSlot.Store(slot.index + 1)
		if slot.hasRecords || slot.index < RingSize {
			wakeup.Send(l.headUpdateNeeded)
		}
		l.provenClock.Store(max(slot.provenClock, l.provenClock.Load()))
		l.archiveSlot(ctx, slot.data[1:len(slot.data)-layout.TrailerLength])
		isProven = slot.clock <= l.provenClock.Load()
	}
	if !isProven {
		l.neededClock = l.clock.Now()
		wakeup.Send(l.checkNeeded)
	}
}

// unlockAndRelease finishes the stored slots and the readers that provenClock covers, unless Run has failed them.
func (l *Log) unlockAndRelease() {
	if l.err != nil {
		l.mu.Unlock()
		return
	}
	count := slices.IndexFunc(l.pending, func(slot *pendingSlot) bool { return !slot.isStored || slot.clock > l.provenClock.Load() })
	durable, readers := l.pending[:count], l.takeProvenReaders()
	if count > 0 {
		l.durableClock.Store(durable[count-1].clock)
	}
	l.pending, l.startedCount = l.pending[count:], l.startedCount-count
	if l.hasSlotToStart() {
		l.signalWriter()
	}
	l.mu.Unlock()
	for _, slot := range durable {
		l.Latency.Durable.RecordSince(slot.startedAt)
	}
	finishSlots(durable, nil)
	l.notifyReaders(readers)
}

func finishSlots(slots []*pendingSlot, err error) {
	for _, slot := range slots {
		slot.finish(err)
	}
}

func (s *pendingSlot) finish(err error) {
	for _, callback := range s.callbacks {
		callback(err)
	}
}
