package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/history/backup"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// getChurnScript returns a script that uses more than a block of OIDs and of index IDs, and drops enough indexes to merge their entries.
func getChurnScript(table string, value int) string {
	return fmt.Sprintf(`DO $$ BEGIN FOR i IN 1..70 LOOP CREATE TABLE scratch (id int); DROP TABLE scratch; END LOOP; END $$;
		CREATE TABLE %[1]s (id int PRIMARY KEY); INSERT INTO %[1]s VALUES (%[2]d)`, table, value)
}

func TestSchemaChangesOfTwoDatabasesRunConcurrently(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		first, second := s.openDatabasePair()
		sessions := []sqlSession{first, second}
		for index, session := range sessions {
			session.requireRows(fmt.Sprintf("BEGIN; SELECT count(*) FROM pg_class; CREATE TEMPORARY TABLE cart AS SELECT %d AS id", index))
		}
		for _, table := range []string{"seats", "orders"} {
			for index, session := range sessions {
				session.requireRows(getChurnScript(table, index))
			}
		}
		second.requireRows("COMMIT")
		first.requireRows("CREATE INDEX ON seats (id); COMMIT")
		for index, session := range sessions {
			require.Equal(t, fmt.Sprint([]int{3 * index}), session.requireRows("SELECT cart.id + seats.id + orders.id FROM cart, seats, orders"))
			require.Equal(t, "[t]", session.requireRows("SELECT 'seats'::regclass::oid < 'orders'::regclass::oid"))
		}
	})
}

func TestRolledBackSchemaChangeWastesNoBlockOfOIDs(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession()
		session.conn = s.openSession("CREATE DATABASE other").connectToDatabase("other")
		const create = "BEGIN; CREATE TABLE seats (id int); SELECT 'seats'::regclass::oid"
		oid := session.requireRows(create)
		require.Equal(t, oid, session.requireRows("ROLLBACK; "+create))
	})
}

func TestChangeOfRoleExcludesSchemaChangesOfAllDatabases(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		first, second := s.openDatabasePair()
		first.requireRows("CREATE ROLE clerk; CREATE ROLE guest; RESET lock_timeout")
		second.requireRows("RESET lock_timeout; BEGIN; GRANT USAGE ON SEQUENCE numbers TO clerk")
		drop := first.startScript("DROP ROLE clerk")
		drop.requireBlocked(t)
		second.requireRows("COMMIT")
		require.Equal(t, "2BP01", getSQLState(drop.wait(t)))

		first.requireRows("BEGIN; CREATE TABLE seats (id int); DROP ROLE guest")
		grant := second.startScript("GRANT USAGE ON SEQUENCE numbers TO guest")
		grant.requireBlocked(t)
		first.requireRows("COMMIT")
		require.Equal(t, "42704", getSQLState(grant.wait(t)))
	})
}

func TestDefaultPrivilegesOfTwoDatabasesBothLast(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const alter = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk"
		first, second := s.openDatabasePair()
		first.requireRows("CREATE ROLE clerk; COMMIT; BEGIN; CREATE TABLE shows (id int)")
		second.requireRows("RESET lock_timeout; BEGIN; CREATE TABLE shows (id int)")
		first.requireRows(alter)
		waiter := second.startScript(alter + "; COMMIT")
		waiter.requireBlocked(t)
		first.requireRows("COMMIT")
		require.NoError(t, waiter.wait(t))
		for _, session := range []sqlSession{first, second} {
			require.Equal(t, "[t]", session.requireRows("CREATE TABLE seats (id int); SELECT has_table_privilege('clerk', 'seats', 'SELECT')"))
		}
	})
}

func TestRestoredDatabasesGetDistinctIDs(t *testing.T) {
	var objects map[string][]byte
	Run(t, Options{Seed: 1, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE DATABASE other")
		client.mustRunScript("CREATE TABLE seats AS SELECT 1 AS id")
		runInDatabase(t, client, "other", "CREATE TABLE seats AS SELECT 2 AS id")
		store := memstore.New(StoreOptions)
		_, err := newBackupClient(c, store).Create(t.Context())
		require.NoError(t, err)
		objects = objstoretest.ReadObjects(t, store)
	})
	runWithBackup(t, objects, func(t *testing.T, c *Cluster, restorer *backup.Client) {
		_, err := restorer.Restore(t.Context())
		require.NoError(t, err)
		client := startSQLClient(t, c)
		runInDatabase(t, client, "other", "CREATE TABLE orders AS SELECT 20 AS id")
		client.mustRunScript(getChurnScript("orders", 10))
		const query = "SELECT seats.id + orders.id FROM seats, orders"
		require.Equal(t, "11", runInDatabase(t, client, "spate", query))
		require.Equal(t, "22", runInDatabase(t, client, "other", query))
	})
}

// The cluster would discard the restored rows as those of dropped indexes.
func TestRestoreRefusesClusterWhoseDroppedDatabaseHadTable(t *testing.T) {
	runWithBackup(t, backUpScript(t, "CREATE TABLE seats AS SELECT 1 AS id"), func(t *testing.T, c *Cluster, restorer *backup.Client) {
		client := startSQLClient(t, c)
		client.mustRunScript("CREATE DATABASE other")
		runInDatabase(t, client, "other", "CREATE TABLE seats (id int)")
		client.mustRunScript("DROP DATABASE other")
		_, err := restorer.Restore(t.Context())
		require.ErrorContains(t, err, "it has or had tables")
	})
}

// runInDatabase returns the first value of the first statement of script, if it has one.
func runInDatabase(t *testing.T, client *sqlClient, database, script string) string {
	client.mustRunScript("SELECT") // It chooses client.proxy.
	conn, err := client.process.connectAs(t.Context(), client.proxy, "dbname="+database)
	require.NoError(t, err)
	results, err := conn.Exec(t.Context(), script).ReadAll()
	require.NoError(t, err)
	require.NoError(t, conn.Close(t.Context()))
	if len(results[0].Rows) == 0 {
		return ""
	}
	return string(results[0].Rows[0][0])
}

func TestAddColumnKeepsItsGateWhileOtherDatabaseClosesOne(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const use = "BEGIN; INSERT INTO seats VALUES (1) RETURNING *"
		open := func(database, script string) sqlSession {
			session := s.openSession()
			session.conn = session.connectToDatabase(database)
			session.requireRows(script)
			return session
		}
		s.openSession("CREATE DATABASE other")
		var migrators, holders []sqlSession
		for _, database := range []string{"spate", "other"} {
			migrators = append(migrators, open(database, "CREATE TABLE seats (id int); COMMIT; BEGIN; ALTER TABLE seats ADD note text"))
			holders = append(holders, open(database, use))
		}
		late := open("spate", "SELECT")
		firstCommit := migrators[0].startScript("COMMIT")
		time.Sleep(20 * time.Millisecond)
		secondCommit := migrators[1].startScript("COMMIT")
		time.Sleep(60 * time.Millisecond)
		lateUse := late.startScript(use)
		time.Sleep(120 * time.Millisecond)
		require.Empty(t, lateUse, "the statement must wait at the gate")
		holders[0].requireRows("COMMIT")
		require.NoError(t, firstCommit.wait(t))
		require.NoError(t, lateUse.wait(t))
		late.requireRows("COMMIT")
		holders[1].requireRows("COMMIT")
		require.NoError(t, secondCommit.wait(t))
	})
}

func TestChangesOfSchemasOfTwoDatabasesDoNotWait(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		first, second := s.openDatabasePair()
		sessions := []sqlSession{first, second}
		first.requireRows("CREATE ROLE owner0; CREATE ROLE owner1")
		for index, session := range sessions {
			session.requireRows(fmt.Sprintf(`BEGIN; CREATE SCHEMA sales; GRANT USAGE ON SCHEMA sales TO owner0; DROP SCHEMA sales;
				ALTER DEFAULT PRIVILEGES FOR ROLE owner%d GRANT SELECT ON TABLES TO PUBLIC`, index))
		}
		for _, session := range sessions {
			session.requireRows("COMMIT")
		}
	})
}

func TestMigrationsOfTwoDatabasesCreateRolesWithoutDeadlock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const grant = `CREATE ROLE %[1]s_reader; GRANT %[1]s_reader TO clerk; COMMENT ON DATABASE %[1]s IS 'migrated';
			REVOKE ALL ON DATABASE %[1]s FROM PUBLIC; GRANT CONNECT ON DATABASE %[1]s TO %[1]s_reader`
		first, second := s.openDatabasePair()
		first.requireRows("CREATE ROLE clerk; COMMIT; BEGIN; CREATE TABLE shows (id int)")
		second.requireRows("RESET lock_timeout; BEGIN; CREATE TABLE shows (id int)")
		first.requireRows(fmt.Sprintf(grant, "spate"))
		waiter := second.startScript(fmt.Sprintf(grant, "other") + "; COMMIT")
		waiter.requireBlocked(t)
		first.requireRows("COMMIT")
		require.NoError(t, waiter.wait(t))
		require.Equal(t, "[2]", first.requireRows("SELECT count(*) FROM pg_auth_members WHERE member = 'clerk'::regrole"))

		second.requireRows("BEGIN; CREATE TABLE seats (id int)")
		first.requireSQLState("55P03", "REVOKE CREATE ON DATABASE other FROM clerk")
		second.requireRows("ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO PUBLIC")
		first.requireSQLState("55P03", "CREATE ROLE agent ROLE clerk")
	})
}

func TestRoleOfOtherMigrationConflictsOnlyWithReadsThatItChanges(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		first, second := s.openDatabasePair()
		for index, test := range []struct{ read, expectedState string }{
			{"SELECT count(*) FROM pg_class", ""}, {"SELECT count(*) FROM pg_roles", "40001"},
			{"SAVEPOINT s; CREATE TABLE undone (); SELECT count(*) FROM pg_class, pg_roles; ROLLBACK TO s", "40001"},
		} {
			first.requireRows("BEGIN")
			first.requireRows(fmt.Sprintf("CREATE TABLE seats%d (); %s; DROP TABLE seats%[1]d", index, test.read))
			second.requireRows(fmt.Sprintf("BEGIN; CREATE TABLE seats%d (); CREATE ROLE clerk%[1]d; COMMIT", index))
			first.requireSQLState(test.expectedState, "COMMIT")
		}
	})
}

func TestMigrationsCreateRolesAfterStatementThatChangedNothing(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		first, second := s.openDatabasePair()
		for index, statement := range []string{"DROP TABLE IF EXISTS missing", "SAVEPOINT s; CREATE TABLE undone (); ROLLBACK TO s"} {
			first.requireRows("BEGIN; " + statement)
			second.requireRows("BEGIN; " + statement)
			first.requireRows(fmt.Sprintf("CREATE ROLE clerk%d; COMMIT", index))
			second.requireRows(fmt.Sprintf("CREATE ROLE guest%d; COMMIT", index))
		}
		require.Equal(t, "[4]", first.requireRows("SELECT count(*) FROM pg_roles WHERE rolname ~ '^(clerk|guest)'"))
	})
}

// See journal/bugs/sequences/setval-waits-for-other-database.md.
func TestKnownBugRoleChangeWaitsForSchemaChangeOfOtherDatabase(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		first, second := s.openDatabasePair()
		first.requireRows("CREATE ROLE clerk; CREATE ROLE guest; COMMIT; BEGIN; CREATE TABLE seats (id int)")
		second.requireSQLState("55P03", "ALTER ROLE clerk LOGIN")
		first.requireRows("RESET lock_timeout")
		second.requireRows("RESET lock_timeout; BEGIN; CREATE TABLE seats (id int)")
		waiter := first.startScript("ALTER ROLE clerk LOGIN")
		waiter.requireBlocked(t)
		second.requireSQLState("40001", "ALTER ROLE guest LOGIN")
		second.requireRows("ROLLBACK")
		require.NoError(t, waiter.wait(t))
	})
}

// See journal/bugs/locks/role-changes-after-schema-changes-deadlock.md.
func TestKnownBugRoleGrantDeadlocksWithDefaultPrivilegesOfOtherDatabase(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		first, second := s.openDatabasePair()
		first.requireRows("CREATE ROLE clerk; CREATE ROLE reader; CREATE ROLE writer; RESET lock_timeout")
		first.requireRows("BEGIN; CREATE TABLE seats ()")
		second.requireRows("RESET lock_timeout; BEGIN; ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO PUBLIC")
		waiter := first.startScript("GRANT reader TO clerk")
		waiter.requireBlocked(t)
		second.requireSQLState("40001", "GRANT writer TO clerk")
		second.requireRows("ROLLBACK")
		require.NoError(t, waiter.wait(t))
	})
}
