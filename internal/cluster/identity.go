package cluster

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

const adoptRemedy = "stop every process that uses this store, then run `spate init` or `spate dev` once with --adopt"

var (
	// ErrForeignState reports a cluster state that belongs to another location or to other credentials.
	ErrForeignState = errors.New("the cluster state belongs to another cluster")
	// ErrNewerVersion reports a cluster state that a later protocol version has written.
	ErrNewerVersion = errors.New("upgrade Spate")
	// ErrNotUpgraded reports a cluster state that only an earlier protocol version has written.
	ErrNotUpgraded = errors.New("the cluster has an earlier version until a controller of this version has started")
)

// NewIdentity returns an identity with a random ID.
func NewIdentity(storeURL string, authority []byte) *Identity {
	return &Identity{Id: cryptorand.Text(), Location: strings.TrimRight(storeURL, "/"), Authority: authority}
}

// GetGeneration returns the generation that c follows, which is that of its first read.
func (c *Client) GetGeneration() string { return c.identity.Load().GetGeneration() }

// readOwnState is readState for a process that must not continue once its store has been adopted or upgraded.
func (c *Client) readOwnState(ctx context.Context) (storedState, error) {
	first := c.identity.Load()
	stored, err := readState(ctx, c.store, c.GetView())
	if err != nil {
		return storedState{}, err
	}
	if current := stored.root.Identity.GetId(); first != nil && current != first.Id {
		return storedState{}, fmt.Errorf("%w: its ID changed from %s to %q; restart this process", ErrForeignState, first.Id, current)
	} else if first != nil && stored.root.Identity.Generation != first.Generation {
		return storedState{}, fmt.Errorf("%w: an upgrade has replaced the generation of this process", ErrForeignState)
	}
	c.identity.CompareAndSwap(nil, stored.root.Identity)
	return stored, nil
}

// ReadID returns the ID of the cluster, which must have the location and the authority of expected. It returns
// ErrNotInitialized only for an empty store. With ErrStaged or ErrNotUpgraded it
// returns the ID too, which is empty in format version 1.
func (c *Client) ReadID(ctx context.Context, expected *Identity) (string, error) {
	root, _, err := readRoot(ctx, c.store)
	if errors.Is(err, ErrNotInitialized) {
		return "", c.explainAbsentState(ctx, expected.Location)
	} else if err != nil {
		return "", err
	}
	switch stored := root.Identity; {
	case stored == nil:
		return "", ErrNotUpgraded
	case stored.Location != expected.Location:
		return "", fmt.Errorf("%w: %s holds a copy of %s; to make it a separate cluster, %s",
			ErrForeignState, expected.Location, stored.Location, adoptRemedy)
	case root.CheckProtocolVersion() != nil:
		return "", root.CheckProtocolVersion()
	case stored.Generation != expected.Generation:
		return stored.Id, c.explainOtherGeneration(ctx, stored, expected)
	case !bytes.Equal(stored.Authority, expected.Authority):
		return "", fmt.Errorf("%w: %s was created with certificate authority %.8x, and the data directory has %.8x; "+
			"pass the original --data-dir, or to replace the credentials, %s",
			ErrForeignState, expected.Location, stored.Authority, expected.Authority, adoptRemedy)
	case root.ProtocolVersion < rpc.ProtocolVersion:
		return stored.Id, ErrNotUpgraded
	default:
		return stored.Id, nil
	}
}

// CheckProtocolVersion returns ErrNewerVersion if a later build has written r.
func (r *Root) CheckProtocolVersion() error {
	if r.ProtocolVersion > rpc.ProtocolVersion {
		return fmt.Errorf("the cluster has protocol version %d, but this build has %d: %w", r.ProtocolVersion, rpc.ProtocolVersion, ErrNewerVersion)
	}
	return nil
}

// explainOtherGeneration returns ErrStaged if expected is the next generation.
func (c *Client) explainOtherGeneration(ctx context.Context, stored, expected *Identity) error {
	switch last, err := ReadUpgrade(ctx, c.store, stored.Id); {
	case err != nil:
		return err
	case last.Phase == Abandoned || last.Phase == "" || last.Generation != expected.Generation || !bytes.Equal(last.Authority, expected.Authority):
		return fmt.Errorf("%w: %s has generation %q, and the data directory has %q, which an upgrade has replaced or abandoned; "+
			"pass the --data-dir of the last completed upgrade, or to replace the credentials, %s",
			ErrForeignState, expected.Location, stored.Generation, expected.Generation, adoptRemedy)
	case last.ProtocolVersion != rpc.ProtocolVersion:
		return fmt.Errorf("the data directory is for protocol version %d, but this build has %d; run the build that prepared the upgrade", last.ProtocolVersion, rpc.ProtocolVersion)
	}
	return ErrStaged
}

// explainAbsentState returns ErrStateMissing if the store holds objects, which a new cluster would collect as garbage.
func (c *Client) explainAbsentState(ctx context.Context, location string) error {
	if _, prefix := objstore.SplitURL(location); layout.NewLocation(prefix).IsBranch() {
		return fmt.Errorf("%w: the branch in %s was deleted, or its creation did not finish; run `spate branch create`", ErrStateMissing, location)
	}
	objects, err := c.store.List(ctx, "")
	if err != nil {
		return fmt.Errorf("list %s, which has no %s: %w", location, RootName, err)
	}
	objects = slices.DeleteFunc(objects, func(object objstore.Object) bool {
		return strings.HasPrefix(object.Name, objstore.ProbePrefix) || object.Name == RootName // of a concurrent Initialize
	})
	if len(objects) == 0 {
		return ErrNotInitialized
	}
	return fmt.Errorf("%w, but %s holds %d other objects, such as %q; restore it, or use an empty prefix for a new cluster",
		ErrStateMissing, location, len(objects), objects[0].Name)
}

// Upgrade records this build's versions, which earlier builds refuse, and identity unless the cluster has one. Every process of
// an earlier version must have stopped, so its witnesses need no revocation.
func (c *Client) Upgrade(ctx context.Context, identity *Identity) error {
	for {
		writer, view, err := c.NewWriter(ctx, rand.Uint64())
		if err != nil {
			return err
		}
		root := writer.stored.root
		if root.Identity != nil && root.ProtocolVersion >= rpc.ProtocolVersion {
			return nil
		}
		root.Identity = cmp.Or(root.Identity, identity)
		next := view.Copy()
		next.Witnesses = nil
		if _, err := writer.Commit(ctx, next); !errors.Is(err, ErrDeposed) {
			return err
		}
	}
}

// Adopt replaces the identity, and removes the references to the controller and the witnesses. The next controller
// cannot connect to the recorded nodes, so it recovers them. No process may be using the store, and c must be
// discarded afterwards.
func (c *Client) Adopt(ctx context.Context, identity *Identity) error {
	writer, view, err := c.NewWriter(ctx, rand.Uint64())
	if err != nil {
		return err
	}
	writer.stored.root.Identity = identity
	_, err = writer.Commit(ctx, view.copyWithoutControllers())
	return err
}

func (s *State) copyWithoutControllers() *State {
	next := s.Copy()
	next.Term++
	next.ControllerAddress, next.ControllerId, next.Witnesses = "", 0, nil
	return next
}

// IsBranch reports whether the cluster started from an instant of another one.
func (s *State) IsBranch() bool { return s.NextNodeId >= layout.FirstBranchNode }
