package ddl_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/kvtest"
	"spate/internal/sql/pgtest"
)

var seedCount = flag.Int("seeds", 4, "number of seeds of TestRandomSchemaChanges")

// randomGrammar maps each placeholder to its expansions.
var randomGrammar = map[string][]string{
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

var placeholder = regexp.MustCompile(`\{\w+\}`)

func expandRandomly(random *rand.Rand, name string) string {
	choices := randomGrammar[strings.Trim(name, "{}")]
	return placeholder.ReplaceAllStringFunc(choices[random.IntN(len(choices))], func(name string) string { return expandRandomly(random, name) })
}

var stateQueries = []string{
	"SELECT * FROM t", "SELECT * FROM u", "SELECT * FROM w", "SELECT * FROM v1", "SELECT * FROM v2",
	"SELECT * FROM t WHERE b > 0", "SELECT * FROM u WHERE c = 2", "SELECT * FROM w WHERE a < 4",
	"SELECT conrelid::regclass, conname, contype, conkey, confkey FROM pg_constraint WHERE connamespace = 2200",
	"SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'public'",
	"SELECT table_name, column_name, data_type, is_nullable FROM information_schema.columns WHERE table_schema = 'public'",
}

func readState(session runner) (state [][]string) {
	for _, query := range stateQueries {
		if outcome := session.run(query, ""); strings.HasPrefix(outcome[0], "error") {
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
func TestRandomSchemaChanges(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, session := rand.New(rand.NewPCG(uint64(seed), 0)), openSession(kvtest.New())
			var reference runner
			if os.Getenv(pgtest.DSNVariable) != "" {
				reference = connectPostgres(t)
			}
			var history []string
			for range 400 {
				statement := expandRandomly(random, "statement")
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
				state := readState(session)
				require.NotContains(t, fmt.Sprint(state), "error XX", statement)
				if reference != nil {
					require.Equal(t, readState(reference), state, strings.Join(history, ";\n"))
				}
			}
		})
	}
}
