package sim

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/objstore/memstore"
)

const (
	// A branch has two partitions, and the sum of its accounts is constant.
	branchCount       = 8
	accountsPerBranch = 6
	// tickInterval is the latency of every message if Options.MaxNetworkLatency is 1 ns.
	tickInterval        = 100 * time.Microsecond
	transactionsPerTick = 20
)

// parallelWorkload keeps many goroutines runnable at one instant of virtual time, so that they run on several cores at once.
// Storage has no latency, messages arrive at multiples of tickInterval, and clients do not wait for their commits.
type parallelWorkload struct {
	*Cluster
	t      *testing.T
	owners [branchCount]*Node

	pendingCommits sync.WaitGroup
	lastID         atomic.Int64
	reshapeMu      sync.Mutex
	// The remaining fields sum the committed transactions.
	balanceChanges [branchCount][accountsPerBranch]atomic.Int64
	ticketCounts   [branchCount]atomic.Int64
	commitCount    atomic.Int64
}

func TestParallelTransactionsAreSerializable(t *testing.T) {
	Run(t, Options{Seed: *firstSeed, NodeCount: 2, MaxNetworkLatency: time.Nanosecond, IsPlacementManual: true}, func(t *testing.T, c *Cluster) {
		w := &parallelWorkload{Cluster: c, t: t}
		w.loadBranches()
		c.Store.SetOptions(memstore.Options{})
		var clients sync.WaitGroup
		for index := range uint64(16) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(*firstSeed, index))
				for range 40 {
					for range transactionsPerTick {
						w.runTransaction(random)
					}
					w.splitAndMerge(random)
					w.abortRunningWrite(random)
					time.Sleep(tickInterval)
				}
			})
		}
		clients.Wait()
		w.pendingCommits.Wait()
		require.Greater(t, w.commitCount.Load(), int64(4_000))
		for branch := range int64(branchCount) {
			w.checkBranch(branch)
		}
	})
}

func getBranchSpan(index keys.IndexID, branch int64) keys.Span {
	return keys.Span{Start: encodeKey(index, branch), End: encodeKey(index, branch+1)}
}

// loadBranches puts all partitions on one node, except the second one of each odd branch.
func (w *parallelWorkload) loadBranches() {
	s := &scenario{Cluster: w.Cluster, t: w.t, nodes: w.ListNodes()}
	var mutations []kv.Mutation
	for branch := range int64(branchCount) {
		middle := encodeRoute(branch, accountsPerBranch/2)
		w.Split(w.t, encodeRoute(branch), middle, encodeRoute(branch+1))
		s.move(encodeRoute(branch), s.nodes[0])
		s.move(middle, s.nodes[branch%2])
		w.owners[branch] = s.nodes[branch%4/3]
		for account := range int64(accountsPerBranch) {
			mutations = append(mutations, kv.Mutation{Key: encodeKey(accountIndex, branch, account), Value: encodeAmount(initialBalance)})
		}
	}
	mustRun(w.t, w.Cluster, func(txn kv.Txn) error { return txn.Write(w.ctx, mutations) })
	time.Sleep(convergenceDelay)
}

// splitAndMerge moves the locks of a partition to other shards twice, and leaves its range as the controller knows it.
func (w *parallelWorkload) splitAndMerge(random *rand.Rand) {
	w.reshapeMu.Lock()
	defer w.reshapeMu.Unlock()
	branch := random.Int64N(branchCount)
	whole, engine := w.State.GetView().FindRange(encodeRoute(branch)), w.owners[0].Engine
	left, right := whole.CloneVT(), whole.CloneVT()
	left.End = encodeRoute(branch, 1)
	right.Start = left.End
	halves := []*cluster.Range{left, right}
	for _, intent := range []*cluster.Intent{{Inputs: []*cluster.Range{whole}, Outputs: halves}, {Inputs: halves, Outputs: []*cluster.Range{whole}}} {
		assert.NoError(w.t, (<-engine.Reshape([]*cluster.Intent{intent}, func() bool { return true })).Err)
		engine.ListLockWaits(false)
		runtime.Gosched()
	}
}

// abortRunningWrite sends a long write and its abort so that both reach the participant at one instant.
func (w *parallelWorkload) abortRunningWrite(random *rand.Rand) {
	txn, err := w.owners[branchCount-1].Engine.Begin(w.ctx, kv.Options{})
	if !assert.NoError(w.t, err) {
		return
	}
	defer txn.Rollback()
	branch, mutations := random.Int64N(branchCount), make([]kv.Mutation, 200)
	for index := range mutations {
		mutations[index] = kv.Mutation{Key: encodeKey(ledgerIndex, branch, 0, w.lastID.Add(1)), Value: encodeAmount(0), MustNotExist: true}
	}
	ctx, cancel := context.WithCancel(w.ctx)
	go cancel()
	assert.Error(w.t, txn.Write(ctx, mutations))
}

// A parallelBody returns the function that records or checks its results once it has committed.
type parallelBody func(txn kv.Txn, random *rand.Rand, branch int64) (onCommit func(), err error)

func (w *parallelWorkload) runTransaction(random *rand.Rand) {
	branch := random.Int64N(branchCount)
	txn, err := w.owners[branch].Engine.Begin(w.ctx, kv.Options{LockReads: random.IntN(16) == 0, MayTakeOverLocks: random.IntN(4) > 0})
	if !assert.NoError(w.t, err) {
		return
	}
	txn.Speculate(random.IntN(2) == 0)
	onCommit, err := pickRandom(random, []parallelBody{w.transferAmount, w.transferAmount, w.transferClaimed, w.auditBranch, w.replaceTicket})(txn, random, branch)
	if err == nil {
		txn.AllowDeferral(true)
		err = txn.Commit(w.ctx, kv.RequestRecord{})
	} else {
		txn.Rollback()
	}
	txn.Release()
	w.pendingCommits.Add(1)
	recordOutcome := func(err error) {
		defer w.pendingCommits.Done()
		if err == nil {
			w.commitCount.Add(1)
			onCommit()
		} else if !isRetryable(err) {
			assert.ErrorIs(w.t, err, errDeclined)
		}
	}
	if errors.Is(err, kv.ErrDeferred) {
		txn.NotifyDeferred(recordOutcome)
	} else {
		recordOutcome(err)
	}
}

func (w *parallelWorkload) transferAmount(txn kv.Txn, random *rand.Rand, branch int64) (func(), error) {
	source, target, amount := random.Int64N(accountsPerBranch), random.Int64N(accountsPerBranch), 1+random.Int64N(5)
	for _, step := range [][2]int64{{source, -amount}, {target, amount}} {
		add := pickRandom(random, []func(context.Context, kv.Txn, []byte, int64) (bool, error){addAmount, addAmountWithLock, addAmountOptimistically})
		isApplied, err := add(w.ctx, txn, encodeKey(accountIndex, branch, step[0]), step[1])
		if err != nil {
			return nil, err
		} else if !isApplied {
			return nil, errDeclined
		}
	}
	return func() {
		w.balanceChanges[branch][source].Add(-amount)
		w.balanceChanges[branch][target].Add(amount)
	}, nil
}

// transferClaimed takes 1 from the first unlocked account. Its scan must have returned the latest balance.
func (w *parallelWorkload) transferClaimed(txn kv.Txn, random *rand.Rand, branch int64) (func(), error) {
	scan := kv.ScanRequest{Span: getBranchSpan(accountIndex, branch), Limit: 1, ReadOptions: kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.Skip}}
	claimed, err := txn.Scan(w.ctx, &scan, nil)
	if err != nil || len(claimed) == 0 || decodeAmount(claimed[0].Value) == 0 {
		return nil, cmp.Or(err, errDeclined)
	}
	source, target := decodeKey(claimed[0].Key)[1], random.Int64N(accountsPerBranch/2)
	if err := putAmount(w.ctx, txn, claimed[0].Key, decodeAmount(claimed[0].Value)-1); err != nil {
		return nil, err
	}
	_, err = addAmount(w.ctx, txn, encodeKey(accountIndex, branch, target), 1)
	return func() {
		w.balanceChanges[branch][source].Add(-1)
		w.balanceChanges[branch][target].Add(1)
	}, err
}

// auditBranch reads the accounts twice, by key and by a scan.
func (w *parallelWorkload) auditBranch(txn kv.Txn, random *rand.Rand, branch int64) (func(), error) {
	var balances, scannedBalances [accountsPerBranch]int64
	total := int64(0)
	for _, account := range random.Perm(accountsPerBranch) {
		value, err := txn.Get(w.ctx, encodeKey(accountIndex, branch, int64(account)), kv.ReadOptions{})
		if err != nil {
			return nil, err
		}
		balances[account] = decodeAmount(value)
		total += balances[account]
	}
	entries, err := scanAll(w.ctx, txn, kv.ScanRequest{Span: getBranchSpan(accountIndex, branch), Reverse: random.IntN(2) == 0})
	for _, entry := range entries {
		scannedBalances[decodeKey(entry.Key)[1]] = decodeAmount(entry.Value)
	}
	return func() {
		assert.EqualValues(w.t, accountsPerBranch*initialBalance, total, "inconsistent snapshot")
		assert.Equal(w.t, balances, scannedBalances, "non-repeatable read")
	}, err
}

// replaceTicket deletes the branch's only ticket, or inserts one at a new key if there is none. A missed phantom leaves two.
func (w *parallelWorkload) replaceTicket(txn kv.Txn, random *rand.Rand, branch int64) (func(), error) {
	tickets, err := scanAll(w.ctx, txn, kv.ScanRequest{Span: getBranchSpan(ledgerIndex, branch)})
	if err != nil {
		return nil, err
	}
	mutation := kv.Mutation{Key: encodeKey(ledgerIndex, branch, random.Int64N(accountsPerBranch), w.lastID.Add(1)), Value: encodeAmount(0)}
	countChange := int64(1)
	if len(tickets) > 0 {
		mutation, countChange = kv.Mutation{Key: slices.Clone(tickets[0].Key)}, -1
	}
	return func() {
		assert.LessOrEqual(w.t, len(tickets), 1, "write skew")
		w.ticketCounts[branch].Add(countChange)
	}, txn.Write(w.ctx, []kv.Mutation{mutation})
}

func (w *parallelWorkload) checkBranch(branch int64) {
	var accounts, tickets []kv.Entry
	mustRun(w.t, w.Cluster, func(txn kv.Txn) (err error) {
		accounts, err = scanAll(w.ctx, txn, kv.ScanRequest{Span: getBranchSpan(accountIndex, branch)})
		if err == nil {
			tickets, err = scanAll(w.ctx, txn, kv.ScanRequest{Span: getBranchSpan(ledgerIndex, branch)})
		}
		return err
	})
	require.Len(w.t, tickets, int(w.ticketCounts[branch].Load()))
	require.Len(w.t, accounts, accountsPerBranch)
	for account, entry := range accounts {
		require.Equal(w.t, initialBalance+w.balanceChanges[branch][account].Load(), decodeAmount(entry.Value), "account %d of branch %d", account, branch)
		require.GreaterOrEqual(w.t, decodeAmount(entry.Value), int64(0))
	}
}
