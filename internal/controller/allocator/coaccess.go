package allocator

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
	"spate/internal/controller/load"
)

const sampleWindow = 2 * load.SlowTimeConstant

type transactionSample struct {
	*cluster.TransactionSample
	at time.Time
	// count is the number of transactions that the sample stands for.
	count float64
}

// transactionWindow holds the samples of sampleWindow before the latest, oldest first. So those of a load that has ended
// remain. Snapshots share the array, and existing elements are never overwritten.
type transactionWindow []transactionSample

// addSamples adds the samples of a heartbeat, which stand for the arrivals of its node since the previous ones.
func (w *transactionWindow) addSamples(now time.Time, node *nodeHistory, heartbeat *cluster.Heartbeat) {
	node.unsampledCount += heartbeat.Requests.GetArrivalCount()
	samples := *w
	for _, reported := range heartbeat.Transactions {
		if len(reported.Uses) > 0 {
			samples = append(samples, transactionSample{reported, now, max(1, float64(node.unsampledCount)/float64(len(heartbeat.Transactions)))})
		}
	}
	if len(samples) > len(*w) {
		node.unsampledCount = 0
		*w = samples[sort.Search(len(samples), func(index int) bool { return now.Sub(samples[index].at) < sampleWindow }):]
	}
}

// transaction is a sample whose routes have been found in the segments of a plan.
type transaction struct {
	// uses begins with the first lock, or else the first read. Proxies send the transaction to the owner of that route.
	uses []use
	// rate is the number of transactions per second that the sample stands for, and contenderRate that of the others
	// that lock its hottest route.
	rate, contenderRate float64
	// mark is the last value of planner.mark with which the transaction was selected.
	mark int
}

// use is one route of a transaction.
type use struct {
	route       []byte
	transaction *transaction
	segment     *segment
}

func (t *transaction) getCoordinator() *Node { return t.uses[0].segment.node }

// participant is a node other than the coordinator, with the number of a transaction's uses on it.
type participant struct {
	node     *Node
	useCount int
}

// countExchanges estimates the round trips to other nodes. The operations on one node share some messages, and one prepare.
func (t *transaction) countExchanges() (count float64) {
	for _, remote := range t.appendParticipants(make([]participant, 0, 16)) {
		count += math.Sqrt(float64(remote.useCount))
	}
	return count
}

func (t *transaction) appendParticipants(participants []participant) []participant {
	for _, current := range t.uses {
		node := current.segment.node
		if node == t.getCoordinator() {
			continue
		}
		index := slices.IndexFunc(participants, func(found participant) bool { return found.node == node })
		if index < 0 {
			participants = append(participants, participant{node, 1})
		} else {
			participants[index].useCount++
		}
	}
	return participants
}

// indexTransactions gives each range and segment its uses. It leaves out the transactions that use a range without a node.
func (s *Snapshot) indexTransactions() {
	if len(s.transactions) == 0 || s.isIndexed {
		return
	}
	s.isIndexed = true
	latest := s.transactions[len(s.transactions)-1].at
	coveredTime := load.SlowTimeConstant -
		decay.Apply(load.SlowTimeConstant, latest.Sub(s.transactions[0].at)+cluster.HeartbeatInterval, load.SlowTimeConstant)
	getRate := func(sampled transactionSample) float64 {
		return decay.Apply(sampled.count, latest.Sub(sampled.at), load.SlowTimeConstant) / coveredTime.Seconds()
	}
	lockRates := map[string]float64{}
	for _, sampled := range s.transactions {
		for _, reported := range sampled.Uses {
			if reported.IsLock && !sampled.HasEscrow {
				lockRates[string(reported.Route)] += getRate(sampled)
			}
		}
	}
	var ranges []*Range
	for _, sampled := range s.transactions {
		indexed := newTransaction(sampled.TransactionSample, getRate(sampled), lockRates)
		ranges = ranges[:0]
		for _, current := range indexed.uses {
			ranges = append(ranges, &s.Ranges[s.state.FindRangeIndex(current.route)])
		}
		if slices.ContainsFunc(ranges, func(used *Range) bool { return used.node == nil }) {
			continue
		}
		for index, used := range ranges {
			used.uses = append(used.uses, &indexed.uses[index])
		}
	}
	for index := range s.Ranges {
		s.Ranges[index].distributeUses()
	}
}

func newTransaction(sampled *cluster.TransactionSample, rate float64, lockRates map[string]float64) *transaction {
	created := &transaction{rate: rate, uses: make([]use, 1, len(sampled.Uses))}
	anchor := sampled.Uses[max(0, slices.IndexFunc(sampled.Uses, (*cluster.RouteUse).GetIsLock))]
	created.uses[0] = use{route: anchor.Route, transaction: created}
	for _, reported := range sampled.Uses {
		if reported.IsLock {
			created.contenderRate = max(created.contenderRate, lockRates[string(reported.Route)]-rate)
		}
		if !slices.ContainsFunc(created.uses, func(found use) bool { return bytes.Equal(found.route, reported.Route) }) {
			created.uses = append(created.uses, use{route: reported.Route, transaction: created})
		}
	}
	return created
}

// distributeUses sorts r.uses, and divides them among the segments.
func (r *Range) distributeUses() {
	if len(r.uses) == 0 {
		return
	}
	slices.SortFunc(r.uses, func(a, b *use) int { return bytes.Compare(a.route, b.route) })
	current, remaining := r.firstSegment, r.uses
	if current == nil {
		current = r.getWhole()
	}
	for ; current.next != nil; current = current.next {
		count := countUsesBelow(remaining, current.next.start)
		current.setUses(remaining[:count])
		remaining = remaining[count:]
	}
	current.setUses(remaining)
}
