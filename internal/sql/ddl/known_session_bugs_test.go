package ddl_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster/activity"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

// These tests are expected to fail: each passes while its bug shows.

// No proxy lists the owner's session. See journal/bugs/schema-changes/temp-schema-cleanup-blocks-all-ddl.md.
func TestKnownBugAbandonedSchemaStaysIfItsDropCallsRoutine(t *testing.T) {
	for keyTable, expectedCount := range map[string]string{"pg_temp.picks": "0", "public.picks": "1"} {
		db := kvtest.New()
		engine := sql.NewEngine(db, sql.Options{Activity: &stubProxies{}})
		owner, other := newSpateSession(db, engine), newSpateSession(db, engine)
		createTemporaryKeyTable(t, owner, keyTable)
		owner.mustRun(t, "CREATE TEMP TABLE cart ()")
		other.session.TransactionTime = time.Now().Add(2 * time.Hour)
		assert.Equal(t, []string{expectedCount}, other.mustRun(t, "CREATE TEMP TABLE unrelated ()", "SELECT count(*) FROM pg_class WHERE relname = 'cart'"), keyTable)
	}
}

// Each proxy counts from a random PID, so the test supplies the collision. See journal/bugs/sessions/equal-pids-cannot-be-signaled.md.
func TestKnownBugSessionsWithEqualPIDsCannotBeSignaled(t *testing.T) {
	db, proxies := kvtest.New(), &stubProxies{}
	operator := newSpateSession(db, sql.NewEngine(db, sql.Options{Activity: proxies}))
	proxies.sessions = []*activity.Session{{ProcessId: 7, ConnectedAt: 1, Statement: &activity.Statement{}}}
	require.Equal(t, []string{"t"}, operator.mustRun(t, "SELECT pg_cancel_backend(7)"))
	proxies.sessions = append(proxies.sessions, &activity.Session{ProcessId: 7, ConnectedAt: 2, Statement: &activity.Statement{}})
	for _, function := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
		assert.Equal(t, "error 55000", operator.run("SELECT "+function+"(7)", "")[0], function)
	}
}
