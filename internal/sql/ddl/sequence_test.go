package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

func TestSequenceBoundWithinBlockOfAnotherNode(t *testing.T) {
	db := kvtest.New()
	first, second := newSpateSession(db, sql.NewEngine(db, sql.Options{})), newSpateSession(db, sql.NewEngine(db, sql.Options{}))
	first.run("CREATE SEQUENCE s CACHE 100", "")
	assert.Equal(t, []string{"1"}, first.run("SELECT nextval('s')", ""))
	assert.Contains(t, second.run("ALTER SEQUENCE s MAXVALUE 20", "")[0], "0A000")
	assert.Equal(t, []string{"101"}, second.run("SELECT nextval('s')", ""))
	// The first node's block is no longer the last one, so its values must not return to the counter. Those of the second do.
	assert.Equal(t, []string{"ALTER SEQUENCE"}, first.run("ALTER SEQUENCE s MAXVALUE 1000", ""))
	assert.Equal(t, []string{"102"}, first.run("SELECT nextval('s')", ""))
}
