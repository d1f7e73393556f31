package onsale

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"spate/internal/bench/pgclient"
	"spate/internal/check"
	"spate/internal/check/sales"
)

// The sizes of the key ranges that one statement reads.
const (
	sectionsPerScan  = 32
	customersPerScan = 1024
)

// Check compares the history of all runs since Load with the database.
// It returns an error if the check cannot be done or the database is not quiescent, and otherwise the verdict.
func Check(ctx context.Context, config Config) (*check.Report, error) {
	manifests, err := readManifests(config.HistoryDirectory)
	if err != nil {
		return nil, err
	}
	if err := verifyHistoryIsComplete(ctx, config.Endpoints, manifests); err != nil {
		return nil, err
	}
	requests, err := readRequests(config.HistoryDirectory, manifests)
	if err != nil {
		return nil, err
	}
	notes, err := convertToReferenceClock(manifests, requests, config.ClockSkew)
	if err != nil {
		return nil, err
	}
	if !config.BackupTime.IsZero() {
		discardRepliesAfter(requests, config.BackupTime.Add(-config.ClockSkew).UnixNano())
	}
	return confirmViolations(func() (*check.Report, error) {
		report, err := checkState(ctx, config, manifests[0].Dataset, requests)
		if err == nil {
			report.Notes = notes
		}
		return report, err
	})
}

var errNotQuiescent = errors.New("two scans of the database disagree; if a request that timed out was still running, repeat the check")

// confirmViolations repeats a scan that finds violations. It spans many transactions, so a commit meanwhile would look partial.
func confirmViolations(scan func() (*check.Report, error)) (*check.Report, error) {
	first, err := scan()
	if err != nil || first.Passed() {
		return first, err
	}
	hasSameCount := func(a, b *check.Violations) bool { return a.Count == b.Count }
	if second, err := scan(); err == nil && !maps.EqualFunc(first.Violations, second.Violations, hasSameCount) {
		return nil, fmt.Errorf("%w; the first found:\n%s", errNotQuiescent, first)
	}
	return first, nil
}

func checkState(ctx context.Context, config Config, dataset *Dataset, requests []sales.Request) (*check.Report, error) {
	checker, err := sales.NewChecker(dataset, requests, config.ClockSkew)
	if err != nil {
		return nil, err
	}

	var sectionTasks, customerTasks []pgclient.Task
	for _, sections := range dataset.splitSections(sectionsPerScan) {
		sectionTasks = append(sectionTasks, func(conn *pgclient.Conn, _ bool) error {
			states, err := readSections(conn, dataset, sections)
			for i := range states {
				checker.CheckSection(&states[i])
			}
			return err
		})
	}
	for start := int32(0); start < dataset.Customers; start += customersPerScan {
		customerTasks = append(customerTasks, func(conn *pgclient.Conn, _ bool) error {
			state, err := readCustomers(conn, dataset.getStatements(), start, min(start+customersPerScan, dataset.Customers))
			if err == nil {
				checker.CheckCustomers(state)
			}
			return err
		})
	}
	if dataset.isORM() {
		customerTasks = append(customerTasks, func(conn *pgclient.Conn, _ bool) error { return checkShows(conn, dataset, checker) })
	}
	for _, tasks := range [][]pgclient.Task{sectionTasks, customerTasks} {
		if err := config.Endpoints.RunTasks(ctx, config.Parallelism, tasks...); err != nil {
			return nil, fmt.Errorf("read the final state: %w", err)
		}
	}
	return checker.Finish()
}

func checkShows(conn *pgclient.Conn, dataset *Dataset, checker *sales.Checker) error {
	availableByShow := map[int32]int32{}
	if _, err := conn.Bind(ormScanShows).Query(func(row *pgclient.Row) { availableByShow[row.Int4(0)] = row.Int4(1) }); err != nil {
		return err
	}
	for show := range dataset.ShowCount() {
		if available, isPresent := availableByShow[show]; isPresent {
			checker.CheckShow(show, available)
		}
	}
	return nil
}

// discardRepliesAfter gives an unknown outcome to the requests that a backup need not contain.
func discardRepliesAfter(requests []sales.Request, unixNanos int64) {
	for i := range requests {
		if r := &requests[i]; r.Outcome == check.Committed && r.DoneAt >= unixNanos {
			r.Outcome, r.Reply, r.Value, r.Seats = check.Unknown, sales.OK, 0, [sales.MaxSeatsPerHold]uint16{}
		}
	}
}

func verifyHistoryIsComplete(ctx context.Context, endpoints *pgclient.Endpoints, manifests []*runManifest) error {
	dataset, err := readDataset(ctx, endpoints)
	if err != nil {
		return err
	}
	if expectedID := manifests[0].Dataset.ID; dataset.ID != expectedID {
		return fmt.Errorf("the database holds data set %016x, but the history was recorded on %016x", dataset.ID, expectedID)
	}
	var runIDs []int32
	err = endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		runIDs = nil
		_, err := conn.Bind(scanRuns).Query(func(row *pgclient.Row) { runIDs = append(runIDs, row.Int4(0)) })
		return err
	})
	for _, runID := range runIDs {
		if !slices.ContainsFunc(manifests, func(m *runManifest) bool { return m.ID == runID }) {
			return fmt.Errorf("run_id=%d wrote to the database but is not in the history: "+
				"copy its files into the directory, or load again if its process was killed", runID)
		}
	}
	return err
}

// readSections returns the state of each section in the range, or nil and an error.
func readSections(conn *pgclient.Conn, dataset *Dataset, sections sectionRange) ([]sales.SectionState, error) {
	states := make([]sales.SectionState, sections.end-sections.start)
	for i := range states {
		states[i] = sales.SectionState{Show: sections.show, Section: sections.start + int32(i), Seats: make([]sales.SeatRow, 0, sales.SeatsPerSection)}
	}
	var err error
	scan := func(statement *pgclient.Statement, addRow func(*sales.SectionState, *pgclient.Row)) {
		if err != nil {
			return
		}
		var rangeErr error
		_, err = conn.Bind(statement).Int4(sections.show).Int4(sections.start).Int4(sections.end).Query(func(row *pgclient.Row) {
			if section := row.Int4(0); section >= sections.start && section < sections.end {
				addRow(&states[section-sections.start], row)
			} else {
				rangeErr = fmt.Errorf("%s returned section_id=%d for the range %+v", statement.Name, section, sections)
			}
		})
		if err == nil {
			err = rangeErr
		}
	}
	statements := dataset.getStatements()
	if !dataset.isORM() {
		scan(scanSections, func(state *sales.SectionState, row *pgclient.Row) {
			state.Available = append(state.Available, row.Int4(1))
		})
	}
	scan(statements.scanSeats, func(state *sales.SectionState, row *pgclient.Row) {
		state.Seats = append(state.Seats, sales.SeatRow{Seat: row.Int4(1), HoldID: row.Int8(2), HasWrongStatus: dataset.isORM() && !row.Bool(3)})
	})
	scan(statements.scanHolds, func(state *sales.SectionState, row *pgclient.Row) {
		state.Holds = append(state.Holds, sales.HoldRow{
			HoldID: row.Int8(1), Customer: row.Int4(2), Seats: row.AppendInt4Array(nil, 3),
			AmountCents: row.Int4(4), Status: sales.HoldStatus(row.Bytes(5)),
		})
	})
	if err != nil {
		return nil, err
	}
	return states, nil
}

func readCustomers(conn *pgclient.Conn, statements *statements, start, end int32) (*sales.CustomerState, error) {
	state := &sales.CustomerState{Start: start, End: end}
	_, err := conn.Bind(statements.scanOrders).Int4(start).Int4(end).Query(func(row *pgclient.Row) {
		state.Orders = append(state.Orders, sales.OrderRow{
			Customer: row.Int4(0), OrderID: row.Int8(1), Show: row.Int4(2), Section: row.Int4(3), TotalCents: row.Int4(4),
		})
	})
	if err != nil {
		return nil, err
	}
	_, err = conn.Bind(statements.scanPayments).Int4(start).Int4(end).Query(func(row *pgclient.Row) {
		state.Payments = append(state.Payments, sales.PaymentRow{
			Customer: row.Int4(0), OrderID: row.Int8(1), PaymentID: row.Int8(2), AmountCents: row.Int4(3),
		})
	})
	return state, err
}
