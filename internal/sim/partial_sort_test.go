package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const createUnits = `CREATE TABLE units (id int PRIMARY KEY, priority int, label text, due int NOT NULL);
	CREATE INDEX ON units (due);
	INSERT INTO units SELECT g, nullif(g * 7 % 13, 0) - 5, nullif(left(md5(g::text), 1), 'a'), g FROM generate_series(1, 2000) g;
	COMMIT; SELECT spate_split('units', '700'); ANALYZE units`

func TestOwnersSelectFirstRowsOfClaim(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession(createUnits, "BEGIN", "SELECT FROM units WHERE id % 10 = 0 FOR UPDATE")
		claimer := s.openSession()
		for _, order := range []string{"priority, id", "priority DESC, id DESC", "priority NULLS FIRST, label DESC NULLS LAST, id", "label, due DESC"} {
			claim := "SELECT id FROM units WHERE due > 0 ORDER BY " + order + " LIMIT 200 OFFSET 3 FOR UPDATE SKIP LOCKED"
			expected := claimer.requireRows("SELECT id FROM units WHERE id % 10 > 0 ORDER BY " + order + " LIMIT 200 OFFSET 3")
			require.Equal(t, expected, claimer.requireRows(claim), order)
			require.Contains(t, claimer.requireRows("EXPLAIN "+claim), "first rows at owner")
		}
	})
}

func TestClaimScansAgainAfterLosingItsFirstRows(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		claimer := s.openSession(createUnits, "UPDATE units SET priority = 1 WHERE id > 1", "UPDATE units SET priority = 0 WHERE id = 1", "BEGIN",
			"DECLARE free CURSOR FOR SELECT id FROM units ORDER BY priority LIMIT 9 FOR UPDATE SKIP LOCKED")
		require.Equal(t, "[1][2]", claimer.requireRows("FETCH 2 FROM free"))
		s.openSession("BEGIN", "SELECT FROM units WHERE id BETWEEN 4 AND 1998 FOR UPDATE")
		require.Equal(t, "[3][1999][2000]", claimer.requireRows("FETCH ALL FROM free"))
	})
}

func TestRandomOrderFromSamplesIsUniformAndComplete(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession(createUnits)
		for _, locking := range []string{"", "FOR UPDATE SKIP LOCKED"} {
			query := "SELECT id FROM units WHERE id <= %s ORDER BY random() LIMIT 5 " + locking
			require.Contains(t, session.requireRows("EXPLAIN "+fmt.Sprintf(query, "400")), "random sample at owner")
			// Each quarter of the rows expects 500 draws, with a standard deviation of 20.
			require.Equal(t, "[t][t][t][t]", session.requireRows("SELECT count(*) BETWEEN 350 AND 650 FROM generate_series(1, 400) g, LATERAL ("+
				fmt.Sprintf(query, "400 + g * 0")+") drawn GROUP BY (id - 1) / 100"))
			// After a large input, a small one needs several samples.
			require.Equal(t, "[t]", session.requireRows("SELECT count(*) = 180 AND count(DISTINCT (g, id)) = 180 FROM generate_series(1, 40) g, LATERAL ("+
				fmt.Sprintf(query, "4 + g % 2 * 2000")+") drawn"))
		}
		require.NotContains(t, session.requireRows("EXPLAIN SELECT random() r FROM units ORDER BY r LIMIT 1"), "sample")
	})
}

func TestRangeWithOneBoundIgnoresRowsThatItRejects(t *testing.T) {
	for priority, expectedState := range map[int]string{0: "", 1: "40001"} {
		t.Run(fmt.Sprint(priority), func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				reader := s.openSession(createUnits, "BEGIN", "SELECT count(*) FROM units WHERE due < 500 AND priority > 0")
				s.openSession(fmt.Sprintf("INSERT INTO units VALUES (0, %d, '', 7)", priority))
				reader.requireSQLState(expectedState, "INSERT INTO counters VALUES (7, 0); COMMIT")
			})
		})
	}
}
