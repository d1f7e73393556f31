package main

import (
	"math"
	"time"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

const (
	roundTrip = 3 * time.Millisecond
	// spanningShare of the requests also use a uniformly random cell.
	spanningShare = 0.15
	// A range that gets burstRatio times its usual arrivals, and minBurstCount more, reports a burst.
	burstRatio      = 4
	minBurstCount   = 56
	burstRouteCount = 256
	// An early report covers earlyBurstRouteCount requests in 30 ms.
	earlyBurstRouteCount = 180
	earlyBurstRate       = 6000
	// Each transaction of an application uses all of its small tables. With a contended row, it commits
	// distributedCommitRate times a second unless those have one owner.
	tablesPerApplication  = 3
	distributedCommitRate = 300
)

type cachedSpan struct {
	cellSpan
	meanCount float64
}

func (s *simulation) getSpan(index int) *cachedSpan {
	current := s.state.Ranges[index]
	if s.spans[current.Id] == nil {
		s.spans[current.Id] = &cachedSpan{cellSpan: cellSpan{s.workload.decodeCell(current.Start), s.workload.decodeCell(current.End)}}
	}
	return s.spans[current.Id]
}

// serveRequests offers one tick of requests and passes every node's heartbeat to the tracker.
func (s *simulation) serveRequests(meanCount float64) (offeredCount, delayedCount float64) {
	for _, live := range s.state.Nodes {
		n := s.nodes[live.Id]
		n.arrivalCount, n.remoteCount = 0, 0
		n.heartbeat = &cluster.Heartbeat{IntervalNanos: int64(tick), RoundTripNanos: int64(roundTrip)}
	}
	delayedCount = s.offerShowRequests(meanCount)
	for application := range s.workload.applicationCount {
		waitingCount := s.offerApplicationRequests(application)
		offeredCount += waitingCount
		delayedCount += waitingCount
	}
	random, heartbeatBytes := s.workload.random, 0
	for index, live := range s.state.Nodes {
		n, cost := s.nodes[live.Id], requestSeconds*max(0.5, 1+costNoise*random.NormFloat64())
		if s.workload.speedDeviation > 0 {
			n.slowdown = speedCorrelation*n.slowdown + s.workload.speedDeviation*math.Sqrt(1-speedCorrelation*speedCorrelation)*random.NormFloat64()
			cost *= math.Exp(n.slowdown)
		}
		if s.workload.machineShare > 0 {
			cost *= max(1, float64(len(s.state.Nodes))/(s.workload.machineShare*float64(s.peakNodeCount)))
		}
		if s.workload.hasHandoffCosts && n.registeredAt.After(s.start) {
			cost *= 1 + coldCostRatio*math.Exp(-n.servedCount/coldRequestCount)
		}
		cost *= s.applyCongestion(live.Id)
		if random.Float64() < tick.Seconds()/compactionInterval.Seconds() {
			n.compactingUntil = s.now.Add(compactionTime)
		}
		offeredCount += n.arrivalCount
		coreShare := s.getCoreShare(index)
		delayedCount += n.serveArrivals(s.now, cost/coreShare, coreShare, s.pools.connectionCount > 0)
		if n.isBusy {
			s.busyCount += n.arrivalCount
		}
		s.tracker.Observe(s.now, live, n.heartbeat)
		heartbeatBytes += n.heartbeat.SizeVT()
	}
	s.maxHeartbeatBytes = max(s.maxHeartbeatBytes, heartbeatBytes)
	return offeredCount, min(delayedCount, offeredCount)
}

// offerShowRequests returns the number of requests that a handoff delays.
func (s *simulation) offerShowRequests(meanCount float64) (delayedCount float64) {
	w := s.workload
	remotePerCell := meanCount * spanningShare / float64(w.getShowCount()*sectionCount)
	for index, current := range s.state.Ranges[:len(s.state.Ranges)-w.applicationCount*tablesPerApplication] {
		span, owner := s.getSpan(index), s.nodes[current.Owner]
		count, remoteCount := w.drawPoisson(meanCount*w.getShare(span.cellSpan)), w.drawPoisson(remotePerCell*float64(span.end-span.first))
		if count > burstRatio*s.rateGrowth*span.meanCount+minBurstCount {
			burst := &cluster.Burst{RangeId: current.Id, RequestRate: count / tick.Seconds()}
			routeCount := burstRouteCount
			if w.hasEarlyBursts {
				routeCount, burst.RequestRate = earlyBurstRouteCount, min(burst.RequestRate, earlyBurstRate)
			}
			s.expediteMove(current.Id)
			for range min(int(count), routeCount) {
				burst.Routes = append(burst.Routes, w.drawAccess(span.cellSpan).Low)
			}
			owner.heartbeat.Bursts = append(owner.heartbeat.Bursts, burst)
		}
		span.meanCount += (count - span.meanCount) / 8
		if count+remoteCount == 0 {
			continue
		}
		load := &cluster.PartitionLoad{Id: current.Id, OperationCount: uint64(2*count + remoteCount), SizeBytes: int64(span.end-span.first) << 10}
		for count >= minSampledCount && len(load.Samples) < min(int(count), sampleCount) {
			load.Samples = append(load.Samples, w.drawAccess(span.cellSpan))
		}
		owner.heartbeat.Partitions = append(owner.heartbeat.Partitions, load)
		owner.arrivalCount += count
		owner.remoteCount += remoteCount
		if s.isPaused[current.Id] {
			delayedCount += count * (1 - delayThreshold.Seconds()/tick.Seconds())
		}
	}
	return delayedCount
}

func getTableStart(table int) []byte { return keys.AppendGroup(nil, group+1+keys.GroupID(table)) }

// offerApplicationRequests returns the number of requests that wait for the contended row.
func (s *simulation) offerApplicationRequests(application int) (delayedCount float64) {
	w := s.workload
	first := s.state.FindRangeIndex(getTableStart(application * tablesPerApplication))
	tables := s.state.Ranges[first : first+tablesPerApplication]
	coordinator, offeredCount := s.nodes[tables[0].Owner], w.drawPoisson(w.applicationRate*tick.Seconds())
	count := offeredCount
	for _, table := range tables {
		if w.isContended && table.Owner != tables[0].Owner {
			count = min(count, distributedCommitRate*tick.Seconds())
		}
	}
	coordinator.arrivalCount += count
	for _, table := range tables {
		owner := s.nodes[table.Owner]
		owner.heartbeat.Partitions = append(owner.heartbeat.Partitions, &cluster.PartitionLoad{Id: table.Id, OperationCount: uint64(count), SizeBytes: 1 << 20})
		if owner != coordinator {
			owner.remoteCount += count
			coordinator.remoteCount += count
		}
	}
	for range min(int(count), 4) {
		sample := &cluster.TransactionSample{}
		for index, table := range tables {
			row := w.random.Int64()
			if index == 0 && w.isContended {
				row = 0
			}
			sample.Uses = append(sample.Uses, &cluster.RouteUse{Route: keys.AppendInteger(table.Start[:keys.GroupLength:keys.GroupLength], row), IsLock: true})
		}
		coordinator.heartbeat.Transactions = append(coordinator.heartbeat.Transactions, sample)
	}
	return offeredCount - count
}
