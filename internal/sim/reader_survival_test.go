package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/objstore/memstore"
)

func (s *sqlScenario) readTotal(id int64) int64 {
	s.t.Helper()
	result, err := s.client.query("SELECT total FROM counters WHERE id = $1", id)
	require.NoError(s.t, err)
	return parseInteger(result.Rows[0][0])
}

// scaleOut returns the nodes that it adds.
func (s *scenario) scaleOut(nodeCount int) []*Node {
	previous := s.ListNodes()
	require.NoError(s.t, s.Admin.Scale(s.ctx, uint32(nodeCount)))
	WaitUntil(s.t, "the new nodes are ready", func() bool { return len(s.ListNodes()) == nodeCount })
	time.Sleep(convergenceDelay)
	return slices.DeleteFunc(s.ListNodes(), func(node *Node) bool { return slices.Contains(previous, node) })
}

func TestScaleInWaitsForTransactionsOfCoordinator(t *testing.T) {
	markParallel(t)
	for name, idleTime := range map[string]time.Duration{"in use": 45 * time.Second, "abandoned": 310 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				coordinator, route := s.scaleOut(4)[0], keys.AppendInteger(s.group, 0)
				s.move(route, coordinator)
				time.Sleep(convergenceDelay)
				s.client.mustRunScript("BEGIN READ ONLY")
				s.readTotal(0)
				s.move(route, s.nodes[0])
				time.Sleep(5 * time.Second) // the coordinator's load decays, so it is the one to be drained
				require.NoError(t, s.Admin.Scale(s.ctx, 3))
				s.waitForState(coordinator, cluster.NodeState_DRAINING)
				time.Sleep(idleTime)
				isAbandoned := idleTime > time.Minute
				require.Equal(t, isAbandoned, s.getView().IsFenced(coordinator.ID))
				_, err := s.client.runScript("SELECT * FROM counters; COMMIT")
				require.NoError(t, err) // an abandoned transaction continues on another node
				if !isAbandoned {
					s.waitForState(coordinator, cluster.NodeState_RECOVERED)
				}
			})
		})
	}
}

func TestReaderThatBeginsDuringFailoverHasNoConflict(t *testing.T) {
	for name, isPowerLoss := range map[string]bool{"refused connections": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				s.readTotal(0)
				s.nodes[1].Process.Kill(isPowerLoss)
				s.client.mustRunScript("BEGIN READ ONLY")
				s.readTotal(0)
				s.waitForOwner(1, s.nodes[1])
				defer s.startTransfers()()
				time.Sleep(4 * time.Second)
				require.Equal(t, []int64{0, 0}, []int64{s.readTotal(1), s.readTotal(2)})
			})
		})
	}
}

func TestReaderRepeatsCallAtSuccessor(t *testing.T) {
	for name, read := range map[string]func(*scriptedTxn) error{
		"one owner": func(x *scriptedTxn) error {
			_, err := x.Get(x.ctx, getAccountKey(1), kv.ReadOptions{})
			return err
		},
		"two owners": func(x *scriptedTxn) error {
			_, err := x.GetBatch(x.ctx, [][]byte{getAccountKey(1), getAccountKey(2)}, kv.ReadOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				reader := s.beginWith(s.nodes[0], kv.Options{FixesSnapshot: true})
				s.nodes[1].Process.Pause(false)
				require.NoError(t, read(reader))
				s.write(1, 7)
				require.Zero(t, reader.read(1, kv.Snapshot))
				require.NoError(t, reader.commit())
			})
		})
	}
}

func (s *scenario) beginWith(coordinator *Node, options kv.Options) *scriptedTxn {
	txn, err := coordinator.Engine.Begin(s.ctx, options)
	require.NoError(s.t, err)
	return &scriptedTxn{txn, s.t, s.ctx}
}

func TestStreamingReaderDoesNotDependOnNodeAfterItsReply(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		reader := s.beginWith(s.nodes[0], kv.Options{FixesSnapshot: true})
		require.NoError(t, reader.confirm())
		savepoint := reader.CreateSavepoint()
		reader.read(1, kv.Snapshot)
		s.nodes[1].Process.Kill(false)
		require.NoError(t, reader.RollbackTo(s.ctx, savepoint))
		require.NoError(t, reader.commit())
	})
}

func TestStreamingReaderGetsNoResultFromSealedNode(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		reader := s.beginWith(s.nodes[0], kv.Options{FixesSnapshot: true})
		require.NoError(t, reader.confirm())
		s.setIsolated(s.nodes[1].Process, true)
		reader.read(1, kv.Snapshot)
		require.True(t, s.getView().IsFenced(s.nodes[1].ID), "only the successor can prove the result")
	})
}

func TestLongStatementRunsAgainAfterNodeFailure(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		statement := startCall(func() error {
			_, err := s.client.runScript("SELECT total FROM counters WHERE id = 0; SELECT total FROM counters WHERE id = 1; SELECT pg_sleep(3)")
			return err
		})
		time.Sleep(2500 * time.Millisecond)
		s.nodes[1].Process.Kill(false)
		require.NoError(t, statement.wait(t))
	})
}

// slowBuffer is a client that takes some time for each row.
type slowBuffer struct{ bytes.Buffer }

func (b *slowBuffer) Write(data []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return b.Buffer.Write(data)
}

func TestReadersSurviveScalingBothWays(t *testing.T) {
	const export = `COPY (SELECT total, repeat('x', 20000) FROM counters, generate_series(1, 100) WHERE id = 0
		UNION ALL SELECT 100 * total, pg_sleep(0.2)::text FROM counters WHERE id > 0) TO STDOUT`
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		defer s.startTransfers()()
		scaling := startCall(func() error {
			for range 2 {
				for id, node := range s.scaleOut(6) {
					s.move(keys.AppendInteger(s.group, int64(id)), node)
				}
				require.NoError(t, s.Admin.Scale(s.ctx, 3))
				WaitUntil(t, "the cluster has shrunk", func() bool { return len(s.ListNodes()) == 3 })
			}
			return nil
		})
		var readers []pendingCall
		for index, begin := range []string{"", "BEGIN READ ONLY", "BEGIN READ ONLY DEFERRABLE"} {
			client := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(5, uint64(index))))
			readers = append(readers, startCall(func() error {
				for len(scaling) == 0 {
					client.mustRunScript(begin)
					var output slowBuffer
					if _, err := client.conn.CopyTo(s.ctx, &output, export); err != nil {
						return err
					}
					var sum int64
					for line := range bytes.Lines(output.Bytes()) {
						sum += parseInteger(line[:bytes.IndexByte(line, '\t')])
					}
					if sum != 0 {
						t.Errorf("after %q, the exported totals have the sum %d, expected 0", begin, sum)
					}
					if _, err := client.runScript("COMMIT"); err != nil {
						return err
					}
				}
				return nil
			}))
		}
		for _, reader := range readers {
			require.NoError(t, reader.wait(t))
		}
	})
}

// The next transaction of a connection inherits the conflicts of a failed one, which made a reader lock its rows.
func TestReaderTakesNoLocksAfterFailedWriter(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const increment = "UPDATE counters SET total = total + 1 WHERE id = 0"
		other := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(5, 0)))
		for range 2 {
			s.client.mustRunScript("BEGIN")
			s.readTotal(0)
			other.mustRunScript(increment)
			_, err := s.client.runScript("UPDATE counters SET total = 5 WHERE id = 0; COMMIT")
			require.Equal(t, "40001", getSQLState(err))
			s.client.mustRunScript("ROLLBACK")
		}
		s.client.mustRunScript("BEGIN READ ONLY")
		s.readTotal(0)
		start := time.Now()
		other.mustRunScript(increment)
		require.Less(t, time.Since(start), convergenceDelay)
	})
}

func TestFixedSnapshotIncludesCommitOfDeadNodeWithFastClock(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.nodes[1].Process.SetTwoWayCuts(s.ListControllers(), true) // its heartbeats would spread the clock
		s.nodes[1].Process.JumpClock(time.Minute)
		require.NoError(t, s.begin(s.nodes[1]).put(1, 7).commit())
		s.nodes[1].Process.Kill(false)
		reader := s.beginWith(s.nodes[0], kv.Options{FixesSnapshot: true})
		s.waitForOwner(1, s.nodes[1])
		require.EqualValues(t, 7, reader.read(1, kv.Snapshot))
	})
}

func TestLateFirstReadMeetsMove(t *testing.T) {
	for name, begin := range map[string]string{"single request": "", "read only": "BEGIN READ ONLY"} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				const query = "SELECT CASE WHEN pg_sleep($2::int) IS NOT NULL THEN (SELECT total FROM counters WHERE id = $1) END"
				for id := range int64(30) { // the proxy records the route
					_, err := s.client.query(query, id%3, 0)
					require.NoError(t, err)
				}
				s.client.mustRunScript(begin)
				read := startCall(func() error {
					_, err := s.client.query(query, 0, 3)
					return err
				})
				time.Sleep(2800 * time.Millisecond)
				release := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.AfterEffect, isReshape))
				time.AfterFunc(300*time.Millisecond, release.release)
				s.move(keys.AppendInteger(s.group, 0), s.nodes[1])
				require.NoError(t, read.wait(t))
			})
		})
	}
}
