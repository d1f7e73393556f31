package sql_test

import "testing"

func TestVolatileOperandOfInListRunsForEachColumn(t *testing.T) {
	for list, nextValue := range map[string]string{"-1, -2": "2", "a, b": "3", "a, -1, b": "4", "-1, a, -2, b": "4", "a, 2, b": "3"} {
		assertKnownDifference(t, nextValue, nextValue, "CREATE SEQUENCE numbers", "CREATE TABLE seats AS SELECT -1 AS a, -2 AS b",
			"SELECT nextval('numbers') IN ("+list+") FROM seats", "SELECT nextval('numbers')")
	}
}
