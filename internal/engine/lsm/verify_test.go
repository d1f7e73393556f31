package lsm

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

func TestVerifyFileAcceptsReleasedAndCurrentFilesUnlessABitDiffers(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0", "0.4.0"} {
		h, p := openArchivedPartition(t, release)
		_, err := h.store.Compact(t.Context(), PlanFullCompaction([]*View{p.GetView()}), Retention{})
		require.NoError(t, err)
		fileCount := 0
		require.NoError(t, objstore.VisitObjects(t.Context(), h.objects, layout.File, func(node, sequence uint64, object objstore.Object) {
			data, _, err := h.objects.Get(t.Context(), object.Name)
			require.NoError(t, err)
			require.NoError(t, VerifyFile(data, FileID{node, sequence}), release)
			require.ErrorIs(t, VerifyFile(data, FileID{node, sequence + 1}), ErrCorrupt)
			for _, offset := range []int{0, len(fileMagic), len(data) / 3, len(data) / 2, len(data) - 1} {
				corrupt := slices.Clone(data)
				corrupt[offset] ^= 1
				require.ErrorIs(t, VerifyFile(corrupt, FileID{node, sequence}), ErrCorrupt, offset)
			}
			fileCount++
		}))
		require.Greater(t, fileCount, 2)
	}
}

func TestVerifyFileAcceptsAPayloadThatContainsATrailer(t *testing.T) {
	file, data := FileID{1, 2}, append([]byte(fileMagic), formatVersion)
	start := uint32(len(data))
	data = appendTrailer(append(data, "first half"...), typeBlob, file, start)
	data = appendTrailer(append(data, "second half"...), typeBlob, file, start)
	require.NoError(t, VerifyFile(appendTrailer(append(data, "next"...), typeBlob, file, uint32(len(data))), file))
}
