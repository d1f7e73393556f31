//go:build faults

package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

var (
	latencyRates = flag.String("latency-rates", "0,3000,20000", "on-sale requests per second under which TestMeasureLatencyAndPuts probes")
	slowShare    = flag.Float64("slow-share", 0, "share of storage requests that TestMeasureLatencyAndPuts delays by up to 500 ms")
)

const (
	latencyShowCount = 32
	latencyDuration  = 8 * time.Second
	// Each kind of probe has latencyConnectionCount connections, which together send latencyProbeRate probes a second.
	latencyConnectionCount = 32
	latencyProbeRate       = 200
)

// TestMeasureLatencyAndPuts prints the PUT rate of four one-core nodes, when idle and under the on-sale, and the
// latency of point reads and of commits on one and on three nodes. It asserts nothing about time.
func TestMeasureLatencyAndPuts(t *testing.T) {
	if *measureCount == 0 {
		t.Skip("pass -measure-count")
	}
	for index := range *measureCount {
		t.Run(strconv.Itoa(index+1), measureLatencyAndPuts)
	}
}

func measureLatencyAndPuts(t *testing.T) {
	c := StartCluster(t, "--max-nodes", strconv.Itoa(measuredNodeCount), "--node-cores", "1",
		fmt.Sprint("--storage-flag=--tail-probability=", *slowShare), "--storage-flag=--tail-latency=500ms")
	for field := range strings.SplitSeq(*latencyRates, ",") {
		rate, err := strconv.Atoi(field)
		require.NoError(t, err)
		s := loadSale(t, c, fmt.Sprintf("--rate %d --duration 30s --partitions %d --hot-share 0", max(rate, 1000), 2*latencyShowCount))
		_, err = c.Connect().Exec(t.Context(), "DROP TABLE IF EXISTS probes; CREATE TABLE probes (show_id int, probe_id bigint, PRIMARY KEY (show_id, probe_id))")
		require.NoError(t, err)
		measure := func() {
			time.Sleep(latencyDuration)
			t.Logf("at %d requests/s: %.2f PUT/s in all\n%s", rate, measurePutRate(c), measureProbes(c))
		}
		if rate == 0 {
			measure()
		} else {
			s.runDuring(measure)
		}
	}
}

func measurePutRate(c *Cluster) float64 {
	const counter = "storage_requests_put"
	before, start := c.GetStatus().Counters[counter], time.Now()
	time.Sleep(latencyDuration / 2)
	return float64(c.GetStatus().Counters[counter]-before) / time.Since(start).Seconds()
}

// listShowsByOwner returns shows that begin a partition, grouped by its owner.
func listShowsByOwner(c *Cluster) (groups [][]int) {
	partitions, err := c.NewAdminClient().ListPartitions(c.t.Context())
	require.NoError(c.t, err)
	for _, node := range c.ListServing(admin.RoleCompute) {
		var shows []int
		for _, p := range partitions {
			show, err := strconv.Atoi(p.Start[strings.LastIndexByte(p.Start, '/')+1:])
			if err == nil && p.Owner == node.ID && slices.Contains(p.Tables, "probes") {
				shows = append(shows, show)
			}
		}
		if len(shows) > 0 {
			groups = append(groups, shows)
		}
	}
	require.GreaterOrEqual(c.t, len(groups), 3, "nodes that own a show")
	return groups
}

func measureProbes(c *Cluster) string {
	groups := listShowsByOwner(c)
	// drawShows returns shows of count different nodes.
	drawShows := func(count int) (shows []any) {
		for _, index := range rand.Perm(len(groups))[:count] {
			shows = append(shows, groups[index][rand.IntN(len(groups[index]))])
		}
		return shows
	}
	kinds := []struct {
		name, statement string
		drawArguments   func() []any
	}{
		{"point read", "SELECT * FROM shows WHERE show_id = $1", func() []any { return drawShows(1) }},
		{"commit on one node", "INSERT INTO probes VALUES ($1, $2)", func() []any { return append(drawShows(1), rand.Int64()) }},
		{"commit on three nodes", "INSERT INTO probes VALUES ($1, $4), ($2, $4), ($3, $4)", func() []any { return append(drawShows(3), rand.Int64()) }},
	}
	before, lines := c.GetStatus().Counters, make([]string, len(kinds))
	var probes sync.WaitGroup
	for index, kind := range kinds {
		probes.Go(func() {
			latencies := runOpenLoop(c, kind.statement, kind.drawArguments)
			getQuantile := func(share float64) float64 { return latencies[int(share*float64(len(latencies)-1))].Seconds() * 1000 }
			lines[index] = fmt.Sprintf("%-22s %d probes: p50 %.2f ms, p90 %.2f ms, p99 %.1f ms, maximum %.1f ms", kind.name, len(latencies),
				getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(1))
		})
	}
	probes.Wait()
	after := c.GetStatus().Counters
	return fmt.Sprintf("%s\nmeanwhile %d commits on several nodes and %d moves", strings.Join(lines, "\n"),
		after["multi_node_commits"]-before["multi_node_commits"], after["moves"]-before["moves"])
}

// runOpenLoop sends statement at Poisson arrivals and returns the sorted latencies, after a warm-up. A latency
// starts when the arrival's timer fires, so it includes the wait for a connection.
func runOpenLoop(c *Cluster, statement string, drawArguments func() []any) (latencies []time.Duration) {
	const warmUp = 2 * time.Second
	var mu sync.Mutex
	var connections sync.WaitGroup
	arrivals, start := make(chan time.Time, 100*latencyProbeRate), time.Now()
	for range latencyConnectionCount {
		conn := c.Connect()
		connections.Go(func() {
			for arrival := range arrivals {
				_, err := conn.Exec(c.t.Context(), statement, drawArguments()...)
				latency := time.Since(arrival)
				if assert.NoError(c.t, err) && arrival.Sub(start) > warmUp {
					mu.Lock()
					latencies = append(latencies, latency)
					mu.Unlock()
				}
			}
		})
	}
	for next := time.Now(); next.Sub(start) < warmUp+latencyDuration; {
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / latencyProbeRate))
		time.Sleep(time.Until(next))
		arrivals <- time.Now()
	}
	close(arrivals)
	connections.Wait()
	slices.Sort(latencies)
	return latencies
}
