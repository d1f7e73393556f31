package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/txn"
)

const (
	idleHistoryBytes   = 2 << 20
	createLoadedTables = "CREATE TABLE staging (id serial PRIMARY KEY, body text); CREATE TABLE documents (id serial PRIMARY KEY, body text)"
	// insertDocuments takes a table and a number of rows of 50 kB.
	insertDocuments = "INSERT INTO %s (body) SELECT repeat('x', 50000) FROM generate_series(1, %d)"
)

func limitIdleHistory(config *txn.Config) { config.MaxIdleHistoryBytes = idleHistoryBytes }

// openIdleTransaction returns a session whose transaction has read no table of createLoadedTables.
func (s *sqlScenario) openIdleTransaction() sqlSession {
	s.openSession(createLoadedTables)
	return s.openSession("BEGIN", "SELECT total FROM counters")
}

func TestIdleTransactionRetainsBoundedStorageOfDroppedTables(t *testing.T) {
	markParallel(t)
	for name, rowCount := range map[string]int{"flushed": 20, "ingested": 200} {
		t.Run(name, func(t *testing.T) {
			runSQLScenarioWithEngineConfig(t, limitIdleHistory, func(t *testing.T, s *sqlScenario) {
				idle, writer := s.openIdleTransaction(), s.openSession()
				for range 600 / rowCount { // 30 MB
					writer.requireRows(fmt.Sprintf(insertDocuments, "staging", rowCount))
					writer.requireRows("TRUNCATE staging")
					time.Sleep(time.Duration(rowCount/20) * time.Second)
				}
				WaitUntil(t, "the dropped tables are collected", func() bool {
					writer.requireRows("UPDATE counters SET total = total + 1")
					time.Sleep(time.Second)
					return s.Store.GetStats().ByteCount < 3*idleHistoryBytes
				})
				idle.requireSQLState("40001", "INSERT INTO documents (body) SELECT max(body) FROM staging; COMMIT")
			})
		})
	}
}

func TestIdleTransactionKeepsSnapshotBesideLoadAndDropsOfSmallTables(t *testing.T) {
	runSQLScenarioWithEngineConfig(t, limitIdleHistory, func(t *testing.T, s *sqlScenario) {
		idle, writer := s.openIdleTransaction(), s.openSession()
		for range 30 {
			writer.requireRows(fmt.Sprintf(insertDocuments, "documents", 20))
			writer.requireRows("INSERT INTO staging (body) VALUES ('small'); UPDATE counters SET total = total + 1")
			writer.requireRows("TRUNCATE staging")
			time.Sleep(time.Second)
		}
		require.Equal(t, "[0]", idle.requireRows("SELECT sum(total) FROM counters"))
	})
}
