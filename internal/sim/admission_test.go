package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/admission"
)

func TestInsertIsSentWithPrepareOnIdleConnection(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.warmUpInserts()
		time.Sleep(10 * time.Second)
		failures := &s.nodes[2].Engine.Statistics.FailedSpeculations
		previousCount := failures.Load()
		s.requireErrorWithin(time.Second, "23505", incrementFirstCounter+"INSERT INTO counters VALUES (100, 0)")
		require.Equal(t, previousCount+1, failures.Load(), "the duplicate must first have been assumed to be absent")
	})
}

func TestInsertIsNotSentWithPrepareToUnresponsiveNode(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.warmUpInserts()
		reader := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(2, 2)))
		reader.mustRunScript("BEGIN; SELECT FROM counters WHERE id = 0")
		s.nodes[2].Process.SetCut(s.nodes[0].Process, true)
		read := startCall(func() error {
			_, err := reader.conn.Exec(s.ctx, "SELECT FROM counters WHERE id = 2").ReadAll()
			return err
		})
		time.Sleep(400 * time.Millisecond)
		resolutions := &s.nodes[2].Engine.Statistics.Resolutions
		previousCount := resolutions.Load()
		insert := startCall(func() error {
			_, err := s.client.conn.Exec(s.ctx, incrementFirstCounter+"INSERT INTO counters VALUES (200, 0)").ReadAll()
			return err
		})
		time.Sleep(2*time.Second + 10*time.Millisecond)
		require.NotEmpty(t, insert, "no reply in time")
		require.Equal(t, previousCount, resolutions.Load(), "the node must not have prepared")
		require.Error(t, read.wait(t))
	})
}

func TestQueuedPrepareIsNotRefusedByVoteQuery(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.warmUpInserts()
		scheduler, retries := s.nodes[2].Engine.Scheduler, &s.nodes[0].GetSessionCounters().Retries
		retryCount := retries.Load()
		scheduler.SetPaused(admission.RemoteKey, true)
		time.AfterFunc(admission.MaxDelay-10*time.Millisecond, func() { scheduler.SetPaused(admission.RemoteKey, false) })
		s.client.mustRunScript(incrementFirstCounter + "INSERT INTO counters VALUES (200, 0)")
		require.NotZero(t, s.getCounter("txn.Resolutions"), "the coordinator did not ask for the vote")
		require.Equal(t, retryCount, retries.Load())
	})
}
