package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

var movedMegabytes = flag.Int("moved-megabytes", 8, "size of the larger partition in TestMoveWritesNoFile; a full one has 256")

func TestMoveWritesNoFile(t *testing.T) {
	const rowBytes, batchRowCount = 1000, 1000
	for _, megabytes := range []int{0, *movedMegabytes} {
		runScenario(t, func(t *testing.T, s *scenario) {
			for batch := range megabytes {
				var mutations []kv.Mutation
				for index := range batchRowCount {
					key := keys.AppendInteger(slices.Clone(getAccountKey(0)), int64(batch*batchRowCount+index))
					mutations = append(mutations, kv.Mutation{Key: key, Value: row.AppendBytes(nil, 1, make([]byte, rowBytes-40))})
				}
				s.runAtOwner(0, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
			}
			time.Sleep(30 * time.Second) // flushes and compactions end
			puts := s.recordRequests(func(_ *Process, request memstore.Request) bool {
				return request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect
			})
			s.move(encodeRoute(0), s.nodes[1])
			time.Sleep(10 * time.Second) // both nodes write a checkpoint

			byteCounts := map[layout.Kind]int{}
			for _, hit := range puts.listHits() {
				kind := layout.Kind("cluster state")
				for _, candidate := range []layout.Kind{layout.Slot, layout.Checkpoint, layout.File} {
					if _, _, ok := candidate.ParseName(hit.request.Name); ok {
						kind = candidate
					}
				}
				byteCounts[kind] += len(hit.request.Data)
			}
			t.Logf("bytes written in the 10 s from a move of %d MB: %v", megabytes, byteCounts)
			require.Zero(t, byteCounts[layout.File])
			require.Less(t, byteCounts[layout.Slot], 32<<10)
			s.requireDurableAmounts(0)
		})
	}
}
