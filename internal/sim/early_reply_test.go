package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// outcomeDelay is that of the messages from nodes[0] to nodes[1].
const outcomeDelay = 120 * time.Millisecond

// runJobScenario provides add_job, which commits on nodes[0] and inserts a job on nodes[1].
func runJobScenario(t *testing.T, test func(*testing.T, *sqlScenario, sqlSession)) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)", // takes the index IDs of the scenario's rows
			"CREATE TABLE jobs (id int REFERENCES counters, number int, state int DEFAULT 0, PRIMARY KEY (id, number))",
			`CREATE FUNCTION add_job(counter int, job int) RETURNS void LANGUAGE plpgsql AS $$BEGIN
				UPDATE counters SET total = job WHERE id = counter; INSERT INTO jobs VALUES (1, job); END$$`,
			"SELECT add_job(0, 10)", "SELECT add_job(0, 11)", "SELECT add_job(0, 12)", "SELECT add_job(0, 13)")
		time.Sleep(convergenceDelay)
		sender := s.nodes[0].Process
		s.network.update(func() { sender.link = degradedLink{delay: outcomeDelay, receivers: []*Process{s.nodes[1].Process}} })
		test(t, s, session)
	})
}

func measureScript(session sqlSession, script string) time.Duration {
	start := time.Now()
	session.requireRows(script)
	return time.Since(start) // in virtual time
}

func TestRemoteInsertIsAcknowledgedBeforeItsOutcomeArrives(t *testing.T) {
	for name, test := range map[string]struct{ script, expected string }{
		"plain read":            {"SELECT min(number) FROM jobs WHERE id = 1", "[1]"},
		"NOWAIT by key":         {"SELECT number FROM jobs WHERE id = 1 AND number = 1 FOR UPDATE NOWAIT", "[1]"},
		"NOWAIT scan":           {"SELECT number FROM jobs WHERE id = 1 ORDER BY number LIMIT 1 FOR UPDATE NOWAIT", "[1]"},
		"NOWAIT on parent":      {"SELECT id FROM counters WHERE id = 1 FOR UPDATE NOWAIT", "[1]"},
		"SKIP LOCKED by key":    {"SELECT number FROM jobs WHERE id = 1 AND number = 1 FOR UPDATE SKIP LOCKED", "[1]"},
		"SKIP LOCKED scan":      {"SELECT number FROM jobs WHERE id = 1 ORDER BY number LIMIT 1 FOR UPDATE SKIP LOCKED", "[1]"},
		"SKIP LOCKED on parent": {"SELECT id FROM counters WHERE id = 1 FOR UPDATE SKIP LOCKED", "[1]"},
		"SKIP LOCKED cursor":    {"DECLARE c CURSOR FOR SELECT number FROM jobs WHERE id = 1 ORDER BY number FOR UPDATE SKIP LOCKED; FETCH c", "[1]"},
		"lock timeout":          {"UPDATE jobs SET state = 2 WHERE id = 1 AND number = 1 RETURNING state", "[2]"},
	} {
		t.Run(name, func(t *testing.T) {
			runJobScenario(t, func(t *testing.T, s *sqlScenario, session sqlSession) {
				reader := s.openSession("SET lock_timeout = 1", "BEGIN", "SELECT total FROM counters WHERE id = 1", "ROLLBACK", "BEGIN")
				require.Less(t, measureScript(session, "SELECT add_job(0, 1)"), 2*outcomeDelay)
				reader.requireRows("SELECT total FROM counters WHERE id = 1") // the server cannot rerun the transaction
				require.Equal(t, test.expected, reader.requireRows(test.script))
				reader.requireRows("COMMIT")
			})
		})
	}
}

func TestInsertIntoQueueAwaitsItsOutcome(t *testing.T) {
	runJobScenario(t, func(t *testing.T, s *sqlScenario, session sqlSession) {
		consumer := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 1")
		session.requireRows("SELECT add_job(0, 1)")
		consumer.requireRows("SELECT FROM jobs WHERE id = 1 ORDER BY number LIMIT 1 FOR UPDATE SKIP LOCKED; COMMIT")
		require.Greater(t, measureScript(session, "SELECT add_job(0, 2)"), 2*outcomeDelay)
	})
}
