package dev

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

func TestStartRefusesOneMachineOfADeployment(t *testing.T) {
	for name, test := range map[string]struct {
		endpoint  string // Empty if no store is recorded.
		replicas  []string
		isRefused bool
	}{
		"new directory":            {},
		"one lost replica":         {endpoint: "http://127.0.0.1:1", replicas: []string{"0", "2"}},
		"one replica":              {endpoint: "http://127.0.0.1:1", replicas: []string{"0", "lost+found"}, isRefused: true},
		"no replica":               {endpoint: "http://127.0.0.1:1", isRefused: true},
		"machine for storage only": {replicas: []string{"4"}, isRefused: true},
		"endpoint with TLS":        {endpoint: "https://127.0.0.1:1", replicas: []string{"0", "1"}, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := datadir.Directory(t.TempDir())
			if test.endpoint != "" {
				require.NoError(t, directory.WriteStore(datadir.Store{URL: builtInStoreURL, IsBuiltInStore: true, Endpoints: []string{test.endpoint}}))
			}
			for _, replica := range test.replicas {
				require.NoError(t, os.MkdirAll(directory.Join(storageDirectory, replica), 0o700))
			}
			if !test.isRefused {
				require.NoError(t, checkStoreIsLocal(directory))
				return
			}
			require.NoError(t, datadir.WriteFile(directory.Join(datadir.AdminURLFile), nil))
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			_, err := Start(ctx, Config{Directory: directory})
			require.ErrorContains(t, err, "one machine of a deployment")
			require.FileExists(t, directory.Join(datadir.AdminURLFile))
			require.NoDirExists(t, directory.Join(LogDirectory))
		})
	}
}

func TestFailedStartKeepsTheRecordedStore(t *testing.T) {
	wrongServer := httptest.NewServer(http.NotFoundHandler())
	defer wrongServer.Close()
	directory := datadir.Directory(t.TempDir())
	expected := datadir.Store{URL: "s3://bucket/main", IsBuiltInStore: true, Endpoints: []string{"http://127.0.0.1:1"}}
	require.NoError(t, directory.WriteStore(expected))
	requested := expected
	requested.Endpoints = []string{wrongServer.URL}
	_, err := Start(t.Context(), Config{Directory: directory, Store: requested})
	require.ErrorContains(t, err, "HTTP 404")

	for _, storeURL := range []string{"", expected.URL, expected.URL + "/"} {
		resolved, err := directory.ResolveStore(datadir.Store{URL: storeURL})
		require.NoError(t, err)
		require.Equal(t, expected, resolved)
	}
}
