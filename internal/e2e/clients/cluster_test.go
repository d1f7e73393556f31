package clients

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/e2e"
	"spate/internal/ops/admin"
	"spate/internal/sql/pgtest"
)

const nodeCount = 3

func TestMain(m *testing.M) { os.Exit(e2e.RunTests(m)) }

// cluster is shared by the subtests of one test, each of which works in a schema of its own.
type cluster struct {
	*e2e.Cluster
	admin       *admin.Client
	schemaCount atomic.Int32
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{Cluster: e2e.StartCluster(t, "--min-nodes", strconv.Itoa(nodeCount), "--max-nodes", "5", "--storage-latency", "1ms-3ms")}
	c.admin = c.NewAdminClient()
	c.scaleTo(t, nodeCount)
	return c
}

// listComputeNodes returns the IDs of the serving compute nodes in ascending order.
func (c *cluster) listComputeNodes(t *testing.T) (ids []uint64) {
	status, err := c.admin.GetStatus(t.Context())
	require.NoError(t, err)
	for _, node := range status.ListNodes(admin.RoleCompute, admin.StateServing) {
		id, err := strconv.ParseUint(node.ID, 10, 64)
		require.NoError(t, err)
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}

// scaleTo pins the node count, and waits until only that many nodes serve and own partitions.
func (c *cluster) scaleTo(t *testing.T, count int) {
	require.NoError(t, c.admin.Run(t.Context(), "scale", admin.Command{NodeCount: uint32(count)}))
	e2e.WaitUntil(t, 2*time.Minute, "the node count is reached", func() bool {
		nodes := c.listComputeNodes(t)
		partitions, err := c.admin.ListPartitions(t.Context())
		require.NoError(t, err)
		return len(nodes) == count && !slices.ContainsFunc(partitions, func(partition admin.Partition) bool {
			owner, _ := strconv.ParseUint(partition.Owner, 10, 64)
			return !slices.Contains(nodes, owner)
		})
	})
}

// schema is a schema with a connection, and a DSN whose search_path names it.
type schema struct {
	cluster   *cluster
	name, dsn string
	conn      *pgx.Conn
}

func (c *cluster) createSchema(t *testing.T) *schema {
	s := &schema{cluster: c, name: "schema" + strconv.Itoa(int(c.schemaCount.Add(1)))}
	s.dsn = addSearchPath(c.DSN, s.name)
	s.conn = connect(t, s.dsn)
	execute(t, s.conn, "CREATE SCHEMA "+s.name)
	return s
}

func addParameter(dsn, parameter string) string {
	if strings.Contains(dsn, "?") {
		return dsn + "&" + parameter
	}
	return dsn + "?" + parameter
}

func addSearchPath(dsn, schemaName string) string {
	return addParameter(dsn, "options=-csearch_path%3D"+schemaName)
}

// createPostgresDatabase returns the DSN of a new database on the reference server, or skips the test.
func createPostgresDatabase(t *testing.T) string {
	result := pgtest.Connect(t, nil).ExecParams(t.Context(), "SELECT current_database()", nil, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	return addParameter(os.Getenv("SPATE_TEST_POSTGRES_DSN"), "dbname="+string(result.Rows[0][0]))
}

// splitTable splits table at each of keys, and gives adjacent partitions to different nodes.
func (s *schema) splitTable(t *testing.T, table string, keys ...int) {
	for _, key := range keys {
		execute(t, s.conn, "SELECT spate_split($1, $2::text)", table, strconv.Itoa(key))
	}
	s.distributePartitions(t, 0)
}

// distributePartitions moves partition i of the schema's tables to node i+offset, modulo the node count.
func (s *schema) distributePartitions(t *testing.T, offset int) {
	nodes := s.cluster.listComputeNodes(t)
	// A move is refused while the balancer changes the same partition, so the list is read again.
	e2e.WaitUntil(t, time.Minute, "the partitions are distributed", func() bool {
		partitions, err := s.cluster.admin.ListPartitions(t.Context())
		require.NoError(t, err)
		index := offset
		for _, partition := range partitions {
			if !slices.ContainsFunc(partition.Tables, func(name string) bool { return s.name == "public" || strings.HasPrefix(name, s.name+".") }) {
				continue
			}
			if node := nodes[index%len(nodes)]; partition.Owner != strconv.FormatUint(node, 10) {
				err = errors.Join(err, s.cluster.admin.Run(t.Context(), "move", admin.Command{Partition: partition.ID, Node: node}))
			}
			index++
		}
		return err == nil && index > offset
	})
}

func connect(t *testing.T, dsn string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func execute(t *testing.T, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql, arguments...)
	require.NoError(t, err, sql)
}

func queryInteger(t *testing.T, conn *pgx.Conn, sql string) (value int) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&value), sql)
	return value
}

// getSQLState returns "" if err is not an error of the server.
func getSQLState(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code
	}
	return ""
}

// runClients calls run concurrently on clientCount connections, which stay open until the test ends.
func runClients(t *testing.T, dsn string, clientCount int, run func(index int, conn *pgx.Conn) error) {
	t.Helper()
	conns := make([]*pgx.Conn, clientCount)
	for index := range conns {
		conns[index] = connect(t, dsn)
	}
	var group errgroup.Group
	for index, conn := range conns {
		group.Go(func() error { return run(index, conn) })
	}
	require.NoError(t, group.Wait())
}
