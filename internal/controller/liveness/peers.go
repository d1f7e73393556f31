package liveness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// reportTimeout is how long a node must be reported before it is replaced. In that time every other node learns that
	// it is a suspect, pings it, and reports the result.
	reportTimeout = 800 * time.Millisecond
	// maxSuspectCount bounds the nodes that each node pings.
	maxSuspectCount = 16
	// brokenPathMemory is how long a path that has worked again counts against its ends. Lossy paths break in turns.
	brokenPathMemory = 10 * time.Second
)

// peerEvidence describes a node's paths to the other nodes and to the proxies.
type peerEvidence struct {
	// unreachable is the node's last report.
	unreachable []uint64
	// suspectSince and proxySuspectSince are zero unless a path to a node, or to a proxy, is broken.
	suspectSince, proxySuspectSince time.Time
	// pathBrokenAt holds, by peer, the last time within brokenPathMemory at which the path to it was broken.
	pathBrokenAt map[uint64]time.Time
	// isSuspected means that the node is the faulty end of its broken paths.
	isSuspected bool
	// isOnProbation is set for a node that may have started on a faulty machine, until the others have pinged it.
	isOnProbation bool
}

func (e *peerEvidence) recordBrokenPaths(now time.Time, peers map[*node]bool) {
	maps.DeleteFunc(e.pathBrokenAt, func(_ uint64, brokenAt time.Time) bool { return now.Sub(brokenAt) >= brokenPathMemory })
	for peer := range peers {
		if e.pathBrokenAt == nil {
			e.pathBrokenAt = map[uint64]time.Time{}
		}
		e.pathBrokenAt[peer.id] = now
	}
}

// getReportTimeout is longer for an overloaded node, whose replies are late too.
func (d *Detector) getReportTimeout(now time.Time, n *node) time.Duration {
	timeout := d.endedSilences.extendTimeout(now, reportTimeout)
	if n.isOverloaded() {
		timeout += longSilenceTimeout - silenceTimeout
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

// compareSuspicion orders first the nodes whose own network is slow or lossy, then those with more broken paths, then those with
// more recently broken ones, then the newer.
func (p brokenPaths) compareSuspicion(a, b *node) int {
	return cmp.Or(cmp.Compare(b.delays.outlierTime, a.delays.outlierTime), cmp.Compare(len(p[b]), len(p[a])),
		cmp.Compare(len(b.peers.pathBrokenAt), len(a.peers.pathBrokenAt)), cmp.Compare(b.id, a.id))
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
	var suspects []*node
	for _, n := range nodes {
		evidence := &n.peers
		evidence.isSuspected = false
		evidence.recordBrokenPaths(now, paths[n])
		if paths[n] == nil && !evidence.isOnProbation {
			evidence.suspectSince = time.Time{}
			continue
		}
		evidence.suspectSince = cmp.Or(evidence.suspectSince, now)
		suspects = append(suspects, n)
		if paths[n] == nil && n.isReachable() && n.delays.outlierTime == 0 && now.Sub(evidence.suspectSince) >= reportTimeout {
			evidence.isOnProbation = false
		}
	}
	slices.SortFunc(suspects, paths.compareSuspicion)
	d.requests.Suspects = nil
	for _, n := range suspects[:min(len(suspects), maxSuspectCount)] {
		d.requests.Suspects = append(d.requests.Suspects, n.id)
	}
}
