package host

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// IsRecovered reports whether the controller may have responded to a lookup for node.
func IsRecovered(view *cluster.View, node uint64) bool {
	return view.IsFenced(node) && (view.GetNode(node) == nil || view.GetNode(node).State == cluster.NodeState_RECOVERED)
}

// RecordPeer follows the first contact with node. Calls that raise the highest peer must not overlap.
func (h *Host) RecordPeer(node uint64) {
	if node > h.highestPeer.Load() {
		h.highestPeer.Store(node)
	}
}

// RunWithLiveNodes passes the live nodes of a current cluster state to run. It starts again while run returns ErrUnavailable, or a
// node has failed and is not yet recovered: such a node's prepared transactions could still commit.
func (h *Host) RunWithLiveNodes(ctx context.Context, run func(nodes []uint64) error) error {
	for deadline := time.Now().Add(wire.UnavailableTimeout); ; {
		nodes, err := h.listLiveNodes(ctx)
		if err == nil {
			err = run(nodes)
		}
		if !errors.Is(err, wire.ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
		if !ctxtime.Sleep(ctx, 5*wire.RerouteDelay) {
			return context.Cause(ctx)
		}
	}
}

func (h *Host) listLiveNodes(ctx context.Context) (liveNodes []uint64, err error) {
	view, err := h.Cluster.Refresh(ctx)
	if err != nil {
		return nil, err
	} else if view.IsFenced(h.Node) {
		return nil, wire.ErrNodeLost
	}
	for _, node := range view.Nodes {
		switch {
		case node.State == cluster.NodeState_RECOVERED:
			h.Clock.Observe(node.Checkpoint.GetTimestamp())
		case node.IsLive():
			liveNodes = append(liveNodes, node.Id)
		default:
			return nil, wire.ErrUnavailable
		}
	}
	return liveNodes, nil
}

// GetHighestPeer returns the highest argument of RecordPeer.
func (h *Host) GetHighestPeer() uint64 { return h.highestPeer.Load() }

// WatchConnection subjects conn, which leads to node, to CloseUnresponsiveConnections.
func (h *Host) WatchConnection(node uint64, conn *rpc.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.watchedConns[node] = conn
}

// CloseUnresponsiveConnections must be called once per SweepInterval. A node that is paused or cut off is not always sealed in time, or at all (I12).
func (h *Host) CloseUnresponsiveConnections() {
	h.mu.Lock()
	maps.DeleteFunc(h.watchedConns, func(_ uint64, conn *rpc.Conn) bool { return conn.Context().Err() != nil })
	conns := slices.Collect(maps.Values(h.watchedConns))
	h.mu.Unlock()
	for _, conn := range conns {
		conn.CloseIfUnresponsive(int32(wire.UnavailableTimeout / wire.SweepInterval))
	}
}

// SendMessage delivers a message that has no reply, if node can be reached.
func (h *Host) SendMessage(node uint64, method rpc.Method, message rpc.Message) {
	go func() {
		if conn, err := h.ConnectToNode(h.Context, node); err == nil {
			conn.Send(method, message)
		}
	}()
}

// ConnectTimeout keeps a dial to a paused node from adding to UnavailableTimeout. Callers try again.
const ConnectTimeout = 40 * time.Millisecond

// ConnectToNode fails unless the node is live and responds within ConnectTimeout.
func (h *Host) ConnectToNode(ctx context.Context, id uint64) (*rpc.Conn, error) {
	peer, err := h.Cluster.GetView().FindLivePeer(id)
	if err != nil {
		return nil, err
	}
	return h.Pool.ConnectWithin(ctx, peer, ConnectTimeout)
}

// SetOutages replaces the list of nodes that have an outage.
func (h *Host) SetOutages(nodes []uint64) { h.outages.Store(&nodes) }

// HasOutage reports whether the last SetOutages has named node.
func (h *Host) HasOutage(node uint64) bool {
	nodes := h.outages.Load()
	return nodes != nil && slices.Contains(*nodes, node)
}

// HasAnyOutage reports whether some node has an outage.
func (h *Host) HasAnyOutage() bool {
	nodes := h.outages.Load()
	return nodes != nil && len(*nodes) > 0
}

// NodeSet is a set of node IDs that may also contain others than those added.
type NodeSet uint64

// Add adds node to s.
func (s *NodeSet) Add(node uint64) { *s |= 1 << (node % 64) }

// Contains reports whether node may have been added to s.
func (s *NodeSet) Contains(node uint64) bool { return *s&(1<<(node%64)) != 0 }

// IsVoteExpected reports whether a prepare, which cannot time out (I9), may be the first message to node. If node has
// stopped, a running controller seals it, and its log then supplies the vote. Otherwise node itself must have sent a message.
func (h *Host) IsVoteExpected(node uint64) bool {
	peer, err := h.Cluster.GetView().FindLivePeer(node)
	if err != nil || h.HasOutage(node) {
		return false
	}
	isSupervised := h.Cluster.GetControllerResponseGap() < wire.UnavailableTimeout
	conn := h.Pool.FindConn(peer)
	if conn == nil {
		return isSupervised
	}
	return !conn.IsUnresponsive() && (isSupervised || conn.HasReceivedWithin(wire.UnavailableTimeout))
}
