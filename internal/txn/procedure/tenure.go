package procedure

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

// This file implements kv.Tenures. An owner that has released a key knows it. One that was sealed may not, so its successor first
// makes every live node aware of the seal, and callers discard the replies of sealed nodes. See journal/decisions/ordered-sequences.md.

// acquisitionPollInterval separates the checks of MaintainTenure.
const acquisitionPollInterval = 250 * time.Millisecond

// announcementWaitTimeout bounds one call's wait for an announcement, so that CallInTenure keeps its own deadline.
const announcementWaitTimeout = 200 * time.Millisecond

type tenureState struct {
	// announcedThrough is a timestamp from before the last completed announcement.
	announcedThrough atomic.Uint64
	announcement     singleflight.Group
	session          atomic.Pointer[verifierSession]
	verified         verifiedOwner
}

// GetTenure implements kv.Tenures.
func (s *Service) GetTenure(key []byte) uint64 {
	if acquiredAt, isOwned := s.findAcquisition(key); isOwned && acquiredAt <= s.tenures.announcedThrough.Load() {
		return max(acquiredAt, s.tenures.session.Load().startedAt)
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
		reply, err := s.sendTenureCall(ctx, owner, &wire.TenureCall{Key: key, Values: arguments, Caller: s.Node, SentAt: sentAt})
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
	s.WatchConnection(owner, conn)
	reply := &wire.TenureReply{}
	return reply, conn.Call(ctx, wire.MethodCallInTenure, call, reply)
}

func (s *Service) runTenureCall(ctx context.Context, call *wire.TenureCall) (*wire.TenureReply, error) {
	if len(call.Key) < keys.PrefixLength {
		return nil, wire.ErrInvalidOperation
	}
	var results *wire.ProcedureCall
	err := s.beginTenure(ctx, call.Key)
	if err == nil {
		session := s.tenures.session.Load()
		if results, err = s.runProcedure(ctx, &wire.ProcedureCall{Index: uint32(keys.GetIndex(call.Key)), Values: call.Values}); err == nil {
			err = s.confirmResults(ctx, session, call, results.Values)
		}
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
			s.tenures.verified.forgetOwner()
			return nil
		}
		conn, err := s.ConnectToNode(ctx, node)
		if err != nil {
			return err
		}
		return conn.Call(ctx, wire.MethodAnnounceTenure, &wire.TenureAnnouncement{Version: s.Cluster.GetView().Version}, nil)
	})
	if err == nil {
		s.tenures.session.Store(&verifierSession{startedAt: s.Clock.Now()})
		s.tenures.announcedThrough.Store(startedAt)
	}
	return err
}

func (s *Service) handleTenureAnnouncement(ctx context.Context, announcement *wire.TenureAnnouncement) (*wire.TenureAnnouncement, error) {
	s.tenures.verified.forgetOwner()
	for s.Cluster.GetView().Version < announcement.Version {
		if _, err := s.Cluster.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return announcement, nil
}
