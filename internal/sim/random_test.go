package sim

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/controller"
	"spate/internal/engine/wal"
	"spate/internal/history"
	"spate/internal/kv/tuning"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed")
	seedCount = flag.Uint64("seeds", 8, "number of seeds")
)

const (
	clientCount   = 8
	faultDuration = 12 * time.Second
	// maxCoverageSeeds bounds the seeds that TestRandomFaultsReachRareBranches adds to its first ones.
	maxCoverageSeeds = 200
)

// requiredCounters name the branches that the random faults must reach.
var requiredCounters = []string{
	"txn.SingleNodeCommits", "txn.MultiNodeCommits", "txn.Conflicts", "txn.Deadlocks", "txn.RefusedPrepares", "txn.Resolutions",
	"txn.SnapshotAdvances", "txn.LockWaits", "txn.StorageReads", "txn.MoveAborts", "txn.FailedSpeculations",
	"txn.LockTakeovers", "txn.CascadingAborts", "txn.CopyReads", "txn.CopyRevocations",
	"proxy.Redirects", "proxy.RetryableErrors", "proxy.UnavailableErrors", "proxy.Lookups", "proxy.Reruns",
	"store.PreconditionFailures", "store.Tails", "store.Errors", "store.LostReplies", "store.Duplicates",
	"cluster.Moves", "cluster.Splits", "cluster.Merges", "cluster.Seals", "cluster.Takeovers", "node.FencedExits", "log.LostEntries", "log.InterruptedSealers",
	"branch.Latest", "branch.Past", "backup.Restores",
	"bank.Acknowledged", "bank.Audits", "sql.Lists", "sql.Increments", "sql.Sales", "sql.Claims", "sql.Numbers", "sql.LostClaims", "sql.SoldOut", "sql.SchemaChanges", "sql.IndexChecks",
}

// workload is what the clients of a random run do.
type workload interface {
	// runClient runs one operation per call of isRunning that returns true.
	runClient(index int, random *rand.Rand, isRunning func() bool)
	// drawRoute returns a route at which to split, merge or move.
	drawRoute(*rand.Rand) []byte
	checkFinalState()
	addCounters(Counters)
}

// TestRandomFaults runs the seeds that the flags name. scripts/simulate parses its output.
func TestRandomFaults(t *testing.T) {
	isRequested := false
	flag.Visit(func(set *flag.Flag) { isRequested = isRequested || set.Name == "seed" || set.Name == "seeds" })
	if !isRequested {
		t.Skip("needs -seed or -seeds; TestRandomFaultsReachRareBranches runs the default seeds")
	}
	counters := Counters{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Logf("seed %d has fingerprint %x", seed, runRandomFaults(t, seed, counters))
	}
	printCounters(counters)
}

func printCounters(counters Counters) {
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		fmt.Printf("counter %s %d\n", name, counters[name])
	}
}

// An ordinary build does not repeat a seed's run, so this test adds seeds until every counter is positive.
func TestRandomFaultsReachRareBranches(t *testing.T) {
	markParallel(t)
	counters, missing := Counters{}, slices.Clone(requiredCounters)
	for index := uint64(0); index < *seedCount || len(missing) > 0 && !t.Failed(); index++ {
		require.Less(t, index, *seedCount+maxCoverageSeeds, "counters that stayed 0: %v", missing)
		runRandomFaults(t, *firstSeed+index, counters)
		missing = slices.DeleteFunc(missing, func(name string) bool { return counters[name] > 0 })
	}
}

func TestRandomFaultsWithWitnesses(t *testing.T) {
	markParallel(t)
	for index := range *seedCount {
		options := drawOptions(*firstSeed + index)
		options.OmitsWitnesses = false
		runRandomFaultsWithOptions(t, options, Counters{})
	}
}

// runRandomFaults runs the bank workload for an odd seed and the SQL workload for an even one. It returns the
// fingerprint of the run.
func runRandomFaults(t *testing.T, seed uint64, counters Counters) (fingerprint uint64) {
	return runRandomFaultsWithOptions(t, drawOptions(seed), counters)
}

func drawOptions(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 4))
	return Options{
		Seed: seed, NodeCount: pickRandom(random, []int{2, 3, 3, 5}), IgnoresStop: random.IntN(2) == 0,
		LogRetention: pickRandom(random, []time.Duration{5 * time.Second, controller.DefaultLogRetention}),
		// A network that is slower than storage lets a log write arrive before a message.
		MaxNetworkLatency: pickRandom(random, []time.Duration{time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond, 40 * time.Millisecond}),
		Switches:          drawFormatSwitches(seed),
		// Most seeds run the default configuration.
		OmitsWitnesses: random.IntN(5) > 0,
		HistoryPeriod:  pickRandom(random, []time.Duration{0, 8 * time.Second, history.DefaultPeriod, history.DefaultPeriod}),
		BaseLogBytes:   pickRandom(random, []uint64{0, 1, 1, 64 << 10}),
	}
}

// drawFormatSwitches lets the small rows and tables of the workloads reach blobs, leaves, filters in parts and slots in three entries.
func drawFormatSwitches(seed uint64) tuning.Switches {
	random := rand.New(rand.NewPCG(seed, 34))
	members := []tuning.Switch{
		tuning.Lower(tuning.RedundantRecordRate), tuning.Lower(tuning.BlobBytes), tuning.Lower(tuning.BlobExtentBytes), tuning.Lower(tuning.PageBytes),
	}
	return tuning.NewSwitches(slices.DeleteFunc(members, func(tuning.Switch) bool { return random.IntN(2) == 0 })...)
}

func runRandomFaultsWithOptions(t *testing.T, options Options, counters Counters) (fingerprint uint64) {
	seed := options.Seed
	t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
		defer func() {
			if t.Failed() {
				t.Logf("reproduce with: scripts/simulate %d 1", seed)
			}
		}()
		Run(t, options, func(t *testing.T, c *Cluster) {
			var w branchableWorkload
			if seed%2 == 1 {
				w = newBank(t, c)
			} else {
				w = newSQLWorkload(t, c)
			}
			checkBranches := startRandomBranches(t, c, w, counters)
			runWorkload(t, c, w, seed)
			checkBranches()
			if status, err := c.Admin.GetStatus(c.ctx); err == nil {
				require.Empty(t, status.ShortenedLogNodes)
			}
			w.addCounters(counters)
			c.AddCounters(counters)
			fingerprint = c.GetFingerprint()
		})
	})
	return fingerprint
}

func runWorkload(t *testing.T, c *Cluster, w workload, seed uint64) {
	var clients sync.WaitGroup
	deadline := time.Now().Add(faultDuration)
	for index := range clientCount {
		random := rand.New(rand.NewPCG(seed, uint64(16+index)))
		clients.Go(func() {
			w.runClient(index, random, func() bool {
				time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
				return time.Now().Before(deadline)
			})
		})
	}
	c.InjectFaults(seed, faultDuration, w.drawRoute)
	clients.Wait()
	w.checkFinalState()
	c.KillNodes()
	w.checkFinalState()
	for _, node := range c.ListAllNodes() {
		if node.Process.IsDead() {
			err := node.Wait()
			require.True(t, err == nil || errors.Is(err, wal.ErrFenced), "node %d: %v", node.ID, err)
		}
	}
}
