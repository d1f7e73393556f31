package sql_test

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/sql/pgtest"
)

// This file holds what the generators of statements with side effects share. A seed gives the data, the indexes and 100 statements.

// generateCallSchema returns tables t0 to t2 with the columns id, a and b, of which only a can be NULL. Each write_ function logs its
// arguments in calls, and returns the same as its pure_ counterpart.
func generateCallSchema(seed uint64) []string {
	g := newGenerator(seed)
	statements := []string{
		"CREATE TABLE calls (number serial PRIMARY KEY, site int, argument int)",
		"CREATE TABLE results (value text)",
		"CREATE SEQUENCE numbers",
		"CREATE FUNCTION pure_value(int, int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN ($1 + $2) % 5; END'",
		`CREATE FUNCTION pure_set(int, int) RETURNS TABLE (id int, a int, b int) IMMUTABLE LANGUAGE plpgsql AS
			'BEGIN RETURN QUERY SELECT g, ($1 + $2) % 5, g + $2 % 2 FROM generate_series(1, $2 % 3) g; END'`,
		"CREATE FUNCTION write_value(int, int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls (site, argument) VALUES ($1, $2) RETURNING pure_value($1, $2)'",
		`CREATE FUNCTION write_set(int, int) RETURNS TABLE (id int, a int, b int) LANGUAGE plpgsql AS
			'BEGIN PERFORM write_value($1, $2); RETURN QUERY SELECT * FROM pure_set($1, $2); END'`,
	}
	for index, rowCount := range []int{8 + g.IntN(8), 2 + g.IntN(7), 1 + g.IntN(6)} {
		name, id := "t"+strconv.Itoa(index), 0
		statements = append(statements, "CREATE TABLE "+name+" (id int PRIMARY KEY, a int, b int NOT NULL)",
			"INSERT INTO "+name+" VALUES "+g.repeat(rowCount, rowCount, ", ", func() string {
				id++
				return fmt.Sprintf("(%d, nullif(%d, 0), %d)", id, g.IntN(5), g.IntN(5))
			}))
		for _, optional := range []string{"CREATE INDEX ON %s (a)", "CREATE INDEX ON %s (b, id)", "ANALYZE %s"} {
			if g.isOneIn(2) {
				statements = append(statements, fmt.Sprintf(optional, name))
			}
		}
	}
	return statements
}

func loadCallSchema(t *testing.T, seed uint64, databases ...database) {
	for _, text := range generateCallSchema(seed) {
		t.Log(text)
		for _, db := range databases {
			require.Nil(t, db.run(text).err, text)
		}
	}
}

// checkEachSeed is forEachSeed for the property that prepare returns. rapid shrinks a failure. Its seed is global, so seeds run in sequence.
func checkEachSeed(t *testing.T, prepare func(t *testing.T, seed uint64) func(*rapid.T)) {
	require.NoError(t, flag.Set("rapid.nofailfile", "true"))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			require.NoError(t, flag.Set("rapid.seed", strconv.FormatUint(seed<<32+1, 10)))
			rapid.Check(t, prepare(t, seed))
		})
	}
}

// chooser makes the choices of a generator through rapid, which shrinks each toward its first option.
type chooser struct{ *rapid.T }

func (d chooser) drawInteger(minimum, maximum int) int {
	return rapid.IntRange(minimum, maximum).Draw(d.T, "")
}

func (d chooser) isOneIn(count int) bool { return d.drawInteger(1, count) == count }

func (d chooser) choose(options ...string) string { return options[d.drawInteger(0, len(options)-1)] }

func (d chooser) drawConstant() string { return strconv.Itoa(d.drawInteger(1, 4)) }

func (d chooser) drawOperator() string { return d.choose(" <> ", " <= ", " >= ", " = ") }

func (d chooser) drawOneTimeFilter() string {
	return d.choose("EXISTS (SELECT FROM t0)", "(SELECT count(*) FROM t2) > 3", "NOT EXISTS (SELECT FROM t1)")
}

func joinConditions(conditions []string) string {
	if len(conditions) == 0 {
		return "true"
	}
	return strings.Join(conditions, " AND ")
}

// transactor is a database whose transactions can hold several statements.
type transactor interface {
	database
	// runAndRollBack calls body with a function that runs a statement in a new transaction.
	runAndRollBack(body func(run func(text string) outcome))
}

func (c *client) runAndRollBack(body func(run func(text string) outcome)) {
	txn := c.begin()
	defer txn.Rollback()
	owner := c.newSession()
	body(func(text string) outcome { return owner.runIn(txn, text) })
}

// postgresPair has a second connection, for transactions.
type postgresPair struct {
	*postgres
	owner *postgres
}

func connectPostgresPair(t *testing.T) postgresPair {
	first := connectPostgres(t)
	config, err := pgconn.ParseConfig(os.Getenv(pgtest.DSNVariable))
	require.NoError(t, err)
	config.Database, config.RuntimeParams["jit"] = first.run("SELECT current_database()").rows[0], "off"
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(t.Context()) })
	return postgresPair{first, &postgres{connection}}
}

func (p postgresPair) runAndRollBack(body func(run func(text string) outcome)) {
	p.owner.run("BEGIN")
	defer p.owner.run("ROLLBACK")
	body(func(text string) outcome { return p.owner.run(text) })
}
