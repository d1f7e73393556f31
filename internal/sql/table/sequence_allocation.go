package table

import (
	"context"
	"errors"
	"fmt"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
)

// allocation is one update of a counter. It runs on the counter's owner: every node needs a few per second, and a round trip
// under the counter's lock would limit them to about 250. See journal/decisions/sequence-blocks.md.
type allocation struct {
	sequence catalog.Sequence
	request  blockRequest

	// before, of which only the state is returned by another node, and allocated are the results.
	before    counter
	allocated block
	// isDefinitionLocked replaces errDefinitionLocked in a reply, which could not be told from a lost call.
	isDefinitionLocked bool
}

func (b *block) listFields() []*int64 {
	return []*int64{&b.first, &b.count, &b.width, &b.stride, &b.usedCount}
}

// fieldList names the fields that a call or its reply carries.
type fieldList struct {
	integers []*int64
	flags    []*bool
}

func (a *allocation) listArguments(nowNanos *int64) fieldList {
	r := &a.request
	integers := append(r.latest.listFields(), nowNanos, &r.neededCount, &r.surplusCount, &r.size)
	return listSequenceFields(&a.sequence, integers, &r.isBlockSuperseded)
}

// listSequenceFields lists integers and flags, and then the fields of s that an update of its counter needs.
func listSequenceFields(s *catalog.Sequence, integers []*int64, flags ...*bool) fieldList {
	return fieldList{
		append(integers, &s.CounterID, &s.Increment, &s.Minimum, &s.Maximum, &s.Cache, &s.Initial.Value),
		append(flags, &s.Cycles, &s.Initial.IsCalled),
	}
}

func (a *allocation) listResults(lifetime *time.Duration) fieldList {
	return fieldList{append(a.allocated.listFields(), (*int64)(lifetime), &a.before.state.Value), []*bool{&a.before.state.IsCalled, &a.isDefinitionLocked}}
}

func (l fieldList) encodeValues() []int64 {
	values := make([]int64, 1, 1+len(l.integers))
	for bit, flag := range l.flags {
		if *flag {
			values[0] |= 1 << bit
		}
	}
	for _, integer := range l.integers {
		values = append(values, *integer)
	}
	return values
}

// decodeValues reverses encodeValues, and returns the further values.
func (l fieldList) decodeValues(values []int64) ([]int64, error) {
	if len(values) <= len(l.integers) {
		return nil, fmt.Errorf("sequence allocation has %d values: expected at least %d", len(values), 1+len(l.integers))
	}
	for bit, flag := range l.flags {
		*flag = values[0]&(1<<bit) != 0
	}
	for index, integer := range l.integers {
		*integer = values[1+index]
	}
	return values[1+len(l.integers):], nil
}

// allocateAtOwner fills in the results of a. After a failed call it runs a on this node, which reports the exact error
// or waits for the counter's next owner.
func (s *Sequences) allocateAtOwner(a *allocation) error {
	ctx := context.Background()
	arguments := append(a.listArguments(new(a.request.now.UnixNano())).encodeValues(), a.request.previousValues...)
	results, err := s.db.CallOwner(ctx, getCounterKey(&a.sequence), arguments)
	if _, isUnavailable := errors.AsType[*kv.RetryError](err); isUnavailable { // this node has run it
		return err
	} else if err != nil {
		// The call may have returned the unused values to the counter, and another node may have them by now.
		a.request.latest.usedCount = a.request.latest.count
		return s.commitAllocation(ctx, a)
	}
	var lifetime time.Duration
	_, err = a.listResults(&lifetime).decodeValues(results)
	a.allocated.expiresAt = a.request.now.Add(lifetime)
	if a.isDefinitionLocked {
		return errDefinitionLocked
	}
	return err
}

// serveAllocation is the kv.Procedure of counterIndex.
func (s *Sequences) serveAllocation(ctx context.Context, arguments []int64) ([]int64, error) {
	var a allocation
	var nowNanos int64
	previousValues, err := a.listArguments(&nowNanos).decodeValues(arguments)
	if err != nil {
		return nil, err
	}
	a.request.previousValues, a.request.now = previousValues, time.Unix(0, nowNanos)
	err = s.commitAllocation(ctx, &a)
	a.isDefinitionLocked = errors.Is(err, errDefinitionLocked)
	if err != nil && !a.isDefinitionLocked {
		return nil, err
	}
	return a.listResults(new(a.allocated.expiresAt.Sub(a.request.now))).encodeValues(), nil
}

func (s *Sequences) commitAllocation(ctx context.Context, a *allocation) error {
	return s.runTransaction(ctx, func(ctx context.Context, transaction kv.Txn) (err error) {
		_, err = transaction.Get(ctx, getSequenceKey(definitionIndex, &a.sequence), kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait})
		if errors.Is(err, kv.ErrLockUnavailable) {
			return errDefinitionLocked
		} else if err != nil {
			return err
		}
		a.before, a.allocated, err = advanceCounter(ctx, transaction, &a.sequence, a.request)
		return err
	})
}
