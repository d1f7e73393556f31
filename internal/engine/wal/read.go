package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
)

// UnknownEnd makes Read stop where the head does. Without a head, it stops at the first slot that is absent or a seal, and
// returns ErrLostSlot if any later slot shows that this one was durable.
const UnknownEnd = math.MaxUint64

// readAhead is the number of slots that Read fetches in parallel.
const readAhead = 256

// ErrMissingSlot reports a slot below the recorded end that is absent or a seal (I3).
var ErrMissingSlot = errors.New("log slot below the recorded end holds no data")

// ReadOptions bounds the memory of a read whose caller keeps few of the records.
type ReadOptions struct {
	// MaxParallelSlots lowers readAhead, unless it is 0.
	MaxParallelSlots int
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

type readResult struct {
	slot *Slot
	err  error
}

func newMissingSlotError(node, index, end uint64) error {
	return fmt.Errorf("%w: %w", ErrMissingSlot, newLostSlotError(node, index, fmt.Sprint("the end at slot ", end)))
}

// Read calls visit for the slots from first up to end, in order. The head, if there is one, must have reached end.
//
// It passes over the versions that a reverted machine has written. Such a machine starts at most window slots, so a
// slot is part of the log if that many successors are chained to it, or all up to the last.
func Read(ctx context.Context, store objstore.Store, node, first, end uint64, visit func(*Slot) error) error {
	return ReadWithOptions(ctx, store, node, first, end, ReadOptions{}, visit)
}

// ReadWithOptions is Read with options.
func ReadWithOptions(ctx context.Context, store objstore.Store, node, first, end uint64, options ReadOptions, visit func(*Slot) error) error {
	if end == UnknownEnd {
		if current, err := readHead(ctx, store, node); err != nil {
			return err
		} else if current.coversSlots(first) {
			end = current.SlotCount
		}
	}
	var chain []*Slot
	visitChain := func(keptCount int) (err error) {
		for ; len(chain) > keptCount && err == nil; chain = chain[1:] {
			err, chain[0] = visit(chain[0]), nil
		}
		return err
	}
	err := fetchSlots(ctx, store, node, first, end, options, func(slot *Slot) error {
		chain = append(chain, slot)
		if len(chain) > 1 && !slot.canFollow(chain[len(chain)-2].checksum) {
			if err := repairChain(ctx, store, node, end, chain); err != nil {
				return err
			}
		}
		return visitChain(window)
	})
	if err != nil {
		return err
	}
	return visitChain(0)
}

// repairChain replaces each slot of chain by the version that is part of the log.
func repairChain(ctx context.Context, store objstore.Store, node, end uint64, chain []*Slot) (err error) {
	for offset, fetched := range chain {
		switch chain[offset], err = resolveSlot(ctx, store, node, fetched.Index); {
		case err != nil:
			return err
		case chain[offset] == nil:
			return newMissingSlotError(node, fetched.Index, end)
		case offset > 0 && !chain[offset].canFollow(chain[offset-1].checksum):
			return newMissingSlotError(node, fetched.Index-1, end)
		}
	}
	return nil
}

// fetchSlots is Read, except that only the slot before end is certain to be the version that is part of the log.
func fetchSlots(ctx context.Context, store objstore.Store, node, first, end uint64, options ReadOptions, visit func(*Slot) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []chan readResult
	maxDepth := min(cmp.Or(options.MaxParallelSlots, readAhead), readAhead)
	depth := maxDepth
	if end == UnknownEnd {
		depth = 2 // grows with each slot found, so that a short tail costs few requests
	}
	for index, next := first, first; index < end; index++ {
		for ; next < end && len(queue) < depth; next++ {
			fetched := make(chan readResult, 1)
			queue = append(queue, fetched)
			go func(index uint64) {
				read := readSlot
				if index == end-1 {
					read = resolveSlot
				}
				slot, err := read(ctx, store, node, index)
				options.reduceSlot(slot)
				fetched <- readResult{slot, err}
			}(next)
		}
		result := <-queue[0]
		queue, depth = queue[1:], min(depth+1, maxDepth)
		switch {
		case result.err != nil:
			return result.err
		case result.slot == nil && end == UnknownEnd:
			return checkEnd(ctx, store, node, index)
		case result.slot == nil:
			return newMissingSlotError(node, index, end)
		}
		if err := visit(result.slot); err != nil {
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

// resolveSlot is readSlot for a slot that the head counts. Of two versions, it returns the one whose checksum the head or
// the next slot holds.
func resolveSlot(ctx context.Context, store objstore.Store, node, index uint64) (*Slot, error) {
	var versions slotVersions
	var reads errgroup.Group
	for nameIndex, name := range ListNames(node, index) {
		reads.Go(func() (err error) {
			versions[nameIndex], err = ReadObject(ctx, store, node, index, name)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if versions[0] == nil || versions[1] == nil || versions[0].checksum == versions[1].checksum {
		return cmp.Or(versions[:]...), nil
	}
	current, err := readHead(ctx, store, node)
	if err != nil {
		return nil, err
	}
	expected := current.LastChecksum
	if index+1 < current.SlotCount {
		next, err := resolveSlot(ctx, store, node, index+1)
		if next == nil {
			return nil, err
		}
		expected = next.previousChecksum
	}
	return versions.findVersion(func(slot *Slot) bool { return !slot.isChained || slot.checksum == expected }), nil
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
