package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestRecoveryOfLargeStateIsRepeatedInOneTerm(t *testing.T) {
	markParallel(t)
	for name, isRepeated := range map[string]bool{"once": false, "twice": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				// 12 MB that no checkpoint covers, which is above recovery's maxInlineBytes.
				const batchCount, batchSize, paddingBytes = 12, 125, 8000
				s.holdRequests(matchObjects(s.nodes[0].Process, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect))
				value := row.AppendBytes(nil, paddingColumn, make([]byte, paddingBytes))
				for batch := range int64(batchCount) {
					var mutations []kv.Mutation
					for id := range int64(batchSize) {
						mutations = append(mutations, kv.Mutation{Key: encodeKey(ledgerIndex, 0, batch, id), Value: value})
					}
					s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
				}
				active, controllers := s.getActiveController(), s.ListControllers()
				files := s.recordRequests(matchObjects(active, objstore.OpPut, layout.File, memstore.AfterEffect))
				isCheckpoint := matchObjects(active, objstore.OpPut, layout.Checkpoint, memstore.AfterEffect)
				var hasFailed atomic.Bool
				s.AddStoreHook(func(p *Process, request memstore.Request) error {
					node, _, _ := layout.Checkpoint.ParseName(request.Name)
					if isRepeated && isCheckpoint(p, request) && node == s.nodes[0].ID && !hasFailed.Swap(true) {
						return objstore.ErrRejected // as if the reply was lost and the retry got status 403
					}
					return nil
				})
				// No successor starts while the collector runs.
				successors := s.holdRequests(func(p *Process, _ memstore.Request) bool {
					return p.Name != "admin" && !slices.Contains(controllers, p)
				})
				s.KillNodes()
				s.waitForState(s.nodes[0], cluster.NodeState_RECOVERED)
				for _, hit := range files.listHits() {
					t.Log("recovery wrote", hit.request.Name)
				}
				require.NotEmpty(t, files.listHits())
				require.Equal(t, isRepeated, hasFailed.Load())
				time.Sleep(40 * time.Second)
				successors.release()
				s.runAtOwner(0, func(txn kv.Txn) error {
					entries, err := scanAll(s.ctx, txn, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
					if err == nil {
						require.Equal(t, batchCount*batchSize, len(entries))
					}
					return err
				})
			})
		})
	}
}
