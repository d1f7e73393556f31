package participant

import (
	"slices"

	"spate/internal/engine/vote"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// A provisional reader on several nodes must see all or none of a writer, which may not have reached each of them yet. So a contended
// provisional writer collects a notice from each participant, without waiting for storage, and then tells them that it is prepared
// everywhere. A lost notice only makes the reader wait for the outcome. See spec/prepare_notice.pml and journal/decisions/proofs-under-locks.md.

// prepareNotices is the state of a prepared participant with wire.Operation.ReportsPrepare.
type prepareNotices struct {
	// isNoticeDue is set until the participant has sent its notice or, at the coordinator, has notified the others.
	isNoticeDue bool
	// isPreparedEverywhere implies the same, or a commit, for every dependency on every node.
	isPreparedEverywhere bool
	// missingNoticeCount is 0 except at the coordinator.
	missingNoticeCount int32
}

// startPrepareNotices follows the prepare of p.
func (p *participant) startPrepareNotices() {
	p.isNoticeDue = true
	if p.local != nil {
		p.missingNoticeCount = int32(len(p.local.peers))
	}
	p.sendDueNotice()
}

// findPartialDependency returns a dependency that may not be prepared on all its nodes, or nil.
func (p *participant) findPartialDependency() *participant {
	for _, other := range slices.Backward(p.dependencies) {
		if other != nil && !other.isPreparedEverywhere {
			return other
		}
	}
	return nil
}

func (p *participant) sendDueNotice() {
	if !p.isNoticeDue || !p.isPrepared() || p.missingNoticeCount > 0 || p.findPartialDependency() != nil {
		return
	}
	p.isNoticeDue = false
	notice := &wire.PrepareNotice{Coordinator: p.id.Coordinator, Start: p.id.Start}
	if p.local == nil {
		p.conn.Send(wire.MethodNotifyPrepare, notice)
		return
	}
	for _, peer := range p.local.peers {
		peer.Conn.Send(wire.MethodNotifyPrepare, notice)
	}
	p.markPreparedEverywhere()
}

func (p *participant) markPreparedEverywhere() {
	p.isPreparedEverywhere = true
	p.wakeWaiters()
	for _, edge := range p.dependents {
		edge.participant.sendDueNotice()
	}
}

func (e *Engine) handlePrepareNotice(_ rpc.Request, notice *wire.PrepareNotice) {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	switch p := e.distributed[vote.TransactionID{Coordinator: notice.Coordinator, Start: notice.Start}]; {
	case p == nil || !p.isPrepared():
	case p.local == nil:
		p.markPreparedEverywhere()
	default:
		p.missingNoticeCount--
		p.sendDueNotice()
	}
}
