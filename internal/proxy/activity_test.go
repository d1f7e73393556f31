package proxy_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSlowStatementsOfAllNodesAreListed(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		administrator, app := p.connect(t), p.createUser(t, "app")
		createSpreadTable(t, p, administrator)
		for id := 0; id < 100; id += 10 {
			execute(t, administrator, "SELECT pg_sleep(10) FROM counters WHERE id = $1", id)
		}
		execute(t, app, "ALTER ROLE app PASSWORD 'secret'; SELECT pg_sleep(10)")
		requireFailure(t, "22012", app, "SELECT pg_sleep(10); SELECT 1 / 0")
		execute(t, app, "SET log_min_duration_statement = -1")
		execute(t, app, "SELECT pg_sleep(10)")

		const summary = `SELECT string_agg(DISTINCT concat_ws(' ', role, sqlstate, query), ' | ') FROM spate_slow_statements WHERE duration_ms >= 10000`
		const own = "app 22012 SELECT pg_sleep(10); SELECT 1 / 0 | app ALTER ROLE app PASSWORD ...; SELECT pg_sleep(10) | "
		assert.Equal(t, own+"spate SELECT pg_sleep(10) FROM counters WHERE id = $1", queryText(t, administrator, summary))
		assert.Equal(t, own+"spate <insufficient privilege>", queryText(t, app, summary))
		assert.EqualValues(t, 3, queryInteger(t, app, "SELECT count(DISTINCT node) FROM spate_slow_statements WHERE duration_ms >= 10000"))
	})
}

func TestLockWaitsNameBothSides(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		blocker, observer, waiter := p.connect(t), p.connect(t), p.createUser(t, "app")
		stranger := p.createUser(t, "stranger")
		createSpreadTable(t, p, observer)
		execute(t, observer, "GRANT ALL ON counters TO app")
		const summary = "SELECT concat_ws(' | ', lock_type, relation, key, waiter_role, waiter_query, blocker_role, blocker_query) FROM spate_lock_waits"
		// The blocker starts on the node of key 0, which owns only some of the contended keys.
		for _, id := range []int{1, 50, 99} {
			update := fmt.Sprintf("UPDATE counters SET id = id WHERE id = %d", id)
			execute(t, blocker, "BEGIN; DELETE FROM counters WHERE id = 0; "+update)
			updated := startStatement(t, waiter, update)
			assert.Equal(t, fmt.Sprintf("row | counters | %d | app | %[2]s | spate | %[2]s", id, update), queryText(t, observer, summary))
			assert.Equal(t, fmt.Sprintf("row | counters | %[1]s | app | %[1]s | spate | %[1]s", "<insufficient privilege>"), queryText(t, stranger, summary))
			execute(t, blocker, "ROLLBACK")
			require.NoError(t, <-updated)
		}
		execute(t, observer, "GRANT SELECT ON counters TO stranger; ALTER TABLE counters ENABLE ROW LEVEL SECURITY")
		execute(t, blocker, "BEGIN; DELETE FROM counters WHERE id = 1")
		deleted := startStatement(t, p.connect(t), "DELETE FROM counters WHERE id = 1")
		assert.Equal(t, "<insufficient privilege>", queryText(t, stranger, "SELECT key FROM spate_lock_waits"))
		execute(t, blocker, "ROLLBACK")
		require.NoError(t, <-deleted)
		execute(t, blocker, "SELECT pg_advisory_lock(7)")
		locked := startStatement(t, waiter, "SELECT pg_advisory_lock(7)")
		assert.Equal(t, "advisory | 7 | app | SELECT pg_advisory_lock(7)", queryText(t, observer, summary))
		assert.EqualValues(t, blocker.PgConn().PID(), queryInteger(t, observer, "SELECT blocker_pid FROM spate_lock_waits"))
		execute(t, blocker, "DISCARD ALL")
		require.NoError(t, <-locked)
		assert.Zero(t, queryInteger(t, observer, "SELECT count(*) FROM spate_lock_waits"))
	})
}
