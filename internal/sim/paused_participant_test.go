package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pauseWithoutFailover pauses node 2, which owns the rows from 2 on, and every controller.
func (s *sqlScenario) pauseWithoutFailover() (resume func()) {
	paused := append(s.ListControllers(), s.nodes[2].Process)
	for _, process := range paused {
		process.Pause(false)
	}
	return func() {
		for _, process := range paused {
			process.Resume()
		}
	}
}

// requireErrorWithin runs statements, which must fail with expectedCode within timeout.
func (s *sqlScenario) requireErrorWithin(timeout time.Duration, expectedCode, statements string) {
	s.t.Helper()
	call := startCall(func() error {
		_, err := s.client.conn.Exec(s.ctx, statements).ReadAll()
		return err
	})
	time.Sleep(timeout)
	require.NotEmpty(s.t, call, "no reply within %v", timeout)
	err := <-call
	require.Equal(s.t, expectedCode, getSQLState(err), err)
}

const incrementFirstCounter = "UPDATE counters SET total = total + 1 WHERE id = 0;"

// warmUpInserts lets the proxy and node 0 record the owners, so that the next insert travels with its prepare.
func (s *sqlScenario) warmUpInserts() {
	for id := 100; id < 104; id++ {
		s.client.mustRunScript(fmt.Sprintf("%sINSERT INTO counters VALUES (%d, 0)", incrementFirstCounter, id))
	}
}

func TestInsertOnPausedNodeFailsWithinTwoSeconds(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.warmUpInserts()
		defer s.pauseWithoutFailover()()
		time.Sleep(3 * time.Second) // the connection between the nodes stays open and idle
		s.requireErrorWithin(2*time.Second+10*time.Millisecond, "40001", incrementFirstCounter+"INSERT INTO counters VALUES (200, 0)")
	})
}

func TestCommitWithoutVoteIsInDoubtAfterThirtySeconds(t *testing.T) {
	for name, isInteractive := range map[string]bool{"one request": false, "interactive": true} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				s.warmUpInserts()
				statements := incrementFirstCounter + "INSERT INTO counters VALUES (200, 0)"
				if isInteractive {
					s.client.mustRunScript("BEGIN;" + statements)
					statements = "COMMIT"
				}
				resume := s.pauseWithoutFailover()
				s.requireErrorWithin(lookupTimeout+100*time.Millisecond, "40003", statements)
				require.Zero(t, s.proxy.Counters.Lookups.Load(), "the proxy must keep its connection to the coordinator")
				resume()
				rows := s.client.mustRunScript("SELECT total = (SELECT count(*) FROM counters WHERE id >= 100) FROM counters WHERE id = 0")
				require.Equal(t, []string{"[t]"}, formatRows(rows[0]), "the transaction must still be atomic")
			})
		})
	}
}
