package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/compute"
	"spate/internal/controller"
	"spate/internal/controller/provision"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
	"spate/internal/ops/upgrade"
	"spate/internal/proxy"
)

const restartDelay = 500 * time.Millisecond

// generation runs the processes of one generation, as a supervisor does. Its Cluster holds only its compute nodes.
type generation struct {
	*Cluster
	// clients lists the proxies of all generations.
	clients *Cluster
	name    string
	members []*Process
}

// joinUpgrades returns the member of p, which dies when its generation ends. It returns nil if p is dead.
func (g *generation) joinUpgrades(p *Process) *upgrade.Member {
	g.mu.Lock()
	g.members = append(g.members, p)
	g.mu.Unlock()
	member, err := upgrade.NewMember(p.ctx, p.Store, g.name, g.logger)
	if err != nil {
		return nil
	}
	g.tasks.Go(func() { _ = member.Run(p.ctx); p.Kill(false) })
	return member
}

func (g *generation) listMembers() []*Process {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(g.members), (*Process).IsDead)
}

// supervise repeats run in a new process on one host, until the generation ends.
func (g *generation) supervise(host string, run func(*Process, *upgrade.Member)) {
	g.tasks.Go(func() {
		for runCount := 0; ; runCount++ {
			p := g.NewProcess(fmt.Sprintf("%s-%s-%d", host, g.name, runCount))
			p.Host = host
			if member := g.joinUpgrades(p); member != nil {
				if last := member.GetUpgrade(); last.Phase == cluster.Abandoned && last.Generation == g.name || last.Phase == cluster.Done && last.From == g.name {
					return
				}
				run(p, member)
			}
			if p.Kill(false); !ctxtime.Sleep(g.ctx, restartDelay) {
				return
			}
		}
	})
}

// Start is that of provisioner, whose Options.ConfigureNode blocks while the node is staged.
func (g *generation) Start(ctx context.Context, name string) error {
	g.tasks.Go(func() { _ = provisioner{g.Cluster}.Start(ctx, name) })
	time.Sleep(time.Millisecond) // for the instance to be listed
	return nil
}

func (g *generation) Stop(ctx context.Context, name string) error {
	return provisioner{g.Cluster}.Stop(ctx, name)
}

func (g *generation) List(ctx context.Context) ([]provision.Instance, error) {
	return provisioner{g.Cluster}.List(ctx)
}

func (g *generation) runController(p *Process, member *upgrade.Member) {
	listener, _ := p.Listen("rpc-" + p.Name)
	config := controller.Config{
		Store: p.Store, Network: p, Listener: listener, Provisioner: g, Seed: g.drawSeed(), HostName: p.Host, Logger: g.logger.With("process", p.Name),
		Policy: controller.Policy{MinNodes: g.options.NodeCount, MaxNodes: 2 * g.options.NodeCount, IsPlacementManual: true},
	}
	if !g.options.OmitsWitnesses {
		config.WitnessListener, _ = p.Listen("witness-" + p.Name)
	}
	_ = member.RunController(p.ctx, config) // fails only if the process dies
}

func (g *generation) runProxy(p *Process, member *upgrade.Member) {
	target := &Proxy{Process: p, address: p.Host + ":sql"}
	_ = member.RunProxy(p.ctx, func() (net.Listener, error) { return p.Listen("sql") }, func(ctx context.Context, listener net.Listener) error {
		g.clients.mu.Lock()
		g.clients.proxies = append(g.clients.proxies, target)
		g.clients.mu.Unlock()
		g.tasks.Go(func() {
			_, _ = member.WaitUntil(ctx, func(u *cluster.Upgrade) bool { return member.IsRetiring(u) && u.Phase == cluster.Switching })
			target.IsRetiring.Store(true)
		})
		return proxy.Run(ctx, proxy.Config{Listener: listener, Store: objstore.NewReliable(p.Store), Network: p, Verifier: getVerifier(), Logger: g.logger})
	})
}

// startGeneration starts two controllers and a proxy, whose address all generations share.
func startGeneration(t *testing.T, c *Cluster, name string) *generation {
	ctx, cancel := context.WithCancel(c.ctx)
	g := &generation{clients: c, name: name, Cluster: &Cluster{
		Store: c.Store, options: c.options, ctx: ctx, network: c.network, logger: c.logger, random: rand.New(rand.NewPCG(c.drawSeed(), 0)),
		storeHooks: []StoreHook{c.interceptRequest},
	}}
	c.tasks.Go(func() { <-c.ctx.Done(); cancel(); g.tasks.Wait() })
	g.options.ConfigureNode = func(config *compute.Config) {
		p := config.Network.(*Process)
		// The nodes of the first generation never observe an upgrade, so only the fence stops them.
		if name == "" {
			return
		} else if member := g.joinUpgrades(p); member == nil || member.StageCompute(p.ctx, config) != nil {
			p.Kill(false)
		}
	}
	for index := range 2 {
		g.supervise(fmt.Sprintf("controller%d%s", index, name), g.runController)
	}
	g.supervise("proxy", g.runProxy)
	WaitUntil(t, "a proxy has started", func() bool { return len(c.ListProxies()) > 0 })
	return g
}

// runUpgradableCluster calls test with a first generation, and with the SQL workload's tables.
func runUpgradableCluster(t *testing.T, seed uint64, test func(*testing.T, *sqlWorkload, *generation)) {
	store := memstore.New(memstore.Options{})
	require.NoError(t, cluster.Initialize(t.Context(), store))
	require.NoError(t, cluster.NewClient(store, nil).Upgrade(t.Context(), cluster.NewIdentity("s3://simulated", nil)))
	Run(t, Options{Seed: seed, NodeCount: 3, OmitsWitnesses: seed%2 == 0, Objects: objstoretest.ReadObjects(t, store)}, func(t *testing.T, c *Cluster) {
		w := newSQLWorkload(t, c)
		for _, p := range c.ListControllers() {
			p.Terminate()
		}
		for _, replaced := range c.ListProxies() {
			replaced.Kill(false)
		}
		c.KillNodes()
		first := startGeneration(t, c, "")
		WaitUntil(t, "the first generation has its nodes", func() bool { return len(first.ListNodes()) >= 3 })
		test(t, w, first)
	})
}

func startWorkload(w *sqlWorkload) (stop func()) {
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	for index := range clientCount {
		random := rand.New(rand.NewPCG(w.cluster.options.Seed, uint64(16+index)))
		clients.Go(func() {
			w.runClient(index, random, func() bool {
				time.Sleep(time.Duration(20+random.IntN(100)) * time.Millisecond)
				return !isStopped.Load()
			})
		})
	}
	return func() { isStopped.Store(true); clients.Wait() }
}

// completeUpgrade runs the command until it succeeds, again after each death of its process.
func completeUpgrade(t *testing.T, c *Cluster, command *atomic.Pointer[Process]) {
	for {
		p := c.NewProcess("command")
		command.Store(p)
		ctx, cancel := context.WithTimeout(p.ctx, 2*time.Minute)
		store := objstore.NewReliable(p.Store)
		last, err := upgrade.ReadLast(ctx, store)
		if err == nil {
			err = upgrade.Complete(ctx, store, last, func(string) {})
		}
		if cancel(); !p.IsDead() {
			require.NoError(t, err)
			return
		}
	}
}

// describePlacement returns for each range the index of the first one with the same owner.
func describePlacement(t *testing.T, c *Cluster) (indexes []int) {
	view, err := cluster.NewClient(c.Store, nil).Refresh(c.ctx)
	require.NoError(t, err)
	for _, current := range view.Ranges {
		indexes = append(indexes, slices.IndexFunc(view.Ranges, func(other *cluster.Range) bool { return other.Owner == current.Owner }))
	}
	return indexes
}

func TestUpgradePausesBrieflyAndKeepsCaches(t *testing.T) {
	runUpgradableCluster(t, *firstSeed, func(t *testing.T, w *sqlWorkload, first *generation) {
		c, stopWorkload := w.cluster, startWorkload(w)
		client := newSQLClient(t, c, rand.New(rand.NewPCG(1, 1)))
		client.mustRunScript("CREATE TABLE cold AS SELECT generate_series(1, 20000) id")
		client.mustRunScript("CREATE TABLE probe AS SELECT 0 AS total")
		time.Sleep(3 * time.Second)
		for index, name := range []string{"second", "third"} {
			require.NoError(t, upgrade.Prepare(c.ctx, c.Store, name, nil))
			next, placement := startGeneration(t, c, name), describePlacement(t, c)
			completion := startCall(func() error { completeUpgrade(t, c, new(atomic.Pointer[Process])); return nil })
			var longestPause time.Duration
			failureCount, start := 0, time.Now()
			// The client's address leads to whichever proxy listens.
			target := &Proxy{Process: c.NewProcess("address"), address: "proxy:sql"}
			conn, err := client.process.Connect(c.ctx, target)
			require.NoError(t, err)
			for succeededAt := time.Now(); len(next.ListNodes()) < 3 || failureCount == 0 || time.Since(succeededAt) > 0; {
				require.Less(t, time.Since(start), 20*time.Second)
				if err := conn.Exec(c.ctx, "UPDATE probe SET total = total + 1").Close(); err == nil {
					longestPause, succeededAt = max(longestPause, time.Since(succeededAt)), time.Now()
				} else if getSQLState(err) != "40001" {
					failureCount++
					conn, err = client.process.Connect(c.ctx, target)
					require.NoError(t, err)
				}
			}
			require.NoError(t, completion.wait(t))
			t.Logf("longest pause of upgrade %d: %v", index, longestPause)
			require.Less(t, longestPause, 5*time.Second)
			require.Equal(t, 1, failureCount)
			require.Len(t, next.ListAllNodes(), 3)
			require.Equal(t, placement, describePlacement(t, c))
			countReads := func() (count uint64) {
				for _, node := range next.ListNodes() {
					count += node.Engine.Statistics.StorageReads.Load()
				}
				return count
			}
			if stopWorkload(); index == 0 {
				readCount := countReads()
				require.NoError(t, conn.Exec(c.ctx, "SELECT sum(id) FROM cold").Close())
				require.Equal(t, readCount, countReads())
			}
			stopWorkload = startWorkload(w)
		}
		stopWorkload()
		require.Empty(t, first.listMembers())
		w.checkFinalState()
	})
}

func TestBackupStartsAgainAfterTheSwitchOfAnUpgrade(t *testing.T) {
	runUpgradableCluster(t, 2, func(t *testing.T, w *sqlWorkload, _ *generation) {
		c, store, restartCount := w.cluster, memstore.New(StoreOptions), 0
		newSQLClient(t, c, rand.New(rand.NewPCG(1, 1))).mustRunScript("CREATE TABLE probe AS SELECT 7 AS total")
		time.Sleep(3 * time.Second)
		require.NoError(t, upgrade.Prepare(c.ctx, c.Store, "second", nil))
		startGeneration(t, c, "second")
		reads := (&scenario{Cluster: c, t: t}).holdRequests(func(p *Process, request memstore.Request) bool {
			return p.Name == "backup" && strings.Contains(request.Name, "/checkpoint/") && request.Phase == memstore.BeforeEffect
		})
		creator := newBackupClient(c, store)
		creator.ReportRestart = func(error) { restartCount++ }
		creation := startCall(func() error { _, err := creator.Create(t.Context()); return err })
		reads.waitForHit(nil)
		completeUpgrade(t, c, new(atomic.Pointer[Process]))
		reads.release()
		require.NoError(t, creation.wait(t))
		require.Equal(t, 1, restartCount)
		c.runRestoredCluster(t, store, time.Time{}, func(t *testing.T, restored *Cluster) {
			require.Equal(t, "7\n", queryText(startSQLClient(t, restored), "SELECT total FROM probe"))
		})
	})
}

func TestNodesThatWereStagedForMinutesMayRegisterLate(t *testing.T) {
	runUpgradableCluster(t, *firstSeed, func(t *testing.T, w *sqlWorkload, _ *generation) {
		c := w.cluster
		require.NoError(t, upgrade.Prepare(c.ctx, c.Store, "second", nil))
		next := startGeneration(t, c, "second")
		time.Sleep(3 * time.Second)
		next.mu.Lock()
		for index := range next.instances {
			next.instances[index].StartedAt = time.Now().Add(-10 * time.Minute)
		}
		next.mu.Unlock()
		staged := next.listMembers()[3:]
		pending, err := upgrade.ReadPending(c.ctx, c.Store)
		require.NoError(t, err)
		require.NoError(t, pending.SetPhase(c.ctx, c.Store, cluster.Switching))
		for _, p := range staged {
			p.Pause(false)
			time.AfterFunc(5*time.Second, p.Resume)
		}
		WaitUntil(t, "three nodes are ready", func() bool { return len(next.ListNodes()) >= 3 })
		require.Equal(t, staged, next.listMembers()[3:])
	})
}

func TestOldControllerCannotWriteAfterTheSwitch(t *testing.T) {
	runUpgradableCluster(t, *firstSeed, func(t *testing.T, w *sqlWorkload, _ *generation) {
		c := w.cluster
		client, late := cluster.NewClient(c.Store, nil), c.NewProcess("late")
		writer, view, err := client.NewWriter(c.ctx, 1)
		require.NoError(t, err)
		member, err := upgrade.NewMember(c.ctx, c.Store, "", c.logger) // It never reads the upgrade again.
		require.NoError(t, err)
		require.NoError(t, upgrade.Prepare(c.ctx, c.Store, "second", nil))
		pending, err := upgrade.ReadPending(c.ctx, c.Store)
		require.NoError(t, err)
		WaitUntil(t, "the witnesses are revoked", func() bool { return pending.Switch(c.ctx, c.Store, false) == nil })

		_, err = writer.Commit(c.ctx, view.Copy())
		require.ErrorIs(t, err, cluster.ErrDeposed)
		_, _, err = client.NewWriter(c.ctx, 2)
		require.ErrorIs(t, err, cluster.ErrForeignState)
		listener, _ := late.Listen("rpc")
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		err = member.RunController(ctx, controller.Config{Store: late.Store, Network: late, Listener: listener, Logger: c.logger})
		require.ErrorIs(t, err, cluster.ErrForeignState)
	})
}

func TestAbandonedUpgradeChangesNothing(t *testing.T) {
	runUpgradableCluster(t, *firstSeed, func(t *testing.T, w *sqlWorkload, first *generation) {
		c, stopWorkload := w.cluster, startWorkload(w)
		require.NoError(t, upgrade.Prepare(c.ctx, c.Store, "second", nil))
		require.ErrorContains(t, upgrade.Prepare(c.ctx, c.Store, "other", nil), "in progress")
		pending, err := upgrade.ReadPending(c.ctx, c.Store)
		require.NoError(t, err)
		next := startGeneration(t, c, "second")
		WaitUntil(t, "the nodes are staged", func() bool { return len(next.listMembers()) == 6 })
		for _, p := range next.listMembers()[3:] {
			p.Pause(false)
		}
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		defer cancel()
		require.ErrorContains(t, upgrade.Complete(ctx, c.Store, pending, func(string) {}), "staged compute nodes: 0 of 3")
		require.NoError(t, upgrade.Abandon(c.ctx, c.Store))
		require.ErrorIs(t, upgrade.Abandon(c.ctx, c.Store), upgrade.ErrNotPrepared)
		for _, p := range next.listMembers() {
			p.Resume()
		}
		WaitUntil(t, "the staged processes have exited", func() bool { return len(next.listMembers()) == 0 })
		stopWorkload()
		require.Empty(t, next.ListAllNodes())
		require.Len(t, first.ListAllNodes(), len(first.ListNodes()), "no node was fenced")
		require.False(t, c.ListProxies()[0].IsRetiring.Load())
		w.checkFinalState()
	})
}

func TestUpgradeLosesNothingAfterCrashAtEachStep(t *testing.T) {
	// Each step is a write of the new generation or of the command, which takes effect just before the fault.
	steps := []struct {
		name       string
		pattern    string
		writeCount int32
	}{
		{"report", "^cluster/staged/second/compute", 4}, {"switching", "^cluster/upgrade$", 1}, {"fence", "^cluster/state$", 1},
		{"done", "^cluster/upgrade$", 2}, {"seal", "/ring/", 1}, {"grant", "^cluster/state$", 5},
	}
	for stepIndex, step := range steps {
		for faultIndex, fault := range []string{"new", "old", "pause"} {
			t.Run(step.name+"/"+fault, func(t *testing.T) {
				runUpgradableCluster(t, *firstSeed+uint64(stepIndex+faultIndex), func(t *testing.T, w *sqlWorkload, first *generation) {
					c, stopWorkload := w.cluster, startWorkload(w)
					require.NoError(t, upgrade.Prepare(c.ctx, c.Store, "second", nil))
					next, pattern := startGeneration(t, c, "second"), regexp.MustCompile(step.pattern)
					var command atomic.Pointer[Process]
					var writeCount atomic.Int32
					c.AddStoreHook(func(p *Process, request memstore.Request) error {
						isNew := p == command.Load() || slices.Contains(next.listMembers(), p)
						if !isNew || request.Operation != objstore.OpPut || request.Phase != memstore.AfterEffect || !pattern.MatchString(request.Name) ||
							writeCount.Add(1) != step.writeCount {
							return nil
						}
						victims := append(next.listMembers(), command.Load())
						if fault != "new" {
							victims = first.listMembers()
							for _, node := range first.ListAllNodes() {
								victims = append(victims, node.Process)
							}
						}
						for _, victim := range victims {
							if fault != "pause" {
								victim.Kill(false)
							} else {
								victim.Pause(true)
								time.AfterFunc(6*time.Second, victim.Resume)
							}
						}
						return nil
					})
					completeUpgrade(t, c, &command)
					time.Sleep(time.Second)
					WaitUntil(t, "the old generation has ended", func() bool { return len(first.listMembers())+len(first.ListNodes()) == 0 })
					require.GreaterOrEqual(t, writeCount.Load(), step.writeCount)
					require.ErrorIs(t, upgrade.Abandon(c.ctx, c.Store), upgrade.ErrNotPrepared)
					stopWorkload()
					w.checkFinalState()
					next.KillNodes()
					w.checkFinalState()
				})
			})
		}
	}
}
