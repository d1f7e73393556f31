// Package objstoretest supports tests that inspect an object store.
package objstoretest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
)

// ReadObjects returns the contents of every object in store by its name.
func ReadObjects(t *testing.T, store objstore.Store) map[string][]byte {
	listed, err := store.List(t.Context(), "")
	require.NoError(t, err)
	objects := map[string][]byte{}
	for _, object := range listed {
		objects[object.Name], _, err = store.Get(t.Context(), object.Name)
		require.NoError(t, err)
	}
	return objects
}
