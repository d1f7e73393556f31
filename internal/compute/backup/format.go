// Package backup copies a consistent snapshot of a cluster to object storage, and loads one into an empty
// cluster. A compute node reads or writes the rows; the command moves them from or to the backup's store, so
// nodes need no access to it.
package backup

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/klauspost/compress/s2"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/rpc"
)

const manifestName = "manifest"

var (
	// ErrExists reports that the destination already holds a backup.
	ErrExists = errors.New("the destination already holds a backup; choose another prefix")
	// ErrNotFound reports that the source holds no complete backup.
	ErrNotFound = errors.New("no complete backup is there; check the URL")
)

func getChunkName(id string, index uint64) string {
	return "chunks/" + id + "/" + strconv.FormatUint(index, 10)
}

func encodeChunk(chunk *Chunk) []byte {
	encoded, _ := chunk.MarshalVT() // proto3 marshalling cannot fail
	return s2.Encode(nil, encoded)
}

func decodeChunk(data []byte) (*Chunk, error) {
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

// splitChunk divides an encoded chunk into encoded parts, each of which takes about maxPartMemoryBytes in a transaction.
func splitChunk(data []byte) (parts [][]byte, err error) {
	// entryOverheadBytes covers the lock, the mutation and the log record of an entry.
	const maxPartMemoryBytes, entryOverheadBytes = 1 << 20, 256
	chunk, err := decodeChunk(data)
	if err != nil {
		return nil, err
	}
	start, memoryBytes := 0, 0
	for index, key := range chunk.Keys {
		memoryBytes += len(key) + len(chunk.Values[index]) + entryOverheadBytes
		if end := index + 1; memoryBytes >= maxPartMemoryBytes || end == len(chunk.Keys) {
			parts = append(parts, encodeChunk(&Chunk{Keys: chunk.Keys[start:end], Values: chunk.Values[start:end]}))
			start, memoryBytes = end, 0
		}
	}
	return parts, nil
}

func readObject(ctx context.Context, store objstore.Store, name string) ([]byte, error) {
	data, _, err := store.Get(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return layout.Unwrap(name, data)
}

func readManifest(ctx context.Context, store objstore.Store) (*Manifest, error) {
	data, err := readObject(ctx, store, manifestName)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	return manifest, manifest.UnmarshalVT(data)
}

func writeManifest(ctx context.Context, store objstore.Store, manifest *Manifest) error {
	encoded, _ := manifest.MarshalVT() // proto3 marshalling cannot fail
	existing, err := objstore.Create(ctx, store, manifestName, layout.Wrap(manifestName, encoded))
	if existing != nil {
		return ErrExists
	}
	return err
}

// Methods that a compute node serves. Each takes a Request and returns a Response.
const (
	methodOpenExport rpc.Method = 160 + iota
	methodReadChunk
	methodBeginImport
	methodWriteChunk
	methodFinishImport
)
