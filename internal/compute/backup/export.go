package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"spate/internal/cluster/activity"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

const (
	// chunkBytes keeps the buffers of an export small on a node with little memory.
	chunkBytes = 2 << 20
	// An export whose command reads nothing for readerTimeout ends, so that its old versions can be discarded.
	readerTimeout = 2 * time.Minute
)

var errExportEnded = &kv.RetryError{Cause: kv.Overload, Detail: "the snapshot has been released"}

type result struct {
	response *Response
	err      error
}

// server is the side of backups that runs on a compute node.
type server struct {
	db      kv.DB
	engine  *sql.Engine
	proxies *activity.Service
	// exports maps an ID to the chan result of its export.
	exports sync.Map
}

// Register lets a compute node serve backups and restores.
func Register(handlers *rpc.Handlers, db kv.DB, engine *sql.Engine, proxies *activity.Service) {
	s := &server{db: db, engine: engine, proxies: proxies}
	for method, run := range map[rpc.Method]func(context.Context, *Request) (*Response, error){
		methodOpenExport: s.openExport, methodReadChunk: s.readResult,
		methodBeginImport: s.beginImport, methodWriteChunk: s.writeChunk, methodFinishImport: s.finishImport,
	} {
		rpc.Handle(handlers, method, func(ctx context.Context, request *Request) (*Response, error) {
			response, err := run(ctx, request)
			if _, isRetryable := errors.AsType[*kv.RetryError](err); isRetryable || errors.Is(err, kv.ErrInDoubt) || errors.Is(err, context.Canceled) {
				return &Response{RetryCause: err.Error()}, nil
			}
			return response, err
		})
	}
}

// openExport returns the catalog of a new snapshot. The export ends with ctx, which is that of the connection.
func (s *server) openExport(ctx context.Context, request *Request) (*Response, error) {
	results := make(chan result)
	s.exports.Store(request.Id, results)
	go func() {
		defer s.exports.Delete(request.Id)
		defer close(results)
		e := &export{results: results}
		if err := e.run(ctx, s.db); err != nil {
			select {
			case results <- result{err: err}:
			case <-time.After(readerTimeout):
			case <-ctx.Done():
			}
		}
	}()
	return s.readResult(ctx, request)
}

func (s *server) readResult(_ context.Context, request *Request) (*Response, error) {
	if results, exists := s.exports.Load(request.Id); exists {
		if next, isOpen := <-results.(chan result); isOpen {
			return next.response, next.err
		}
	}
	return nil, errExportEnded
}

// export reads every index in one transaction, one chunk ahead of its command.
type export struct {
	transaction kv.Txn
	// counters reads the sequence counters at a later snapshot. A row can commit below the allocation of its value, on a node
	// whose clock is behind.
	counters kv.Txn
	results  chan<- result
}

func (e *export) run(ctx context.Context, db kv.DB) (err error) {
	if e.transaction, err = db.Begin(ctx, kv.Options{Deferrable: true}); err != nil {
		return err
	}
	defer e.transaction.Rollback()
	if e.counters, err = db.Begin(ctx, kv.Options{Deferrable: true}); err != nil {
		return err
	}
	defer e.counters.Rollback()
	source := e.transaction.GetCatalog()
	spans, err := listSpans(source)
	if err != nil {
		return err
	}
	// If the snapshot has to advance, any schema change in between is a conflict.
	objectIDs, objects := []kv.ObjectID{catalog.AllocationsID}, map[uint32][]byte{}
	for id, data := range source.Objects {
		objectIDs, objects[uint32(id)] = append(objectIDs, id), data
	}
	e.transaction.UseCatalog(objectIDs)
	indexCount := len(spans)
	response := &Response{Catalog: objects}
	for {
		response.FinishedIndexCount, response.IndexCount = uint32(indexCount-len(spans)), uint32(indexCount)
		// Confirming every chunk lets a node leave once its rows have been read.
		if err := e.transaction.Confirm(ctx); err != nil {
			return err
		}
		if err := e.sendResponse(ctx, response); err != nil || len(spans) == 0 {
			return err
		}
		if response, spans, err = e.readChunk(ctx, spans); err != nil {
			return err
		}
	}
}

// listSpans returns the keys of every index that holds data, ascending.
func listSpans(source *kv.Catalog) (spans []keys.Span, err error) {
	schema, err := catalog.Decode(source, nil)
	if err != nil {
		return nil, err
	}
	addIndex := func(index keys.IndexID, group keys.GroupID) {
		spans = append(spans, keys.GetIndexSpan(index, group))
	}
	for index := keys.CatalogIndex + 1; index < keys.FirstUserID; index++ {
		if index != importIndex {
			addIndex(index, keys.SystemGroup)
		}
	}
	for _, table := range catalog.List[*catalog.Table](schema) {
		for _, index := range table.ListIndexes() {
			for _, group := range index.ListGroups() {
				addIndex(index.ID, group)
			}
		}
	}
	slices.SortStableFunc(spans, func(a, b keys.Span) int { return cmp.Compare(keys.GetIndex(a.Start), keys.GetIndex(b.Start)) })
	return spans, nil
}

func (e *export) readChunk(ctx context.Context, spans []keys.Span) (response *Response, unread []keys.Span, err error) {
	response = &Response{}
	var chunk Chunk
	var entries []kv.Entry
	for len(spans) > 0 && response.EntryBytes < chunkBytes {
		scan, reader := &kv.ScanRequest{Span: spans[0]}, e.transaction
		if keys.GetIndex(scan.Span.Start) == keys.SequenceCounterIndex {
			reader = e.counters
		}
		if entries, err = reader.Scan(ctx, scan, entries[:0]); err != nil {
			return nil, nil, err
		}
		for _, entry := range entries {
			chunk.Keys, chunk.Values = append(chunk.Keys, entry.Key), append(chunk.Values, entry.Value)
			response.EntryBytes += uint64(len(entry.Key) + len(entry.Value))
		}
		spans[0] = scan.Span
		if scan.Span.IsEmpty() && reader == e.counters {
			if err := reader.Commit(ctx, kv.RequestRecord{}); err != nil {
				return nil, nil, err
			}
		}
		if scan.Span.IsEmpty() {
			spans = spans[1:]
		}
	}
	response.Chunk, response.EntryCount = encodeChunk(&chunk), uint64(len(chunk.Keys))
	return response, spans, nil
}

func (e *export) sendResponse(ctx context.Context, response *Response) error {
	select {
	case e.results <- result{response: response}:
		return nil
	case <-time.After(readerTimeout):
		return errExportEnded
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
