package backup

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
	"spate/internal/engine/lsm"
	"spate/internal/history"
	"spate/internal/history/branch"
	"spate/internal/objstore"
)

const (
	renewalInterval = history.CreationTimeout / 5
	releaseTimeout  = 10 * time.Second
)

// pin keeps the cluster's collector from deleting files, as an entry without a name in the registry of branches. The collector
// removes one that is not renewed. A backup that has lost its pin may miss a file, and then starts again.
type pin struct {
	store *objstore.Reliable
	id    string
	// isSkipped is set if the store is full, which must not prevent a backup.
	isSkipped bool
}

func newPin(store objstore.Store) *pin {
	id, _ := branch.NewID("backup") // The name is valid.
	return &pin{store: objstore.NewReliable(store), id: id}
}

func (p *pin) runUnlessFull(ctx context.Context, write func(context.Context) error) error {
	if p.isSkipped {
		return nil
	}
	err := p.store.RunUnlessFull(priority.WithReserve(ctx, priority.DeletionReserve), write)
	if p.isSkipped = errors.Is(err, objstore.ErrFull); p.isSkipped {
		return nil
	}
	return err
}

// setState changes the entry, unless it has been deleted.
func (p *pin) setState(ctx context.Context, state history.Branch_State) error {
	return history.UpdateRegistry(ctx, p.store, func(registry *history.Registry) error {
		entry := registry.FindBranch(p.id)
		if entry == nil && state == history.Branch_CREATING {
			entry = &history.Branch{Id: p.id}
			registry.Branches = append(registry.Branches, entry)
		}
		if entry != nil && entry.State != history.Branch_DELETED {
			entry.SetState(state)
		}
		return nil
	})
}

func (p *pin) suspendCollection(ctx context.Context) error {
	return p.runUnlessFull(ctx, func(ctx context.Context) error { return p.setState(ctx, history.Branch_CREATING) })
}

func (p *pin) limitToFiles(ctx context.Context, files iter.Seq[lsm.FileID]) error {
	return p.runUnlessFull(ctx, func(ctx context.Context) error {
		if err := history.WriteInheritedFiles(ctx, p.store, p.id, files); err != nil {
			return err
		}
		return p.setState(ctx, history.Branch_READY)
	})
}

func (p *pin) startRenewals(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for !p.isSkipped && ctxtime.Sleep(ctx, renewalInterval) {
			_ = p.setState(priority.WithReserve(ctx, priority.DeletionReserve), history.Branch_READY) // The next renewal repeats it.
		}
	})
	return func() { cancel(); renewals.Wait() }
}

// release ends the pin. The collector completes what fails here.
func (p *pin) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	_ = p.store.RunUnlessFull(priority.WithReserve(ctx, priority.DeletionReserve), func(ctx context.Context) error {
		if _, err := history.DeleteBranchObjects(ctx, p.store, p.id); err != nil {
			return err
		}
		return history.UpdateRegistry(ctx, p.store, func(registry *history.Registry) error {
			registry.Branches = slices.DeleteFunc(registry.Branches, func(entry *history.Branch) bool { return entry.Id == p.id })
			return nil
		})
	})
}
