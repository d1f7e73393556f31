package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var allocationSiteCount = flag.Int("allocation-sites", 0, "sites that TestMeasureRequestAllocations lists for each request; 0 skips it")

// nodeFunction matches the functions that only compute nodes run.
var nodeFunction = regexp.MustCompile(`^spate/internal/(compute|txn|sql|engine|admission)[./]`)

type allocationCount struct{ objects, bytes int64 }

// countNodeAllocations returns the allocations so far by their innermost nodeFunction, except those of the simulated store.
func countNodeAllocations() map[string]allocationCount {
	runtime.GC()
	runtime.GC() // the profile is that of the previous collection
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, true)
	counts := map[string]allocationCount{}
	for _, record := range records[:recordCount] {
		var frame runtime.Frame
		for frames, hasMore := runtime.CallersFrames(record.Stack()), true; hasMore && !strings.Contains(frame.Function, "/objstore"); {
			if frame, hasMore = frames.Next(); nodeFunction.MatchString(frame.Function) {
				site := strings.TrimPrefix(frame.Function, "spate/internal/")
				counts[site] = allocationCount{counts[site].objects + record.AllocObjects, counts[site].bytes + record.AllocBytes}
				break
			}
		}
	}
	return counts
}

// TestMeasureRequestAllocations logs what each request of the on-sale allocates on two nodes, background work included:
//
//	go test ./internal/sim -run TestMeasureRequestAllocations -v -cpu 1 -memprofilerate 1 -allocation-sites 10
func TestMeasureRequestAllocations(t *testing.T) {
	if *allocationSiteCount == 0 {
		t.Skip("-allocation-sites is not set")
	}
	const clientCount, roundCount, warmupRoundCount = 200, 20, 10
	Run(t, Options{NodeCount: 2, IsPlacementManual: true, OmitsWitnesses: true}, func(t *testing.T, c *Cluster) {
		admin := startSQLClient(t, c)
		for _, name := range []string{"schema", "functions"} {
			script, err := os.ReadFile("../bench/onsale/sql/" + name + ".sql")
			require.NoError(t, err)
			admin.mustRunScript(string(script))
		}
		admin.mustRunScript(fmt.Sprintf(`INSERT INTO shows VALUES (1, 'show');
			INSERT INTO sections SELECT 1, id, 5000, 100 FROM generate_series(1, %d) id;
			INSERT INTO seats SELECT 1, section_id, id FROM sections, generate_series(0, 99) id;
			INSERT INTO customers SELECT section_id, 'name', 'email' FROM sections`, clientCount))
		admin.mustRunScript("SELECT spate_split('customers', '1')")
		view, err := c.State.Refresh(t.Context())
		require.NoError(t, err)
		for _, node := range c.ListNodes() {
			if customers := view.Ranges[len(view.Ranges)-1]; node.ID != customers.Owner {
				require.NoError(t, c.Admin.MovePartition(t.Context(), customers.Id, node.ID))
			}
		}
		clients := make([]*sqlClient, clientCount)
		for index := range clients {
			clients[index] = newSQLClient(t, c, rand.New(rand.NewPCG(1, uint64(index))))
		}
		// Each client has the section and the customer $1. $2 is the round.
		for _, request := range [][2]string{
			{"hold", "SELECT hold_seats(1, $1, $2::int, $1, 3 * $2::int, 3)"},
			{"availability", "SELECT available, price_cents FROM sections WHERE show_id = 1 AND section_id = $1 AND $2::int >= 0"},
			{"seat map", "SELECT seat_id FROM seats WHERE show_id = 1 AND section_id = $1 AND seat_id >= $2 AND hold_id IS NULL"},
			{"spanning payment", "SELECT pay_hold(1, $1, $2, $1, $2, gen_random_uuid())"},
		} {
			runRounds := func(first, end int) {
				var group sync.WaitGroup
				for index, client := range clients {
					group.Go(func() {
						for round := first; round < end; round++ {
							_, err := client.query(request[1], int64(index+1), int64(round))
							assert.NoError(t, err)
						}
					})
				}
				group.Wait()
			}
			runRounds(0, warmupRoundCount)
			before := countNodeAllocations()
			runRounds(warmupRoundCount, warmupRoundCount+roundCount)
			logAllocations(t, request[0], before, countNodeAllocations(), clientCount*roundCount)
		}
	})
}

func logAllocations(t *testing.T, name string, before, after map[string]allocationCount, requestCount float64) {
	var total allocationCount
	for site, count := range after {
		after[site] = allocationCount{count.objects - before[site].objects, count.bytes - before[site].bytes}
		total = allocationCount{total.objects + after[site].objects, total.bytes + after[site].bytes}
	}
	sites := slices.SortedFunc(maps.Keys(after), func(a, b string) int { return cmp.Compare(after[b].bytes, after[a].bytes) })
	logCount := func(name string, count allocationCount) {
		t.Logf("%5.1f objects %6.0f bytes  %s", float64(count.objects)/requestCount, float64(count.bytes)/requestCount, name)
	}
	logCount("PER "+strings.ToUpper(name), total)
	for _, site := range sites[:min(len(sites), *allocationSiteCount)] {
		logCount(site, after[site])
	}
}
