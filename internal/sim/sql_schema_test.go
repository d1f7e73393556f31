package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
)

const (
	categoryCount = 5
	createIndex   = "CREATE INDEX IF NOT EXISTS items_category ON items (category)"
	readIndex     = "SELECT id, category FROM items WHERE category IN (0, 1, 2, 3, 4)"
	// readIndexAndTable returns the plan of readIndex, its rows, and the rows of the table.
	readIndexAndTable = "EXPLAIN " + readIndex + ";" + readIndex + "; SELECT id, category FROM items ORDER BY id"
)

// writeItem changes the table whose schema changes, or reads its newest column, which every node must know.
func (w *sqlWorkload) writeItem(client *sqlClient) {
	id, category := client.random.Int64N(keyCount), client.random.Int64N(categoryCount)
	upsert := func() error {
		_, err := client.query("INSERT INTO items (id, category) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET category = excluded.category", id, category)
		return err
	}
	var column int64
	w.update(func() { column = w.addedColumn })
	// sqlClient checks the errors, and no check depends on which of these writes commit.
	switch choice := client.random.IntN(5); {
	case choice == 0:
		_, _ = client.query("DELETE FROM items WHERE id = $1", id)
	case choice == 1 && column != 0:
		if result, err := client.query(fmt.Sprintf("SELECT added_%d FROM items WHERE id = $1", column), id); err == nil && len(result.Rows) > 0 {
			assert.Equal(w.t, column, parseInteger(result.Rows[0][0]), "default of an added column")
		}
	case choice == 2:
		_ = client.runTransaction(func() error {
			defer time.Sleep(time.Duration(client.random.IntN(100)) * time.Millisecond) // lets a schema change overlap
			return upsert()
		})
	default:
		_ = upsert()
	}
}

// changeSchema adds a column, or creates the index, compares it with the table and may drop it. Only one
// client calls it.
func (w *sqlWorkload) changeSchema(client *sqlClient) {
	change := func(statement string) bool {
		_, err := client.runScript(statement)
		w.countCommit("sql.SchemaChanges", err)
		return err == nil
	}
	if client.random.IntN(4) == 0 {
		if column := w.allocateID(); change(fmt.Sprintf("ALTER TABLE items ADD COLUMN added_%d int DEFAULT %[1]d", column)) {
			w.update(func() { w.addedColumn = column })
		}
	} else if change(createIndex) {
		if results, err := client.runScript(readIndexAndTable); err == nil && w.compareIndex(results) && client.random.IntN(2) == 0 {
			change("DROP INDEX IF EXISTS items_category")
		}
	}
}

// compareIndex checks the results of readIndexAndTable. It returns false if the plan did not use the index, which
// happens if a DROP INDEX with an unknown outcome committed late.
func (w *sqlWorkload) compareIndex(results []*pgconn.Result) bool {
	assert.ElementsMatch(w.t, formatRows(results[2]), formatRows(results[1]), "the index differs from the table")
	usesIndex := strings.Contains(strings.Join(formatRows(results[0]), ""), "items_category")
	if usesIndex {
		w.countCommit("sql.IndexChecks", nil)
	}
	return usesIndex
}

func formatRows(result *pgconn.Result) (rows []string) {
	for _, values := range result.Rows {
		rows = append(rows, fmt.Sprintf("%s", values))
	}
	return rows
}
