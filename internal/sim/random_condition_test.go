package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

// conditionWorkload increments one counter. Some increments require it to be at most a limit, which they record in a ledger row
// keyed (limit, ID). So a snapshot in which the counter exceeds a limit has every row that will ever have that limit.
type conditionWorkload struct {
	t       *testing.T
	cluster *Cluster

	lastID, latestCount atomic.Int64
	mu                  sync.Mutex
	snapshots           []conditionSnapshot
}

type conditionSnapshot struct {
	count  int64
	ledger []kv.Entry
}

func TestRandomConditionalIncrements(t *testing.T) {
	markParallel(t)
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/8, 1); seed++ {
		Run(t, drawOptions(seed), func(t *testing.T, c *Cluster) {
			c.Split(t, encodeRoute(1))
			mustRun(t, c, func(txn kv.Txn) error { return putAmount(t.Context(), txn, encodeKey(counterIndex, 0), 0) })
			runWorkload(t, c, &conditionWorkload{t: t, cluster: c}, seed)
		})
	}
}

func (w *conditionWorkload) drawRoute(random *rand.Rand) []byte {
	return encodeRoute(random.Int64N(w.latestCount.Load() + 2))
}

func (w *conditionWorkload) addCounters(Counters) {}

func (w *conditionWorkload) runClient(_ int, random *rand.Rand, isRunning func() bool) {
	for isRunning() {
		ctx, cancel := context.WithTimeout(w.t.Context(), 20*time.Second)
		var snapshot conditionSnapshot
		err := runOnce(ctx, w.cluster.PickNode().Engine, kv.Options{}, func(txn kv.Txn) (err error) {
			switch random.IntN(3) {
			case 0:
				_, err = addAmount(ctx, txn, encodeKey(counterIndex, 0), 1)
			case 1:
				err = w.incrementUpToLimit(ctx, txn, random)
			default:
				snapshot, err = readConditionSnapshot(ctx, txn)
			}
			return err
		})
		cancel()
		if err == nil && snapshot.count > 0 {
			w.latestCount.Store(snapshot.count)
			w.mu.Lock()
			w.snapshots = append(w.snapshots, snapshot)
			w.mu.Unlock()
		}
	}
}

func (w *conditionWorkload) incrementUpToLimit(ctx context.Context, txn kv.Txn, random *rand.Rand) error {
	limit := w.latestCount.Load() + random.Int64N(8)
	result, err := txn.Add(ctx, encodeKey(counterIndex, 0), []kv.Delta{{
		Column: amountColumn, Amount: 1, Condition: kv.Interval{Max: limit}, Bounds: kv.Interval{Max: 1 << 40},
	}})
	if err != nil || result != kv.Applied {
		return err
	}
	time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
	return putAmount(ctx, txn, encodeKey(ledgerIndex, limit, w.lastID.Add(1)), 0)
}

func readConditionSnapshot(ctx context.Context, txn kv.Txn) (snapshot conditionSnapshot, _ error) {
	value, err := txn.Get(ctx, encodeKey(counterIndex, 0), kv.ReadOptions{})
	if err == nil {
		snapshot.count = decodeAmount(value)
		snapshot.ledger, err = scanAll(ctx, txn, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
	}
	return snapshot, err
}

func (s conditionSnapshot) countRowsBelow(limit int64) (rowCount int) {
	for _, entry := range s.ledger {
		if decodeKey(entry.Key)[0] < limit {
			rowCount++
		}
	}
	return rowCount
}

func (w *conditionWorkload) checkFinalState() {
	var final conditionSnapshot
	mustRun(w.t, w.cluster, func(txn kv.Txn) (err error) {
		final, err = readConditionSnapshot(w.t.Context(), txn)
		return err
	})
	for _, snapshot := range w.snapshots {
		require.GreaterOrEqual(w.t, final.count, snapshot.count)
		require.Equal(w.t, final.countRowsBelow(snapshot.count), snapshot.countRowsBelow(snapshot.count),
			"increments that required a counter below %d, in the end and in a snapshot with that value", snapshot.count)
	}
}
