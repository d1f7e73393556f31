package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/history/branch"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	// firstReadTimeout exceeds an election in the built-in store.
	firstReadTimeout = 10 * time.Second
)

// OpenOwnStore returns a client of store once it has found the cluster of d there. Unlike a node, it does not wait for storage.
func (d Directory) OpenOwnStore(ctx context.Context, store Store) (*objstore.Reliable, error) {
	client, err := d.OpenStore(ctx, store)
	if err != nil {
		return nil, err
	}
	reliable := objstore.NewReliable(client)
	m, err := d.newMembership(reliable, store.URL)
	if err != nil {
		return nil, err
	}
	return reliable, store.RunFirstRead(ctx, func(ctx context.Context) error {
		_, err := m.client.ReadID(ctx, m.expected)
		return err
	})
}

// RunFirstRead calls read, and names s in the error if that does not respond.
func (s Store) RunFirstRead(ctx context.Context, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, firstReadTimeout)
	defer cancel()
	err := read(ctx)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%s at %v does not respond; if a `spate dev` runs that store, start it: %w", s.URL, s.Endpoints, err)
	}
	return err
}

// withParentEndpoints returns s with the endpoints that its ParentDirectory, if any, now records.
func (s Store) withParentEndpoints() Store {
	if s.ParentDirectory == "" {
		return s
	}
	if parent, err := s.ParentDirectory.ReadStore(); err == nil {
		s.Endpoints = parent.Endpoints
	}
	return s
}

// FollowParent returns the store of a branch with the endpoints that its parent's directory now records.
func (d Directory) FollowParent(ctx context.Context, store Store) (Store, error) {
	store = store.withParentEndpoints()
	// JoinCluster checks the identity, after an interrupted upgrade has been ended.
	if _, err := d.OpenOwnStore(ctx, store); err != nil && !errors.Is(err, cluster.ErrNotUpgraded) && !errors.Is(err, cluster.ErrForeignState) {
		return store, fmt.Errorf("this branch uses the storage of `spate dev --data-dir %s`: %w", store.ParentDirectory, err)
	}
	return store, nil
}

// CreateBranch creates a branch of the cluster of d in store, and gives it the data directory output, which must be absent or empty.
func (d Directory) CreateBranch(ctx context.Context, store Store, name string, instant hlc.Timestamp, output Directory) (err error) {
	id, err := branch.NewID(name)
	if err != nil {
		return err
	}
	entries, readErr := os.ReadDir(string(output))
	if len(entries) > 0 || readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("--output-dir %s must be an empty or a new directory", output), readErr)
	}
	parent, err := d.OpenOwnStore(ctx, store)
	if err != nil {
		return err
	}
	if isCreated, err := output.CreateCredentials(); err != nil || !isCreated {
		return errors.Join(fmt.Errorf("could not create new credentials in --output-dir %s", output), err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(output.Join(credentialsDirectory)), os.RemoveAll(output.Join(storeFile)))
		}
		if err != nil && readErr != nil {
			err = errors.Join(err, os.Remove(string(output)))
		}
	}()
	store.URL = strings.TrimRight(store.URL, "/") + "/" + strings.TrimSuffix(layout.GetBranchPrefix(id), "/")
	if store.IsBuiltInStore {
		if store.ParentDirectory, err = d.shareBuiltInStore(store, output); err != nil {
			return err
		}
	}
	// After a crash, this record keeps `spate dev` from starting an empty cluster in output.
	if err := output.WriteStore(store); err != nil {
		return err
	}
	client, err := output.OpenStore(ctx, store)
	if err != nil {
		return err
	}
	m, err := output.newMembership(objstore.NewReliable(client), store.URL)
	if err != nil {
		return err
	}
	return branch.Create(ctx, parent, branch.Request{ID: id, Name: name, Instant: instant, Store: m.store, Identity: m.expected})
}

// shareBuiltInStore copies the store's key and certificate authority to output, and returns its Store.ParentDirectory.
func (d Directory) shareBuiltInStore(store Store, output Directory) (Directory, error) {
	if err := errors.Join(d.copyCredential(storeKeyFile, output, storeKeyFile), d.copyCredential(d.getStoreAuthorityFile(), output, storeAuthorityFile)); err != nil {
		return "", err
	}
	if slices.ContainsFunc(store.Endpoints, func(endpoint string) bool { return !strings.HasPrefix(endpoint, "http://") }) {
		return "", nil
	}
	path, err := filepath.Abs(string(d))
	return Directory(path), err
}
