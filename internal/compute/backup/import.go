package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore/layout"
	"spate/internal/sql/catalog"
)

// An import reserves the backup's IDs, writes each chunk in a transaction of its own, and then adds the
// catalog, which makes all rows visible at once. Every step can be repeated. A marker row names the backup,
// so that an interrupted import resumes only with the same one, and a late copy of a chunk changes nothing.
const (
	importIndex     = keys.IndexID(keys.FirstUserID - 1)
	writeBatchCount = 1024
)

var (
	markerKey   = keys.AppendInteger(keys.AppendPrefix(nil, importIndex, keys.SystemGroup), 0)
	errNotEmpty = errors.New("the cluster is not new: it has or had tables, or holds part of another backup; restore into a new cluster")
)

func encodeMarker(id string, isFinished bool) []byte {
	marker := row.AppendBytes(nil, 1, []byte(id))
	if isFinished {
		marker = row.AppendInteger(marker, 2, 1)
	}
	return marker
}

// runStep passes the marker to step, and commits.
func (s *server) runStep(ctx context.Context, changesCatalog bool, step func(transaction kv.Txn, marker []byte) error) (*Response, error) {
	transaction, err := s.db.Begin(ctx, kv.Options{})
	if err != nil {
		return nil, err
	}
	defer transaction.Rollback()
	if changesCatalog {
		if err := transaction.LockCatalog(ctx); err != nil {
			return nil, err
		}
	}
	marker, err := transaction.Get(ctx, markerKey, kv.ReadOptions{})
	if err == nil {
		err = step(transaction, marker)
	}
	if err != nil {
		return nil, err
	}
	return &Response{}, transaction.Commit(ctx, kv.RequestRecord{})
}

// getReservation returns the part of a backup's catalog that keeps new tables off its IDs.
func getReservation(objects map[uint32][]byte) map[kv.ObjectID][]byte {
	reservation := convertCatalog(objects).Objects
	maps.DeleteFunc(reservation, func(id kv.ObjectID, _ []byte) bool { return id != catalog.AllocationsID })
	return reservation
}

func convertCatalog(objects map[uint32][]byte) *kv.Catalog {
	converted := &kv.Catalog{Objects: map[kv.ObjectID][]byte{}}
	for id, data := range objects {
		converted.Objects[kv.ObjectID(id)] = data
	}
	return converted
}

func writeCatalog(ctx context.Context, transaction kv.Txn, objects map[kv.ObjectID][]byte, marker []byte) error {
	for _, id := range slices.Sorted(maps.Keys(objects)) {
		if err := transaction.WriteCatalog(ctx, id, objects[id]); err != nil {
			return err
		}
	}
	return transaction.Write(ctx, []kv.Mutation{{Key: markerKey, Value: marker}})
}

func (s *server) beginImport(ctx context.Context, request *Request) (*Response, error) {
	if _, err := catalog.Decode(convertCatalog(request.Catalog), nil); err != nil {
		return nil, err
	}
	return s.runStep(ctx, true, func(transaction kv.Txn, marker []byte) error {
		running := encodeMarker(request.Id, false)
		if bytes.Equal(marker, running) {
			return nil
		} else if marker != nil || len(transaction.GetCatalog().Objects) > 0 {
			return errNotEmpty
		}
		return writeCatalog(ctx, transaction, getReservation(request.Catalog), running)
	})
}

func (s *server) writeChunk(ctx context.Context, request *Request) (*Response, error) {
	chunk, err := decodeChunk(request.Chunk)
	if err != nil {
		return nil, err
	}
	mutations := make([]kv.Mutation, len(chunk.Keys))
	for index, key := range chunk.Keys {
		if len(key) < keys.PrefixLength {
			return nil, fmt.Errorf("%w: chunk has the key %x", layout.ErrCorrupt, key)
		}
		mutations[index] = kv.Mutation{Key: key, Value: chunk.Values[index]}
		if mutations[index].Value == nil {
			mutations[index].Value = []byte{} // nil would delete the key
		}
	}
	return s.runStep(ctx, false, func(transaction kv.Txn, marker []byte) error {
		if !bytes.Equal(marker, encodeMarker(request.Id, false)) {
			return errNotEmpty
		}
		for batch := range slices.Chunk(mutations, writeBatchCount) {
			if err := transaction.Write(ctx, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *server) finishImport(ctx context.Context, request *Request) (*Response, error) {
	return s.runStep(ctx, true, func(transaction kv.Txn, marker []byte) error {
		finished := encodeMarker(request.Id, true)
		if bytes.Equal(marker, finished) {
			return nil
		}
		isUnchanged := maps.EqualFunc(transaction.GetCatalog().Objects, getReservation(request.Catalog), bytes.Equal)
		if !isUnchanged || !bytes.Equal(marker, encodeMarker(request.Id, false)) {
			return errNotEmpty
		}
		return writeCatalog(ctx, transaction, convertCatalog(request.Catalog).Objects, finished)
	})
}
