package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSurplusValuesDoNotOutlastLockRequest(t *testing.T) {
	const rowLock, advisoryLock = "SELECT FROM counters WHERE id = 1 FOR UPDATE", "SELECT pg_advisory_xact_lock(1)"
	for _, locks := range [][2]string{
		{rowLock, "UPDATE counters SET total = 7 WHERE id = 1"},
		{rowLock, "DELETE FROM counters WHERE id = 1; INSERT INTO counters VALUES (1, 0)"},
		{rowLock, "PERFORM FROM counters WHERE id BETWEEN 1 AND 2 FOR SHARE"},
		{rowLock, "INSERT INTO counters VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = 7"},
		{advisoryLock, "PERFORM pg_advisory_xact_lock(1)"},
		{advisoryLock, "PERFORM pg_advisory_lock(1)"},
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.openSession(fmt.Sprintf(`CREATE TABLE unused (a int UNIQUE, b int UNIQUE); CREATE TABLE ledger (id bigserial, entry int);
				CREATE FUNCTION lock_account() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF NEW.entry = 6 THEN %s; END IF; RETURN NEW; END$$;
				CREATE TRIGGER locking BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION lock_account()`, locks[1]))
			for _, insert := range []string{
				"DO $$BEGIN FOR n IN 1..7 LOOP INSERT INTO ledger (entry) VALUES (n); END LOOP; END$$",
				"INSERT INTO ledger (entry) SELECT generate_series(1, 7)",
				"INSERT INTO ledger (entry) VALUES (6), (7)",
			} {
				holder, waiter := s.openSession("BEGIN", locks[0]), s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0")
				batch := waiter.startScript(insert)
				batch.requireBlocked(t)
				holder.requireRows("INSERT INTO ledger (entry) VALUES (100); COMMIT")
				require.NoError(t, batch.wait(t))
				require.Equal(t, "[100][7]", waiter.requireRows("COMMIT; SELECT entry FROM ledger WHERE entry > 6 ORDER BY id"), "%s: %s", locks[1], insert)

				waiter.requireRows("SELECT pg_advisory_unlock_all(); DELETE FROM ledger")
				alone := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0", insert, "COMMIT")
				require.EqualValues(t, 1, alone.requireInteger("SELECT count(*) - (max(id) - min(id)) FROM ledger"), "a gap without concurrency")
				alone.requireRows("SELECT pg_advisory_unlock_all(); DELETE FROM ledger")
			}
		})
	}
}
