package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

const (
	lockAdvisoryKey = "SELECT pg_advisory_xact_lock(1)"
	// contactAllNodes reads no total.
	contactAllNodes = "SELECT count(*) FROM counters"
	changeTotals    = "UPDATE counters SET total = 5 WHERE id > 0"
	sumOfTotals     = "SELECT sum(total) FROM counters"
)

func TestStatementAfterLockSeesEarlierHolder(t *testing.T) {
	markParallel(t)
	const lockRow = "SELECT 1 FROM counters WHERE id = 0 FOR "
	for lock, holderLock := range map[string]string{
		lockAdvisoryKey:                              lockAdvisoryKey,
		"SELECT pg_advisory_xact_lock_shared(1)":     lockAdvisoryKey,
		"SELECT pg_try_advisory_xact_lock(1)":        lockAdvisoryKey,
		"SELECT pg_advisory_lock(1)":                 lockAdvisoryKey,
		"SELECT pg_try_advisory_lock_shared(1)":      lockAdvisoryKey,
		lockRow + "UPDATE":                           lockRow + "SHARE",
		lockRow + "NO KEY UPDATE":                    lockRow + "NO KEY UPDATE",
		lockRow + "SHARE":                            lockRow + "UPDATE",
		lockRow + "KEY SHARE":                        lockRow + "UPDATE",
		"UPDATE counters SET total = 0 WHERE id = 0": lockRow + "UPDATE",
	} {
		assertion := "ASSERT (" + sumOfTotals + ") = 10; END$$"
		for style, statements := range map[string][]string{
			"requests": {lock, "DO $$BEGIN " + assertion},
			"routine":  {"DO $$BEGIN " + strings.Replace(lock, "SELECT", "PERFORM", 1) + "; " + assertion, "SELECT"},
		} {
			t.Run(lock+", "+style, func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					for _, waits := range []bool{false, !strings.Contains(lock, "pg_try")} {
						holder, waiter := s.openSession("BEGIN", holderLock, changeTotals), s.openSession("BEGIN", contactAllNodes)
						if !waits {
							holder.requireRows("COMMIT")
						}
						request := waiter.startScript(statements[0])
						if waits {
							request.requireBlocked(t)
							holder.requireRows("COMMIT")
						}
						require.NoError(t, request.wait(t))
						waiter.requireRows(statements[1])
						waiter.requireRows("UPDATE counters SET total = 0; COMMIT; SELECT pg_advisory_unlock_all()")
					}
				})
			})
		}
	}
}

func TestReadOnlyTransactionAfterAdvisoryLock(t *testing.T) {
	for name, test := range map[string]struct{ begin, expectedSum string }{
		"default level":   {"BEGIN READ ONLY", "[10]"},
		"read committed":  {"SET default_transaction_isolation = serializable; COMMIT; BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY", "[10]"},
		"repeatable read": {"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "[0]"},
		"session default": {"SET default_transaction_isolation = serializable; COMMIT; BEGIN READ ONLY", "[0]"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession(test.begin, contactAllNodes)
				writer := s.openSession(lockAdvisoryKey + ";" + changeTotals)
				reader.requireRows(lockAdvisoryKey)
				require.Equal(t, test.expectedSum, reader.requireRows(sumOfTotals))
				writer.requireRows("DELETE FROM counters")
				require.Equal(t, test.expectedSum, reader.requireRows(sumOfTotals))
			})
		})
	}
}

func TestRepeatedReadAfterLockFailsIfHolderChangedIt(t *testing.T) {
	for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		t.Run(begin, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession(begin, sumOfTotals)
				s.openSession(lockAdvisoryKey + ";" + changeTotals)
				reader.requireRows(lockAdvisoryKey)
				require.Equal(t, "[3]", reader.requireRows(contactAllNodes))
				reader.requireSQLState("40001", sumOfTotals)
			})
		})
	}
}

func TestStatementAfterLockSeesSchemaChangeOfHolder(t *testing.T) {
	for _, begin := range []string{"BEGIN", "BEGIN READ ONLY"} {
		t.Run(begin, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				waiter := s.openSession(begin, "SELECT")
				s.openSession(lockAdvisoryKey + "; ALTER TABLE counters ADD price int DEFAULT 7; CREATE TABLE migrations (id int)")
				waiter.requireRows("SELECT pg_advisory_lock(1)")
				require.Equal(t, "[1 0 7]", waiter.requireRows("SELECT * FROM counters WHERE id = 1"))
			})
		})
	}
}

func TestStatementAfterLockDoesNotReadFromSealedNode(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		waiter := s.begin(s.nodes[0])
		require.NoError(t, waiter.confirm())
		old, _ := s.replaceOwner()
		s.write(0, 2)
		waiter.RecordSessionLock()
		require.NoError(t, waiter.SyncWithLockHolders(s.ctx))
		require.Zero(t, waiter.read(0, kv.Snapshot))
		s.requireFenced(old, startCall(waiter.confirm))
	})
}

func TestOwnerDeadlineCountsOnlyWaitingTime(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		release := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, func(record *nodestate.Record) bool {
			return record.Kind == nodestate.Record_RESHAPE
		}))
		move := startCall(func() error { s.move(encodeRoute(1), s.nodes[2]); return nil })
		release.waitForHit(nil)
		time.AfterFunc(600*time.Millisecond, release.release)
		reader := s.beginWith(s.nodes[0], kv.Options{OwnerDeadline: time.Now().Add(500 * time.Millisecond)})
		time.Sleep(490 * time.Millisecond)
		reader.read(1, kv.Snapshot)
		reader.Rollback()
		require.NoError(t, move.wait(t))
	})
}
