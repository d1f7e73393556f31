package policy

import (
	"slices"
	"time"

	"spate/internal/cluster"
)

const (
	// remoteAccessCost is the CPU time, on each of the two nodes, of using a range on another node.
	remoteAccessCost = 60 * time.Microsecond
	// contendedAccessCost is charged in addition if the transaction locks a route that hotRouteRate transactions a second
	// lock. They all wait for its round trip, so no node can use the time.
	contendedAccessCost = 3 * time.Millisecond
	hotRouteRate        = 20
	// A link must be in minLinkSampleCount samples, and in minLinkShare of those of one of its ranges. The links between
	// ranges that are combined at random are weaker, and no placement makes most of them local.
	minLinkSampleCount = 6
	minLinkShare       = 0.3
)

// linkCost is what the transactions that two ranges share cost if the owners differ, in cores.
type linkCost struct {
	// load is added to each owner.
	load, contention float64
}

func (c *linkCost) add(other linkCost, factor float64) {
	c.load += factor * other.load
	c.contention += factor * other.contention
}

type link struct {
	linkCost
	peer *Range
	// share is the part of the transactions of this range that also use peer.
	share float64
}

type transactionSample struct {
	*cluster.TransactionSample
	// count is the number of transactions that the sample stands for.
	count float64
}

// tally counts samples and the transactions that they stand for.
type tally struct{ sampleCount, count float64 }

// edge is a link between the ranges of two routes. The first is the coordinator's.
type edge struct {
	routes [2][]byte
	linkCost
	sampleCount float64
	shares      [2]float64
	seenAt      time.Time
}

// coAccessGraph records which ranges are used by the same transactions.
type coAccessGraph struct {
	// samples holds those since startedAt. edgeSampleCount is their number at the last update of edges or period.
	samples         []transactionSample
	startedAt       time.Time
	edges           []edge
	edgeSampleCount int
}

func (g *coAccessGraph) observe(now time.Time, heartbeat *cluster.Heartbeat) {
	if len(g.samples) == 0 && len(heartbeat.Transactions) > 0 {
		g.startedAt = now.Add(-cluster.HeartbeatInterval)
	}
	for _, sample := range heartbeat.Transactions {
		if len(sample.Uses) > 0 {
			count := max(1, float64(heartbeat.Requests.GetArrivalCount())/float64(len(heartbeat.Transactions)))
			g.samples = append(g.samples, transactionSample{sample, count})
		}
	}
}

// linkRanges sets the links of ranges, which describe state.Ranges.
func (g *coAccessGraph) linkRanges(now time.Time, state *cluster.State, ranges []Range) {
	period := now.Sub(g.startedAt)
	// The links of a load that has just begun are needed before its first move. Those of one that has ended remain.
	if len(g.samples) >= minLinkSampleCount && (period >= slowTimeConstant || len(g.samples) > 2*g.edgeSampleCount) {
		g.updateEdges(now, findEdges(g.samples, period, state), state)
		g.edgeSampleCount = len(g.samples)
	}
	if period >= slowTimeConstant {
		g.edgeSampleCount = len(g.samples)
		g.samples, g.startedAt = nil, now
	}
	for _, found := range g.edges {
		first, second := &ranges[state.FindRangeIndex(found.routes[0])], &ranges[state.FindRangeIndex(found.routes[1])]
		if first != second {
			first.links = append(first.links, link{found.linkCost, second, found.shares[0]})
			second.links = append(second.links, link{found.linkCost, first, found.shares[1]})
		}
	}
}

// updateEdges keeps a contended edge for returnDelay after its last sample. Transactions in a long lock queue are
// reported before they have reached their other ranges.
func (g *coAccessGraph) updateEdges(now time.Time, edges []edge, state *cluster.State) {
	getPair := func(found edge) [2]int {
		return [2]int{state.FindRangeIndex(found.routes[0]), state.FindRangeIndex(found.routes[1])}
	}
	isFound := map[[2]int]bool{}
	for index := range edges {
		edges[index].seenAt = now
		isFound[getPair(edges[index])] = true
	}
	for _, old := range g.edges {
		if old.contention > 0 && now.Sub(old.seenAt) < returnDelay && !isFound[getPair(old)] {
			edges = append(edges, old)
		}
	}
	g.edges = edges
}

type useKey struct {
	route  string
	isLock bool
}

func getUseKey(use *cluster.RouteUse) useKey { return useKey{string(use.Route), use.IsLock} }

// findHotUses returns the routes that many of the samples lock, and those that many read.
func findHotUses(samples []transactionSample, period time.Duration) map[useKey]bool {
	totals, isHot := map[useKey]tally{}, map[useKey]bool{}
	for _, sample := range samples {
		for _, use := range sample.Uses {
			key := getUseKey(use)
			total := totals[key]
			total = tally{total.sampleCount + 1, total.count + sample.count}
			totals[key] = total
			if total.sampleCount >= minLinkSampleCount && total.count >= hotRouteRate*period.Seconds() {
				isHot[key] = true
			}
		}
	}
	return isHot
}

// findEdges links the range of each sample's first lock, or else of its first read, with its other ranges. Proxies send
// the transaction to the owner of that range.
func findEdges(samples []transactionSample, period time.Duration, state *cluster.State) (edges []edge) {
	isHot, edgeIndexes := findHotUses(samples, period), map[[2]int]int{}
	sampleCounts := map[int]float64{} // by range index
	var visited []int
	for _, sample := range samples {
		cost := linkCost{load: remoteAccessCost.Seconds()}
		if !sample.HasEscrow && slices.ContainsFunc(sample.Uses, func(use *cluster.RouteUse) bool { return use.IsLock && isHot[getUseKey(use)] }) {
			cost.contention = contendedAccessCost.Seconds()
		}
		anchor := sample.Uses[max(0, slices.IndexFunc(sample.Uses, (*cluster.RouteUse).GetIsLock))].Route
		visited = append(visited[:0], state.FindRangeIndex(anchor))
		for _, use := range sample.Uses {
			other := state.FindRangeIndex(use.Route)
			hasReadCopy := !use.IsLock && isHot[getUseKey(use)]
			if hasReadCopy || slices.Contains(visited, other) {
				continue
			}
			visited = append(visited, other)
			pair := [2]int{visited[0], other}
			index, exists := edgeIndexes[pair]
			if !exists {
				index = len(edges)
				edgeIndexes[pair] = index
				edges = append(edges, edge{routes: [2][]byte{anchor, use.Route}})
			}
			edges[index].sampleCount++
			edges[index].add(cost, sample.count/period.Seconds())
		}
		for _, index := range visited {
			sampleCounts[index]++
		}
	}
	for index := range edges {
		found := &edges[index]
		for end, route := range found.routes {
			found.shares[end] = found.sampleCount / sampleCounts[state.FindRangeIndex(route)]
		}
	}
	return slices.DeleteFunc(edges, func(found edge) bool {
		transactionCount := found.load * period.Seconds() / remoteAccessCost.Seconds()
		isRare := transactionCount < hotRouteRate*slowTimeConstant.Seconds() // a move would disturb more than it saves
		return isRare || found.sampleCount < minLinkSampleCount || max(found.shares[0], found.shares[1]) < minLinkShare
	})
}
