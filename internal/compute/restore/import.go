package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"spate/internal/cluster/activity"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore/layout"
	"spate/internal/sql/advisory"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// An import reserves the backup's IDs, writes each chunk in a transaction of its own, and then adds the
// catalog, which makes all rows visible at once. Every step can be repeated. A marker row names the backup,
// so that an interrupted import resumes only with the same one, and a late copy of a chunk changes nothing.
const (
	// MarkerIndex holds the marker, which is not copied from a backup.
	MarkerIndex     = keys.IndexID(keys.FirstUserID - 1)
	writeBatchCount = 1024
)

var (
	markerKey   = keys.AppendInteger(keys.AppendPrefix(nil, MarkerIndex, keys.SystemGroup), 0)
	errNotEmpty = errors.New("the cluster is not new: it has or had tables, or holds part of another backup; restore into a new cluster")

	errAlreadyRestored = errors.New("the cluster is not new: an earlier restore of this backup into it is complete, and needs no further step")
)

func encodeMarker(id string, isFinished bool) []byte {
	marker := row.AppendBytes(nil, 1, []byte(id))
	if isFinished {
		marker = row.AppendInteger(marker, 2, 1)
	}
	return marker
}

// IsImporting reports whether an import has begun and not finished.
func IsImporting(ctx context.Context, transaction kv.Txn) (bool, error) {
	marker, err := transaction.Get(ctx, markerKey, kv.ReadOptions{})
	return marker != nil && bytes.Equal(marker, encodeMarker(string(row.FindField(marker, 1).Bytes), false)), err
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

// replaceCatalog makes objects the whole catalog, and writes marker.
func replaceCatalog(ctx context.Context, transaction kv.Txn, objects map[kv.ObjectID][]byte, marker []byte) error {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(objects)), maps.Keys(transaction.GetCatalog().Objects))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if err := transaction.WriteCatalog(ctx, id, objects[id]); err != nil {
			return err
		}
	}
	return transaction.Write(ctx, []kv.Mutation{{Key: markerKey, Value: marker}})
}

// checkSessions returns an error if a session holds, from its login or from SET ROLE, the OID of a user-defined role below endOID.
// The import invalidates those OIDs, or gives them to restored roles.
func (s *server) checkSessions(ctx context.Context, endOID uint32) error {
	sessions, unresponsiveCount := s.proxies.QueryProxies(ctx, &activity.SessionCommand{MustBeComplete: true})
	if unresponsiveCount > 0 {
		return &kv.RetryError{Cause: kv.Overload, Detail: fmt.Sprintf("%d proxies did not list their sessions", unresponsiveCount)}
	}
	isAffected := func(role uint32) bool { return role >= catalog.FirstUserOID && role < endOID }
	for _, session := range sessions {
		if isAffected(session.Statement.GetRoleId()) {
			return fmt.Errorf("role %q has a session with process ID %d; end it and run the restore again", session.Statement.RoleName, session.ProcessId)
		}
		if slices.ContainsFunc(session.SetRoleIds, isAffected) {
			return fmt.Errorf(`the session with process ID %d has set the parameter "role"; end it and run the restore again`, session.ProcessId)
		}
	}
	return nil
}

// dropSessionObjects removes the temporary schemas of the original cluster's sessions, and the indexes that they had not finished.
func (s *server) dropSessionObjects(ctx context.Context, request *Request) error {
	source, err := catalog.Decode(ConvertCatalog(request.Catalog), nil)
	if err != nil {
		return err
	}
	for _, schema := range catalog.List[*catalog.Schema](source) {
		if schema.Session == nil {
			continue
		}
		err := s.engine.DropTemporarySchema(ctx, source.GetContainingDatabase(schema), schema.Name)
		if err != nil && sqlerr.GetCode(err) != sqlerr.DependentObjectsStillExist { // the end of its session would also leave it
			return err
		}
	}
	for _, index := range catalog.List[*catalog.Index](source) {
		if !index.IsUnfinished() {
			continue
		}
		err := s.engine.DropUnfinishedIndex(ctx, source.GetContainingDatabase(index.Table), index.OID)
		if err != nil && sqlerr.GetCode(err) != sqlerr.DependentObjectsStillExist {
			return err
		}
	}
	return nil
}

func (s *server) beginImport(ctx context.Context, request *Request) (*Response, error) {
	response, err := s.runStep(ctx, true, func(transaction kv.Txn, marker []byte) error {
		running := encodeMarker(request.Id, false)
		switch {
		case bytes.Equal(marker, running):
			return nil
		case bytes.Equal(marker, encodeMarker(request.Id, true)):
			return errAlreadyRestored
		case marker != nil:
			return OtherSourceError{ID: string(row.FindField(marker, 1).Bytes)}
		}
		merge, err := newCatalogMerge(ConvertCatalog(request.Catalog), transaction.GetCatalog())
		if err != nil {
			return err
		}
		objects, err := merge.buildReservation()
		if err == nil && merge.target.GetAllocations().Bound.OID > catalog.FirstUserOID {
			err = s.checkSessions(ctx, merge.target.GetAllocations().Bound.OID)
		}
		if err != nil {
			return err
		}
		return replaceCatalog(ctx, transaction, objects, running)
	})
	if errors.Is(err, errAlreadyRestored) { // finishImport may have been interrupted after its commit
		err = cmp.Or(s.dropSessionObjects(ctx, request), err)
	}
	return response, err
}

func (s *server) writeChunk(ctx context.Context, request *Request) (*Response, error) {
	chunk, err := DecodeChunk(request.Chunk)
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
	// The grants of advisory locks belong to sessions of the original cluster.
	mutations = slices.DeleteFunc(mutations, func(mutation kv.Mutation) bool { return advisory.IsLockKey(mutation.Key) })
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
	response, err := s.runStep(ctx, true, func(transaction kv.Txn, marker []byte) error {
		finished := encodeMarker(request.Id, true)
		if bytes.Equal(marker, finished) {
			return nil
		} else if !bytes.Equal(marker, encodeMarker(request.Id, false)) {
			return errNotEmpty
		}
		merge, err := newCatalogMerge(ConvertCatalog(request.Catalog), transaction.GetCatalog())
		if err != nil {
			return err
		}
		objects, err := merge.buildResult()
		if err == nil && merge.target.GetAllocations().Bound.OID > merge.source.GetAllocations().Bound.OID {
			err = s.checkSessions(ctx, merge.source.GetAllocations().Bound.OID) // a role may have logged in during beginImport
		}
		if err != nil {
			return err
		}
		return replaceCatalog(ctx, transaction, objects, finished)
	})
	if err != nil {
		return nil, err
	}
	return response, s.dropSessionObjects(ctx, request)
}
