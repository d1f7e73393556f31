package ddl_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster/activity"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
)

type stubProxies struct {
	pgcatalog.Activity
	sessions          []*activity.Session
	unresponsiveCount int
}

func (p *stubProxies) QueryProxies(context.Context, *activity.SessionCommand) ([]*activity.Session, int) {
	return p.sessions, p.unresponsiveCount
}

func TestOnlyAbandonedTemporarySchemasAreDropped(t *testing.T) {
	const processID = 7
	for name, test := range map[string]struct {
		age      time.Duration
		proxies  stubProxies
		expected string
	}{
		"abandoned":          {2 * time.Hour, stubProxies{}, "error 3F000"},
		"recent":             {time.Minute, stubProxies{}, "1"},
		"connected":          {2 * time.Hour, stubProxies{sessions: []*activity.Session{{ProcessId: processID}}}, "1"},
		"unresponsive proxy": {2 * time.Hour, stubProxies{unresponsiveCount: 1}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			db := kvtest.New()
			engine := sql.NewEngine(db, sql.Options{Activity: &test.proxies})
			owner, other := newSpateSession(db, engine), newSpateSession(db, engine)
			owner.session.ProcessID, other.session.TransactionTime = processID, time.Now().Add(test.age)
			owner.mustRun(t, "CREATE TEMP TABLE picks AS SELECT 1")
			other.mustRun(t, "CREATE TEMP TABLE picks ()")
			assert.Equal(t, test.expected, owner.run("TABLE picks", "")[0])
		})
	}
}

// createTemporaryKeyTable creates a table whose index calls a function that fails, and is rebuilt if a temporary domain is dropped.
func createTemporaryKeyTable(t *testing.T, session *spateSession, name string) {
	session.mustRun(t, "CREATE DOMAIN pg_temp.key_type AS int", "CREATE FUNCTION compute_key(int) RETURNS int IMMUTABLE RETURN $1",
		"CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.compute_key($1)'",
		"CREATE TABLE "+name+" (id pg_temp.key_type PRIMARY KEY, number int)", "INSERT INTO "+name+" VALUES (1, 1)",
		"CREATE INDEX ON "+name+" (get_key(number))", "DROP FUNCTION compute_key")
}

func TestTemporarySchemaCleanupCallsNoRoutine(t *testing.T) {
	db := kvtest.New()
	engine := sql.NewEngine(db, sql.Options{})
	owner, other := newSpateSession(db, engine), newSpateSession(db, engine)
	createTemporaryKeyTable(t, owner, "pg_temp.picks")
	require.NoError(t, engine.DropTemporarySchema(t.Context(), catalog.DatabaseOID, owner.session.GetTemporarySchema()))
	assert.Equal(t, []string{"0"}, other.mustRun(t, "SELECT count(*) FROM pg_class WHERE relname = 'picks'"))
}

func TestTemporarySchemaCleanupKeepsKeyOfPermanentTable(t *testing.T) {
	db := kvtest.New()
	engine := sql.NewEngine(db, sql.Options{Activity: &stubProxies{}})
	owner, other := newSpateSession(db, engine), newSpateSession(db, engine)
	createTemporaryKeyTable(t, owner, "picks")
	err := engine.DropTemporarySchema(t.Context(), catalog.DatabaseOID, owner.session.GetTemporarySchema())
	assert.Equal(t, sqlerr.DependentObjectsStillExist, sqlerr.GetCode(err))
	other.session.TransactionTime = time.Now().Add(2 * time.Hour)
	assert.Equal(t, []string{"1|1"}, other.mustRun(t, "CREATE TEMP TABLE unrelated ()", "TABLE picks"))
}

// closingProxy has one session, which drops its temporary schema when it is terminated.
type closingProxy struct {
	pgcatalog.Activity
	sessions     []*activity.Session
	closeSession func() error
}

func (p *closingProxy) QueryProxies(_ context.Context, command *activity.SessionCommand) ([]*activity.Session, int) {
	sessions := slices.Clone(p.sessions)
	if command.Signal == activity.Signal_TERMINATE && p.closeSession() == nil {
		p.sessions = nil
	}
	return sessions, 0
}

func TestDropDatabaseLetsSessionsDropTemporarySchemas(t *testing.T) {
	db, proxy := kvtest.New(), &closingProxy{}
	engine := sql.NewEngine(db, sql.Options{Activity: proxy})
	administrator, user := newSpateSession(db, engine), newSpateSession(db, engine)
	administrator.mustRun(t, "CREATE DATABASE shop")
	login, err := engine.FindLogin(t.Context(), db, catalog.BootstrapRoleName, "shop")
	require.NoError(t, err)
	user.session.DatabaseOID = login.DatabaseOID
	user.mustRun(t, "CREATE TEMP TABLE picks ()")
	proxy.sessions = []*activity.Session{{DatabaseId: login.DatabaseOID, Statement: &activity.Statement{}}}
	proxy.closeSession = func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		return engine.DropTemporarySchema(ctx, login.DatabaseOID, user.session.GetTemporarySchema())
	}
	administrator.mustRun(t, "DROP DATABASE shop WITH (FORCE)")
}
