package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *scenario) dropDials(dropsDial func(from, to *Process) bool) {
	s.network.update(func() { s.network.dropsDial = dropsDial })
}

func TestUnreachableNewNodesGetNoPartition(t *testing.T) {
	markParallel(t)
	for _, role := range []string{"proxy", "controller"} {
		t.Run("for a "+role, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.StartProxy()
				var routes [][]byte
				for account := range int64(24) {
					routes = append(routes, encodeRoute(account))
				}
				s.Split(t, routes...)
				s.dropDials(func(from, to *Process) bool {
					return strings.HasPrefix(from.Name, role) && strings.HasPrefix(to.Name, "compute") && !slices.Contains(listNodeProcesses(s.nodes), to)
				})
				firstNewID := s.getView().NextNodeId
				s.nodes[0].Process.Kill(false)
				start := time.Now()
				WaitUntil(t, "four replacements are sealed", func() bool {
					view := s.getView()
					for _, current := range view.Ranges {
						require.Less(t, current.Owner, firstNewID)
					}
					return view.IsFenced(firstNewID + 3)
				})
				require.Less(t, time.Since(start), 25*time.Second)
			})
		})
	}
}

func TestNodeThatControllerCannotDialIsReplaced(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		// A standby that can dial the node may take over, and then has no reason to replace it.
		controllers := []*Process{s.getActiveController(), s.getStandby()}
		s.dropDials(func(from, to *Process) bool { return slices.Contains(controllers, from) && to == s.nodes[1].Process })
		for _, controller := range controllers {
			controller.ResetConnections(s.nodes[1].Process)
		}
		s.nodes[0].Process.Kill(false)
		s.requireFailover(1, 8*time.Second)
		s.requireAmounts(0, 0, 0)
	})
}

func TestPartitionThatNoProxyReachesCountsAsUnserved(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		countUnserved := func() uint32 {
			status, err := s.Admin.GetStatus(s.ctx)
			require.NoError(t, err)
			return status.UnservedPartitionCount
		}
		require.Zero(t, countUnserved())
		proxy := s.StartProxy()
		time.Sleep(time.Second)
		proxy.SetTwoWayCuts(listNodeProcesses(s.nodes), true)
		WaitUntil(t, "no partition is served", func() bool { return int(countUnserved()) == len(s.getView().Ranges) })
		proxy.SetTwoWayCuts(listNodeProcesses(s.nodes), false)
		WaitUntil(t, "every partition is served", func() bool { return countUnserved() == 0 })
	})
}
