package objstore

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore/layout"
)

const listConcurrency = 8

// VisitObjects calls visit for every object of kind, one call at a time.
func VisitObjects(ctx context.Context, store Store, kind layout.Kind, visit func(node, sequence uint64, object Object)) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	for _, prefix := range kind.ListPrefixes() {
		group.Go(func() error {
			objects, err := store.List(ctx, prefix)
			mu.Lock()
			defer mu.Unlock()
			for _, object := range objects {
				if node, sequence, ok := kind.ParseName(object.Name); ok {
					visit(node, sequence, object)
				}
			}
			return err
		})
	}
	return group.Wait()
}
