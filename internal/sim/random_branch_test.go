package sim

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/check"
	"spate/internal/check/listappend"
	"spate/internal/history"
	"spate/internal/history/branch"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// comparedIndexCount covers the tables of the random workloads, and not the index that they drop, whose rows any compaction may discard.
const comparedIndexCount = 11

// createBranch runs branch.Create in process, and returns the prefix of the branch.
func (c *Cluster) createBranch(process *Process, name string, instant hlc.Timestamp) (prefix string, err error) {
	id := name + "-0123456789abcdef"
	prefix = layout.GetBranchPrefix(id)
	request := branch.Request{ID: id, Name: name, Instant: instant, Store: objstore.NewReliable(c.newStoreClient(process, prefix))}
	return prefix, branch.Create(process.Context(), objstore.NewReliable(process.Store), request)
}

func (c *Cluster) runBranch(t *testing.T, prefix string, test func(*testing.T, *Cluster)) {
	options := c.options
	options.NodeCount = 2
	runCluster(t, c.Store, prefix, options, test)
}

// snapshotRows is the result of reading all rows at one timestamp.
type snapshotRows struct {
	instant hlc.Timestamp
	rows    map[string]string
}

// readSnapshot repeats the read until it succeeds. The snapshot includes every commit that was acknowledged before the call.
func (c *Cluster) readSnapshot() (snapshot snapshotRows) {
	read := func(txn kv.Txn) error {
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		defer cancel()
		snapshot.rows = map[string]string{}
		for index := keys.IndexID(keys.FirstUserID); index < keys.FirstUserID+comparedIndexCount; index++ {
			entries, err := scanAll(ctx, txn, kv.ScanRequest{Span: keys.Span{Start: keys.Join(index, keys.AllRoutes().Start), End: keys.Join(index, keys.AllRoutes().End)}})
			if err != nil {
				return err
			}
			for _, entry := range entries {
				snapshot.rows[string(entry.Key)] = string(entry.Value)
			}
		}
		fixed, isFixed := txn.GetFixedSnapshot()
		if snapshot.instant = fixed.Timestamp; !isFixed {
			return errors.New("the snapshot is not fixed")
		}
		return nil
	}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		node := c.PickNode() // the storage requests of a killed node are retried until their context ends
		if err := runOnce(node.Process.Context(), node.Engine, kv.Options{FixesSnapshot: true}, read); err == nil || c.ctx.Err() != nil {
			return snapshot
		} else if time.Now().After(deadline) {
			panic("sim: no snapshot could be read within two minutes: " + err.Error())
		}
	}
}

// branchableWorkload can check a branch of its cluster.
type branchableWorkload interface {
	workload
	// captureHistory returns a function that may be called once the clients have ended. The checkFinalState of its result requires
	// of a branch what was acknowledged before captureHistory, and allows whatever may have committed later.
	captureHistory() func(*Cluster) workload
}

// startRandomBranches creates two branches at random times of the faults: one as of then, which may be a restored backup, and one of an
// earlier snapshot. The result checks them.
func startRandomBranches(t *testing.T, c *Cluster, w branchableWorkload, counters Counters) (checkBranches func()) {
	var creations sync.WaitGroup
	var checks [2]func()
	for index, name := range []string{"Latest", "Past"} {
		random := rand.New(rand.NewPCG(c.options.Seed, uint64(8+index)))
		creations.Go(func() {
			time.Sleep(time.Duration(random.Int64N(int64(faultDuration))))
			newChecker, capturedAt, snapshot := w.captureHistory(), time.Now(), snapshotRows{instant: history.Latest}
			if name == "Past" {
				snapshot = c.readSnapshot()
				time.Sleep(time.Duration(random.Int64N(int64(faultDuration))))
			}
			var prefix string
			var err error
			counterName := "branch." + name
			runCopy := func(test func(*testing.T, *Cluster)) { c.runBranch(t, prefix, test) }
			if name == "Latest" && random.IntN(2) == 0 {
				counterName = "backup.Restores"
				store := memstore.New(StoreOptions)
				_, err = newBackupClient(c, store).Create(c.ctx)
				runCopy = func(test func(*testing.T, *Cluster)) { c.runRestoredCluster(t, store, time.Time{}, test) }
			} else {
				prefix, err = c.createBranch(c.NewProcess("operator"), name, snapshot.instant)
			}
			age := time.Since(capturedAt)
			checks[index] = func() {
				if errors.Is(err, history.ErrOutsideHistory) && age > c.options.HistoryPeriod {
					return
				}
				require.NoError(t, err)
				runCopy(func(t *testing.T, created *Cluster) {
					if snapshot.rows != nil {
						require.Equal(t, snapshot.rows, created.readSnapshot().rows)
					}
					newChecker(created).checkFinalState()
				})
				counters[counterName]++
			}
		})
	}
	return func() {
		creations.Wait()
		for _, checkBranch := range checks {
			checkBranch()
		}
	}
}

func (b *bank) captureHistory() func(*Cluster) workload {
	b.mu.Lock()
	defer b.mu.Unlock()
	known, isSoldOut := slices.Clone(b.outcomes), b.isSoldOut
	return func(c *Cluster) workload {
		checker := &bank{t: b.t, cluster: c, outcomes: slices.Clone(b.outcomes), isSoldOut: isSoldOut}
		for id, final := range b.outcomes {
			if final == committed && (id >= len(known) || known[id] != committed) {
				checker.outcomes[id] = inDoubt
			}
		}
		return checker
	}
}

func (w *sqlWorkload) captureHistory() func(*Cluster) workload {
	w.mu.Lock()
	defer w.mu.Unlock()
	checker := &sqlWorkload{
		t: w.t, counters: maps.Clone(w.counters), history: slices.Clone(w.history), increments: w.increments, sales: maps.Clone(w.sales),
		claims: slices.Clone(w.claims), numberRequests: slices.Clone(w.numberRequests), knownPrice: w.knownPrice,
	}
	return func(c *Cluster) workload {
		checker.cluster, checker.admin = c, startSQLClient(w.t, c)
		checker.admin.mustRunScript("SELECT 1")
		for _, later := range w.history[len(checker.history):] {
			if later.Outcome == check.Committed {
				later.Outcome = check.Unknown
				later.Operations = slices.DeleteFunc(slices.Clone(later.Operations), func(operation listappend.Operation) bool { return !operation.IsAppend })
			}
			checker.history = append(checker.history, later)
		}
		for id := range checker.increments {
			checker.increments[id].possible = w.increments[id].possible
		}
		for sale, outcome := range w.sales {
			if outcome == check.Aborted {
				checker.sales[sale] = outcome
			}
		}
		for _, later := range w.claims[len(checker.claims):] {
			if later.err = errRolledBack; getOutcome(w.claims[len(checker.claims)].err) != check.Aborted {
				later.err = kv.ErrInDoubt
			}
			checker.claims = append(checker.claims, later)
		}
		return checker
	}
}
