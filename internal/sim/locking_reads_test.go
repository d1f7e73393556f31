package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	readStock   = "SELECT total FROM counters WHERE id = 0"
	changeStock = "UPDATE counters SET total = total * 2 + 1 WHERE id = 0"
	placeOrder  = "UPDATE counters SET total = total + 1 WHERE id = 1"
)

// isStockReadLocked runs changeStock while a transaction has run read, and reports whether it has waited for that transaction's commit.
func (s *sqlScenario) isStockReadLocked(reader sqlSession, read, write string) bool {
	reader.requireRows("BEGIN")
	reader.requireRows(read)
	change := s.openSession().startScript(changeStock)
	time.Sleep(300 * time.Millisecond)
	isLocked := len(change) == 0
	if isLocked || write == "SELECT" {
		reader.requireRows(write + "; COMMIT")
	} else {
		reader.requireSQLState("40001", write+"; COMMIT")
		reader.requireRows("ROLLBACK")
	}
	require.NoError(s.t, change.wait(s.t))
	return isLocked
}

func TestOneVisibleConflictMakesReadersOfItsRowLock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const otherRead = "SELECT * FROM counters WHERE id = 0"
		require.False(t, s.isStockReadLocked(s.openSession(), readStock, placeOrder))
		require.True(t, s.isStockReadLocked(s.openSession(), otherRead, placeOrder))
		require.True(t, s.isStockReadLocked(s.openSession(), otherRead+" LIMIT 1", "SELECT"))
		require.False(t, s.isStockReadLocked(s.openSession(), otherRead+" LIMIT 1", "SELECT"), "its transaction has written nothing")
		time.Sleep(time.Minute)
		require.True(t, s.isStockReadLocked(s.openSession(), readStock, placeOrder))
		require.False(t, s.isStockReadLocked(s.openSession(), otherRead+" LIMIT 2", "SELECT"), "the conflict is too old for a new statement")
	})
}

func TestOwnerLocksNoRowForTransactionThatHasOnlyRead(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		require.False(t, s.isStockReadLocked(s.openSession(), readStock, placeOrder))
		reader := s.openSession("BEGIN", "SELECT id, total FROM counters WHERE id = 1", contactAllNodes)
		s.openSession(placeOrder, changeStock)
		require.Equal(t, "[0 1]", reader.requireRows("SELECT id, total FROM counters WHERE id = 0"))
		reader.requireRows("COMMIT")
	})
}

func TestLockingReadsPreventFirstConflict(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const enable = "SET spate.locking_reads = on"
		require.True(t, s.isStockReadLocked(s.openSession(enable), readStock, placeOrder))

		// After one transaction has changed what it read, the next ones queue instead of deadlocking.
		const readOther, changeOther = "SELECT total FROM counters WHERE id = 2", "UPDATE counters SET total = 7 WHERE id = 2; COMMIT"
		s.openSession(enable, "BEGIN", readOther, changeOther)
		first, second := s.openSession(enable, "BEGIN", readOther), s.openSession(enable, "BEGIN")
		read := second.startScript(readOther)
		time.Sleep(300 * time.Millisecond)
		require.Empty(t, read)
		first.requireRows(changeOther)
		require.NoError(t, read.wait(t))
		second.requireRows(changeOther)
	})
}

func TestReaderThatSharesStatementWithFailedWriterKeepsItsSnapshot(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		// Both transactions start with the same statement, so they have the same coordinator.
		const readOrders = "SELECT total FROM counters WHERE id = 1"
		writer := s.openSession("BEGIN", readOrders, readStock)
		s.openSession(changeStock)
		writer.requireSQLState("40001", placeOrder+"; COMMIT")
		writer.requireRows("ROLLBACK")

		reader := s.openSession("BEGIN", readOrders, contactAllNodes)
		expected := s.openSession().requireRows(readStock)
		s.openSession(placeOrder, changeStock)
		require.Equal(t, expected, reader.requireRows(readStock))
		reader.requireRows("COMMIT")
	})
}

// startActiveWriter runs write in a transaction that stays active for duration, and then commits.
func (s *sqlScenario) startActiveWriter(write string, duration time.Duration) pendingCall {
	writer := s.openSession("BEGIN", write)
	return startCall(func() (err error) {
		for end := time.Now().Add(duration); err == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			_, err = writer.fetchRows(readStock)
		}
		if err == nil {
			_, err = writer.fetchRows("COMMIT")
		}
		return err
	})
}

func TestSharedAdaptiveLockWaitsForHolderOfOldLocks(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("SET spate.locking_reads = on", "BEGIN")
		writer := s.startActiveWriter(changeStock, 2*time.Second)
		time.Sleep(1700 * time.Millisecond)
		require.Equal(t, "[1]", reader.requireRows(readStock))
		reader.requireRows(placeOrder + "; COMMIT")
		require.NoError(t, writer.wait(t))
	})
}

func TestSharedAdaptiveLockLastsAlthoughOtherLocksAreOld(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("SET spate.locking_reads = on", "BEGIN", "INSERT INTO counters VALUES (-1, 0)")
		time.Sleep(1500 * time.Millisecond)
		reader.requireRows("SELECT total FROM counters WHERE id = -2")
		insertion := s.openSession().startScript("SELECT pg_sleep(0.2); INSERT INTO counters VALUES (-2, 0)")
		time.Sleep(600 * time.Millisecond)
		reader.requireRows("COMMIT")
		require.NoError(t, insertion.wait(t))
	})
}

func TestLockingReadsOfManyRowsWaitOnceForLongWriter(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("INSERT INTO counters SELECT id, 0 FROM generate_series(3, 20) id", "SET spate.locking_reads = on", "BEGIN")
		writer := s.startActiveWriter("UPDATE counters SET total = total * 2 + 1", 8*time.Second)
		startedAt := time.Now()
		require.Equal(t, "[0]", reader.requireRows("SELECT sum((SELECT total FROM counters WHERE id = n)) FROM generate_series(0, 20) n"))
		require.Less(t, time.Since(startedAt), 2*time.Second)
		reader.requireRows("COMMIT")
		time.Sleep(8 * time.Second)
		require.NoError(t, writer.wait(t))
	})
}

func TestLargeCommitFinishesBesideOverlappingLockingScans(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const enable, scan = "SET spate.locking_reads = on", "BEGIN; SELECT sum(total) FROM counters WHERE id BETWEEN 10 AND 20"
		writer := s.openSession("ALTER TABLE counters ADD note text", "INSERT INTO counters SELECT id, 0 FROM generate_series(3, 4000) id",
			"BEGIN", "SELECT total FROM counters WHERE id = 2", "UPDATE counters SET total = id, note = repeat(md5(id::text), 40) WHERE id >= 2")
		readers := []sqlSession{s.openSession(enable, scan), s.openSession(enable, scan)}
		commit := writer.startScript("COMMIT")
		for index := 0; len(commit) == 0; index++ {
			require.Less(t, index, 25, "the commit has waited for 5 s")
			time.Sleep(200 * time.Millisecond)
			readers[index%2].requireRows("ROLLBACK")
			readers[index%2].requireRows(scan)
		}
		require.NoError(t, commit.wait(t))
	})
}
