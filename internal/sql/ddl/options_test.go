package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestIndexOmitsOptionsThatPostgresRefuses(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE seats (id int)",
		"CREATE INDEX by_id ON seats (id) WITH (fillfactor = 50, autovacuum_enabled = false, fillfactor = 60, toast.fillfactor = 70)")
	assert.Equal(t, []string{"{fillfactor=60}"}, session.mustRun(t, "SELECT reloptions FROM pg_class WHERE relname = 'by_id'"))
}
