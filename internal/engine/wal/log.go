// Package wal implements a compute node's log: numbered slots in object storage, several in flight,
// each created only if absent, so that a seal in the next slot fences the writer (I1 to I5). A slot has two names
// (objstore.GetSpareName). It holds data if either does, and is sealed if both are.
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
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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
	// historyCheckGap is the time between two slots from which the second needs Log.CheckHistory.
	historyCheckGap = hlc.Timestamp(5 * time.Second)
)

// ErrFenced reports that storage rejected a slot because a seal occupies it.
var ErrFenced = errors.New("storage rejected the write: the log is sealed")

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
	// CheckHistory, if set before Run, fails if storage shows that this log has already advanced further. A machine that
	// was reverted to a memory snapshot would otherwise create slots that the collector has deleted.
	CheckHistory func(context.Context) error

	store *objstore.Reliable
	node  uint64
	clock *hlc.Clock
	wake  chan struct{}

	durableClock atomic.Uint64
	durableSlot  atomic.Uint64 // every lower slot is durable
	witness      witnessState

	mu spinlock.Mutex
	// pending holds startedCount slots in flight, then any that are full and wait for Run, then the open slot.
	pending      []*pendingSlot
	startedCount int
	isRequested  bool // the open slot must be written
	pacer        pacer
	err          error
}

// NewLog returns the log of node, which must be a new node ID.
func NewLog(store objstore.Store, node uint64, clock *hlc.Clock, slotInterval time.Duration) *Log {
	log := &Log{store: objstore.NewReliable(store), node: node, clock: clock, wake: make(chan struct{}, 1)}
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

// GetDurableClock returns a timestamp up to which every record is durable.
func (l *Log) GetDurableClock() hlc.Timestamp { return l.durableClock.Load() }

// GetStall returns the age of the oldest slot in flight, or 0.
func (l *Log) GetStall() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.startedCount == 0 {
		return 0
	}
	return time.Since(l.pending[0].startedAt)
}

// Run writes slots until ctx ends, a seal occupies one or CheckHistory fails, then fails every waiter and returns the cause.
// Any other answer of storage only stalls the log. The controller seals the node if storage works for others.
func (l *Log) Run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(objstore.WithRetriedRejections(ctx))
	defer fail(nil)
	previousClock, next := l.clock.Now(), newOpenSlot(nil)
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
			if l.CheckHistory != nil && slot.clock-previousClock >= historyCheckGap {
				// The next slot waits too, because it could extend the log of the other history.
				l.storeSlot(ctx, slot, l.createSlotAndCheckHistory, fail)
			} else {
				go l.storeSlot(ctx, slot, l.createSlot, fail)
			}
			previousClock = slot.clock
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
	interval := l.pacer.closeSlot(slot.startedAt, l.store.WasThrottledSince(objstore.OpPut, l.pacer.closedAt))
	return slot, interval
}

func (l *Log) createSlot(ctx context.Context, slot *pendingSlot) error {
	name := layout.Slot.Name(l.node, slot.index)
	existing, err := l.store.CreateWithSpare(ctx, name, slot.data)
	return convertCreateResult(name, existing, err)
}

func convertCreateResult(name string, existing []byte, err error) error {
	if err != nil {
		return fmt.Errorf("write slot %s: %w", name, err)
	} else if existing != nil {
		return fmt.Errorf("write slot %s: %w", name, ErrFenced)
	}
	return nil
}

// createSlotAndCheckHistory occupies both names, because another history may have used either.
func (l *Log) createSlotAndCheckHistory(ctx context.Context, slot *pendingSlot) error {
	historyErr := make(chan error, 1)
	go func() { historyErr <- l.CheckHistory(ctx) }()
	names := ListNames(l.node, slot.index)
	var creates errgroup.Group
	for _, name := range names {
		creates.Go(func() error {
			existing, err := objstore.Create(ctx, l.store, name, slot.data)
			return convertCreateResult(name, existing, err)
		})
	}
	if err := creates.Wait(); err != nil {
		return err
	}
	return <-historyErr
}

// storeSlot runs create, and then either finishes the slots that have become durable or calls fail.
func (l *Log) storeSlot(ctx context.Context, slot *pendingSlot, create func(context.Context, *pendingSlot) error, fail func(error)) {
	if err := create(ctx, slot); err != nil {
		fail(err)
		return
	}
	l.mu.Lock()
	slot.isStored = true
	count := 0
	for l.err == nil && l.pending[count].isStored {
		l.durableClock.Store(l.pending[count].clock)
		l.durableSlot.Store(l.pending[count].index + 1)
		count++
	}
	durable := l.pending[:count]
	l.pending, l.startedCount = l.pending[count:], l.startedCount-count
	if l.hasSlotToStart() && count > 0 {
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
