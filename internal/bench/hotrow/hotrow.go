// Package hotrow measures transactions that all decrement or read one row, and checks their results.
package hotrow

import (
	"context"
	"embed"
	"fmt"
	"slices"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/check"
)

//go:embed sql
var sqlFiles embed.FS

var (
	library = pgclient.NewLibrary(sqlFiles)

	insertCounter = library.GetStatement("insert_counter", pgclient.Int4, pgclient.Int8)
	getCounter    = library.GetStatement("get_counter", pgclient.Int4)
	readValue     = library.GetStatement("read_value", pgclient.Int4, pgclient.Int4, pgclient.Int8)
	scanEntries   = library.GetStatement("scan_entries", pgclient.Int4)
)

const (
	counterID   = 1
	bucketCount = 256
)

// Config configures Run. Start from NewConfig.
type Config struct {
	Endpoints *pgclient.Endpoints
	Driver    driver.Options
	// IsExact makes each transaction return the counter's new value, which serializes them.
	IsExact bool
	// IsSpanning makes each transaction also insert a row into one of PartitionCount other partitions.
	IsSpanning     bool
	PartitionCount int
	// ReadsPerDecrement is the number of transactions that only read the counter, and insert a row whose foreign key
	// refers to it, for each one that decrements it. It requires IsSpanning.
	ReadsPerDecrement int64
	// Stock is the counter's initial value.
	Stock int64
}

// NewConfig returns the defaults: a closed loop on a counter that is never exhausted.
func NewConfig(endpoints *pgclient.Endpoints) Config {
	return Config{
		Endpoints:      endpoints,
		Driver:         driver.Options{Profile: driver.NewSteadyProfile(1000, 10*time.Second), IsClosedLoop: true, ConnectionCount: 256},
		PartitionCount: 32,
		Stock:          1_000_000_000_000,
	}
}

func (c Config) getStatement() *pgclient.Statement {
	name := "decrement"
	if c.IsExact {
		name = "take_value"
	}
	if c.IsSpanning {
		return library.GetStatement(name+"_spanning", pgclient.Int4, pgclient.Int4, pgclient.Int8)
	}
	return library.GetStatement(name, pgclient.Int4)
}

// decrement is one request. Its results are meaningful if it committed.
type decrement struct {
	id          int64
	isExhausted bool
	isRead      bool  // the request leaves the counter unchanged
	value       int64 // the counter's new value, if Config.IsExact or isRead
}

type record = driver.Record[decrement]

// Run replaces the workload's tables, drives it, and returns its figures and the verdict on its results.
func Run(ctx context.Context, config Config) (*driver.Summary, *check.Report, error) {
	if config.Stock < 0 {
		return nil, nil, fmt.Errorf("stock=%d: expected at least 0", config.Stock)
	}
	if config.ReadsPerDecrement < 0 || config.ReadsPerDecrement > 0 && !config.IsSpanning {
		return nil, nil, fmt.Errorf("reads per decrement=%d: expected 0, or more with spanning transactions", config.ReadsPerDecrement)
	}
	if _, err := config.Driver.Resolve(); err != nil {
		return nil, nil, err
	}
	if err := createSchema(ctx, config); err != nil {
		return nil, nil, err
	}
	statements := []*pgclient.Statement{config.getStatement()}
	if config.ReadsPerDecrement > 0 {
		statements = append(statements, readValue)
	}
	records, summary, err := driver.Collect(ctx, config.Endpoints, config.Driver, statements,
		func(session *driver.Session, arrival driver.Arrival) record {
			request, statement := decrement{id: arrival.Sequence}, statements[0]
			if request.isRead = arrival.Sequence%(config.ReadsPerDecrement+1) != 0; request.isRead {
				statement = readValue
			}
			completion := session.Execute(arrival, func(conn *pgclient.Conn) error {
				return request.send(conn.Bind(statement), config.IsSpanning)
			})
			return record{Completion: completion, Request: request}
		})
	if err != nil {
		return nil, nil, err
	}
	// An interrupted run is checked too.
	mayChange := slices.ContainsFunc(records, func(r record) bool { return r.Outcome == check.Unknown })
	state, err := readState(context.WithoutCancel(ctx), config.Endpoints, mayChange)
	if err != nil {
		return summary, nil, fmt.Errorf("read the final state: %w", err)
	}
	return summary, checkHistory(config, records, state), nil
}

func (d *decrement) send(call *pgclient.Call, isSpanning bool) error {
	call.Int4(counterID)
	if isSpanning {
		call.Int4(int32(d.id % bucketCount)).Int8(d.id)
	}
	isNull := false
	rowCount, err := call.Query(func(row *pgclient.Row) { isNull, d.value = row.Bytes(0) == nil, row.Int8(0) })
	d.isExhausted = err == nil && (rowCount == 0 || isNull)
	return err
}

func createSchema(ctx context.Context, config Config) error {
	endpoints := config.Endpoints
	script := append([]string{library.GetStatement("drop_tables").SQL}, library.GetDefinitions("sql/schema.sql")...)
	if config.ReadsPerDecrement > 0 {
		script = append(append(script, library.GetStatement("add_reference").SQL), library.GetDefinitions("sql/parent.sql")...)
	}
	if err := endpoints.RunScript(ctx, script...); err != nil {
		return err
	}
	if config.IsSpanning {
		if err := endpoints.SplitTable(ctx, "hotrow_entries", bucketCount, config.PartitionCount); err != nil {
			return err
		}
	}
	return endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		return conn.Bind(insertCounter).Int4(counterID).Int8(config.Stock).Exec()
	})
}

// finalState is the content of the tables after the run.
type finalState struct {
	remaining int64
	entryIDs  []int64
}

// readState reads the tables. mayChange says that requests with an unknown outcome may still be committing, so that it
// must repeat until two readings of the counter agree. Otherwise a repetition would hide a stale read.
func readState(ctx context.Context, endpoints *pgclient.Endpoints, mayChange bool) (finalState, error) {
	var state finalState
	remaining, err := readCounter(ctx, endpoints)
	for isChanging := true; isChanging && err == nil; isChanging = remaining != state.remaining {
		state.remaining = remaining
		if state.entryIDs, err = readEntries(ctx, endpoints); err == nil && mayChange {
			remaining, err = readCounter(ctx, endpoints)
		}
	}
	return state, err
}

func readCounter(ctx context.Context, endpoints *pgclient.Endpoints) (remaining int64, err error) {
	err = endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		rowCount, err := conn.Bind(getCounter).Int4(counterID).Query(func(row *pgclient.Row) { remaining = row.Int8(0) })
		if err == nil && rowCount != 1 {
			return fmt.Errorf("the counter has %d rows, expected 1", rowCount)
		}
		return err
	})
	return remaining, err
}

func readEntries(ctx context.Context, endpoints *pgclient.Endpoints) ([]int64, error) {
	var entryIDs [bucketCount][]int64
	var tasks []pgclient.Task
	for bucket := range int32(bucketCount) {
		tasks = append(tasks, func(conn *pgclient.Conn, _ bool) error {
			entryIDs[bucket] = nil
			_, err := conn.Bind(scanEntries).Int4(bucket).Query(func(row *pgclient.Row) { entryIDs[bucket] = append(entryIDs[bucket], row.Int8(0)) })
			return err
		})
	}
	const parallelism = 16
	err := endpoints.RunTasks(ctx, parallelism, tasks...)
	return slices.Concat(entryIDs[:]...), err
}
