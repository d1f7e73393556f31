package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore/memstore"
	"spate/internal/txn/wire"
)

func TestTimeoutsElapseAfterFastClockIsCorrected(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.nodes[1].Process.JumpClock(24 * time.Hour)
		s.openSession("UPDATE counters SET total = 1")
		s.nodes[1].Process.JumpClock(-24 * time.Hour)
		s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)")
		migrator := s.openSession("SET statement_timeout = '20s'")
		migrator.requireRows("CREATE INDEX ON counters (total)")
		require.Equal(t, "[3]", migrator.requireRows("SELECT count(*) FROM counters WHERE total = 1"))
	})
}

// The first transaction takes its commit timestamp from the fast clock of nodes[2], and is acknowledged before nodes[1] has its outcome.
func TestWriteFollowsAcknowledgedCommitWithLateOutcome(t *testing.T) {
	const assignment, increment = "UPDATE counters SET total = 70 WHERE id = 1", "UPDATE counters SET total = total + 5 WHERE id = 1"
	for name, test := range map[string]struct{ first, second, expected string }{
		"assignment after assignment": {assignment, "UPDATE counters SET total = 9 WHERE id = 1", "9"},
		"assignment after increment":  {increment, "UPDATE counters SET total = 9 WHERE id = 1", "9"},
		"increment after assignment":  {assignment, increment, "75"},
		"increment after increment":   {increment, increment, "10"},
		"upsert after increment":      {increment, "INSERT INTO counters VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET total = 9", "9"},
		"insert after delete":         {"DELETE FROM counters WHERE id = 1", "INSERT INTO counters VALUES (1, 9)", "9"},
		"delete after increment":      {increment, "DELETE FROM counters WHERE id = 1", "-1"},
	} {
		t.Run(name, func(t *testing.T) {
			options := getScenarioOptions()
			options.OmitsPeerReports = true
			runSQLScenarioWithOptions(t, options, func(t *testing.T, s *sqlScenario) {
				first := s.openSession("BEGIN", "UPDATE counters SET total = 1 WHERE id = 0", test.first, "UPDATE counters SET total = 1 WHERE id = 2")
				second := s.openSession()
				delayMessages := func(delay time.Duration, senders ...*Process) {
					s.network.update(func() {
						for _, sender := range senders {
							sender.link = degradedLink{delay: delay, receivers: []*Process{s.nodes[1].Process}}
						}
					})
				}
				const delay = wire.ReleaseTimeout + 150*time.Millisecond
				senders := append(s.ListControllers(), s.nodes[2].Process) // Heartbeats carry clocks too.
				delayMessages(delay, senders...)
				s.nodes[2].Process.JumpClock(time.Minute)
				vote := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
				commit := first.startScript("COMMIT")
				vote.waitForHit(nil)
				delayMessages(delay, s.nodes[0].Process)
				vote.release()
				require.NoError(t, commit.wait(t))
				require.Less(t, s.nodes[1].Engine.Clock.GetLatest(), s.nodes[2].Engine.Clock.GetLatest()-uint64(time.Minute/2), "nodes[1] has the outcome")
				second.requireRows(test.second)
				delayMessages(0, append(senders, s.nodes[0].Process)...)
				s.requireStableResult(s.client, test.expected+"\n", "SELECT coalesce(min(total), -1) FROM counters WHERE id = 1")
			})
		})
	}
}
