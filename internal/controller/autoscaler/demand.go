package autoscaler

import (
	"time"

	"spate/internal/controller/load"
)

// maxLostShare bounds the part of all cores that is replaced because hosts withhold it. More nodes also add load to those hosts.
const maxLostShare = 0.15

// Demand is the input of one scaling decision.
type Demand struct {
	// OfferedLoad, RequestRate and CompletionRate are sums over all nodes. RequestRate counts first attempts as they arrive.
	OfferedLoad, RequestRate, CompletionRate float64
	// ServedLoad is the part of OfferedLoad that the nodes have completed.
	ServedLoad float64
	// IsSaturated reports that so many nodes have a queue that clients may be unable to send their requests.
	IsSaturated bool
	// HasOutage reports that a node is failing or being recovered, or that storage is slow.
	HasOutage    bool
	CoresPerNode float64
	// NodeCount counts the nodes that serve or are starting, and StartingCount the latter.
	NodeCount, StartingCount int
	// PinnedCount overrides the autoscaler unless it is 0. MinCount raises Config.MinNodes.
	PinnedCount, MinCount int
	// StartTime is how long a new node takes to become ready.
	StartTime time.Duration
	Cache     load.Cache
}

// MeasureDemand returns the load, the rates and the node size of nodes.
func MeasureDemand(nodes []*load.Node) (demand Demand) {
	var saturatedShare, waiting, lostCores float64
	for _, node := range nodes {
		demand.ServedLoad += node.Served
		demand.RequestRate += node.ArrivalRate
		demand.CompletionRate += node.CompletionRate
		demand.CoresPerNode += node.Cores
		demand.Cache.Add(node.Cache)
		waiting += node.Waiting
		lostCores += node.Cores * node.LostShare
		if node.IsSaturated {
			saturatedShare += 1 / float64(len(nodes))
		}
	}
	// What a few nodes leave unserved while the others have free capacity needs a move, or cannot be divided.
	demand.OfferedLoad = demand.ServedLoad + waiting*saturatedShare*saturatedShare
	demand.IsSaturated = saturatedShare >= 0.5
	demand.CoresPerNode -= min(lostCores, maxLostShare*demand.CoresPerNode)
	demand.CoresPerNode /= float64(max(len(nodes), 1))
	return demand
}
