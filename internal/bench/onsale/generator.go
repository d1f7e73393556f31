package onsale

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/check"
	"spate/internal/check/sales"
)

const (
	// sequenceBits of a request ID are the arrival's sequence number; the rest are the run ID.
	sequenceBits = 40
	// maxOpenHolds bounds the holds that wait for a payment or release. Others are abandoned.
	maxOpenHolds = 4096
	// One in contestPeriod payments and expiries is followed at once by another for the same hold,
	// as when a buyer submits twice or pays while the hold expires.
	contestPeriod    = 32
	recentOrderCount = 256
)

// openHold is an acknowledged hold.
type openHold struct {
	id                      int64
	show, section, customer int32
	seatCount               uint8
	// key identifies the hold in the database: in SchemaORM its serial id, else id.
	key int64
	// scheduledAt is the offset of the request that created the hold.
	scheduledAt time.Duration
}

// generator turns arrivals into requests. It is safe for concurrent use.
type generator struct {
	dataset          *Dataset
	traffic          Traffic
	runID            int32
	deck             []sales.Kind
	seatCounts       []uint8
	hotShows         []int32 // by interval, cyclically
	hotProbability   float64
	shows, customers zipf

	openHolds, contestedHolds chan *openHold
	// recentOrders has the last holds for which a payment was sent, so that order look-ups race
	// with payments or follow them closely.
	recentOrders [recentOrderCount]atomic.Pointer[openHold]
	paymentCount atomic.Uint64
	jobs         jobScheduler
}

func newGenerator(dataset *Dataset, traffic Traffic, seed uint64, runID int32) *generator {
	g := &generator{
		dataset:        dataset,
		traffic:        traffic,
		runID:          runID,
		hotProbability: traffic.getHotProbability(),
		shows:          newZipf(int(dataset.ShowCount()), traffic.ShowSkew),
		customers:      newZipf(int(dataset.Customers), traffic.CustomerSkew),
		openHolds:      make(chan *openHold, maxOpenHolds),
		contestedHolds: make(chan *openHold, maxOpenHolds),
	}
	for kind, weight := range kindWeights[traffic.Mix] {
		g.deck = append(g.deck, slices.Repeat([]sales.Kind{sales.Kind(kind)}, weight)...)
	}
	for i, weight := range seatCountWeights {
		g.seatCounts = append(g.seatCounts, slices.Repeat([]uint8{uint8(i + 1)}, weight)...)
	}
	random := rand.New(rand.NewPCG(seed, 0)) // the same in every shard
	random.Shuffle(len(g.deck), func(i, j int) { g.deck[i], g.deck[j] = g.deck[j], g.deck[i] })
	if traffic.HotShare > 0 {
		for _, i := range random.Perm(len(dataset.Tours)) {
			g.hotShows = append(g.hotShows, dataset.Tours[i])
		}
	}
	return g
}

// getHotShow returns the show that is hot at offset, or -1.
func (g *generator) getHotShow(offset time.Duration) int32 {
	if len(g.hotShows) == 0 {
		return -1
	}
	return g.hotShows[int(offset/g.traffic.HotInterval)%len(g.hotShows)]
}

// generateRequest returns the parameters of a request, and the key of its hold in the database. A payment or release
// for which no hold is open becomes a hold. A request that will not be sent consumes no open hold.
func (g *generator) generateRequest(random *rand.Rand, arrival driver.Arrival, willBeSent bool) (r sales.Request, holdKey int64) {
	r = sales.Request{ID: int64(g.runID)<<sequenceBits | arrival.Sequence, Kind: g.deck[arrival.Sequence%deckSize]}
	hotShow := g.getHotShow(arrival.Offset)
	if r.Kind == sales.Expire && g.dataset.isORM() {
		tryReceive(g.openHolds) // The buyer abandons a hold, which a sweep will find.
		r.Kind = g.jobs.takeJob(arrival.Offset, sales.ReadAvailability)
	}
	var hold *openHold
	if r.Kind.ClosesHold() && willBeSent {
		if hold = g.takeHold(random, r.Kind, arrival.Offset); hold == nil {
			r.Kind = sales.Hold
		}
	}
	switch {
	case hold != nil:
		r.HoldID, r.Show, r.Section, r.Customer, r.SeatCount = hold.id, hold.show, hold.section, hold.customer, hold.seatCount
	case r.Kind.HasSection():
		r.Show = hotShow
		if random.Float64() >= g.hotProbability {
			r.Show = scatterRank(g.shows.drawRank(random), g.dataset.ShowCount())
		}
		r.Section = random.Int32N(g.dataset.SectionCounts[r.Show])
	}
	r.IsHot = r.Kind.HasSection() && r.Show == hotShow

	switch r.Kind {
	case sales.ReadSeatMap:
		r.FirstSeat = uint16(random.IntN(sales.SeatsPerSection/sales.SeatsPerMap) * sales.SeatsPerMap)
	case sales.ReadOrder:
		if i := random.IntN(2 * recentOrderCount); i < recentOrderCount {
			hold = g.recentOrders[i].Load()
		}
		if hold != nil {
			r.Customer, r.HoldID = hold.customer, hold.id
		} else {
			r.Customer = g.drawCustomer(random)
		}
	case sales.ReadTicket:
		r.Customer, r.FirstSeat = g.drawCustomer(random), uint16(random.Int32N(g.dataset.TicketCount))
	case sales.Hold:
		r.Customer, r.SeatCount = g.drawCustomer(random), g.seatCounts[random.IntN(len(g.seatCounts))]
		if random.Float64() >= g.traffic.BestSeatShare {
			r.FirstSeat = uint16(random.IntN(sales.SeatsPerSection))
		}
		holdKey = r.ID
	}
	if hold != nil {
		holdKey = hold.key
	}
	return r, holdKey
}

func (g *generator) drawCustomer(random *rand.Rand) int32 {
	return scatterRank(g.customers.drawRank(random), g.dataset.Customers)
}

// takeHold returns the hold that a payment, release or expiry targets, or nil if none is open.
func (g *generator) takeHold(random *rand.Rand, kind sales.Kind, offset time.Duration) *openHold {
	var hold *openHold
	if kind != sales.Release {
		hold = tryReceive(g.contestedHolds)
	}
	if hold == nil {
		hold = tryReceive(g.openHolds)
		// Few buyers come back to a hold that is about to expire.
		for hold != nil && g.dataset.isORM() && offset-hold.scheduledAt > holdLifetime/2 && random.IntN(contestPeriod) != 0 {
			hold = tryReceive(g.openHolds)
		}
		if hold != nil && kind != sales.Release && random.IntN(contestPeriod) == 0 {
			trySend(g.contestedHolds, hold)
		}
	}
	if hold != nil && kind == sales.Pay {
		g.recentOrders[g.paymentCount.Add(1)%recentOrderCount].Store(hold)
	}
	return hold
}

// observeResult makes an acknowledged hold available to later requests, and resubmits one whose
// payment or release has an unknown outcome.
func (g *generator) observeResult(r *sales.Request, holdKey int64, offset time.Duration) {
	switch {
	case r.Kind == sales.Hold && r.IsAcknowledged():
		trySend(g.openHolds, &openHold{r.ID, r.Show, r.Section, r.Customer, r.SeatCount, holdKey, offset})
	case r.Kind == sales.Sweep:
		g.jobs.finishSweep()
	case r.Kind.ClosesHold() && r.Outcome == check.Unknown:
		trySend(g.contestedHolds, &openHold{r.HoldID, r.Show, r.Section, r.Customer, r.SeatCount, holdKey, offset})
	}
}

func tryReceive(holds chan *openHold) *openHold {
	select {
	case hold := <-holds:
		return hold
	default:
		return nil
	}
}

func trySend(holds chan *openHold, hold *openHold) {
	select {
	case holds <- hold:
	default:
	}
}
