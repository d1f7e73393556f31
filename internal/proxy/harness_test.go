package proxy_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/base/scramverifier"
	"spate/internal/proxy"
	"spate/internal/sim"
)

const (
	testUser     = "spate"
	testPassword = "correct horse"
)

var getVerifier = sync.OnceValues(func() (string, error) { return scramverifier.New(testPassword) })

// testProxy is a proxy in a simulated cluster.
type testProxy struct {
	cluster  *sim.Cluster
	process  *sim.Process
	clients  *sim.Process
	address  string
	counters proxy.Counters
	// stop ends the proxy and waits for it.
	stop func()
}

// runWithProxy keeps the ranges where test puts them.
func runWithProxy(t *testing.T, nodeCount int, test func(*testing.T, *testProxy)) {
	runWithOptions(t, sim.Options{Seed: 1, NodeCount: nodeCount, IsPlacementManual: true}, test)
}

func runWithOptions(t *testing.T, options sim.Options, test func(*testing.T, *testProxy)) {
	sim.Run(t, options, func(t *testing.T, cluster *sim.Cluster) {
		p := startProxy(t, cluster, "proxy", proxy.Config{})
		defer p.stop()
		test(t, p)
	})
}

func startProxy(t *testing.T, cluster *sim.Cluster, name string, config proxy.Config) *testProxy {
	p := &testProxy{cluster: cluster, process: cluster.NewProcess(name), clients: cluster.NewProcess(name + "-clients")}
	var err error
	if config.Listener == nil {
		config.Listener, err = p.process.Listen("sql")
		require.NoError(t, err)
	}
	if config.Verifier == "" {
		config.Verifier, err = getVerifier()
	}
	require.NoError(t, err)
	if config.Network == nil {
		config.Network = p.process
	}
	if config.SpillDirectories == nil {
		config.SpillDirectories = []string{t.TempDir()}
	}
	config.StalledMessageTimeout = cmp.Or(config.StalledMessageTimeout, time.Hour) // Tests fill the pool with stalled messages.
	config.Store = p.process.Store
	config.Counters, config.Logger = &p.counters, slog.New(slog.DiscardHandler)
	p.address = config.Listener.Addr().String()
	ctx, cancel := context.WithCancel(p.process.Context())
	result := make(chan error, 1)
	go func() { result <- proxy.Run(ctx, config) }()
	p.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	return p
}

// newConfig returns the configuration of a client. parameters overrides parts of its connection string.
func (p *testProxy) newConfig(t testing.TB, parameters string) *pgx.ConnConfig {
	config, err := pgx.ParseConfig(fmt.Sprintf("host=127.0.0.1 dbname=spate user=%s password='%s' sslmode=disable %s", testUser, testPassword, parameters))
	require.NoError(t, err)
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return p.clients.Dial(ctx, p.address) }
	return config
}

func (p *testProxy) connect(t testing.TB) *pgx.Conn {
	conn, err := pgx.ConnectConfig(t.Context(), p.newConfig(t, ""))
	require.NoError(t, err)
	return conn
}

func execute(t testing.TB, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql, arguments...)
	require.NoError(t, err, sql)
}

func queryInteger(t testing.TB, conn *pgx.Conn, sql string, arguments ...any) (result int64) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql, arguments...).Scan(&result), sql)
	return result
}

func requireCode(t testing.TB, expected string, err error) {
	t.Helper()
	var report *pgconn.PgError
	require.ErrorAs(t, err, &report)
	require.Equal(t, expected, report.Code, report.Message)
}
