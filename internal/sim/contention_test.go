package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

const (
	hotAccountCount = 3
	hotBalance      = 10
	// Transactions keep the number of active tokens at minTokenCount or one more.
	minTokenCount = 2
	// maxContendedAttempts bounds the attempts of one transaction in a run without faults.
	maxContendedAttempts = 40
)

// contendedWorkload mixes every lock mode on a few rows. Accounts keep their total. Tokens, keyed (route, ID, class), are
// active if their class is 0 and their amount is positive, and their count is kept by reads with a predicate.
type contendedWorkload struct {
	t         *testing.T
	cluster   *Cluster
	hasFaults bool

	lastID, commitCount atomic.Int64
}

func newContendedWorkload(t *testing.T, c *Cluster, hasFaults bool) *contendedWorkload {
	c.Split(t, encodeRoute(0), encodeRoute(1), encodeRoute(2))
	for index, node := range c.ListNodes() {
		require.NoError(t, c.Admin.MovePartition(t.Context(), c.State.GetView().FindRange(encodeRoute(int64(index))).Id, node.ID))
	}
	w := &contendedWorkload{t: t, cluster: c, hasFaults: hasFaults}
	var mutations []kv.Mutation
	for account := range int64(hotAccountCount) {
		mutations = append(mutations, kv.Mutation{Key: getAccountKey(account), Value: encodeAmount(hotBalance)})
	}
	for route := range int64(minTokenCount) {
		mutations = append(mutations, kv.Mutation{Key: encodeKey(counterIndex, route, 0, 0), Value: encodeAmount(1)})
	}
	mustRun(t, c, func(txn kv.Txn) error { return txn.Write(t.Context(), mutations) })
	return w
}

func (w *contendedWorkload) drawRoute(random *rand.Rand) []byte {
	return encodeRoute(random.Int64N(hotAccountCount))
}

func sumAccounts(ctx context.Context, txn kv.Txn, usesScan bool) (total int64, err error) {
	if usesScan {
		entries, err := scanAll(ctx, txn, kv.ScanRequest{Span: getIndexSpan(accountIndex), Limit: 2, Reverse: true})
		for _, entry := range entries {
			total += decodeAmount(entry.Value)
		}
		return total, err
	}
	values, err := txn.GetBatch(ctx, [][]byte{getAccountKey(0), getAccountKey(1), getAccountKey(2)}, kv.ReadOptions{})
	for _, value := range values {
		total += decodeAmount(value)
	}
	return total, err
}

func listActiveTokens(ctx context.Context, txn kv.Txn) ([]kv.Entry, error) {
	return scanAll(ctx, txn, kv.ScanRequest{
		Span:          getIndexSpan(counterIndex),
		Conditions:    []row.Condition{{Operand: row.Field{Column: amountColumn}, Accepted: row.Greater}},
		KeyConditions: []kv.KeyCondition{{Element: 2, Operand: keys.AppendInteger(nil, 0), Accepted: row.Equal}},
	})
}

// A contendedStep returns a description of the anomaly that it saw, which counts only if its transaction commits.
type contendedStep func(context.Context, kv.Txn, *rand.Rand) (anomaly string, err error)

func (w *contendedWorkload) transfer(ctx context.Context, txn kv.Txn, random *rand.Rand) (string, error) {
	adders := []func(context.Context, kv.Txn, []byte, int64) (bool, error){addAmount, addAmountWithLock, addAmountOptimistically}
	amount := 1 + random.Int64N(4)
	isApplied, err := pickRandom(random, adders)(ctx, txn, getAccountKey(random.Int64N(hotAccountCount)), -amount)
	if err == nil && isApplied {
		_, err = pickRandom(random, adders)(ctx, txn, getAccountKey(random.Int64N(hotAccountCount)), amount)
	}
	return "", err
}

func (w *contendedWorkload) lockAccount(ctx context.Context, txn kv.Txn, random *rand.Rand) (string, error) {
	options := kv.ReadOptions{Mode: pickRandom(random, []kv.ReadMode{kv.Shared, kv.Exclusive})}
	_, err := txn.Get(ctx, getAccountKey(random.Int64N(hotAccountCount)), options)
	return "", err
}

func (w *contendedWorkload) auditAccounts(ctx context.Context, txn kv.Txn, random *rand.Rand) (string, error) {
	total, err := sumAccounts(ctx, txn, random.IntN(2) == 0)
	if err == nil && total != hotAccountCount*hotBalance {
		return fmt.Sprintf("total %d", total), nil
	}
	return "", err
}

func describeTokenAnomaly(tokens []kv.Entry) string {
	if len(tokens) != minTokenCount && len(tokens) != minTokenCount+1 {
		return fmt.Sprintf("%d tokens", len(tokens))
	}
	return ""
}

func (w *contendedWorkload) auditTokens(ctx context.Context, txn kv.Txn, _ *rand.Rand) (string, error) {
	tokens, err := listActiveTokens(ctx, txn)
	return describeTokenAnomaly(tokens), err
}

func (w *contendedWorkload) insertToken(ctx context.Context, txn kv.Txn, random *rand.Rand, class, amount int64) error {
	key := encodeKey(counterIndex, random.Int64N(hotAccountCount), w.lastID.Add(1), class)
	return txn.Write(ctx, []kv.Mutation{{Key: key, Value: encodeAmount(amount), MustNotExist: true}})
}

func (w *contendedWorkload) toggleToken(ctx context.Context, txn kv.Txn, random *rand.Rand) (string, error) {
	tokens, err := listActiveTokens(ctx, txn)
	switch choice := random.IntN(3); {
	case err != nil:
	case len(tokens) <= minTokenCount:
		err = w.insertToken(ctx, txn, random, 0, 1)
	case choice == 0:
		err = txn.Write(ctx, []kv.Mutation{{Key: pickRandom(random, tokens).Key}})
	case choice == 1:
		err = putAmount(ctx, txn, pickRandom(random, tokens).Key, 0)
	default:
		_, err = addAmount(ctx, txn, pickRandom(random, tokens).Key, -1)
	}
	return describeTokenAnomaly(tokens), err
}

func (w *contendedWorkload) insertInactiveToken(ctx context.Context, txn kv.Txn, random *rand.Rand) (string, error) {
	class := random.Int64N(2)
	return "", w.insertToken(ctx, txn, random, class, class)
}

// runTransaction retries one or two random steps as a session does.
func (w *contendedWorkload) runTransaction(seed uint64) {
	ctx, cancel := context.WithTimeout(w.t.Context(), 20*time.Second)
	defer cancel()
	steps := []contendedStep{w.transfer, w.transfer, w.lockAccount, w.auditAccounts, w.auditTokens, w.toggleToken, w.insertInactiveToken}
	node, options := w.cluster.PickNode(), kv.Options{MayTakeOverLocks: seed%16 != 0, FixesSnapshot: seed%5 == 0}
	for attemptCount := 1; ; attemptCount++ {
		random, anomalies := rand.New(rand.NewPCG(seed, 0)), ""
		err := runOnce(ctx, node.Engine, options, func(txn kv.Txn) (err error) {
			txn.Speculate(random.IntN(2) == 0)
			for remainingCount := 1 + random.IntN(2); remainingCount > 0 && err == nil; remainingCount-- {
				var anomaly string
				anomaly, err = pickRandom(random, steps)(ctx, txn, random)
				anomalies += anomaly
			}
			options.Priority = txn.GetPriority()
			options.UpdateIndexes |= txn.GetStatistics().UpdatedIndexes
			return err
		})
		if err == nil {
			assert.Empty(w.t, anomalies, "a committed transaction saw a state that no serial order produces")
			w.commitCount.Add(1)
			return
		} else if !isRetryable(err) || attemptCount == maxContendedAttempts {
			assert.True(w.t, w.hasFaults, "attempt %d failed: %v", attemptCount, err)
			return
		}
		options.LockReads = attemptCount >= 2
		time.Sleep(time.Duration(attemptCount-1) * time.Millisecond)
	}
}

func (w *contendedWorkload) runClient(_ int, random *rand.Rand, isRunning func() bool) {
	for isRunning() {
		var transactions sync.WaitGroup
		for range 2 {
			seed := random.Uint64()
			transactions.Go(func() { w.runTransaction(seed) })
		}
		transactions.Wait()
	}
}

func (w *contendedWorkload) checkFinalState() {
	var total int64
	var tokens []kv.Entry
	mustRun(w.t, w.cluster, func(txn kv.Txn) (err error) {
		if total, err = sumAccounts(w.t.Context(), txn, true); err == nil {
			tokens, err = listActiveTokens(w.t.Context(), txn)
		}
		return err
	})
	require.EqualValues(w.t, hotAccountCount*hotBalance, total)
	require.Empty(w.t, describeTokenAnomaly(tokens))
}

func (w *contendedWorkload) addCounters(counters Counters) {
	counters["contention.Commits"] += uint64(w.commitCount.Load())
}

// An odd seed has faults. An even one has only skewed clocks, and every transaction must commit (I14).
func TestRandomContention(t *testing.T) {
	markParallel(t)
	counters := Counters{}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			Run(t, Options{Seed: seed, NodeCount: hotAccountCount}, func(t *testing.T, c *Cluster) {
				w := newContendedWorkload(t, c, seed%2 == 1)
				if w.hasFaults {
					runWorkload(t, c, w, seed)
				} else {
					runWithSkewedClocks(c, w, seed)
				}
				w.addCounters(counters)
				c.AddCounters(counters)
			})
		})
	}
	for _, name := range []string{"contention.Commits", "txn.LockTakeovers", "txn.Conflicts", "txn.Deadlocks", "txn.CascadingAborts", "txn.RefusedPrepares"} {
		t.Log(name, counters[name])
		assert.Positive(t, counters[name], name)
	}
}

func runWithSkewedClocks(c *Cluster, w workload, seed uint64) {
	c.PickNode().Process.JumpClock(time.Duration(seed%4) * 20 * time.Millisecond)
	var clients sync.WaitGroup
	deadline := time.Now().Add(5 * time.Second)
	for index := range clientCount {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		clients.Go(func() { w.runClient(index, random, func() bool { return time.Now().Before(deadline) }) })
	}
	clients.Wait()
	w.checkFinalState()
}
