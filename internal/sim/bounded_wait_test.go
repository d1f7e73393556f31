package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

func TestRetryStopsWaitingForChainThatEndsAtIdleTransaction(t *testing.T) {
	for name, coordinators := range map[string][3]int{"one node": {0, 0, 0}, "three nodes": {1, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				key, otherKey := getAccountKey(0), getAccountKey(int64(coordinators[0]))
				if coordinators[0] == 0 {
					otherKey = encodeKey(ledgerIndex, 0, 0)
				}
				idle, reader, deleter := s.begin(s.nodes[coordinators[0]]), s.begin(s.nodes[coordinators[1]]), s.begin(s.nodes[coordinators[2]])
				_, err := idle.Get(s.ctx, otherKey, kv.ReadOptions{Mode: kv.Exclusive})
				require.NoError(t, err)
				_, err = reader.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Shared, Columns: row.Existence, LocksKeys: true})
				require.NoError(t, err)
				read := startCall(func() error {
					_, err := reader.Get(s.ctx, otherKey, kv.ReadOptions{Mode: kv.Exclusive})
					return err
				})
				read.requireBlocked(t)
				deletion := startCall(func() error { return deleter.Write(s.ctx, []kv.Mutation{{Key: key}}) })
				deletion.requireBlocked(t)

				startedAt := time.Now()
				scanner, getter := s.beginWith(s.nodes[0], kv.Options{LockReads: true}), s.beginWith(s.nodes[0], kv.Options{LockReads: true})
				require.NoError(t, startCall(func() error {
					_, err := scanAll(s.ctx, scanner, kv.ScanRequest{Span: getIndexSpan(accountIndex)})
					return err
				}).wait(t))
				require.NoError(t, startCall(func() error {
					_, err := getter.Get(s.ctx, key, kv.ReadOptions{})
					return err
				}).wait(t))
				require.Less(t, time.Since(startedAt), 1500*time.Millisecond) // in virtual time
				scanner.Rollback()
				getter.Rollback()

				idle.Rollback()
				require.NoError(t, read.wait(t))
				reader.Rollback()
				require.NoError(t, deletion.wait(t))
			})
		})
	}
}

func TestRetryKeepsWaitingForChainThatEndsAtActiveTransaction(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		active, blocked := s.begin(s.nodes[1]).put(1, 1), s.begin(s.nodes[2]).put(0, 7)
		write := startCall(func() error { return blocked.put(1, 2).commit() })
		retry, amount := s.beginWith(s.nodes[0], kv.Options{LockReads: true}), int64(0)
		read := startCall(func() error {
			amount = retry.read(0, kv.Snapshot)
			return retry.put(2, 1).commit()
		})
		for range 10 {
			time.Sleep(300 * time.Millisecond)
			active.put(1, 1)
		}
		require.NoError(t, active.commit())
		require.NoError(t, write.wait(t))
		require.NoError(t, read.wait(t))
		require.EqualValues(t, 7, amount)
	})
}

func TestStatementOnInconsistentReadsEnds(t *testing.T) {
	// Each statement ends at once if later equals earlier, as it does in every consistent state.
	for name, statement := range map[string]string{
		"sleep": "PERFORM pg_sleep(100 * (later - earlier))",
		"loop":  "WHILE later <> earlier LOOP later := later + length(pg_sleep(0.002)::text); END LOOP",
		"query": "PERFORM pg_sleep(0.002) FROM generate_series(1, 1000000 * (later - earlier))",
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				writer := s.openSession()
				call := s.openSession("SET statement_timeout = '5s'").startScript(`DO $$DECLARE earlier int; later int; BEGIN
					UPDATE counters SET total = 1 WHERE id = 0;
					SELECT total INTO earlier FROM counters WHERE id = 1;
					PERFORM pg_sleep(0.5);
					SELECT total INTO later FROM counters WHERE id = 2; ` + statement + "; END$$")
				writer.requireRows("SELECT pg_sleep(0.2)")
				writer.requireRows("UPDATE counters SET total = 1 WHERE id > 0")
				require.NoError(t, call.wait(t))
			})
		})
	}
}

func TestRetryOutlastsWritersWithLockTimeout(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer, retry := s.openSession("SET lock_timeout = 20"), s.openSession()
		for attemptCount := 1; ; attemptCount++ {
			require.LessOrEqual(t, attemptCount, 7)
			retry.requireRows("BEGIN; SELECT total FROM counters WHERE id = 1")
			write := writer.startScript("UPDATE counters SET total = 2 * total + 1 WHERE id = 1")
			time.Sleep(300 * time.Millisecond)
			_, err := retry.fetchRows("UPDATE counters SET total = 2 * total + 1 WHERE id = 2; COMMIT")
			if require.NoError(t, write.wait(t)); err == nil {
				return
			}
			require.Equal(t, "40001", getSQLState(err))
			retry.requireRows("ROLLBACK")
		}
	})
}

// Each write of the oldest transaction ends a deadlock with the victim, if that has taken its first lock again.
func TestDeadlockVictimDoesNotLoseOncePerWriteOfWinner(t *testing.T) {
	const rowCount = 30
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.client.mustRunScript(fmt.Sprintf("INSERT INTO counters SELECT generate_series(3, %d), 0", 2+rowCount))
		oldest, victim, attemptCount := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0 FOR UPDATE"), s.openSession(), 0
		nextRow := make(chan int, 1)
		nextRow <- 3
		retries := startCall(func() (err error) {
			for ; attemptCount == 0 || getSQLState(err) == "40001"; attemptCount++ {
				_, _ = victim.fetchRows("ROLLBACK")
				if _, err = victim.fetchRows("BEGIN; SELECT FROM counters WHERE id = 1 FOR SHARE"); err != nil {
					continue
				}
				id := <-nextRow
				nextRow <- id
				if _, err = victim.fetchRows(fmt.Sprintf("SELECT FROM counters WHERE id = %d FOR SHARE", id)); err == nil {
					_, err = victim.fetchRows("SELECT FROM counters WHERE id = 0 FOR UPDATE; COMMIT")
				}
			}
			return err
		})
		for id := 3; id < 3+rowCount; id++ {
			time.Sleep(100 * time.Millisecond)
			nextRow <- 1 + <-nextRow
			oldest.requireRows(fmt.Sprintf("UPDATE counters SET total = 1 WHERE id = %d", id))
		}
		oldest.requireRows("COMMIT")
		require.NoError(t, retries.wait(t))
		require.LessOrEqual(t, attemptCount, 10)
	})
}

func TestCursorLocksOnlyRowsThatItsWindowsNeed(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for query, expected := range map[string][2]string{
			"lead(id) OVER () FROM locked":                                                  {"[2]", "[1][2][]"},
			"lead(id) OVER (), lead(-id, 1, 9) OVER () FROM locked":                         {"[2]", "[1 -1][2 -2][ 9]"},
			"lag(id, -1) OVER () FROM locked":                                               {"[2]", "[1][2][]"},
			"lag(id, id) OVER () FROM locked":                                               {"[1][2]", "[0][0][0]"},
			"first_value(id) OVER () FROM locked":                                           {"[1][2]", "[0][0][0]"},
			"nth_value(id, 2) OVER () FROM locked":                                          {"[2]", "[1][1][1]"},
			"sum(id) OVER (ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM locked":           {"[2]", "[1][3][2]"},
			"lead(id + step) OVER () FROM locked, LATERAL generate_series(id, id + 2) step": {"[1][2]", "[1][2][2][3][4][4][5][6][]"},
			"count(*) OVER () FROM locked":                                                  {"", "[3][3][3]"},
		} {
			holder := s.openSession("BEGIN", declareLockingCursor+" SELECT "+query)
			rows := holder.requireRows("FETCH claims")
			require.Equal(t, expected[0], s.openSession().requireRows(listUnlockedCounters), query)
			require.Equal(t, expected[1], rows+holder.requireRows("FETCH ALL claims"), query)
			holder.requireRows("ROLLBACK")
		}
		holder := s.openSession("BEGIN", declareLockingCursor+" SELECT lead(id) OVER () FROM locked", "SAVEPOINT unlocked", "FETCH claims")
		require.Equal(t, "[2][]", holder.requireRows("ROLLBACK TO unlocked; FETCH ALL claims"))
		require.Equal(t, "[0][1]", s.openSession().requireRows(listUnlockedCounters))
	})
}

func TestCursorLocksRowsBelowWindowAtTheirFetch(t *testing.T) {
	for window, expected := range map[string]string{
		"row_number() OVER ()": "[1][2][3]", "lag(id + 5) OVER ()": "[][5][6]", "rank() OVER ()": "[1][1][1]",
		"sum(id + 1) OVER (ROWS UNBOUNDED PRECEDING)": "[1][3][6]", "sum(id + 1) OVER (ROWS 1 PRECEDING) + row_number() OVER ()": "[2][5][8]",
	} {
		t.Run(window, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.openSession("BEGIN", declareLockingCursor+" SELECT "+window+" FROM locked", "SAVEPOINT unlocked")
				rows := holder.requireRows("FETCH claims")
				require.Equal(t, "[1][2]", s.openSession().requireRows(listUnlockedCounters))
				holder.requireRows("ROLLBACK TO unlocked")
				require.Equal(t, expected, rows+holder.requireRows("FETCH ALL claims"))
				require.Equal(t, "[0]", s.openSession().requireRows(listUnlockedCounters))
			})
		})
	}
}
