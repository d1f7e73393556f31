package procedure

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/base/hlc"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// This file keeps an owner that is reverted to a memory snapshot from responding to calls out of its earlier state. Its log fences
// its own transactions. Once another node has called, that node is the owner's verifier: each result waits for a round in which the
// verifier replaces the digest of all earlier results. spec/sequence_revert.pml is the model.

// verifierTimeout bounds a round. After it the owner begins a new tenure, which has no verifier.
const verifierTimeout = 500 * time.Millisecond

// verifierSession is the owner's state for one verifier. A new session begins a new tenure.
type verifierSession struct {
	startedAt hlc.Timestamp
	// verifier is 0 until another node calls.
	verifier atomic.Uint64

	mutex sync.Mutex
	// digest covers every result so far. next, which may be nil, is the round for those that have not been sent.
	digest    uint64
	next      *verifierRound
	isRunning bool
	// sentDigest is that of the last round, or 0.
	sentDigest uint64
}

// verifierRound has isConfirmed set before done is closed.
type verifierRound struct {
	done        chan struct{}
	isConfirmed bool
}

// verifiedOwner is what a verifier remembers. It is the zero value after an announcement.
type verifiedOwner struct {
	mutex                 sync.Mutex
	node, session, digest uint64
}

// IsTenureShared implements kv.Tenures.
func (s *Service) IsTenureShared() bool { return s.tenures.session.Load().verifier.Load() != 0 }

// PrepareSnapshotFence implements kv.Tenures.
func (s *Service) PrepareSnapshotFence() func() error {
	barrier := wal.Barrier{Stamp: s.Clock.Now()}
	return func() error { return s.Log.Wait(s.Context, barrier) }
}

// confirmResults returns kv.ErrTenureEnded unless results, which call has produced during session, may be used.
func (s *Service) confirmResults(ctx context.Context, session *verifierSession, call *wire.TenureCall, results []int64) error {
	if call.Caller != s.Node {
		session.verifier.CompareAndSwap(0, call.Caller)
	} else if session.verifier.Load() == 0 && s.tenures.session.Load() == session {
		return nil
	}
	round := s.joinRound(session, call, results)
	select {
	case <-round.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if !round.isConfirmed {
		return kv.ErrTenureEnded
	}
	return nil
}

func (s *Service) joinRound(session *verifierSession, call *wire.TenureCall, results []int64) *verifierRound {
	encoded, _ := binary.Append(nil, binary.LittleEndian, results) // the type has a fixed size
	encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, call.Caller), call.SentAt)
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.digest = xxhash.Sum64(binary.LittleEndian.AppendUint64(encoded, session.digest)) | 1
	if session.next == nil {
		session.next = &verifierRound{done: make(chan struct{})}
	}
	if !session.isRunning {
		session.isRunning = true
		go s.runRounds(session)
	}
	return session.next
}

func (s *Service) runRounds(session *verifierSession) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for session.next != nil {
		round, update := session.next, &wire.VerifierUpdate{Node: s.Node, Session: session.startedAt, PreviousDigest: session.sentDigest, Digest: session.digest}
		session.next, session.sentDigest = nil, session.digest
		session.mutex.Unlock()
		round.isConfirmed = s.tenures.session.Load() == session && s.runRound(session.verifier.Load(), update)
		if !round.isConfirmed {
			s.tenures.session.CompareAndSwap(session, &verifierSession{startedAt: s.Clock.Now()})
		}
		close(round.done)
		session.mutex.Lock()
	}
	session.isRunning = false
}

// runRound reports whether verifier has accepted update.
func (s *Service) runRound(verifier uint64, update *wire.VerifierUpdate) bool {
	ctx, cancel := context.WithTimeout(s.Context, verifierTimeout)
	defer cancel()
	peer, err := s.Cluster.GetView().FindLivePeer(verifier)
	if err != nil && !s.Cluster.GetView().IsFenced(verifier) { // the verifier has registered after this view
		_, _ = s.Cluster.Refresh(ctx)
		peer, err = s.Cluster.GetView().FindLivePeer(verifier)
	}
	stored := &wire.VerifierUpdate{}
	if err != nil || s.Pool.Call(ctx, peer, wire.MethodUpdateVerifier, update, stored) != nil || stored.Node != s.Node || stored.Session != update.Session {
		return false
	} else if stored.Digest != update.Digest {
		s.Fail(fmt.Errorf("node=%d has confirmed sequence values that this process has not handed out: %w", verifier, wal.ErrReverted))
		return false
	}
	// A snapshot from before the first round would ask no verifier.
	return update.PreviousDigest != 0 || s.PrepareSnapshotFence()() == nil
}

// handleUpdate replies with the state that g has afterwards.
func (g *verifiedOwner) handleUpdate(request rpc.Request, update *wire.VerifierUpdate) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if update.PreviousDigest == 0 || g.node == update.Node && g.session == update.Session && g.digest == update.PreviousDigest {
		g.node, g.session, g.digest = update.Node, update.Session, update.Digest
	}
	request.Reply(&wire.VerifierUpdate{Node: g.node, Session: g.session, Digest: g.digest})
}

// forgetOwner ends the session of an earlier owner, whose snapshot would not know that it has released its key.
func (g *verifiedOwner) forgetOwner() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.node, g.session, g.digest = 0, 0, 0
}
