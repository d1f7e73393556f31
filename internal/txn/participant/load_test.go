package participant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/admission"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

// Without that report, the controller keeps the size that the previous owner reported.
func TestEmptyIdlePartitionReportsItsSizeOnce(t *testing.T) {
	e := newTestEngine(t)
	for range 2 {
		loads := e.TakeLoad(true, nil)
		require.Len(t, loads, 1)
		require.Zero(t, loads[0].SizeBytes)
		require.Empty(t, e.TakeLoad(true, nil))
		e.ResetReportedSizes()
	}
}

// Four statements of 25 ms fill the interval of a report. Without a sample, the controller cannot split their partition.
func TestEachLongScanIsSampledOnce(t *testing.T) {
	e := newTestEngine(t)
	owned, route := e.state.Partitions[0], keys.GetRoute(testKey)
	scanBatches := func(p *participant, batchCount, rowCount int) {
		for range batchCount {
			p.countUse(owned, route, &wire.Result{})
			p.countScannedRows(owned, testKey, rowCount)
		}
	}
	var scanners [3]participant
	for index := range scanners {
		scanners[index].engine, scanners[index].id.Coordinator = e, uint64(1+index)
	}
	scanBatches(&scanners[0], 4, 20)
	scanBatches(&scanners[1], 100, 100)
	scanBatches(&scanners[2], 1, 10000)
	samples := e.TakeLoad(false, nil)[0].Samples
	require.Len(t, samples, 2)
	require.Equal(t, route, samples[1].Low)

	scanBatches(&scanners[1], 100, 100)
	scanners[2].lastUsed = nil // it returns from another partition
	scanBatches(&scanners[2], 1, 10000)
	require.Empty(t, e.TakeLoad(false, nil)[0].Samples)
}

func TestComputationCountsAsLoadOfItsPartition(t *testing.T) {
	route := keys.GetRoute(testKey)
	loads := newTestEngine(t).TakeLoad(false, map[admission.Key]admission.LongWork{
		1: {RunTime: 100 * time.Millisecond, Routes: [][]byte{route}},
		2: {RunTime: time.Second}, // this range has left the node
	})
	require.Len(t, loads, 1)
	require.EqualValues(t, 4000, loads[0].OperationCount)
	require.Len(t, loads[0].Samples, 1)
	require.Equal(t, route, loads[0].Samples[0].High)
}
