package ddl_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/kvtest"
	"spate/internal/sql/pgtest"
)

var seedCount = flag.Int("seeds", 4, "number of seeds of TestRandomSchemaChanges")

var randomGrammar = pgtest.Grammar{
	"table": {"t", "u", "w"}, "column": {"a", "b", "c", "d"}, "view": {"v1", "v2"}, "name": {"k1", "k2", "k3"},
	"value": {"1", "2", "3", "4", "5", "NULL"}, "type": {"int", "bigint", "smallint"}, "cascade": {"", "CASCADE"},
	"action": {"NO ACTION", "CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT"},
	"option": {"", "", "", "DEFAULT {value}", "DEFAULT {value} NOT NULL", "UNIQUE", "CHECK ({column} <> 3)"},
	"key":    {"{column}", "{column}", "{column}, {column}"},
	"constraint": {
		"PRIMARY KEY ({key})", "UNIQUE ({key})", "CHECK ({column} < {column} + 3)",
		"FOREIGN KEY ({column}) REFERENCES {table} ON DELETE {action} ON UPDATE {action}",
		"FOREIGN KEY ({column}) REFERENCES {table} ({column}) DEFERRABLE INITIALLY DEFERRED",
	},
	"change": {
		"ADD {column} {type} {option}", "ADD {column} {type} {option}", "DROP {column} {cascade}", "RENAME {column} TO {column}",
		"ALTER {column} TYPE {type}", "ALTER {column} TYPE {type} USING {column} + 1", "ALTER {column} SET NOT NULL", "ALTER {column} DROP NOT NULL",
		"ALTER {column} SET DEFAULT {value}", "ADD {constraint}", "ADD {constraint}", "ADD CONSTRAINT {name} {constraint}",
		"DROP CONSTRAINT {name} {cascade}", "DROP CONSTRAINT {table}_pkey {cascade}", "RENAME TO {table}",
		"ADD {column} int GENERATED ALWAYS AS ({column} * 2) STORED",
	},
	"write": {
		"INSERT INTO {table} VALUES ({value}, {value})", "INSERT INTO {table} VALUES ({value}, {value}, {value}) ON CONFLICT DO NOTHING",
		"UPDATE {table} SET {column} = {value} WHERE {column} = {value}", "DELETE FROM {table} WHERE {column} = {value}",
	},
	"statement": {
		"CREATE TABLE {table} (a {type} PRIMARY KEY, b {type} {option}, c {type})", "CREATE TABLE {table} (a {type}, b {type}, c {type} {option}, {constraint})",
		"ALTER TABLE {table} {change}", "ALTER TABLE {table} {change}", "ALTER TABLE {table} {change}", "ALTER TABLE {table} {change}",
		"{write}", "{write}", "{write}", "{write}", "{write}", "{write}", "{write}", "{write}", "{rare}", "{rare}",
	},
	"rare": {
		"CREATE INDEX {name} ON {table} ({column} DESC) INCLUDE ({column})", "CREATE UNIQUE INDEX ON {table} (({column} % 4)) WHERE {column} > 1",
		"CREATE UNIQUE INDEX {name} ON {table} ({key})", "DROP INDEX {name} {cascade}", "DROP TABLE {table} {cascade}", "TRUNCATE {table} {cascade}",
		"CREATE VIEW {view} AS SELECT * FROM {table}", "CREATE VIEW {view} AS SELECT x.{column} FROM {table} x JOIN {table} y USING ({column})",
		"DROP VIEW {view}",
	},
}

var stateQueries = []string{
	"SELECT * FROM t", "SELECT * FROM u", "SELECT * FROM w", "SELECT * FROM v1", "SELECT * FROM v2",
	"SELECT * FROM t WHERE b > 0", "SELECT * FROM u WHERE c = 2", "SELECT * FROM w WHERE a < 4",
	"SELECT conrelid::regclass, conname, contype, conkey, confkey FROM pg_constraint WHERE connamespace = 2200",
	"SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'public'",
	"SELECT table_name, column_name, data_type, is_nullable FROM information_schema.columns WHERE table_schema = 'public'",
}

// readState rolls back those of queries that can write.
func readState(session runner, queries []string) (state [][]string) {
	for _, query := range queries {
		canWrite := slices.Contains(pgtest.DependentProbes, query) && !strings.HasPrefix(query, "TABLE")
		if canWrite {
			session.run("BEGIN", "")
		}
		outcome := session.run(query, "")
		if canWrite {
			session.run("ROLLBACK", "")
		}
		if strings.HasPrefix(outcome[0], "error") {
			state = append(state, outcome[:1])
		} else {
			state = append(state, slices.Sorted(slices.Values(outcome)))
		}
	}
	return state
}

// TestRandomSchemaChanges looks for internal errors. With SPATE_TEST_POSTGRES_DSN it also requires that
// the same statements succeed on PostgreSQL, and leave the same rows and schema. A statement can be invalid
// in several ways, so the errors need not be the same.
func TestRandomSchemaChanges(t *testing.T) { runRandomStatements(t, randomGrammar, nil, stateQueries) }

// definitionGrammar creates views and routines whose names can collide, and changes the objects that they use.
var definitionGrammar = pgtest.Grammar{
	"table": {"t", "u", "w"}, "column": {"a", "b", "c", "f"}, "view": {"v1", "v2", "v3", "v4"}, "function": {"f", "g", "sign"}, "routine": {"r1", "r2"},
	"type": {"int", "bigint", "smallint"}, "value": {"1", "2", "3"}, "cascade": {"", "", "CASCADE"},
	"query": {
		"SELECT {function}({column}) FROM {table}", "SELECT f FROM (SELECT public.f({value})) s", "SELECT (SELECT f FROM f({value})) FROM {table}",
		"SELECT x.{column} FROM {table} x WHERE EXISTS (SELECT FROM {table} y WHERE {column} = {value})",
		"SELECT count(*) FROM (SELECT DISTINCT 1, * FROM {table}) s", "SELECT {column} FROM {table} GROUP BY a",
		"SELECT count(*) FROM {table} x NATURAL JOIN {table} y", "SELECT q FROM {table} x (p, q)",
		"WITH t AS (SELECT 9 AS a) SELECT x.{column} + t.a FROM public.{table} x, t", "SELECT public.t.{column} FROM t",
	},
	"statement": {
		"CREATE TABLE {table} (a {type} PRIMARY KEY, b {type}, c {type})", "INSERT INTO {table} VALUES ({value}, {value})",
		"CREATE FUNCTION {function}({type}) RETURNS bigint IMMUTABLE RETURN $1 + {value} * 10",
		"CREATE VIEW {view} AS {query}", "CREATE VIEW {view} AS {query}", "CREATE VIEW {view} AS {query}", "DROP VIEW {view}",
		"CREATE OR REPLACE FUNCTION {routine}(f int) RETURNS numeric RETURN (SELECT sum(n) FROM ({query}) s (n))",
		"ALTER FUNCTION public.{function}({type}) RENAME TO {function}", "DROP FUNCTION public.{function}({type}) {cascade}",
		"ALTER TABLE {table} ADD {column} {type} DEFAULT {value}", "ALTER TABLE {table} ADD {column} bigint GENERATED ALWAYS AS ({function}({column})) STORED",
		"ALTER TABLE {table} DROP {column} {cascade}", "ALTER TABLE {table} RENAME {column} TO {column}", "ALTER TABLE {table} RENAME TO {table}",
		"ALTER TABLE {table} DROP CONSTRAINT {table}_pkey {cascade}", "CREATE INDEX ON {table} ({function}({column}))",
	},
}

// TestRandomStoredDefinitions is TestRandomSchemaChanges for definitionGrammar.
func TestRandomStoredDefinitions(t *testing.T) {
	runRandomStatements(t, definitionGrammar, nil, append([]string{"TABLE v3", "TABLE v4", "SELECT r1(1)", "SELECT r2(2)"}, stateQueries...))
}

// TestRandomChangesUnderDefinitions is TestRandomSchemaChanges for the results of views, routines, checks, defaults, generated
// columns and indexes, while the columns, types and functions that they use change.
func TestRandomChangesUnderDefinitions(t *testing.T) {
	runRandomStatements(t, pgtest.DependentGrammar, pgtest.DependentSetup, pgtest.DependentProbes)
}

func runRandomStatements(t *testing.T, grammar pgtest.Grammar, setup, queries []string) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, session := rand.New(rand.NewPCG(uint64(seed), 0)), openSession(kvtest.New())
			var reference runner
			if os.Getenv(pgtest.DSNVariable) != "" {
				reference = connectPostgres(t)
			}
			var history []string
			for _, statement := range setup {
				require.NotContains(t, session.run(statement, "")[0], "error", statement)
				if reference != nil {
					require.NotContains(t, reference.run(statement, "")[0], "error", statement)
				}
			}
			for range 400 {
				statement := grammar.Expand(random, "statement")
				outcome := session.run(statement, "")
				require.NotContains(t, outcome[0], "error XX", "%s: %q", statement, outcome)
				hasFailed := strings.HasPrefix(outcome[0], "error")
				if outcome[0] == "error 0A000" {
					continue
				}
				if reference != nil {
					expected := reference.run(statement, "")
					require.Equal(t, strings.HasPrefix(expected[0], "error"), hasFailed, "%s: %q, expected %q, after:\n%s", statement, outcome, expected, strings.Join(history, ";\n"))
				}
				if hasFailed {
					continue
				}
				history = append(history, statement)
				state := readState(session, queries)
				require.NotContains(t, fmt.Sprint(state), "error XX", statement)
				if reference != nil {
					for index, expected := range readState(reference, queries) {
						require.Equal(t, expected, state[index], "%s, after:\n%s", queries[index], strings.Join(history, ";\n"))
					}
				}
			}
		})
	}
}
