package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/compute"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/txn"
)

// sqlScenario adds one proxy and the table counters to a scenario. Node i owns row i, whose total is 0.
type sqlScenario struct {
	*scenario
	proxy  *Proxy
	client *sqlClient
	group  []byte
}

func runSQLScenario(t *testing.T, test func(*testing.T, *sqlScenario)) {
	runSQLScenarioWithOptions(t, getScenarioOptions(), test)
}

// runSQLScenarioWithEngineConfig applies configure to each node before it starts, because a running engine reads its Config without a lock.
func runSQLScenarioWithEngineConfig(t *testing.T, configure func(*txn.Config), test func(*testing.T, *sqlScenario)) {
	options := getScenarioOptions()
	options.ConfigureNode = func(config *compute.Config) { config.ConfigureEngine = configure }
	runSQLScenarioWithOptions(t, options, test)
}

func runSQLScenarioWithOptions(t *testing.T, options Options, test func(*testing.T, *sqlScenario)) {
	runScenarioWithOptions(t, options, func(t *testing.T, base *scenario) {
		s := &sqlScenario{scenario: base, proxy: base.StartProxy(), client: newSQLClient(t, base.Cluster, rand.New(rand.NewPCG(1, 1)))}
		// The table may get the ID of the scenario's own partition group, but not the IDs of its indexes.
		s.client.mustRunScript("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (0, 0), (1, 0), (2, 0)")
		s.group = splitTable(s.client, "counters", 1, len(s.nodes))
		for id, node := range s.nodes {
			s.move(keys.AppendInteger(s.group, int64(id)), node)
		}
		time.Sleep(convergenceDelay)
		test(t, s)
	})
}

func (s *sqlScenario) startIncrement(condition string) pendingCall {
	return startCall(func() error {
		_, err := s.client.query("UPDATE counters SET total = total + 1 WHERE " + condition)
		return err
	})
}

// requireOneRun checks the totals, and that the proxy looked one request up and did not run it again.
func (s *sqlScenario) requireOneRun(expectedTotals ...string) {
	s.t.Helper()
	require.EqualValues(s.t, 1, s.proxy.Counters.Lookups.Load())
	require.Zero(s.t, s.proxy.Counters.Reruns.Load())
	require.Equal(s.t, expectedTotals, formatRows(s.client.mustRunScript("SELECT total FROM counters ORDER BY id")[0]))
}

// incrementWithoutReply commits an increment of row 0, after calling loseReply while the commit is in flight.
func (s *sqlScenario) incrementWithoutReply(loseReply func()) pendingCall {
	slot := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.AfterEffect, hasRequestID))
	increment := s.startIncrement("id = 0")
	slot.waitForHit(nil)
	loseReply()
	slot.release()
	increment.requireBlocked(s.t)
	return increment
}

func TestReplyIsLostAndCoordinatorDies(t *testing.T) {
	for name, isTruncated := range map[string]bool{"with its log intact": false, "after the slot is truncated": true} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				coordinator := s.nodes[0]
				increment := s.incrementWithoutReply(func() {
					coordinator.Process.SetCut(s.proxy.Process, true)
					s.setIsolated(s.proxy.Process, true) // otherwise its reports get the coordinator sealed
				})
				if isTruncated {
					s.waitForTruncation(coordinator)
				}
				coordinator.Process.Kill(false)
				s.setIsolated(s.proxy.Process, false)
				if err := increment.wait(t); isTruncated {
					require.Equal(t, "40003", getSQLState(err), err)
				} else {
					require.NoError(t, err)
				}
				s.requireOneRun("[1]", "[0]", "[0]")
			})
		})
	}
}

func TestCoordinatorDiesWithAllPreparesDurableAndNoOutcome(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		outcomes := s.recordRequests(matchRecords(nil, memstore.BeforeEffect, func(record *nodestate.Record) bool {
			return record.Kind == nodestate.Record_OUTCOME
		}))
		prepares := s.holdRequests(matchRecords(nil, memstore.AfterEffect, isPrepare))
		increment := s.startIncrement("id IN (0, 1)")
		prepares.waitForHit(s.nodes[0].Process)
		records := decodeRecords(prepares.waitForHit(s.nodes[1].Process).request)
		increment.requireBlocked(t)
		require.Empty(t, outcomes.listHits())

		s.findNode(records[slices.IndexFunc(records, isPrepare)].Coordinator).Process.Kill(false)
		prepares.release()
		require.NoError(t, increment.wait(t))
		s.requireOneRun("[1]", "[1]", "[0]")
	})
}

func TestCoordinatorDiesBeforeItsCommitIsDurable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		slot := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, hasRequestID))
		increment := s.startIncrement("id = 0")
		slot.waitForHit(nil)
		s.nodes[0].Process.Kill(false)
		require.NoError(t, increment.wait(t))
		require.EqualValues(t, 1, s.proxy.Counters.Reruns.Swap(0))
		s.requireOneRun("[1]", "[0]", "[0]")
	})
}

func TestPausedProxyAsksAboutForgottenTransaction(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		start := time.Now()
		increment := s.incrementWithoutReply(func() { s.proxy.Pause(true) })
		s.nodes[0].Process.Kill(false)
		s.waitForRemoval(s.nodes[0])
		s.proxy.ResetConnections(s.nodes[0].Process)
		s.proxy.Resume()
		require.Equal(t, "40003", getSQLState(increment.wait(t)))
		require.Less(t, time.Since(start), lookupTimeout, "the lookup must get a response, not time out")
		s.requireOneRun("[1]", "[0]", "[0]")
	})
}

func TestRequestWaitsAtMostTwoSecondsForPartition(t *testing.T) {
	// maxWait allows for the network between the client and the proxy.
	const maxWait = 2*time.Second + 10*time.Millisecond
	faults := map[string]func(*sqlScenario){
		"dead owner":   func(s *sqlScenario) { s.nodes[0].Process.Kill(false) },
		"paused owner": func(s *sqlScenario) { s.nodes[0].Process.Pause(false) },
		"paused owner that must be dialled": func(s *sqlScenario) {
			s.nodes[0].Process.Pause(false)
			s.nodes[1].Process.ResetConnections(s.nodes[0].Process)
			time.Sleep(30 * time.Millisecond) // the connection pool forgets the broken connection
		},
	}
	for faultName, startFault := range faults {
		for name, statements := range map[string]string{
			"first statement": "SELECT total FROM counters WHERE id = 0",
			"later statement": "SELECT total FROM counters WHERE id = 1; SELECT total FROM counters WHERE id = 0",
		} {
			t.Run(faultName+", "+name, func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					// The failover stops after the seal, so the partition stays without an owner.
					recovery := s.holdRequests(matchObjects(s.getActiveController(), objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect))
					startFault(s)
					for range 3 {
						start := time.Now()
						err := s.client.runTransaction(func() error {
							_, err := s.client.runScript(statements)
							require.Equal(t, "40001", getSQLState(err), err)
							require.Less(t, time.Since(start), maxWait)
							return err
						})
						require.ErrorIs(t, err, errRolledBack)
					}
					require.Equal(t, cluster.NodeState_SEALED, s.getView().GetNode(s.nodes[0].ID).State)
					recovery.release()
					s.client.mustRunScript(statements)
				})
			})
		}
	}
}

// holdRecovery stops each failover after its seal.
func (s *sqlScenario) holdRecovery() *breakpoint {
	return s.holdRequests(matchObjects(s.getActiveController(), objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect))
}

func TestWriteSentToPausedNodeDoesNotWaitForItsRecovery(t *testing.T) {
	const increment = "UPDATE counters SET total = total + 1 WHERE id = 0"
	for name, statements := range map[string][]string{"single request": {increment}, "commit": {"BEGIN", increment, "COMMIT"}} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				last := len(statements) - 1
				writer, recovery := s.openSession(increment, increment), s.holdRecovery()
				for _, statement := range statements[:last] {
					writer.requireRows(statement)
				}
				s.nodes[0].Process.Pause(false)
				start := time.Now()
				require.Equal(t, "40001", getSQLState(writer.startScript(statements[last]).wait(t)))
				require.Less(t, time.Since(start), 2*time.Second+10*time.Millisecond)
				require.Greater(t, time.Since(start), 1900*time.Millisecond, "a recovery within the limit must still be awaited")
				require.EqualValues(t, 1, s.proxy.Counters.Lookups.Load())
				s.nodes[0].Process.Resume()
				recovery.release()
				require.Equal(t, []string{"[2]"}, formatRows(s.client.mustRunScript("SELECT total FROM counters WHERE id = 0")[0]))
			})
		})
	}
}

// startIncrementInSealedLog kills the coordinator of an increment that is in its log, and holds the recovery after the seal.
func (s *sqlScenario) startIncrementInSealedLog(condition string) (increment pendingCall, recovery *breakpoint) {
	recovery = s.holdRecovery()
	slot := s.holdRequests(matchRecords(nil, memstore.AfterEffect, hasRequestID))
	increment = s.startIncrement(condition)
	hit := slot.waitForHit(nil)
	increment.requireBlocked(s.t)
	coordinator := s.nodes[slices.IndexFunc(s.nodes, func(node *Node) bool { return node.Process == hit.process })]
	coordinator.Process.Kill(false)
	slot.release()
	s.waitForState(coordinator, cluster.NodeState_SEALED)
	return increment, recovery
}

func TestWriteInSealedLogIsNotRefusedBeforeRecovery(t *testing.T) {
	for condition, expectedTotals := range map[string][]string{"id = 0": {"[1]", "[0]", "[0]"}, "id IN (0, 1)": {"[1]", "[1]", "[0]"}} {
		t.Run(condition, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				increment, recovery := s.startIncrementInSealedLog(condition)
				time.Sleep(3 * time.Second)
				increment.requireBlocked(t)
				recovery.release()
				require.NoError(t, increment.wait(t))
				s.requireOneRun(expectedTotals...)
			})
		})
	}
}
