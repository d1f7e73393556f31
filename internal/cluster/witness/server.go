// Package witness proves in one network round trip that a compute node is not fenced (I5).
//
// The cluster state names a set of witnesses: the active controller and a standby. A proof needs the
// confirmation of every member, and a member confirms only a node that is live in its own view. A controller
// recovers a node only while it is a member or there is no set, so it has refused that node since before the
// successor's first commit. A set is revoked before it is replaced. spec/witness.pml is the model.
package witness

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/rpc"
)

const (
	methodCheck       rpc.Method = 192 + iota // Check, no payload
	methodRevoke                              // Revocation, no payload; compute nodes serve it too
	methodConfirmExit                         // Process, no payload; compute nodes and agents serve it too
)

// LeaseDuration is how long the controller that recorded a set confirms nodes after storage last showed its term.
// Only Evidence.IsIndirect relies on it, and only as a second safeguard.
const LeaseDuration = 1500 * time.Millisecond

// aboveNodeIDs is set in the ID of every witness.
const aboveNodeIDs = 1 << 63

// revocations holds the highest ID of a revoked set.
type revocations struct{ lastID atomic.Uint64 }

// Revoke ends this process's part in the sets up to setID.
func (r *revocations) Revoke(setID uint64) {
	for last := r.lastID.Load(); last < setID && !r.lastID.CompareAndSwap(last, setID); {
		last = r.lastID.Load()
	}
}

func (r *revocations) isRevoked(setID uint64) bool { return setID <= r.lastID.Load() }

// Register adds the handler of revocations.
func (r *revocations) Register(handlers *rpc.Handlers) {
	rpc.HandleInline(handlers, methodRevoke, func(request rpc.Request, revocation *Revocation) {
		r.Revoke(revocation.SetId)
		request.Reply(nil)
	})
}

// Server is the witness in a controller, whether that is active or not.
type Server struct {
	revocations
	identity  *cluster.Witness
	host      Host
	getView   func() *cluster.View
	readClock func() time.Time
	lease     atomic.Pointer[lease]
}

// lease belongs to the last term in which the witness's controller was active.
type lease struct {
	term      uint64
	expiresAt time.Time
}

// NewServer returns a witness with a new identity. getView must never return an older version than before.
func NewServer(random uint64, address string, host Host, getView func() *cluster.View, readClock func() time.Time) *Server {
	identity := &cluster.Witness{Id: random | aboveNodeIDs, Address: address, HostName: host.Name}
	return &Server{identity: identity, host: host, getView: getView, readClock: readClock}
}

// RenewLease records that a storage request which began at startedAt showed the witness's controller as active in
// term. s may be nil.
func (s *Server) RenewLease(term uint64, startedAt time.Time) {
	if s != nil {
		s.lease.Store(&lease{term: term, expiresAt: startedAt.Add(LeaseDuration)})
	}
}

// isLeaseExpired is false for a set that the witness joined as a standby, and has not been active since.
func (s *Server) isLeaseExpired(setTerm uint64) bool {
	current := s.lease.Load()
	return current != nil && (setTerm < current.term || setTerm == current.term && s.readClock().After(current.expiresAt))
}

// GetIdentity returns nil if s is nil.
func (s *Server) GetIdentity() *cluster.Witness {
	if s == nil {
		return nil
	}
	return s.identity
}

// IsMember reports whether s belongs to set. Either may be nil.
func (s *Server) IsMember(set *cluster.WitnessSet) bool {
	for _, member := range set.GetMembers() {
		if member.Id == s.GetIdentity().GetId() {
			return true
		}
	}
	return false
}

// Serve responds until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	handlers := &rpc.Handlers{}
	s.Register(handlers)
	s.host.Register(handlers)
	rpc.HandleInline(handlers, methodCheck, func(request rpc.Request, check *Check) {
		// The listener closes when ctx ends, and a free port counts as an exit.
		switch {
		case ctx.Err() != nil || s.isRevoked(check.SetId):
			request.Fail(fmt.Errorf("witness set %d is revoked", check.SetId))
		case s.isLeaseExpired(check.SetTerm):
			request.Fail(fmt.Errorf("the lease of term %d has expired", check.SetTerm))
		case !s.getView().GetNode(check.Node).IsLive():
			request.Fail(fmt.Errorf("node %d is not live", check.Node))
		default:
			request.Reply(nil)
		}
	})
	rpc.Serve(ctx, listener, s.identity.Id, handlers)
}

func getPeer(member *cluster.Witness) rpc.Peer {
	return rpc.Peer{Address: member.Address, Node: member.Id}
}
