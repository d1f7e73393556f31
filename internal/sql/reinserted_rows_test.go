package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sim"
	"spate/internal/sql"
)

// Each insert has 6 MB, in a transaction of at most 4 MiB.
func TestWideRowsAreDeletedAndInsertedAgain(t *testing.T) {
	const (
		deleteRows = "DELETE FROM documents WHERE id <= 300; DELETE FROM documents WHERE id <= 600; "
		insertRows = "INSERT INTO documents SELECT generate_series(2, 601) - 1, repeat('new', 3333) WHERE (SELECT count(*) FROM documents) = 1; "
		rollBack   = "RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN NULL; END; "
	)
	for name, test := range map[string]struct {
		body     string
		expected []string
	}{
		"commit":          {deleteRows + insertRows, []string{"new|600", "old|1"}},
		"twice":           {deleteRows + insertRows + deleteRows + insertRows, []string{"new|600", "old|1"}},
		"rollback of one": {deleteRows + "BEGIN " + insertRows + rollBack, []string{"old|1"}},
		"rollback of all": {"BEGIN " + deleteRows + insertRows + rollBack, []string{"old|601"}},
		"rollback of two": {"DELETE FROM documents WHERE id <= 300; BEGIN " + deleteRows + insertRows + rollBack, []string{"old|301"}},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
				c := openClient(t, cluster.PickNode().Engine, sql.Options{})
				c.mustRun(t, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
				c.mustRun(t, "INSERT INTO documents SELECT generate_series(1, 601), 'old'")
				c.mustRun(t, "DO $$BEGIN "+test.body+"END$$")
				assert.Equal(t, test.expected, c.mustRun(t, "SELECT left(body, 3), count(*) FROM documents GROUP BY 1 ORDER BY 1"))
			})
		})
	}
}
