package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	registryName = "cluster/branches"
	// CreationTimeout is the time after which a collector deletes a branch that is still being created, or the entry of a backup that
	// has not been renewed.
	CreationTimeout = 5 * time.Minute
	// deletionDuration is the least time for which a collector deletes what the processes of a deleted branch still write.
	deletionDuration = 10 * time.Minute
)

func getInheritedFilesName(id string) string {
	return layout.GetBranchPrefix(id) + "cluster/inherited-files"
}

// WriteInheritedFiles must precede the update that makes the branch READY.
func WriteInheritedFiles(ctx context.Context, store objstore.Store, id string, files iter.Seq[lsm.FileID]) error {
	_, err := writeObject(ctx, store, getInheritedFilesName(id), &InheritedFiles{Files: appendFiles(nil, files)})
	return err
}

func readRegistry(ctx context.Context, store objstore.Store) (registry *Registry, etag string, err error) {
	registry = &Registry{}
	if etag, err = readObject(ctx, store, registryName, registry); errors.Is(err, objstore.ErrNotFound) {
		// The registry precedes every object of a branch, so without it the collector would delete what that branch reads.
		var objects []objstore.Object
		if objects, err = store.List(ctx, layout.BranchDirectory); len(objects) > 0 {
			if etag, err = readObject(ctx, store, registryName, registry); errors.Is(err, objstore.ErrNotFound) {
				err = fmt.Errorf("%w; restore it, or delete every branch by deleting the objects under %s", err, layout.BranchDirectory)
			}
		}
	}
	return registry, etag, err
}

// ListBranches returns the entries of the registry.
func ListBranches(ctx context.Context, store objstore.Store) ([]*Branch, error) {
	registry, _, err := readRegistry(ctx, store)
	return registry.Branches, err
}

// UpdateRegistry stores the result of edit unless that fails. edit may run again, also on a registry that has its earlier result.
func UpdateRegistry(ctx context.Context, store objstore.Store, edit func(*Registry) error) error {
	for {
		registry, etag, err := readRegistry(ctx, store)
		if err == nil {
			err = edit(registry)
		}
		if err == nil {
			registry.Token = rand.Uint64()
			_, err = swapObject(ctx, store, registryName, etag, registry)
		}
		if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return err
		}
	}
}

// FindBranch returns the entry with id, or nil.
func (r *Registry) FindBranch(id string) *Branch {
	if index := slices.IndexFunc(r.Branches, func(branch *Branch) bool { return branch.Id == id }); index >= 0 {
		return r.Branches[index]
	}
	return nil
}

// IsBackup reports whether the entry only pins the files that a backup is copying.
func (b *Branch) IsBackup() bool { return b.Name == "" }

// SetState also records the time.
func (b *Branch) SetState(state Branch_State) {
	b.State, b.ChangedUnixNanos = state, time.Now().UnixNano()
}

func (b *Branch) getStateAge() time.Duration { return time.Since(time.Unix(0, b.ChangedUnixNanos)) }

// DeleteBranchObjects requires that the branch is DELETED, or does not run. It returns how many objects it found.
func DeleteBranchObjects(ctx context.Context, store objstore.Store, id string) (int, error) {
	prefix := layout.GetBranchPrefix(id)
	objects, err := store.List(ctx, prefix)
	if err != nil || len(objects) == 0 {
		return 0, err
	}
	// Without the cluster state no process starts, and no log is recovered from a part of its objects.
	if err := store.Delete(ctx, []string{prefix + cluster.RootName}); err != nil {
		return 0, err
	}
	var names []string
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return len(names), store.Delete(ctx, names)
}

// updateBranches reads the pins of the branches, and completes the creations and deletions that were interrupted.
func (k *Keeper) updateBranches(ctx context.Context) error {
	branches, err := ListBranches(ctx, k.Store)
	if err != nil {
		return err
	}
	inherited, isSuspended, branchCount := map[string]map[objectID]bool{}, false, 0
	for _, branch := range branches {
		isEmpty, err := k.isBranchEmpty(ctx, branch)
		if err != nil {
			if k.inheritedFiles[branch.Id] == nil || ctx.Err() != nil {
				return err
			}
			k.Logger.Warn("a branch keeps its pins, because the check of its objects failed", "branch", branch.Name, "error", err)
		}
		if branch.State != Branch_READY || isEmpty || branch.IsBackup() && branch.getStateAge().Abs() >= CreationTimeout {
			// A backup starts again if it misses a file, so its entry can lose its effect without a write.
			isIgnored := branch.IsBackup() && (k.Store.IsFull() || branch.getStateAge().Abs() >= CreationTimeout)
			isSuspended = isSuspended || branch.State == Branch_CREATING && !isIgnored
			if err := k.Store.RunUnlessFull(priority.WithReserve(ctx, priority.DeletionReserve), func(ctx context.Context) error { return k.cleanUpBranch(ctx, branch) }); err != nil && ctx.Err() == nil {
				k.Logger.Warn("the deletion of a branch is postponed", "branch", branch.Name, "error", err)
			}
		} else if inherited[branch.Id] = k.inheritedFiles[branch.Id]; inherited[branch.Id] == nil {
			list := &InheritedFiles{}
			if _, err := readObject(ctx, k.Store, getInheritedFilesName(branch.Id), list); isLost(err) && branch.IsBackup() {
				delete(inherited, branch.Id) // The backup has ended, or starts again if it misses a file.
				continue
			} else if err != nil {
				return fmt.Errorf("%w; if that object is lost, run `spate branch delete %s`", err, branch.Name)
			}
			inherited[branch.Id] = newFileSet(list.Files)
		}
		if inherited[branch.Id] != nil && !branch.IsBackup() {
			branchCount++
		}
	}
	if k.IsSuspended && !isSuspended {
		k.ReleaseCount++
	}
	k.IsSuspended, k.branchCount = isSuspended, branchCount
	k.setInheritedFiles(inherited)
	return nil
}

// isBranchEmpty reports whether every object of a READY branch has been deleted, which ends its pins without a write.
func (k *Keeper) isBranchEmpty(ctx context.Context, branch *Branch) (bool, error) {
	if branch.State != Branch_READY || branch.IsBackup() {
		return false, nil
	} else if _, err := k.Store.Head(ctx, getInheritedFilesName(branch.Id)); !errors.Is(err, objstore.ErrNotFound) {
		return false, err
	}
	objects, err := k.Store.List(ctx, layout.GetBranchPrefix(branch.Id))
	return err == nil && len(objects) == 0, err
}

func (k *Keeper) cleanUpBranch(ctx context.Context, branch *Branch) error {
	if branch.State != Branch_DELETED {
		if branch.getStateAge().Abs() < CreationTimeout && (branch.State != Branch_READY || branch.IsBackup()) {
			return nil
		}
		return UpdateRegistry(ctx, k.Store, func(registry *Registry) error {
			if current := registry.FindBranch(branch.Id); current != nil && current.State == branch.State {
				current.SetState(Branch_DELETED)
			}
			return nil
		})
	}
	if objectCount, err := DeleteBranchObjects(ctx, k.Store, branch.Id); err != nil || objectCount > 0 || branch.getStateAge() < deletionDuration {
		return err
	}
	return UpdateRegistry(ctx, k.Store, func(registry *Registry) error {
		registry.Branches = slices.DeleteFunc(registry.Branches, func(current *Branch) bool { return current.Id == branch.Id })
		return nil
	})
}
