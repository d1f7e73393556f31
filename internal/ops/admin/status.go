// Package admin is the HTTP API through which operators inspect and steer a cluster.
package admin

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"spate/internal/controller"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
)

// Roles of a Node.
const (
	RoleCompute    = "compute"
	RoleController = "controller"
	RoleProxy      = "proxy"
	RoleStorage    = "storage"
)

// StateServing is the state of a working compute, proxy or storage node.
const StateServing = "serving"

// storageCounterPrefix and the name of an objstore.Operation form a key of Status.Counters.
const storageCounterPrefix = "storage_requests_"

// Status is the JSON form of `spate status`.
type Status struct {
	Nodes              []Node `json:"nodes"`
	PartitionCount     int    `json:"partition_count"`
	BusyPartitionCount int    `json:"busy_partition_count"`
	// UnservedPartitionCount counts those whose owner is unreachable, or has not received them within 2 s.
	UnservedPartitionCount int              `json:"unserved_partition_count"`
	Counters               map[string]int64 `json:"counters"`
	MinNodes               int              `json:"min_nodes"`
	MaxNodes               int              `json:"max_nodes"`
	// NodeFloors holds those that have not ended.
	NodeFloors []NodeFloor `json:"node_floors,omitempty"`
	// PinnedNodeCount is 0 while the autoscaler chooses.
	PinnedNodeCount   int        `json:"pinned_node_count"`
	StartingNodeCount int        `json:"starting_node_count"`
	Decisions         []Decision `json:"decisions"`
	History           History    `json:"history"`
	// SlowRequests covers the last statusPointCount seconds.
	SlowRequests []SlowRequests `json:"slow_requests,omitempty"`
	// StorageError is set while object storage is full, unavailable or unsafe.
	StorageError string `json:"storage_error,omitempty"`
}

// Node is one process. A compute node is starting, serving, draining, sealing or sealed; a controller is
// active or standby.
type Node struct {
	ID             string `json:"id"`
	Role           string `json:"role"`
	State          string `json:"state"`
	PID            int    `json:"pid"`
	Address        string `json:"address,omitempty"`
	Zone           string `json:"zone,omitempty"`
	DataDirectory  string `json:"data_dir,omitempty"`
	Instance       string `json:"instance,omitempty"`
	PartitionCount int    `json:"partition_count"`
	// Load is the offered load in cores.
	Load        float64 `json:"load,omitempty"`
	RequestRate float64 `json:"request_rate,omitempty"`
	RefusalRate float64 `json:"refusal_rate,omitempty"`
	MemoryBytes int64   `json:"memory_bytes,omitempty"`
	SizeBytes   int64   `json:"size_bytes,omitempty"`
}

// Decision is one action of the controller, with its reason.
type Decision struct {
	Time   time.Time `json:"time"`
	Action string    `json:"action"`
	Reason string    `json:"reason"`
}

// Partition is the JSON form of a line of `spate partitions list`. Start and End are in the form of
// keys.FormatRoute.
type Partition struct {
	ID        uint64  `json:"id"`
	Start     string  `json:"start"`
	End       string  `json:"end"`
	Owner     string  `json:"owner"`
	Load      float64 `json:"load"`
	SizeBytes int64   `json:"size_bytes"`
	IsPinned  bool    `json:"pinned"`
	IsBusy    bool    `json:"busy"`
	// HottestKey is the key that the share HottestShare of recent transactions used. Only the busiest partitions have one.
	HottestKey   string  `json:"hottest_key,omitempty"`
	HottestShare float64 `json:"hottest_share,omitempty"`
	// Tables names the tables and indexes whose keys the partition covers. It is empty if no node responded.
	Tables []string `json:"tables,omitempty"`
}

// ListNodes returns the nodes with the given role and state.
func (s *Status) ListNodes(role, state string) (nodes []Node) {
	for _, node := range s.Nodes {
		if node.Role == role && node.State == state {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// CheckServing returns an error unless storage works, at least minNodeCount compute nodes serve, and every partition is served.
func (s *Status) CheckServing(minNodeCount int) error {
	if s.StorageError != "" {
		return errors.New(s.StorageError)
	}
	serving, ownedCount := s.ListNodes(RoleCompute, StateServing), 0
	for _, node := range slices.Concat(serving, s.ListNodes(RoleCompute, "draining")) {
		ownedCount += node.PartitionCount
	}
	ownedCount = min(ownedCount, s.PartitionCount-s.UnservedPartitionCount)
	if len(serving) < minNodeCount || ownedCount < s.PartitionCount {
		return fmt.Errorf("%d compute nodes serve %d of %d partitions; expected at least %d nodes", len(serving), ownedCount, s.PartitionCount, minNodeCount)
	}
	return nil
}

// countOwningNodes counts the compute nodes that may serve partitions. A draining node does until another has taken them.
func (s *Status) countOwningNodes() int {
	return len(s.ListNodes(RoleCompute, StateServing)) + len(s.ListNodes(RoleCompute, "draining"))
}

// checkPartitionsServed is CheckServing for a cluster whose nodes may all be draining.
func (s *Status) checkPartitionsServed() error {
	if s.countOwningNodes() > 0 && s.CheckServing(0) == nil {
		return nil
	}
	return s.CheckServing(1)
}

func convertStatus(source *controller.Status) *Status {
	counters := source.Counters
	status := &Status{
		PartitionCount: int(source.PartitionCount), BusyPartitionCount: int(source.BusyPartitionCount),
		UnservedPartitionCount: int(source.UnservedPartitionCount),
		MinNodes:               int(source.MinNodes), MaxNodes: int(source.MaxNodes),
		History:         convertHistory(source.History),
		NodeFloors:      convertNodeFloors(source.NodeFloors),
		PinnedNodeCount: int(source.PinnedNodeCount), StartingNodeCount: int(source.StartingNodeCount),
		Counters: map[string]int64{
			"moves": int64(counters.GetMoves()), "splits": int64(counters.GetSplits()),
			"merges": int64(counters.GetMerges()), "seals": int64(counters.GetSeals()),
			"single_node_commits": int64(source.Usage.GetSingleNodeCommits()), "multi_node_commits": int64(source.Usage.GetMultiNodeCommits()),
		},
	}
	status.SlowRequests = listSlowRequests(keepLast(source.LoadHistory, statusPointCount))
	requestCounts := make([]uint64, objstore.OperationCount)
	copy(requestCounts, source.Usage.GetStorageRequests())
	for operation, count := range requestCounts {
		status.Counters[storageCounterPrefix+objstore.Operation(operation).String()] = int64(count)
	}
	for _, node := range source.Nodes {
		state := strings.ToLower(node.State.String())
		if state == "recovered" {
			continue // only its log is left
		} else if state == StateServing && !node.IsReady {
			state = "starting"
		}
		status.Nodes = append(status.Nodes, Node{
			ID: strconv.FormatUint(node.Id, 10), Role: RoleCompute, State: state, PID: int(node.Pid), Address: node.Address,
			Instance: node.Instance, PartitionCount: int(node.PartitionCount), Load: node.Load, RequestRate: node.RequestRate,
			RefusalRate: node.RefusalRate, MemoryBytes: node.MemoryBytes, SizeBytes: node.SizeBytes, Zone: node.Zone,
		})
	}
	for _, process := range source.Controllers {
		state := "standby"
		if process.IsActive {
			state = "active"
		}
		status.Nodes = append(status.Nodes, Node{ID: process.Address, Role: RoleController, State: state, PID: int(process.Pid), Address: process.Address, Zone: process.Zone})
	}
	for _, process := range source.Proxies {
		status.Nodes = append(status.Nodes, Node{ID: process.Host + "/" + process.Address, Role: RoleProxy, State: StateServing, PID: int(process.Pid), Address: process.Address, Zone: process.Zone})
	}
	for _, decision := range source.Decisions {
		status.Decisions = append(status.Decisions, Decision{time.Unix(0, decision.UnixNanos).UTC(), decision.Action, decision.Reason})
	}
	return status
}

func convertPartition(source *controller.PartitionStatus) Partition {
	r := source.Range
	partition := Partition{
		ID: r.Id, Start: keys.FormatRoute(r.Start), End: keys.FormatRoute(r.End), Owner: strconv.FormatUint(r.Owner, 10),
		Load: source.Load, SizeBytes: max(source.SizeBytes, 0), IsPinned: r.IsPinned, IsBusy: source.IsBusy,
	}
	if len(source.HottestRoute) > 0 {
		partition.HottestKey, partition.HottestShare = keys.FormatRoute(source.HottestRoute), source.HottestShare
	}
	return partition
}
