package ddl_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
)

func TestOptionalClauseSkipsNoErrorOfRewrite(t *testing.T) {
	for statement, code := range map[string]string{
		"ALTER TABLE vouchers DROP CONSTRAINT IF EXISTS vouchers_pkey":  "42883",
		"CREATE INDEX IF NOT EXISTS codes ON vouchers (get_key(id, 1))": "42P07",
	} {
		session := newTestSession(t, "CREATE TABLE failures (code text)", "CREATE TABLE vouchers (id int PRIMARY KEY)",
			`CREATE FUNCTION get_key(id int, kind int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$DECLARE code text := (TABLE failures);
				BEGIN IF id > 9000 AND code IS NOT NULL THEN RAISE EXCEPTION USING ERRCODE = code; END IF; RETURN id; END$$`,
			"CREATE INDEX ON vouchers (get_key(id, 0))", "INSERT INTO vouchers SELECT generate_series(1, 9001)", "INSERT INTO failures VALUES ('"+code+"')")
		assert.Equal(t, "error "+code, session.run(statement, "")[0], statement)
		assert.Equal(t, []string{"0"}, session.mustRun(t, "CREATE TABLE notes (id int)", "SELECT count(*) FROM notes"), statement)
	}
}

// Up to catalog version 4, that statement could commit rows, but not the allocation of their index IDs.
func TestNewTableHasNoRowsOfRewriteThatFailedInEarlierVersion(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE vouchers (id int PRIMARY KEY)")
	changeCatalog := func(change func(txn kv.Txn)) {
		txn, err := session.db.Begin(t.Context(), kv.Options{})
		require.NoError(t, err)
		defer txn.Rollback()
		require.NoError(t, txn.LockCatalog(t.Context()))
		change(txn)
		require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
	}
	var allocations []byte
	changeCatalog(func(txn kv.Txn) { allocations = txn.GetCatalog().Objects[catalog.AllocationsID] })
	session.mustRun(t, "CREATE TABLE rewritten AS SELECT 1 AS id")
	rewritten := queryOID(t, session, "'rewritten'::regclass")
	changeCatalog(func(txn kv.Txn) {
		_, fields, _ := bytes.Cut(allocations, []byte(","))
		require.NoError(t, txn.WriteCatalog(t.Context(), catalog.AllocationsID, append([]byte(`{"Version":4,`), fields...)))
		require.NoError(t, txn.WriteCatalog(t.Context(), kv.ObjectID(rewritten), nil))
	})
	assert.Equal(t, []string{"0"}, session.mustRun(t, "CREATE TABLE notes (id int)", "SELECT count(*) FROM notes"))
}
