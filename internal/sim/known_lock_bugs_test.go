package sim

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// Each test in this file is expected to fail: it passes while its bug shows.

func requireErrorDetail(t *testing.T, detailPattern string, err error) {
	t.Helper()
	var failure *pgconn.PgError
	require.ErrorAs(t, err, &failure)
	require.Regexp(t, detailPattern, failure.Detail)
}

func (s sqlSession) requireSerializationFailure(detailPattern, script string) {
	s.t.Helper()
	_, err := s.fetchRows(script)
	require.Equal(s.t, "40001", getSQLState(err), "%s: %v", script, err)
	requireErrorDetail(s.t, detailPattern, err)
}

// See journal/bugs/locks/check-beyond-limit-does-not-lock-parent.md.
func TestKnownBugCheckOfManyParentsLeavesSomeUnlocked(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("INSERT INTO counters SELECT generate_series(3, 16386), 0", "CREATE TABLE children (parent int REFERENCES counters)")
		inserter := s.openSession("BEGIN", "INSERT INTO children SELECT generate_series(2, 16386)")
		s.openSession().requireSQLState("55P03", "SELECT FROM counters WHERE id = 2 FOR UPDATE NOWAIT")
		s.openSession("SET lock_timeout = '100ms'", "DELETE FROM counters WHERE id = 16386")
		inserter.requireSerializationFailure(`^conflict.*"counters"`, "COMMIT")
	})
}

// See journal/bugs/locks/rejecting-delete-deadlocks-after-counter-updates.md.
func TestKnownBugRejectingDeletesDeadlockAfterCounterUpdates(t *testing.T) {
	const increment, deletion = "UPDATE counters SET total = total + 1 WHERE id = 1", "DELETE FROM counters WHERE id = 1 AND total < 0"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.createChildren("id", "")
		older := s.openSession("BEGIN", insertChild, increment)
		younger := s.openSession("BEGIN", insertChild, increment)
		olderDeletion := older.startScript(deletion)
		olderDeletion.requireBlocked(t)
		younger.requireSerializationFailure("^deadlock", deletion)
		require.NoError(t, olderDeletion.wait(t))
		require.Equal(t, "[1]", older.requireRows("COMMIT; SELECT total FROM counters WHERE id = 1"))
	})
}

// See journal/bugs/locks/refused-insert-aborts-holder-of-parent.md.
func TestKnownBugRefusedInsertAbortsHolderOfParent(t *testing.T) {
	// The child of another parent shows that the pause alone aborts nothing.
	for parent, expectedState := range map[string]string{"1": "40001", "0": ""} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.createChildren("id", "")
			script := "INSERT INTO children VALUES (0, DEFAULT, " + parent + "); SELECT pg_sleep(0.2)"
			inserter := s.openSession(script, "DELETE FROM children") // loads the catalog, the route and the rows
			holder := s.openSession("BEGIN", "UPDATE counters SET total = 1 WHERE id = 2")
			insert := inserter.startScript(script)
			time.Sleep(100 * time.Millisecond)
			holder.requireRows(lockParent)
			require.Equal(t, "[0]", holder.requireRows("SELECT count(*) FROM children WHERE parent = 1"))
			// The pause delays the refusal by the parent's owner, while the insert is prepared on the children's node.
			s.nodes[1].Process.Pause(false)
			time.Sleep(140 * time.Millisecond)
			commit := holder.startScript("COMMIT")
			time.Sleep(50 * time.Millisecond)
			s.nodes[1].Process.Resume()
			err := commit.wait(t)
			if require.Equal(t, expectedState, getSQLState(err), err); err != nil {
				requireErrorDetail(t, `^conflict.*"children"`, err)
			}
			require.NoError(t, insert.wait(t))
		})
	}
}

// See journal/bugs/locks/lock-timeout-of-writers-starves-retry.md.
func TestKnownBugAutomaticLockOfRetryOutlastsLockTimeout(t *testing.T) {
	const conflictCount = 6
	const read, write = "SELECT total FROM counters WHERE id = 1", "UPDATE counters SET total = 2 * total + 1 WHERE id = 1"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer, retry := s.openSession("SET lock_timeout = 20"), s.openSession()
		for range conflictCount {
			retry.requireRows("BEGIN; " + read)
			writer.requireRows(write)
			retry.requireSQLState("40001", "UPDATE counters SET total = 2 * total + 1 WHERE id = 2; COMMIT")
			retry.requireRows("ROLLBACK")
		}
		retry.requireRows("BEGIN; " + read)
		writer.requireRows("BEGIN; SELECT FROM counters WHERE id = 0")
		activity, start := retry.startScript("SELECT pg_sleep(0.1), (SELECT total FROM counters WHERE id = 1 + 0 * step) FROM generate_series(1, 30) step"), time.Now()
		writer.requireSQLState("40001", write+"; COMMIT")
		require.InDelta(t, 1.5, time.Since(start).Seconds(), 0.2) // in virtual time
		require.NoError(t, activity.wait(t))
		retry.requireRows("COMMIT")
	})
}

// See journal/bugs/locks/read-copy-counts-as-requested-lock.md.
func TestKnownBugCopyOfSlowNodeOutlastsLockTimeout(t *testing.T) {
	const pauseDuration = time.Second
	runScenario(t, func(t *testing.T, s *scenario) {
		s.leaseCopy(s.nodes[1], 0)
		s.pauseAllControllers() // A seal would end the wait.
		s.nodes[1].Process.Pause(false)
		time.AfterFunc(pauseDuration, s.nodes[1].Process.Resume)
		writer, start := s.begin(s.nodes[0]), time.Now()
		writer.SetLockTimeout(10 * time.Millisecond)
		require.NoError(t, writer.put(0, 1).commit())
		require.InDelta(t, pauseDuration.Seconds(), time.Since(start).Seconds(), 0.2) // in virtual time
	})
}

// The inserted job sorts after the claimed one. See journal/bugs/locks/skip-locked-write-skew.md.
func TestKnownBugClaimOrderedOutsideItsIndexConflictsWithLaterJob(t *testing.T) {
	for order, isConflictExpected := range map[string]bool{"id": false, "abs(id)": true, "priority": true} {
		t.Run(order, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				producer := s.openSession("CREATE TABLE jobs (id int PRIMARY KEY, queue int, priority int)", "CREATE INDEX ON jobs (queue, id)",
					"INSERT INTO jobs SELECT g, g / 4, g FROM generate_series(0, 399) g", "ANALYZE jobs")
				worker := s.openSession("BEGIN", "DELETE FROM jobs WHERE id = (SELECT id FROM jobs WHERE queue = 1 ORDER BY "+order+" LIMIT 1 FOR UPDATE SKIP LOCKED)")
				producer.requireRows("INSERT INTO jobs VALUES (1000, 1, 1000)")
				if isConflictExpected {
					worker.requireSerializationFailure(`^conflict.*jobs`, "COMMIT")
				} else {
					worker.requireRows("COMMIT")
				}
			})
		})
	}
}

// Each condition rejects the locked row. See journal/bugs/locks/sorted-cursor-waits-for-rejected-row.md.
func TestKnownBugSortedCursorWaitsForRowThatItRejects(t *testing.T) {
	for condition, expectedState := range map[string]string{"stock >= 1": "", "id <> 2": "55P03", "stock + id > id": "55P03"} {
		t.Run(condition, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				declaration := "BEGIN; DECLARE claims CURSOR FOR SELECT id FROM items WHERE id IN (1, 2) AND " + condition + " ORDER BY rank FOR UPDATE"
				holder := s.openSession("CREATE TABLE items (id int PRIMARY KEY, rank int, stock int); INSERT INTO items VALUES (1, 2, 1), (2, 1, 0)",
					"BEGIN; SELECT FROM items WHERE id = 2 FOR UPDATE")
				reader := s.openSession("SET lock_timeout = '2s'", declaration)
				reader.requireSQLState(expectedState, "FETCH ALL claims")
				reader.requireRows("ROLLBACK")
				holder.requireRows("COMMIT")
				require.Equal(t, "[1]", reader.requireRows(declaration+"; FETCH ALL claims"))
			})
		})
	}
}

// See journal/bugs/locks/insert-waits-for-absent-key-of-large-transaction.md.
func TestKnownBugLockOnAbsentKeyOutlastsLockTimeout(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession(createTickets, "SET lock_timeout = 20")
		holder := s.openSession("BEGIN", "INSERT INTO tickets SELECT id, 1 FROM generate_series(500, 4000) id ON CONFLICT DO NOTHING")
		writer.requireRows("BEGIN; SELECT FROM counters WHERE id = 0")
		start := time.Now()
		writer.requireSQLState("40001", "INSERT INTO tickets VALUES (4000); COMMIT")
		require.InDelta(t, 1.5, time.Since(start).Seconds(), 0.2) // in virtual time
		holder.requireRows("COMMIT")
	})
}

// See journal/bugs/locks/writer-waits-for-rejected-counter-update.md.
func TestKnownBugGuardOfRejectedCounterUpdateOutlastsLockTimeout(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession("SET lock_timeout = 20")
		holder := s.openSession("BEGIN", "UPDATE counters SET total = total - 1 WHERE id = 1 AND total >= 1")
		writer.requireRows("BEGIN; SELECT FROM counters WHERE id = 0")
		start := time.Now()
		writer.requireSerializationFailure("an internal lock outlasted lock_timeout", "UPDATE counters SET total = 20 WHERE id = 1; COMMIT")
		require.InDelta(t, 1.5, time.Since(start).Seconds(), 0.2) // in virtual time
		holder.requireRows("COMMIT")
	})
}
