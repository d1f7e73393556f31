package cluster

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"spate/internal/objstore"
)

// nonceTimeout bounds the wait for a recorded controller, which may be paused or unreachable.
const nonceTimeout = 2 * time.Second

const adoptRemedy = "stop every process that uses this store, then run `spate init` or `spate dev` once with --adopt"

var (
	// ErrForeignState reports a cluster state that belongs to another location or to other credentials.
	ErrForeignState = errors.New("the cluster state belongs to another cluster")
	// ErrNoIdentity reports a cluster state of format version 1 that no controller has upgraded yet.
	ErrNoIdentity = errors.New("the cluster has no identity until a controller of this version has started")
)

// NewIdentity returns an identity with a random ID.
func NewIdentity(storeURL string, authority []byte) *Identity {
	return &Identity{Id: cryptorand.Text(), Location: strings.TrimRight(storeURL, "/"), Authority: authority}
}

// readOwnState is readState for a process that must not continue once its store has been adopted.
func (c *Client) readOwnState(ctx context.Context) (storedState, error) {
	first := c.identity.Load()
	stored, err := readState(ctx, c.store, c.GetView())
	if err != nil {
		return storedState{}, err
	}
	if current := stored.root.Identity.GetId(); first != nil && current != first.Id {
		return storedState{}, fmt.Errorf("%w: its ID changed from %s to %q; restart this process", ErrForeignState, first.Id, current)
	}
	c.identity.CompareAndSwap(nil, stored.root.Identity)
	return stored, nil
}

// ReadID returns the ID of the cluster, which must have the location and the authority of expected. It returns
// ErrNotInitialized only for an empty store.
func (c *Client) ReadID(ctx context.Context, expected *Identity) (string, error) {
	root, _, err := readRoot(ctx, c.store)
	if errors.Is(err, ErrNotInitialized) {
		return "", c.explainAbsentState(ctx, expected.Location)
	} else if err != nil {
		return "", err
	}
	switch stored := root.Identity; {
	case stored == nil:
		return "", ErrNoIdentity
	case stored.Location != expected.Location:
		return "", fmt.Errorf("%w: %s holds a copy of %s; to make it a separate cluster, %s",
			ErrForeignState, expected.Location, stored.Location, adoptRemedy)
	case !bytes.Equal(stored.Authority, expected.Authority):
		return "", fmt.Errorf("%w: %s was created with certificate authority %.8x, and the data directory has %.8x; "+
			"pass the original --data-dir, or to replace the credentials, %s",
			ErrForeignState, expected.Location, stored.Authority, expected.Authority, adoptRemedy)
	default:
		return stored.Id, nil
	}
}

// explainAbsentState returns ErrStateMissing if the store holds objects, which a new cluster would collect as garbage.
func (c *Client) explainAbsentState(ctx context.Context, location string) error {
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

// AssignIdentity records identity unless the cluster has one.
func (c *Client) AssignIdentity(ctx context.Context, identity *Identity) error {
	for {
		writer, view, err := c.NewWriter(ctx, rand.Uint64())
		if err != nil || writer.stored.root.Identity != nil {
			return err
		}
		writer.stored.root.Identity = identity
		if _, err := writer.Commit(ctx, view.Copy()); !errors.Is(err, ErrDeposed) {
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
	next := view.Copy()
	next.Term++
	next.ControllerAddress = ""
	next.ControllerId = 0
	next.Witnesses = nil
	writer.stored.root.Identity = identity
	_, err = writer.Commit(ctx, next)
	return err
}

func getNonceName(nonce uint64) string {
	return fmt.Sprintf("%snonce-%016x", objstore.ProbePrefix, nonce)
}

// ServeWriteNonce is the handler of MethodWriteNonce.
func (c *Client) ServeWriteNonce(ctx context.Context, request *NonceRequest) (*Empty, error) {
	_, err := c.store.Put(ctx, getNonceName(request.Nonce), []byte{0}, objstore.Condition{})
	return &Empty{}, err
}

// VerifyController reports whether the recorded controller answers. It returns ErrForeignState if that controller uses
// another store. This detects a copy on other servers with the same bucket and prefix.
func (c *Client) VerifyController(ctx context.Context) (isRunning bool, err error) {
	root, _, err := readRoot(ctx, c.store)
	if err != nil {
		return false, err
	}
	peer := root.Deltas[len(root.Deltas)-1].GetChanges().GetControllerPeer()
	request := &NonceRequest{Nonce: rand.Uint64()}
	callCtx, cancel := context.WithTimeout(ctx, nonceTimeout)
	defer cancel()
	isRunning = peer.Address != "" && c.pool.Call(callCtx, peer, MethodWriteNonce, request, nil) == nil
	if !isRunning {
		return false, nil
	}
	name := getNonceName(request.Nonce)
	_, err = c.store.Head(ctx, name)
	if errors.Is(err, objstore.ErrNotFound) {
		return true, fmt.Errorf("%w: the controller at %s uses another store, so this one is a copy; to make it a separate cluster, %s",
			ErrForeignState, peer.Address, adoptRemedy)
	} else if err != nil {
		return true, err
	}
	return true, c.store.Delete(ctx, []string{name})
}
