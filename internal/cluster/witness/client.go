package witness

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/rpc"
)

const (
	// checkTimeout is how long reads wait for the witnesses before they fall back to a slot.
	checkTimeout = 12 * time.Millisecond

	// A check costs about as much CPU time as five requests. So the gap between checks rises to busyGap from
	// idleUtilization to busyUtilization, and checks stop at saturatedUtilization. See journal/decisions/witness-reads.md.
	idleUtilization      = 0.3
	busyUtilization      = 0.42
	saturatedUtilization = 0.7
	busyGap              = 20 * time.Millisecond
	// Few transactions need few checks, however busy compaction or a long statement keeps the node. So utilization counts
	// only up to maxTransactionCost per transaction.
	maxTransactionCost = 3 * time.Millisecond
	// The gap also rises as the cluster grows beyond smallNodeCount. From maxGap, slots prove freshness.
	smallNodeCount = 4
	gapPerNode     = 500 * time.Microsecond
	maxGap         = 24 * time.Millisecond
	// burstCount checks may follow each other at once after a pause.
	burstCount = 4
)

// Client asks the witnesses for a compute node. It implements wal.Witnesses.
type Client struct {
	revocations
	node    uint64
	pool    *rpc.Pool
	getView func() *cluster.View
	gap     atomic.Int64
	// utilization is a moving average.
	utilization float64

	// The rest belongs to the one goroutine that calls WaitForRateLimit and Confirm.
	nextCheckAt time.Time
	timer       *time.Timer
	set         *cluster.WitnessSet
	// replies receives the results of the outstandingCount requests to the members of set.
	replies          chan bool
	outstandingCount int
}

// NewClient returns a client with connections of its own, on which no large message delays a check.
func NewClient(ctx context.Context, network rpc.Network, node uint64, getView func() *cluster.View) *Client {
	return &Client{node: node, pool: rpc.NewPool(ctx, network, nil), getView: getView, timer: time.NewTimer(0)}
}

// ObserveLoad sets the mean time between two checks, from the share of its cores that the node has used since the previous
// call, its transactions per second and core, and the number of nodes that share the witnesses. One goroutine calls it.
func (c *Client) ObserveLoad(utilization, transactionRate float64, nodeCount int) {
	c.utilization += (min(utilization, transactionRate*maxTransactionCost.Seconds(), 1) - c.utilization) / 4
	byUtilization := time.Duration(min(1, (c.utilization-idleUtilization)/(busyUtilization-idleUtilization)) * float64(busyGap))
	if c.utilization >= saturatedUtilization {
		byUtilization = maxGap
	}
	c.gap.Store(int64(max(0, byUtilization, time.Duration(nodeCount-smallNodeCount)*gapPerNode)))
}

// WaitForRateLimit implements wal.Witnesses.
func (c *Client) WaitForRateLimit() {
	gap, now := time.Duration(c.gap.Load()), time.Now()
	if gap >= maxGap {
		return
	}
	if earliest := now.Add(-burstCount * gap); c.nextCheckAt.Before(earliest) {
		c.nextCheckAt = earliest
	}
	time.Sleep(c.nextCheckAt.Sub(now))
	c.nextCheckAt = c.nextCheckAt.Add(gap)
}

// Confirm implements wal.Witnesses.
func (c *Client) Confirm(ctx context.Context) bool {
	view := c.getView()
	set := view.Witnesses
	// A view from before the node's registration may hold a set whose revocation left the node out.
	if len(set.GetMembers()) == 0 || c.isRevoked(set.Id) || !view.GetNode(c.node).IsLive() || ctx.Err() != nil ||
		time.Duration(c.gap.Load()) >= maxGap {
		return false
	}
	if set.Id != c.set.GetId() {
		c.set = set
		c.replies = make(chan bool, len(set.Members))
		c.outstandingCount = 0
		c.pool.Disconnect(func(peer rpc.Peer) bool {
			return !slices.ContainsFunc(set.Members, func(member *cluster.Witness) bool { return getPeer(member) == peer })
		})
	}
	// A late reply proves nothing about the reads that have arrived since its request.
	for ; len(c.replies) > 0; c.outstandingCount-- {
		<-c.replies
	}
	return c.outstandingCount == 0 && c.sendChecks(ctx) && c.collectReplies()
}

func (c *Client) sendChecks(ctx context.Context) bool {
	check, replies := &Check{Node: c.node, SetId: c.set.Id, SetTerm: c.set.Term}, c.replies
	for _, member := range c.set.Members {
		conn, err := c.pool.ConnectWithin(ctx, getPeer(member), checkTimeout)
		if err != nil {
			return false
		}
		c.outstandingCount++
		conn.Go(methodCheck, check, nil, func(err error) { replies <- err == nil })
	}
	return true
}

func (c *Client) collectReplies() bool {
	c.timer.Reset(checkTimeout)
	defer c.timer.Stop()
	for c.outstandingCount > 0 {
		select {
		case isConfirmed := <-c.replies:
			c.outstandingCount--
			if !isConfirmed {
				return false
			}
		case <-c.timer.C:
			return false
		}
	}
	return true
}
