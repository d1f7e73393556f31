package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// reserveAccountIndex takes the index ID under which the scenario has stored rows of its own in the group of counters.
const reserveAccountIndex = "CREATE TABLE unused (unused_id int PRIMARY KEY)"

func TestOnlineIndexBuildOverlapsItsCommitsAndLosesNoRow(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		// The rows take 30 transactions, on all nodes.
		const rowCount = 60_000
		user := s.openSession(reserveAccountIndex, "CREATE TABLE seats (id int REFERENCES counters, number int, price int, PRIMARY KEY (id, number))",
			fmt.Sprintf("INSERT INTO seats SELECT n %% 3, n, n FROM generate_series(1, %d) n", rowCount))
		start := time.Now()
		user.requireRows("CREATE INDEX CONCURRENTLY by_number ON seats (number)")
		require.Less(t, time.Since(start), 950*time.Millisecond, "it takes 0.6 s, and 1.3 s with serial commits")

		locker := s.openSession("BEGIN", "SELECT FROM seats WHERE id = 1 AND number BETWEEN 100 AND 110 FOR UPDATE")
		build := startCall(func() error {
			_, err := s.client.query("CREATE UNIQUE INDEX CONCURRENTLY by_price ON seats (price)")
			return err
		})
		time.Sleep(2 * time.Second)
		build.requireBlocked(t)
		locker.requireRows("ROLLBACK")
		require.NoError(t, build.wait(t))
		require.Equal(t, "[0]", user.requireRows(fmt.Sprintf(`WITH inserted AS (INSERT INTO seats SELECT 0, -n, n FROM generate_series(1, %d) n
			ON CONFLICT DO NOTHING RETURNING 1) SELECT count(*) FROM inserted`, rowCount)))

		user.requireSQLState("23505", "CREATE UNIQUE INDEX CONCURRENTLY by_remainder ON seats ((number % 59990))")
	})
}

func TestBufferedInsertsOnColdNodeShareOneStorageRound(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession(reserveAccountIndex)
		statements := "UPDATE counters SET total = total + 1 WHERE id = 0;"
		for table := range 6 {
			user.requireRows(fmt.Sprintf("CREATE TABLE items_%d (id int REFERENCES counters, name text, PRIMARY KEY (id, name))", table))
			user.requireRows(fmt.Sprintf("INSERT INTO items_%d SELECT 1, md5(n::text) FROM generate_series(1, 3000) n", table))
			statements += fmt.Sprintf("INSERT INTO items_%d VALUES (1, md5(name));", table)
		}
		user.requireRows("CREATE FUNCTION add_items(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN " + statements + " END $$")
		time.Sleep(10 * time.Second)
		user.requireRows("SELECT add_items('warm')")
		countRounds := slowDownFileReads(s)
		s.nodes[1].Engine.Files.SetCacheCapacity(0)
		require.Equal(t, 2, countRounds(user, "SELECT add_items('cold')"), "one for the tails and one for the pages")
	})
}

func TestRowsThatUsuallyMissTogetherShareOneStorageRound(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession(reserveAccountIndex,
			"CREATE TABLE sections (section_id int PRIMARY KEY, name text); CREATE TABLE seats (section_id int REFERENCES sections, name text, PRIMARY KEY (section_id, name))",
			"INSERT INTO sections SELECT n, md5(n::text) FROM generate_series(1, 5000) n; INSERT INTO seats SELECT section_id, name FROM sections",
			`CREATE FUNCTION find_seat(id int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE section_name text; BEGIN
				SELECT name INTO section_name FROM sections WHERE section_id = id;
				RETURN (SELECT name FROM seats WHERE section_id = id AND name = section_name);
			END $$`)
		time.Sleep(10 * time.Second)
		for _, node := range s.nodes {
			node.Engine.Files.SetCacheCapacity(0)
			node.Engine.Files.SetCacheCapacity(70_000)
		}
		countRounds := slowDownFileReads(s)
		const callCount = 100
		roundCount := 0
		for index := range callCount {
			roundCount += countRounds(user, fmt.Sprintf("SELECT find_seat(%d)", 1+index*701%5000))
		}
		require.Less(t, roundCount, callCount*5/3, "two for each call without related reads")
	})
}

// slowDownFileReads makes a read of a sorted file take much longer than the rest of a statement. Its result runs a script, and counts the serial reads.
func slowDownFileReads(s *sqlScenario) (countRounds func(sqlSession, string) int) {
	const readDuration = 400 * time.Millisecond
	isFileRead := matchObjects(nil, objstore.OpGetRange, layout.File, memstore.AfterEffect)
	s.AddStoreHook(func(p *Process, request memstore.Request) error {
		if isFileRead(p, request) {
			time.Sleep(readDuration)
		}
		return nil
	})
	return func(user sqlSession, script string) int {
		start := time.Now()
		user.requireRows(script)
		return int(time.Since(start) / readDuration)
	}
}
