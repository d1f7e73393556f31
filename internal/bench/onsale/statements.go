package onsale

import (
	"embed"
	"slices"

	"spate/internal/bench/pgclient"
)

//go:embed sql
var sqlFiles embed.FS

var library = pgclient.NewLibrary(sqlFiles)

const (
	integer      = pgclient.Int4
	bigint       = pgclient.Int8
	integerArray = pgclient.Int4Array
	text         = pgclient.Text
	uuid         = pgclient.UUID
)

var (
	getAvailability = library.GetStatement("get_availability", integer, integer)
	getSeatMap      = library.GetStatement("get_seat_map", integer, integer, integer, integer)
	getOrder        = library.GetStatement("get_order", integer, bigint)
	getTicket       = library.GetStatement("get_ticket", integer, bigint, integer)

	holdSeats   = library.GetStatement("hold_seats", integer, integer, bigint, integer, integer, integer)
	payHold     = library.GetStatement("pay_hold", integer, integer, bigint, integer, bigint, uuid)
	releaseHold = library.GetStatement("release_hold", integer, integer, bigint, text)

	decrementAvailable = library.GetStatement("decrement_available", integer, integer, integer)
	claimSeats         = library.GetStatement("claim_seats", integer, integer, integer, integer, bigint)
	assignSeats        = library.GetStatement("assign_seats", integer, integer, integerArray, bigint)
	insertHold         = library.GetStatement("insert_hold", integer, integer, bigint, integer, integerArray, integer)
	markHoldPaid       = library.GetStatement("mark_hold_paid", integer, integer, bigint, integer)
	findPayment        = library.GetStatement("find_payment", integer, uuid)
	insertOrder        = library.GetStatement("insert_order", integer, bigint, integer, integer, integer)
	insertPayment      = library.GetStatement("insert_payment", integer, bigint, bigint, uuid, integer)
	closeHold          = library.GetStatement("close_hold", integer, integer, bigint, text)
	freeSeats          = library.GetStatement("free_seats", integer, integer, integerArray)
	incrementAvailable = library.GetStatement("increment_available", integer, integer, integer)

	insertDataset     = library.GetStatement("insert_dataset", bigint, text)
	getDataset        = library.GetStatement("get_dataset")
	insertFilledShard = library.GetStatement("insert_filled_shard", integer, integer)
	scanFilledShards  = library.GetStatement("scan_filled_shards")
	insertRun         = library.GetStatement("insert_run", integer)

	scanRuns     = library.GetStatement("scan_runs")
	scanSections = library.GetStatement("scan_sections", integer, integer, integer)
	scanSeats    = library.GetStatement("scan_seats", integer, integer, integer)
	scanHolds    = library.GetStatement("scan_holds", integer, integer, integer)
	scanOrders   = library.GetStatement("scan_orders", integer, integer)
	scanPayments = library.GetStatement("scan_payments", integer, integer)
)

// getStatements returns the statements that requests of the style use.
func (s Style) getStatements() []*pgclient.Statement {
	reads := []*pgclient.Statement{getAvailability, getSeatMap, getOrder, getTicket}
	if s == StyleFunctions {
		return append(reads, holdSeats, payHold, releaseHold)
	}
	return slices.Concat(reads, pgclient.TransactionStatements, []*pgclient.Statement{
		decrementAvailable, claimSeats, assignSeats, insertHold, markHoldPaid, findPayment,
		insertOrder, insertPayment, closeHold, freeSeats, incrementAvailable,
	})
}
