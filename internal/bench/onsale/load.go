package onsale

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"spate/internal/bench/pgclient"
	"spate/internal/check/sales"
)

// Batch sizes, chosen so that one transaction writes about 1 MB.
const (
	batchBytes       = 1 << 20
	rowsPerBatch     = 20_000
	sectionsPerBatch = rowsPerBatch / sales.SeatsPerSection
)

var errNoDataset = errors.New("the database has no complete on-sale data set: run the load step first")

// Load creates the tables and functions and fills the tables for the run that config describes.
// It replaces the tables and the history of an earlier Load, and no other table.
func Load(ctx context.Context, config Config) (*Dataset, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	dataset, err := planDataset(config)
	if err != nil {
		return nil, err
	}
	endpoints := config.Endpoints
	if err := createSchema(ctx, endpoints); err != nil {
		return nil, err
	}
	if err := removeHistory(config.HistoryDirectory); err != nil {
		return nil, err
	}
	showPartitionCount := min(config.Sizes.PartitionCount/2, int(dataset.ShowCount()))
	if err := endpoints.SplitTable(ctx, "shows", int(dataset.ShowCount()), showPartitionCount); err != nil {
		return nil, err
	}
	if err := endpoints.SplitTable(ctx, "customers", int(dataset.Customers), config.Sizes.PartitionCount-showPartitionCount); err != nil {
		return nil, err
	}

	l := &loader{dataset: dataset, onProgress: config.OnLoadProgress, totalRowCount: dataset.CountRows()}
	for _, tasks := range l.planPhases() {
		// Adjacent batches share a partition, so their order is randomized to load all nodes at once.
		rand.Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] })
		if err := endpoints.RunTasks(ctx, config.Parallelism, tasks...); err != nil {
			return nil, err
		}
	}
	if err := endpoints.RunScript(ctx, library.GetStatement("vacuum").SQL); err != nil {
		return nil, err
	}
	definition, err := json.Marshal(dataset)
	if err != nil {
		return nil, err
	}
	return dataset, endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		return conn.Bind(insertDataset).Int8(dataset.ID).Text(string(definition)).Exec()
	})
}

// createSchema drops the tables only if onsale_datasets exists. That table is created after the
// others, so an application's own "orders" or "customers" is never dropped.
func createSchema(ctx context.Context, endpoints *pgclient.Endpoints) error {
	statements := library.GetDefinitions("sql/schema.sql", "sql/functions.sql")
	err := endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error { return conn.Bind(getDataset).Exec() })
	if err == nil {
		statements = append([]string{library.GetStatement("drop_tables").SQL}, statements...)
	} else if pgclient.GetSQLState(err) != pgclient.UndefinedTable {
		return err
	}
	err = endpoints.RunScript(ctx, statements...)
	if pgclient.GetSQLState(err) == pgclient.DuplicateTable {
		return fmt.Errorf("%w; no completed schema of the benchmark owns it: drop it or use another database", err)
	}
	return err
}

// readDataset returns the definition that Load stored.
func readDataset(ctx context.Context, endpoints *pgclient.Endpoints) (*Dataset, error) {
	var definition string
	err := endpoints.RunTasks(ctx, 1, func(conn *pgclient.Conn, _ bool) error {
		_, err := conn.Bind(getDataset).Query(func(row *pgclient.Row) { definition = string(row.Bytes(0)) })
		return err
	})
	if pgclient.GetSQLState(err) == pgclient.UndefinedTable || err == nil && definition == "" {
		return nil, errNoDataset
	}
	if err != nil {
		return nil, err
	}
	dataset := &Dataset{}
	if err := json.Unmarshal([]byte(definition), dataset); err != nil {
		return nil, fmt.Errorf("decode onsale_datasets.definition: %w", err)
	}
	return dataset, nil
}

type loader struct {
	dataset       *Dataset
	onProgress    func(loadedRowCount, totalRowCount int64)
	totalRowCount int64

	mutex          sync.Mutex
	loadedRowCount int64
}

// planPhases returns the COPY tasks. Foreign keys refer only to rows of earlier phases.
func (l *loader) planPhases() [3][]pgclient.Task {
	d := l.dataset
	var phases [3][]pgclient.Task
	addTasks := func(phase int, statement string, keyCount, keysPerBatch, rowsPerKey int32, appendRows func([]byte, int32) []byte) {
		for start := int32(0); start < keyCount; start += keysPerBatch {
			end := min(start+keysPerBatch, keyCount)
			phases[phase] = append(phases[phase], l.newCopyTask(statement, (end-start)*rowsPerKey, func(data []byte) []byte {
				for key := start; key < end; key++ {
					data = appendRows(data, key)
				}
				return data
			}))
		}
	}
	const customersPerBatch = rowsPerBatch / 4 // their rows are wider than seats
	addTasks(0, "copy_shows", d.ShowCount(), rowsPerBatch, 1, appendShow)
	addTasks(0, "copy_customers", d.Customers, customersPerBatch, 1, appendCustomer)
	addTasks(1, "copy_orders", d.Customers, customersPerBatch, 1, d.appendOrder)
	addTasks(2, "copy_payments", d.Customers, customersPerBatch, 1, d.appendPayment)
	ticketOwnersPerBatch := max(1, batchBytes/(d.TicketCount*int32(d.TicketBytes+64)))
	addTasks(2, "copy_tickets", d.Customers, ticketOwnersPerBatch, d.TicketCount, d.appendTickets)

	addSectionTasks := func(phase int, statement string, sectionsPerBatch, rowsPerSection int32, appendRows func([]byte, int32, int32) []byte) {
		for _, sections := range d.splitSections(sectionsPerBatch) {
			phases[phase] = append(phases[phase], l.newCopyTask(statement, (sections.end-sections.start)*rowsPerSection, func(data []byte) []byte {
				for section := sections.start; section < sections.end; section++ {
					data = appendRows(data, sections.show, section)
				}
				return data
			}))
		}
	}
	addSectionTasks(1, "copy_sections", rowsPerBatch, 1, d.appendSection)
	addSectionTasks(2, "copy_seats", sectionsPerBatch, sales.SeatsPerSection, appendSeats)
	return phases
}

func (l *loader) newCopyTask(statementName string, rowCount int32, appendRows func([]byte) []byte) pgclient.Task {
	return func(conn *pgclient.Conn, isOutcomeUnknown bool) error {
		var data []byte
		if statementName == "copy_tickets" { // in binary format, because hex would double its size
			const header, trailer = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00", "\xff\xff"
			data = append(appendRows([]byte(header)), trailer...)
		} else {
			data = appendRows(nil)
		}
		err := conn.CopyFrom(library.GetStatement(statementName), data)
		isAlreadyLoaded := isOutcomeUnknown && pgclient.GetSQLState(err) == pgclient.UniqueViolation
		if err != nil && !isAlreadyLoaded {
			return err
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.loadedRowCount += int64(rowCount)
		if l.onProgress != nil {
			l.onProgress(l.loadedRowCount, l.totalRowCount)
		}
		return nil
	}
}

func appendShow(data []byte, show int32) []byte {
	return fmt.Appendf(data, "%d\tShow %d\n", show, show)
}

func (d *Dataset) appendSection(data []byte, show, section int32) []byte {
	return fmt.Appendf(data, "%d\t%d\t%d\t%d\n", show, section, d.PriceCents(show, section), sales.SeatsPerSection)
}

func appendSeats(data []byte, show, section int32) []byte {
	prefix := fmt.Sprintf("%d\t%d\t", show, section)
	for seat := range int64(sales.SeatsPerSection) {
		data = append(strconv.AppendInt(append(data, prefix...), seat, 10), '\n')
	}
	return data
}

func appendCustomer(data []byte, customer int32) []byte {
	return fmt.Appendf(data, "%d\tCustomer %d\tcustomer%d@example.com\n", customer, customer, customer)
}

func (d *Dataset) appendOrder(data []byte, customer int32) []byte {
	order := d.PreloadedOrder(customer)
	return fmt.Appendf(data, "%d\t0\t%d\t%d\t%d\n", customer, order.Show, order.Section, order.TotalCents)
}

func (d *Dataset) appendPayment(data []byte, customer int32) []byte {
	const nilUUID = "00000000-0000-0000-0000-000000000000"
	return fmt.Appendf(data, "%d\t0\t0\t%s\t%d\n", customer, nilUUID, d.PreloadedOrder(customer).TotalCents)
}

func (d *Dataset) appendTickets(data []byte, customer int32) []byte {
	for ticket := range d.TicketCount {
		const columnCount = 4
		data = binary.BigEndian.AppendUint16(data, columnCount)
		// Each column is a length and a value: customer_id, order_id 0, ticket_id, document.
		for _, word := range [...]uint32{4, uint32(customer), 8, 0, 0, 4, uint32(ticket), uint32(d.TicketBytes)} {
			data = binary.BigEndian.AppendUint32(data, word)
		}
		data = d.appendTicket(data, customer, ticket)
	}
	return data
}
