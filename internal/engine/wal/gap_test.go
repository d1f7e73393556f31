package wal

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// A controller that has heard from the node seals from a later slot than one that has only its checkpoint.
func TestGapOfSegmentsOfAnyLengthAndPositionIsNamedUntilItIsRestored(t *testing.T) {
	const segmentCount = 8
	const slotCount, replacedSegmentCount = segmentCount*SlotsPerSegment + 5, segmentCount - RingSize/SlotsPerSegment
	for first := range uint64(replacedSegmentCount) {
		for _, end := range []uint64{first + 1, first + RingSize/SlotsPerSegment, segmentCount} {
			for _, durableCount := range []uint64{0, slotCount - 1} {
				runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
					f.commitRecords(slotCount)
					objects := objstoretest.ReadObjects(t, f.store)
					var names []string
					for sequence := first; sequence < end; sequence++ {
						names = append(names, ListObjectNames(testNode, sequence)...)
					}
					restoreObjects(t, f.store, nil, names...)
					sealedEnd, err := Seal(t.Context(), f.store, testNode, durableCount)
					require.NoError(t, err)
					require.EqualValues(t, slotCount, sealedEnd)
					_, err = readPayloads(t, f.store, sealedEnd)
					require.ErrorContains(t, err, "object storage has lost a log slot")
					require.ErrorContains(t, err, layout.Segment.Name(testNode, first)+" is gone")
					restoreObjects(t, f.store, objects, names...)
					f.requireAcknowledgedLog(0)
				})
			}
		}
	}
}

// The unacknowledged slot reaches its last entry after the other two were sealed. This test passes while its bug shows. See
// journal/decisions/quorum-ring.md.
func TestKnownBugLossOfOnlyCopyOfSlotWrittenDuringSealStopsRecovery(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		refuseReplicas(f.originalStore, 1, 2)
		onlyName := ListEntryNames(testNode, 2)[0]
		var write sync.Once
		sealer := f.store.NewClient(func(_ context.Context, request memstore.Request) error {
			if request.Name == onlyName && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
				write.Do(func() {
					f.original.Append(text("single copy"))
					time.Sleep(time.Second)
				})
			}
			return nil
		})
		end, err := Seal(t.Context(), sealer, testNode, 0)
		require.NoError(t, err)
		require.EqualValues(t, 3, end)
		restoreObjects(t, f.store, nil, onlyName)
		_, err = readPayloads(t, f.store, end)
		require.ErrorContains(t, err, onlyName+" is gone")
	})
}
