package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/objstore/memstore"
)

// claimBesideOpenRelease finds no seat while another transaction frees one, and then writes what that one has read.
func claimBesideOpenRelease(t *testing.T, condition string) {
	t.Run(condition, func(t *testing.T) {
		runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
			releaser := s.openSession(createTickets, "UPDATE tickets SET buyer = 1",
				"CREATE FUNCTION is_free(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 IS NULL; END'",
				"BEGIN", "UPDATE tickets SET buyer = NULL WHERE id = 1 AND NOT EXISTS (SELECT FROM counters WHERE id = 7)")
			buyer := s.openSession("BEGIN", "SELECT id FROM tickets WHERE "+condition+" LIMIT 1 FOR UPDATE SKIP LOCKED")
			releaser.requireRows("COMMIT")
			buyer.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
		})
	})
}

func TestSkipLockedValidatesLockedRowThatDoesNotMatch(t *testing.T) {
	for _, condition := range []string{"true", "section = 0", "code = 1", "id = 1", "id IN (1, 2)"} {
		claimBesideOpenRelease(t, condition+" AND buyer IS NULL")
	}
}

func TestSkipLockedValidatesLockedRowThatAnExpressionRejects(t *testing.T) {
	for _, condition := range []string{"true", "section = 0", "code = 1", "id = 1", "id IN (1, 2)", "(code = 1 OR section = 7)"} {
		claimBesideOpenRelease(t, condition+" AND coalesce(buyer, 0) = 0")
		claimBesideOpenRelease(t, condition+" AND (buyer IS NULL OR stock > 0) ORDER BY stock")
	}
	claimBesideOpenRelease(t, "(code = 1 OR section = 7) AND buyer IS NULL")
}

// Each claim is exhausted, and meets the rows of a claim that is open, committing or committed.
func TestClaimWithExpressionIgnoresCommittingClaim(t *testing.T) {
	for _, condition := range []string{"id < 4", "section = 0", "id IN (0, 1, 2, 3)"} {
		t.Run(condition, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				claim := "UPDATE tickets SET buyer = 1 WHERE id IN (SELECT id FROM tickets WHERE " + condition +
					" AND coalesce(buyer, 0) = 0 ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) RETURNING id"
				first, second := s.openSession(createTickets), s.openSession()
				for delay := time.Millisecond; delay < time.Second; delay *= 4 {
					first.requireRows("UPDATE tickets SET buyer = NULL WHERE id < 4")
					first.requireRows("BEGIN; " + claim)
					second.requireRows("BEGIN; SELECT FROM counters")
					commit := first.startScript("COMMIT")
					time.Sleep(delay)
					require.Equal(t, "[3]", second.requireRows(claim))
					require.NoError(t, commit.wait(t))
					second.requireRows("COMMIT")
				}
			})
		})
	}
}

func TestSkipLockedValidatesLockedRowThatOtherReadsReject(t *testing.T) {
	for _, condition := range []string{"true", "section = 0", "id = 1"} {
		claimBesideOpenRelease(t, condition+" AND NOT EXISTS (SELECT FROM counters WHERE counters.id = buyer)")
		claimBesideOpenRelease(t, condition+" AND is_free(buyer)")
		claimBesideOpenRelease(t, condition+" AND coalesce(buyer, -1) < random()")
	}
}

// In these queries, a ticket is free if sales lacks it.
var queriesOfUnsoldTickets = []string{
	"tickets WHERE NOT EXISTS (SELECT FROM sales WHERE ticket = id) AND id < 3",
	"tickets WHERE (SELECT count(*) FROM sales WHERE ticket = id) = 0 AND section = 0 AND id < 3",
	"tickets LEFT JOIN sales ON ticket = id WHERE ticket IS NULL AND id < 3",
	"tickets WHERE NOT is_sold(id) AND id IN (0, 1, 2)",
}

const createSales = `CREATE TABLE sales (ticket int PRIMARY KEY);
	CREATE FUNCTION is_sold(int) RETURNS bool STABLE LANGUAGE plpgsql AS $$BEGIN RETURN EXISTS (SELECT FROM sales WHERE ticket = $1); END$$`

func TestSkipLockedValidatesOtherTablesOnlyForRejectedRows(t *testing.T) {
	for _, query := range queriesOfUnsoldTickets {
		t.Run(query, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				claim := "SELECT id FROM " + query + " ORDER BY id LIMIT 2 FOR UPDATE OF tickets SKIP LOCKED"
				first, second := s.openSession(createTickets, createSales, "BEGIN", claim), s.openSession("BEGIN")
				require.Equal(t, "[2]", second.requireRows(claim))
				first.requireRows("INSERT INTO sales VALUES (0), (1); COMMIT")
				second.requireRows("INSERT INTO sales VALUES (2); COMMIT")

				first.requireRows("BEGIN; SELECT FROM tickets WHERE id = 1 FOR UPDATE; SELECT FROM counters WHERE id = 7; DELETE FROM sales WHERE ticket = 1")
				second.requireRows("BEGIN")
				require.Empty(t, second.requireRows(claim))
				first.requireRows("COMMIT")
				second.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
			})
		})
	}
}

func TestSkipLockedValidatesRowWhoseEntryAnotherQueryHasClaimed(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		releaser := s.openSession(createTickets, "UPDATE tickets SET buyer = 1", "BEGIN", "SELECT FROM counters WHERE id = 7",
			"UPDATE tickets SET buyer = NULL WHERE id = (SELECT id FROM tickets WHERE section = 9 LIMIT 1 FOR UPDATE SKIP LOCKED)")
		buyer := s.openSession("BEGIN", "SELECT id FROM tickets WHERE section = 9 AND buyer IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED")
		releaser.requireRows("COMMIT")
		buyer.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
	})
}

func TestLockedRowDoesNotRepeatModifyingWithQuery(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession(createTickets, "BEGIN", "SELECT FROM tickets WHERE id = 0 FOR UPDATE")
		require.Equal(t, "[1]", s.openSession().requireRows(`WITH added AS (INSERT INTO counters VALUES (7, 0) RETURNING id)
			SELECT id FROM tickets WHERE NOT EXISTS (SELECT FROM added WHERE added.id = tickets.id) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED`))
	})
}

// The update has committed at the owner of the index and of row 0, and is still prepared at the owner of row 1.
func TestSkipLockedDoesNotSkipRowOfVisibleCommit(t *testing.T) {
	for _, clause := range []string{
		"abs(total) = 5 FOR UPDATE",
		"abs(total) = 5 LIMIT 1 FOR UPDATE",
		"abs(total) = 5 FOR SHARE",
		"total = 5 FOR KEY SHARE",
		"id = (SELECT total FROM counters WHERE id = 0) AND id > 0 FOR UPDATE",
		"id = (SELECT nullif(total, 0) FROM counters WHERE id = 0) FOR UPDATE",
	} {
		t.Run(clause, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				writer := s.openSession("INSERT INTO counters SELECT g, g FROM generate_series(10, 400) g", "CREATE INDEX ON counters (abs(total))",
					"CREATE INDEX ON counters (total)", "ANALYZE counters", "SELECT spate_split('counters', '1000')")
				s.move(keys.AppendInteger(s.group, 1000), s.nodes[0])
				for _, partition := range s.getView().Ranges {
					if !bytes.HasPrefix(partition.Start, s.group) {
						s.move(partition.Start, s.nodes[0])
					}
				}
				time.Sleep(convergenceDelay)
				reader := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 2 FOR UPDATE")
				writer.requireRows("BEGIN; UPDATE counters SET total = 1 WHERE id = 0")
				writer.requireRows("SELECT FROM counters WHERE id = 1 FOR UPDATE; UPDATE counters SET total = 5 WHERE id = 1")
				prepare := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.AfterEffect, isPrepare))
				commit := writer.startScript("COMMIT")
				prepare.waitForHit(nil)
				time.Sleep(60 * time.Millisecond)
				s.nodes[0].Process.SetCut(s.nodes[1].Process, true)
				prepare.release()
				time.Sleep(30 * time.Millisecond)
				time.AfterFunc(100*time.Millisecond, func() { s.nodes[0].Process.SetCut(s.nodes[1].Process, false) })
				rows := reader.requireRows("SELECT id FROM counters WHERE " + clause + " SKIP LOCKED")
				require.NoError(t, commit.wait(t))
				if rows != "[1]" {
					reader.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
				}
			})
		})
	}
}

// requireDisjointClaims runs two claims that start with query, and requires expectedState from the commit of the second.
func requireDisjointClaims(t *testing.T, query, expectedState string) {
	t.Run(query, func(t *testing.T) {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			claim := "SELECT id FROM " + query + " NOT is_sold(id) AND id < 3 ORDER BY id LIMIT 2 FOR UPDATE OF tickets SKIP LOCKED"
			first, second := s.openSession(createTickets, createSales, "CREATE SEQUENCE calls", "BEGIN", claim), s.openSession("BEGIN")
			require.Equal(t, "[2]", second.requireRows(claim))
			first.requireRows("INSERT INTO sales VALUES (0), (1); COMMIT")
			second.requireSQLState(expectedState, "INSERT INTO sales VALUES (2); COMMIT")
		})
	})
}

func TestClaimsThatJoinFunctionOrValuesIgnoreSkippedRows(t *testing.T) {
	for _, query := range []string{
		"tickets, generate_series(1, 1) WHERE", "tickets, generate_series(code, code) copied WHERE copied >= 0 AND",
		"tickets JOIN unnest(ARRAY[2, 0, 1]) listed (code) USING (code) WHERE", "tickets JOIN (VALUES (0), (1), (2)) listed (code) USING (code) WHERE",
	} {
		requireDisjointClaims(t, query, "")
	}
}

func TestClaimThatJoinsFunctionValidatesLockedRowThatItRejects(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		releaser := s.openSession(createTickets, "UPDATE tickets SET buyer = 1",
			"BEGIN", "UPDATE tickets SET buyer = 0 WHERE id = 1 AND NOT EXISTS (SELECT FROM counters WHERE id = 7)")
		buyer := s.openSession("BEGIN")
		require.Empty(t, buyer.requireRows("SELECT id FROM tickets, generate_series(buyer, 0) LIMIT 1 FOR UPDATE OF tickets SKIP LOCKED"))
		releaser.requireRows("COMMIT")
		buyer.requireSQLState("40001", "INSERT INTO counters VALUES (7, 0); COMMIT")
	})
}

// See journal/bugs/locks/skip-locked-write-skew.md. This test passes while its bug shows.
func TestKnownBugClaimsThatJoinSubqueryConflictOnSkippedRows(t *testing.T) {
	for _, query := range []string{
		"tickets, (SELECT count(*) FROM counters WHERE id = 0) counted WHERE", "tickets WHERE nextval('calls') + id > 0 AND",
		"tickets JOIN (VALUES (0), (1), (2)) listed (id) USING (id) WHERE",
	} {
		requireDisjointClaims(t, query, "40001")
	}
}
