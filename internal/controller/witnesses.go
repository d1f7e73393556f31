package controller

import (
	"context"
	"errors"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/cluster/witness"
	"spate/internal/controller/draft"
	"spate/internal/controller/provision"
	"spate/internal/rpc"
)

const (
	witnessInterval = 100 * time.Millisecond
	// standbyWitnessTimeout is the response gap after which a standby leaves the witness set.
	standbyWitnessTimeout = 6 * cluster.ProxyHeartbeatInterval
	// revocationWarningDelay is how long a revocation takes before it is logged.
	revocationWarningDelay = 5 * time.Second
	// previousLeaseDuration is witness.LeaseDuration with a margin for clock rates and for a check in flight.
	previousLeaseDuration = witness.LeaseDuration + 100*time.Millisecond
	// exitRecordTimeout bounds the delay that unreachable storage adds to a shutdown.
	exitRecordTimeout              = 500 * time.Millisecond
	exitedInstanceDeletionInterval = time.Minute
)

var errWitnessesNotRevoked = errors.New("the previous controllers' witness set is not revoked yet")

// standbyWitness is the standby that joins the active controller in the witness set.
type standbyWitness struct {
	mu            sync.Mutex
	identity      *cluster.Witness
	lastContactAt time.Time
	isInOtherZone bool
}

// observeStandby keeps the current standby for as long as it reports, unless only the new one would survive the zone of
// the active controller.
func (s *standbyWitness) observeStandby(identity *cluster.Witness, isInOtherZone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if identity != nil && (identity.Id == s.identity.GetId() || time.Since(s.lastContactAt) > standbyWitnessTimeout || isInOtherZone && !s.isInOtherZone) {
		s.identity, s.isInOtherZone = identity, isInOtherZone
		s.lastContactAt = time.Now()
	}
}

// getIdentity returns nil if no standby reports.
func (s *standbyWitness) getIdentity() *cluster.Witness {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.lastContactAt) > standbyWitnessTimeout {
		return nil
	}
	return s.identity
}

func (p *process) getHost() witness.Host {
	return witness.Host{Network: p.Network, Name: p.HostName, ListenAddress: p.Listener.Addr().String()}
}

// runWitness responds to checks until ctx ends, and then records the witness's exit.
func (p *process) runWitness(ctx context.Context) {
	p.witness.Serve(ctx, p.WitnessListener)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), exitRecordTimeout)
	defer cancel()
	if err := p.witness.RecordExit(ctx, p.Store); err != nil {
		p.Logger.Info("the witness's exit was not recorded in storage", "error", err)
	}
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
	electedBefore := time.Now()
	runPeriodically(l.ctx, witnessInterval, func() {
		view := l.client.GetView()
		var members []*cluster.Witness
		if standby := l.standbyWitness.getIdentity(); standby != nil && l.witness != nil && (l.IsRetiring == nil || !l.IsRetiring()) {
			members = []*cluster.Witness{l.witness.GetIdentity(), standby}
		}
		switch set := view.Witnesses; {
		case view.Term != l.term, set == nil && members == nil:
		case l.checkWitnesses(view.State) != nil:
			l.removeForeignWitnesses(view, electedBefore)
		// A set of an earlier term may have been revoked by a controller that did not get to replace it.
		case set == nil || set.Term != l.term || members == nil || set.Members[1].Id != members[1].Id:
			l.witness.Revoke(set.GetId())
			l.mustUpdate(func(d *draft.Draft) { d.SetWitnesses(members) })
		}
	})
}

// removeForeignWitnesses revokes and removes a set of which this controller is not a member.
func (l *leader) removeForeignWitnesses(view *cluster.View, electedBefore time.Time) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	if l.WitnessTimeout > 0 {
		defer time.AfterFunc(l.WitnessTimeout, cancel).Stop()
	}
	defer time.AfterFunc(revocationWarningDelay, func() {
		l.Logger.Error("failovers wait until one of the previous controllers, or every compute node, responds, "+
			"or a controller, agent or compute node on its machine confirms that it has exited; "+
			"if their machines are permanently lost, restart this controller once with --witness-timeout", "witnesses", view.Witnesses.Members)
	}).Stop()
	revoker := witness.Revoker{Host: l.getHost(), Store: l.Store, ListHosts: l.listHosts, HasExited: l.hasExited}
	evidence, err := revoker.Revoke(ctx, view)
	if err != nil { // WitnessTimeout has passed, or the term has ended
		evidence = witness.Evidence{CoversAllNodes: true, IsIndirect: true}
	}
	if evidence.IsIndirect {
		ctxtime.Sleep(l.ctx, previousLeaseDuration-time.Since(electedBefore))
	}
	if l.ctx.Err() != nil {
		return
	}
	l.mustUpdate(func(d *draft.Draft) {
		if evidence.CoversAllNodes || d.NextNodeId == view.NextNodeId {
			d.SetWitnesses(nil)
		}
	})
}

// listHosts returns the other processes that can confirm an exit on their machines.
func (l *leader) listHosts() (peers []rpc.Peer) {
	for _, address := range l.AgentAddresses {
		peers = append(peers, rpc.Peer{Address: address})
	}
	if standby := l.standbyWitness.getIdentity(); standby != nil {
		peers = append(peers, rpc.Peer{Address: standby.Address, Node: standby.Id})
	}
	for _, node := range l.client.GetView().Nodes {
		if node.IsLive() && l.monitor.isHealthy(node.Id) {
			peers = append(peers, node.GetPeer())
		}
	}
	return peers
}

// runExitedInstanceDeletion deletes the provisioner's records of exited instances while no revocation needs them.
func (l *leader) runExitedInstanceDeletion() {
	confirmer, canConfirm := l.Provisioner.(provision.ExitConfirmer)
	for canConfirm && ctxtime.Sleep(l.ctx, exitedInstanceDeletionInterval) {
		if l.checkWitnesses(l.client.GetView().State) != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(l.ctx, provisionTimeout)
		if err := confirmer.DeleteExited(ctx); err != nil {
			l.Logger.Warn("exited instances were not deleted", "error", err)
		}
		cancel()
	}
}

func (l *leader) hasExited(ctx context.Context, node *cluster.Node) bool {
	confirmer, canConfirm := l.Provisioner.(provision.ExitConfirmer)
	if !canConfirm || node.Instance == "" {
		return false
	}
	hasExited, err := confirmer.HasExited(ctx, node.Instance)
	return err == nil && hasExited
}
