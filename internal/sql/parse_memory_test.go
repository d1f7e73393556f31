package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func TestParseMustFitIntoMemoryOfNode(t *testing.T) {
	if !isInChildProcess(t) {
		return
	}
	c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int, price int)")
	types.SetMemoryLimit(48 << 20) // A parse may take 12 MiB.
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run("SELECT 1 IN (1"+strings.Repeat(",1", 25_000)+")"), "50,000 tokens")
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run("DO $$BEGIN EXECUTE 'SELECT 1 IN (1' || repeat(',1', 25000) || ')'; END$$"), "EXECUTE")
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run("SELECT '"+strings.Repeat("x", 4<<20)+"'"), "a literal of 4 MiB")
	assert.Equal(t, []string{"t"}, c.mustRun(t, "SELECT 1 IN (1"+strings.Repeat(",1", 19_000)+")"))
	c.mustRun(t, "INSERT INTO seats VALUES (1, 1)"+strings.Repeat(",(1,1)", 10_000)) // It needs no syntax tree.
}
