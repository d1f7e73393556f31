package wal

import (
	"context"
	"errors"
	"fmt"
	"math"

	"spate/internal/objstore"
)

// UnknownEnd makes Read stop at the first slot that is absent or a seal. It returns ErrLostSlot if any later slot shows
// that this one was durable.
const UnknownEnd = math.MaxUint64

// readAhead is the number of slots that Read fetches in parallel.
const readAhead = 256

// ErrMissingSlot reports a slot below the recorded end that is absent or a seal (I3).
var ErrMissingSlot = errors.New("log slot below the recorded end holds no data")

type readResult struct {
	slot *Slot
	err  error
}

// Read calls visit for the slots from first up to end, in order.
func Read(ctx context.Context, store objstore.Store, node, first, end uint64, visit func(*Slot) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []chan readResult
	depth := readAhead
	if end == UnknownEnd {
		depth = 2 // grows with each slot found, so that a short tail costs few requests
	}
	for index, next := first, first; index < end; index++ {
		for ; next < end && len(queue) < depth; next++ {
			fetched := make(chan readResult, 1)
			queue = append(queue, fetched)
			go func(index uint64) {
				slot, err := readSlot(ctx, store, node, index)
				fetched <- readResult{slot, err}
			}(next)
		}
		head := <-queue[0]
		queue, depth = queue[1:], min(depth+1, readAhead)
		switch {
		case head.err != nil:
			return head.err
		case head.slot == nil && end == UnknownEnd:
			return checkEnd(ctx, store, node, index)
		case head.slot == nil:
			return fmt.Errorf("%w: %w", ErrMissingSlot, newLostSlotError(node, index, fmt.Sprint("the end at slot ", end)))
		}
		if err := visit(head.slot); err != nil {
			return err
		}
	}
	return nil
}

// FindSlot returns nil if an object exists under either name of a slot, and objstore.ErrNotFound if neither does.
func FindSlot(ctx context.Context, store objstore.Store, node, index uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names := ListNames(node, index)
	results := make(chan error, len(names))
	for _, name := range names { // The server of one name may be the reason that the writer used the other.
		go func() {
			_, err := store.Head(ctx, name)
			results <- err
		}()
	}
	failure := objstore.ErrNotFound
	for range names {
		err := <-results
		if err == nil {
			return nil
		} else if !errors.Is(err, objstore.ErrNotFound) {
			failure = err
		}
	}
	return failure
}

// readSlot returns nil if neither name of the slot holds data.
func readSlot(ctx context.Context, store objstore.Store, node, index uint64) (*Slot, error) {
	for _, name := range ListNames(node, index) {
		if slot, err := ReadObject(ctx, store, node, index, name); slot != nil || err != nil {
			return slot, err
		}
	}
	return nil, nil
}

// ReadObject reads one of ListNames. It returns nil if that object is absent or a seal.
func ReadObject(ctx context.Context, store objstore.Store, node, index uint64, name string) (*Slot, error) {
	object, _, err := store.Get(ctx, name)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeSlot(node, index, object)
}
