// Package queries times bulk loads, scans, reports and other statements that the on-sale does not run, and
// checks their results.
package queries

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
)

//go:embed sql
var sqlFiles embed.FS

var library = pgclient.NewLibrary(sqlFiles)

// ErrWrongResult reports a result that differs from the expected one.
var ErrWrongResult = errors.New("wrong result")

// Config configures Run. Start from NewConfig.
type Config struct {
	Endpoints *pgclient.Endpoints
	// RowCounts holds the sizes at which each scenario runs.
	RowCounts []int
	// Scenarios holds prefixes of the names of the scenarios to run. Empty means all.
	Scenarios []string
	// Duration is the length of each measurement that repeats a statement.
	Duration time.Duration
	// SaleRate is the rate of updates during the scenarios that read the seats.
	SaleRate float64
	// StreamCount is the number of connections of a parallel load, and WriterCount that of contending writers.
	StreamCount, WriterCount int
	// MaxConnectionCount bounds the scenario that opens one connection per rowsPerConnection rows.
	MaxConnectionCount int
	// OnResult, if set, is called after each scenario.
	OnResult func(Result)
}

// NewConfig returns the defaults.
func NewConfig(endpoints *pgclient.Endpoints) Config {
	return Config{
		Endpoints: endpoints, RowCounts: []int{200_000, 2_000_000}, Duration: 3 * time.Second,
		SaleRate: 1000, StreamCount: 8, WriterCount: 256, MaxConnectionCount: 20_000,
	}
}

// Figure is one measured value.
type Figure struct {
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// Result holds the figures of one scenario at one size. Error is set if the server could not complete it.
type Result struct {
	Scenario string   `json:"scenario"`
	RowCount int      `json:"row_count"`
	Figures  []Figure `json:"figures"`
	Error    string   `json:"error,omitempty"`
}

func (r Result) String() string {
	text := fmt.Sprintf("%-28s %9d", r.Scenario, r.RowCount)
	for _, figure := range r.Figures {
		precision := 1
		if figure.Value >= 1000 {
			precision = 0
		}
		text += fmt.Sprintf("  %9.*f %s", precision, figure.Value, figure.Unit)
	}
	if r.Error != "" {
		text += "  FAILED: " + r.Error
	}
	return text
}

// Results is the output of Run.
type Results []Result

func (r Results) String() string {
	var text strings.Builder
	for _, result := range r {
		fmt.Fprintln(&text, result)
	}
	return text.String()
}

type scenario struct {
	name string
	run  func(*runner) error
}

func listScenarios() []scenario {
	return append(listLoadScenarios(), []scenario{
		{"point-read", (*runner).readItems},
		{"sale", func(r *runner) error { return r.runDuringSale(0, nil) }},
		{"count-free-seats", (*runner).countFreeSeats},
		{"seat-map", (*runner).readSeatMaps},
		{"report-group", (*runner).reportByShow},
		{"report-join", (*runner).reportRevenue},
		{"report-top", (*runner).reportHighestCodes},
		{"index", (*runner).buildAndReadIndex},
		{"expiry", (*runner).expireHolds},
		{"serial-keys", (*runner).insertSerialKeys},
		{"claimers", (*runner).claimHolds},
		{"updated-row", (*runner).readUpdatedRow},
		{"connections", (*runner).readOverManyConnections},
	}...)
}

// ListScenarioNames returns the names of all scenarios, in the order in which they run.
func ListScenarioNames() (names []string) {
	for _, s := range listScenarios() {
		names = append(names, s.name)
	}
	return names
}

// Run replaces the tables whose names start with query_, and runs the scenarios. A scenario that fails does
// not stop the others; the error joins all failures.
func Run(ctx context.Context, config Config) (results Results, err error) {
	scenarios := listScenarios()
	for _, prefix := range config.Scenarios {
		if !slices.ContainsFunc(scenarios, func(s scenario) bool { return strings.HasPrefix(s.name, prefix) }) {
			return nil, fmt.Errorf("scenario=%q: expected a prefix of one of %v", prefix, ListScenarioNames())
		}
	}
	if slices.ContainsFunc(config.RowCounts, func(count int) bool { return count < minRowCount || count > maxRowCount }) {
		return nil, fmt.Errorf("rows=%v: expected %d to %d", config.RowCounts, minRowCount, maxRowCount)
	}
	if min(config.StreamCount, config.WriterCount, config.MaxConnectionCount) < 1 {
		return nil, fmt.Errorf("streams=%d writers=%d max_connections=%d: expected at least 1", config.StreamCount, config.WriterCount, config.MaxConnectionCount)
	}
	// Every transaction is one statement, whose result is the same at every level.
	config.Endpoints = config.Endpoints.WithIsolation("read committed")
	for _, rowCount := range config.RowCounts {
		r := &runner{Config: config, ctx: ctx, rowCount: rowCount / minRowCount * minRowCount}
		if err := r.createSchema(); err != nil {
			return results, err
		}
		for _, s := range scenarios {
			if len(config.Scenarios) > 0 && !slices.ContainsFunc(config.Scenarios, func(prefix string) bool { return strings.HasPrefix(s.name, prefix) }) {
				continue
			}
			r.result = Result{Scenario: s.name, RowCount: r.rowCount}
			if failure := s.run(r); ctx.Err() != nil {
				return results, errors.Join(err, ctx.Err())
			} else if failure != nil {
				r.result.Error, err = failure.Error(), errors.Join(err, fmt.Errorf("%s with %d rows: %w", s.name, r.rowCount, failure))
			}
			if results = append(results, r.result); config.OnResult != nil {
				config.OnResult(r.result)
			}
		}
	}
	return results, err
}

// runner runs the scenarios at one size.
type runner struct {
	Config
	ctx      context.Context
	rowCount int
	hasSeats bool
	result   Result
}

func (r *runner) addFigure(value float64, unit string) {
	r.result.Figures = append(r.result.Figures, Figure{value, unit})
}

func (r *runner) createSchema() error {
	if err := r.runScript("drop_tables"); err != nil {
		return err
	}
	if err := r.Endpoints.RunScript(r.ctx, library.GetDefinitions("sql/schema.sql")...); err != nil {
		return err
	}
	if err := r.Endpoints.SplitTable(r.ctx, "query_shows", showCount, showCount); err != nil {
		return err
	}
	if err := r.Endpoints.SplitTable(r.ctx, "query_owners", ownerCount, showCount); err != nil {
		return err
	}
	_, err := r.execute("insert_owners", ownerCount)
	return err
}

func (r *runner) runScript(names ...string) error {
	statements := make([]string, len(names))
	for index, name := range names {
		statements[index] = library.GetStatement(name).SQL
	}
	return r.Endpoints.RunScript(r.ctx, statements...)
}

// getStatement returns a statement with parameterCount parameters of type int.
func getStatement(name string, parameterCount int) *pgclient.Statement {
	return library.GetStatement(name, slices.Repeat([]uint32{pgclient.Int4}, parameterCount)...)
}

func (r *runner) runTask(task func(*pgclient.Conn) error) error {
	return r.Endpoints.RunTasks(r.ctx, 1, func(conn *pgclient.Conn, _ bool) error { return task(conn) })
}

// execute runs a statement once, and returns the number of rows that it affected.
func (r *runner) execute(name string, parameters ...int) (rowCount int, err error) {
	statement := getStatement(name, len(parameters))
	err = r.runTask(func(conn *pgclient.Conn) (err error) {
		call := conn.Bind(statement)
		for _, parameter := range parameters {
			call.Int4(int32(parameter))
		}
		rowCount, err = call.Query(nil)
		return err
	})
	return rowCount, err
}

// checkResult runs a statement without parameters once, and checks the one number that it returns.
func (r *runner) checkResult(name string, expected int64) error {
	statement := getStatement(name, 0)
	return r.runTask(func(conn *pgclient.Conn) error { return checkColumn(conn.Bind(statement), expected) })
}

// measureOnce adds the time that action takes as a figure.
func (r *runner) measureOnce(unit string, action func() error) error {
	start := time.Now()
	err := action()
	if err == nil {
		r.addFigure(float64(time.Since(start).Microseconds())/1000, unit)
	}
	return err
}

func checkValue[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%w: %s is %v, expected %v", ErrWrongResult, name, actual, expected)
	}
	return nil
}

// checkColumn runs call and compares its first column, of type bigint, with expected.
func checkColumn(call *pgclient.Call, expected ...int64) error {
	var actual []int64
	if _, err := call.Query(func(row *pgclient.Row) { actual = append(actual, row.Int8(0)) }); err != nil {
		return err
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("%w: the first column is %v, expected %v", ErrWrongResult, actual, expected)
	}
	return nil
}

// request runs one statement and checks its result.
type request func(session *driver.Session, conn *pgclient.Conn) error

// requestTimeout allows for a report over a large table.
const requestTimeout = 5 * time.Minute

func newClosedLoop(connectionCount int, duration time.Duration) driver.Options {
	return driver.Options{Profile: driver.NewSteadyProfile(1, duration), IsClosedLoop: true, ConnectionCount: connectionCount}
}

// repeatRequest drives send until the profile or ctx ends. Every request must succeed.
func (r *runner) repeatRequest(ctx context.Context, options driver.Options, send request) (*driver.Summary, error) {
	options.Timeout, options.QueueTimeout = requestTimeout, requestTimeout
	records, summary, err := driver.Collect(ctx, r.Endpoints, options, nil, func(session *driver.Session, arrival driver.Arrival) (record driver.Record[error]) {
		record.Completion = session.Execute(arrival, func(conn *pgclient.Conn) error {
			record.Request = send(session, conn)
			return record.Request
		})
		return record
	})
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(records, func(record driver.Record[error]) bool { return record.Request != nil }); index >= 0 {
		return nil, records[index].Request
	}
	if summary.All.CompletedCount < len(records) {
		return nil, fmt.Errorf("%d of %d requests completed", summary.All.CompletedCount, len(records))
	}
	return summary, nil
}

// measureRepeated adds the rate and the latency of send as figures.
func (r *runner) measureRepeated(options driver.Options, send request) error {
	summary, err := r.repeatRequest(r.ctx, options, send)
	if err == nil {
		// The last request of a closed loop can outlast the profile by far.
		r.addFigure(float64(summary.All.CompletedCount)/max(summary.DurationSeconds, summary.All.Max.Milliseconds()/1000), "/s")
		r.addFigure(summary.All.P50.Milliseconds(), "ms p50")
		r.addFigure(summary.All.P99.Milliseconds(), "ms p99")
	}
	return err
}
