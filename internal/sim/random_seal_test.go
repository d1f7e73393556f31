package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// TestRandomReadsOnSealedNodes runs the bank with one kind of fault, which the mix of InjectFaults makes too rare: a node wakes after
// its seal, with a stopped clock, and still reaches its clients and peers. About 3 seeds in 10 detect a missing lease or freshness proof.
func TestRandomReadsOnSealedNodes(t *testing.T) {
	markParallel(t)
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		Run(t, Options{Seed: seed, NodeCount: 3, IgnoresStop: true, OmitsWitnesses: true}, func(t *testing.T, c *Cluster) {
			b, random := newBank(t, c), rand.New(rand.NewPCG(seed, 2))
			var clients sync.WaitGroup
			var isStopped atomic.Bool
			for index := range uint64(4) {
				random := rand.New(rand.NewPCG(seed, 16+index))
				clients.Go(func() {
					b.runClient(0, random, func() bool {
						time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
						return !isStopped.Load()
					})
				})
			}
			for range 4 {
				b.runReadsAcrossSeal(random)
			}
			isStopped.Store(true)
			clients.Wait()
			b.checkFinalState()
		})
	}
}

// runReadsAcrossSeal has the owner of an account sealed, while one of its transactions is open.
func (b *bank) runReadsAcrossSeal(random *rand.Rand) {
	c, route := b.cluster, b.drawRoute(random)
	ctx, cancel := context.WithTimeout(b.t.Context(), 20*time.Second)
	defer cancel()
	node := c.PickNode()
	_ = c.Admin.MovePartition(ctx, c.State.GetView().FindRange(route).Id, node.ID) // A refusal leaves another valid placement.
	time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
	txn, err := node.Engine.Begin(ctx, kv.Options{})
	if err != nil {
		return
	}
	defer txn.Rollback()
	if _, err = txn.Get(ctx, keys.Join(ledgerIndex, route), kv.ReadOptions{}); err != nil || txn.Confirm(ctx) != nil {
		return
	}
	node.Process.Pause(true)
	node.Process.SetTwoWayCuts(c.ListControllers(), true)
	node.Process.SetCutFromStorage(true)
	defer node.Process.Kill(false)
	WaitUntil(b.t, "the node is replaced", func() bool { return c.State.GetView().FindRange(route).Owner != node.ID })
	node.Process.Resume()
	time.Sleep(time.Duration(100+random.IntN(400)) * time.Millisecond)
	ctx, cancel = context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	var accountKeys [][]byte
	for account := range int64(accountCount) {
		accountKeys = append(accountKeys, encodeKey(accountIndex, account))
	}
	values, err := txn.GetBatch(ctx, accountKeys, kv.ReadOptions{Mode: kv.Shared})
	if err != nil {
		return
	}
	var total int64
	for _, value := range values {
		total += decodeAmount(value)
	}
	if txn.Confirm(ctx) == nil {
		assert.EqualValues(b.t, accountCount*initialBalance, total, "inconsistent locking reads")
	}
}
