package restore

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChunkOfSmallEntriesIsSplitIntoSmallTransactions(t *testing.T) {
	chunk, joined := &Chunk{}, &Chunk{}
	for index := range uint32(100_000) {
		chunk.Keys = append(chunk.Keys, binary.BigEndian.AppendUint32(nil, index))
		chunk.Values = append(chunk.Values, []byte{byte(index)})
	}
	for _, encoded := range splitChunk(chunk) {
		part, err := DecodeChunk(encoded)
		require.NoError(t, err)
		require.LessOrEqual(t, len(part.Keys), 4096)
		joined.Keys, joined.Values = append(joined.Keys, part.Keys...), append(joined.Values, part.Values...)
	}
	require.Equal(t, encodeChunk(chunk), encodeChunk(joined))
}
