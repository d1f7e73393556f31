package onsale

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"sort"
	"sync"

	"spate/internal/check/sales"
)

// Dataset defines the loaded rows. It is stored in the database, so that a later step needs no
// size flags. It implements sales.Inventory.
type Dataset struct {
	ID int64 `json:"id,string"`
	// Schema is SchemaKeyed if it is empty.
	Schema Schema `json:"schema"`
	// SectionCounts is indexed by show_id.
	SectionCounts []int32 `json:"section_counts"`
	// Tours are the shows that can become hot. A run picks their order.
	Tours       []int32 `json:"tours"`
	Customers   int32   `json:"customer_count"`
	TicketCount int32   `json:"ticket_count"`
	TicketBytes int     `json:"ticket_bytes"`
	// CustomerPartitionCount is the number of equal ranges into which the customers are split.
	CustomerPartitionCount int `json:"customer_partition_count"`

	// firstSectionIDs is indexed by show_id.
	firstSectionIDs []int32
	numberSections  sync.Once
}

func (d *Dataset) isORM() bool { return d.Schema == SchemaORM }

// getSectionKey returns the value by which statements select a section: in SchemaORM its id, else its number in the show.
func (d *Dataset) getSectionKey(show, section int32) int32 {
	if !d.isORM() {
		return section
	}
	d.numberSections.Do(func() {
		d.firstSectionIDs = make([]int32, len(d.SectionCounts)+1)
		for show, count := range d.SectionCounts {
			d.firstSectionIDs[show+1] = d.firstSectionIDs[show] + count
		}
	})
	return d.firstSectionIDs[show] + section
}

// TicketLimit implements sales.Inventory.
func (d *Dataset) TicketLimit() int64 {
	if d.isORM() {
		return ticketLimit
	}
	return 0
}

// seatCountWeights[n-1] of every 100 holds are for n seats.
var seatCountWeights = [sales.MaxSeatsPerHold]int{24, 38, 14, 16, 4, 4}

const meanSeatsPerHold = 2.5

// planDataset sizes a data set for the run that config describes.
func planDataset(config Config) (*Dataset, error) {
	traffic, sizes, profile := config.Traffic, config.Sizes, config.Driver.Profile
	requestCount := profile.CountRequests()
	tourCount := 0
	if traffic.HotShare > 0 {
		tourCount = max(2, int((profile.GetDuration()+traffic.HotInterval-1)/traffic.HotInterval))
	}
	showCount := min(max(int(requestCount/5000), 64), 4096)
	if traffic.Mix == MixRealistic {
		showCount = 32
	}
	showCount = cmp.Or(sizes.ShowCount, max(showCount, 2*tourCount, sizes.PartitionCount/2))
	if showCount < tourCount {
		return nil, fmt.Errorf("shows=%d: the run has %d hot shows; raise shows or hot_interval", showCount, tourCount)
	}
	requestsPerCustomer := 50.0
	if config.Schema == SchemaORM {
		requestsPerCustomer = 10 // so that few customers reach the ticket limit
	}
	dataset := &Dataset{
		Schema:        config.Schema,
		ID:            rand.Int64(),
		SectionCounts: make([]int32, showCount),
		Customers:     int32(cmp.Or(sizes.CustomerCount, max(min(int(requestCount/requestsPerCustomer), 1_000_000), 10_000, sizes.PartitionCount))),
		TicketCount:   int32(sizes.TicketCount),
		TicketBytes:   sizes.TicketBytes,

		CustomerPartitionCount: sizes.PartitionCount - min(sizes.PartitionCount/2, showCount),
	}

	// A few releases lose a race with a payment, and a few holds are abandoned.
	const effectiveReleaseShare = 0.95
	seatsPerRequest := meanSeatsPerHold * (traffic.Mix.getShare(sales.Hold) - effectiveReleaseShare*traffic.Mix.getShare(sales.Release, sales.Expire))
	hotProbability := traffic.getHotProbability()
	requestsPerInterval := min(profile.PeakRate*traffic.HotInterval.Seconds(), requestCount)
	popularity := newZipf(showCount, traffic.ShowSkew)
	for rank := range showCount {
		show := scatterRank(rank, int32(showCount))
		demand := requestCount * (1 - hotProbability) * popularity.getProbability(rank)
		if rank >= showCount-tourCount {
			dataset.Tours = append(dataset.Tours, show)
			demand += requestsPerInterval * hotProbability
		}
		seatCount := min(max(int(demand*config.Ageing.getDemandFactor(profile)*seatsPerRequest/sizes.Occupancy), sizes.MinSeats), cmp.Or(sizes.MaxSeats, math.MaxInt32))
		if traffic.Mix == MixRealistic {
			lowest := cmp.Or(sizes.MinSeats, min(20_000, cmp.Or(sizes.MaxSeats, 20_000)))
			highest := cmp.Or(sizes.MaxSeats, max(80_000, lowest))
			seatCount = lowest + rand.IntN(highest-lowest+1)
		}
		dataset.SectionCounts[show] = int32(max(1, (seatCount+sales.SeatsPerSection-1)/sales.SeatsPerSection))
	}
	return dataset, dataset.addSections(sizes.MinRowCount)
}

// addSections enlarges the smallest shows until the data set has minRowCount rows.
func (d *Dataset) addSections(minRowCount int64) error {
	const maxSectionCount, rowsPerSection = 1 << 21, 1 + sales.SeatsPerSection
	missingRowCount := minRowCount - d.CountRows()
	floor := sort.Search(maxSectionCount, func(floor int) bool {
		var addedRowCount int64
		for _, count := range d.SectionCounts {
			addedRowCount += max(int64(floor)-int64(count), 0) * rowsPerSection
		}
		return addedRowCount >= missingRowCount
	})
	if floor == maxSectionCount {
		return fmt.Errorf("rows=%d do not fit in shows=%d: raise shows or customers", minRowCount, d.ShowCount())
	}
	for show, count := range d.SectionCounts {
		d.SectionCounts[show] = max(count, int32(floor))
	}
	return nil
}

// ShowCount implements sales.Inventory.
func (d *Dataset) ShowCount() int32 { return int32(len(d.SectionCounts)) }

// SectionCount implements sales.Inventory.
func (d *Dataset) SectionCount(show int32) int32 { return d.SectionCounts[show] }

// CustomerCount implements sales.Inventory.
func (d *Dataset) CustomerCount() int32 { return d.Customers }

// PriceCents implements sales.Inventory.
func (d *Dataset) PriceCents(show, section int32) int32 { return 4000 + 500*((show+7*section)%29) }

// PreloadedOrder implements sales.Inventory. The order is for a past show, which has no rows.
func (d *Dataset) PreloadedOrder(customer int32) sales.OrderRow {
	order := sales.OrderRow{Customer: customer, TotalCents: 3000 + customer%9000}
	if !d.isORM() { // There an order names its show only through a hold.
		order.Show = d.ShowCount() + customer%1000
	}
	return order
}

// TicketChecksum implements sales.Inventory.
func (d *Dataset) TicketChecksum(customer, ticket int32) uint32 {
	return crc32.ChecksumIEEE(d.appendTicket(make([]byte, 0, d.TicketBytes+8), customer, ticket))
}

// appendTicket appends the incompressible document of a ticket.
func (d *Dataset) appendTicket(buffer []byte, customer, ticket int32) []byte {
	var source rand.PCG
	source.Seed(uint64(d.ID), uint64(customer)<<32|uint64(ticket))
	end := len(buffer) + d.TicketBytes
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, source.Uint64())
	}
	return buffer[:end]
}

// CountSeats returns the number of seats over all shows.
func (d *Dataset) CountSeats() int64 {
	var sectionCount int64
	for _, count := range d.SectionCounts {
		sectionCount += int64(count)
	}
	return sectionCount * sales.SeatsPerSection
}

// CountRows returns the number of loaded rows over all tables.
func (d *Dataset) CountRows() int64 {
	const rowsPerCustomerWithoutTickets = 3
	seatCount := d.CountSeats()
	return int64(d.ShowCount()) + seatCount/sales.SeatsPerSection + seatCount +
		int64(d.Customers)*int64(rowsPerCustomerWithoutTickets+d.TicketCount)
}

// sectionRange is the sections [start, end) of one show.
type sectionRange struct{ show, start, end int32 }

// splitSections covers all sections with ranges of at most maxSectionCount.
func (d *Dataset) splitSections(maxSectionCount int32) []sectionRange {
	var ranges []sectionRange
	for show, count := range d.SectionCounts {
		for start := int32(0); start < count; start += maxSectionCount {
			ranges = append(ranges, sectionRange{int32(show), start, min(start+maxSectionCount, count)})
		}
	}
	return ranges
}

// getIdempotencyKey returns the key that every attempt to pay for an order uses.
func getIdempotencyKey(orderID int64) (key [16]byte) {
	const oddMultiplier = 0x9e3779b97f4a7c15 // makes keys unordered, as random UUIDs are
	binary.BigEndian.PutUint64(key[:], uint64(orderID)*oddMultiplier)
	binary.BigEndian.PutUint64(key[8:], uint64(orderID))
	return key
}
