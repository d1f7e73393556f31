package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/layout"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/row"
)

// holdRemoteKeys inserts the rows 100 to 109, which node 2 owns, in a transaction that stays open.
func (s *sqlScenario) holdRemoteKeys() *sqlClient {
	holder := newSQLClient(s.t, s.Cluster, rand.New(rand.NewPCG(2, 2)))
	holder.mustRunScript("BEGIN")
	holder.mustRunScript("INSERT INTO counters SELECT id, 0 FROM generate_series(100, 109) id")
	return holder
}

func TestTimeoutsBoundSpeculativeInsert(t *testing.T) {
	inserts := ""
	for id := 100; id < 110; id++ {
		inserts += fmt.Sprintf("INSERT INTO counters VALUES (%d, 0);", id)
	}
	const update, insert = "UPDATE counters SET total = 1 WHERE id = 0", "INSERT INTO counters VALUES (100, 0)"
	for name, test := range map[string]struct {
		setup                []string
		script, expectedCode string
	}{
		"statement_timeout, local":                 {[]string{"SET statement_timeout = 1000", "BEGIN", "UPDATE counters SET total = 1 WHERE id = 2"}, insert, "57014"},
		"statement_timeout, interactive":           {[]string{"SET statement_timeout = 1000", "BEGIN", update}, insert, "57014"},
		"statement_timeout, one request":           {[]string{"SET statement_timeout = 1000"}, update + ";" + insert, "57014"},
		"statement_timeout, set after a statement": {[]string{"BEGIN"}, update + "; SET LOCAL statement_timeout = 1000;" + insert, "57014"},
		"lock_timeout":                             {[]string{"SET lock_timeout = 1000", "BEGIN", update}, inserts, "55P03"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.holdRemoteKeys()
				for _, statement := range test.setup {
					s.client.mustRunScript(statement)
				}
				startedAt := time.Now()
				var elapsed time.Duration
				call := startCall(func() error {
					_, err := s.client.conn.Exec(s.ctx, test.script).ReadAll()
					elapsed = time.Since(startedAt)
					return err
				})
				time.Sleep(30 * time.Second)
				holder.mustRunScript("ROLLBACK")
				err := call.wait(t)
				require.Equal(t, test.expectedCode, getSQLState(err), "after %v: %v", elapsed, err)
				require.Less(t, elapsed, 1500*time.Millisecond)
			})
		})
	}
}

func TestRecoveryOfLargeStateIsRepeatedInOneTerm(t *testing.T) {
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
