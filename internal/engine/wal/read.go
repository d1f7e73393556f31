package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// UnknownEnd makes Read include every slot that was durable before the call, and perhaps some that never become so.
const UnknownEnd = math.MaxUint64

// readAhead is the number of slots that Read fetches in parallel.
const readAhead = 256

// ErrMissingSlot reports a slot below the recorded end that is absent or a seal (I3).
var ErrMissingSlot = errors.New("log slot below the recorded end holds no data")

// ErrLostSlot reports that storage no longer has a slot that was durable.
var ErrLostSlot = errors.New("object storage has lost a log slot with acknowledged commits")

// newLostSlotError takes every name that the object may have had.
func newLostSlotError(names []string, evidence string) error {
	return fmt.Errorf("%w: %s is gone, although %s shows that it was durable; %s", ErrLostSlot, names[0], evidence, describeRemedy(names))
}

func describeRemedy(names []string) string {
	return fmt.Sprintf("restore that object, which may be %s instead, or restore a backup", strings.Join(names[1:], " or "))
}

func newMissingSlotError(names []string, end uint64) error {
	return fmt.Errorf("%w: %w", ErrMissingSlot, newLostSlotError(names, fmt.Sprint("the end at slot ", end)))
}

// ReadOptions selects the log's format, and bounds the memory of a read whose caller keeps few of the records.
type ReadOptions struct {
	// IsLegacy means that the log is of format version 5 or earlier, and has no ring.
	IsLegacy bool
	// MaxParallelSlots lowers readAhead, unless it is 0.
	MaxParallelSlots int
	// MaxReadAheadBytes bounds the decoded slots that wait to be visited, unless it is 0 or IsLegacy is set. A larger slot is read alone.
	MaxReadAheadBytes int64
	// ReducePayload, if not nil, replaces each payload of a slot that waits to be visited. Its result must not alias its argument.
	// It runs concurrently, and may be omitted for any slot.
	ReducePayload func([]byte) []byte
}

func (o ReadOptions) reduceSlot(slot *Slot) {
	if slot != nil && o.ReducePayload != nil {
		for index := range slot.Records {
			slot.Records[index].Payload = o.ReducePayload(slot.Records[index].Payload)
		}
	}
}

// CountArchivedSlots returns how many of durableCount slots can certainly be read without a scan of the ring.
func CountArchivedSlots(durableCount uint64) uint64 {
	return (max(durableCount, RingSize) - RingSize + SlotsPerSegment - 1) / SlotsPerSegment * SlotsPerSegment
}

// Read calls visit for the slots from first up to end, in order. They must be durable, or end must be the result of Seal.
func Read(ctx context.Context, store objstore.Store, node, first, end uint64, options ReadOptions, visit func(*Slot) error) error {
	if options.IsLegacy {
		return readLegacyLog(ctx, store, node, first, end, options, visit)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &logReader{store: store, node: node, end: end, firstUndecided: UnknownEnd}
	r.getTail = shareResult(func() (ringTail, error) {
		if end == UnknownEnd {
			return readLiveTail(ctx, store, node, first)
		}
		return (&ringScan{store: store, node: node}).readTail(ctx, end, end)
	})
	if end == UnknownEnd {
		tail, err := r.getTail()
		if err != nil {
			return err
		}
		r.end, r.firstUndecided = tail.getEnd(), tail.findFirstUndecided()
	}
	var getSegment func() ([]encodedSlot, error)
	_, err := fetchSlots(ctx, first, r.end, options, func(index uint64) slotFetch {
		if index == first || index%SlotsPerSegment == 0 {
			getSegment = shareResult(func() ([]encodedSlot, error) { return r.readSegment(ctx, index/SlotsPerSegment) })
		}
		getOwnSegment := getSegment
		return func(ctx context.Context, reservation *slotReservation) (*Slot, error) {
			slots, err := getOwnSegment()
			if err != nil {
				return nil, err
			} else if index%SlotsPerSegment >= uint64(len(slots)) {
				return nil, newMissingSlotError(listEntryNames(node, index), r.end)
			}
			return r.decodeSlot(ctx, slots[index%SlotsPerSegment], reservation)
		}
	}, visit)
	return err
}

// readLiveTail scans a log that has at least storedCount slots.
func readLiveTail(ctx context.Context, store objstore.Store, node, storedCount uint64) (tail ringTail, err error) {
	headCount, err := readHeadCount(ctx, store, node)
	if err != nil {
		return tail, err
	}
	storedCount = max(storedCount, headCount)
	for range 2 {
		scan := &ringScan{store: store, node: node}
		if tail, err = scan.readTail(ctx, storedCount, UnknownEnd); err == nil {
			err = scan.checkEnd(tail.getEnd(), storedCount)
		}
		// A slot that a later header counts is lost, or was stored after its position was read.
		if storedCount = tail.storedCount; err != nil || scan.checkEnd(tail.getEnd(), storedCount) == nil {
			break
		}
	}
	return tail, err
}

// shareResult is sync.OnceValues, whose mutex would stop the virtual time of a simulation.
func shareResult[T any](load func() (T, error)) func() (T, error) {
	var isStarted atomic.Bool
	var result T
	var err error
	done := make(chan struct{})
	return func() (T, error) {
		if !isStarted.Swap(true) {
			result, err = load()
			close(done)
		}
		<-done
		return result, err
	}
}

type logReader struct {
	store                     objstore.Store
	node, end, firstUndecided uint64
	getTail                   func() (ringTail, error)
}

// readSegment returns the slots from the start of a segment. If that is not archived, they come from the ring.
func (r *logReader) readSegment(ctx context.Context, sequence uint64) ([]encodedSlot, error) {
	names, first := ListObjectNames(r.node, sequence), sequence*SlotsPerSegment
	isSegment := func(payload []byte) bool { return len(payload) > 1 }
	isArchived, firstNames := first < CountArchivedSlots(r.end), names
	if !isArchived {
		firstNames = names[:1] // The ring is more likely than the spare name.
	}
	payload, err := r.readPayload(ctx, firstNames, isSegment)
	if payload == nil && err == nil && !isArchived {
		var tail ringTail
		if tail, err = r.getTail(); err != nil {
			return nil, err
		} else if first >= tail.first {
			return tail.slots[min(first, tail.getEnd())-tail.first:], nil
		}
		payload, err = r.readPayload(ctx, names, isSegment)
	}
	if payload == nil {
		return nil, cmp.Or(err, newMissingSlotError(names, r.end))
	}
	return decodeSegment(names[0], payload)
}

// readPayload returns the first payload under names that matches, or nil.
func (r *logReader) readPayload(ctx context.Context, names []string, matches func([]byte) bool) ([]byte, error) {
	for _, name := range names {
		object, _, err := r.store.Get(ctx, name)
		if errors.Is(err, objstore.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		if payload, err := layout.Unwrap(names[0], object); err != nil || matches(payload) {
			return payload, err
		}
	}
	return nil, nil
}

func (r *logReader) decodeSlot(ctx context.Context, encoded encodedSlot, reservation *slotReservation) (slot *Slot, err error) {
	slot = &Slot{Index: encoded.getIndex(), IsUndecided: encoded.getIndex() >= r.firstUndecided}
	name, body := layout.Body.Name(r.node, slot.Index), []byte(encoded[slotHeaderLength:])
	if err := reservation.reserveBody(ctx, body); err != nil {
		return nil, err
	}
	if len(body) == 0 {
		names := []string{name, objstore.GetSpareName(name)}
		body, err = r.readPayload(ctx, names, func(payload []byte) bool {
			return xxhash.Sum64(payload) == encoded.getHeader().bodyChecksum // A clone may have taken the other name.
		})
		if body == nil {
			return nil, cmp.Or(err, newMissingSlotError(names, r.end))
		}
		reservation.observeBody(body)
	}
	return slot, slot.decodeBody(name, body)
}

type slotFetch func(context.Context, *slotReservation) (*Slot, error)

// fetchSlots runs the fetches from first up to end in parallel, and calls newFetch and visit in order. It returns the index of
// the first fetch that gives no slot, or end.
func fetchSlots(ctx context.Context, first, end uint64, options ReadOptions, newFetch func(index uint64) slotFetch, visit func(*Slot) error) (uint64, error) {
	type fetchResult struct {
		slot        *Slot
		reservation *slotReservation
		err         error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	budget := newReadBudget(options.MaxReadAheadBytes)
	var queue []chan fetchResult
	maxDepth := min(cmp.Or(options.MaxParallelSlots, readAhead), readAhead)
	depth := maxDepth
	if end == UnknownEnd {
		depth = 2 // grows with each slot found, so that a short tail costs few requests
	}
	for index, next := first, first; index < end; index++ {
		for ; next < end && len(queue) < depth; next++ {
			fetch, reservation, fetched := newFetch(next), budget.newReservation(), make(chan fetchResult, 1)
			queue = append(queue, fetched)
			go func() {
				slot, err := fetch(ctx, reservation)
				reservation.finishFetch()
				options.reduceSlot(slot)
				fetched <- fetchResult{slot, reservation, err}
			}()
		}
		result := <-queue[0]
		queue, depth = queue[1:], min(depth+1, maxDepth)
		if result.err != nil || result.slot == nil {
			return index, result.err
		}
		if err := visit(result.slot); err != nil {
			return index, err
		}
		result.reservation.shrinkTo(0)
	}
	return end, nil
}
