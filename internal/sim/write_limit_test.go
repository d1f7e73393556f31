package sim

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"spate/internal/base/latency"
	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// measureCommitP99 inserts a row every 20 ms on each node.
func (s *scenario) measureCommitP99(duration time.Duration) time.Duration {
	const commitInterval = 20 * time.Millisecond
	latencies := make([]time.Duration, int(duration/commitInterval)*len(s.nodes))
	var commits sync.WaitGroup
	for index := range latencies {
		commits.Go(func() {
			account, start := index%len(s.nodes), time.Now()
			assert.NoError(s.t, runOnce(s.ctx, s.nodes[account].Engine, kv.Options{}, func(txn kv.Txn) error {
				return putAmount(s.ctx, txn, encodeKey(ledgerIndex, int64(account), start.UnixNano()), 1)
			}))
			latencies[index] = time.Since(start)
		})
		time.Sleep(commitInterval / time.Duration(len(s.nodes)))
	}
	commits.Wait()
	slices.Sort(latencies)
	return latency.GetQuantile(latencies, 0.99)
}

func TestCollectionAndFailoverShareAWriteLimitWithCommits(t *testing.T) {
	markParallel(t)
	for _, c := range []struct {
		writeRatePerNode    int
		maxP99, maxFailover time.Duration
	}{{58, 200 * time.Millisecond, 3 * time.Second}, {12, time.Second, 15 * time.Second}} {
		t.Run(fmt.Sprint(c.writeRatePerNode), func(t *testing.T) {
			options := getScenarioOptions()
			options.LogRetention, options.IsPlacementManual = 20*time.Second, true
			runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
				s.measureCommitP99(10 * time.Second)
				writeRate := c.writeRatePerNode * len(s.nodes)
				limit := rate.NewLimiter(rate.Limit(writeRate), writeRate)
				var deletionCount atomic.Int64
				s.AddStoreHook(func(_ *Process, request memstore.Request) error {
					if request.Phase != memstore.BeforeEffect || request.Operation != objstore.OpPut && request.Operation != objstore.OpDelete {
						return nil
					}
					if !limit.AllowN(time.Now(), max(len(request.Names), 1)) {
						return refuseWithSlowDown()
					}
					deletionCount.Add(int64(len(request.Names)))
					return nil
				})
				first, later := s.measureCommitP99(10*time.Second), s.measureCommitP99(30*time.Second)
				t.Logf("p99 %v in the first 10 s, and %v during collection; %d deletions", first, later, deletionCount.Load())
				require.Less(t, later, c.maxP99)
				require.Greater(t, deletionCount.Load(), int64(writeRate), "collection must continue")

				victim, survivors := s.nodes[2], &scenario{s.Cluster, t, s.nodes[:2]}
				load := startCall(func() error { survivors.measureCommitP99(c.maxFailover); return nil })
				victim.Process.Kill(false)
				start := time.Now()
				s.waitForOwner(2, victim)
				t.Logf("failover in %v", time.Since(start))
				require.Less(t, time.Since(start), c.maxFailover)
				require.NoError(t, load.wait(t))
			})
		})
	}
}

// A rate limit is not fair: it can refuse every PUT of one node for seconds, while other logs and all reads are fast.
func TestNodeWithThrottledPutsIsNotReplaced(t *testing.T) {
	for _, throttledDuration := range []time.Duration{600 * time.Millisecond, 4 * time.Second} {
		t.Run(throttledDuration.String(), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				const acceptedDuration = 300 * time.Millisecond
				start := time.Now()
				s.AddStoreHook(func(p *Process, request memstore.Request) error {
					isThrottled := time.Since(start)%(throttledDuration+acceptedDuration) < throttledDuration
					if isThrottled && p == s.nodes[0].Process && request.Phase == memstore.BeforeEffect && request.Operation == objstore.OpPut {
						return refuseWithSlowDown()
					}
					return nil
				})
				require.Greater(t, s.measureCommitP99(12*time.Second), throttledDuration/2)
				require.Equal(t, cluster.NodeState_SERVING, s.getView().GetNode(s.nodes[0].ID).GetState())
				require.Zero(t, s.getView().Counters.GetSeals())
			})
		})
	}
}

func refuseWithSlowDown() error {
	time.Sleep(StoreOptions.MinLatency)
	return &objstore.ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
}
