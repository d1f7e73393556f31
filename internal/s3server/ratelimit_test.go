package s3server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

func TestRequestsAboveTheRateLimitGetSlowDown(t *testing.T) {
	// Each node allows one request of each kind, and the next after the test has ended.
	cluster := s3servertest.NewCluster(t, 3, func(config *s3server.Config) { config.MaxWriteRate, config.MaxReadRate = 1e-6, 1e-6 })
	client := cluster.OpenClient()
	var putErr, getErr error
	for range 10 {
		_, putErr = client.Put(t.Context(), "name", []byte("data"), objstore.Condition{})
		_, _, getErr = client.Get(t.Context(), "name")
	}
	require.ErrorContains(t, putErr, "503 SlowDown")
	require.ErrorContains(t, getErr, "503 SlowDown")
	require.ErrorContains(t, client.Delete(t.Context(), []string{"name"}), "503 SlowDown")
}
