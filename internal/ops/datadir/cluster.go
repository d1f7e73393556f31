package datadir

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const identityPollInterval = time.Second

// JoinMode selects what JoinCluster does besides checking the cluster's identity.
type JoinMode int

// The modes of JoinCluster.
const (
	// JoinAsMember verifies that the active controller uses the same store.
	JoinAsMember JoinMode = iota
	// JoinAsController also gives a cluster of format version 1 its identity.
	JoinAsController
	// JoinAsInstance saves the storage rounds of the verification, which the process that started this one has passed.
	JoinAsInstance
)

// membership holds a data directory's claim to the cluster in a store.
type membership struct {
	store    objstore.Store
	client   *cluster.Client
	nodeTLS  *tls.Config
	expected *cluster.Identity
}

func (d Directory) newMembership(store objstore.Store, storeURL string) (*membership, error) {
	nodeTLS, err := d.ReadNodeTLS()
	if err != nil {
		return nil, err
	}
	authority, err := readFile(d.Join(credentialsDirectory, authorityFile))
	if err != nil {
		return nil, err
	}
	certificate, _ := pem.Decode(authority) // ReadNodeTLS has found one
	fingerprint := sha256.Sum256(certificate.Bytes)
	return &membership{store, cluster.NewClient(store, nil), nodeTLS, cluster.NewIdentity(storeURL, fingerprint[:])}, nil
}

func (m *membership) verifyController(ctx context.Context, clusterID string) (isRunning bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pool := rpc.NewPool(ctx, rpc.NewClusterNetwork(m.nodeTLS, clusterID), nil)
	return cluster.NewClient(m.store, pool).VerifyController(ctx)
}

// JoinCluster checks that the cluster in store was created at storeURL with the credentials of d, and returns the
// network of its processes.
func (d Directory) JoinCluster(ctx context.Context, store objstore.Store, storeURL string, mode JoinMode) (rpc.Network, error) {
	m, err := d.newMembership(store, storeURL)
	if err != nil {
		return nil, err
	}
	id, err := m.client.ReadID(ctx, m.expected)
	for errors.Is(err, cluster.ErrNoIdentity) && ctx.Err() == nil {
		if mode != JoinAsController {
			slog.Warn("waiting for a controller", "cause", err)
			ctxtime.Sleep(ctx, identityPollInterval)
		} else if err := m.client.AssignIdentity(ctx, m.expected); err != nil {
			return nil, err
		}
		id, err = m.client.ReadID(ctx, m.expected)
	}
	if err == nil && mode != JoinAsInstance {
		_, err = m.verifyController(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	return rpc.NewClusterNetwork(m.nodeTLS, id), nil
}

// createCluster creates a cluster in an empty store. It returns cluster.ErrAlreadyInitialized if the store holds the
// cluster of d.
func (d Directory) createCluster(ctx context.Context, store objstore.Store, storeURL string) error {
	m, err := d.newMembership(store, storeURL)
	if err != nil {
		return err
	}
	_, err = m.client.ReadID(ctx, m.expected)
	if err == nil || errors.Is(err, cluster.ErrNoIdentity) {
		return cluster.ErrAlreadyInitialized
	} else if !errors.Is(err, cluster.ErrNotInitialized) {
		return err
	}
	if err := cluster.Initialize(ctx, store); err != nil && !errors.Is(err, cluster.ErrAlreadyInitialized) {
		return err
	}
	if err := m.client.AssignIdentity(ctx, m.expected); err != nil {
		return err
	}
	_, err = m.client.ReadID(ctx, m.expected) // a concurrent command may have assigned its own
	return err
}

// AdoptCluster makes the state in store a separate cluster at storeURL with the credentials of d.
func (d Directory) AdoptCluster(ctx context.Context, store objstore.Store, storeURL string) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	m, err := d.newMembership(store, storeURL)
	if err != nil {
		return err
	}
	if id, err := m.client.ReadID(ctx, m.expected); err == nil {
		isRunning, err := m.verifyController(ctx, id)
		if err == nil && isRunning {
			return fmt.Errorf("a controller is running on %s; stop the cluster before adopting it", storeURL)
		} else if err != nil && !errors.Is(err, cluster.ErrForeignState) {
			return err
		}
	}
	return m.client.Adopt(ctx, m.expected)
}
