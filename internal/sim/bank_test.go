package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

const (
	accountCount   = 24
	initialBalance = 20
	initialStock   = 150
	// stockAccount is the route of the counter that purchases decrement.
	stockAccount = accountCount / 2
)

type outcome uint8

const (
	inDoubt outcome = iota
	committed
	refused
)

// bank moves money between accounts and sells a limited stock. Every change also inserts a ledger row
// keyed (account, change ID), so that the final state shows which changes committed.
type bank struct {
	t       *testing.T
	cluster *Cluster

	mu       sync.Mutex
	outcomes []outcome
	// acknowledged holds the ledger keys of the committed changes, in order of acknowledgement.
	acknowledged [][]byte
	isSoldOut    bool
	auditCount   int
}

func (b *bank) drawRoute(random *rand.Rand) []byte { return encodeRoute(random.Int64N(accountCount)) }

func newBank(t *testing.T, c *Cluster) *bank {
	c.Split(t, encodeRoute(accountCount/3), encodeRoute(2*accountCount/3))
	mustRun(t, c, func(txn kv.Txn) error {
		mutations := []kv.Mutation{{Key: encodeKey(counterIndex, stockAccount), Value: encodeAmount(initialStock)}}
		for account := range int64(accountCount) {
			mutations = append(mutations, kv.Mutation{Key: encodeKey(accountIndex, account), Value: encodeAmount(initialBalance)})
		}
		return txn.Write(t.Context(), mutations)
	})
	return &bank{t: t, cluster: c}
}

var errDeclined = errors.New("the condition of the change is false")

// runLedgerChange runs body, which must insert the ledger row ledgerKey if it returns nil, and records the outcome.
func (b *bank) runLedgerChange(ctx context.Context, random *rand.Rand, account int64, body func(txn kv.Txn, ledgerKey []byte) error) {
	b.mu.Lock()
	id := len(b.outcomes)
	b.outcomes = append(b.outcomes, inDoubt)
	b.mu.Unlock()
	key := encodeKey(ledgerIndex, account, int64(id))
	options := kv.Options{LockReads: random.IntN(8) == 0, MayTakeOverLocks: random.IntN(4) > 0}
	err := runOnce(ctx, b.cluster.PickNode().Engine, options, func(txn kv.Txn) error {
		txn.Speculate(random.IntN(2) == 0)
		return body(txn, key)
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case err == nil:
		b.outcomes[id], b.acknowledged = committed, append(b.acknowledged, key)
	case !errors.Is(err, kv.ErrInDoubt):
		b.outcomes[id] = refused
	}
}

func insertLedgerRow(ctx context.Context, txn kv.Txn, key []byte, amount, target int64) error {
	return txn.Write(ctx, []kv.Mutation{{Key: key, Value: row.AppendInteger(encodeAmount(amount), targetColumn, target), MustNotExist: true}})
}

// addAmountOptimistically relies on the validation of its read.
func addAmountOptimistically(ctx context.Context, txn kv.Txn, key []byte, amount int64) (bool, error) {
	value, err := txn.Get(ctx, key, kv.ReadOptions{})
	if err != nil || decodeAmount(value)+amount < 0 {
		return false, err
	}
	return true, putAmount(ctx, txn, key, decodeAmount(value)+amount)
}

func (b *bank) transfer(ctx context.Context, random *rand.Rand) {
	source, target, amount := random.Int64N(accountCount), random.Int64N(accountCount), 1+random.Int64N(10)
	b.runLedgerChange(ctx, random, source, func(txn kv.Txn, ledgerKey []byte) error {
		for _, step := range [][2]int64{{source, -amount}, {target, amount}} {
			add := []func(context.Context, kv.Txn, []byte, int64) (bool, error){addAmount, addAmountWithLock, addAmountOptimistically}[random.IntN(3)]
			if isApplied, err := add(ctx, txn, encodeKey(accountIndex, step[0]), step[1]); err != nil {
				return err
			} else if !isApplied {
				return errDeclined
			}
			time.Sleep(time.Duration(random.IntN(3)) * time.Millisecond)
		}
		return insertLedgerRow(ctx, txn, ledgerKey, amount, target)
	})
}

// purchase records a sale as a ledger row with amount 0. Some purchases roll back after their decrement.
func (b *bank) purchase(ctx context.Context, random *rand.Rand) {
	b.runLedgerChange(ctx, random, random.Int64N(accountCount), func(txn kv.Txn, ledgerKey []byte) error {
		isApplied, err := addAmount(ctx, txn, encodeKey(counterIndex, stockAccount), -1)
		switch {
		case err != nil:
			return err
		case isApplied && random.IntN(4) > 0:
			return insertLedgerRow(ctx, txn, ledgerKey, 0, 0)
		case isApplied:
			time.Sleep(20 * time.Millisecond)
		case txn.Confirm(ctx) == nil:
			b.mu.Lock()
			b.isSoldOut = true
			b.mu.Unlock()
		}
		return errDeclined
	})
}

// auditSnapshot checks that a confirmed snapshot is consistent and holds the commits acknowledged before it began.
func (b *bank) auditSnapshot(ctx context.Context, random *rand.Rand) {
	b.mu.Lock()
	recent := b.acknowledged[max(len(b.acknowledged)-1-random.IntN(3), 0):]
	b.mu.Unlock()
	var accounts []kv.Entry
	var ledgerRows [][]byte
	err := runOnce(ctx, b.cluster.PickNode().Engine, kv.Options{Deferrable: random.IntN(8) == 0}, func(txn kv.Txn) (err error) {
		if ledgerRows, err = txn.GetBatch(ctx, recent, kv.ReadOptions{}); err == nil && random.IntN(2) == 0 {
			accounts, err = scanAll(ctx, txn, kv.ScanRequest{Span: getIndexSpan(accountIndex), Reverse: random.IntN(2) == 0})
		}
		return err
	})
	if err != nil {
		return
	}
	for index, value := range ledgerRows {
		assert.NotNil(b.t, value, "stale read: acknowledged change %v is missing", decodeKey(recent[index]))
	}
	if accounts != nil {
		total := int64(0)
		for _, account := range accounts {
			assert.GreaterOrEqual(b.t, decodeAmount(account.Value), int64(0))
			total += decodeAmount(account.Value)
		}
		assert.EqualValues(b.t, accountCount*initialBalance, total, "inconsistent snapshot")
	}
	b.mu.Lock()
	b.auditCount++
	b.mu.Unlock()
}

func (b *bank) runClient(_ int, random *rand.Rand, isRunning func() bool) {
	for isRunning() {
		ctx, cancel := context.WithTimeout(b.t.Context(), 20*time.Second)
		pickRandom(random, []func(context.Context, *rand.Rand){b.transfer, b.transfer, b.purchase, b.auditSnapshot})(ctx, random)
		cancel()
	}
}

func (b *bank) addCounters(counters Counters) {
	counters["bank.Acknowledged"] += uint64(len(b.acknowledged))
	counters["bank.Audits"] += uint64(b.auditCount)
}

// checkFinalState reconciles the recorded outcomes with the ledger, and the ledger with the balances.
func (b *bank) checkFinalState() {
	t := b.t
	var ledger, accounts []kv.Entry
	var stock []byte
	mustRun(t, b.cluster, func(txn kv.Txn) (err error) {
		if ledger, err = scanAll(t.Context(), txn, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)}); err != nil {
			return err
		}
		if accounts, err = scanAll(t.Context(), txn, kv.ScanRequest{Span: getIndexSpan(accountIndex)}); err != nil {
			return err
		}
		stock, err = txn.Get(t.Context(), encodeKey(counterIndex, stockAccount), kv.ReadOptions{})
		return err
	})
	changes, saleCount, isPresent := make([]int64, accountCount), int64(0), make([]bool, len(b.outcomes))
	for _, entry := range ledger {
		key, amount := decodeKey(entry.Key), decodeAmount(entry.Value)
		isPresent[key[1]] = true
		changes[key[0]] -= amount
		changes[row.FindField(entry.Value, targetColumn).Integer] += amount
		if amount == 0 {
			saleCount++
		}
	}
	for id, recorded := range b.outcomes {
		require.False(t, recorded == committed && !isPresent[id], "acknowledged change %d is lost", id)
		require.False(t, recorded == refused && isPresent[id], "refused change %d committed", id)
	}
	require.Len(t, accounts, accountCount)
	for account, entry := range accounts {
		require.Equal(t, initialBalance+changes[account], decodeAmount(entry.Value), "balance of account %d", account)
	}
	require.Equal(t, initialStock-saleCount, decodeAmount(stock))
	require.LessOrEqual(t, saleCount, int64(initialStock), "oversold")
	require.False(t, b.isSoldOut && saleCount < initialStock, "false sold out")
}
