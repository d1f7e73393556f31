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

	"spate/internal/protocol"
	"spate/internal/sim"
)

func TestTryLockSucceedsAfterItsReplyIsLost(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		killCoordinator := func() { findOwner(t, p, 7).Process.Kill(false) }
		time.AfterFunc(500*time.Millisecond, killCoordinator)
		assert.True(t, queryBoolean(t, conn, "SELECT pg_try_advisory_lock(id) AND pg_sleep(1) IS NOT NULL FROM counters WHERE id = 7"))
		assert.EqualValues(t, 1, p.counters.Reruns.Load())

		execute(t, conn, "BEGIN; SELECT FROM counters WHERE id = 7")
		time.AfterFunc(500*time.Millisecond, killCoordinator)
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

func TestStatementFailsAfterTransactionLockIsLost(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		first, second := p.connect(t), p.connect(t)
		createSpreadTable(t, p, first)
		lockOwner := moveLocksToOwnerOf(t, p, 99)
		execute(t, first, "BEGIN; SELECT FROM counters WHERE id = 1; SELECT pg_advisory_xact_lock(7)")
		lockOwner.Kill(false)
		time.Sleep(5 * time.Second)
		execute(t, second, "BEGIN; SELECT pg_advisory_xact_lock(7)")
		requireFailure(t, "40001", first, "UPDATE counters SET total = 1 WHERE id = 1")
	})
}

// moveLocksToOwnerOf gives the advisory locks to the node of the counter with id.
func moveLocksToOwnerOf(t *testing.T, p *testProxy, id int64) *sim.Process {
	owner := findOwner(t, p, id)
	if located := p.cluster.State.Locate(lockRoute); located.Owner != owner.ID {
		require.NoError(t, p.cluster.Admin.MovePartition(t.Context(), located.Id, owner.ID))
	}
	return owner.Process
}

func TestLockFunctionsWaitBoundedTimeForPartition(t *testing.T) {
	for _, call := range []string{"pg_try_advisory_lock(1)", "pg_advisory_lock(1)", "pg_advisory_unlock(7)"} {
		runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
			conn := p.connectWith(t, "statement_timeout=1min")
			createSpreadTable(t, p, conn)
			lockOwner := moveLocksToOwnerOf(t, p, 99)
			if call == "pg_advisory_unlock(7)" {
				execute(t, conn, "SELECT pg_advisory_lock(7)")
			}
			execute(t, conn, "BEGIN; SELECT FROM counters WHERE id = 1")
			for _, process := range append(p.cluster.ListControllers(), lockOwner) {
				process.Kill(false)
			}
			start := time.Now()
			requireFailure(t, "40001", conn, "SELECT "+call)
			assert.LessOrEqual(t, time.Since(start), protocol.MaxPartitionWait)
		})
	}
}

func TestLockCallsOutliveCancellationOfTheirStatement(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, other := p.connectWith(t, "statement_timeout=5s"), p.connect(t)
		execute(t, conn, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
		requireFailure(t, "57014", conn, "SELECT pg_advisory_unlock(1), pg_sleep(60)")
		cancelled := startStatement(t, conn, "SELECT pg_advisory_unlock(2), pg_advisory_lock(3), pg_sleep(60)")
		require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
		requireCode(t, "57014", <-cancelled)
		for key, isFree := range map[int]bool{1: true, 2: true, 3: false} {
			assert.Equal(t, isFree, queryBoolean(t, other, fmt.Sprintf("pg_try_advisory_lock(%d)", key)), key)
		}
	})
}

func TestDeadlockThroughSessionLockSparesOtherWaiters(t *testing.T) {
	const lock, update = "SELECT pg_advisory_lock(1)", "UPDATE counters SET total = 1 WHERE id = 1"
	for _, writerLock := range []string{lock, "SELECT pg_advisory_xact_lock(1)"} {
		runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
			holder, writer := p.connect(t), p.connect(t)
			createSpreadTable(t, p, holder)
			execute(t, holder, "BEGIN; "+lock)
			execute(t, writer, "BEGIN; "+update)
			var bystanders []chan error
			for index := range 10 {
				conn := p.connect(t)
				execute(t, conn, []string{"", "BEGIN; SELECT 1"}[index%2])
				bystanders = append(bystanders, startStatement(t, conn, lock+"; SELECT pg_advisory_unlock(1)"))
			}
			locked := startStatement(t, writer, writerLock)
			updated := startStatement(t, holder, update)
			time.Sleep(2 * time.Second)
			require.Len(t, locked, 1, "the deadlock has ended within 3 s of virtual time")
			requireCode(t, "40001", <-locked)
			require.NoError(t, <-updated)
			require.NoError(t, holder.Close(t.Context()))
			for _, completed := range bystanders {
				require.NoError(t, <-completed)
			}
		})
	}
}

func TestDeadlockOfSessionLocksOfOneRequestEndsPromptly(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		older := startStatement(t, p.connect(t), "SELECT pg_advisory_lock(1); SELECT pg_sleep(1.2); SELECT pg_advisory_lock(2)")
		victim := p.connect(t)
		younger := startStatement(t, victim, "SELECT pg_advisory_lock(2); SELECT pg_advisory_lock(1)")
		time.Sleep(2 * time.Second)
		require.Len(t, younger, 1, "the deadlock has ended within 3 s of virtual time")
		requireCode(t, "40001", <-younger)
		require.NoError(t, victim.Close(t.Context()))
		require.NoError(t, <-older)
	})
}

// isLockedAfterProxyError reports whether a lock that follows a savepoint outlasts a syntax error while a portal streams.
func isLockedAfterProxyError(t *testing.T, p *testProxy, query string, isBoundBeforeSavepoint bool) bool {
	conn := p.connect(t)
	exchange := func(request, expectedSuffix string) {
		frontend := conn.PgConn().Frontend()
		for _, message := range parseRequest(t, "> "+request) {
			frontend.Send(message)
		}
		require.NoError(t, frontend.Flush())
		response := readResponse(conn.PgConn().Conn(), frontend, time.Second)
		require.True(t, strings.HasSuffix(response, expectedSuffix), response)
	}
	const lock = "Q SAVEPOINT outer_point; SELECT pg_advisory_xact_lock(1)"
	requests := []string{lock, "P - " + query + " | B rows - | E rows 1 | S"}
	if isBoundBeforeSavepoint {
		requests = []string{requests[1], lock, "E rows 1 | S"}
	}
	exchange("Q BEGIN; SELECT pg_advisory_xact_lock(2)", "Ready[T]")
	for _, request := range requests {
		exchange(request, "Ready[T]")
	}
	exchange("Q SET (", "ERROR[42601] Ready[E]")
	other := p.connect(t)
	isLocked := !queryBoolean(t, other, "pg_try_advisory_xact_lock(1)")
	assert.False(t, queryBoolean(t, other, "pg_try_advisory_xact_lock(2)"))
	exchange("Q ROLLBACK TO outer_point; SELECT 1", "Done[SELECT 1] Ready[T]")
	if isBoundBeforeSavepoint {
		exchange("E rows 9 | S", "Done[SELECT 7] Ready[T]")
	}
	exchange("Q COMMIT", "Done[COMMIT] Ready[I]")
	return isLocked
}

func TestProxyErrorReleasesLocksOfStreamingSubtransaction(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const volatileQuery = "SELECT repeat('x', 300000), clock_timestamp() FROM generate_series(1, 9)"
		assert.False(t, isLockedAfterProxyError(t, p, "SELECT repeat('x', 1000) FROM generate_series(1, 1000000000000)", false))
		assert.False(t, isLockedAfterProxyError(t, p, volatileQuery, false))
		assert.False(t, isLockedAfterProxyError(t, p, volatileQuery, true))
	})
}
