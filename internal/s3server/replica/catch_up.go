package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"spate/internal/base/priority"
)

// maxUnpacedCatchUpBytes is the size up to which an append of committed entries skips the send window.
const maxUnpacedCatchUpBytes = 16 << 10

func countEntryBytes(message *raftpb.Message) (byteCount int) {
	for _, entry := range message.GetEntries() {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

func (p *peer) isCatchingUp(s *shard) bool {
	return p.stream != nil && len(p.stream.catchUpQueues[s.index]) > 0
}

// shouldPace reports whether an append is part of a backlog. At full speed, that of a returning replica would fill the link.
func (s *shard) shouldPace(p *peer, message *raftpb.Message) bool {
	return p.isCatchingUp(s) || p.stream != nil && message.GetIndex() < s.hardState.commit && countEntryBytes(message) > maxUnpacedCatchUpBytes
}

// getCatchUpClass returns Log if commits wait for p.
func (s *shard) getCatchUpClass(p *peer) priority.Class {
	if third := s.getThirdReplica(p.index); !third.isAlive || third.isCatchingUp(s) {
		return priority.Log
	}
	return priority.Background
}

// enqueueCatchUp sends an append within the send window, after the earlier ones.
func (s *shard) enqueueCatchUp(p *peer, message *raftpb.Message) {
	current := p.stream
	queue := current.catchUpQueues[s.index]
	if len(queue) == 0 {
		class := s.getCatchUpClass(p)
		s.node.spawn(func() { s.runCatchUp(p, current, message, class) })
	}
	// Raft has returned to an earlier index, so it sends the later entries again.
	for len(queue) > 1 && queue[len(queue)-1].GetIndex() >= message.GetIndex() {
		queue = queue[:len(queue)-1]
	}
	current.catchUpQueues[s.index] = append(queue, message)
}

// runCatchUp returns when the queue, which starts with message, is empty, or its stream has ended.
func (s *shard) runCatchUp(p *peer, current *stream, message *raftpb.Message, class priority.Class) {
	for message != nil {
		sent, size := message, countEntryBytes(message)
		message = nil
		_ = s.node.NewTransfer(priority.WithClass(current.ctx, class), maxAppendBytes).sendChunk(size, func() {
			s.node.runUnderLock(func() {
				if p.stream != current {
					return
				}
				p.sendRaftMessage(s.index, sent, false)
				queue := current.catchUpQueues[s.index]
				queue[0], current.catchUpQueues[s.index] = nil, queue[1:]
				if len(queue) > 1 {
					message = queue[1]
				}
				class = s.getCatchUpClass(p)
			})
		})
	}
}
