package sim

import (
	"fmt"
	"testing"
)

func TestRollbackToSavepointKeepsEarlierPendingChecks(t *testing.T) {
	const insert = "INSERT INTO bookings VALUES (1)"
	const caught = "DO 'BEGIN %s; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END'"
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE TABLE venues (id int PRIMARY KEY); INSERT INTO venues VALUES (1)",
			"CREATE TABLE bookings (venue_id int REFERENCES venues INITIALLY DEFERRED)")
		for _, test := range []struct {
			statements    []string
			expectedState string
		}{
			{[]string{insert, "SAVEPOINT nested"}, "55006"},
			{[]string{insert + "; SAVEPOINT nested; " + insert}, "55006"},
			{[]string{"SAVEPOINT released", insert, "RELEASE released", "SAVEPOINT nested", "SET CONSTRAINTS ALL IMMEDIATE"}, "55006"},
			{[]string{"SAVEPOINT nested", "SAVEPOINT released", insert, "RELEASE released"}, ""},
			{[]string{insert, "SET CONSTRAINTS ALL IMMEDIATE", "SAVEPOINT nested"}, ""},
			{[]string{insert, fmt.Sprintf(caught, insert), "SAVEPOINT nested"}, "55006"},
			{[]string{insert, fmt.Sprintf(caught, "SET CONSTRAINTS ALL IMMEDIATE"), "SAVEPOINT nested"}, "55006"},
			{[]string{fmt.Sprintf(caught, insert), "SAVEPOINT nested"}, ""},
			{[]string{fmt.Sprintf(caught, insert+"; SET CONSTRAINTS ALL IMMEDIATE"), "SAVEPOINT nested"}, ""},
		} {
			session.requireRows("BEGIN")
			for _, statement := range test.statements {
				session.requireRows(statement)
			}
			session.requireRows("ROLLBACK TO nested")
			session.requireSQLState(test.expectedState, "ALTER TABLE bookings ALTER venue_id TYPE bigint")
			session.requireRows("ROLLBACK")
		}
	})
}
