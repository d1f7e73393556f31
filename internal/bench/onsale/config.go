// Package onsale is the concert on-sale benchmark: it loads a data set, drives it, records every
// request and checks the record against the database. It runs on any PostgreSQL-compatible server.
//
// Load, Run and Check are separate steps that share a Config, and may run in different processes.
package onsale

import (
	"errors"
	"fmt"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/check/sales"
)

// Mix names a distribution of request kinds.
type Mix string

const (
	// MixStress is half writes, on an inventory that does not sell out.
	MixStress Mix = "stress"
	// MixRealistic is 85% reads, on shows of ordinary size that do sell out.
	MixRealistic Mix = "realistic"
)

// deckSize is the number of consecutive requests over which a mix is exact.
const deckSize = 200

// kindWeights gives the number of requests of each kind in one deck.
var kindWeights = map[Mix][sales.KindCount]int{
	MixStress: {
		sales.ReadAvailability: 50, sales.ReadSeatMap: 26, sales.ReadOrder: 20, sales.ReadTicket: 4,
		sales.Hold: 50, sales.Pay: 30, sales.Release: 14, sales.Expire: 6,
	},
	MixRealistic: {
		sales.ReadAvailability: 100, sales.ReadSeatMap: 56, sales.ReadOrder: 10, sales.ReadTicket: 4,
		sales.Hold: 24, sales.Pay: 4, sales.Release: 1, sales.Expire: 1,
	},
}

func (m Mix) getShare(kinds ...sales.Kind) float64 {
	weight := 0
	for _, kind := range kinds {
		weight += kindWeights[m][kind]
	}
	return float64(weight) / deckSize
}

// Style names how write transactions are sent.
type Style string

const (
	// StyleFunctions calls one PL/pgSQL function per transaction.
	StyleFunctions Style = "functions"
	// StyleInteractive sends each statement separately, between BEGIN and COMMIT.
	StyleInteractive Style = "interactive"
)

// Schema names a set of tables for the same sale.
type Schema string

const (
	// SchemaKeyed has composite keys that start with the show or the customer.
	SchemaKeyed Schema = "keyed"
	// SchemaORM has serial ids and secondary indexes, a ticket limit, one counter per show, expiry by sweeps, and a report.
	SchemaORM Schema = "orm"
)

// Traffic describes the requests.
type Traffic struct {
	Mix   Mix   `json:"mix"`
	Style Style `json:"style"`
	// HotShare of all requests go to one show, which changes every HotInterval.
	HotShare    float64       `json:"hot_share"`
	HotInterval time.Duration `json:"hot_interval_ns"`
	// ShowSkew and CustomerSkew are Zipf exponents; 0 is uniform.
	ShowSkew     float64 `json:"show_skew"`
	CustomerSkew float64 `json:"customer_skew"`
	// BestSeatShare of holds search from seat 0. The others start at a random seat.
	BestSeatShare float64 `json:"best_seat_share"`
}

// getHotProbability returns the probability that a request that names a show names the hot one.
func (t Traffic) getHotProbability() float64 {
	return t.HotShare / (1 - t.Mix.getShare(sales.ReadOrder, sales.ReadTicket))
}

// Sizes describes the data set. A count of zero is derived from the planned number of requests.
type Sizes struct {
	ShowCount     int
	CustomerCount int
	// MinRowCount, if the data set would have fewer rows, adds seats to the smallest shows.
	MinRowCount int64
	// MinSeats and MaxSeats bound a show's size. In the realistic mix sizes are uniform between
	// them, by default 20,000 and 80,000. In the stress mix each show is sized for its demand.
	MinSeats, MaxSeats int
	// Occupancy is the share of seats that the stress mix is planned to take.
	Occupancy float64
	// TicketCount documents of TicketBytes each are loaded per customer.
	TicketCount, TicketBytes int
	// PartitionCount is the number of partitions to create on Spate, half for shows and half for
	// customers. Boundaries never fall inside a show.
	PartitionCount int
}

// Config configures Load, Run and Check. Start from NewConfig.
type Config struct {
	Endpoints *pgclient.Endpoints
	// HistoryDirectory receives two files per Run.
	HistoryDirectory string
	// Schema is that which Create creates. The other steps take it from the data set.
	Schema  Schema
	Traffic Traffic
	Sizes   Sizes
	Ageing  Ageing
	Driver  driver.Options
	// Parallelism is the number of connections that Load and Check use.
	Parallelism int
	// BatchBytes is the approximate size of one COPY.
	BatchBytes int
	// IsFillResumed makes Fill skip the batches that an earlier call with the same BatchBytes loaded.
	IsFillResumed bool
	// ClockSkew bounds the difference between the clocks of the machines that recorded the history
	// without Driver.ClockURL.
	ClockSkew time.Duration
	// BackupTime, if set, says that the database was restored from a backup that began then.
	BackupTime time.Time
	// OnLoadProgress, if set, is called after each loaded batch, from one goroutine at a time.
	OnLoadProgress func(loadedRowCount, totalRowCount int64)
}

// NewConfig returns the defaults: the stress mix in the functions style, at a steady 3,000
// requests per second for 30 seconds.
func NewConfig(endpoints *pgclient.Endpoints, historyDirectory string) Config {
	return Config{
		Endpoints:        endpoints,
		HistoryDirectory: historyDirectory,
		Schema:           SchemaKeyed,
		Traffic: Traffic{
			Mix: MixStress, Style: StyleFunctions, HotShare: 0.3, HotInterval: 30 * time.Second,
			ShowSkew: 0.8, CustomerSkew: 0.5, BestSeatShare: 0.2,
		},
		Sizes:       Sizes{Occupancy: 0.65, TicketCount: 1, TicketBytes: 670},
		Driver:      driver.Options{Profile: driver.NewSteadyProfile(3000, 30*time.Second)},
		Parallelism: 16,
		BatchBytes:  1 << 20,
	}
}

// Validate returns an error that names every invalid setting.
func (c Config) Validate() error {
	var problems []error
	require := func(isValid bool, format string, args ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	t, s := c.Traffic, c.Sizes
	require(c.Schema == SchemaKeyed || c.Schema == SchemaORM, "schema=%q: expected keyed or orm", c.Schema)
	require(c.Schema != SchemaORM || s.PartitionCount == 0, "partitions=%d: the orm schema is not split by hand", s.PartitionCount)
	require(t.Mix == MixStress || t.Mix == MixRealistic, "mix=%q: expected stress or realistic", t.Mix)
	require(t.Style == StyleFunctions || t.Style == StyleInteractive, "style=%q: expected functions or interactive", t.Style)
	require(t.HotShare >= 0 && t.HotShare <= 0.85, "hot_share=%g: expected 0 to 0.85", t.HotShare)
	require(t.HotInterval >= 100*time.Millisecond, "hot_interval=%v: expected at least 100ms", t.HotInterval)
	require(t.ShowSkew >= 0 && t.ShowSkew <= 4, "show_skew=%g: expected 0 to 4", t.ShowSkew)
	require(t.CustomerSkew >= 0 && t.CustomerSkew <= 4, "customer_skew=%g: expected 0 to 4", t.CustomerSkew)
	require(t.BestSeatShare >= 0 && t.BestSeatShare <= 1, "best_seat_share=%g: expected 0 to 1", t.BestSeatShare)
	require(s.Occupancy >= 0.001 && s.Occupancy <= 1, "occupancy=%g: expected 0.001 to 1", s.Occupancy)
	require(s.ShowCount >= 0 && s.ShowCount <= 1<<20, "shows=%d: expected 0 to %d", s.ShowCount, 1<<20)
	require(s.CustomerCount >= 0 && s.CustomerCount <= 1<<30, "customers=%d: expected 0 to %d", s.CustomerCount, 1<<30)
	require(s.PartitionCount >= 0 && s.PartitionCount <= 1<<20, "partitions=%d: expected 0 to %d", s.PartitionCount, 1<<20)
	require(s.MinSeats >= 0 && s.MaxSeats >= 0 && max(s.MinSeats, s.MaxSeats) <= 1<<30 && (s.MaxSeats == 0 || s.MaxSeats >= s.MinSeats),
		"min_seats=%d max_seats=%d: expected 0 <= min_seats <= max_seats <= %d", s.MinSeats, s.MaxSeats, 1<<30)
	require(s.TicketCount >= 1 && s.TicketCount <= 1000, "tickets=%d: expected 1 to 1000", s.TicketCount)
	require(s.TicketBytes >= 1 && s.TicketBytes <= 1<<20, "ticket_bytes=%d: expected 1 to %d", s.TicketBytes, 1<<20)
	require(c.Parallelism >= 1, "parallelism=%d: expected at least 1", c.Parallelism)
	require(s.MinRowCount >= 0 && s.MinRowCount <= 1<<40, "rows=%d: expected 0 to %d", s.MinRowCount, 1<<40)
	require(c.BatchBytes >= 1 && c.BatchBytes <= 1<<28, "batch_bytes=%d: expected 1 to %d", c.BatchBytes, 1<<28)
	require(c.Ageing.SaleCount >= 0 && c.Ageing.SaleCount <= 1000, "earlier_sales=%d: expected 0 to 1000", c.Ageing.SaleCount)
	require(min(c.Ageing.NightDuration, c.Ageing.ScanDuration) >= 0, "night=%v night_scan=%v: expected at least 0", c.Ageing.NightDuration, c.Ageing.ScanDuration)
	require(c.ClockSkew >= 0, "clock_skew=%v: expected at least 0", c.ClockSkew)
	options := c.Driver
	options.Seed, options.StartAt = 1, time.Now() // only Run needs the shards to agree on these
	_, err := options.Resolve()
	return errors.Join(append(problems, err)...)
}
