package dev

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"spate/internal/cluster"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

// checkExternalStore refuses endpoints of which any may serve a copy of the recorded store, unless that copy is adopted.
func (c *Cluster) checkExternalStore(ctx context.Context, store datadir.Store) error {
	directory := c.config.Directory
	if isOwnStore(store) {
		return nil
	}
	if hasRecordedURL := directory.CheckStoreURL(store.URL) == nil; hasRecordedURL && !c.config.IsAdopting {
		if err := directory.CheckStoreEndpoints(ctx, store, false, c.config.IsStoreMoved); err != nil {
			return err
		}
	}
	return directory.CheckSingleStore(ctx, store)
}

// startStorage starts the built-in store on addresses unless the cluster has another store, and creates the
// cluster state on first use.
func (c *Cluster) startStorage(ctx context.Context, addresses []string) (datadir.Store, error) {
	directory, store := c.config.Directory, c.config.Store
	_, err := directory.ReadStore()
	isNew := errors.Is(err, fs.ErrNotExist)
	if err == nil {
		store, err = directory.ResolveStore(store)
	}
	if err != nil && !isNew {
		return store, err
	}
	if store.ParentDirectory != "" && len(c.config.Store.Endpoints) == 0 {
		if store, err = directory.FollowParent(ctx, store); err != nil {
			return store, err
		}
		return store, directory.WriteStore(store)
	}
	if isOwnStore(store) {
		if len(c.config.Store.Endpoints) > 0 {
			return store, fmt.Errorf("`spate dev` runs the store %s itself, so it takes no --store-endpoint", builtInStoreURL)
		}
		store = c.startBuiltInStore(addresses)
	}
	// A directory that has been used is never initialized again, so that lost storage is an error.
	if isNew {
		err := directory.InitializeStore(ctx, store)
		needsAdoption := c.config.IsAdopting && errors.Is(err, cluster.ErrForeignState)
		if err != nil && !needsAdoption && !errors.Is(err, cluster.ErrAlreadyInitialized) {
			return store, err
		}
	}
	return store, nil
}

// startBuiltInStore takes the S3 addresses of the storage nodes, followed by their peer addresses.
func (c *Cluster) startBuiltInStore(addresses []string) datadir.Store {
	store, group := datadir.Store{URL: builtInStoreURL, IsBuiltInStore: true}, c.newProcessGroup(c.config.Executable, c.config.Directory)
	// checkStoreIsLocal would refuse a directory in which only one node had started. A node reports the error itself.
	for index := range storageNodeCount {
		_ = os.MkdirAll(c.config.Directory.Join(storageDirectory, strconv.Itoa(index)), 0o700)
	}
	for index, address := range addresses[:storageNodeCount] {
		replicaDirectory := c.config.Directory.Join(storageDirectory, strconv.Itoa(index))
		p := c.startProcess(group, fmt.Sprintf("storage-%d", index), admin.RoleStorage, slices.Concat(c.config.StorageArguments, []string{
			"--index", strconv.Itoa(index), "--listen", address, "--peers", strings.Join(addresses[storageNodeCount:], ","), "--replica-dir", replicaDirectory,
			"--zone=" + c.getZone(index),
		})...)
		p.dataDirectory = replicaDirectory
		c.tasks.Go(func() { c.watchStorageNode(p, "http://"+address) })
		c.storage, store.Endpoints = append(c.storage, p), append(store.Endpoints, "http://"+address)
	}
	return store
}

// RunBuiltInStore runs only the storage nodes of config.Directory, which must have credentials, until use returns.
func RunBuiltInStore(config Config, use func(datadir.Store) error) error {
	c, err := openCluster(config)
	if err != nil {
		return err
	}
	addresses, releaseAddresses, err := ReserveAddresses(2 * storageNodeCount)
	if err == nil {
		defer releaseAddresses()
		err = use(c.startBuiltInStore(addresses))
	}
	return errors.Join(err, c.Stop())
}

func (c *Cluster) listStorageNodes() (nodes []admin.Node) {
	for index, p := range c.storage {
		node := admin.Node{ID: p.name, Role: p.role, State: admin.StateServing, PID: int(p.pid.Load()), DataDirectory: p.dataDirectory, Zone: c.getZone(index)}
		if node.PID == 0 {
			node.State = "restarting"
		} else if p.isUnresponsive.Load() {
			node.State = "unresponsive"
		}
		nodes = append(nodes, node)
	}
	return nodes
}
