// Package wal implements a compute node's log: numbered slots in object storage, several in flight,
// each created only if absent, so that a seal in the next slot fences the writer (I1 to I5). A slot has two names
// (objstore.GetSpareName). It holds data if either does, and is sealed if both are. A slot is durable once the log's head
// counts it. The head reveals lost slots, and rejects a writer whose machine was reverted to a memory snapshot.
//
// Positions in the log are timestamps. A record gets its stamp, and a slot its clock, from the node's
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
	"spate/internal/base/spinlock"
	"spate/internal/base/wakeup"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	// LeaseDuration is how far a slot's lease extends beyond its clock.
	LeaseDuration = hlc.Timestamp(300 * time.Millisecond)
	// window is the most slots in flight. Seal relies on it.
	window = 24
	// maxSlotBytes bounds a slot with more than one record, far below the size limit of any store.
	maxSlotBytes = 8 << 20
)

// ErrFenced reports that storage rejected a slot because a seal occupies it, or an update of a sealed head.
var ErrFenced = errors.New("storage rejected the write: the log is sealed")

// ErrReverted reports that storage knows log slots of this node that the process has not written.
var ErrReverted = errors.New("the machine was reverted to a memory snapshot")

// Payload is a record's contents.
type Payload interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Barrier is satisfied by a durable slot whose clock is at least Stamp and whose lease is at least
// Snapshot, together with a slot or a witness check that began after Arrival. The node's clock must have
// reached all three.
type Barrier struct{ Stamp, Snapshot, Arrival hlc.Timestamp }

func (b Barrier) getRequiredClock() hlc.Timestamp {
	return max(b.Stamp, max(b.Snapshot, LeaseDuration)-LeaseDuration)
}

type pendingSlot struct {
	index     uint64
	clock     hlc.Timestamp // hlc.Max while the slot is open
	data      []byte        // the header and the records, until Run replaces them by the encoded object
	startedAt time.Time
	isStored  bool
	callbacks []func(error)
	done      chan struct{} // closed when the slot is durable or the log has failed
	err       error
}

// Log is the writer of one node's log.
type Log struct {
	store *objstore.Reliable
	node  uint64
	clock *hlc.Clock
	wake  chan struct{}
	// slotStored wakes the writer of the head.
	slotStored chan struct{}

	durableClock atomic.Uint64
	durableSlot  atomic.Uint64 // every lower slot is durable
	witness      witnessState

	mu spinlock.Mutex
	// pending holds startedCount slots in flight, then any that are full and wait for Run, then the open slot.
	pending      []*pendingSlot
	startedCount int
	isRequested  bool // the open slot must be written
	// answeredSlotEnd follows the highest slot that is known to be stored.
	answeredSlotEnd uint64
	// headStartedAt is the start of the running update of the head, or zero.
	headStartedAt time.Time
	// recentHeads holds the last updates that have started, each at its SlotCount modulo the length.
	recentHeads [2 * window]head
	// endBySizeClass[class] follows the last closed slot whose length has class bits, or is 0.
	endBySizeClass [bits.UintSize]uint64
	pacer          pacer
	err            error
}

// NewLog returns the log of node, which must be a new node ID.
func NewLog(store objstore.Store, node uint64, clock *hlc.Clock, slotInterval time.Duration) *Log {
	log := &Log{store: objstore.NewReliable(store), node: node, clock: clock, wake: make(chan struct{}, 1), slotStored: make(chan struct{}, 1)}
	log.SetPace(Pace{slotInterval, slotInterval})
	log.pending = []*pendingSlot{newOpenSlot(nil)}
	log.witness.wake = make(chan struct{}, 1)
	return log
}

// SetPace changes the time between two slots.
func (l *Log) SetPace(pace Pace) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pacer.Pace = pace
}

// newOpenSlot takes an empty buffer for the slot's data.
func newOpenSlot(buffer []byte) *pendingSlot {
	return &pendingSlot{clock: hlc.Max, data: append(buffer, make([]byte, slotHeaderLength)...), done: make(chan struct{})}
}

func (l *Log) getOpenSlot() *pendingSlot { return l.pending[len(l.pending)-1] }

func (l *Log) requestSlot() {
	if !l.isRequested {
		l.isRequested = true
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
	if length := len(l.getOpenSlot().data); length > slotHeaderLength && length+size > maxSlotBytes && l.err == nil {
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
	durableClock := l.durableClock.Load()
	return barrier.getRequiredClock() <= durableClock && barrier.Arrival <= max(durableClock, l.witness.confirmedClock.Load())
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

// findPending returns what barrier must wait for: nil, a slot that satisfies it, or a witness check after which
// it must ask again. It requires l.mu.
func (l *Log) findPending(barrier Barrier) (pending *pendingSlot, isCheck bool) {
	if barrier.Arrival != 0 {
		l.observeReader(barrier.Arrival)
	}
	slot := l.findSlot(barrier.getRequiredClock())
	switch {
	case barrier.Arrival <= max(l.durableClock.Load(), l.witness.confirmedClock.Load()), slot != nil && barrier.Arrival <= slot.clock:
		return slot, false
	case l.witness.isUsable.Load() && l.err == nil:
		return l.witness.findCheck(barrier.Arrival), true
	default:
		return l.findSlot(barrier.Arrival), false
	}
}

// Wait blocks until barrier is satisfied. If it fails, pending records may or may not be durable (I4).
func (l *Log) Wait(ctx context.Context, barrier Barrier) error {
	for {
		l.mu.Lock()
		pending, isCheck := l.findPending(barrier)
		l.mu.Unlock()
		if pending == nil {
			return nil
		}
		select {
		case <-pending.done:
			if !isCheck {
				return pending.err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Notify is Wait with a callback, which may run before Notify returns and must not block.
func (l *Log) Notify(barrier Barrier, callback func(error)) {
	l.mu.Lock()
	pending, isCheck := l.findPending(barrier)
	err := l.err
	switch {
	case pending == nil:
		l.mu.Unlock()
		callback(nil)
	case err != nil:
		l.mu.Unlock()
		callback(err)
	case isCheck:
		pending.callbacks = append(pending.callbacks, func(error) { l.Notify(barrier, callback) })
		l.mu.Unlock()
	default:
		pending.callbacks = append(pending.callbacks, callback)
		l.mu.Unlock()
	}
}

// GetDurableSlot returns the index below which every slot is durable.
func (l *Log) GetDurableSlot() uint64 { return l.durableSlot.Load() }

// GetAnsweredSlotEnd returns one past the highest slot whose PUT has been answered with success, or 0.
func (l *Log) GetAnsweredSlotEnd() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.answeredSlotEnd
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

// GetStall returns the age of the oldest write in flight, of a slot or the head, or 0.
func (l *Log) GetStall() (stall time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index := l.countStoredSlots(); index < l.startedCount {
		stall = time.Since(l.pending[index].startedAt)
	}
	if !l.headStartedAt.IsZero() {
		stall = max(stall, time.Since(l.headStartedAt))
	}
	return stall
}

// Run writes slots until ctx ends or another writer has taken a slot or the head, then fails every waiter and returns the cause.
// Any other answer of storage only stalls the log. The controller seals the node if storage works for others.
func (l *Log) Run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(objstore.WithRetriedRejections(ctx))
	defer fail(nil)
	go func() { fail(l.runHeadUpdates(ctx)) }()
	next := newOpenSlot(nil)
	var encoder slotEncoder
	for ctx.Err() == nil {
		select {
		case <-l.wake:
		case <-ctx.Done():
		}
		for ctx.Err() == nil {
			slot, interval := l.startSlot(next)
			if slot == nil {
				break
			}
			records := slot.data
			slot.data = encoder.encodeSlot(layout.Slot.Name(l.node, slot.index), records)
			next = newOpenSlot(recycleBuffer(records))
			go l.storeSlot(ctx, slot, fail)
			time.Sleep(interval - time.Since(slot.startedAt))
		}
	}
	l.mu.Lock()
	l.err = context.Cause(ctx)
	failed := l.pending
	l.mu.Unlock()
	finishSlots(failed, l.err)
	return l.err
}

// closeSlot replaces the open slot by next. It requires l.mu.
func (l *Log) closeSlot(next *pendingSlot) {
	slot := l.getOpenSlot()
	slot.clock, l.isRequested = l.clock.Now(), false
	next.index = slot.index + 1
	l.endBySizeClass[bits.Len(uint(len(slot.data)))] = next.index
	l.pending = append(l.pending, next)
}

// hasSlotToStart requires l.mu.
func (l *Log) hasSlotToStart() bool { return l.isRequested || l.startedCount < len(l.pending)-1 }

// startSlot returns the next slot to write, or nil if there is none or the window is full. If that is the open slot,
// next replaces it.
func (l *Log) startSlot(next *pendingSlot) (*pendingSlot, time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.hasSlotToStart() || l.startedCount >= window {
		return nil, 0
	}
	slot := l.pending[l.startedCount]
	if slot == l.getOpenSlot() {
		l.closeSlot(next)
	}
	l.startedCount++
	slot.startedAt = time.Now()
	encodeHeader(slot.data, slot.clock, l.durableSlot.Load())
	interval := l.pacer.closeSlot(slot.startedAt, l.store.GetCounters()[objstore.OpPut].Refusals)
	return slot, interval
}

// storeSlot creates slot, or calls fail.
func (l *Log) storeSlot(ctx context.Context, slot *pendingSlot, fail func(error)) {
	name := layout.Slot.Name(l.node, slot.index)
	existing, err := l.store.CreateWithSpare(ctx, name, slot.data)
	if existing != nil {
		err = ErrFenced
	}
	if err != nil {
		fail(fmt.Errorf("write slot %s: %w", name, err))
		return
	}
	l.mu.Lock()
	slot.isStored, l.answeredSlotEnd = true, max(l.answeredSlotEnd, slot.index+1)
	l.mu.Unlock()
	wakeup.Send(l.slotStored)
}

// runHeadUpdates makes stored slots durable, until it fails. One update covers all that were stored during the previous one.
func (l *Log) runHeadUpdates(ctx context.Context) (err error) {
	var current storedHead
	for {
		select {
		case <-l.slotStored:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		last, next := l.startHeadUpdate()
		if last == nil {
			continue
		}
		switch current, err = replaceHead(ctx, l.store, l.node, current, next); {
		case err != nil:
			return err
		case current.head == next:
			l.markDurable(last)
		case current.IsSealed:
			return fmt.Errorf("write log head %s: %w", GetHeadName(l.node), ErrFenced)
		case current.SlotCount < l.GetDurableSlot():
			return fmt.Errorf("object storage has lost an update of log head %s: it counts %d of %d durable slots",
				GetHeadName(l.node), current.SlotCount, l.GetDurableSlot())
		default:
			return fmt.Errorf("the log is at slot %d, but its head %s is at slot %d: %w", l.GetDurableSlot(), GetHeadName(l.node), current.SlotCount, ErrReverted)
		}
	}
}

// countStoredSlots counts the pending slots that are stored together with all earlier ones. It requires l.mu.
func (l *Log) countStoredSlots() int {
	return slices.IndexFunc(l.pending, func(slot *pendingSlot) bool { return !slot.isStored })
}

// startHeadUpdate returns the last slot that the next head can count, or nil, and that head.
func (l *Log) startHeadUpdate() (*pendingSlot, head) {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := l.countStoredSlots()
	if count == 0 {
		return nil, head{}
	}
	l.headStartedAt = time.Now()
	last := l.pending[count-1]
	next := head{SlotCount: last.index + 1, LastChecksum: layout.GetChecksum(last.data)}
	l.recentHeads[next.SlotCount%uint64(len(l.recentHeads))] = next
	return last, next
}

// hasWrittenHead reports whether stored is one of this process's recent updates of the head.
func (l *Log) hasWrittenHead(stored head) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.recentHeads[:], stored)
}

// markDurable finishes the pending slots up to last, unless Run has failed them.
func (l *Log) markDurable(last *pendingSlot) {
	l.mu.Lock()
	if l.err != nil {
		l.mu.Unlock()
		return
	}
	l.headStartedAt = time.Time{}
	l.durableClock.Store(last.clock)
	l.durableSlot.Store(last.index + 1)
	count := slices.Index(l.pending, last) + 1
	durable := l.pending[:count]
	l.pending, l.startedCount = l.pending[count:], l.startedCount-count
	if l.hasSlotToStart() {
		l.signalWriter()
	}
	l.mu.Unlock()
	finishSlots(durable, nil)
}

func finishSlots(slots []*pendingSlot, err error) {
	for _, slot := range slots {
		slot.finish(err)
	}
}

func (s *pendingSlot) finish(err error) {
	s.err = err
	close(s.done)
	for _, callback := range s.callbacks {
		callback(err)
	}
}
