package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
)

func TestBuiltInStoreEndpointsOffLoopbackUseTLS(t *testing.T) {
	directory := Directory(t.TempDir())
	_, err := directory.CreateCredentials()
	require.NoError(t, err)
	config := objstore.Config{Endpoints: []string{"http://m1:9000", "http://192.0.2.1:9000", "http://127.0.0.1:9000", "http://[::1]:9000", "https://localhost:9000"}}
	require.NoError(t, directory.configureBuiltInStore(&config))
	require.Equal(t, []string{"https://m1:9000", "https://192.0.2.1:9000", "http://127.0.0.1:9000", "http://[::1]:9000", "https://localhost:9000"}, config.Endpoints)
}
