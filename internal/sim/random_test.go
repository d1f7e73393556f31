package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/wal"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 8, "number of seeds of TestRandomFaults")
)

func drawAccountRoute(random *rand.Rand) []byte { return encodeRoute(random.Int64N(accountCount)) }

func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { runRandomFaults(t, seed) })
	}
}

// runRandomFaults returns the fingerprint of the run.
func runRandomFaults(t *testing.T, seed uint64) (fingerprint uint64) {
	Run(t, Options{Seed: seed, NodeCount: 3}, func(t *testing.T, c *Cluster) {
		const duration = 12 * time.Second
		c.Split(t, encodeRoute(accountCount/3), encodeRoute(2*accountCount/3))
		b := newBank(t, c)
		var clients sync.WaitGroup
		clients.Go(func() { b.runClients(seed, 8, duration) })
		c.InjectFaults(seed, duration, drawAccountRoute)
		clients.Wait()
		b.checkFinalState()
		c.KillNodes()
		b.checkFinalState()
		for _, node := range c.ListAllNodes() {
			if node.Process.IsDead() {
				err := node.Wait()
				require.True(t, err == nil || errors.Is(err, wal.ErrFenced), "node %d: %v", node.ID, err)
			}
		}
		fingerprint = c.GetFingerprint()
		t.Logf("%d of %d changes acknowledged, %d audits, %v, fingerprint %x", len(b.acknowledged), len(b.outcomes), b.auditCount, c.State.GetView().Counters, fingerprint)
	})
	return fingerprint
}
