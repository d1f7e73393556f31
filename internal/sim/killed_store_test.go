package sim

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

var killedStorePath = flag.String("write-killed-store", "", "file that TestWriteKilledStoreArchive creates, such as testdata/killed/5.json.gz")

// TestWriteKilledStoreArchive kills a cluster while commits on one and on three nodes are in flight, one log has a gap, and
// another is being sealed.
func TestWriteKilledStoreArchive(t *testing.T) {
	if *killedStorePath == "" {
		t.Skip("-write-killed-store is not set")
	}
	const clientCount, showCount = 24, 4
	archive := storeArchive{Results: map[string]string{
		"SELECT count(*) FROM (SELECT FROM sales GROUP BY client, number HAVING count(*) <> 1 + 2 * (client % 2)) partial": "0\n",
	}}
	Run(t, Options{Seed: 1, NodeCount: showCount, LogRetention: time.Minute, IsPlacementManual: true, OmitsWitnesses: true}, func(t *testing.T, c *Cluster) {
		setup := startSQLClient(t, c)
		setup.mustRunScript("CREATE TABLE sales (show_id int, client int, number int, PRIMARY KEY (show_id, client, number))")
		setup.mustRunScript(fmt.Sprintf("SELECT spate_split('sales', n::text) FROM generate_series(1, %d) n", showCount))
		nodes, ranges := c.ListNodes(), c.State.GetView().Ranges
		for index, show := range ranges[len(ranges)-showCount:] {
			if show.Owner != nodes[index].ID {
				require.NoError(t, c.Admin.MovePartition(t.Context(), show.Id, nodes[index].ID))
			}
		}
		options := StoreOptions
		options.TailProbability, options.TailLatency, options.ErrorProbability = 0.05, 300*time.Millisecond, 0.05
		c.Store.SetOptions(options)

		var clients sync.WaitGroup
		acknowledgedCounts := make([]int64, clientCount)
		for index := range int64(clientCount) {
			client := newSQLClient(t, c, rand.New(rand.NewPCG(1, uint64(index))))
			clients.Go(func() {
				for len(c.ListProxies()) > 0 {
					_, err := client.query("INSERT INTO sales SELECT 1 + ($1::int / 2 + n) % 4, $1, $2::int FROM generate_series(0, 2 * ($1 % 2)) n",
						index, acknowledgedCounts[index])
					if err == nil {
						acknowledgedCounts[index]++
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		nodes[0].Process.SetTwoWayCuts(c.ListControllers(), true)
		WaitUntil(t, "the node is marked", func() bool { return c.State.GetView().IsFenced(nodes[0].ID) })
		var refusedSlot atomic.Value
		isSlotPut := matchObjects(nodes[1].Process, objstore.OpPut, layout.Slot, memstore.BeforeEffect)
		var sealCount atomic.Int64
		isSeal := matchObjects(nil, objstore.OpPut, layout.Slot, memstore.AfterEffect)
		c.AddStoreHook(func(process *Process, request memstore.Request) error {
			if isSeal(process, request) && strings.HasPrefix(process.Name, "controller") {
				sealCount.Add(1)
			}
			if slot := string(request.Data); isSlotPut(process, request) && (refusedSlot.CompareAndSwap(nil, slot) || refusedSlot.Load() == slot) {
				return memstore.ErrInjected
			}
			return nil
		})
		for sealCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		for _, proxy := range c.ListProxies() {
			proxy.Kill(false)
		}
		for _, process := range c.ListControllers() {
			process.Kill(false)
		}
		c.KillNodes()
		clients.Wait()
		c.Store.SetOptions(StoreOptions)
		time.Sleep(time.Second)
		archive.Objects = objstoretest.ReadObjects(t, c.Store)
		for index, count := range acknowledgedCounts {
			require.Positive(t, count)
			query := fmt.Sprintf("SELECT count(DISTINCT number) FILTER (WHERE number < %d), max(number) <= %[1]d FROM sales WHERE client = %d", count, index)
			archive.Results[query] = fmt.Sprintf("%d|t\n", count)
		}
	})
	writeArchive(t, *killedStorePath, archive)
}

func writeArchive(t *testing.T, path string, archive storeArchive) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestCompression) // the level is valid
	require.NoError(t, errors.Join(json.NewEncoder(compressor).Encode(archive), compressor.Close(), file.Close()))
}

func TestClustersOfEarlierBuildsKilledUnderLoadUpgradeWhole(t *testing.T) {
	markParallel(t)
	const sealLength = 1 + layout.TrailerLength
	paths, err := filepath.Glob("testdata/killed/*.json.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive := readArchive(t, path)
			requireFormats(t, archive.Objects, "SERVING SEALING COMMIT PREPARE OUTCOME")
			Run(t, Options{Seed: 2, NodeCount: 2, Objects: archive.Objects}, func(t *testing.T, c *Cluster) {
				client := startSQLClient(t, c)
				firstNewID := slices.MinFunc(c.ListAllNodes(), func(a, b *Node) int { return int(a.ID) - int(b.ID) }).ID
				for range 2 {
					for query, expected := range archive.Results {
						require.Equal(t, expected, queryText(client, query), query)
					}
					WaitUntil(t, "the nodes of the earlier build are removed", func() bool {
						return !slices.ContainsFunc(c.State.GetView().Nodes, func(node *cluster.Node) bool { return node.Id < firstNewID })
					})
					c.KillNodes()
				}
				time.Sleep(2 * time.Minute) // for a sweep
				objects, err := c.Store.List(t.Context(), "")
				require.NoError(t, err)
				for _, object := range objects {
					for _, kind := range []layout.Kind{layout.Slot, layout.Segment, layout.Body} {
						if node, _, isOfKind := kind.ParseName(object.Name); isOfKind && node < firstNewID {
							require.EqualValues(t, sealLength, object.Size, "%s was not collected", object.Name)
						}
					}
				}
			})
		})
	}
}
