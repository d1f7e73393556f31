package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

// Table indexed has colocated entries. Table plain has the same rows, and neither a shard nor a secondary index.
func TestColocatedEntriesGiveSameResults(t *testing.T) {
	for name, lastID := range map[string]string{"small table": "65500", "spread table": "75000"} {
		t.Run(name, func(t *testing.T) {
			c := newClient(t, sql.Options{},
				"CREATE TABLE parents (id bigserial PRIMARY KEY)",
				"CREATE TABLE kinds (name text PRIMARY KEY)",
				"INSERT INTO parents SELECT generate_series(65000, 70000, 100)",
				"INSERT INTO kinds VALUES ('a'), ('b')",
				`CREATE TABLE indexed (id bigserial PRIMARY KEY, status text, due_at timestamptz, parent_id bigint REFERENCES parents,
					kind text REFERENCES kinds, twin_id bigint REFERENCES indexed)`,
				"CREATE TABLE plain (id bigint, status text, due_at timestamptz, parent_id bigint, kind text, twin_id bigint)",
				"CREATE INDEX ON indexed (status)", "CREATE INDEX ON indexed (parent_id, status)", "CREATE INDEX ON indexed (twin_id)")
			for _, change := range []string{
				`INSERT INTO NAME SELECT n, (ARRAY['held', 'paid'])[n % 3], to_timestamp(nullif(n % 50, 0)), 65000 + 100 * nullif(n % 51 * (n % 2), 0),
					(ARRAY['a', 'b'])[n % 4], nullif(n * (n % 2), 0) FROM generate_series(60000, ` + lastID + `, 7) n`,
				"CREATE INDEX ON indexed (due_at DESC)",
				"CREATE INDEX ON indexed (kind)",
				"UPDATE NAME SET status = 'held', due_at = NULL, parent_id = NULL, kind = 'a' WHERE id % 5 = 0",
				"UPDATE NAME SET id = id - 701 WHERE twin_id IS NULL AND id % 11 = 0",
				"DELETE FROM NAME WHERE parent_id IS NULL AND status = 'paid'",
				"ALTER TABLE NAME ALTER id TYPE int",
			} {
				c.mustRun(t, strings.ReplaceAll(change, "NAME", "indexed"))
				c.mustRun(t, strings.ReplaceAll(change, "NAME", "plain"))
				for _, query := range []string{
					"SELECT id FROM NAME WHERE status = 'held' ORDER BY id DESC LIMIT 300",
					"SELECT id FROM NAME WHERE status = 'paid' AND id BETWEEN 65000 AND 67000 ORDER BY id",
					"SELECT id FROM NAME WHERE due_at = to_timestamp(7) ORDER BY id",
					"SELECT due_at FROM NAME ORDER BY due_at LIMIT 200",
					"SELECT id FROM NAME WHERE kind IS NULL ORDER BY id LIMIT 400 FOR UPDATE SKIP LOCKED",
					"SELECT id FROM NAME WHERE parent_id IS NULL AND status = 'held' ORDER BY id",
					"SELECT id FROM NAME WHERE parent_id = 66000 ORDER BY id",
					"SELECT parent_id, status FROM NAME ORDER BY parent_id, status LIMIT 2000",
					"SELECT kind, id FROM NAME ORDER BY kind DESC, id DESC LIMIT 2000",
					"SELECT twin_id, id FROM NAME ORDER BY twin_id, id LIMIT 2000",
					"SELECT count(*) FROM NAME WHERE twin_id IS NULL",
					"SELECT count(*) FROM NAME WHERE parent_id > 66000",
					"SELECT max(parent_id), min(due_at) FROM NAME",
					"SELECT kind, count(*) FROM NAME GROUP BY kind ORDER BY kind",
				} {
					expected := c.mustRun(t, strings.ReplaceAll(query, "NAME", "plain"))
					require.Equal(t, expected, c.mustRun(t, strings.ReplaceAll(query, "NAME", "indexed")), "%s after %s", query, change)
				}
			}
		})
	}
}
