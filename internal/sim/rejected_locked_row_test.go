package sim

import "testing"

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

// See journal/bug-skip-locked-write-skew.md.
func TestKnownBugSkipLockedSkipsRowThatAnExpressionRejects(t *testing.T) {
	claimBesideOpenRelease(t, "coalesce(buyer, 0) = 0", "")
}
