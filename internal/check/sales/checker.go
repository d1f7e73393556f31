// Package sales checks the history of an on-sale against the final state of the database.
//
// Every rule concerns one section or one customer, so the checker groups the requests once and
// then takes the state in parts, in parallel. The final state decides whether a request
// with an unknown outcome committed.
package sales

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"spate/internal/check"
)

// The rules of the on-sale.
const (
	// RuleDoubleSale: no seat belongs to two holds at the same time.
	RuleDoubleSale check.Rule = "seat_held_twice"
	// RuleFalseSoldOut: "sold out" was true at some time during the request.
	RuleFalseSoldOut check.Rule = "false_sold_out"
	// RuleCounter: a section's counter equals its number of available seats.
	RuleCounter check.Rule = "counter_mismatch"
	// RuleLostCommit: every acknowledged commit, and every loaded row, is present.
	RuleLostCommit check.Rule = "lost_commit"
	// RuleAbortedWrite: no write of a refused or unsent request is present.
	RuleAbortedWrite check.Rule = "aborted_write_present"
	// RuleAtomicity: a transaction's writes are present together and have the right values.
	RuleAtomicity check.Rule = "partial_commit"
	// RulePaymentOnce: a hold is paid at most once.
	RulePaymentOnce check.Rule = "duplicate_payment"
	// RuleFreshRead: a read reflects every commit acknowledged before it was sent, whole commits
	// only, and nothing that never committed.
	RuleFreshRead check.Rule = "stale_or_dirty_read"
	// RuleWrongResult: a result has the right shape and immutable data is returned unchanged.
	RuleWrongResult check.Rule = "wrong_result"
	// RuleTicketLimit: a hold is refused for the ticket limit exactly if it would exceed that limit.
	RuleTicketLimit check.Rule = "ticket_limit"
)

const (
	// neverAcknowledged ends the interval of a commit whose outcome the client did not receive.
	neverAcknowledged = math.MaxInt64 - 1
	never             = math.MaxInt64
)

// interval bounds the time at which a transaction took effect.
type interval struct{ start, end int64 }

var neverHappened = interval{never, never}

// Checker checks one history. Pass every section to CheckSection, then every customer to
// CheckCustomers and, if shows have counters, every show to CheckShow, then call Finish.
// Calls within one phase may be concurrent.
type Checker struct {
	inventory Inventory
	requests  []Request
	clockSkew int64
	report    check.Report

	firstSection []int // by show, the ordinal of its section 0; the last element is the total
	bySection    grouping
	byCustomer   grouping
	// isHoldPaid is indexed like requests. For a Pay, CheckSection sets it from the hold's row.
	isHoldPaid []bool

	availableByShow                        []atomic.Int64
	sectionCount, customerCount, showCount atomic.Int64

	hasShowCounters bool
	changesByShow   []showChanges
	// firstUnknownSweep is when the first Sweep was sent whose expired holds are unknown.
	firstUnknownSweep int64
}

// NewChecker indexes requests, which must hold every request sent since the load. clockSkew bounds
// the difference between the clocks that timed them; it is 0 for one machine.
func NewChecker(inventory Inventory, requests []Request, clockSkew time.Duration) (*Checker, error) {
	c := &Checker{
		inventory:       inventory,
		requests:        requests,
		clockSkew:       int64(clockSkew),
		firstSection:    make([]int, inventory.ShowCount()+1),
		isHoldPaid:      make([]bool, len(requests)),
		availableByShow: make([]atomic.Int64, inventory.ShowCount()),

		hasShowCounters:   inventory.TicketLimit() > 0,
		changesByShow:     make([]showChanges, inventory.ShowCount()),
		firstUnknownSweep: never,
	}
	for show := range inventory.ShowCount() {
		c.firstSection[show+1] = c.firstSection[show] + int(inventory.SectionCount(show))
	}
	for i := range requests {
		r := &requests[i]
		if !c.isInRange(r) {
			return nil, fmt.Errorf("%v is outside the data set: the history belongs to another load", r)
		}
		if r.Kind == Sweep && r.Outcome == check.Unknown {
			c.firstUnknownSweep = min(c.firstUnknownSweep, r.SentAt)
		}
		if r.Reply == Malformed {
			c.report.Addf(RuleWrongResult, "%v returned a malformed result", r)
		}
	}
	c.bySection = groupRequests(requests, c.firstSection[inventory.ShowCount()], func(r *Request) (int, bool) {
		if r.Outcome == check.NotSent || !r.Kind.HasSection() {
			return 0, false
		}
		return c.firstSection[r.Show] + int(r.Section), true
	})
	c.byCustomer = groupRequests(requests, int(inventory.CustomerCount()), func(r *Request) (int, bool) {
		return int(r.Customer), r.Outcome != check.NotSent && (r.Kind == Pay || r.Kind == ReadOrder || r.Kind == ReadTicket)
	})
	c.report.Count("requests", len(requests))
	return c, nil
}

func (c *Checker) isInRange(r *Request) bool {
	if r.Kind >= KindCount || r.SeatCount > MaxSeatsPerHold || r.Customer < 0 || r.Customer >= c.inventory.CustomerCount() {
		return false
	}
	if r.Kind == ReadSeatMap && int(r.FirstSeat)+SeatsPerMap > SeatsPerSection {
		return false
	}
	return !r.Kind.HasSection() ||
		r.Show >= 0 && r.Show < c.inventory.ShowCount() && r.Section >= 0 && r.Section < c.inventory.SectionCount(r.Show)
}

// Finish returns the verdict, or an error if part of the state was not checked.
func (c *Checker) Finish() (*check.Report, error) {
	sectionCount, customerCount := int64(c.firstSection[c.inventory.ShowCount()]), int64(c.inventory.CustomerCount())
	if c.sectionCount.Load() != sectionCount || c.customerCount.Load() != customerCount {
		return nil, fmt.Errorf("checked %d of %d sections and %d of %d customers",
			c.sectionCount.Load(), sectionCount, c.customerCount.Load(), customerCount)
	}
	if c.hasShowCounters {
		if c.showCount.Load() != int64(c.inventory.ShowCount()) {
			c.report.Addf(RuleLostCommit, "found %d of %d shows", c.showCount.Load(), c.inventory.ShowCount())
		}
		c.checkReports()
	}
	for show := range c.availableByShow {
		if c.availableByShow[show].Load() == 0 {
			c.report.Count("sold_out_shows", 1)
		}
	}
	return &c.report, nil
}

// getInterval returns when r took effect or read its result, given that it did.
func (c *Checker) getInterval(r *Request) interval {
	if r.Outcome != check.Committed {
		return interval{r.SentAt, neverAcknowledged}
	}
	return interval{r.SentAt, r.DoneAt + c.clockSkew}
}

// grouping lists request indexes by a dense key.
type grouping struct {
	offsets []int
	indexes []uint32
}

func (g grouping) getIndexes(startKey, endKey int) []uint32 {
	return g.indexes[g.offsets[startKey]:g.offsets[endKey]]
}

// groupRequests is a counting sort of the requests for which getKey returns true.
func groupRequests(requests []Request, keyCount int, getKey func(*Request) (int, bool)) grouping {
	offsets := make([]int, keyCount+2)
	for i := range requests {
		if key, ok := getKey(&requests[i]); ok {
			offsets[key+2]++
		}
	}
	for i := 1; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	// offsets[key+1] is the start of key here. Filling advances it to the start of key+1.
	indexes := make([]uint32, offsets[keyCount+1])
	for i := range requests {
		if key, ok := getKey(&requests[i]); ok {
			indexes[offsets[key+1]] = uint32(i)
			offsets[key+1]++
		}
	}
	return grouping{offsets[:keyCount+1], indexes}
}
