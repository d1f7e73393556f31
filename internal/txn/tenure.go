package txn

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
)

// This file implements kv.Tenures. An owner that has released a key knows it. One that was sealed may not, so its successor first
// makes every live node aware of the seal, and callers discard the replies of sealed nodes. See journal/ordered-sequences.md.

// keepaliveInterval separates the pings to an owner. A revert of its machine to a memory snapshot from before a ping breaks the
// connection, and the first call on the next one asks for a freshness proof.
const keepaliveInterval = 250 * time.Millisecond

// A slot follows each call within markerSlotDelay, so that an earlier memory snapshot fails that proof. A slot that started at
// once would delay the one with the caller's prepare.
const markerSlotDelay = 20 * time.Millisecond

type tenureState struct {
	// announcedThrough is a timestamp from before the last completed announcement.
	announcedThrough atomic.Uint64
	announcement     *cluster.SharedRead
	// provenConns has a *rpc.Conn as a key if its peer has proved its freshness, and is being pinged.
	provenConns sync.Map
}

// GetTenure implements kv.Tenures.
func (e *Engine) GetTenure(key []byte) uint64 {
	if owned := e.directory.Load().Find(keys.GetRoute(key)); owned != nil && owned.AcquiredAt <= e.tenures.announcedThrough.Load() {
		return owned.AcquiredAt
	}
	return 0
}

// CallInTenure implements kv.Tenures.
func (e *Engine) CallInTenure(ctx context.Context, key []byte, arguments []int64) (results []int64, sentAt uint64, err error) {
	route := keys.GetRoute(key)
	for deadline := time.Now().Add(unavailableTimeout); time.Now().Before(deadline) && e.ctx.Err() == nil; {
		owner := e.Cluster.Locate(route).Owner
		if e.hasOutage(owner) {
			return nil, 0, errOutage
		}
		sentAt = e.Clock.Now()
		reply, err := e.sendTenureCall(ctx, owner, &TenureCall{Key: key, Values: arguments})
		switch {
		case err != nil || e.Cluster.GetView().IsFenced(owner):
		case reply.Hint == nil:
			return reply.Values, sentAt, nil
		default:
			e.Cluster.UpdateRouteCache(reply.Hint)
		}
		if e.Cluster.Locate(route).Owner == owner && !ctxtime.Sleep(ctx, rerouteDelay) {
			return nil, 0, context.Cause(ctx)
		}
	}
	return nil, 0, errUnavailable
}

func (e *Engine) sendTenureCall(ctx context.Context, owner uint64, call *TenureCall) (*TenureReply, error) {
	if owner == e.Node {
		return e.runTenureCall(ctx, call)
	}
	conn, err := e.connectToNode(ctx, owner)
	if err != nil {
		return nil, err
	}
	if _, isProven := e.tenures.provenConns.Load(conn); !isProven {
		call.NeedsProof = true
		e.runLocked(func() { e.participantConns[owner] = conn }) // the sweeper closes it if the owner falls silent
	}
	reply := &TenureReply{}
	if err := conn.Call(ctx, methodCallInTenure, call, reply); err != nil {
		return nil, err
	}
	if call.NeedsProof {
		if _, isPinged := e.tenures.provenConns.LoadOrStore(conn, nil); !isPinged {
			go e.pingOwner(conn, owner, keys.GetRoute(call.Key))
		}
	}
	return reply, nil
}

func (e *Engine) pingOwner(conn *rpc.Conn, owner uint64, route []byte) {
	defer e.tenures.provenConns.Delete(conn)
	for ctxtime.Sleep(conn.Context(), keepaliveInterval) && e.Cluster.Locate(route).Owner == owner {
		conn.Send(methodAnnounceTenure, &TenureAnnouncement{})
	}
}

func (e *Engine) handleTenureCall(ctx context.Context, call *TenureCall) (*TenureReply, error) {
	arrival := e.Clock.Now()
	time.AfterFunc(markerSlotDelay, func() { e.Log.Notify(wal.Barrier{Stamp: arrival}, func(error) {}) })
	if call.NeedsProof {
		if err := e.Log.Wait(ctx, wal.Barrier{Arrival: arrival}); err != nil {
			return nil, err
		}
	}
	return e.runTenureCall(ctx, call)
}

func (e *Engine) runTenureCall(ctx context.Context, call *TenureCall) (*TenureReply, error) {
	if len(call.Key) < keys.PrefixLength {
		return nil, errInvalidOperation
	}
	var results *ProcedureCall
	err := e.beginTenure(ctx, call.Key)
	if err == nil {
		results, err = e.runProcedure(ctx, &ProcedureCall{Index: uint32(keys.GetIndex(call.Key)), Values: call.Values})
	}
	if errors.Is(err, kv.ErrTenureEnded) {
		return &TenureReply{Hint: e.Cluster.Locate(keys.GetRoute(call.Key))}, nil
	}
	return &TenureReply{Values: results.GetValues()}, err
}

// beginTenure returns once every live node has a view from after this node's acquisition of key. A node that registers later has one too.
func (e *Engine) beginTenure(ctx context.Context, key []byte) error {
	if e.GetTenure(key) != 0 {
		return nil
	} else if e.directory.Load().Find(keys.GetRoute(key)) == nil {
		return kv.ErrTenureEnded
	}
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	return e.tenures.announcement.Run(ctx, func() error {
		if e.GetTenure(key) != 0 {
			return nil
		}
		startedAt := e.Clock.Now()
		err := e.callLiveNodes(ctx, func(node uint64) error {
			if node == e.Node {
				return nil
			}
			conn, err := e.connectToNode(ctx, node)
			if err != nil {
				return err
			}
			return conn.Call(ctx, methodAnnounceTenure, &TenureAnnouncement{Version: e.Cluster.GetView().Version}, nil)
		})
		if err == nil {
			e.tenures.announcedThrough.Store(startedAt)
		}
		return err
	})
}

func (e *Engine) handleTenureAnnouncement(ctx context.Context, announcement *TenureAnnouncement) (*TenureAnnouncement, error) {
	for e.Cluster.GetView().Version < announcement.Version {
		if _, err := e.Cluster.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return announcement, nil
}

// UseTenure implements kv.TenureUser. No announcement reaches a sealed node, and the proof of an interactive transaction may precede
// its later requests. So its commit needs a new proof even without writes.
func (t *Txn) UseTenure() { t.needsCommitProof = !t.options.IsRerunnable }

// GetContentionHorizon implements kv.TenureUser.
func (t *Txn) GetContentionHorizon() (horizon uint64) {
	if !t.isContended || !t.hasLocks || !t.options.IsRerunnable || len(t.remotes) > 0 || !t.predictions.isEmpty() {
		return 0
	}
	t.engine.runLocked(func() {
		horizon = t.local.id.Start
		for locked := range t.engine.listShards(t.local.owner.ListShards()) {
			horizon = max(horizon, locked.lastForeignHolder.Load())
		}
	})
	return horizon
}

// recordForeignHolder must precede the prepare and the end of p.
func (p *participant) recordForeignHolder() {
	if p.txn != nil || !p.isOpen() || !p.hasLocks() {
		return
	}
	now := p.engine.Clock.Now()
	for locked := range p.engine.listShards(p.owner.ListShards()) {
		locked.raiseLastForeignHolder(now)
	}
}

func (s *shard) raiseLastForeignHolder(now uint64) {
	for last := s.lastForeignHolder.Load(); last < now && !s.lastForeignHolder.CompareAndSwap(last, now); {
		last = s.lastForeignHolder.Load()
	}
}
