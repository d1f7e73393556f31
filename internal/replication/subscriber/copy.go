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
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const (
	copyConnectionCount = 8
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
	// remainingCount counts the chunks that have not committed.
	remainingCount atomic.Int64
}

type copyChunk struct {
	*tableCopy
	query string
}

// copyTables copies the tables that are not ready from the snapshot of a temporary slot, whose position becomes their start.
// An interrupted table starts again from a later snapshot.
func (w *worker) copyTables(ctx context.Context) error {
	tables, schema, err := w.readTables(ctx)
	if tables = slices.DeleteFunc(tables, func(state subscription.TableState) bool { return state.Phase == subscription.Ready }); err != nil || len(tables) == 0 {
		return err
	}
	exporter, err := w.Connector.Connect(ctx, w.subscription, true)
	if err != nil {
		return err
	}
	defer exporter.Disconnect()
	published, err := exporter.ListTables(ctx)
	if err != nil {
		return err
	}
	copies := make([]*tableCopy, len(tables))
	for index, state := range tables {
		local := schema.GetTable(state.Table)
		source := slices.IndexFunc(published, func(t *subscription.PublishedTable) bool {
			return t.Name == local.Name && t.Schema == schema.GetSchemaName(local.Schema)
		})
		if source < 0 {
			return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `table "%s" is no longer published; refresh the subscription`, local.Name)
		} else if err := w.prepareTable(ctx, state); err != nil {
			return err
		}
		copies[index] = &tableCopy{PublishedTable: published[source], state: state}
	}
	slot, err := exporter.QueryRow(ctx, fmt.Sprintf("CREATE_REPLICATION_SLOT spate_copy_%x TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')", rand.Uint64()), 3)
	if err != nil {
		return err
	}
	start, err := pgcatalog.ParseLSN(slot[1])
	if err != nil {
		return err
	}
	for _, current := range copies {
		current.state.Phase, current.state.Start = subscription.Ready, uint64(start)
	}
	return w.copySnapshot(ctx, slot[2], copies)
}

// prepareTable makes the table of state empty.
func (w *worker) prepareTable(ctx context.Context, state subscription.TableState) error {
	errBatchFull := errors.New("the batch is full")
	for hasMore := true; hasMore; {
		err := w.runFenced(ctx, func(host table.Host) error {
			return writeTarget(host, state.Table, nil, func(t *target) error {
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
	publisher, err := w.Connector.Connect(ctx, w.subscription, false)
	if err != nil {
		return nil, err
	}
	if _, err := publisher.Query(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+types.QuoteLiteral(snapshotID)); err != nil {
		publisher.Disconnect()
		return nil, err
	}
	return publisher, nil
}

func (w *worker) copySnapshot(ctx context.Context, snapshotID string, copies []*tableCopy) error {
	planner, err := w.openSnapshot(ctx, snapshotID)
	if err != nil {
		return err
	}
	defer planner.Disconnect()
	var chunks []copyChunk
	for _, current := range copies {
		queries, err := listChunkQueries(ctx, planner, current.PublishedTable)
		if err != nil {
			return err
		}
		current.remainingCount.Store(int64(len(queries)))
		for _, query := range queries {
			chunks = append(chunks, copyChunk{current, query})
		}
	}
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(copyConnectionCount, len(chunks)) {
		group.Go(func() error {
			reader, err := w.openSnapshot(ctx, snapshotID)
			if err != nil {
				return err
			}
			defer reader.Disconnect()
			for index := nextIndex.Add(1) - 1; err == nil && index < int64(len(chunks)); index = nextIndex.Add(1) - 1 {
				err = w.copyRows(ctx, reader, chunks[index])
			}
			return err
		})
	}
	return group.Wait()
}

// listChunkQueries divides a table by ranges of pages. Its lock, which lasts for the copy, keeps a rewrite from hiding its rows.
func listChunkQueries(ctx context.Context, planner *subscription.Publisher, source *subscription.PublishedTable) (queries []string, err error) {
	name := subscription.QuoteName(source.Schema, source.Name)
	description, err := planner.QueryRow(ctx, "LOCK TABLE "+name+" IN ACCESS SHARE MODE; SELECT relkind, CASE WHEN relkind = 'r' AND version() NOT LIKE '%Spate%' "+
		"THEN pg_relation_size(oid) / 8192 ELSE 0 END FROM pg_class WHERE oid = "+types.QuoteLiteral(name)+"::regclass", 2)
	if err != nil {
		return nil, err
	} else if description[0] == "r" {
		name = "ONLY " + name
	}
	columns := collect.Map(source.Columns, func(column string) string { return subscription.QuoteName(column) })
	query := "SELECT " + strings.Join(columns, ", ") + " FROM " + name + " WHERE ((" + strings.Join(source.Filters, ") OR (") + "))"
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
		return writeTarget(host, chunk.state.Table, chunk.Columns, func(t *target) error {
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
			rows, byteCount = rows[:0], 0
		}
	}
	if _, err := result.Close(); err != nil {
		return subscription.ConvertError(err)
	} else if err := w.runFenced(ctx, insertRows); err != nil || chunk.remainingCount.Add(-1) > 0 {
		return err
	}
	return w.writeTableState(ctx, chunk.state)
}
