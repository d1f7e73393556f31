package procedure

import (
	"context"
	"errors"
	sync "sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"spate/internal/base/ctxtime"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// This file implements kv.Tenures. An owner that has released a key knows it. One that was sealed may not, so its successor first
// makes every live node aware of the seal, and callers discard the replies of sealed nodes. See journal/ordered-sequences.md.

// keepaliveInterval separates the pings to an owner. A revert of its machine to a memory snapshot from before a ping breaks the
// connection, and the first call on the next one asks for a freshness proof.
const keepaliveInterval = 250 * time.Millisecond

// A slot follows each call within markerSlotDelay, so that an earlier memory snapshot fails that proof. A slot that started at
// once would delay the one with the caller's prepare.
const markerSlotDelay = 20 * time.Millisecond

// acquisitionPollInterval separates the checks of MaintainTenure.
const acquisitionPollInterval = 250 * time.Millisecond

// announcementWaitTimeout bounds one call's wait for an announcement, so that CallInTenure keeps its own deadline.
const announcementWaitTimeout = 200 * time.Millisecond

type tenureState struct {
	// announcedThrough is a timestamp from before the last completed announcement.
	announcedThrough atomic.Uint64
	announcement     singleflight.Group
	// provenConns has a *rpc.Conn as a key if its peer has proved its freshness, and is being pinged.
	provenConns sync.Map
}

// GetTenure implements kv.Tenures.
func (s *Service) GetTenure(key []byte) uint64 {
	if acquiredAt, isOwned := s.findAcquisition(key); isOwned && acquiredAt <= s.tenures.announcedThrough.Load() {
		return acquiredAt
	}
	return 0
}

// MaintainTenure implements kv.Tenures.
func (s *Service) MaintainTenure(key []byte) {
	go func() {
		for ctxtime.Sleep(s.Context, acquisitionPollInterval) {
			_ = s.beginTenure(s.Context, key) // the next check retries
		}
	}()
}

// CallInTenure implements kv.Tenures.
func (s *Service) CallInTenure(ctx context.Context, key []byte, arguments []int64) (results []int64, sentAt uint64, err error) {
	route := keys.GetRoute(key)
	for deadline := time.Now().Add(wire.UnavailableTimeout); time.Now().Before(deadline) && s.Context.Err() == nil; {
		owner := s.Cluster.Locate(route).Owner
		if s.HasOutage(owner) {
			return nil, 0, wire.ErrOutage
		}
		sentAt = s.Clock.Now()
		reply, err := s.sendTenureCall(ctx, owner, &wire.TenureCall{Key: key, Values: arguments})
		switch {
		case err != nil || s.Cluster.GetView().IsFenced(owner):
		case reply.Hint == nil:
			return reply.Values, sentAt, nil
		default:
			s.Cluster.UpdateRouteCache(reply.Hint)
		}
		if s.Cluster.Locate(route).Owner == owner && !ctxtime.Sleep(ctx, wire.RerouteDelay) {
			return nil, 0, context.Cause(ctx)
		}
	}
	return nil, 0, wire.ErrUnavailable
}

func (s *Service) sendTenureCall(ctx context.Context, owner uint64, call *wire.TenureCall) (*wire.TenureReply, error) {
	if owner == s.Node {
		return s.runTenureCall(ctx, call)
	}
	conn, err := s.ConnectToNode(ctx, owner)
	if err != nil {
		return nil, err
	}
	if _, isProven := s.tenures.provenConns.Load(conn); !isProven {
		call.NeedsProof = true
		s.WatchConnection(owner, conn)
	}
	reply := &wire.TenureReply{}
	if err := conn.Call(ctx, wire.MethodCallInTenure, call, reply); err != nil {
		return nil, err
	}
	if call.NeedsProof {
		if _, isPinged := s.tenures.provenConns.LoadOrStore(conn, nil); !isPinged {
			go s.pingOwner(conn, owner, keys.GetRoute(call.Key))
		}
	}
	return reply, nil
}

func (s *Service) pingOwner(conn *rpc.Conn, owner uint64, route []byte) {
	defer s.tenures.provenConns.Delete(conn)
	for ctxtime.Sleep(conn.Context(), keepaliveInterval) && s.Cluster.Locate(route).Owner == owner {
		conn.Send(wire.MethodAnnounceTenure, &wire.TenureAnnouncement{})
	}
}

func (s *Service) handleTenureCall(ctx context.Context, call *wire.TenureCall) (*wire.TenureReply, error) {
	arrival := s.Clock.Now()
	time.AfterFunc(markerSlotDelay, func() { s.Log.Notify(wal.Barrier{Stamp: arrival}, func(error) {}) })
	if call.NeedsProof {
		if err := s.Log.Wait(ctx, wal.Barrier{Arrival: arrival}); err != nil {
			return nil, err
		}
	}
	return s.runTenureCall(ctx, call)
}

func (s *Service) runTenureCall(ctx context.Context, call *wire.TenureCall) (*wire.TenureReply, error) {
	if len(call.Key) < keys.PrefixLength {
		return nil, wire.ErrInvalidOperation
	}
	var results *wire.ProcedureCall
	err := s.beginTenure(ctx, call.Key)
	if err == nil {
		results, err = s.runProcedure(ctx, &wire.ProcedureCall{Index: uint32(keys.GetIndex(call.Key)), Values: call.Values})
	}
	if errors.Is(err, kv.ErrTenureEnded) {
		return &wire.TenureReply{Hint: s.Cluster.Locate(keys.GetRoute(call.Key))}, nil
	}
	return &wire.TenureReply{Values: results.GetValues()}, err
}

// beginTenure waits for an announcement. If that has started before this node's acquisition of key, GetTenure still returns 0.
func (s *Service) beginTenure(ctx context.Context, key []byte) error {
	if s.GetTenure(key) != 0 {
		return nil
	} else if _, isOwned := s.findAcquisition(key); !isOwned {
		return kv.ErrTenureEnded
	}
	select {
	case result := <-s.tenures.announcement.DoChan("", func() (any, error) { return nil, s.announceTenure() }):
		return result.Err
	case <-time.After(announcementWaitTimeout):
		return wire.ErrUnavailable
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// announceTenure gives every live node a view from after this node's acquisitions so far. A node that registers later has one too.
func (s *Service) announceTenure() error {
	ctx, cancel := context.WithTimeout(s.Context, wire.UnavailableTimeout)
	defer cancel()
	startedAt := s.Clock.Now()
	err := s.callLiveNodes(ctx, func(node uint64) error {
		if node == s.Node {
			return nil
		}
		conn, err := s.ConnectToNode(ctx, node)
		if err != nil {
			return err
		}
		return conn.Call(ctx, wire.MethodAnnounceTenure, &wire.TenureAnnouncement{Version: s.Cluster.GetView().Version}, nil)
	})
	if err == nil {
		s.tenures.announcedThrough.Store(startedAt)
	}
	return err
}

func (s *Service) handleTenureAnnouncement(ctx context.Context, announcement *wire.TenureAnnouncement) (*wire.TenureAnnouncement, error) {
	for s.Cluster.GetView().Version < announcement.Version {
		if _, err := s.Cluster.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return announcement, nil
}
