package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

// Only the tickets 101 and 102 are free. The index on code is sharded.
const sellTickets = "UPDATE tickets SET stock = id, code = id + 100000, buyer = CASE WHEN id NOT IN (101, 102) THEN 1 END"

func TestLimitedSkipLockedScanConflictsOnlyWithEarlierRows(t *testing.T) {
	markParallel(t)
	for clause, earlierID := range map[string]int{
		"section = 25 ORDER BY id":                 100,
		"section = 25 ORDER BY id DESC":            103,
		"true ORDER BY id":                         100,
		"code > 0 ORDER BY code":                   100,
		"code > 0 ORDER BY code DESC":              103,
		"true ORDER BY stock":                      100,
		"abs(stock) > 0 ORDER BY stock DESC":       103,
		"true ORDER BY section DESC, stock":        100,
		"section = 25 ORDER BY stock NULLS FIRST":  100,
		"id IN (100, 101, 102, 103) ORDER BY code": 100,
		"section = 25":                             0,
		"section = 25 ORDER BY random()":           0,
	} {
		for _, releasedID := range []int{100, 103} {
			query := "SELECT id FROM tickets WHERE buyer IS NULL AND " + clause
			for _, claim := range []string{
				query + " LIMIT 1 FOR UPDATE SKIP LOCKED",
				"DECLARE free CURSOR FOR " + query + " FOR UPDATE SKIP LOCKED; FETCH free",
				"DO $$DECLARE claimed int; BEGIN " + query + " FOR UPDATE SKIP LOCKED INTO claimed; END$$",
			} {
				t.Run(fmt.Sprint(claim, releasedID), func(t *testing.T) {
					runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
						releaser := s.openSession(createTickets, sellTickets)
						buyer := s.openSession("BEGIN", claim)
						releaser.requireRows(fmt.Sprintf("UPDATE tickets SET buyer = NULL WHERE id = %d AND NOT EXISTS (SELECT FROM counters WHERE id = 7)", releasedID))
						buyer.requireSQLState(map[bool]string{true: "40001"}[releasedID == earlierID], "INSERT INTO counters VALUES (7, 0); COMMIT")
					})
				})
			}
		}
	}
}

func TestLimitedSkipLockedScanIgnoresOtherClaims(t *testing.T) {
	for _, clause := range []string{"buyer IS NULL AND section = 25 ORDER BY id", "abs(buyer) IS NULL ORDER BY stock", "buyer IS NULL ORDER BY -id"} {
		t.Run(clause, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				claim := "UPDATE tickets SET buyer = 1 WHERE id = (SELECT id FROM tickets WHERE " + clause + " LIMIT 1 FOR UPDATE SKIP LOCKED)"
				first := s.openSession(createTickets, sellTickets, "BEGIN", claim)
				s.openSession(claim)
				first.requireRows("COMMIT")
			})
		})
	}
}

func TestSkipLockedWaitsForCommittingInsert(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("DELETE FROM counters WHERE id IN (1, 2)", "BEGIN", "SELECT")
		prepare := s.holdRequests(matchRecords(s.nodes[2].Process, memstore.BeforeEffect, isPrepare))
		insertion := s.openSession().startScript("INSERT INTO counters VALUES (1, 0), (2, 0)")
		prepare.waitForHit(nil)
		time.AfterFunc(100*time.Millisecond, prepare.release)
		require.Equal(t, "[1]", reader.requireRows("SELECT id FROM counters WHERE id = 1 FOR KEY SHARE SKIP LOCKED"))
		require.NoError(t, insertion.wait(t))
	})
}

func TestManyAbsentKeysOfDoNothingChangeNoResult(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		other := s.openSession(createTickets, "SET lock_timeout = 20")
		holder := s.openSession("BEGIN", "INSERT INTO tickets SELECT g, 1 FROM generate_series(500, 4000) g ON CONFLICT DO NOTHING")
		insertion := other.startScript("INSERT INTO tickets VALUES (4000)")
		insertion.requireBlocked(t)
		holder.requireRows("COMMIT")
		require.NoError(t, insertion.wait(t))
	})
}

func TestSummarizedAndSpilledAbsentKeysChangeNoResult(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder, options := s.begin(s.nodes[0]), kv.ReadOptions{Mode: kv.Exclusive, Scope: kv.ExistingRow}
		var lockedKeys [][]byte
		visitLedgerBatches(0, s.nodes[0].Engine.MaxTransactionBytes/300, func(batch [][]byte) {
			_, err := holder.GetBatch(s.ctx, batch, options)
			require.NoError(t, err)
			lockedKeys = append(lockedKeys, batch...)
		})
		options.Wait = kv.NoWait
		for _, key := range [][]byte{lockedKeys[len(lockedKeys)/2], lockedKeys[len(lockedKeys)-1]} {
			other := s.begin(s.nodes[0])
			_, err := other.Get(s.ctx, key, options)
			require.NoError(t, err)
			other.SetLockTimeout(20 * time.Millisecond)
			requireRetryable(t, kv.Move, other.Write(s.ctx, []kv.Mutation{{Key: key, Value: []byte{}, MustNotExist: true}}))
			other.Rollback()
		}
	})
}

func TestRollbackKeepsAdvisoryLockFromExceptionBlockOfOlderCursor(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession(`CREATE FUNCTION take_locks() RETURNS void LANGUAGE plpgsql AS $$BEGIN
				BEGIN PERFORM pg_advisory_xact_lock(1), pg_advisory_xact_lock_shared(2); EXCEPTION WHEN OTHERS THEN NULL; END;
				BEGIN PERFORM pg_advisory_xact_lock(3); RAISE 'failure'; EXCEPTION WHEN OTHERS THEN NULL; END;
				PERFORM pg_advisory_xact_lock(4);
			END$$`,
			"BEGIN", "DECLARE locks CURSOR FOR SELECT take_locks() FROM generate_series(1, 2)", "SAVEPOINT first", "FETCH locks", "ROLLBACK TO first")
		require.Equal(t, "[f][f][t][f]", s.openSession().requireRows("SELECT pg_try_advisory_xact_lock(g) FROM generate_series(1, 4) g"))
	})
}
