package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireConflict runs write while a transaction that has run read is open, and requires 40001 from it exactly if isExpected.
func (s *sqlScenario) requireConflict(isExpected bool, read, write string) {
	s.t.Helper()
	reader, expectedState := s.openSession("BEGIN", "UPDATE counters SET total = total + 1 WHERE id = 0", read), ""
	if isExpected {
		expectedState = "40001"
	}
	s.openSession(write)
	reader.requireSQLState(expectedState, fmt.Sprintf("COMMIT -- %s; %s", read, write))
}

func TestColumnsBeyond62ConflictOnlyWithThemselves(t *testing.T) {
	var columns []string
	for number := 2; number <= 70; number++ {
		columns = append(columns, fmt.Sprintf("c%d int DEFAULT 0", number))
	}
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)", // takes the index IDs of the scenario's rows
			"CREATE TABLE wide (id int PRIMARY KEY, "+strings.Join(columns, ", ")+", UNIQUE (c2)); INSERT INTO wide VALUES (1, 1), (2, 2)")
		for _, read := range []string{
			"SELECT c64 FROM wide", "SELECT c64 FROM wide WHERE id = 1", "SELECT c64 FROM wide WHERE c2 = 1", "SELECT c65 FROM wide WHERE c64 >= 0",
			"SELECT c64 FROM counters JOIN wide USING (id)",
		} {
			for _, column := range []string{"c64", "c69"} {
				s.requireConflict(column == "c64", read, fmt.Sprintf("UPDATE wide SET %s = %[1]s + 1 WHERE id = 1", column))
				s.requireConflict(column == "c64", read, fmt.Sprintf("UPDATE wide SET %s = %[1]s * 2 WHERE id = 1", column))
			}
		}
		s.requireConflict(true, "SELECT c65, sum(c64) FROM wide GROUP BY c65", "UPDATE wide SET c64 = 0")
		s.requireConflict(true, "SELECT c64 FROM wide", "UPDATE wide SET c64 = NULL")
		s.requireConflict(true, "SELECT c64 FROM wide", "DELETE FROM wide WHERE id = 2")
	})
}

func TestAbandonedReductionConflictsOnColumnBeyond62(t *testing.T) {
	var columns []string
	for number := 2; number <= 70; number++ {
		columns = append(columns, fmt.Sprintf("c%d int", number))
	}
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)", // takes the index IDs of the scenario's rows
			"CREATE TABLE wide (id int PRIMARY KEY, "+strings.Join(columns, ", ")+")",
			"INSERT INTO wide (id, c64, c65) SELECT id, 1, id FROM generate_series(1, 300) id", "SELECT spate_split('wide', '280')")
		for _, aggregate := range []string{"sum", "max", "count"} {
			s.requireConflict(true, "SELECT c65, "+aggregate+"(c64) FROM wide GROUP BY c65", "UPDATE wide SET c64 = c64 * 2 WHERE id = 300")
		}
	})
}

func TestScanConflictsOnlyWithRowsWithinItsComparison(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("CREATE TABLE items (price numeric, cost numeric(10, 2), weight float8)", "ALTER TABLE items ADD quantity int DEFAULT 200")
		for _, column := range []string{"price", "cost", "weight", "quantity"} {
			read := "SELECT FROM items WHERE " + column + " > 100"
			for value, isExpected := range map[string]bool{"NULL": false, "-200": false, "99": false, "100": false, "1000": true} {
				s.requireConflict(isExpected, read, fmt.Sprintf("INSERT INTO items (%s) VALUES (%s)", column, value))
			}
			s.requireConflict(true, read, "DELETE FROM items WHERE "+column+" = 1000")
		}
	})
}

func TestScanWithListOrTextComparisonConflictsOnlyWithMatchingRows(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("CREATE EXTENSION citext", "CREATE TABLE items (quantity int, duration interval, code char(2), name citext)")
		for _, condition := range []string{"quantity IN (1, 2)", "duration > '1 day'", "code = 'a'", "name = 'a'", "name IN ('a', 'b')"} {
			s.requireConflict(false, "SELECT FROM items WHERE "+condition, "INSERT INTO items VALUES (9, '1 hour', 'zz', 'z')")
			s.requireConflict(true, "SELECT FROM items WHERE "+condition, "INSERT INTO items VALUES (2, '25 hours', 'a ', 'A')")
			s.requireConflict(true, "SELECT FROM items WHERE "+condition, "UPDATE items SET (quantity, duration, code, name) = (9, '0', 'z', 'z')")
		}
	})
}

func TestScanWithLongListOrListOnKeyConflictsOnlyWithMatchingRows(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("CREATE TABLE items (id serial, part int, quantity int, PRIMARY KEY (id, part))")
		longList := "7"
		for value := 1010; value > 10; value-- {
			longList += fmt.Sprint(", ", value)
		}
		for _, condition := range []string{"part IN (7, NULL, 1)", "part IN (" + longList + ")", "quantity IN (" + longList + ")"} {
			s.requireConflict(false, "SELECT FROM items WHERE "+condition, "INSERT INTO items VALUES (DEFAULT, 9, 9)")
			s.requireConflict(true, "SELECT FROM items WHERE "+condition, "INSERT INTO items VALUES (DEFAULT, 7, 7)")
			s.requireConflict(true, "SELECT FROM items WHERE "+condition, "DELETE FROM items WHERE part = 7")
		}
	})
}

func TestUnusedColumnsCauseNoConflict(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		const merge = "MERGE INTO counters USING (VALUES (1)) source (id) ON source.id = counters.id WHEN MATCHED AND counters.%s < 0 THEN "
		const with = "WITH selected AS MATERIALIZED (SELECT * FROM counters WHERE id = 1) "
		for _, read := range []string{
			merge + "DELETE", merge + "UPDATE SET total = 0",
			"SELECT %s FROM (SELECT * FROM counters WHERE id = 1 UNION ALL SELECT 7, 7) combined",
			with + "SELECT %s FROM selected", with + "SELECT (SELECT max(%s) FROM selected), id FROM selected",
		} {
			for column, isConflictExpected := range map[string]bool{"id": false, "total": true} {
				s.requireConflict(isConflictExpected, fmt.Sprintf(read, column), "UPDATE counters SET total = total + 1 WHERE id = 1")
			}
		}
	})
}

func TestMergeKeepsConcurrentChangeOfUnusedColumn(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession("ALTER TABLE counters ADD note text", "CREATE INDEX ON counters (total, note)")
		writer := s.openSession("BEGIN", "UPDATE counters SET total = 5 WHERE id = 1")
		merger := s.openSession("BEGIN")
		merge := merger.startScript("MERGE INTO counters USING (VALUES (1)) source (id) ON source.id = counters.id WHEN MATCHED THEN UPDATE SET note = 'merged'")
		merge.requireBlocked(t)
		writer.requireRows("COMMIT")
		require.NoError(t, merge.wait(t))
		require.Equal(t, "[1 5 merged]", merger.requireRows("COMMIT; SELECT * FROM counters WHERE total = 5"))
	})
}

func TestParentDeletionThroughIndexOnRoutineIgnoresOtherChildren(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)", // takes the index IDs of the scenario's rows
			"CREATE FUNCTION normalize_code(text) RETURNS text IMMUTABLE RETURN lower($1)", "CREATE TABLE shows (id int PRIMARY KEY)",
			"CREATE TABLE tickets (id int PRIMARY KEY, show int REFERENCES shows ON DELETE CASCADE, code text)",
			"CREATE UNIQUE INDEX ON tickets (show, normalize_code(code))", "INSERT INTO shows VALUES (1), (2)", "INSERT INTO tickets VALUES (1, 1, 'A')")
		s.requireConflict(false, "DELETE FROM shows WHERE id = 1", "INSERT INTO tickets VALUES (2, 2, 'B')")
	})
}

func TestMergeThatOnlyInsertsConflictsOnlyOnColumnsThatItUses(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		const merge = "MERGE INTO counters USING (VALUES (1)) source (id) ON source.id = counters.id "
		const insert, update = "WHEN NOT MATCHED THEN INSERT VALUES (source.id, 0)", "UPDATE counters SET total = total + 1 WHERE id = 1"
		s.requireConflict(false, merge+insert, update)
		s.requireConflict(true, merge+"AND total >= 0 "+insert, update)
		s.requireConflict(true, merge+insert, "DELETE FROM counters WHERE id = 1")
	})
}
