package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/provision"
	"spate/internal/witness"
)

const (
	witnessInterval = 100 * time.Millisecond
	// standbyWitnessTimeout is the silence after which a standby leaves the witness set.
	standbyWitnessTimeout = 6 * cluster.ProxyHeartbeatInterval
	// revocationWarningDelay is how long a revocation takes before it is logged.
	revocationWarningDelay = 5 * time.Second
)

var errWitnessesNotRevoked = errors.New("the previous controllers' witness set is not revoked yet")

// standbyWitness is the standby that joins the active controller in the witness set.
type standbyWitness struct {
	mu       sync.Mutex
	identity *cluster.Witness
	heardAt  time.Time
}

// observe keeps the current standby for as long as it reports.
func (s *standbyWitness) observe(identity *cluster.Witness) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if identity != nil && (identity.Id == s.identity.GetId() || time.Since(s.heardAt) > standbyWitnessTimeout) {
		s.identity, s.heardAt = identity, time.Now()
	}
}

// getIdentity returns nil if no standby reports.
func (s *standbyWitness) getIdentity() *cluster.Witness {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.heardAt) > standbyWitnessTimeout {
		return nil
	}
	return s.identity
}

// checkWitnesses returns an error unless a node that is fenced in state can no longer pass a witness check.
func (l *leader) checkWitnesses(state *cluster.State) error {
	if state.Witnesses != nil && !l.witness.IsMember(state.Witnesses) {
		return errWitnessesNotRevoked
	}
	return nil
}

// runWitnessKeeper keeps the witness set at this controller and a standby. Alone it forms no set, because its
// successor could not revoke that while it is paused.
func (l *leader) runWitnessKeeper() {
	runPeriodically(l.ctx, witnessInterval, func() {
		view := l.client.GetView()
		var members []*cluster.Witness
		if standby := l.standbyWitness.getIdentity(); standby != nil && l.witness != nil {
			members = []*cluster.Witness{l.witness.GetIdentity(), standby}
		}
		switch set := view.Witnesses; {
		case view.Term != l.term, set == nil && members == nil:
		case l.checkWitnesses(view.State) != nil:
			l.removeForeignWitnesses(view)
		// A set of an earlier term may have been revoked by a controller that did not get to replace it.
		case set == nil || set.Term != l.term || members == nil || set.Members[1].Id != members[1].Id:
			l.witness.Revoke(set.GetId())
			l.mustUpdate(func(d *draft.Draft) { d.SetWitnesses(members) })
		}
	})
}

// removeForeignWitnesses revokes and removes a set of which this controller is not a member.
func (l *leader) removeForeignWitnesses(view *cluster.View) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	if l.WitnessTimeout > 0 {
		defer time.AfterFunc(l.WitnessTimeout, cancel).Stop()
	}
	defer time.AfterFunc(revocationWarningDelay, func() {
		l.Logger.Error("failovers wait until one of the previous controllers, or every compute node, answers or refuses a connection; "+
			"if their machines are permanently lost, restart this controller once with --witness-timeout", "witnesses", view.Witnesses.Members)
	}).Stop()
	coversAllNodes, err := witness.Revoker{Network: l.Network, HasExited: l.hasExited}.Revoke(ctx, view)
	if l.ctx.Err() != nil {
		return
	}
	hasTimedOut := err != nil
	l.mustUpdate(func(d *draft.Draft) {
		if hasTimedOut || coversAllNodes || d.NextNodeId == view.NextNodeId {
			d.SetWitnesses(nil)
		}
	})
}

func (l *leader) hasExited(ctx context.Context, node *cluster.Node) bool {
	confirmer, canConfirm := l.Provisioner.(provision.ExitConfirmer)
	if !canConfirm || node.Instance == "" {
		return false
	}
	hasExited, err := confirmer.HasExited(ctx, node.Instance)
	return err == nil && hasExited
}
