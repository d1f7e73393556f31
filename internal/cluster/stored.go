package cluster

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

// RootName is the name of the object that holds the cluster state.
const RootName = "cluster/state"

const snapshotPrefix = "cluster/snapshot/"

var (
	// ErrAlreadyInitialized reports that Initialize found a cluster state.
	ErrAlreadyInitialized = errors.New("the store already holds a cluster")
	// ErrNotInitialized reports that the store holds no cluster state.
	ErrNotInitialized = errors.New("the store holds no cluster: check its address, or run spate init")
	// ErrStateMissing reports a store that has been in use and holds no cluster state.
	ErrStateMissing = errors.New("the object " + RootName + " is missing")
)

// Initialize stores the first cluster state, which has one unowned range. It changes nothing and
// returns ErrAlreadyInitialized if a controller has ever used the store.
func Initialize(ctx context.Context, store objstore.Store) error {
	all := keys.AllRoutes()
	first := &State{
		Version: 1, NextNodeId: 1, NextEpoch: 2, Counters: &Counters{},
		Ranges: []*Range{{Id: 1, Start: all.Start, End: all.End, IsInitial: true}},
	}
	return createRoot(ctx, store, &Root{Deltas: []*Delta{{Changes: first}}})
}

// InitializeWithState is Initialize for a cluster that starts with data. first must have version 1.
func InitializeWithState(ctx context.Context, store objstore.Store, first *State, identity *Identity) error {
	return createRoot(ctx, store, &Root{Deltas: []*Delta{{Changes: first}}, Identity: identity, ProtocolVersion: rpc.ProtocolVersion})
}

func createRoot(ctx context.Context, store objstore.Store, root *Root) error {
	existing, err := objstore.Create(ctx, objstore.NewReliable(store), RootName, encodeObject(RootName, root))
	if existing != nil {
		return ErrAlreadyInitialized
	}
	return err
}

func getSnapshotName(version uint64) string { return snapshotPrefix + strconv.FormatUint(version, 10) }

func encodeObject(name string, message rpc.Message) []byte {
	payload := make([]byte, message.SizeVT())
	_, _ = message.MarshalToSizedBufferVT(payload) // proto3 marshalling cannot fail
	return layout.Wrap(name, payload)
}

func readObject(ctx context.Context, store objstore.Store, name string, message rpc.Message) (etag string, err error) {
	data, etag, err := store.Get(ctx, name)
	if err == nil {
		data, err = layout.Unwrap(name, data)
	}
	if err == nil {
		err = message.UnmarshalVT(data)
	}
	if err != nil {
		return "", fmt.Errorf("read %s: %w", name, err)
	}
	return etag, nil
}

func readRoot(ctx context.Context, store objstore.Store) (root *Root, etag string, err error) {
	root = &Root{}
	etag, err = readObject(ctx, store, RootName, root)
	if errors.Is(err, objstore.ErrNotFound) {
		err = ErrNotInitialized
	} else if err == nil && len(root.Deltas) == 0 {
		err = fmt.Errorf("%w: %s has no version", layout.ErrCorrupt, RootName)
	}
	return root, etag, err
}

// ReadRoot returns the object RootName, whichever cluster or build has written it.
func ReadRoot(ctx context.Context, store objstore.Store) (*Root, error) {
	root, _, err := readRoot(ctx, store)
	return root, err
}

func (r *Root) getVersion() uint64 { return r.Deltas[len(r.Deltas)-1].GetChanges().GetVersion() }

// storedState is the root object and the state that it describes.
type storedState struct {
	root *Root
	etag string
	view *View
}

// readState reads the snapshot only if known, an earlier version, is older than it.
func readState(ctx context.Context, store objstore.Store, known *View) (storedState, error) {
	var missingVersion uint64
	for {
		root, etag, err := readRoot(ctx, store)
		if errors.Is(err, ErrNotInitialized) && known.Version > 0 {
			return storedState{}, fmt.Errorf("%w: version %d was read earlier", ErrStateMissing, known.Version)
		} else if err != nil {
			return storedState{}, err
		}
		if root.getVersion() < known.Version {
			return storedState{}, fmt.Errorf("%s went back from version %d to %d", RootName, known.Version, root.getVersion())
		}
		base := known
		if known.Version < root.SnapshotVersion {
			base = &View{State: &State{}}
			_, err := readObject(ctx, store, getSnapshotName(root.SnapshotVersion), base.State)
			if errors.Is(err, objstore.ErrNotFound) && missingVersion != root.SnapshotVersion {
				missingVersion = root.SnapshotVersion // superseded and deleted since the root was read
				continue
			} else if err != nil {
				return storedState{}, err
			}
		}
		view, err := base.applyDeltas(root.Deltas)
		return storedState{root, etag, view}, err
	}
}

// DeleteOldSnapshots deletes the snapshots below the one that the root names, which only rises.
func DeleteOldSnapshots(ctx context.Context, store objstore.Store) error {
	objects, err := store.List(ctx, snapshotPrefix)
	if err != nil || len(objects) < 2 {
		return err
	}
	root, _, err := readRoot(ctx, store)
	if err != nil {
		return err
	}
	var names []string
	for _, object := range objects {
		version, err := strconv.ParseUint(strings.TrimPrefix(object.Name, snapshotPrefix), 10, 64)
		if err == nil && version < root.SnapshotVersion {
			names = append(names, object.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return store.Delete(ctx, names)
}

// WriteObject stores message under name, with a checksum.
func WriteObject(ctx context.Context, store objstore.Store, name string, message rpc.Message) error {
	_, err := store.Put(ctx, name, encodeObject(name, message), objstore.Condition{DiscardsReplaced: true})
	return err
}

// UpdateObject stores replacement under name, unless an object exists there and isCurrent returns true once that has been decoded into existing.
func UpdateObject(ctx context.Context, store objstore.Store, name string, existing, replacement rpc.Message, isCurrent func() bool) error {
	for {
		etag, err := readObject(ctx, store, name, existing)
		isAbsent := errors.Is(err, objstore.ErrNotFound)
		if !isAbsent && (err != nil || isCurrent()) {
			return err
		}
		_, err = store.Put(ctx, name, encodeObject(name, replacement), objstore.Condition{IfAbsent: isAbsent, IfMatch: etag, DiscardsReplaced: true})
		if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return err
		}
	}
}

// ReadObject decodes what WriteObject has stored under name.
func ReadObject(ctx context.Context, store objstore.Store, name string, message rpc.Message) error {
	_, err := readObject(ctx, store, name, message)
	return err
}
