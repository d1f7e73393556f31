package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

func (s *scenario) getStandby() *Process {
	active := s.getActiveController()
	return slices.DeleteFunc(s.ListControllers(), func(p *Process) bool { return p == active })[0]
}

// setFirewall separates group from others. With network.isRejecting, it also resets their connections.
func (s *scenario) setFirewall(group, others []*Process, isCut bool) {
	for _, p := range group {
		p.SetTwoWayCuts(others, isCut)
		for _, other := range others {
			if isCut && s.network.isRejecting {
				p.ResetConnections(other)
			}
		}
	}
}

// runWithEachFirewall runs test with a firewall that drops packets, and with one that rejects them.
func runWithEachFirewall(t *testing.T, test func(*testing.T, *scenario)) {
	for _, isRejecting := range []bool{false, true} {
		t.Run(fmt.Sprint("isRejecting=", isRejecting), func(t *testing.T) {
			options := getScenarioOptions()
			options.OmitsWitnesses = true
			runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
				s.network.update(func() { s.network.isRejecting, s.network.hasBackoff = isRejecting, true })
				test(t, s)
			})
		})
	}
}

// requireFailover requires account to leave its first owner within timeout.
func (s *scenario) requireFailover(account int64, timeout time.Duration) {
	start := time.Now()
	s.waitForOwner(account, s.nodes[account])
	require.Less(s.t, time.Since(start), timeout)
}

func TestControllersThatCannotReachEachOtherKeepOneActive(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		term := s.getView().Term
		s.setFirewall([]*Process{s.getActiveController()}, []*Process{s.getStandby()}, true)
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, s.getView().Term, term+1)
		s.getActiveController().Kill(true)
		s.nodes[0].Process.Kill(false)
		s.requireFailover(0, 6*time.Second)
	})
}

func TestIsolatedMachineWithControllerLosesOnlyItsOwnNode(t *testing.T) {
	markParallel(t)
	for role, getController := range map[string]func(*scenario) *Process{"active": (*scenario).getActiveController, "standby": (*scenario).getStandby} {
		t.Run(role, func(t *testing.T) {
			runWithEachFirewall(t, func(t *testing.T, s *scenario) {
				for _, node := range s.nodes { // a new controller then finds none of the first slots
					s.waitForTruncation(node)
				}
				term, isolated := s.getView().Term, getController(s)
				others := slices.DeleteFunc(s.ListControllers(), func(p *Process) bool { return p == isolated })
				s.setFirewall([]*Process{isolated, s.nodes[0].Process}, append(others, listNodeProcesses(s.nodes[1:])...), true)
				s.requireFailover(0, 7*time.Second)
				time.Sleep(10 * time.Second)
				require.EqualValues(t, 1, s.getView().Counters.GetSeals())
				require.LessOrEqual(t, s.getView().Term, term+2)
			})
		})
	}
}

func TestControllerWithoutNodesYieldsToStandby(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		s.setFirewall([]*Process{s.getActiveController()}, listNodeProcesses(s.nodes), true)
		time.Sleep(2 * time.Second)
		s.nodes[0].Process.Kill(false)
		s.requireFailover(0, time.Second)
		require.EqualValues(t, 1, s.getView().Counters.GetSeals())
	})
}

func TestFirewallAtAllControllersSealsNobody(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		for _, duration := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second, 6 * time.Second} {
			s.setFirewall(s.ListControllers(), listNodeProcesses(s.nodes), true)
			time.Sleep(duration)
			s.setFirewall(s.ListControllers(), listNodeProcesses(s.nodes), false)
			time.Sleep(3 * time.Second)
			require.Zero(t, s.getView().Counters.GetSeals(), "after a cut of %v", duration)
		}
	})
}

func TestHandoffAfterLongCutDoesNotWaitForRetransmission(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.network.update(func() { s.network.hasBackoff = true })
		s.getStandby().Kill(false)
		s.setFirewall(s.ListControllers(), listNodeProcesses(s.nodes), true)
		for account := range int64(len(s.nodes)) { // each sends a request to the owner
			id := s.getView().FindRange(encodeRoute(account)).Id
			startCall(func() error { return s.Admin.SplitPartition(s.ctx, id, 2) })
		}
		time.Sleep(27 * time.Second)
		s.setFirewall(s.ListControllers(), listNodeProcesses(s.nodes), false)
		healedAt := time.Now()
		s.move(encodeRoute(0), s.nodes[1])
		require.Less(t, time.Since(healedAt), 3*time.Second)
		require.Zero(t, s.getView().Counters.GetSeals())
	})
}

func TestProxyWithoutStorageFindsNewController(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		proxy := s.StartProxy()
		time.Sleep(time.Second)
		proxy.SetCutFromStorage(true)
		s.getActiveController().Kill(false)
		WaitUntil(t, "the proxy reports to the new controller", func() bool {
			status, err := s.Admin.GetStatus(s.ctx)
			return err == nil && len(status.Proxies) == len(s.ListProxies())
		})
	})
}

func TestProxyWithoutStorageCatchesUpBeyondDeltaHistory(t *testing.T) {
	const deltaHistoryLength = 256
	for _, isCutFromNodes := range []bool{false, true} {
		runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
			session, version, others := s.openSession(), s.getView().Version, s.ListControllers()
			if isCutFromNodes {
				others = append(others, listNodeProcesses(s.nodes)...)
			}
			s.proxy.SetCutFromStorage(true)
			s.proxy.SetTwoWayCuts(others, true)
			for moveCount := 0; s.getView().Version < version+deltaHistoryLength+16; moveCount++ {
				s.move(encodeRoute(0), s.nodes[moveCount%2])
			}
			s.proxy.SetTwoWayCuts(s.ListControllers(), false)
			s.KillNodes()
			s.requireAmounts(0, 0, 0)
			time.Sleep(5 * time.Second)
			session.requireRows("SELECT total FROM counters WHERE id = 0")
		})
	}
}

// This test is expected to fail: it passes while its bug shows. See journal/bugs/cluster/proxy-without-storage-misses-takeover.md.
func TestKnownBugProxyWithoutStorageLosesEveryAddress(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		const selectTotal = "SELECT total FROM counters WHERE id = 0"
		session := s.openSession(selectTotal)
		s.proxy.SetCutFromStorage(true)
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		s.KillNodes()
		s.StartController()
		time.Sleep(time.Minute)
		s.requireAmounts(0, 0, 0)
		session.requireSQLState("40001", selectTotal)
		s.proxy.SetCutFromStorage(false)
		time.Sleep(10 * time.Second)
		session.requireRows(selectTotal)
	})
}

func TestControllerWithoutStandbyAndProxiesYields(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		others := []*Process{s.getStandby(), s.StartProxy().Process}
		time.Sleep(time.Second)
		term := s.getView().Term
		s.setFirewall([]*Process{s.getActiveController()}, others, true)
		time.Sleep(7 * time.Second)
		status, err := s.Admin.GetStatus(s.ctx)
		require.NoError(t, err)
		require.Len(t, status.Proxies, 1)
		time.Sleep(20 * time.Second)
		require.Equal(t, term+1, s.getView().Term)
		require.Zero(t, s.getView().Counters.GetSeals())
	})
}

func TestUpdateByOldControllerDoesNotDelayTakeover(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		standby, proxy := s.getStandby(), s.StartProxy()
		time.Sleep(time.Second)
		term := s.getView().Term
		election := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p == standby && request.Name == cluster.RootName && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect
		})
		s.setFirewall([]*Process{s.getActiveController()}, []*Process{standby, proxy.Process}, true)
		election.waitForHit(standby)
		s.move(encodeRoute(0), s.nodes[1])
		election.release()
		time.Sleep(time.Second)
		require.Equal(t, term+1, s.getView().Term)
	})
}

func TestControllersWithoutProxiesDoNotAlternate(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		proxy := s.StartProxy()
		time.Sleep(time.Second)
		term := s.getView().Term
		s.setFirewall([]*Process{s.getActiveController()}, []*Process{s.getStandby()}, true)
		s.setFirewall(s.ListControllers(), []*Process{proxy.Process}, true)
		time.Sleep(30 * time.Second)
		require.LessOrEqual(t, s.getView().Term, term+1)
		require.Zero(t, s.getView().Counters.GetSeals())
	})
}

func TestTermStartedDuringCutSealsOnlyNodesWithoutProxy(t *testing.T) {
	markParallel(t)
	hostName, err := os.Hostname() // Every simulated proxy reports it.
	require.NoError(t, err)
	for hasHiddenProxy, expectedSealCount := range map[bool]int{false: 2, true: 0} {
		t.Run(fmt.Sprint("hasHiddenProxy=", hasHiddenProxy), func(t *testing.T) {
			runWithEachFirewall(t, func(t *testing.T, s *scenario) {
				proxy, isolated := s.StartProxy(), listNodeProcesses(s.nodes[:2])
				if hasHiddenProxy {
					isolated = append(isolated, s.StartProxy().Process)
				}
				time.Sleep(time.Second)
				for _, controller := range s.ListControllers() {
					controller.Kill(false)
					controller.Host = hostName // The next controller inherits it.
				}
				s.setFirewall(isolated, append(listNodeProcesses(s.nodes[2:]), proxy.Process, s.StartController()), true)
				for _, delay := range []time.Duration{5 * time.Second, 15 * time.Second} {
					time.Sleep(delay)
					require.Equal(t, !hasHiddenProxy, s.getView().IsFenced(s.nodes[0].ID))
				}
				require.EqualValues(t, expectedSealCount, s.getView().Counters.GetSeals())
			})
		})
	}
}

func TestStandbyBehindCutNoticesDeathWithinOneTimeout(t *testing.T) {
	for offset := time.Duration(0); offset < 2*time.Second; offset += 700 * time.Millisecond {
		runWithEachFirewall(t, func(t *testing.T, s *scenario) {
			s.setFirewall([]*Process{s.getActiveController()}, []*Process{s.getStandby()}, true)
			time.Sleep(5*time.Second + offset)
			term := s.getView().Term
			s.getActiveController().Kill(true)
			time.Sleep(2800 * time.Millisecond)
			require.Equal(t, term+1, s.getView().Term)
		})
	}
}

func TestStandbyBehindCutTakesOverOnceNodesLoseController(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		s.setFirewall([]*Process{s.getActiveController()}, []*Process{s.getStandby()}, true)
		time.Sleep(5 * time.Second)
		term, start := s.getView().Term, time.Now()
		s.getActiveController().Kill(true)
		WaitUntil(t, "the standby is active", func() bool { return s.getView().Term > term })
		require.Less(t, time.Since(start), 1300*time.Millisecond, "0.8 s without a response, and the election")
	})
}

func TestMostNodesAreSealedAsSoonAsOneThatServes(t *testing.T) {
	hostName, err := os.Hostname() // Every simulated proxy reports it.
	require.NoError(t, err)
	options := getScenarioOptions()
	options.OmitsWitnesses = true
	// The delay depends on the phases of several timers, and is 1.5 s in some runs.
	for attempt := range 5 {
		runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
			proxy := s.StartProxy()
			for _, controller := range s.ListControllers() {
				controller.Kill(false)
				controller.Host = hostName // The next controller inherits it.
			}
			controller := s.StartController()
			time.Sleep(5*time.Second + time.Duration(attempt)*70*time.Millisecond)
			start := time.Now()
			s.setFirewall(listNodeProcesses(s.nodes[:2]), []*Process{s.nodes[2].Process, proxy.Process, controller}, true)
			s.waitForState(s.nodes[0], cluster.NodeState_SEALING)
			require.Less(t, time.Since(start), 2500*time.Millisecond, "2.3 s without a heartbeat, and the update of the cluster state")
		})
	}
}

// This test passes while its bug shows. See journal/bugs/cluster/controllers-depose-each-other.md.
func TestKnownBugStandbyWithoutMostNodesTakesOverLate(t *testing.T) {
	runWithEachFirewall(t, func(t *testing.T, s *scenario) {
		s.setFirewall([]*Process{s.getStandby()}, append(listNodeProcesses(s.nodes[:2]), s.getActiveController()), true)
		time.Sleep(5 * time.Second)
		term, start := s.getView().Term, time.Now()
		s.getActiveController().Kill(true)
		WaitUntil(t, "the standby is active", func() bool { return s.getView().Term > term })
		require.Greater(t, time.Since(start), 1300*time.Millisecond)
		require.Less(t, time.Since(start), 4*time.Second)
	})
}
