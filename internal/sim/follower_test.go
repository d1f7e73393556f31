package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/rpc"
)

func TestFollowerWaitsForTheOutcomeOfAPrepare(t *testing.T) {
	options := getScenarioOptions()
	options.HistoryPeriod, options.OmitsPeerReports = history.DefaultPeriod, true
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		process := s.NewProcess("follower")
		ctx, store := process.Context(), objstore.NewReliable(process.Store)
		require.NoError(t, history.WaitForBase(ctx, store, time.Minute))
		follower, _, err := history.OpenFollower(ctx, store, rpc.NewPool(ctx, process, nil), lsm.NewStore(store, 0, 1<<20), history.Latest)
		require.NoError(t, err)
		readCommits := func(duration time.Duration) (commits []nodestate.Changes) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
				next, err := follower.ReadCommits(ctx)
				require.NoError(t, err)
				commits = append(commits, next...)
			}
			return commits
		}
		readCommits(time.Second)

		coordinator, participant := s.waitForOwner(0, nil), s.waitForOwner(1, nil)
		prepare := s.holdRequests(matchRecords(participant.Process, memstore.BeforeEffect, isPrepare))
		commit := startCall(s.begin(coordinator).put(0, 5).put(1, 6).commit)
		prepare.waitForHit(participant.Process)
		coordinator.Process.SetCut(participant.Process, true)
		prepare.release()
		require.Empty(t, readCommits(500*time.Millisecond), "the participant has not logged the outcome")
		coordinator.Process.SetCut(participant.Process, false)
		require.NoError(t, commit.wait(t))
		parts := readCommits(3 * time.Second)
		require.Len(t, parts, 2)
		require.Equal(t, parts[0].Commit, parts[1].Commit)
	})
}
