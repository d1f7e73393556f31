package sql_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the differential tests")
	seedCount = flag.Uint64("seed-count", 2, "number of generated schemas in each differential test")

	clusterDirectory = flag.String("cluster-directory", "", "data directory of a running `spate dev` to compare with PostgreSQL")
)

// transcript holds generated statements with the outcomes that a reference database gave.
type transcript struct {
	*generator
	schema, statements []string
	outcomes           map[int]outcome
}

func newGenerator(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 0))} }

func recordTranscript(t *testing.T, reference database, g *generator, statementCount int) *transcript {
	recorded := &transcript{generator: g, schema: g.generateSchema(), outcomes: map[int]outcome{}}
	for range statementCount {
		if g.isOneIn(5) {
			recorded.statements = append(recorded.statements, g.generateChange())
		} else {
			recorded.statements = append(recorded.statements, g.generateSelect())
		}
	}
	for _, table := range g.tables {
		recorded.statements = append(recorded.statements, "TABLE "+table.name)
	}
	for _, text := range recorded.schema {
		require.Nil(t, reference.run(text).err, text)
	}
	for index, text := range recorded.statements {
		// PostgreSQL cannot plan some FULL JOINs, and some generated joins are too large.
		if result := reference.run(text); result.err == nil || result.err.Code != sqlerr.FeatureNotSupported && result.err.Code != sqlerr.QueryCanceled {
			recorded.outcomes[index] = result
		}
	}
	require.Greater(t, len(recorded.outcomes), statementCount*8/10)
	return recorded
}

// compare runs the transcript on c. It calls afterSchema once the tables are loaded.
func (r *transcript) compare(t *testing.T, c database, afterSchema func()) {
	for _, text := range r.schema {
		t.Logf("%.200s", text)
		require.Nil(t, c.run(text).err, text)
	}
	afterSchema()
	for index, text := range r.statements {
		expected, isRecorded := r.outcomes[index]
		if !isRecorded {
			continue
		}
		if local, ok := c.(*client); ok {
			local.prepareWithOtherLiterals(text)
		}
		if actual := c.run(text); !slices.Equal(expected.format(text), actual.format(text)) {
			t.Fatalf("%s\nexpected: %.600s %v\nactual:   %.600s %v\n%s", text, strings.Join(expected.format(text), "; "), expected.err,
				strings.Join(actual.format(text), "; "), actual.err, strings.Join(c.run("EXPLAIN "+text).rows, "\n"))
		}
	}
}

func (r *transcript) splitTables(t *testing.T, c database) {
	for _, table := range r.tables {
		if key := table.keys[0]; len(key) > 0 {
			require.Nil(t, c.run(fmt.Sprintf("SELECT spate_split('%s', %s) FROM (TABLE %[1]s ORDER BY md5(%[1]s::text) LIMIT 3) s", table.name,
				joinColumns(key, func(column generatedColumn) string { return column.name + "::text" }))).err)
		}
	}
}

func forEachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			if *clusterDirectory == "" {
				t.Parallel()
			}
			test(t, seed)
		})
	}
}

func TestGeneratedStatementsMatchPostgres(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		for _, callsRoutines := range []bool{false, true} {
			reference, g := connectPostgres(t), newGenerator(seed)
			g.callsRoutines = callsRoutines
			require.Nil(t, reference.run("SET statement_timeout = '2s'").err)
			recordTranscript(t, reference, g, 500).compare(t, newClient(t, sql.Options{}), func() {})
		}
	})
}

// The reference here is the engine over the in-memory database, which the test above compares with
// PostgreSQL for the same seeds.
func TestGeneratedStatementsOnSplitTables(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		recorded := recordTranscript(t, newClient(t, sql.Options{}), newGenerator(seed), 150)
		runOnCluster(t, func(t *testing.T, cluster *sim.Cluster, c *client) {
			recorded.compare(t, c, func() {
				recorded.splitTables(t, c)
				spreadSimulatedPartitions(t, cluster)
			})
		})
	})
}

func TestGeneratedStatementsOnRunningCluster(t *testing.T) {
	if *clusterDirectory == "" {
		t.Skip("set -cluster-directory to compare a running cluster with PostgreSQL")
	}
	directory := datadir.Directory(*clusterDirectory)
	readFile := func(name string) string {
		contents, err := os.ReadFile(directory.Join(name))
		require.NoError(t, err)
		return strings.TrimSpace(string(contents))
	}
	secrets, err := directory.ReadSecrets()
	require.NoError(t, err)
	administrator := &admin.Client{URL: readFile(datadir.AdminURLFile), Token: secrets.AdminToken, HTTP: http.DefaultClient}
	forEachSeed(t, func(t *testing.T, seed uint64) {
		reference := connectPostgres(t)
		require.Nil(t, reference.run("SET statement_timeout = '2s'").err)
		recorded := recordTranscript(t, reference, newGenerator(seed), 500)
		connection, err := pgconn.Connect(t.Context(), readFile(datadir.DSNFile))
		require.NoError(t, err)
		defer connection.Close(t.Context())
		c := &postgres{connection}
		require.NoError(t, connection.Exec(t.Context(), "CREATE SCHEMA differential; SET search_path = differential").Close())
		defer c.run("DROP SCHEMA differential CASCADE")
		recorded.compare(t, c, func() {
			recorded.splitTables(t, c)
			spreadRunningPartitions(t, administrator)
		})
	})
}

func spreadRunningPartitions(t *testing.T, administrator *admin.Client) {
	status, err := administrator.GetStatus(t.Context())
	require.NoError(t, err)
	var nodes []string
	for _, node := range status.ListNodes("compute", admin.StateServing) {
		nodes = append(nodes, node.ID)
	}
	spreadPartitions(t, nodes, func() (_ []admin.Partition, owners []string) {
		partitions, err := administrator.ListPartitions(t.Context())
		require.NoError(t, err)
		for _, partition := range partitions {
			owners = append(owners, partition.Owner)
		}
		return partitions, owners
	}, func(partition admin.Partition, target string) error {
		id, err := strconv.ParseUint(target, 10, 64)
		require.NoError(t, err)
		return administrator.Run(t.Context(), "move", admin.Command{Partition: partition.ID, Node: id})
	})
}
