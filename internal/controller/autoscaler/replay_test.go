package autoscaler

import (
	"compress/gzip"
	"encoding/csv"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller/load"
)

type recordedHeartbeat struct {
	*cluster.Heartbeat
	elapsed time.Duration
}

func readHeartbeats(t *testing.T, path string) (heartbeats []recordedHeartbeat) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	records, err := csv.NewReader(reader).ReadAll()
	require.NoError(t, err)
	for _, record := range records[1:] {
		values := map[string]int64{}
		for index, column := range records[0] {
			values[column], err = strconv.ParseInt(record[index], 10, 64)
			require.NoError(t, err)
		}
		heartbeats = append(heartbeats, recordedHeartbeat{&cluster.Heartbeat{
			Node: uint64(values["node"]), IntervalNanos: 1000 * values["interval_us"], CpuNanos: 1000 * values["cpu_us"],
			Requests: &cluster.RequestLoad{
				ArrivalCount: uint64(values["arrivals"]), RemoteArrivalCount: uint64(values["remote_arrivals"]),
				CompletedCount: uint64(values["completed"]), RefusedCount: uint64(values["refused"]), QueueDelayNanos: 1000 * values["queue_delay_us"],
			},
		}, time.Duration(values["time_ms"]) * time.Millisecond})
	}
	return heartbeats
}

// The recording is of four one-core nodes under `spate bench onsale --profile spike --rate 25000 --ramp 5s`, with all processes
// on four cores. The rate steps from 0 to 3,000/s at 2.85 s, and the ramp starts at 12.85 s. Arrivals stop rising near 18,000/s,
// where the machine is full, and then vary fourfold between reports.
func TestAutoscalerOnRecordedSpike(t *testing.T) {
	const rampStart = 12850 * time.Millisecond
	start := time.Unix(0, 0)
	autoscaler := New(start, defaultConfig, nil)
	nodes := []*load.Node{{Cores: 1}, {Cores: 1}, {Cores: 1}, {Cores: 1}}
	heartbeats := readHeartbeats(t, "testdata/spike-heartbeats.csv.gz")
	startingCount := 0
	for elapsed := time.Duration(0); len(heartbeats) > 0; elapsed += DecisionInterval {
		for len(heartbeats) > 0 && heartbeats[0].elapsed <= elapsed {
			nodes[heartbeats[0].Node-1].Observe(start.Add(heartbeats[0].elapsed), heartbeats[0].Heartbeat)
			heartbeats = heartbeats[1:]
		}
		demand := MeasureDemand(nodes)
		demand.NodeCount, demand.StartingCount = len(nodes)+startingCount, startingCount
		demand.StartTime = 10 * time.Second
		bounds := autoscaler.Decide(start.Add(elapsed), demand)
		if count := max(startingCount-bounds.CancelCount, bounds.Floor-len(nodes)); count != startingCount {
			t.Logf("%s: %d nodes are starting; %s", elapsed, count, bounds.FloorReason)
			startingCount = count
		}
		switch age := elapsed - rampStart; {
		case age > -5*time.Second && age <= 0:
			require.Zero(t, startingCount, elapsed)
		case age >= 500*time.Millisecond && age < 5*time.Second:
			require.GreaterOrEqual(t, startingCount, 8, elapsed)
		}
		require.LessOrEqual(t, startingCount, 24, elapsed)
	}
}
