// Package cluster defines the cluster state, its stored form, the control messages, and the client
// through which every process follows the state and reaches the active controller.
package cluster

import (
	"bytes"
	"cmp"
	"slices"

	"spate/internal/kv/keys"
	"spate/internal/rpc"
)

// View is one durable version of the cluster state. Neither it nor anything that it refers to may be
// modified.
type View struct {
	*State
	index rangeIndex
}

// newEmptyView returns version 0, which precedes every stored version.
func newEmptyView() *View {
	all := keys.AllRoutes()
	return &View{State: &State{Ranges: []*Range{{Start: all.Start, End: all.End}}}}
}

// FindRangeIndex returns the index in Ranges of the last range that starts at or below route, or 0.
func (s *State) FindRangeIndex(route []byte) int {
	low, high := 1, len(s.Ranges)
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(s.Ranges[middle].Start, route) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// FindRange returns the range that contains route, or the nearest one if route is outside keys.AllRoutes.
func (s *State) FindRange(route []byte) *Range { return s.Ranges[s.FindRangeIndex(route)] }

// GetControllerPeer returns the identity of the active controller for rpc.Pool.
func (s *State) GetControllerPeer() rpc.Peer {
	return rpc.Peer{Address: s.ControllerAddress, Node: s.ControllerId}
}

// ListAddresses returns the addresses of the controller, the witnesses and the live nodes.
func (s *State) ListAddresses() (addresses []string) {
	if s.ControllerAddress != "" {
		addresses = append(addresses, s.ControllerAddress)
	}
	for _, member := range s.Witnesses.GetMembers() {
		addresses = append(addresses, member.Address)
	}
	for _, node := range s.Nodes {
		if node.IsLive() {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// GetNode returns nil if the node has been removed or is not known yet.
func (s *State) GetNode(id uint64) *Node {
	if index, ok := SearchByID(s.Nodes, id); ok {
		return s.Nodes[index]
	}
	return nil
}

// FindLivePeer returns the identity of a node for rpc.Pool, or rpc.ErrUnreachable unless the node is live.
func (s *State) FindLivePeer(id uint64) (rpc.Peer, error) {
	if node := s.GetNode(id); node.IsLive() {
		return node.GetPeer(), nil
	}
	return rpc.Peer{}, rpc.ErrUnreachable
}

// IsFenced reports whether the node is SEALING or beyond, or has been removed.
func (s *State) IsFenced(id uint64) bool {
	return id != 0 && id < s.NextNodeId && !s.GetNode(id).IsLive()
}

// Identified is a node or an intent.
type Identified interface {
	comparable
	GetId() uint64
}

// SearchByID returns the index that id has, or would have, in items, which ascend by ID.
func SearchByID[T Identified](items []T, id uint64) (index int, ok bool) {
	return slices.BinarySearchFunc(items, id, func(item T, id uint64) int { return cmp.Compare(item.GetId(), id) })
}

// GetPeer returns the node's identity for rpc.Pool.
func (n *Node) GetPeer() rpc.Peer { return rpc.Peer{Address: n.GetAddress(), Node: n.GetId()} }

// IsLive reports whether n is SERVING or DRAINING. It is false for nil.
func (n *Node) IsLive() bool { return n != nil && n.State <= NodeState_DRAINING }

// IsRecovering reports whether n is SEALING or SEALED. It is false for nil.
func (n *Node) IsRecovering() bool {
	return n.GetState() == NodeState_SEALING || n.GetState() == NodeState_SEALED
}

// Span returns the routes of r.
func (r *Range) Span() keys.Span { return keys.Span{Start: r.Start, End: r.End} }

// IsPending reports whether the owner's Acquire is not yet known to be durable.
func (r *Range) IsPending() bool { return r.Source != 0 || r.IsInitial }
