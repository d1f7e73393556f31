package objstore

import (
	"bytes"
	"context"
	"errors"
)

// Create stores data under name unless the name exists. It returns nil when the stored bytes equal
// data, whichever attempt wrote them, and otherwise the other writer's bytes (non-nil even if empty).
// data must therefore identify its writer. After an error the object may exist or appear later.
func Create(ctx context.Context, store Store, name string, data []byte) (existing []byte, err error) {
	return createAndReadBack(ctx, store, data, func() (string, error) {
		_, err := store.Put(ctx, name, data, Condition{IfAbsent: true})
		return name, err
	})
}

// createAndReadBack implements Create. putIfAbsent returns the name that its result is about.
func createAndReadBack(ctx context.Context, store Store, data []byte, putIfAbsent func() (string, error)) (existing []byte, err error) {
	for {
		name, err := putIfAbsent()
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

// Swap is a conditional PUT that succeeds if it meets its own duplicate. data must therefore be unique.
func Swap(ctx context.Context, store Store, name string, data []byte, condition Condition) (etag string, err error) {
	etag, err = store.Put(ctx, name, data, condition)
	if errors.Is(err, ErrPreconditionFailed) {
		if stored, storedETag, _ := store.Get(ctx, name); bytes.Equal(stored, data) {
			return storedETag, nil
		}
	}
	return etag, err
}
