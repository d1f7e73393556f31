package sql_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
)

func TestUpgradeCoversAllDatabases(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE USER app", "CREATE DATABASE shop OWNER app")
	loadCatalog := func() *catalog.Catalog {
		txn := c.begin()
		defer txn.Rollback()
		version, err := catalog.Decode(txn.GetCatalog(), nil)
		require.NoError(t, err)
		return version
	}
	shop := c.newSession()
	shop.session.Database, shop.session.DatabaseOID = "shop", loadCatalog().FindDatabase("shop").OID
	shop.session.User, shop.session.UserOID = "app", loadCatalog().FindRole("app").OID
	for _, owner := range []*client{c, shop} {
		owner.mustRun(t, "CREATE EXTENSION citext")
		owner.mustRun(t, "CREATE DOMAIN amount AS numeric(10,2)")
		owner.mustRun(t, "CREATE FUNCTION compute_tax(price numeric) RETURNS amount IMMUTABLE LANGUAGE sql AS 'SELECT price * 0.19'")
		owner.mustRun(t, "CREATE TABLE items (price numeric, tax numeric GENERATED ALWAYS AS (compute_tax(price)) STORED, code citext CHECK (code <> ''::citext))")
		owner.mustRun(t, "CREATE INDEX ON items (compute_tax(price))")
		owner.mustRun(t, "INSERT INTO items VALUES (100)")
	}
	txn := c.begin()
	require.NoError(t, txn.LockCatalog(t.Context()))
	for id, data := range txn.GetCatalog().Objects {
		data = bytes.Replace(data, []byte(`{"Version":5,`), []byte(`{"Version":2,`), 1)
		require.NoError(t, txn.WriteCatalog(t.Context(), id, bytes.ReplaceAll(data, []byte("0.19"), []byte("0.20"))))
	}
	require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
	require.True(t, ddl.NeedsUpgrade(loadCatalog()))

	first := c.runOnce("SELECT 1", nil)
	require.False(t, ddl.NeedsUpgrade(loadCatalog()), "%v", first.err)
	for _, owner := range []*client{c, shop} {
		assert.Equal(t, []string{"19.00"}, owner.mustRun(t, "SELECT tax FROM items WHERE compute_tax(price) = 20"))
	}
}
