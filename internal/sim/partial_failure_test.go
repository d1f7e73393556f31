package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowRequestLatency exceeds the latency of any request, moves included, while no fault is in effect.
const slowRequestLatency = 400 * time.Millisecond

// loadedCluster has six nodes, three proxies, and a closed loop of clients that each update two rows. So one node that
// does not respond soon occupies every client.
type loadedCluster struct {
	*scenario
	// lastSlowAt is when the last slow or failed request ended.
	lastSlowAt atomic.Pointer[time.Time]
	stopLoad   func()
}

func runLoadedCluster(t *testing.T, test func(*testing.T, *loadedCluster)) {
	const rowCount, partitionCount, loadClientCount = 1200, 12, 12
	Run(t, Options{Seed: *firstSeed, NodeCount: 6, LogRetention: time.Minute}, func(t *testing.T, base *Cluster) {
		c := &loadedCluster{scenario: &scenario{Cluster: base, t: t, nodes: base.ListNodes()}}
		c.network.update(func() { c.network.hasBackoff = true })
		c.StartProxy()
		c.StartProxy()
		admin := startSQLClient(t, base)
		admin.mustRunScript(fmt.Sprintf("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT id, 0 FROM generate_series(0, %d) id", rowCount))
		splitTable(admin, "counters", rowCount/partitionCount, rowCount)
		ctx, cancel := context.WithCancel(c.ctx)
		var clients sync.WaitGroup
		for index := range uint64(loadClientCount) {
			random := rand.New(rand.NewPCG(*firstSeed, index))
			client := newSQLClient(t, base, random)
			clients.Go(func() {
				for ctx.Err() == nil {
					start := time.Now()
					_, err := client.query("UPDATE counters SET total = total + 1 WHERE id IN ($1, $2)", random.Int64N(rowCount), random.Int64N(rowCount))
					if err != nil || time.Since(start) > slowRequestLatency {
						c.lastSlowAt.Store(new(time.Now()))
					}
				}
			})
		}
		c.stopLoad = func() {
			cancel()
			clients.Wait()
		}
		defer c.stopLoad()
		time.Sleep(time.Second)
		c.lastSlowAt.Store(new(time.Now()))
		test(t, c)
	})
}

func listNodeProcesses(nodes []*Node) (processes []*Process) {
	for _, node := range nodes {
		processes = append(processes, node.Process)
	}
	return processes
}

// listFencedIndexes returns the indexes in c.nodes of those that are fenced.
func (c *loadedCluster) listFencedIndexes() (indexes []int) {
	view := c.getView()
	for index, node := range c.nodes {
		if view.IsFenced(node.ID) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestPartlyFailedNodesAreReplacedAndNoOthers(t *testing.T) {
	markParallel(t)
	for name, test := range map[string]struct {
		// startFault affects one of two nodes, as if they shared a machine.
		startFault func(*loadedCluster, *Process)
		maxOutage  time.Duration
	}{
		"killed":               {func(_ *loadedCluster, p *Process) { p.Kill(false) }, 600 * time.Millisecond},
		"paused":               {func(_ *loadedCluster, p *Process) { p.Pause(false) }, 2 * time.Second},
		"cut from storage":     {func(_ *loadedCluster, p *Process) { p.SetCutFromStorage(true) }, 3 * time.Second},
		"cut from three nodes": {func(c *loadedCluster, p *Process) { p.SetTwoWayCuts(listNodeProcesses(c.nodes[3:]), true) }, 3 * time.Second},
		"cut from three nodes, one way": {func(c *loadedCluster, p *Process) {
			for _, sender := range c.nodes[3:] {
				sender.Process.SetCut(p, true)
			}
		}, 3 * time.Second},
		"cut from one proxy":       {func(c *loadedCluster, p *Process) { p.SetTwoWayCuts([]*Process{c.ListProxies()[0].Process}, true) }, 3 * time.Second},
		"cut from the controllers": {func(c *loadedCluster, p *Process) { p.SetTwoWayCuts(c.ListControllers(), true) }, 3 * time.Second},
		"slow":                     {func(_ *loadedCluster, p *Process) { p.DegradeLink(80*time.Millisecond, 0) }, 10 * time.Second},
		"lossy":                    {func(_ *loadedCluster, p *Process) { p.DegradeLink(0, 0.2) }, 10 * time.Second},
		"slow and lossy":           {func(_ *loadedCluster, p *Process) { p.DegradeLink(80*time.Millisecond, 0.1) }, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, func(t *testing.T, c *loadedCluster) {
				start := time.Now()
				test.startFault(c, c.nodes[0].Process)
				test.startFault(c, c.nodes[1].Process)
				time.Sleep(test.maxOutage)
				fencedInTime := c.listFencedIndexes()
				time.Sleep(4 * time.Second)
				if len(c.listFencedIndexes()) < 2 {
					c.KillNodes() // releases the clients
				}
				c.stopLoad()
				outage := c.lastSlowAt.Load().Sub(start)
				t.Logf("the last slow request ended after %v", outage)
				require.Equal(t, []int{0, 1}, fencedInTime)
				require.EqualValues(t, 2, c.getView().Counters.Seals)
				require.Less(t, outage, test.maxOutage)
			})
		})
	}
}

func TestControllerThatWasCutOffSealsNobody(t *testing.T) {
	markParallel(t)
	for name, test := range map[string]struct{ isCutFromStorage, isIdle bool }{
		"from everything":            {isCutFromStorage: true},
		"from all but storage":       {},
		"from all but storage, idle": {isIdle: true},
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedCluster(t, func(t *testing.T, c *loadedCluster) {
				if test.isIdle {
					c.stopLoad()
				}
				others := listNodeProcesses(c.nodes)
				for _, proxy := range c.ListProxies() {
					others = append(others, proxy.Process)
				}
				setCut := func(isCut bool) {
					for _, controller := range c.ListControllers() {
						controller.SetTwoWayCuts(others, isCut)
						controller.SetCutFromStorage(isCut && test.isCutFromStorage)
					}
				}
				for _, duration := range []time.Duration{time.Second, 3500 * time.Millisecond, 7 * time.Second} {
					setCut(true)
					time.Sleep(duration)
					setCut(false)
					time.Sleep(min(duration, 3*time.Second))
					require.Empty(t, c.listFencedIndexes(), "after a cut of %v", duration)
				}
			})
		})
	}
}
