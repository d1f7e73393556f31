package sqlgen

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sim"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// indexContents holds the integer columns of the stored entries of a secondary index, in the format of Result.Rows.
// For a GIN index, entries holds the keys without their prefix.
type indexContents struct {
	index   *catalog.Index
	columns []string
	entries []string
}

// rebuiltPrefix starts the name of the copy of a GIN index. SQL cannot compute its tokens, so a new build from the rows is the reference.
const rebuiltPrefix = "rebuilt_"

func rebuildGINIndexes(c *connection) *Failure {
	definitions, failure := c.runWithRetries(
		"SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indisvalid AND pg_get_indexdef(indexrelid) LIKE '% USING gin %'")
	for index := 0; index < len(definitions.Rows) && failure == nil; index++ {
		_, failure = c.runWithRetries(strings.Replace(definitions.Rows[index], "INDEX ", "INDEX IF NOT EXISTS "+rebuiltPrefix, 1))
	}
	return failure
}

func compareGINIndex(stored indexContents, indexes []indexContents) *Failure {
	name := rebuiltPrefix + strings.TrimPrefix(stored.index.Name, rebuiltPrefix)
	position := slices.IndexFunc(indexes, func(other indexContents) bool { return other.index.Name == name })
	if position < 0 {
		return newFailure(CheckIndexes, nil, "index %s is absent or invalid", name)
	}
	return compareRows(CheckIndexes, "index "+stored.index.Name, indexes[position].entries, stored.entries)
}

// checkIndexes compares the stored entries of each valid index with the rows of its table. No client may be running.
func checkIndexes(cluster *sim.Cluster, c *connection) *Failure {
	if failure := rebuildGINIndexes(c); failure != nil {
		return failure
	}
	indexes, err := readIndexes(cluster.PickNode())
	for deadline := time.Now().Add(requestTimeout); err != nil; indexes, err = readIndexes(cluster.PickNode()) {
		if isTransient := errors.As(err, new(*kv.RetryError)) || errors.Is(err, context.Canceled); !isTransient || time.Now().After(deadline) {
			return newFailure(CheckIndexes, nil, "read the indexes: %v", err)
		}
		time.Sleep(retryDelay)
	}
	for _, stored := range indexes {
		if stored.index.Method == catalog.GIN {
			if failure := compareGINIndex(stored, indexes); failure != nil {
				return failure
			}
			continue
		}
		predicate, failure := c.runWithRetries(fmt.Sprintf(
			"SELECT coalesce(pg_get_expr(indpred, indrelid), 'true') FROM pg_index WHERE indexrelid = '%s'::regclass", stored.index.Name))
		if failure != nil {
			return failure
		}
		expected, failure := c.runWithRetries(fmt.Sprintf("WITH all_rows AS MATERIALIZED (TABLE %s) SELECT %s FROM all_rows WHERE %s",
			stored.index.Table.Name, strings.Join(stored.columns, ", "), predicate.Rows[0]))
		if failure == nil {
			failure = compareRows(CheckIndexes, fmt.Sprintf("index %s %v", stored.index.Name, stored.columns), expected.Rows, stored.entries)
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}

func readIndexes(node *sim.Node) (indexes []indexContents, _ error) {
	ctx := node.Process.Context()
	txn, err := node.Engine.Begin(ctx, kv.Options{})
	if err != nil {
		return nil, err
	}
	defer txn.Rollback()
	schema, err := new(catalog.Cache).Load(txn.GetCatalog())
	if err != nil {
		return nil, err
	}
	for _, current := range catalog.List[*catalog.Table](schema) {
		for _, index := range current.Indexes {
			if !index.WriteOnly {
				contents, err := readIndex(ctx, txn, index)
				if err != nil {
					return nil, err
				}
				indexes = append(indexes, contents)
			}
		}
	}
	return indexes, txn.Confirm(ctx)
}

func readIndex(ctx context.Context, txn kv.Txn, index *catalog.Index) (contents indexContents, err error) {
	contents.index = index
	var positions []int
	for _, column := range index.Table.Columns {
		if column.Type.IsInteger() && table.Covers(index, column) {
			positions, contents.columns = append(positions, column.Position), append(contents.columns, column.Name)
		}
	}
	var entries []kv.Entry
	for _, span := range index.ListSpans(table.GetSpan(index)) {
		for request := (kv.ScanRequest{Span: span}); !request.Span.IsEmpty(); {
			if entries, err = txn.Scan(ctx, &request, entries); err != nil {
				return contents, err
			}
		}
	}
	if index.Method == catalog.GIN {
		contents.entries = collect.Map(entries, func(entry kv.Entry) string { return hex.EncodeToString(entry.Key[keys.PrefixLength:]) })
		return contents, nil
	}
	decoder, values := table.NewDecoder(index, positions), make([]types.Value, len(index.Table.Columns))
	for _, entry := range entries {
		if err := decoder.Decode(entry.Key, entry.Value, values); err != nil {
			return contents, err
		}
		texts := make([]string, len(positions))
		for number, position := range positions {
			if texts[number] = "NULL"; !values[position].IsNull() {
				texts[number] = strconv.FormatInt(values[position].Int(), 10)
			}
		}
		contents.entries = append(contents.entries, strings.Join(texts, "|"))
	}
	return contents, nil
}
