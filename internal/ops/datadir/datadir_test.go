package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncompleteStoreKeyIsRefused(t *testing.T) {
	directory := Directory(t.TempDir())
	_, err := directory.CreateCredentials()
	require.NoError(t, err)
	_, err = directory.ReadStoreKey()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(directory.Join(credentialsDirectory, storeKeyFile), []byte(`{"access_key_id": "spate", "secret_key": "misspelled"}`), 0o600))
	_, err = directory.ReadStoreKey()
	require.ErrorContains(t, err, "secret_access_key")
}
