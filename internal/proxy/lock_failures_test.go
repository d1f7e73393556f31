package proxy_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sim"
)

func TestTryLockSucceedsAfterItsReplyIsLost(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		resetLink := func() { p.process.ResetConnections(p.cluster.PickNode().Process) }
		time.AfterFunc(500*time.Millisecond, resetLink)
		assert.True(t, queryBoolean(t, conn, "pg_try_advisory_lock(7) AND pg_sleep(1) IS NOT NULL"))
		assert.EqualValues(t, 1, p.counters.Reruns.Load())

		execute(t, conn, "BEGIN; SELECT 1")
		time.AfterFunc(500*time.Millisecond, resetLink)
		requireFailure(t, "40001", conn, "SELECT pg_advisory_lock(8), pg_sleep(1)")
		execute(t, conn, "ROLLBACK")
		assert.True(t, queryBoolean(t, conn, "pg_try_advisory_lock(8)"))

		other := p.connect(t)
		assert.False(t, queryBoolean(t, other, "pg_try_advisory_lock(7) OR pg_try_advisory_lock(8)"))
		execute(t, conn, "SELECT pg_advisory_unlock_all()")
		assert.True(t, queryBoolean(t, other, "pg_try_advisory_lock(7) AND pg_try_advisory_lock(8)"))
	})
}

func TestFailingTryLockExcludesNoSharedLock(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, p.connect(t), "SELECT pg_advisory_lock_shared(7)")
		var isDone atomic.Bool
		var pollers sync.WaitGroup
		for range 3 {
			poller := p.connect(t)
			pollers.Go(func() {
				for !isDone.Load() {
					_, err := poller.Exec(t.Context(), "SELECT pg_try_advisory_lock(7)")
					assert.NoError(t, err)
				}
			})
		}
		for range 40 {
			assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT (pg_try_advisory_lock_shared(7) AND pg_advisory_unlock_shared(7))::int"))
		}
		isDone.Store(true)
		pollers.Wait()
	})
}

func TestCompletedLockCallsOutliveLaterFailure(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, other := p.connectWith(t, "statement_timeout=1s"), p.connect(t)
		createSpreadTable(t, p, other)
		execute(t, conn, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
		requireFailure(t, "57014", conn, "SELECT pg_advisory_unlock(1), pg_advisory_lock(3); SELECT pg_sleep(5)")
		execute(t, conn, "BEGIN; SELECT total FROM counters WHERE id = 1; UPDATE counters SET total = 1 WHERE id = 2")
		execute(t, other, "UPDATE counters SET total = 1 WHERE id = 1")
		requireFailure(t, "40001", conn, "SELECT pg_advisory_unlock(2); COMMIT")
		for key, isFree := range map[int]bool{1: true, 2: true, 3: false} {
			assert.Equal(t, isFree, queryBoolean(t, other, fmt.Sprintf("pg_try_advisory_lock(%d)", key)), key)
		}
	})
}

// copyRows runs COPY FROM STDIN without the goroutine of pgx's CopyFrom, whose mutex stops virtual time.
func copyRows(t *testing.T, conn *pgx.Conn, table, rows string) (err error) {
	frontend := conn.PgConn().Frontend()
	frontend.Send(&pgproto3.Query{String: "COPY " + table + " FROM STDIN"})
	frontend.Send(&pgproto3.CopyData{Data: []byte(rows)})
	frontend.Send(&pgproto3.CopyDone{})
	assert.NoError(t, frontend.Flush())
	for {
		switch message, receiveErr := frontend.Receive(); message := message.(type) {
		case nil, *pgproto3.ReadyForQuery:
			return errors.Join(err, receiveErr)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		}
	}
}

func TestDeadlockThroughSessionLockIsDetectedInEveryWait(t *testing.T) {
	for _, statement := range []string{"COPY", "FETCH locking", "CREATE INDEX CONCURRENTLY ON counters (total)"} {
		t.Run(strings.Fields(statement)[0], func(t *testing.T) {
			runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
				holder, writer := p.connectWith(t, "statement_timeout=1min"), p.connect(t)
				createSpreadTable(t, p, holder)
				execute(t, holder, "SELECT pg_advisory_lock(7)")
				execute(t, writer, "BEGIN; DELETE FROM counters WHERE id = 99")
				if statement == "FETCH locking" {
					execute(t, holder, "BEGIN; DECLARE locking CURSOR FOR SELECT FROM counters WHERE id = 99 FOR UPDATE")
				}
				var errs [2]error
				var sessions sync.WaitGroup
				sessions.Go(func() {
					defer writer.Close(t.Context())
					_, errs[0] = writer.Exec(t.Context(), "SELECT pg_advisory_lock(7)")
				})
				time.Sleep(time.Second)
				if statement == "COPY" {
					errs[1] = copyRows(t, holder, "counters", "99\t0\n")
				} else {
					_, errs[1] = holder.Exec(t.Context(), statement)
				}
				require.NoError(t, holder.Close(t.Context()))
				sessions.Wait()
				requireCode(t, "40001", errors.Join(errs[:]...))
			})
		})
	}
}

func TestLockSurvivesStorageStallWhileItsLinkIsReset(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		holding := startProxy(t, p.cluster, "holding", proxyDefaults)
		defer holding.stop()
		holder, nodes := holding.connect(t), []*sim.Process{p.cluster.PickNode().Process}
		execute(t, holder, "SELECT pg_advisory_lock(7)")
		for _, controller := range p.cluster.ListControllers() {
			controller.Kill(false)
		}
		holding.process.SetTwoWayCuts(nodes, true)
		holding.process.ResetConnections(nodes[0])
		time.Sleep(releaseDelay)
		other := p.connect(t)
		assert.False(t, queryBoolean(t, other, "pg_try_advisory_lock(7)"))
		granted := startStatement(t, other, "SELECT pg_advisory_lock(7)")

		// The holder returns after the mark's age has passed the expiry delay, but before storage does.
		nodes[0].SetCutFromStorage(true)
		time.Sleep(5 * time.Second)
		holding.process.SetTwoWayCuts(nodes, false)
		time.Sleep(3 * time.Second)
		nodes[0].SetCutFromStorage(false)
		time.Sleep(10 * time.Second)
		require.Empty(t, granted)
		assert.True(t, queryBoolean(t, holder, "pg_advisory_unlock(7)"))
		require.NoError(t, <-granted)
	})
}
