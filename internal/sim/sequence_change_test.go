package sim

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/history/backup"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

func TestOpenTransactionUsesCounterOfCommittedSetval(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		allocator := s.openSession("CREATE SEQUENCE numbers", "BEGIN", "SELECT total FROM counters WHERE id = 0")
		s.openSession("SELECT setval('numbers', 10)")
		require.Equal(t, "[11]", allocator.requireRows("SELECT nextval('numbers')"))
	})
}

func TestUncommittedRestartRevokesBlocksOfAllNodes(t *testing.T) {
	for _, restart := range []string{"SELECT setval('numbers', 10)", "ALTER SEQUENCE numbers RESTART 11", "TRUNCATE tickets RESTART IDENTITY"} {
		t.Run(restart, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				const takeValue = "SELECT nextval('numbers') FROM counters WHERE id = 1"
				allocator := s.openSession("CREATE TABLE tickets (id int); CREATE SEQUENCE numbers START 11 CACHE 100 OWNED BY tickets.id",
					"ALTER SEQUENCE numbers RESTART 1", takeValue)
				change := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 0", restart)
				allocation := allocator.startScript(takeValue)
				allocation.requireBlocked(t)
				change.requireRows("COMMIT")
				require.NoError(t, allocation.wait(t))
				require.Equal(t, "[11]", allocator.requireRows("SELECT currval('numbers')"))
			})
		})
	}
}

func TestNextvalAfterLostCatalogLockWaitsForSequenceChange(t *testing.T) {
	for _, cache := range []string{"1", "20"} {
		t.Run(cache, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				const takeValue = "SELECT nextval('numbers') FROM counters WHERE id = 0"
				writer := s.openSession("CREATE SEQUENCE numbers CACHE "+cache, takeValue, "SET statement_timeout = '500ms'")
				creator := s.openSession("SET statement_timeout = '500ms'", "BEGIN", "SELECT FROM counters WHERE id = 0 FOR UPDATE", "CREATE TABLE staging (id int)")
				s.move(s.getView().Ranges[0].Start, s.nodes[1])
				change := s.openSession("BEGIN", "ALTER SEQUENCE numbers MAXVALUE 1000000")
				_, err := creator.fetchRows("SELECT nextval('numbers')")
				require.Error(t, err)
				writer.requireSQLState("57014", takeValue)
				change.requireRows("COMMIT")
				require.Equal(t, "[t]", writer.requireRows("SELECT nextval('numbers') > 1"))
			})
		})
	}
}

func TestNextvalFollowsOwnChangeThatKeepsTheCounter(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers MAXVALUE 1000", "BEGIN", "ALTER SEQUENCE numbers MAXVALUE 1000 START 5 OWNED BY counters.total")
		require.Equal(t, "[300]", session.requireRows("SELECT max(nextval('numbers')) FROM generate_series(1, 300)"))
		require.Equal(t, "[301]", session.requireRows("ALTER SEQUENCE numbers MAXVALUE 2000; SELECT nextval('numbers')"))
		session.requireRows("COMMIT")
	})
}

func TestRolledBackSequenceRulesLeaveCounterUnchanged(t *testing.T) {
	for _, rules := range []string{"MAXVALUE 5 CYCLE", "INCREMENT -1"} {
		t.Run(rules, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				session := s.openSession("CREATE SEQUENCE numbers MAXVALUE 100", "SELECT nextval('numbers') FROM generate_series(1, 5)",
					"BEGIN", "ALTER SEQUENCE numbers "+rules, "SELECT nextval('numbers') FROM generate_series(1, 2)", "ROLLBACK")
				require.Equal(t, "[6]", session.requireRows("SELECT nextval('numbers')"))
			})
		})
	}
}

func TestRollbackToSavepointUnlocksSequence(t *testing.T) {
	for _, change := range []string{"SELECT setval('numbers', 10)", "ALTER SEQUENCE numbers CACHE 5"} {
		t.Run(change, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.openSession("CREATE SEQUENCE numbers", "BEGIN", "SAVEPOINT first", change, "SAVEPOINT second", change, "ROLLBACK TO second")
				allocator := s.openSession("SET statement_timeout = '1s'")
				allocator.requireSQLState("57014", "SELECT nextval('numbers')")
				holder.requireRows("ROLLBACK TO first")
				require.Equal(t, "[1]", allocator.requireRows("SELECT nextval('numbers')"))
				require.Equal(t, "[t]", holder.requireRows("SELECT nextval('numbers') > 1"))
				holder.requireRows("COMMIT")
			})
		})
	}
}

func TestNextvalKeepsNoLockAfterWaitForSetval(t *testing.T) {
	for outcome, expectedValue := range map[string]string{"ROLLBACK": "[1]", "COMMIT": "[11]"} {
		t.Run(outcome, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				change := s.openSession("CREATE SEQUENCE numbers", "SET statement_timeout = '1s'", "BEGIN", "SELECT setval('numbers', 10)")
				allocator := s.openSession("BEGIN", "UPDATE counters SET total = 7 WHERE id = 0")
				allocation := allocator.startScript("UPDATE counters SET total = nextval('numbers') WHERE id = 1")
				allocation.requireBlocked(t)
				change.requireRows(outcome)
				require.NoError(t, allocation.wait(t))
				change.requireRows("BEGIN; SELECT setval('numbers', 20); ROLLBACK")
				require.Equal(t, "[2]", change.requireRows("SELECT id FROM counters FOR UPDATE SKIP LOCKED"))
				allocator.requireRows("COMMIT")
				require.Equal(t, "[7]"+expectedValue+"[0]", change.requireRows("SELECT total FROM counters ORDER BY id"))
			})
		})
	}
}

func TestRedirectLeavesNoGapInSmallSequence(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers MAXVALUE 1000", "DELETE FROM counters")
		for _, id := range []string{"0", "1", "2", "3"} {
			session.requireRows("INSERT INTO counters VALUES (abs(" + id + "), nextval('numbers'))")
		}
		require.Equal(t, "[1][2][3][4]", session.requireRows("SELECT total FROM counters ORDER BY id"))
	})
}

func TestExceptionHandlerUndoesSetvalAndUnlocksSequence(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession("CREATE SEQUENCE kept; CREATE SEQUENCE undone", "BEGIN", "SELECT setval('kept', 10)",
			"DO $$BEGIN PERFORM setval('kept', 20), setval('undone', 20); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END$$")
		other := s.openSession("SET statement_timeout = '1s'")
		require.Equal(t, "[1]", other.requireRows("SELECT nextval('undone')"))
		other.requireSQLState("57014", "SELECT nextval('kept')")
	})
}

// Under clock skew, a row within the snapshot can have a value that was allocated above it.
func TestBackupCoversSequenceValuesAllocatedAboveItsSnapshot(t *testing.T) {
	var objects map[string][]byte
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		s, client, store := &scenario{Cluster: c, t: t}, startSQLClient(t, c), memstore.New(StoreOptions)
		client.mustRunScript("CREATE SEQUENCE numbers MAXVALUE 1000; SELECT nextval('numbers')")
		var readCount atomic.Int32 // The second read of the node's checkpoint follows the cut of the rows.
		time.Sleep(3 * time.Second)
		verification := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p.Name == "backup" && strings.Contains(request.Name, "/checkpoint/") && request.Phase == memstore.BeforeEffect && readCount.Add(1) == 2
		})
		backup := startCall(func() error {
			_, err := newBackupClient(c, store).Create(t.Context())
			return err
		})
		verification.waitForHit(nil)
		client.mustRunScript("SELECT nextval('numbers')")
		verification.release()
		require.NoError(t, backup.wait(t))
		objects = objstoretest.ReadObjects(t, store)
	})
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		require.Equal(t, "3\n", queryText(startSQLClient(t, c), "SELECT nextval('numbers')"))
	})
}

func TestPlannedMoveLeavesNoGapInSmallSequence(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session, isDone := s.openSession("CREATE SEQUENCE numbers AS smallint"), atomic.Bool{}
		calls := startCall(func() error {
			for expected := 1; !isDone.Load(); expected++ {
				if rows, err := session.fetchRows("SELECT nextval('numbers')"); err != nil || rows != fmt.Sprintf("[%d]", expected) {
					return fmt.Errorf("rows=%s for expected=%d: %w", rows, expected, err)
				}
			}
			return nil
		})
		for index := range 8 {
			time.Sleep(500 * time.Millisecond)
			s.move(s.getView().Ranges[0].Start, s.nodes[index%len(s.nodes)])
		}
		isDone.Store(true)
		require.NoError(t, calls.wait(t))
	})
}

func TestLossOfAnotherCallerLeavesNoGapNearEndOfSequence(t *testing.T) {
	for options, expectedValue := range map[string]int64{"AS smallint": 3, "AS int START 2147483001": 2147483003, "MAXVALUE 16777218": 3} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			session := s.openSession("CREATE SEQUENCE numbers "+options, formatNextval(0), formatNextval(1))
			s.pauseAllControllers()
			commit := s.holdRequests(func(p *Process, request memstore.Request) bool {
				return p == s.nodes[2].Process && len(request.Data) > 0
			})
			time.AfterFunc(100*time.Millisecond, func() { // The value is being committed.
				s.nodes[2].Process.SetCut(s.nodes[0].Process, true)
				commit.release()
			})
			require.Equal(t, expectedValue, session.requireInteger(formatNextval(1)), options)
		})
	}
}

// The waiter fails after its allocation, when it releases its lock on the definition.
func TestFailedNextvalDoesNotRewindSmallSequence(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers AS smallint", formatNextval(0), formatNextval(0))
		waiter := s.openSession("BEGIN", "UPDATE counters SET total = 1 WHERE id = 0", "UPDATE counters SET total = 1 WHERE id = 1")
		changer := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 2", "ALTER SEQUENCE numbers INCREMENT 2")
		failure := waiter.startScript("SELECT nextval('numbers')")
		failure.requireBlocked(t)
		s.nodes[1].Process.Kill(false)
		time.Sleep(100 * time.Millisecond)
		changer.requireRows("ROLLBACK")
		require.Equal(t, "40001", getSQLState(failure.wait(t)))
		require.Greater(t, session.requireInteger("SELECT nextval('numbers')"), int64(2))
	})
}

// The allocator hands out the values that are at least 16,777,216 from the end, and the calling node the others.
func TestSequenceKeepsOrderWhereItsAllocationChanges(t *testing.T) {
	for options, expectedValues := range map[string][]int64{
		"MAXVALUE 16777219":                      {1, 2, 3, 4, 5, 6, 7},
		"INCREMENT -1 MINVALUE -16777219":        {-1, -2, -3, -4, -5, -6, -7},
		"MAXVALUE 16777218 START 16777217 CYCLE": {16777217, 16777218, 1, 2, 3, 4, 5},
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			session := s.openSession("CREATE SEQUENCE numbers " + options)
			for index, expectedValue := range expectedValues {
				require.Equal(t, expectedValue, session.requireInteger(formatNextval(index%len(s.nodes))), options)
				require.Equal(t, expectedValue, session.requireInteger("SELECT last_value FROM numbers"), options)
			}
		})
	}
}
