package clients

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// anomalyCases are the anomalies of Martin Kleppmann's Hermitage suite. Each line is a session number and a statement.
// Sessions begin with their first statement; those still open at the end commit in numerical order.
var anomalyCases = []struct {
	name, script string
	// isAllowedByReadCommitted is whether PostgreSQL shows the anomaly at that level.
	isAllowedByReadCommitted bool
}{
	{"G0 write cycle", `
		0 UPDATE stock SET quantity = 11 WHERE id = 1
		1 UPDATE stock SET quantity = 12 WHERE id = 1
		0 UPDATE stock SET quantity = 21 WHERE id = 2
		0 COMMIT
		1 UPDATE stock SET quantity = 22 WHERE id = 2`, false},
	{"G1a aborted read", `
		0 UPDATE stock SET quantity = 99 WHERE id = 1
		1 SELECT * FROM stock
		0 ROLLBACK
		1 SELECT * FROM stock`, false},
	{"G1b intermediate read", `
		0 UPDATE stock SET quantity = 99 WHERE id = 1
		1 SELECT * FROM stock
		0 UPDATE stock SET quantity = 11 WHERE id = 1
		0 COMMIT
		1 SELECT * FROM stock`, true},
	{"G1c circular information flow", `
		0 UPDATE stock SET quantity = 11 WHERE id = 1
		1 UPDATE stock SET quantity = 22 WHERE id = 2
		0 SELECT * FROM stock WHERE id = 2
		1 SELECT * FROM stock WHERE id = 1`, true},
	{"OTV observed transaction vanishes", `
		0 UPDATE stock SET quantity = 11 WHERE id = 1
		0 UPDATE stock SET quantity = 19 WHERE id = 2
		1 UPDATE stock SET quantity = 12 WHERE id = 1
		0 COMMIT
		2 SELECT * FROM stock WHERE id = 1
		1 UPDATE stock SET quantity = 18 WHERE id = 2
		2 SELECT * FROM stock WHERE id = 2
		1 COMMIT
		2 SELECT * FROM stock WHERE id = 2
		2 SELECT * FROM stock WHERE id = 1`, true},
	{"PMP with a read predicate", `
		0 SELECT * FROM stock WHERE quantity = 30
		1 INSERT INTO stock VALUES (3, 30)
		1 COMMIT
		0 SELECT * FROM stock WHERE quantity % 3 = 0`, true},
	{"PMP with a write predicate", `
		0 UPDATE stock SET quantity = quantity + 10
		1 DELETE FROM stock WHERE quantity = 20
		0 COMMIT
		1 SELECT * FROM stock WHERE quantity = 20`, true},
	{"P4 lost update", `
		0 SELECT * FROM stock WHERE id = 1
		1 SELECT * FROM stock WHERE id = 1
		0 UPDATE stock SET quantity = 11 WHERE id = 1
		1 UPDATE stock SET quantity = 11 WHERE id = 1`, true},
	{"G-single read skew", `
		0 SELECT * FROM stock WHERE id = 1
		1 SELECT * FROM stock WHERE id IN (1, 2)
		1 UPDATE stock SET quantity = 12 WHERE id = 1
		1 UPDATE stock SET quantity = 18 WHERE id = 2
		1 COMMIT
		0 SELECT * FROM stock WHERE id = 2`, true},
	{"G-single with a read predicate", `
		0 SELECT * FROM stock WHERE quantity % 5 = 0
		1 UPDATE stock SET quantity = 12 WHERE quantity = 10
		1 COMMIT
		0 SELECT * FROM stock WHERE quantity % 3 = 0`, true},
	{"G-single with a write predicate", `
		0 SELECT * FROM stock WHERE id = 1
		1 SELECT * FROM stock
		1 UPDATE stock SET quantity = 12 WHERE id = 1
		1 UPDATE stock SET quantity = 18 WHERE id = 2
		1 COMMIT
		0 DELETE FROM stock WHERE quantity = 20`, true},
	{"G2-item write skew", `
		0 SELECT * FROM stock WHERE id IN (1, 2)
		1 SELECT * FROM stock WHERE id IN (1, 2)
		0 UPDATE stock SET quantity = 11 WHERE id = 1
		1 UPDATE stock SET quantity = 21 WHERE id = 2`, true},
	{"G2 write skew on a predicate", `
		0 SELECT * FROM stock WHERE quantity % 3 = 0
		1 SELECT * FROM stock WHERE quantity % 3 = 0
		0 INSERT INTO stock VALUES (3, 30)
		1 INSERT INTO stock VALUES (4, 42)`, true},
	{"G2 with a read-only transaction", `
		0 SELECT * FROM stock
		1 UPDATE stock SET quantity = quantity + 5 WHERE id = 2
		1 COMMIT
		2 SELECT * FROM stock
		2 COMMIT
		0 UPDATE stock SET quantity = 0 WHERE id = 1`, true},
}

func parseAnomalyCase(script string) schedule {
	s := schedule{setup: []string{"CREATE TABLE stock (id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 10), (2, 20)"}}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		line = strings.TrimSpace(line)
		session := int(line[0] - '0')
		if !slices.ContainsFunc(s.steps, func(earlier step) bool { return earlier.session == session }) {
			s.steps = append(s.steps, step{session: session, sql: "BEGIN ISOLATION LEVEL READ COMMITTED"})
		}
		s.steps = append(s.steps, step{session: session, sql: line[2:]})
	}
	return s
}

func TestHermitage(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, anomaly := range anomalyCases {
		t.Run(anomaly.name, func(t *testing.T) {
			schema, s := c.createSchema(t), parseAnomalyCase(anomaly.script)
			runner := newScheduleRunner(t, schema.dsn, schema.name)
			require.NoError(t, runner.reset(s))
			schema.splitTable(t, "stock", 2, 4)
			h := runner.runConcurrently(s.steps)
			require.Contains(t, h.String(), "=> COMMIT")
			require.True(t, runner.isSerializable(s, h), "no serial order gives:\n%s", h)
		})
	}
}

// TestCheckerDetectsAnomalies shows that TestHermitage can fail.
func TestCheckerDetectsAnomalies(t *testing.T) {
	dsn := createPostgresDatabase(t)
	for _, anomaly := range anomalyCases {
		t.Run(anomaly.name, func(t *testing.T) {
			s, runner := parseAnomalyCase(anomaly.script), newScheduleRunner(t, dsn, "public")
			require.NoError(t, runner.reset(s))
			h := runner.runConcurrently(s.steps)
			require.Equal(t, !anomaly.isAllowedByReadCommitted, runner.isSerializable(s, h), "%s", h)
		})
	}
}
