package objstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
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

// ErrUnsupportedStore reports that Probe saw the store ignore or misapply a condition.
var ErrUnsupportedStore = errors.New("the object store does not support conditional writes")

// Probe returns ErrUnsupportedStore unless If-None-Match and If-Match work. It takes four sequential
// rounds on one temporary object under "probe/". Pass a Reliable store to survive transient errors.
func Probe(ctx context.Context, store Store) error {
	name := "probe/" + rand.Text()
	first, second, refused := []byte("first"), []byte("second"), []byte("refused")

	etag, err := putOwnObject(ctx, store, name, first, Condition{IfAbsent: true})
	if err == nil {
		_, err = putOwnObject(ctx, store, name, second, Condition{IfMatch: etag})
	}
	if err == nil {
		var checks errgroup.Group
		checks.Go(func() error { return expectRefusal(ctx, store, name, refused, Condition{IfMatch: etag}) })
		checks.Go(func() error { return expectRefusal(ctx, store, name, refused, Condition{IfAbsent: true}) })
		checks.Go(func() error { return expectAbsence(ctx, store, name+"-absent") })
		err = checks.Wait()
	}
	if err != nil && !errors.Is(err, ErrUnsupportedStore) {
		return fmt.Errorf("probe object %q: %w", name, err)
	}
	return errors.Join(err, store.Delete(ctx, []string{name}))
}

// putOwnObject makes a PUT that has no competing writer, so its condition must hold.
func putOwnObject(ctx context.Context, store Store, name string, data []byte, condition Condition) (string, error) {
	etag, err := store.Put(ctx, name, data, condition)
	if !errors.Is(err, ErrPreconditionFailed) {
		return etag, err
	}
	stored, etag, err := store.Get(ctx, name)
	if errors.Is(err, ErrNotFound) || (err == nil && !bytes.Equal(stored, data)) {
		return "", fmt.Errorf("%w: it refused a PUT whose condition %+v held", ErrUnsupportedStore, condition)
	}
	return etag, err
}

func expectRefusal(ctx context.Context, store Store, name string, data []byte, condition Condition) error {
	_, err := store.Put(ctx, name, data, condition)
	switch {
	case err == nil:
		return fmt.Errorf("%w: it accepted a PUT whose condition %+v did not hold", ErrUnsupportedStore, condition)
	case errors.Is(err, ErrPreconditionFailed):
		return nil
	default:
		return err
	}
}

func expectAbsence(ctx context.Context, store Store, name string) error {
	_, _, err := store.Get(ctx, name)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case errors.Is(err, ErrRejected):
		return fmt.Errorf("read an absent object (Amazon S3 answers 403 without the s3:ListBucket permission): %w", err)
	default:
		return err
	}
}
