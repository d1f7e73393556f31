package datadir

import (
	"fmt"
	"os"
	"strings"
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

func TestKubernetesManifestMountsEveryCredential(t *testing.T) {
	manifest, err := os.ReadFile("../../../deploy/kubernetes/spate.yaml")
	require.NoError(t, err)
	volumeCount := strings.Count(string(manifest), "secretName: spate\n")
	require.Equal(t, volumeCount, strings.Count(string(manifest), "optional: true # "))
	for _, name := range []string{secretsFile, storeKeyFile, authorityFile, nodeFile, storeAuthorityFile, storeNodeFile, generationFile} {
		require.Equal(t, volumeCount, strings.Count(string(manifest), fmt.Sprintf("{key: %s, path: %s/%[1]s}", name, credentialsDirectory)), name)
	}
}
