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

// The unacknowledged slot reaches its first entry after the other two were sealed.
func TestSlotWrittenDuringSealSurvivesTheLossOfAnyEntry(t *testing.T) {
	for _, index := range []uint64{2, RingSize + 2} {
		runForkTest(t, int(index), func(t *testing.T, f *forkedLog) {
			refuseReplicas(f.originalStore, 1, 2)
			names := ListEntryNames(testNode, index)
			var write sync.Once
			sealer := f.store.NewClient(func(_ context.Context, request memstore.Request) error {
				if request.Name == names[0] && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
					write.Do(func() {
						f.original.Append(text("single copy"))
						time.Sleep(time.Second)
					})
				}
				return nil
			})
			end, err := Seal(t.Context(), sealer, testNode, 0)
			require.NoError(t, err)
			require.Equal(t, index+1, end)
			objects := objstoretest.ReadObjects(t, f.store)
			for _, name := range names {
				restoreObjects(t, f.store, nil, name)
				payloads, err := readPayloads(t, f.store, end)
				require.NoError(t, err, name)
				require.Equal(t, append(f.acknowledged, "single copy"), payloads)
				restoreObjects(t, f.store, objects, name)
			}
		})
	}
}
