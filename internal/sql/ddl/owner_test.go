package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

func TestSessionWithoutRoleRunsNoStatement(t *testing.T) {
	db := kvtest.New()
	session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
	session.mustRun(t, "CREATE TABLE secrets AS SELECT 1")
	session.session = sql.Session{}
	for _, statement := range []string{"TABLE secrets", "DROP TABLE secrets"} {
		assert.Equal(t, "error 42704", session.run(statement, "")[0], statement)
	}
}

func TestPublicSchemaOfOtherDatabaseFollowsOwner(t *testing.T) {
	db := kvtest.New()
	engine := sql.NewEngine(db, sql.Options{})
	administrator, user := newSpateSession(db, engine), newSpateSession(db, engine)
	administrator.mustRun(t, "CREATE ROLE first", "CREATE ROLE second", "CREATE ROLE third", "CREATE DATABASE shop OWNER first")
	login, err := engine.FindLogin(t.Context(), db, catalog.BootstrapRoleName, "shop")
	require.NoError(t, err)
	user.session.DatabaseOID = login.DatabaseOID
	const query = "SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'public'"
	administrator.mustRun(t, "ALTER DATABASE shop OWNER TO second")
	assert.Equal(t, []string{"second"}, user.mustRun(t, query))
	administrator.mustRun(t, "REASSIGN OWNED BY second TO third")
	assert.Equal(t, []string{"third"}, user.mustRun(t, query))
	assert.Equal(t, []string{"spate"}, administrator.mustRun(t, query))
}
