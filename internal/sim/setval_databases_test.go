package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// openDatabasePair returns sessions of two databases, each with the sequence numbers. A lock wait of either fails after 1 s.
func (s *sqlScenario) openDatabasePair() (first, second sqlSession) {
	const setup = "CREATE SEQUENCE numbers; SET lock_timeout = '1s'"
	first = s.openSession("CREATE DATABASE other", setup)
	second = s.openSession()
	require.NoError(s.t, second.conn.Close(s.t.Context()))
	second.conn = second.connectToDatabase("other")
	second.requireRows(setup)
	return first, second
}

func TestSetvalDoesNotWaitForOtherDatabase(t *testing.T) {
	for name, test := range map[string]struct{ firstScript, secondScript string }{
		"setval in both":          {"SELECT setval('numbers', 10)", "SELECT setval('numbers', 20)"},
		"schema change in first":  {"CREATE TABLE seats (id serial); SELECT setval('numbers', 10)", "SELECT setval('numbers', 20)"},
		"schema change in second": {"SELECT setval('numbers', 10)", "SELECT setval('numbers', 20); CREATE TABLE seats (id serial)"},
		"shared change in second": {"SELECT setval('numbers', 10)", "CREATE ROLE clerk; ALTER SEQUENCE numbers RESTART 21"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				first, second := s.openDatabasePair()
				first.requireRows("BEGIN; " + test.firstScript)
				second.requireRows("BEGIN; " + test.secondScript)
				require.Equal(t, "[11]", first.requireRows("SELECT nextval('numbers')"))
				require.Equal(t, "[21]", second.requireRows("SELECT nextval('numbers')"))
				commit := second.startScript("COMMIT")
				first.requireRows("COMMIT")
				require.NoError(t, commit.wait(t))
				require.Equal(t, "[12]", first.requireRows("SELECT nextval('numbers')"))
				require.Equal(t, "[22]", second.requireRows("SELECT nextval('numbers')"))
			})
		})
	}
}

func TestSchemaChangeAfterSetvalSeesAllocationsOfOtherDatabase(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const create, count = "CREATE TABLE seats (id int); INSERT INTO seats VALUES (1)", "SELECT count(*) FROM seats"
		first, second := s.openDatabasePair()
		first.requireRows("BEGIN; SELECT setval('numbers', 10)")
		second.requireRows(create)
		first.requireRows(create + "; COMMIT")
		require.Equal(t, "[1]", first.requireRows(count))
		require.Equal(t, "[1]", second.requireRows(count))
		require.Equal(t, "[11]", first.requireRows("SELECT nextval('numbers')"))
	})
}

func TestSetvalExcludesSchemaChangesOfItsDatabase(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("CREATE SEQUENCE numbers", "BEGIN; SAVEPOINT s; SELECT setval('numbers', 5); ROLLBACK TO s")
		rename := s.openSession().startScript("ALTER SEQUENCE numbers RENAME TO serials")
		rename.requireBlocked(t)
		holder.requireRows("SELECT setval('numbers', 10); CREATE TABLE seats (id int); COMMIT")
		require.NoError(t, rename.wait(t))
		require.Equal(t, "[11]", holder.requireRows("SELECT nextval('serials')"))
	})
}
