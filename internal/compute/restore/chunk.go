package restore

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"spate/internal/objstore/layout"
)

func encodeChunk(chunk *Chunk) []byte {
	encoded, _ := chunk.MarshalVT() // proto3 marshalling cannot fail
	return s2.Encode(nil, encoded)
}

// DecodeChunk decompresses and decodes a Chunk.
func DecodeChunk(data []byte) (*Chunk, error) {
	chunk := &Chunk{}
	encoded, err := s2.Decode(nil, data)
	if err == nil {
		err = chunk.UnmarshalVTUnsafe(encoded)
	}
	if err == nil && len(chunk.Keys) != len(chunk.Values) {
		err = fmt.Errorf("%w: chunk has %d keys and %d values", layout.ErrCorrupt, len(chunk.Keys), len(chunk.Values))
	}
	return chunk, err
}

// splitChunk divides chunk into encoded parts, each of which takes about maxPartMemoryBytes in a transaction.
func splitChunk(chunk *Chunk) (parts [][]byte) {
	// entryOverheadBytes covers the lock, the mutation and the log record of an entry.
	const maxPartMemoryBytes, entryOverheadBytes = 1 << 20, 256
	start, memoryBytes := 0, 0
	for index, key := range chunk.Keys {
		memoryBytes += len(key) + len(chunk.Values[index]) + entryOverheadBytes
		if end := index + 1; memoryBytes >= maxPartMemoryBytes || end == len(chunk.Keys) {
			parts = append(parts, encodeChunk(&Chunk{Keys: chunk.Keys[start:end], Values: chunk.Values[start:end]}))
			start, memoryBytes = end, 0
		}
	}
	return parts
}
