package proxy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sim"
)

// runWithLostNodes runs statement once for each fault and each of several points in time up to duration, and then check.
func runWithLostNodes(t *testing.T, setup, statement string, duration time.Duration, check func(*testing.T, *testProxy, error)) {
	faults := map[string]func(*testProxy, *sim.Process){
		"reset": func(p *testProxy, node *sim.Process) { p.process.ResetConnections(node) },
		"kill":  func(_ *testProxy, node *sim.Process) { node.Kill(false) },
	}
	const delayCount = 5
	for name, inject := range faults {
		for delay := duration / delayCount; delay <= duration; delay += duration / delayCount {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				t.Parallel()
				runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
					conn := p.connect(t)
					execute(t, conn, "CREATE TABLE tickets (id int PRIMARY KEY, seat int); INSERT INTO tickets SELECT g, g FROM generate_series(1, 5000) g;"+setup)
					fault := time.AfterFunc(delay, func() { inject(p, p.cluster.ListNodes()[0].Process) })
					_, err := conn.Exec(t.Context(), statement)
					fault.Stop()
					check(t, p, err)
				})
			})
		}
	}
}

const countSecondaryIndexes = "SELECT count(*) FROM pg_index WHERE indrelid = 'tickets'::regclass AND NOT indisprimary"

func TestOnlineIndexBuildResumesAfterNodeLoss(t *testing.T) {
	for _, name := range []string{"IF NOT EXISTS tickets_seat", "tickets_seat", ""} {
		statement := fmt.Sprintf("CREATE UNIQUE INDEX CONCURRENTLY %s ON tickets (seat)", name)
		runWithLostNodes(t, "", statement, 250*time.Millisecond, func(t *testing.T, p *testProxy, err error) {
			require.NoError(t, err)
			conn := p.connect(t)
			assert.EqualValues(t, 1, queryInteger(t, conn, countSecondaryIndexes))
			assert.EqualValues(t, 1, queryInteger(t, conn, countSecondaryIndexes+" AND indisvalid"))
			assert.Zero(t, queryInteger(t, conn, `WITH inserted AS (INSERT INTO tickets SELECT -g, g FROM generate_series(1, 5000) g
				ON CONFLICT DO NOTHING RETURNING 1) SELECT count(*) FROM inserted`))
		})
	}
}

func TestFailedOnlineIndexBuildLeavesNoIndexAfterNodeLoss(t *testing.T) {
	const statement = "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS tickets_seat ON tickets (seat)"
	runWithLostNodes(t, "INSERT INTO tickets VALUES (5001, 1)", statement, 250*time.Millisecond, func(t *testing.T, p *testProxy, err error) {
		requireCode(t, "23505", err)
		assert.Zero(t, queryInteger(t, p.connect(t), countSecondaryIndexes))
	})
}

func TestConcurrentDropRunsOnceAfterNodeLoss(t *testing.T) {
	const setup = "CREATE INDEX tickets_seat ON tickets (seat)"
	runWithLostNodes(t, setup, "DROP INDEX CONCURRENTLY tickets_seat", 60*time.Millisecond, func(t *testing.T, p *testProxy, err error) {
		require.NoError(t, err)
		assert.Zero(t, queryInteger(t, p.connect(t), countSecondaryIndexes))
	})
}
