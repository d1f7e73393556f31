package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

// newClientWithOversizedRow creates a row that exceeds the limit by about 1,000 bytes.
func newClientWithOversizedRow(t *testing.T) *client {
	return newClient(t, sql.Options{}, "CREATE TABLE documents (id int PRIMARY KEY, is_read bool, body text)",
		"INSERT INTO documents VALUES (1, false, repeat('x', 4 * 1024 * 1024 - 1000)), (2, false, '')",
		"ALTER TABLE documents ADD note text DEFAULT repeat('n', 2000), ADD label text DEFAULT 'last'")
}

func TestRowThatAddColumnHasLengthenedCanBeUpdated(t *testing.T) {
	c := newClientWithOversizedRow(t)
	c.mustRun(t, "UPDATE documents SET is_read = true")
	c.mustRun(t, "UPDATE documents SET note = repeat('m', 1999)")
	assert.Equal(t, []string{"t|4193304|1999|last"}, c.mustRun(t, "SELECT is_read, length(body), length(note), label FROM documents WHERE id = 1"))
	for _, statement := range []string{
		"UPDATE documents SET note = note || 'm' WHERE id = 1",
		"UPDATE documents SET body = body || repeat('x', 100000) WHERE id = 1",
		"UPDATE documents SET body = repeat('x', 4 * 1024 * 1024 - 1000) WHERE id = 2",
	} {
		requireCode(t, sqlerr.ProgramLimitExceeded, c.run(statement), statement)
	}
}

func TestLargeDefaultOfNewColumnMustFitIntoEveryRow(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE documents (id int PRIMARY KEY, body text)", "INSERT INTO documents VALUES (1, ''), (2, repeat('x', 3000000))",
		"ALTER TABLE documents ADD summary text DEFAULT repeat('s', 1000000)")
	const statement = "ALTER TABLE documents ADD note text DEFAULT repeat('n', 200000)"
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run(statement), statement)
	c.mustRun(t, "DELETE FROM documents WHERE id = 2")
	c.mustRun(t, statement)
	assert.Equal(t, []string{"1000000|200000"}, c.mustRun(t, "SELECT length(summary), length(note) FROM documents"))
}

// This test passes while its bug shows. See journal/bugs/resource-limits/add-column-exceeds-row-size-limit.md.
func TestKnownBugOversizedRowCannotBeCopied(t *testing.T) {
	const statement = "CREATE TABLE restored AS TABLE documents"
	requireCode(t, sqlerr.ProgramLimitExceeded, newClientWithOversizedRow(t).run(statement), statement)
}
