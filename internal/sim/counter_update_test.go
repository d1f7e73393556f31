package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/sql/table"
	"spate/internal/txn"
)

// overlapUpdates runs first in a transaction on two nodes, and second while the other node's vote is not durable. Both change row 0.
// The clock of the other node advances by clockLead before it votes.
func (s *sqlScenario) overlapUpdates(first, second string, clockLead time.Duration) {
	earlier, later := s.openSession("BEGIN; "+first+"; UPDATE counters SET total = total + 1 WHERE id = 1"), s.openSession()
	s.nodes[1].Engine.Clock.Observe(s.nodes[1].Engine.Clock.Now() + uint64(clockLead))
	vote := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
	earlierCall := earlier.startScript("COMMIT")
	vote.waitForHit(nil)
	laterCall := later.startScript(second)
	time.Sleep(100 * time.Millisecond)
	vote.release()
	require.NoError(s.t, earlierCall.wait(s.t))
	require.NoError(s.t, laterCall.wait(s.t))
}

func TestIncrementAfterOverlappingAssignmentsSurvivesFlushCompactionAndRecovery(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		session := s.openSession("ALTER TABLE counters ADD available int", "UPDATE counters SET available = 0")
		const restock = "UPDATE counters SET total = total + 1, available = %d WHERE id = 0"
		s.overlapUpdates(fmt.Sprintf(restock, 7), fmt.Sprintf(restock, 1), 0)
		session.mustRunScript("UPDATE counters SET available = available - 1 WHERE id = 0 AND available >= 1")
		s.requireStableResult(s.client, "2|0\n", "SELECT total, available FROM counters WHERE id = 0")
	})
}

func TestCounterUpdateKeepsOtherArrayElements(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.client.mustRunScript(`CREATE TABLE seat_rows (id int PRIMARY KEY, code int UNIQUE, sold int, buyers text[]);
			INSERT INTO seat_rows VALUES (1, 1, 0, '{a,b,c,d,e}')`)
		s.client.mustRunScript("UPDATE seat_rows SET sold = sold + 1, buyers[1] = 'v', buyers[2] = 'w' WHERE id = 1")
		s.client.mustRunScript("UPDATE seat_rows SET sold = sold + 1, buyers[3] = name FROM (VALUES (1, 'x')) b (row_id, name) WHERE id = row_id")
		s.client.mustRunScript("INSERT INTO seat_rows AS r VALUES (2, 1) ON CONFLICT (code) DO UPDATE SET sold = r.sold + 1, buyers[4] = 'y'")
		require.Equal(t, "3|{v,w,x,y,e}\n", queryText(s.client, "SELECT sold, buyers FROM seat_rows"))
	})
}

// The clock of the second participant decides the commit timestamp of the first update, but not the order of its notification.
func TestLastNotificationOfCounterUpdatesHasTheStoredValue(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("ALTER TABLE counters ADD buyer text")
		listener := startListener(t, s.Cluster, s.proxy, "LISTEN sales")
		const sale = "UPDATE counters SET total = total + 1, buyer = '%s' WHERE id = 0; NOTIFY sales, '%[1]s'"
		s.overlapUpdates(fmt.Sprintf(sale, "first"), fmt.Sprintf(sale, "second"), 200*time.Millisecond)
		listener.requirePayloads(t, "first", "second")
		require.Equal(t, "second\n", queryText(session.sqlClient, "SELECT buyer FROM counters WHERE id = 0"))
	})
}

func TestManyCounterUpdatesOfOneTransactionTakeBoundedLogRecord(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const maxRecordBytes = 4 << 20
		s.client.mustRunScript("CREATE TABLE pages (path text PRIMARY KEY, views int)")
		s.client.mustRunScript("INSERT INTO pages SELECT lpad(n::text, 2000, 'p'), 0 FROM generate_series(1, 3000) n")
		oversized := s.recordRequests(matchRecords(nil, memstore.BeforeEffect, func(record *nodestate.Record) bool { return len(record.Writes) > maxRecordBytes }))
		s.client.mustRunScript(`DO $$ DECLARE key text; BEGIN
			FOR n IN 1..3000 LOOP key := lpad(n::text, 2000, 'p'); UPDATE pages SET views = views + 1 WHERE path = key; END LOOP; END $$`)
		require.Zero(t, len(oversized.listHits()), "slots with a record above maxRecordBytes")
		s.KillNodes()
		require.Equal(t, "3000|3000\n", queryText(s.client, "SELECT count(*), sum(views) FROM pages WHERE views = 1"))
	})
}

func TestCounterUpdateLeavesLargestRowValid(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const otherBytes = 7 // of the tags, the version and the length of the body
		session := s.openSession("CREATE TABLE documents (id int PRIMARY KEY, version bigint, body text, note text)")
		session.requireSQLState("54000", fmt.Sprintf("INSERT INTO documents VALUES (1, 0, repeat('b', %d))", table.MaxRowSize-otherBytes+1))
		session.mustRunScript(fmt.Sprintf("INSERT INTO documents VALUES (1, 0, repeat('b', %d))", table.MaxRowSize-otherBytes))
		session.requireSQLState("54000", "UPDATE documents SET version = version + 1, note = 'n' WHERE id = 1")
		session.mustRunScript("UPDATE documents SET version = version + 1000000000 WHERE id = 1")
		session.mustRunScript("INSERT INTO documents SELECT 2, version, body FROM documents")
		require.Equal(t, "2\n", queryText(s.client, "SELECT count(*) FROM documents WHERE version = 1000000000 AND note IS NULL"))
	})
}

func TestCounterUpdateWaitsForOverdueFlush(t *testing.T) {
	runSQLScenarioWithEngineConfig(t, func(config *txn.Config) { config.MaxUnflushedBytes = 1 }, func(t *testing.T, s *sqlScenario) {
		session := s.openSession()
		files := s.holdRequests(matchObjects(s.nodes[0].Process, objstore.OpPut, layout.File, memstore.BeforeEffect))
		session.mustRunScript("UPDATE counters SET total = total + 1 WHERE id = 0")
		update := session.startScript("UPDATE counters SET total = total + 1 WHERE id = 0")
		update.requireBlocked(t)
		files.release()
		require.NoError(t, update.wait(t))
	})
}
