package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

func TestRenamingObjectOfStandardBodyIsUnsupported(t *testing.T) {
	db := kvtest.New()
	session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
	session.run("CREATE SCHEMA s", "")
	session.run("CREATE TABLE s.t (k int)", "")
	session.run("CREATE FUNCTION count_rows() RETURNS bigint RETURN (SELECT count(*) FROM s.t)", "")
	for _, statement := range []string{"ALTER TABLE s.t RENAME TO u", "ALTER TABLE s.t SET SCHEMA public", "ALTER SCHEMA s RENAME TO r"} {
		assert.Contains(t, session.run(statement, "")[0], "0A000", statement)
	}
	assert.Equal(t, []string{"0"}, session.run("SELECT count_rows()", ""))
}
