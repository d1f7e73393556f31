package objstore

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
)

// maxReadBackBytes is the largest object that a hedge reads back without having been refused.
const maxReadBackBytes = 256 << 10

// Create stores data under name unless the name exists. It returns nil when the stored bytes equal
// data, whichever attempt wrote them, and otherwise the other writer's bytes (non-nil even if empty).
// data must therefore identify its writer. After an error the object may exist or appear later.
func Create(ctx context.Context, store Store, name string, data []byte) (existing []byte, err error) {
	for {
		err := putIfAbsent(ctx, store, name, data)
		if !errors.Is(err, ErrPreconditionFailed) {
			return nil, err
		}
		stored, _, err := store.Get(ctx, name)
		switch {
		case errors.Is(err, ErrNotFound):
			continue // Deleted between the PUT and the GET.
		case err != nil:
			return nil, err
		case bytes.Equal(stored, data):
			return nil, nil
		case stored == nil:
			return []byte{}, nil
		default:
			return stored, nil
		}
	}
}

// putIfAbsent may also succeed if the object already holds data.
func putIfAbsent(ctx context.Context, store Store, name string, data []byte) (err error) {
	r, isReliable := store.(*Reliable)
	if !isReliable || len(data) > maxReadBackBytes {
		_, err = store.Put(ctx, name, data, Condition{IfAbsent: true})
		return err
	}
	var runningCount atomic.Int32
	_, err = r.runPut(ctx, data, func(ctx context.Context) (string, error) {
		defer runningCount.Add(-1)
		if isHedge := runningCount.Add(1) > 1; isHedge {
			return "", r.putAndReadBack(ctx, name, data)
		}
		return r.store.Put(ctx, name, data, Condition{IfAbsent: true})
	})
	return err
}

// putAndReadBack is the hedge of a conditional PUT. The slow attempt has often taken effect already, so
// reading the object only after a refusal would cost another round.
func (r *Reliable) putAndReadBack(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holdsData := func() bool {
		r.operations[OpGet].requests.Add(1)
		stored, _, err := r.store.Get(ctx, name)
		return err == nil && bytes.Equal(stored, data)
	}
	isStored := make(chan bool, 1)
	go func() {
		isEqual := holdsData()
		if isStored <- isEqual; isEqual {
			cancel()
		}
	}()
	_, err := r.store.Put(ctx, name, data, Condition{IfAbsent: true})
	if err == nil || <-isStored || errors.Is(err, ErrPreconditionFailed) && holdsData() {
		return nil
	}
	return err
}
