package subscriber

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/protocol/pgoutput"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const (
	// A copy has up to maxCopyConnectionCount connections, and one for each copyConnectionBytes of its worker's memory.
	maxCopyConnectionCount = 8
	copyConnectionBytes    = 4 << 20
	// chunkPages is the number of a PostgreSQL table's pages that one query reads.
	chunkPages = 2048
	// A copy commits after copyBatchBytes of values, each counted with valueOverheadBytes.
	copyBatchBytes     = 2 << 20
	valueOverheadBytes = 32
	deleteBatchRows    = 4096
)

// tableCopy is the copy of one table.
type tableCopy struct {
	*subscription.PublishedTable
	state subscription.TableState
	// storageQuery is true if the table still has the files and columns of the snapshot. It is empty for Spate, whose snapshots keep their files.
	storageQuery string
	// remainingCount counts the chunks that have not committed.
	remainingCount atomic.Int64
	// isOutdated is set once storageQuery was false.
	isOutdated atomic.Bool
}

type copyChunk struct {
	*tableCopy
	query string
}

// copyTables copies the tables that are not ready from the snapshot of a temporary slot, whose position becomes their start.
// An interrupted or outdated table starts again from a later snapshot.
func (w *worker) copyTables(ctx context.Context) error {
	tables, schema, err := w.readTables(ctx)
	if tables = slices.DeleteFunc(tables, func(state subscription.TableState) bool { return state.Phase == subscription.Ready }); err != nil || len(tables) == 0 {
		return err
	}
	exporter, err := w.connect(ctx, true)
	if err != nil {
		return err
	}
	defer exporter.Disconnect()
	// The slot waits for the publisher's open transactions, so it precedes every lock and every query of the tables' definitions.
	slot, err := exporter.QueryRow(ctx, fmt.Sprintf("CREATE_REPLICATION_SLOT spate_copy_%x TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')", rand.Uint64()), 3)
	if err != nil {
		return err
	}
	start, err := pgcatalog.ParseLSN(slot[1])
	if err != nil {
		return err
	}
	copies, chunks, err := w.planCopies(ctx, slot[2], schema, tables)
	if err != nil {
		return err
	}
	for _, current := range copies {
		if err := w.prepareTable(ctx, current.state); err != nil {
			return err
		}
		current.state.Phase, current.state.Start = subscription.Ready, uint64(start)
	}
	if err := w.copyChunks(ctx, slot[2], chunks); err != nil {
		return err
	}
	for _, current := range copies {
		if current.isOutdated.Load() {
			return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `the publisher has altered, truncated or replaced table "%s" during its copy`, current.Name).
				WithDetail("The copy of that table starts again.")
		}
	}
	return nil
}

// planCopies reads the definitions of tables in the snapshot with snapshotID.
func (w *worker) planCopies(ctx context.Context, snapshotID string, schema *catalog.Catalog, tables []subscription.TableState) (copies []*tableCopy, chunks []copyChunk, err error) {
	planner, err := w.openSnapshot(ctx, snapshotID)
	if err != nil {
		return nil, nil, err
	}
	defer planner.Disconnect()
	published, err := planner.ListTables(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, state := range tables {
		local := schema.GetTable(state.Table)
		source := slices.IndexFunc(published, func(t *subscription.PublishedTable) bool {
			return t.Name == local.Name && t.Schema == schema.GetSchemaName(local.Schema)
		})
		if source < 0 {
			return nil, nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `table "%s" is no longer published; refresh the subscription`, local.Name)
		}
		current := &tableCopy{PublishedTable: published[source], state: state}
		queries, err := current.listChunkQueries(ctx, planner)
		if err != nil {
			return nil, nil, err
		}
		current.remainingCount.Store(int64(len(queries)))
		for _, query := range queries {
			chunks = append(chunks, copyChunk{current, query})
		}
		copies = append(copies, current)
	}
	return copies, chunks, nil
}

// prepareTable makes the table of state empty.
func (w *worker) prepareTable(ctx context.Context, state subscription.TableState) error {
	errBatchFull := errors.New("the batch is full")
	for hasMore := true; hasMore; {
		err := w.runFenced(ctx, func(host table.Host) error {
			return w.writeTable(host, state.Table, catalog.Insert, nil, func(t *target) error {
				rowCount := 0
				if hasMore = false; state.Phase == subscription.Pending {
					return subscription.CheckEmpty(ctx, host.GetTransaction(), t.table)
				}
				err := table.Scan(host, t.table, kv.Snapshot, func(row []types.Value) error {
					if rowCount++; rowCount > deleteBatchRows {
						return errBatchFull
					}
					return t.batch.Delete(t.writer, row)
				})
				if hasMore = errors.Is(err, errBatchFull); hasMore {
					return nil
				}
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	state.Phase = subscription.Copying
	return w.writeTableState(ctx, state)
}

func (w *worker) writeTableState(ctx context.Context, state subscription.TableState) error {
	return w.runFenced(ctx, func(host table.Host) error {
		return subscription.WriteTable(ctx, host.GetTransaction(), w.subscription.OID, state)
	})
}

func (w *worker) openSnapshot(ctx context.Context, snapshotID string) (*subscription.Publisher, error) {
	publisher, err := w.connect(ctx, false)
	if err != nil {
		return nil, err
	}
	if _, err := publisher.Query(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+types.QuoteLiteral(snapshotID)); err != nil {
		publisher.Disconnect()
		return nil, err
	}
	return publisher, nil
}

func (w *worker) copyChunks(ctx context.Context, snapshotID string, chunks []copyChunk) error {
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(max(w.getMemoryBytes()/copyConnectionBytes, 1), maxCopyConnectionCount, len(chunks)) {
		group.Go(func() error {
			reader, err := w.openSnapshot(ctx, snapshotID)
			if err != nil {
				return err
			}
			defer reader.Disconnect()
			for index := nextIndex.Add(1) - 1; err == nil && index < int64(len(chunks)); index = nextIndex.Add(1) - 1 {
				err = w.copyLockedChunk(ctx, reader, chunks[index])
			}
			return err
		})
	}
	return group.Wait()
}

// copyLockedChunk locks the table only for one chunk. A connection that waits for a lock thus holds none, and the publisher's
// statements wait for one chunk at most.
func (w *worker) copyLockedChunk(ctx context.Context, reader *subscription.Publisher, chunk copyChunk) error {
	if chunk.storageQuery == "" {
		return w.copyRows(ctx, reader, chunk)
	} else if chunk.isOutdated.Load() {
		return nil
	}
	name := subscription.QuoteName(chunk.Schema, chunk.Name)
	isCurrent, err := reader.QueryRow(ctx, "SAVEPOINT chunk; LOCK TABLE "+name+" IN ACCESS SHARE MODE; "+chunk.storageQuery, 1)
	if err != nil {
		return err
	} else if isCurrent[0] != "t" {
		chunk.isOutdated.Store(true)
	} else if err := w.copyRows(ctx, reader, chunk); err != nil {
		return err
	}
	_, err = reader.Query(ctx, "ROLLBACK TO chunk; RELEASE chunk")
	return err
}

// storageQueryFormat compares a table, its partitions and the names of its columns in the snapshot, which a query of the system tables
// reads, with the current ones, which regclass and the functions return.
// A rewritten table has no rows for an earlier snapshot.
const storageQueryFormat = `WITH RECURSIVE tree AS (
	SELECT c.oid, relkind, relfilenode FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = %s AND relname = %s
	UNION SELECT c.oid, c.relkind, c.relfilenode FROM tree JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid
		WHERE tree.relkind = 'p' AND NOT inhdetachpending)
SELECT ARRAY(SELECT (oid, relfilenode) FROM tree ORDER BY oid) = ARRAY(SELECT (oid, coalesce(pg_relation_filenode(oid), 0))
	FROM (SELECT %[3]s::regclass::oid UNION SELECT relid FROM pg_partition_tree(%[3]s)) AS latest (oid) ORDER BY oid)
	AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = %[3]s::regclass AND attnum > 0 AND NOT attisdropped
		AND attname::text IS DISTINCT FROM (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3])`

// listChunkQueries divides a table by ranges of pages, and sets storageQuery.
func (c *tableCopy) listChunkQueries(ctx context.Context, planner *subscription.Publisher) (queries []string, err error) {
	name := subscription.QuoteName(c.Schema, c.Name)
	description, err := planner.QueryRow(ctx, "SELECT relkind, CASE WHEN relkind = 'r' AND version() NOT LIKE '%Spate%' THEN pg_relation_size(oid) / 8192 ELSE 0 END, "+
		"version() LIKE '%Spate%' FROM pg_class WHERE oid = "+types.QuoteLiteral(name)+"::regclass", 3)
	if err != nil {
		return nil, err
	}
	if description[2] != "t" {
		c.storageQuery = fmt.Sprintf(storageQueryFormat, types.QuoteLiteral(c.Schema), types.QuoteLiteral(c.Name), types.QuoteLiteral(name))
	}
	if description[0] == "r" {
		name = "ONLY " + name
	}
	columns := collect.Map(c.Columns, func(column string) string { return subscription.QuoteName(column) })
	query := "SELECT " + strings.Join(columns, ", ") + " FROM " + name + " WHERE ((" + strings.Join(c.Filters, ") OR (") + "))"
	pageCount, _ := strconv.ParseUint(description[1], 10, 32)
	lowerBound := ""
	for end := uint64(chunkPages); end < pageCount; end += chunkPages {
		queries = append(queries, fmt.Sprintf("%s%s AND ctid < '(%d,0)'", query, lowerBound, end))
		lowerBound = fmt.Sprintf(" AND ctid >= '(%d,0)'", end)
	}
	return append(queries, query+lowerBound), nil
}

func (w *worker) copyRows(ctx context.Context, reader *subscription.Publisher, chunk copyChunk) error {
	var rows [][]pgoutput.Value
	byteCount := 0
	insertRows := func(host table.Host) error {
		return w.writeTable(host, chunk.state.Table, catalog.Insert, chunk.Columns, func(t *target) error {
			for _, values := range rows {
				row, err := t.newRow(values)
				if err == nil {
					err = t.batch.Insert(t.writer, row)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	result := reader.ExecParams(ctx, chunk.query, nil, nil, nil, nil)
	for result.NextRow() {
		if len(result.Values()) != len(chunk.Columns) {
			return sqlerr.New(sqlerr.ProtocolViolation, `the publisher has sent a row of table "%s" with other columns`, chunk.Name)
		}
		rows = append(rows, collect.Map(result.Values(), func(text []byte) pgoutput.Value {
			byteCount += len(text) + valueOverheadBytes
			return pgoutput.Value{Text: slices.Clone(text)}
		}))
		if byteCount++; byteCount >= copyBatchBytes {
			if err := w.runFenced(ctx, insertRows); err != nil {
				return err
			}
			rows, byteCount = nil, 0
		}
	}
	if _, err := result.Close(); err != nil {
		return subscription.ConvertError(err)
	} else if err := w.runFenced(ctx, insertRows); err != nil || chunk.remainingCount.Add(-1) > 0 {
		return err
	}
	return w.writeTableState(ctx, chunk.state)
}
