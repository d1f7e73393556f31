package onsale

import (
	"embed"
	"io/fs"
	"slices"

	"spate/internal/bench/pgclient"
)

//go:embed sql orm
var sqlFiles embed.FS

var (
	library     = pgclient.NewLibrary(sqlFiles)
	ormFiles, _ = fs.Sub(sqlFiles, "orm") // fails only for a malformed path
	ormLibrary  = pgclient.NewLibrary(ormFiles)
)

const (
	integer      = pgclient.Int4
	bigint       = pgclient.Int8
	integerArray = pgclient.Int4Array
	text         = pgclient.Text
	uuid         = pgclient.UUID
)

// The statements of the benchmark's own tables, which both schemas have.
var (
	insertDataset     = library.GetStatement("insert_dataset", bigint, text)
	listOwnObjects    = library.GetStatement("list_own_objects", text)
	getDataset        = library.GetStatement("get_dataset")
	insertFilledShard = library.GetStatement("insert_filled_shard", integer, integer)
	scanFilledShards  = library.GetStatement("scan_filled_shards")
	insertRun         = library.GetStatement("insert_run", integer)
	scanRuns          = library.GetStatement("scan_runs")
)

// The statements of SchemaKeyed alone.
var (
	holdSeats          = library.GetStatement("hold_seats", integer, integer, bigint, integer, integer, integer)
	decrementAvailable = library.GetStatement("decrement_available", integer, integer, integer)
	assignSeats        = library.GetStatement("assign_seats", integer, integer, integerArray, bigint)
	insertHold         = library.GetStatement("insert_hold", integer, integer, bigint, integer, integerArray, integer)
	insertOrder        = library.GetStatement("insert_order", integer, bigint, integer, integer, integer)
	insertPayment      = library.GetStatement("insert_payment", integer, bigint, bigint, uuid, integer)
	freeSeats          = library.GetStatement("free_seats", integer, integer, integerArray)
	incrementAvailable = library.GetStatement("increment_available", integer, integer, integer)
	scanSections       = library.GetStatement("scan_sections", integer, integer, integer)
)

// The statements of SchemaORM alone.
var (
	ormHoldSeats           = ormLibrary.GetStatement("hold_seats", integer, integer, bigint, integer, integer, integer, integer, integer)
	ormCountCustomerSeats  = ormLibrary.GetStatement("count_customer_seats", integer, integer)
	ormGetPrice            = ormLibrary.GetStatement("get_price", integer)
	ormCountAvailableSeats = ormLibrary.GetStatement("count_available_seats", integer)
	ormInsertHold          = ormLibrary.GetStatement("insert_hold", integer, integer, bigint, integer, integerArray, integer, integer)
	ormAssignSeats         = ormLibrary.GetStatement("assign_seats", integer, integerArray, bigint)
	ormAddToAvailable      = ormLibrary.GetStatement("add_to_available", integer, integer)
	ormMarkSeatsSold       = ormLibrary.GetStatement("mark_seats_sold", bigint)
	ormInsertOrder         = ormLibrary.GetStatement("insert_order", integer, bigint, integer)
	ormInsertPayment       = ormLibrary.GetStatement("insert_payment", bigint, bigint, uuid, integer)
	ormFreeSeats           = ormLibrary.GetStatement("free_seats", bigint)
	ormSweepHolds          = ormLibrary.GetStatement("sweep_holds", bigint)
	ormReportSales         = ormLibrary.GetStatement("report_sales", integer)
	ormSkipLoadedIDs       = ormLibrary.GetStatement("skip_loaded_ids", bigint)
	ormScanShows           = ormLibrary.GetStatement("scan_shows")
)

// statements holds those that have the same parameters and results in both schemas.
type statements struct {
	library *pgclient.Library

	getAvailability, getSeatMap, getOrder, getTicket *pgclient.Statement
	payHold, releaseHold                             *pgclient.Statement
	claimSeats, markHoldPaid, findPayment, closeHold *pgclient.Statement
	scanSeats, scanHolds, scanOrders, scanPayments   *pgclient.Statement
	sumTicketBytes                                   *pgclient.Statement
}

var keyedStatements, ormStatements = newStatements(library), newStatements(ormLibrary)

func newStatements(library *pgclient.Library) *statements {
	return &statements{
		library:         library,
		getAvailability: library.GetStatement("get_availability", integer, integer),
		getSeatMap:      library.GetStatement("get_seat_map", integer, integer, integer, integer),
		getOrder:        library.GetStatement("get_order", integer, bigint),
		getTicket:       library.GetStatement("get_ticket", integer, bigint, integer),
		payHold:         library.GetStatement("pay_hold", integer, integer, bigint, integer, bigint, uuid),
		releaseHold:     library.GetStatement("release_hold", integer, integer, bigint, text),
		claimSeats:      library.GetStatement("claim_seats", integer, integer, integer, integer, bigint),
		markHoldPaid:    library.GetStatement("mark_hold_paid", integer, integer, bigint, integer),
		findPayment:     library.GetStatement("find_payment", integer, uuid),
		closeHold:       library.GetStatement("close_hold", integer, integer, bigint, text),
		scanSeats:       library.GetStatement("scan_seats", integer, integer, integer),
		scanHolds:       library.GetStatement("scan_holds", integer, integer, integer),
		scanOrders:      library.GetStatement("scan_orders", integer, integer),
		scanPayments:    library.GetStatement("scan_payments", integer, integer),
		sumTicketBytes:  library.GetStatement("sum_ticket_bytes", bigint, bigint),
	}
}

func (d *Dataset) getStatements() *statements {
	if d.isORM() {
		return ormStatements
	}
	return keyedStatements
}

// listPrepared returns the statements that every connection prepares before a run.
func (d *Dataset) listPrepared(style Style) []*pgclient.Statement {
	s := d.getStatements()
	prepared := []*pgclient.Statement{s.getAvailability, s.getSeatMap, s.getOrder, s.getTicket}
	hold := holdSeats
	interactive := []*pgclient.Statement{decrementAvailable, assignSeats, insertHold, insertOrder, insertPayment, freeSeats, incrementAvailable}
	if d.isORM() {
		prepared = append(prepared, ormSweepHolds, ormReportSales)
		hold = ormHoldSeats
		interactive = []*pgclient.Statement{
			ormCountCustomerSeats, ormGetPrice, ormCountAvailableSeats, ormInsertHold, ormAssignSeats, ormAddToAvailable,
			ormMarkSeatsSold, ormInsertOrder, ormInsertPayment, ormFreeSeats,
		}
	}
	if style == StyleFunctions {
		return append(prepared, hold, s.payHold, s.releaseHold)
	}
	prepared = append(prepared, s.claimSeats, s.markHoldPaid, s.findPayment, s.closeHold)
	return slices.Concat(prepared, pgclient.TransactionStatements, interactive)
}
