package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockTableExcludesWriters(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.client.mustRunScript("CREATE VIEW totals AS SELECT total FROM counters")
		for _, lock := range []string{"LOCK counters IN SHARE MODE", "LOCK counters IN SHARE ROW EXCLUSIVE MODE", "LOCK totals"} {
			for _, write := range []string{"UPDATE counters SET total = total + 1 WHERE id = 1", "INSERT INTO counters VALUES (7, 0)", "DELETE FROM counters WHERE id = 7"} {
				holder, writer := s.openSession("BEGIN", lock), s.openSession()
				before := holder.requireRows("TABLE counters")
				pending := writer.startScript(write)
				pending.requireBlocked(t)
				require.Equal(t, before, s.openSession().requireRows("TABLE counters"))
				holder.requireRows("COMMIT")
				require.NoError(t, pending.wait(t))
			}
		}
	})
}

func TestLockTableWaitsForWritersAndSeesTheirCommits(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer, holder := s.openSession("BEGIN", "UPDATE counters SET total = 5 WHERE id = 2"), s.openSession("BEGIN")
		pending := holder.startScript("LOCK counters")
		time.Sleep(time.Second)
		writer.requireRows("COMMIT")
		require.NoError(t, pending.wait(t))
		require.Equal(t, "[5]", holder.requireRows("SELECT total FROM counters WHERE id = 2"))
		holder.requireRows("UPDATE counters SET total = total + 1")
		holder.requireRows("COMMIT")
	})
}

func TestLockTableModesConflict(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {

		holder, other := s.openSession(), s.openSession()
		for _, held := range lockModes {
			holder.requireRows("BEGIN; SAVEPOINT unlocked; LOCK counters IN " + held + " MODE")
			for _, requested := range lockModes {
				if lock := "BEGIN; LOCK counters IN " + requested + " MODE NOWAIT"; held == "SHARE" && requested == held {
					other.requireRows(lock)
				} else {
					other.requireSQLState("55P03", lock)
				}
				other.requireRows("ROLLBACK")
			}
			holder.requireRows("ROLLBACK TO unlocked")
			other.requireRows("BEGIN; LOCK counters IN SHARE UPDATE EXCLUSIVE MODE NOWAIT; COMMIT")
			holder.requireRows("ROLLBACK")
		}
		holder.requireRows("BEGIN READ ONLY; LOCK counters; SELECT count(*) FROM counters; COMMIT")
	})
}

// tableUsers maps statements on row %[1]d, whose owner is their coordinator, to the weakest of lockModes that conflicts with them.
var tableUsers = map[string]string{
	"UPDATE counters SET total = total + 1 WHERE id = %[1]d":            "SHARE",
	"DELETE FROM counters WHERE id = %[1]d AND total < 0":               "SHARE",
	"UPDATE owners SET id = id + 10 WHERE id %% 10 = %[1]d":             "SHARE",
	"LOCK counters IN ROW EXCLUSIVE MODE; SELECT %[1]d":                 "SHARE",
	"SELECT total FROM counters WHERE id = %[1]d FOR UPDATE NOWAIT":     "EXCLUSIVE",
	"SELECT total FROM counters WHERE id = %[1]d FOR SHARE SKIP LOCKED": "EXCLUSIVE",
	"SELECT total FROM counters WHERE id = %[1]d FOR KEY SHARE":         "EXCLUSIVE",
	"INSERT INTO readings VALUES (%[1]d)":                               "EXCLUSIVE",
	"LOCK counters IN ROW SHARE MODE; SELECT %[1]d":                     "EXCLUSIVE",
	"LOCK counters IN ACCESS SHARE MODE; SELECT %[1]d":                  "ACCESS EXCLUSIVE",
}

var lockModes = []string{"SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"}

func TestLockTableConflictsWithStatements(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.client.mustRunScript(`CREATE TABLE readings (counter int REFERENCES counters);
			CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (0), (1), (2);
			ALTER TABLE counters ADD owner int REFERENCES owners ON UPDATE CASCADE`)
		first, second := s.openSession(), s.openSession("SET lock_timeout = '100ms'")
		check := func(held, requested string, conflicts bool) {
			first.requireRows("BEGIN; " + held)
			if conflicts {
				second.requireSQLState("55P03", "BEGIN; "+requested)
			} else {
				second.requireRows("BEGIN; " + requested)
			}
			second.requireRows("ROLLBACK")
			first.requireRows("ROLLBACK")
		}
		for _, format := range slices.Sorted(maps.Keys(tableUsers)) {
			for index, mode := range lockModes {
				statement, lock := fmt.Sprintf(format, index%3), "LOCK counters IN "+mode+" MODE"
				conflicts := index >= slices.Index(lockModes, tableUsers[format])
				check(statement, lock+" NOWAIT", conflicts)
				check(statement, lock, conflicts)
				check(lock, statement, conflicts)
			}
		}
	})
}

func TestLockTableWaitsForLongWriterAndPrecedesLaterOnes(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer, holder := s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)"), s.openSession("BEGIN")
		lock := holder.startScript("LOCK counters")
		time.Sleep(10 * time.Second)
		lock.requireBlocked(t)
		later := s.openSession("BEGIN")
		read := later.startScript("SELECT total FROM counters WHERE id = 1 FOR UPDATE")
		read.requireBlocked(t)
		writer.requireRows("UPDATE counters SET total = 1")
		writer.requireRows("COMMIT")
		require.NoError(t, lock.wait(t))
		holder.requireRows("UPDATE counters SET total = total + 1")
		read.requireBlocked(t)
		holder.requireRows("COMMIT")
		require.NoError(t, read.wait(t))
		require.Equal(t, "[8]", later.requireRows("SELECT sum(total) FROM counters"))
		later.requireRows("UPDATE counters SET total = 0; COMMIT")
	})
}

func TestLockTableThatFailsOrIsRolledBackBlocksNobody(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession("BEGIN", "SAVEPOINT unlocked", "UPDATE counters SET total = 1 WHERE id = 2")
		for _, prefix := range []string{"BEGIN", "BEGIN; SAVEPOINT unlocked"} {
			s.openSession(prefix).requireSQLState("55P03", "LOCK counters NOWAIT")
			s.openSession("SET lock_timeout = '100ms'", "UPDATE counters SET total = 1 WHERE id = 0", "UPDATE counters SET total = 1 WHERE id = 1")
		}
		_, err := s.openSession("BEGIN").fetchRows("LOCK counters NOWAIT")
		require.ErrorContains(t, err, `could not obtain lock on relation "counters"`)
		writer.requireRows("ROLLBACK TO unlocked")
		s.openSession("BEGIN", "SAVEPOINT unlocked", "LOCK counters NOWAIT", "ROLLBACK TO unlocked")
		s.openSession("SET lock_timeout = '100ms'", "SELECT FROM counters FOR SHARE")
	})
}

func TestLockTableDeadlocksAreDetected(t *testing.T) {
	for name, scripts := range map[string][4]string{
		"two writers lock":  {"DELETE FROM counters WHERE false", "DELETE FROM counters WHERE false", "LOCK counters", "LOCK counters"},
		"two sharers write": {"LOCK counters IN SHARE MODE", "LOCK counters IN SHARE MODE", "DELETE FROM counters WHERE id = 1", "DELETE FROM counters WHERE id = 2"},
		"advisory lock":     {"SELECT pg_advisory_xact_lock(1)", "DELETE FROM counters WHERE false", "LOCK counters", "SELECT pg_advisory_xact_lock(1)"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				older, younger := s.openSession("BEGIN", scripts[0]), s.openSession("BEGIN", scripts[1])
				survivor, victim := older.startScript(scripts[2]), younger.startScript(scripts[3])
				require.Equal(t, "40001", getSQLState(victim.wait(t)))
				require.NoError(t, survivor.wait(t))
				older.requireRows("COMMIT")
			})
		})
	}
}

func TestLockTableDelaysCopy(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("CREATE TABLE loaded (id int)")
		finishLoad := s.startLoad()
		holder.requireSQLState("55P03", "BEGIN; LOCK loaded IN SHARE MODE NOWAIT")
		require.NoError(t, finishLoad())
		holder.requireRows("ROLLBACK; BEGIN; LOCK loaded; ALTER TABLE loaded ADD note text")
		load := startCall(s.startLoad())
		load.requireBlocked(t)
		holder.requireRows("COMMIT")
		require.NoError(t, load.wait(t))
	})
}
