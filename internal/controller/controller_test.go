package controller_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

const rowCount = 24

var seedCount = flag.Int("seeds", 4, "number of random failure schedules")

var threeNodes = controller.Policy{MinNodes: 3, MaxNodes: 8}

// runLoadedCluster starts three nodes that share rowCount rows of generation 1.
func runLoadedCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	runCluster(t, threeNodes, func(t *testing.T, c *testCluster) {
		c.splitInto(rowCount)
		c.writeRows(rowCount, 1)
		test(t, c)
	})
}

func TestSplitSpreadsThousandsOfRanges(t *testing.T) {
	runCluster(t, threeNodes, func(t *testing.T, c *testCluster) {
		c.writeRows(rowCount, 1)
		c.splitInto(3000)
		c.waitForNodes(3)
		status := c.getStatus()
		require.EqualValues(t, 3001, status.PartitionCount)
		require.EqualValues(t, 3000, status.Counters.Splits)
		require.Len(t, status.Controllers, 2)
		for _, node := range status.Nodes {
			require.InDelta(t, 1000, node.PartitionCount, 2)
		}
		c.checkRows(rowCount, 1)
	})
}

func TestMoveAndMergeByHand(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		target := c.getOwner(5)%3 + 1
		require.NoError(t, c.admin.MovePartition(c.ctx, c.client.Locate(getRoute(5)).Id, target))
		require.Equal(t, target, c.readState().FindRange(getRoute(5)).Owner)
		require.NoError(t, c.admin.MergePartition(c.ctx, c.client.Locate(getRoute(4)).Id))
		require.Equal(t, getRoute(4), c.readState().FindRange(getRoute(5)).Start)
		require.EqualValues(t, 1, c.getStatus().Counters.Merges)
		c.checkRows(rowCount, 1)
	})
}

func TestInvalidRequestsGetErrors(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		last := c.client.Locate(getRoute(rowCount)).Id
		for name, err := range map[string]error{
			"unknown range":     c.admin.MovePartition(c.ctx, 1<<40, 1),
			"unknown node":      c.admin.MovePartition(c.ctx, last, 99),
			"last of its group": c.admin.MergePartition(c.ctx, last),
			"one subrange":      c.admin.SplitPartition(c.ctx, last, 1),
			"short route":       c.admin.SplitAt(c.ctx, []byte{1}),
			"route at the end":  c.admin.SplitAt(c.ctx, keys.AllRoutes().End),
			"above the maximum": c.admin.Scale(c.ctx, 9),
			"empty register":    c.client.CallController(c.ctx, cluster.MethodRegister, nil, nil),
			"empty heartbeat":   c.client.CallController(c.ctx, cluster.MethodHeartbeat, nil, nil),
		} {
			require.ErrorAs(t, err, new(rpc.RemoteError), name)
		}
		c.checkRows(rowCount, 1)
	})
}

func TestIdleClusterWritesNothing(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		time.Sleep(5 * logRetention)
		before := c.store.GetStats().Requests[objstore.OpPut]
		time.Sleep(30 * time.Second)
		require.Equal(t, before, c.store.GetStats().Requests[objstore.OpPut])
	})
}

func TestPausedOwnerIsRejectedByStorage(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		id := c.getOwner(0)
		paused := c.getInstance(id)
		paused.setPaused(true)
		c.waitUntil("the range has another owner", func() bool { return c.getOwner(0) != id })
		c.writeRows(rowCount, 2)
		c.waitUntil("the node is removed", func() bool { return c.client.GetView().GetNode(id) == nil })
		require.NoError(t, paused.ctx.Err(), "the provisioner stopped a suspected node early")
		paused.setPaused(false)
		<-paused.exited
		require.ErrorIs(t, paused.exitErr, wal.ErrFenced)
		c.waitForNodes(3)
		c.checkRows(rowCount, 2)
		require.EqualValues(t, 1, c.getStatus().Counters.Seals)
	})
}

func TestNodeThatNeverWakesIsStopped(t *testing.T) {
	runLoadedCluster(t, func(_ *testing.T, c *testCluster) {
		paused := c.getInstance(1)
		paused.setPaused(true)
		c.waitUntil("the instance is stopped", func() bool { return paused.ctx.Err() != nil })
	})
}

func TestAllNodesDieAtOnce(t *testing.T) {
	runLoadedCluster(t, func(_ *testing.T, c *testCluster) {
		for id := range uint64(3) {
			c.getInstance(id + 1).kill()
		}
		c.waitForNodes(3)
		c.checkRows(rowCount, 1)
	})
}

func TestNodeWithStalledLogIsReplaced(t *testing.T) {
	runLoadedCluster(t, func(_ *testing.T, c *testCluster) {
		id := c.getOwner(0)
		stalled := c.getInstance(id)
		stalled.storageGate.setClosed(true)
		stalled.node.Load().Engine.Log.StartProof()
		c.waitUntil("the node is fenced", func() bool { return c.client.GetView().IsFenced(id) })
		c.checkRows(rowCount, 1)
	})
}

func TestNodeThatProxiesCannotReachIsReplaced(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		sendReport := func(nodes ...uint64) {
			heartbeat := &cluster.ProxyHeartbeat{Address: "proxy:1", Pid: 1, UnreachableNodes: nodes}
			require.NoError(t, c.client.CallController(c.ctx, cluster.MethodProxyHeartbeat, heartbeat, nil))
		}
		for range 20 {
			sendReport(1, 2, 3)
			time.Sleep(cluster.ProxyHeartbeatInterval)
		}
		require.Zero(t, c.getStatus().Counters.Seals, "a proxy that reaches no node was believed")
		c.waitUntil("node 2 is fenced", func() bool { sendReport(2); return c.client.GetView().IsFenced(2) })
		require.Len(t, c.getStatus().Proxies, 1)
	})
}

func TestProxiesOnDifferentHostsAreDistinct(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		for _, host := range []string{"a", "b", "a"} {
			heartbeat := &cluster.ProxyHeartbeat{Address: "[::]:5433", Pid: 1, Host: host}
			require.NoError(t, c.client.CallController(c.ctx, cluster.MethodProxyHeartbeat, heartbeat, nil))
		}
		require.Len(t, c.getStatus().Proxies, 2)
	})
}

func TestStorageOutageSealsNoNode(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		for _, duration := range []time.Duration{2 * time.Second, 20 * time.Second} {
			var gates []*gate
			for id := range uint64(3) {
				gates = append(gates, &c.getInstance(id+1).storageGate)
			}
			for _, running := range c.controllers {
				gates = append(gates, &running.storageGate)
			}
			for _, current := range gates {
				current.setClosed(true)
				time.AfterFunc(duration, func() { current.setClosed(false) })
			}
			c.writeRows(rowCount, 2)
			time.Sleep(3 * time.Second)
			require.Zero(t, c.getStatus().Counters.Seals)
		}
	})
}

func TestStandbyTakesOver(t *testing.T) {
	for name, fail := range map[string]func(*process){
		"killed":               func(p *process) { p.kill() },
		"paused":               func(p *process) { p.setPaused(true) },
		"cut off from storage": func(p *process) { p.storageGate.setClosed(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, func(t *testing.T, c *testCluster) {
				old, term := c.getActiveController(), c.client.GetView().Term
				fail(old)
				require.NoError(t, c.admin.Scale(c.ctx, 2))
				c.waitForNodes(2)
				c.waitUntil("the predecessor's instance is stopped", func() bool { return c.countInstances() == 2 })
				old.setPaused(false)
				time.Sleep(10 * time.Second)
				status := c.getStatus()
				require.Equal(t, term+1, status.Term)
				require.EqualValues(t, 1, status.Counters.Seals)
				c.checkRows(rowCount, 1)
			})
		})
	}
}

func TestLeavingNodeIsDrainedAndReplaced(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		leaving := c.getInstance(c.getOwner(0))
		leaving.node.Load().Leave()
		<-leaving.exited
		require.NoError(t, leaving.exitErr)
		c.waitForNodes(3)
		c.checkRows(rowCount, 1)
	})
}

func TestLeavingNodeIsDrainedWhileProvisionerHangs(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		c.listGate.setClosed(true)
		time.Sleep(time.Second)
		leaving, start := c.getInstance(c.getOwner(0)), time.Now()
		leaving.node.Load().Leave()
		<-leaving.exited
		require.Less(t, time.Since(start), 5*time.Second)
		c.checkRows(rowCount, 1)
	})
}

func TestUsageOfEndedNodesSurvivesTakeover(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.getInstance(c.getOwner(0)).kill()
		c.waitForNodes(3)
		before := c.getStatus().Usage
		require.Positive(t, before.MultiNodeCommits)
		time.Sleep(time.Second)
		c.getActiveController().kill()
		time.Sleep(time.Second)
		after := c.getStatus().Usage
		require.Equal(t, before.MultiNodeCommits, after.MultiNodeCommits)
		require.GreaterOrEqual(t, after.StorageRequests[objstore.OpPut], before.StorageRequests[objstore.OpPut])
	})
}

func TestLowerMaximumLimitsPinnedNodeCount(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.admin.Scale(c.ctx, 6))
		c.waitForNodes(6)
		for _, running := range c.controllers {
			running.kill()
		}
		c.policy.MaxNodes = 4
		c.startController()
		c.waitForNodes(4)
	})
}

func TestScaleOutWithSlowAndHungStarts(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		c.startDelay.Store(int64(30 * time.Second))
		c.hungStartCount.Store(1)
		require.NoError(t, c.admin.Scale(c.ctx, 6))
		c.waitUntil("six nodes own ranges and no other instance runs", func() bool {
			require.LessOrEqual(t, c.countInstances(), threeNodes.MaxNodes)
			owners := slices.DeleteFunc(c.getStatus().Nodes, func(node *controller.NodeStatus) bool { return node.PartitionCount == 0 })
			return len(owners) == 6 && c.countInstances() == 6
		})
		c.checkRows(rowCount, 1)
	})
}

func TestProvisionerOutageDoesNotCountAsStartTime(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		c.startDelay.Store(int64(2 * time.Second))
		require.NoError(t, c.admin.Scale(c.ctx, 4))
		c.waitUntil("a fourth instance runs", func() bool { return c.countInstances() == 4 })
		c.listGate.setClosed(true)
		time.Sleep(50 * time.Second)
		c.listGate.setClosed(false)
		c.waitForNodes(4)
		c.hungStartCount.Store(1)
		start := time.Now()
		require.NoError(t, c.admin.Scale(c.ctx, 5))
		c.waitUntil("the hung instance has a substitute", func() bool { return len(c.getStatus().Nodes) == 5 })
		require.Less(t, time.Since(start), 30*time.Second)
	})
}

func TestNodeThatTakesOverAMinuteToStartJoins(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		c.startDelay.Store(int64(65 * time.Second))
		require.NoError(t, c.admin.Scale(c.ctx, 4))
		c.waitUntil("a fourth node has registered", func() bool { return len(c.getStatus().Nodes) >= 4 })
	})
}

func TestLoadScalesOutSplitsAndReturns(t *testing.T) {
	config := controller.Policy{MinNodes: 2, MaxNodes: 8, ScaleInDelay: 10 * time.Second, TargetUtilization: 0.25}
	runCluster(t, config, func(_ *testing.T, c *testCluster) {
		const hotRowCount = 200
		c.writeRows(hotRowCount, 1)
		var isQuiet gate
		for worker := range 20 {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			c.background.Go(func() {
				for isQuiet.waitUntilOpen(c.ctx) == nil {
					index := random.IntN(hotRowCount)
					c.runTransaction(index, func(ctx context.Context, transaction kv.Txn, owner *computeInstance) error {
						owner.cpuNanos.Add(int64(2 * time.Millisecond))
						_, err := transaction.Get(ctx, getKey(index), kv.ReadOptions{})
						return err
					})
				}
			})
		}
		c.waitUntil("four nodes carry load", func() bool {
			return len(slices.DeleteFunc(c.getStatus().Nodes, func(node *controller.NodeStatus) bool { return node.Load < 0.1 })) >= 4
		})
		isQuiet.setClosed(true)
		c.waitForNodes(2)
		c.waitUntil("the rows are in one range", func() bool { return c.client.Locate(getRoute(0)).Span().Contains(getRoute(hotRowCount)) })
		c.checkRows(hotRowCount, 1)
	})
}

func TestLargeRangeIsSplitBySize(t *testing.T) {
	runCluster(t, controller.Policy{MinNodes: 1, MaxPartitionBytes: 64 << 10}, func(_ *testing.T, c *testCluster) {
		c.writeRows(20_000, 1)
		c.waitUntil("the range is split", func() bool { return c.getStatus().PartitionCount > 3 })
		c.checkRows(20_000, 1)
	})
}

func (c *testCluster) countObjects(kind layout.Kind, node uint64) (count int) {
	objects, err := objstore.NewReliable(c.store).List(c.ctx, "")
	require.NoError(c.t, err)
	for _, object := range objects {
		if writer, _, ok := kind.ParseName(object.Name); ok && writer == node {
			count++
		}
	}
	return count
}

func TestCollectorKeepsOnlySealsAndReferencedFiles(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		for generation := range 100 {
			c.writeRows(rowCount, generation)
		}
		id, store := c.getOwner(0), objstore.NewReliable(c.store)
		survivor := id%3 + 1
		orphan, uploading := layout.FileName(id, 1<<30), layout.FileName(survivor, 1<<30)
		for _, name := range []string{orphan, uploading} {
			_, err := store.Put(c.ctx, name, []byte("unreferenced"), objstore.Condition{})
			require.NoError(t, err)
		}
		c.getInstance(id).kill()
		c.waitUntil("the node is sealed", func() bool { return c.client.GetView().GetNode(id).EndSlot > 0 })
		end := c.client.GetView().GetNode(id).EndSlot
		c.getActiveController().kill()
		c.waitUntil("the node's checkpoints are deleted", func() bool { return c.countObjects(layout.Checkpoint, id) == 0 })
		time.Sleep(2 * logRetention)
		for name, expected := range map[string]error{
			orphan: objstore.ErrNotFound, layout.Segment.Name(id, end/wal.SlotsPerSegment-1): objstore.ErrNotFound,
			layout.Segment.Name(survivor, 0): objstore.ErrNotFound,
			uploading:                        nil, layout.Slot.Name(id, end%wal.RingSize): nil,
		} {
			object, err := store.Head(c.ctx, name)
			require.ErrorIs(t, err, expected, name)
			require.True(t, err != nil || name == uploading || wal.IsSeal(object), name)
		}
		require.Equal(t, 1, c.countObjects(layout.Checkpoint, survivor))
		for _, node := range c.client.GetView().Nodes {
			c.getInstance(node.Id).kill()
		}
		c.checkRows(rowCount, 99)
	})
}

// Nodes and controllers fail at random instants of moves, of failovers and of each other's recovery.
func TestRandomFailuresDuringMovesLoseNoRow(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runLoadedCluster(t, func(_ *testing.T, c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				for generation := 2; generation < 8; generation++ {
					c.writeRows(rowCount, generation)
					for range 3 {
						view := c.client.GetView()
						nodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(node *cluster.Node) bool { return !node.IsLive() })
						if len(nodes) > 0 {
							c.injectFailure(random, view, nodes)
						}
					}
					c.checkRows(rowCount, generation)
				}
			})
		})
	}
}

func (c *testCluster) injectFailure(random *rand.Rand, view *cluster.View, nodes []*cluster.Node) {
	for range 4 {
		moved, target := view.Ranges[random.IntN(len(view.Ranges))], nodes[random.IntN(len(nodes))]
		c.background.Go(func() { _ = c.admin.MovePartition(c.ctx, moved.Id, target.Id) }) // the target may fail first
	}
	time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
	victim := c.getInstance(nodes[random.IntN(len(nodes))].Id).process
	if random.IntN(3) == 0 {
		victim = c.getActiveController()
		c.startController()
	}
	if random.IntN(2) == 0 {
		victim.kill()
	} else {
		victim.setPaused(true)
		time.AfterFunc(time.Duration(random.IntN(3000))*time.Millisecond, func() { victim.setPaused(false) })
	}
}

func TestUsageOfEndedNodesSurvivesAllControllers(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.getInstance(c.getOwner(0)).kill()
		c.waitForNodes(3)
		before := c.getStatus().Usage
		for _, controller := range c.controllers {
			controller.kill()
		}
		c.startController()
		time.Sleep(5 * time.Second)
		require.Positive(t, before.MultiNodeCommits)
		require.Equal(t, before.MultiNodeCommits, c.getStatus().Usage.MultiNodeCommits)
	})
}

// This test passes while its bug shows. See journal/bugs/operations/commit-counters-fall-after-takeover.md.
func TestKnownBugUsageOfNodeThatEndsWithoutControllerIsLost(t *testing.T) {
	runLoadedCluster(t, func(t *testing.T, c *testCluster) {
		time.Sleep(3 * time.Second)
		before := c.getStatus().Usage
		for _, controller := range c.controllers {
			controller.kill()
		}
		c.writeRows(rowCount, 2)
		for row := range rowCount {
			c.getInstance(c.getOwner(row)).kill()
		}
		c.startController()
		time.Sleep(10 * time.Second)
		require.Equal(t, before.MultiNodeCommits, c.getStatus().Usage.MultiNodeCommits)
		c.checkRows(rowCount, 2)
	})
}
