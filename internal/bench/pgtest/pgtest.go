// Package pgtest gives the benchmarks' tests a PostgreSQL database.
package pgtest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/pgclient"
)

// RunDuration is the length of a workload's run in a test.
const RunDuration = time.Second

// NewEndpoints creates a schema for the test on the server at the URL in SPATE_TEST_POSTGRES_DSN,
// or skips the test if that is not set.
func NewEndpoints(t *testing.T) *pgclient.Endpoints {
	dsn := os.Getenv("SPATE_TEST_POSTGRES_DSN")
	if dsn == "" {
		t.Skip("set SPATE_TEST_POSTGRES_DSN to a PostgreSQL URL to run this test")
	}
	address, err := url.Parse(dsn)
	require.NoError(t, err)
	schema := fmt.Sprintf("bench_test_%d", rand.Uint32())
	address.RawQuery = strings.TrimSuffix("search_path="+schema+"&"+address.RawQuery, "&")
	endpoints, err := pgclient.ParseEndpoints(address.String())
	require.NoError(t, err)
	require.NoError(t, endpoints.RunScript(t.Context(), "CREATE SCHEMA "+schema))
	t.Cleanup(func() {
		require.NoError(t, endpoints.RunScript(context.Background(), "DROP SCHEMA "+schema+" CASCADE"))
	})
	return endpoints
}
