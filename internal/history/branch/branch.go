// Package branch creates and deletes writable clusters that start from an instant of another one, and read its files in place.
package branch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/history"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	// MaxCount bounds the branches of a cluster, whose collector holds the file list of each in memory.
	MaxCount       = 100
	cleanupTimeout = 30 * time.Second
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// NewID returns the ID of a new branch with the given name. layout.GetBranchPrefix gives its location.
func NewID(name string) (string, error) {
	if !namePattern.MatchString(name) {
		return "", fmt.Errorf("branch name %.80q is invalid: use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return fmt.Sprintf("%s-%016x", name, rand.Uint64()), nil
}

// Request describes a new branch.
type Request struct {
	ID, Name string
	// Instant may be history.Latest.
	Instant hlc.Timestamp
	// Store is the storage of the branch. It must retry transient failures, as that of the parent must.
	Store    objstore.Store
	Identity *cluster.Identity
}

// Create creates a branch of the cluster in parent. After an error or a crash, the branch is deleted or has no cluster state.
func Create(ctx context.Context, parent objstore.Store, request Request) error {
	ctx, cancel := context.WithTimeoutCause(ctx, history.CreationTimeout, fmt.Errorf("the creation took more than %v", history.CreationTimeout))
	defer cancel()
	if view, err := cluster.NewClient(parent, nil).Refresh(ctx); err != nil {
		return err
	} else if view.IsBranch() {
		return errors.New("this cluster is a branch, and a branch cannot have branches; create one from its parent, or restore a backup of it into a new cluster")
	}
	store := objstore.NewReliable(parent)
	// While it is being created, a branch pins every file, so it must not wait for space.
	err := store.RunUnlessFull(ctx, func(ctx context.Context) error {
		if err := registerBranch(ctx, store, request); err != nil {
			return err
		}
		return objstore.NewReliable(request.Store).RunUnlessFull(ctx, func(ctx context.Context) error { return completeBranch(ctx, store, request) })
	})
	if err != nil {
		cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = deleteByID(cleanupCtx, store, request.ID) // The parent's collector repeats it.
	}
	return err
}

func completeBranch(ctx context.Context, parent objstore.Store, request Request) error {
	state, err := writeObjects(ctx, parent, request)
	if err != nil {
		return err
	}
	err = history.UpdateRegistry(ctx, parent, func(registry *history.Registry) error {
		entry := registry.FindBranch(request.ID)
		if entry == nil || entry.State == history.Branch_DELETED {
			return fmt.Errorf("branch %q was deleted during its creation", request.Name)
		}
		entry.SetState(history.Branch_READY)
		return nil
	})
	if err != nil {
		return err
	}
	return cluster.InitializeWithState(ctx, request.Store, state, request.Identity)
}

// selectBranches omits deleted branches and the entries of backups.
func selectBranches(branches []*history.Branch) []*history.Branch {
	return slices.DeleteFunc(slices.Clone(branches), func(entry *history.Branch) bool { return entry.State == history.Branch_DELETED || entry.IsBackup() })
}

func registerBranch(ctx context.Context, parent objstore.Store, request Request) error {
	added := &history.Branch{Id: request.ID, Name: request.Name, InstantUnixNanos: int64(request.Instant)}
	if added.SetState(history.Branch_CREATING); request.Instant == history.Latest {
		added.InstantUnixNanos = added.ChangedUnixNanos
	}
	return history.UpdateRegistry(ctx, parent, func(registry *history.Registry) error {
		switch existing := selectBranches(registry.Branches); {
		case registry.FindBranch(request.ID) != nil:
		case slices.ContainsFunc(existing, func(entry *history.Branch) bool { return entry.Name == request.Name }):
			return fmt.Errorf("branch %q already exists; choose another name, or run `spate branch delete %[1]s`", request.Name)
		case len(existing) >= MaxCount:
			return fmt.Errorf("the cluster has %d branches, which is the limit; delete one", MaxCount)
		default:
			registry.Branches = append(registry.Branches, added)
		}
		return nil
	})
}

// ErrNotFound reports that no branch has a given name.
var ErrNotFound = errors.New("the branch does not exist")

// Delete deletes the objects of a branch that is not running, and ends its pins. If it is interrupted after its first update, the parent's collector completes it.
func Delete(ctx context.Context, parent objstore.Store, name string) error {
	branches, err := history.ListBranches(ctx, parent)
	if err != nil {
		return err
	}
	for _, entry := range selectBranches(branches) {
		if entry.Name == name {
			return deleteStopped(ctx, objstore.NewReliable(parent), entry)
		}
	}
	return fmt.Errorf("%w: %.80q; see `spate branch list`", ErrNotFound, name)
}

// checkStopped fails if the branch has a working controller. Its nodes would go on acknowledging commits after the deletion.
func checkStopped(ctx context.Context, parent objstore.Store, entry *history.Branch) error {
	if isRunning, err := cluster.HasWorkingController(ctx, parent, layout.GetBranchPrefix(entry.Id)); err != nil {
		return fmt.Errorf("check whether branch %q is running: %w", entry.Name, err)
	} else if isRunning {
		return fmt.Errorf("branch %q is running, or another command is deleting it; stop its processes, then delete it", entry.Name)
	}
	return nil
}

func deleteStopped(ctx context.Context, parent *objstore.Reliable, entry *history.Branch) error {
	err := parent.RunUnlessFull(priority.WithReserve(ctx, priority.DeletionReserve), func(ctx context.Context) error { return checkStopped(ctx, parent, entry) })
	isStopped := err == nil
	if isStopped { // The branch must be unable to start before the collector may delete it.
		err = parent.Delete(ctx, []string{layout.GetBranchPrefix(entry.Id) + cluster.RootName})
	}
	if err == nil {
		err = deleteByID(ctx, parent, entry.Id)
	}
	if errors.Is(err, objstore.ErrFull) && entry.State == history.Branch_READY {
		return deleteWithoutSpace(ctx, parent, entry, isStopped)
	} else if errors.Is(err, objstore.ErrFull) {
		return fmt.Errorf("%w, and the deletion of branch %q must first write two small objects; add space or raise the quota", err, entry.Name)
	}
	return err
}

// deleteWithoutSpace is for a bucket that has reached its quota, and so refuses the challenge or the update of the registry. The parent's
// collector ignores a branch that has no object.
func deleteWithoutSpace(ctx context.Context, parent *objstore.Reliable, entry *history.Branch, isStopped bool) error {
	prefix := layout.GetBranchPrefix(entry.Id)
	if !isStopped {
		if hasStarted, err := cluster.HasEverStarted(ctx, parent, prefix); err != nil {
			return err
		} else if hasStarted {
			return fmt.Errorf("%w, so no test can show that branch %q is not running; add space, or stop its processes and delete the objects under %s",
				objstore.ErrFull, entry.Name, prefix)
		}
	}
	_, err := history.DeleteBranchObjects(ctx, parent, entry.Id)
	if err == nil {
		err = deleteByID(ctx, parent, entry.Id)
	}
	if errors.Is(err, objstore.ErrFull) {
		return nil
	}
	return err
}

func deleteByID(ctx context.Context, parent *objstore.Reliable, id string) error {
	updateCtx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	err := parent.RunUnlessFull(priority.WithReserve(updateCtx, priority.DeletionReserve), func(ctx context.Context) error {
		return history.UpdateRegistry(ctx, parent, func(registry *history.Registry) error {
			entry := registry.FindBranch(id)
			if entry == nil {
				return ErrNotFound
			}
			entry.SetState(history.Branch_DELETED)
			return nil
		})
	})
	if err == nil {
		_, err = history.DeleteBranchObjects(ctx, parent, id)
	}
	return err
}

// Description is the JSON form of a line of `spate branch list`.
type Description struct {
	Name string `json:"name"`
	// State is ready, or incomplete while the branch is being created or after that was interrupted.
	State     string    `json:"state"`
	At        time.Time `json:"at"`
	CreatedAt time.Time `json:"created_at"`
	// Prefix is relative to that of the parent.
	Prefix string `json:"prefix"`
}

// List returns the branches of the cluster in parent, oldest first.
func List(ctx context.Context, parent objstore.Store) ([]Description, error) {
	branches, err := history.ListBranches(ctx, parent)
	if err != nil {
		return nil, err
	}
	descriptions := []Description{}
	for _, entry := range selectBranches(branches) {
		description := Description{entry.Name, "ready", time.Unix(0, entry.InstantUnixNanos).UTC(), time.Unix(0, entry.ChangedUnixNanos).UTC(), layout.GetBranchPrefix(entry.Id)}
		if _, err := parent.Head(ctx, description.Prefix+cluster.RootName); errors.Is(err, objstore.ErrNotFound) {
			description.State = "incomplete"
		} else if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, description)
	}
	return descriptions, nil
}
