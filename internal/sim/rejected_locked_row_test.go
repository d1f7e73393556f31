package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// claimBesideOpenRelease finds no seat while another transaction frees one, and then writes what that one has read.
func claimBesideOpenRelease(t *testing.T, condition, expectedState string) {
	t.Run(condition, func(t *testing.T) {
		runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
			releaser := s.openSession(createTickets, "UPDATE tickets SET buyer = 1",
				"BEGIN", "UPDATE tickets SET buyer = NULL WHERE id = 1 AND NOT EXISTS (SELECT FROM counters WHERE id = 7)")
			buyer := s.openSession("BEGIN", "SELECT id FROM tickets WHERE "+condition+" LIMIT 1 FOR UPDATE SKIP LOCKED")
			releaser.requireRows("COMMIT")
			buyer.requireSQLState(expectedState, "INSERT INTO counters VALUES (7, 0); COMMIT")
		})
	})
}

func TestSkipLockedValidatesLockedRowThatDoesNotMatch(t *testing.T) {
	for _, condition := range []string{"true", "section = 0", "code = 1", "id = 1", "id IN (1, 2)"} {
		claimBesideOpenRelease(t, condition+" AND buyer IS NULL", "40001")
	}
}

func TestSkipLockedValidatesLockedRowThatAnExpressionRejects(t *testing.T) {
	for _, condition := range []string{"true", "section = 0", "code = 1", "id = 1", "id IN (1, 2)", "(code = 1 OR section = 7)"} {
		claimBesideOpenRelease(t, condition+" AND coalesce(buyer, 0) = 0", "40001")
		claimBesideOpenRelease(t, condition+" AND (buyer IS NULL OR stock > 0) ORDER BY stock", "40001")
	}
	claimBesideOpenRelease(t, "(code = 1 OR section = 7) AND buyer IS NULL", "40001")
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

// See journal/bug-skip-locked-write-skew.md.
func TestKnownBugSkipLockedSkipsRowThatAJoinRejects(t *testing.T) {
	claimBesideOpenRelease(t, "NOT EXISTS (SELECT FROM counters WHERE counters.id = buyer)", "")
}
