package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

// The first table takes the index IDs of the scenario's rows.
const createTickets = `CREATE TABLE unused (a int UNIQUE, b int UNIQUE);
	CREATE TABLE tickets (id int PRIMARY KEY, code int UNIQUE, section int, buyer int, stock int DEFAULT 0);
	CREATE INDEX ON tickets (section);
	INSERT INTO tickets SELECT g, g, g / 4 FROM generate_series(0, 399) g;
	ANALYZE tickets`

// openRetry returns a session in a transaction that locks its reads, after two conflicts on row 399 of tickets.
func (s *sqlScenario) openRetry() sqlSession {
	const change = "UPDATE tickets SET buyer = coalesce(buyer, 0) + 1 WHERE id = 399"
	retry, winner := s.openSession(), s.openSession()
	for range 2 {
		retry.requireRows("BEGIN; SELECT buyer FROM tickets WHERE id = 399")
		winner.requireRows(change)
		retry.requireSQLState("40001", change)
		retry.requireRows("ROLLBACK")
	}
	retry.requireRows("BEGIN")
	return retry
}

func TestUnrequestedLockChangesNoResult(t *testing.T) {
	markParallel(t)
	const lockRow = "SELECT id FROM tickets WHERE id = 1 "
	catchError := func(body string) string { return "DO $$BEGIN " + body + "; EXCEPTION WHEN OTHERS THEN NULL; END$$" }
	sources := []string{
		"SELECT buyer FROM tickets WHERE section = 0",
		"SELECT * FROM tickets WHERE id = 1",
		"INSERT INTO tickets VALUES (1) ON CONFLICT DO NOTHING",
		"INSERT INTO tickets VALUES (500, 1) ON CONFLICT DO NOTHING",
		"INSERT INTO tickets VALUES (501, 1), (502, 2) ON CONFLICT (code) DO NOTHING",
		"UPDATE tickets SET buyer = 1 WHERE id = 1 AND buyer = 2",
		"UPDATE tickets SET buyer = 1 WHERE id = 1 AND abs(buyer) = 2",
		"DELETE FROM tickets WHERE code = 1 AND abs(buyer) = 2",
		"UPDATE tickets SET stock = stock - 1 WHERE id = 1 AND stock >= 1",
		"UPDATE tickets SET stock = stock + 1 WHERE id = 500",
		"DELETE FROM tickets WHERE id = 500",
		lockRow + "AND buyer = 2 FOR SHARE",
		"SAVEPOINT nested; UPDATE tickets SET buyer = 1 WHERE section = 0; ROLLBACK TO nested",
		"SAVEPOINT nested; UPDATE tickets SET stock = stock + 1 WHERE id = 1; ROLLBACK TO nested",
		catchError("INSERT INTO tickets VALUES (1)"),
		catchError("PERFORM pg_advisory_xact_lock(1) FROM tickets WHERE section = 0 LIMIT 4 FOR UPDATE SKIP LOCKED; RAISE 'failure'"),
	}
	probes := map[string]string{
		"SELECT id FROM tickets WHERE section = 0 LIMIT 2 FOR UPDATE SKIP LOCKED": "[0][1]",
		"SELECT id FROM tickets ORDER BY id LIMIT 2 FOR SHARE SKIP LOCKED":        "[0][1]",
		lockRow + "FOR UPDATE NOWAIT":                                             "[1]",
		lockRow + "FOR UPDATE":                                                    "[1]",
		"SELECT id FROM tickets WHERE id = 500 FOR UPDATE NOWAIT":                 "",
		"UPDATE tickets SET buyer = 3 WHERE id = 1 RETURNING id":                  "[1]",
		"INSERT INTO tickets VALUES (500) RETURNING id":                           "[500]",
		"SELECT pg_try_advisory_xact_lock(1)":                                     "[t]",
	}
	for name, begin := range map[string]func(*sqlScenario) sqlSession{
		"first attempt": func(s *sqlScenario) sqlSession { return s.openSession("BEGIN") },
		"retry":         (*sqlScenario).openRetry,
	} {
		for _, source := range sources {
			t.Run(name+", "+source, func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					other := s.openSession(createTickets, "SET lock_timeout = 50")
					for probe, expected := range probes {
						holder := begin(s)
						holder.requireRows(source)
						other.requireRows("BEGIN")
						require.Equal(t, expected, other.requireRows(probe), probe)
						other.requireRows("ROLLBACK")
						holder.requireRows("ROLLBACK")
					}
				})
			})
		}
	}
}

func TestRejectingRowKeepsItsEarlierLock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for _, strength := range []string{"UPDATE", "NO KEY UPDATE", "SHARE"} {
			// The second row is on another node than the coordinator, which caches it.
			holder := s.openSession("BEGIN; SELECT FROM counters WHERE id = 0 FOR UPDATE; SELECT FROM counters WHERE id = 1 FOR " + strength +
				"; UPDATE counters SET total = 1 WHERE id IN (0, 1, 2) AND abs(total) = 5")
			require.Equal(t, "[2]", s.openSession().requireRows("SELECT id FROM counters FOR UPDATE SKIP LOCKED"), strength)
			holder.requireRows("ROLLBACK")
		}
	})
}

func TestKeyShareLockOfRetryAdmitsUpdateLock(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		other := s.openSession(createTickets)
		s.openRetry().requireRows("SELECT buyer FROM tickets WHERE id = 1 FOR KEY SHARE")
		other.requireRows("SELECT FROM tickets WHERE id = 1 FOR NO KEY UPDATE NOWAIT")
		other.requireSQLState("55P03", "SELECT FROM tickets WHERE id = 1 FOR UPDATE NOWAIT")
	})
}

func TestPreemptedLockStillProtectsItsRead(t *testing.T) {
	for _, read := range []string{"SELECT stock FROM tickets WHERE id = 1", "UPDATE tickets SET stock = stock - 1 WHERE id = 1 AND stock >= 1"} {
		t.Run(read, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				claimer := s.openSession(createTickets, "BEGIN")
				retry := s.openRetry()
				retry.requireRows(read)
				require.Equal(t, "[1]", claimer.requireRows("SELECT id FROM tickets WHERE id = 1 FOR UPDATE SKIP LOCKED"))
				write := claimer.startScript("UPDATE tickets SET stock = 5 WHERE id = 1; COMMIT")
				write.requireBlocked(t)
				retry.requireRows("UPDATE tickets SET buyer = 0 WHERE id = 399; COMMIT")
				require.NoError(t, write.wait(t))
			})
		})
	}
}

func TestConcurrentIndexBuildHidesNoRow(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const slowIndex = `CREATE FUNCTION get_slowly(value int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
			$$BEGIN PERFORM pg_sleep(0.05); RETURN value; END$$`
		claimer, builder := s.openSession(slowIndex, "SET lock_timeout = 10"), s.openSession()
		for _, policy := range []string{"SKIP LOCKED", "NOWAIT", ""} {
			build := builder.startScript("CREATE INDEX CONCURRENTLY ON counters (get_slowly(total))")
			for len(build) == 0 {
				require.Equal(t, "[0]", claimer.requireRows("SELECT id FROM counters ORDER BY id LIMIT 1 FOR UPDATE "+policy))
			}
			require.NoError(t, build.wait(t))
		}
	})
}

func TestDoNothingValidatesOnlyExistence(t *testing.T) {
	for write, expectedState := range map[string]string{"UPDATE counters SET total = 5 WHERE id = 1": "", "DELETE FROM counters WHERE id = 1": "40001"} {
		t.Run(write, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				inserter := s.openSession("BEGIN", "INSERT INTO counters VALUES (1, 0), (7, 0) ON CONFLICT DO NOTHING")
				s.openSession("SET statement_timeout = '500ms'", write)
				inserter.requireSQLState(expectedState, "COMMIT")
			})
		})
	}
}

func TestDoNothingWaitsOnlyForInsertOrDelete(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const insert = "INSERT INTO counters VALUES (1, 9), (7, 9) ON CONFLICT DO NOTHING"
		for _, write := range []string{"INSERT INTO counters VALUES (7, 3)", "DELETE FROM counters WHERE id = 1"} {
			writer := s.openSession("BEGIN", write)
			insertion := s.openSession().startScript(insert)
			insertion.requireBlocked(t)
			writer.requireRows("COMMIT")
			require.NoError(t, insertion.wait(t))
		}
		s.openSession("BEGIN", "UPDATE counters SET total = 4")
		inserter := s.openSession("SET statement_timeout = '500ms'", insert)
		require.Equal(t, "[0][9][0][3]", inserter.requireRows("SELECT total FROM counters ORDER BY id"))
	})
}

func TestSkipLockedWaitsForCommitOnCutLink(t *testing.T) {
	runScenarioWithLastingCut(t, func(t *testing.T, s *scenario) {
		s.commitOverCutLink()
		scanner := s.begin(s.nodes[1])
		scanner.StartSkippingScan(false)
		_, err := scanner.Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Unlocked})
		require.NoError(t, err)
		validation := startCall(func() error { return scanner.FinishSkippingScan(s.ctx, true) })

		time.AfterFunc(100*time.Millisecond, func() { s.nodes[0].Process.SetCut(s.nodes[1].Process, false) })
		value, err := s.begin(s.nodes[1]).Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.Skip})
		require.NoError(t, err)
		require.NotNil(t, value)
		requireRetryable(t, kv.Conflict, validation.wait(t))
	})
}

func TestRollbackKeepsAdvisoryLockOfOlderCursor(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", "SAVEPOINT first", "DECLARE locks CURSOR FOR SELECT pg_try_advisory_xact_lock(g) FROM generate_series(1, 2) g",
			"SAVEPOINT second", "FETCH locks", "ROLLBACK TO second")
		other := s.openSession()
		require.Equal(t, "[f]", other.requireRows("SELECT pg_try_advisory_xact_lock(1)"))
		holder.requireRows("ROLLBACK TO first")
		require.Equal(t, "[t]", other.requireRows("SELECT pg_try_advisory_xact_lock(1)"))
	})
}

func TestExhaustedSkipLockedScanIsSerializable(t *testing.T) {
	for _, condition := range []string{"true", "section = 0", "section = 0 ORDER BY random()", "id IN (1, 2)", "id = 1", "code = 1"} {
		t.Run(condition, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				releaser := s.openSession(createTickets, "UPDATE tickets SET buyer = 1")
				buyer := s.openSession("BEGIN")
				require.Empty(t, buyer.requireRows("SELECT id FROM tickets WHERE buyer IS NULL AND "+condition+" LIMIT 1 FOR UPDATE SKIP LOCKED"))
				releaser.requireRows("UPDATE tickets SET buyer = NULL WHERE id = 1 AND NOT EXISTS (SELECT FROM counters WHERE id = 7)")
				buyer.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
			})
		})
	}
}

func TestExhaustedSkipLockedScanIgnoresOtherClaims(t *testing.T) {
	for _, condition := range []string{"id < 4 AND buyer IS NULL", "section = 0 AND buyer IS NULL", "section = 0 AND abs(buyer) IS NULL"} {
		t.Run(condition, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				claim := "UPDATE tickets SET buyer = 1 WHERE id IN (SELECT id FROM tickets WHERE " + condition + " LIMIT 3 FOR UPDATE SKIP LOCKED) RETURNING id"
				first, second := s.openSession(createTickets, "BEGIN", claim), s.openSession("BEGIN")
				require.Equal(t, "[3]", second.requireRows(claim))
				first.requireRows("COMMIT")
				second.requireRows("COMMIT")
			})
		})
	}
}

func TestExhaustedSkipLockedScanWaitsForCommittingMatch(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		buyer := s.openSession("BEGIN", "SELECT")
		prepare := s.holdRequests(matchRecords(s.nodes[2].Process, memstore.BeforeEffect, isPrepare))
		release := s.openSession().startScript("UPDATE counters SET total = 5 WHERE id IN (1, 2)")
		prepare.waitForHit(nil)
		time.AfterFunc(100*time.Millisecond, prepare.release)
		require.Equal(t, "[1]", buyer.requireRows("SELECT id FROM counters WHERE id < 2 AND total = 5 LIMIT 1 FOR UPDATE SKIP LOCKED"))
		require.NoError(t, release.wait(t))
	})
}

func TestRestartedStatementKeepsNoRequestedLock(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder := s.begin(s.nodes[0]).put(0, 1)
		savepoint := holder.CreateSavepoint()
		require.NoError(t, holder.put(1, 1).RestartFrom(s.ctx, savepoint))
		for account, expected := range []error{kv.ErrLockUnavailable, nil} {
			_, err := s.begin(s.nodes[0]).Get(s.ctx, getAccountKey(int64(account)), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
			require.Equal(t, expected, err)
		}
	})
}

func TestLockingReadsOfAbsentKeyFindNothing(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const read = "SELECT total FROM counters WHERE id = 5 FOR "
		strengths := []string{"UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"}
		holder, other := s.openSession(), s.openSession("SET lock_timeout = 20")
		for _, held := range strengths {
			for _, requested := range strengths {
				for _, policy := range []string{"", " NOWAIT", " SKIP LOCKED"} {
					holder.requireRows("BEGIN; " + read + held)
					require.Empty(t, other.requireRows(read+requested+policy))
					holder.requireRows("COMMIT")
				}
			}
		}
	})
}
