package liveness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"spate/internal/cluster"
)

const (
	// reportTimeout is how long a node must be reported before it is replaced. In that time every other node observes that
	// it is a suspect, pings it, and reports the result.
	reportTimeout = 800 * time.Millisecond
	// tieTimeout is added if the evidence against both ends of a path is equal. Pings may still show that one loses packets.
	tieTimeout = 400 * time.Millisecond
	// maxSuspectCount bounds the nodes that each node pings.
	maxSuspectCount = 16
)

// peerEvidence describes a node's paths to the other nodes and to the proxies.
type peerEvidence struct {
	// delayed and unreachable are the node's last report.
	delayed, unreachable []uint64
	// history has the paths that the node reported, and those on which it was reported.
	history pathHistory
	// isLossy is the result of isLossyEnd.
	isLossy bool
	// suspectSince and proxySuspectSince are zero unless a path to a node, or to a proxy, is broken.
	suspectSince, proxySuspectSince time.Time
	// proxyReportedSince is like proxySuspectSince, but includes the reports of lossy proxies.
	proxyReportedSince time.Time
	// isSuspected means that the node is the faulty end of its broken paths.
	isSuspected bool
	// isOnProbation is set for a node that may have started on a faulty machine, until the others have pinged it.
	isOnProbation bool
}

func (d *Detector) observePeers(now time.Time, n *node, heartbeat *cluster.Heartbeat) {
	for _, id := range listRecoveredNodes(n.peers.delayed, heartbeat.DelayedNodes) {
		if peer := d.nodes[id]; peer != nil {
			n.peers.history.recordRecovery(now, id)
			peer.peers.history.recordRecovery(now, n.id)
		}
	}
	n.peers.delayed, n.peers.unreachable = heartbeat.DelayedNodes, heartbeat.UnreachableNodes
}

func (d *Detector) updateLossyNodes(now time.Time, nodes []*node) {
	for _, n := range nodes {
		d.pruneHistory(now, n.peers.history)
	}
	for _, n := range nodes {
		n.peers.isLossy = d.isLossyEnd(now, n.peers.history, len(n.peers.history), len(nodes)-1)
	}
}

// getReportTimeout is longer for an overloaded node, whose replies are late too. It is longest while storage is slow: the same
// congestion may delay the replies, and a seal would add to it.
func (d *Detector) getReportTimeout(now time.Time, n *node) time.Duration {
	if now.Sub(d.slowStorageAt) < stallTimeout {
		return d.endedStalls.extendTimeout(now, maxStallTimeout)
	}
	timeout := d.endedHeartbeatGaps.extendTimeout(now, reportTimeout)
	if n.isOverloaded() {
		timeout += longHeartbeatTimeout - heartbeatTimeout
	}
	return timeout
}

// brokenPaths holds, for each node, those that it cannot reach or that cannot reach it.
type brokenPaths map[*node]map[*node]bool

func (d *Detector) findBrokenPaths(now time.Time, nodes []*node) brokenPaths {
	paths := brokenPaths{}
	for _, n := range nodes {
		for _, id := range n.peers.unreachable {
			peer := d.nodes[id]
			if peer != nil && peer != n && peer.hasReported && !peer.isFailed && !peer.isLate(now) && !n.isLate(now) {
				paths.addPath(n, peer)
				paths.addPath(peer, n)
			}
		}
	}
	return paths
}

func (p brokenPaths) addPath(from, to *node) {
	if p[from] == nil {
		p[from] = map[*node]bool{}
	}
	p[from][to] = true
}

// countAttributablePaths returns the number of broken paths of n, or 0 if each leads to a peer with a greater outlierTime.
func (p brokenPaths) countAttributablePaths(n *node) int {
	for peer := range p[n] {
		if peer.delays.outlierTime <= n.delays.outlierTime {
			return len(p[n])
		}
	}
	return 0
}

// compareEvidence orders first the nodes with more broken paths, unless slow or lossy peers explain all of them, then those
// whose own network is slow or lossy, then those with more paths that have recovered.
func (p brokenPaths) compareEvidence(a, b *node) int {
	return cmp.Or(cmp.Compare(p.countAttributablePaths(b), p.countAttributablePaths(a)),
		cmp.Compare(b.delays.outlierTime, a.delays.outlierTime), cmp.Compare(len(b.peers.history), len(a.peers.history)))
}

// compareSuspicion is compareEvidence, and then orders the newer node first.
func (p brokenPaths) compareSuspicion(a, b *node) int {
	return cmp.Or(p.compareEvidence(a, b), cmp.Compare(b.id, a.id))
}

func (p brokenPaths) removeNode(n *node) {
	for peer := range p[n] {
		delete(p[peer], n)
		if len(p[peer]) == 0 {
			delete(p, peer)
		}
	}
	delete(p, n)
}

// diagnosePeers returns few nodes without which no path between nodes is broken: a greedy vertex cover.
func (d *Detector) diagnosePeers(now time.Time, nodes []*node) (failures []Failure) {
	d.updateLossyNodes(now, nodes)
	paths := d.findBrokenPaths(now, nodes)
	d.updateSuspects(now, nodes, paths)
	// Traffic finds only some broken paths. Until all have pinged a suspect, its count is too low to compare.
	isRecent := func(n *node) bool { return now.Sub(n.peers.suspectSince) < d.getReportTimeout(now, n) }
	for isComplete := true; len(paths) > 0; {
		worst := slices.MinFunc(slices.Collect(maps.Keys(paths)), paths.compareSuspicion)
		isComplete = isComplete && !isRecent(worst)
		// No peer can have more broken paths than a node that has lost most of the cluster.
		if 2*len(paths[worst]) <= len(nodes) {
			isComplete = isComplete && !slices.ContainsFunc(slices.Collect(maps.Keys(paths[worst])), isRecent)
		}
		for peer := range paths[worst] {
			isTied := len(nodes) > 2 && paths.compareEvidence(worst, peer) == 0
			isComplete = isComplete && (!isTied || now.Sub(worst.peers.suspectSince) >= d.getReportTimeout(now, worst)+tieTimeout)
		}
		if !isComplete {
			break
		}
		worst.peers.isSuspected = true
		failures = append(failures, Failure{Node: worst.id, Reason: fmt.Sprintf("it is cut off from %d of %d other nodes", len(paths[worst]), len(nodes)-1)})
		paths.removeNode(worst)
	}
	return failures
}

// updateSuspects chooses the nodes that all others ping, and ends the probation of those that all have reached.
func (d *Detector) updateSuspects(now time.Time, nodes []*node, paths brokenPaths) {
	isDelayed := map[uint64]bool{}
	for _, n := range nodes {
		for _, id := range n.peers.delayed {
			if peer := d.nodes[id]; peer != nil && !peer.isLate(now) {
				isDelayed[n.id], isDelayed[id] = true, true
			}
		}
	}
	var suspects, delayed []*node
	for _, n := range nodes {
		evidence := &n.peers
		evidence.isSuspected = false
		if paths[n] == nil && !evidence.isOnProbation {
			evidence.suspectSince = time.Time{}
			if !n.isOverloaded() && !n.isLate(now) && (isDelayed[n.id] || d.hasRecentRecovery(now, evidence.history, isAnyNode)) {
				delayed = append(delayed, n)
			}
			continue
		}
		evidence.suspectSince = cmp.Or(evidence.suspectSince, now)
		suspects = append(suspects, n)
		if paths[n] == nil && n.isReachable() && n.delays.outlierTime == 0 && now.Sub(evidence.suspectSince) >= reportTimeout {
			evidence.isOnProbation = false
		}
	}
	slices.SortFunc(suspects, paths.compareSuspicion)
	slices.SortFunc(delayed, paths.compareSuspicion)
	suspects = append(suspects, delayed...)
	d.requests.Suspects = nil
	for _, n := range suspects[:min(len(suspects), maxSuspectCount)] {
		d.requests.Suspects = append(d.requests.Suspects, n.id)
	}
}
