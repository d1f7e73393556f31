package dev

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"spate/internal/ops/datadir"
)

const storageDirectory = "storage"

// isOwnStore reports whether the cluster starts the storage nodes of store itself.
func isOwnStore(store datadir.Store) bool {
	return store.URL == "" || store.IsBuiltInStore && store.URL == builtInStoreURL
}

// checkStoreIsLocal refuses, without changing it, a directory whose built-in store also runs on other machines.
// One absent replica is accepted, because the other two rebuild it.
func checkStoreIsLocal(directory datadir.Directory) error {
	store, storeErr := directory.ReadStore()
	replicas, listErr := os.ReadDir(directory.Join(storageDirectory))
	for _, err := range []error{storeErr, listErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	replicas = slices.DeleteFunc(replicas, func(entry fs.DirEntry) bool { return strings.Trim(entry.Name(), "0123456789") != "" })
	if !isOwnStore(store) || storeErr != nil && len(replicas) == 0 {
		return nil
	}
	const advice = "`spate dev` cannot run on one machine of a deployment; use another --data-dir"
	for _, endpoint := range store.Endpoints {
		if !strings.HasPrefix(endpoint, "http://") { // A storage node serves HTTP only on loopback.
			return fmt.Errorf("%s uses the storage node at %s: %s", directory, endpoint, advice)
		}
	}
	if len(replicas) < storageNodeCount-1 {
		return fmt.Errorf("%s holds %d of its store's %d replicas, so the others are elsewhere or lost: %s", directory, len(replicas), storageNodeCount, advice)
	}
	return nil
}
