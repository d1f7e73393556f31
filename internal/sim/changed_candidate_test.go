package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const createScheduledJobs = `CREATE TABLE jobs (id int PRIMARY KEY, state text, run_at int, note int);
	CREATE INDEX ON jobs (state, run_at);
	INSERT INTO jobs SELECT g, CASE WHEN g <= 1500 THEN 'new' ELSE 'done' END, g, 0 FROM generate_series(1, 5000) g;
	ANALYZE jobs`

// createGate adds a condition that waits at the given job while another session has advisory lock 1. So a test can commit between
// the scan and the lock of one statement.
const createGate = `CREATE FUNCTION wait_at(id int, gate int) RETURNS bool STABLE LANGUAGE plpgsql AS $$BEGIN
	IF id = gate THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN true; END$$`

func TestSkipLockedReturnsMovedRowOnce(t *testing.T) {
	for _, test := range []struct{ join, order string }{
		{"", "LIMIT 3"}, {"", "ORDER BY note, id"},
		{"LEFT JOIN (SELECT id AS other FROM counters) c ON other < 2", "LIMIT 5"}, {"LEFT JOIN generate_series(1, 2) ON true", "LIMIT 5"},
	} {
		t.Run(test.join+test.order, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				updater := s.openSession(createScheduledJobs, createGate, "SELECT pg_advisory_lock(1)",
					"INSERT INTO jobs SELECT g, 'new', 2000 FROM generate_series(6001, 10000) g") // several batches
				worker, rows := s.openSession(), ""
				claim := startCall(func() (err error) {
					rows, err = worker.fetchRows(`SELECT count(*), count(DISTINCT id) FROM (
						SELECT id FROM jobs ` + test.join + ` WHERE state = 'new' AND abs(id) IN (3, 1500) AND wait_at(id, 3) ` + test.order + ` FOR UPDATE OF jobs SKIP LOCKED) claimed`)
					return err
				})
				claim.requireBlocked(t)
				updater.requireRows("UPDATE jobs SET run_at = 9000 WHERE id = 3")
				updater.requireRows("SELECT pg_advisory_unlock(1)")
				require.NoError(t, claim.wait(t))
				require.Equal(t, map[bool]string{true: "[2 2]", false: "[4 2]"}[test.join == ""], rows)
			})
		})
	}
}

// The statement has found its candidates when they change. Its client gets the result of the later state, and no 40001.
func TestSkipLockedFollowsChangedSortKeys(t *testing.T) {
	for _, test := range []struct{ clause, change, expected string }{
		{"ORDER BY run_at LIMIT 3", "run_at = 9000 WHERE id = 2", "[1 1][3 3][4 4]"},
		{"ORDER BY run_at LIMIT 3", "run_at = 0 WHERE id = 3", "[3 0][1 1][2 2]"},
		{"AND id < 4 ORDER BY run_at + 0", "run_at = 9000 WHERE id = 2", "[1 1][3 3][2 9000]"},
		{"AND id < 4 ORDER BY run_at + 0", "run_at = 9000 WHERE id = 3", "[1 1][2 2][3 9000]"},
	} {
		t.Run(test.clause+test.change, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				updater := s.openSession(createScheduledJobs, createGate, "SELECT pg_advisory_lock(1)")
				worker, rows := s.openSession("BEGIN", "INSERT INTO counters VALUES (7, 0)"), ""
				claim := startCall(func() (err error) {
					rows, err = worker.fetchRows("SELECT id, run_at FROM jobs WHERE state = 'new' AND wait_at(id, 1) " + test.clause + " FOR UPDATE SKIP LOCKED")
					return err
				})
				claim.requireBlocked(t)
				updater.requireRows("UPDATE jobs SET " + test.change)
				updater.requireRows("SELECT pg_advisory_unlock(1)")
				require.NoError(t, claim.wait(t))
				require.Equal(t, test.expected, rows)
				worker.requireRows("COMMIT")
			})
		})
	}
}

// The merge of a sharded index keeps entries whose rows it fetches later.
func TestSkipLockedOmitsOutdatedEntryWithoutConflict(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		worker := s.openSession(`CREATE TABLE jobs (id int PRIMARY KEY, kind text, run_at timestamptz); CREATE INDEX ON jobs (run_at);
			INSERT INTO jobs SELECT g, 'refund', to_timestamp(g) FROM generate_series(1, 3000) g; ANALYZE jobs`,
			"BEGIN", "DECLARE due CURSOR FOR SELECT id FROM jobs WHERE kind = 'refund' ORDER BY run_at LIMIT 3 FOR UPDATE SKIP LOCKED", "FETCH due")
		s.openSession("UPDATE jobs SET run_at = to_timestamp(9000), kind = CASE id WHEN 4 THEN kind END WHERE id IN (2, 3, 4)")
		require.Equal(t, "[5][6]", worker.requireRows("FETCH ALL due"))
		worker.requireRows("INSERT INTO counters VALUES (7, 0); COMMIT")
	})
}

// A cursor cannot restart. It fails only if a changed candidate still matches.
func TestSkipLockedCursorWithChangedCandidate(t *testing.T) {
	for _, test := range []struct{ condition, change, expectedState string }{
		{"state = 'new'", "run_at = 9000", "40001"},
		{"state = 'new'", "run_at = 9000, state = 'done'", ""},
		{"run_at < 100 + random()", "run_at = 9000", ""},
	} {
		t.Run(test.condition+test.change, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				worker := s.openSession(createScheduledJobs, "BEGIN",
					"DECLARE due CURSOR FOR SELECT id FROM jobs WHERE id < 4 AND "+test.condition+" ORDER BY run_at + 0 FOR UPDATE SKIP LOCKED", "FETCH due")
				s.openSession("UPDATE jobs SET " + test.change + " WHERE id = 2")
				rows, err := worker.fetchRows("FETCH ALL due")
				require.Equal(t, test.expectedState, getSQLState(err))
				if err == nil {
					require.Equal(t, "[3]", rows)
					worker.requireRows("INSERT INTO counters VALUES (7, 0); COMMIT")
				}
			})
		})
	}
}

// Each worker leaves its row matching, at the end of the order.
func TestRoundRobinWorkersGetNoConflict(t *testing.T) {
	for _, order := range []string{"run_at", "run_at + 0"} {
		t.Run(order, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				admin := s.openSession(createScheduledJobs, "UPDATE jobs SET state = 'active' WHERE id <= 20")
				var workers []pendingCall
				for range 8 {
					worker := s.openSession()
					workers = append(workers, startCall(func() (err error) {
						for count := 0; err == nil && count < 10; count++ {
							_, err = worker.fetchRows(`UPDATE jobs SET run_at = run_at + 20, note = note + 1 WHERE id = (
								SELECT id FROM jobs WHERE state = 'active' ORDER BY ` + order + ` LIMIT 1 FOR UPDATE SKIP LOCKED)`)
						}
						return err
					}))
				}
				time.Sleep(5 * time.Second)
				for _, worker := range workers {
					require.NoError(t, worker.wait(t))
				}
				require.Equal(t, "[80]", admin.requireRows("SELECT sum(note) FROM jobs"))
			})
		})
	}
}

func TestShardProbeSkipsNoRow(t *testing.T) {
	for _, seatCount := range []int{1, 50} {
		t.Run(fmt.Sprint(seatCount), func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				releaser := s.openSession("CREATE TABLE seats (id bigserial PRIMARY KEY, state text)",
					fmt.Sprintf("INSERT INTO seats SELECT 69999 + g, 'sold' FROM generate_series(1, %d) g", seatCount),
					"BEGIN", "UPDATE seats SET state = 'free' WHERE id = 70000 AND NOT EXISTS (SELECT FROM counters WHERE id = 7)")
				buyer := s.openSession("BEGIN")
				require.Empty(t, buyer.requireRows("SELECT id FROM seats WHERE state = 'free' LIMIT 1 FOR UPDATE SKIP LOCKED"))
				releaser.requireRows("COMMIT")
				buyer.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
			})
		})
	}
}

func TestRowThatOneQuerySkipsStaysValidatedForAnother(t *testing.T) {
	const openCursor = "DECLARE done CURSOR FOR SELECT id FROM jobs WHERE id BETWEEN 1501 AND 1504 AND state = 'done' FOR UPDATE SKIP LOCKED; FETCH done"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		releaser := s.openSession(createScheduledJobs, "BEGIN", "UPDATE jobs SET note = 1 WHERE id = 1501 AND NOT EXISTS (SELECT FROM counters WHERE id = 7)")
		buyer := s.openSession("BEGIN", openCursor)
		require.Empty(t, buyer.requireRows("SELECT id FROM jobs WHERE id BETWEEN 1501 AND 1504 AND note = 1 FOR UPDATE SKIP LOCKED"))
		releaser.requireRows("COMMIT")
		buyer.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
	})
}

func TestSkipLockedOverUndoneDeltaIsValidated(t *testing.T) {
	for _, condition := range []string{"true", "id = 1", "id IN (1, 2)"} {
		t.Run(condition, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession("CREATE TABLE shows (id int PRIMARY KEY, sold int, is_open bool); INSERT INTO shows VALUES (1, 0, false)",
					"BEGIN; SAVEPOINT trial", "UPDATE shows SET sold = sold + 10 WHERE id = 1")
				require.Empty(t, reader.requireRows("SELECT id FROM shows WHERE sold >= 10 AND is_open = true AND "+condition+" FOR UPDATE SKIP LOCKED"))
				reader.requireRows("ROLLBACK TO trial")
				s.openSession("UPDATE shows SET is_open = true WHERE id = 1 AND NOT EXISTS (SELECT FROM counters WHERE id = 7)")
				reader.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
			})
		})
	}
}

func TestSkipLockedKeepsRowWhoseIndexExpressionHasChanged(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		worker := s.openSession(`CREATE FUNCTION get_rank(int) RETURNS float IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + pg_catalog.random(); END' SET search_path = '';
			CREATE TABLE jobs (id int PRIMARY KEY, priority int); CREATE INDEX ON jobs (get_rank(priority));
			INSERT INTO jobs SELECT g, g FROM generate_series(1, 500) g; ANALYZE jobs`)
		for _, condition := range []string{"true", "abs(id) > 0"} {
			require.Equal(t, "[1][2]", worker.requireRows("SELECT id FROM jobs WHERE "+condition+" ORDER BY get_rank(priority) LIMIT 2 FOR UPDATE SKIP LOCKED"))
		}
	})
}

func TestClaimOverLargeBacklogStaysWithinStatementMemory(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		worker := s.openSession("CREATE TABLE jobs (id text PRIMARY KEY, priority int, run_at int); CREATE INDEX ON jobs (run_at)",
			"INSERT INTO jobs SELECT repeat('x', 900) || g, g, g FROM generate_series(1, 10000) g")
		require.Equal(t, "[10000]", worker.requireRows(`SELECT priority FROM jobs LEFT JOIN counters c ON c.id = priority - 10000
			WHERE coalesce(c.total, 1) = 0 ORDER BY run_at LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED`))
	})
}
