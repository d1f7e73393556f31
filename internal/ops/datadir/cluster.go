package datadir

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	upgradePollInterval = time.Second
	// dialTimeout bounds the wait for a recorded process, which may be paused or unreachable.
	dialTimeout = 2 * time.Second
)

// JoinOptions describes the process that calls JoinCluster.
type JoinOptions struct {
	// IsController lets the process upgrade the state of an earlier version. Other roles wait for that.
	IsController   bool
	AgentAddresses []string
	// MayBeStaged lets the process belong to the next generation. It must then wait for the switch, as an upgrade.Member does.
	MayBeStaged bool
}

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
	identity := cluster.NewIdentity(storeURL, fingerprint[:])
	identity.Generation, err = d.ReadGeneration()
	return &membership{store, cluster.NewClient(store, nil), nodeTLS, identity}, err
}

// dialProcesses dials addresses in parallel, and returns each result.
func dialProcesses(ctx context.Context, network rpc.Network, addresses []string) []error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	results := make([]error, len(addresses))
	var dials sync.WaitGroup
	for index, address := range addresses {
		dials.Go(func() {
			if stream, err := network.Dial(ctx, address); err != nil {
				results[index] = fmt.Errorf("connect to %s: %w", address, err)
			} else {
				_ = stream.Close()
			}
		})
	}
	dials.Wait()
	return results
}

// openNetwork returns the network of the cluster's processes, and the state that it was made for.
func (m *membership) openNetwork(ctx context.Context, clusterID string, agentAddresses []string) (rpc.Network, *cluster.View, error) {
	view, err := m.client.Refresh(ctx)
	if err != nil {
		return nil, nil, err
	}
	return cluster.NewStoreNetwork(rpc.NewClusterNetwork(m.nodeTLS, clusterID+m.expected.Generation), m.store, append(view.ListAddresses(), agentAddresses...)), view, nil
}

// joinCluster returns cluster.ErrNotUpgraded if the state has an earlier version and none of its processes responds.
func (m *membership) joinCluster(ctx context.Context, options JoinOptions) (rpc.Network, error) {
	id, versionErr := m.client.ReadID(ctx, m.expected)
	isStaged := options.MayBeStaged && errors.Is(versionErr, cluster.ErrStaged)
	if versionErr != nil && !errors.Is(versionErr, cluster.ErrNotUpgraded) && !isStaged {
		return nil, versionErr
	}
	network, view, err := m.openNetwork(ctx, id, options.AgentAddresses)
	if err != nil || isStaged {
		return network, err
	}
	var addresses []string
	if versionErr != nil {
		addresses = view.ListAddresses()
	} else if view.ControllerAddress != "" {
		addresses = []string{view.ControllerAddress}
	}
	for _, err := range dialProcesses(ctx, network, addresses) {
		if errors.Is(err, cluster.ErrForeignState) || versionErr != nil && errors.Is(err, rpc.ErrOtherVersion) {
			return nil, err
		}
	}
	return network, versionErr
}

// JoinCluster checks that the cluster in store was created at storeURL with the credentials of d, and returns the
// network of its processes. It fails if the recorded controller uses another store, or an earlier version still runs.
func (d Directory) JoinCluster(ctx context.Context, store objstore.Store, storeURL string, options JoinOptions) (rpc.Network, error) {
	m, err := d.newMembership(store, storeURL)
	if err != nil {
		return nil, err
	}
	for {
		network, err := m.joinCluster(ctx, options)
		if !errors.Is(err, cluster.ErrNotUpgraded) || ctx.Err() != nil {
			return network, err
		}
		if !options.IsController {
			slog.Warn("waiting for a controller", "cause", err)
			ctxtime.Sleep(ctx, upgradePollInterval)
		} else if err := m.client.Upgrade(ctx, m.expected); err != nil {
			return nil, err
		}
	}
}

// createCluster creates a cluster in an empty store. It returns cluster.ErrAlreadyInitialized if the store holds the
// cluster of d.
func (d Directory) createCluster(ctx context.Context, store objstore.Store, storeURL string) error {
	m, err := d.newMembership(store, storeURL)
	if err != nil {
		return err
	}
	_, err = m.client.ReadID(ctx, m.expected)
	if err == nil || errors.Is(err, cluster.ErrNotUpgraded) {
		return cluster.ErrAlreadyInitialized
	} else if !errors.Is(err, cluster.ErrNotInitialized) {
		return err
	}
	if err := cluster.Initialize(ctx, store); err != nil && !errors.Is(err, cluster.ErrAlreadyInitialized) {
		return err
	}
	if err := m.client.Upgrade(ctx, m.expected); err != nil {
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
	root, err := cluster.ReadRoot(ctx, objstore.NewReliable(store)) // The built-in store may still be starting.
	if err != nil {
		return err
	}
	// The processes that a copy records belong to its original.
	if stored := root.Identity; stored == nil || stored.Location == m.expected.Location {
		current := *m
		current.expected = &cluster.Identity{Generation: stored.GetGeneration()}
		network, view, err := current.openNetwork(ctx, stored.GetId(), nil)
		if err != nil {
			return err
		}
		addresses := view.ListAddresses()
		for index, err := range dialProcesses(ctx, network, addresses) {
			if err == nil || errors.Is(err, rpc.ErrOtherVersion) {
				return fmt.Errorf("the process at %s is running on %s; stop the cluster before adopting it", addresses[index], storeURL)
			}
		}
		if view.ControllerAddress != "" { // No connection reaches the processes of a cluster with other credentials.
			if isRunning, err := cluster.HasWorkingController(ctx, objstore.NewReliable(store), ""); err != nil {
				return fmt.Errorf("check whether a cluster is running on %s: %w", storeURL, err)
			} else if isRunning {
				return fmt.Errorf("a controller is running on %s; stop the cluster before adopting it", storeURL)
			}
		}
	}
	if view, err := m.client.Refresh(ctx); err != nil {
		return err
	} else if view.IsBranch() && !isBranchURL(storeURL) {
		return fmt.Errorf("%s holds a copy of a branch, which lacks the files of its parent; back the branch up, and restore that into a new cluster", storeURL)
	} else if !view.IsBranch() && isBranchURL(storeURL) {
		return newBranchURLError(storeURL)
	}
	return m.client.Adopt(ctx, m.expected)
}
