package ddl_test

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
)

// The cleanup of a restore is the first change of a catalog of release 0.5.0.
func TestDropOfUnfinishedIndexFollowsTheUpgrade(t *testing.T) {
	session := newTestSession(t, "CREATE FUNCTION get_label(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT nullif($1, 0)::text'",
		"CREATE TABLE shows (id int)", "CREATE UNIQUE INDEX ON shows (get_label(id))", "CREATE INDEX unfinished ON shows (id)")
	index, routine := queryOID(t, session, "'unfinished'::regclass"), queryOID(t, session, "'get_label'::regproc")
	txn, err := session.db.Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	require.NoError(t, txn.LockCatalog(t.Context()))
	for id, data := range txn.GetCatalog().Objects {
		data = regexp.MustCompile(`^\{"Version":\d+`).ReplaceAll(data, []byte(`{"Version":4`))
		data = bytes.ReplaceAll(data, []byte(`"Name":"unfinished"`), []byte(`"WriteOnly":true,"IsBuilding":true,"Name":"unfinished"`))
		require.NoError(t, txn.WriteCatalog(t.Context(), id, data))
	}
	require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))

	require.ErrorAs(t, session.engine.DropUnfinishedIndex(t.Context(), catalog.DatabaseOID, index), new(*kv.RetryError))
	require.NoError(t, session.engine.DropUnfinishedIndex(t.Context(), catalog.DatabaseOID, index))
	require.Equal(t, []string{"1"}, session.mustRun(t, "SELECT count(*) FROM pg_index WHERE indrelid = 'shows'::regclass"))
	txn, err = session.db.Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	defer txn.Rollback()
	schema, err := catalog.Decode(txn.GetCatalog(), nil)
	require.NoError(t, err)
	require.True(t, schema.GetObject(routine).(*catalog.Function).HasOldBinding, "the routine of an existing index keeps its rules")
}
