package restore

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestWideRowsAreImportedOneAtATime(t *testing.T) {
	for _, rowBytes := range []int64{4 << 20, 2 * maxImportBytes} {
		byteLimit := semaphore.NewWeighted(maxImportBytes)
		chunk := &Chunk{Keys: [][]byte{{1}}, Values: [][]byte{make([]byte, rowBytes)}}
		err := importChunk(t.Context(), chunk, byteLimit, func([]byte) error {
			require.False(t, byteLimit.TryAcquire(4<<20))
			return io.ErrClosedPipe
		})
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.True(t, byteLimit.TryAcquire(maxImportBytes))
	}
}
