// Package appendload runs list-append transactions over keys in many partitions and records a
// history for package listappend.
package appendload

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
)

//go:embed sql
var sqlFiles embed.FS

var (
	library = pgclient.NewLibrary(sqlFiles)

	insertRun     = library.GetStatement("insert_run", pgclient.Int8)
	findRun       = library.GetStatement("find_run", pgclient.Int8)
	runOperations = library.GetStatement("run_operations", pgclient.Int4, pgclient.Int4Array, pgclient.Int4Array)
	readLists     = library.GetStatement("read_lists", pgclient.Int4Array, pgclient.Int4)
	readList      = library.GetStatement("read_list", pgclient.Int4, pgclient.Int4)
	lockList      = library.GetStatement("lock_list", pgclient.Int4, pgclient.Int4)
	appendElement = library.GetStatement("append_element", pgclient.Int4, pgclient.Int4, pgclient.Text)
	scanSlot      = library.GetStatement("scan_slot", pgclient.Int4)
)

// Config configures Run. Start from NewConfig.
type Config struct {
	Endpoints *pgclient.Endpoints
	// HistoryPath is the file that Run writes.
	HistoryPath string
	Driver      driver.Options
	// KeyCount keys are in use at a time. All are replaced once lists have about ListLength elements.
	KeyCount, ListLength int
	// PartitionCount is the number of partitions over which the keys are spread on Spate.
	PartitionCount    int
	MaxOperationCount int
	// InteractiveShare of the transactions use BEGIN and COMMIT. The others are single statements.
	InteractiveShare float64
}

// NewConfig returns the defaults.
func NewConfig(endpoints *pgclient.Endpoints, historyPath string) Config {
	return Config{
		Endpoints:   endpoints,
		HistoryPath: historyPath,
		Driver:      driver.Options{Profile: driver.NewSteadyProfile(1000, 30*time.Second), IsClosedLoop: true, ConnectionCount: 32},
		KeyCount:    128, ListLength: 32, PartitionCount: 32, MaxOperationCount: 4, InteractiveShare: 0.5,
	}
}

func (c Config) validate() error {
	const maxCount = 1 << 16
	if min(c.KeyCount, c.ListLength, c.MaxOperationCount) < 1 || max(c.KeyCount, c.ListLength, c.MaxOperationCount) > maxCount {
		return fmt.Errorf("keys=%d list_length=%d max_operations=%d: expected 1 to %d", c.KeyCount, c.ListLength, c.MaxOperationCount, maxCount)
	}
	if !(c.InteractiveShare >= 0 && c.InteractiveShare <= 1) {
		return fmt.Errorf("interactive_share=%g: expected 0 to 1", c.InteractiveShare)
	}
	_, err := c.Driver.Resolve()
	return err
}

// Run replaces the workload's tables, drives it and writes the history.
func Run(ctx context.Context, config Config) (*driver.Summary, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	file, err := createHistoryFile(config.HistoryPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h := history{Format: historyFormat, RunID: rand.Int64(), KeyCount: config.KeyCount}
	if err := createSchema(ctx, config, h.RunID); err != nil {
		return nil, err
	}
	g := &generator{config: config}
	statements := append([]*pgclient.Statement{runOperations, readLists, readList, lockList, appendElement}, pgclient.TransactionStatements...)
	records, summary, err := driver.Collect(ctx, config.Endpoints, config.Driver, statements, g.execute)
	if err != nil {
		return nil, err
	}
	if g.lastElement.Load() > math.MaxInt32 {
		return nil, errors.New("the run used more than 2^31 elements: shorten it")
	}
	for _, record := range records {
		h.Transactions = append(h.Transactions, record.Request...)
	}
	return summary, errors.Join(h.write(file), file.Close())
}

func createSchema(ctx context.Context, config Config, runID int64) error {
	endpoints := config.Endpoints
	script := append([]string{library.GetStatement("drop_tables").SQL}, library.GetDefinitions("sql/schema.sql")...)
	if err := endpoints.RunScript(ctx, script...); err != nil {
		return err
	}
	if err := endpoints.SplitTable(ctx, "append_lists", config.KeyCount, config.PartitionCount); err != nil {
		return err
	}
	return endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error { return conn.Bind(insertRun).Int8(runID).Exec() })
}
