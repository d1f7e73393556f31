package controller

import (
	"context"

	"spate/internal/cluster"
	"spate/internal/rpc"
)

const (
	methodStandbyHeartbeat rpc.Method = 16 + iota // StandbyHeartbeat, StandbyResponse
	methodGetStatus                               // Empty, Status
	methodListPartitions                          // Empty, PartitionList
	methodMove                                    // MoveRequest, Empty
	methodSplitEvenly                             // SplitRequest, Empty
	methodMerge                                   // MergeRequest, Empty
	methodScale                                   // ScaleRequest, Empty
	methodAddNodeFloor                            // cluster.NodeFloor, Empty
)

// Client administers a cluster through its active controller. Every call retries until ctx ends.
type Client struct{ cluster *cluster.Client }

// NewClient returns a client that finds the controller through clusterClient, which need not be running.
func NewClient(clusterClient *cluster.Client) *Client { return &Client{clusterClient} }

// GetStatus returns the nodes, their load and the recent decisions.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	status := &Status{}
	return status, c.cluster.CallController(ctx, methodGetStatus, nil, status)
}

// ListPartitions returns every partition in route order.
func (c *Client) ListPartitions(ctx context.Context) ([]*PartitionStatus, error) {
	list, err := c.GetPartitionList(ctx)
	return list.Partitions, err
}

// GetPartitionList is ListPartitions with the hot keys.
func (c *Client) GetPartitionList(ctx context.Context) (*PartitionList, error) {
	list := &PartitionList{}
	return list, c.cluster.CallController(ctx, methodListPartitions, nil, list)
}

// MovePartition returns once node owns the range. The balancer may move it again later.
func (c *Client) MovePartition(ctx context.Context, rangeID, node uint64) error {
	return c.MovePartitions(ctx, []uint64{rangeID}, node)
}

// MovePartitions is MovePartition for several ranges at once.
func (c *Client) MovePartitions(ctx context.Context, rangeIDs []uint64, node uint64) error {
	return c.cluster.CallController(ctx, methodMove, &MoveRequest{RangeIds: rangeIDs, Node: node}, nil)
}

// SplitPartition divides a range into at most subrangeCount subranges of equal size, with pinned boundaries.
func (c *Client) SplitPartition(ctx context.Context, rangeID uint64, subrangeCount uint32) error {
	return c.cluster.CallController(ctx, methodSplitEvenly, &SplitRequest{RangeId: rangeID, SubrangeCount: subrangeCount}, nil)
}

// SplitAt makes each route a pinned boundary.
func (c *Client) SplitAt(ctx context.Context, routes ...[]byte) error {
	return c.cluster.CallController(ctx, cluster.MethodSplit, &cluster.Boundaries{Routes: routes}, nil)
}

// MergePartition merges a range with the next one of its partition group, even across a pinned boundary.
func (c *Client) MergePartition(ctx context.Context, rangeID uint64) error {
	return c.cluster.CallController(ctx, methodMerge, &MergeRequest{RangeId: rangeID}, nil)
}

// Scale pins the number of compute nodes, or returns it to the autoscaler if nodeCount is 0. It
// returns once the choice is durable.
func (c *Client) Scale(ctx context.Context, nodeCount uint32) error {
	return c.cluster.CallController(ctx, methodScale, &ScaleRequest{NodeCount: nodeCount}, nil)
}

// AddNodeFloor keeps at least floor.NodeCount nodes during its period, or removes all floors if that count is 0.
func (c *Client) AddNodeFloor(ctx context.Context, floor *cluster.NodeFloor) error {
	return c.cluster.CallController(ctx, methodAddNodeFloor, floor, nil)
}
