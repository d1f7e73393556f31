package replica

import (
	"context"
	"encoding/binary"
	"time"

	"spate/internal/base/priority"

	"go.etcd.io/raft/v3/raftpb"
)

// submission is an operation that waits for the node's lock, or for its start time.
type submission struct {
	shard     *shard
	op        *operation
	entryData []byte
	reserve   priority.Reserve
	reply     chan<- result // Receives exactly one result, and has room for it.
}

// batch holds submissions that take one Raft round and one fsync together. It starts at the earliest of their
// deadlines, which gives the fewest rounds. See journal/decisions/storage-wakeups.md.
type batch struct {
	submissions []submission
	deadline    time.Time
	timer       *time.Timer
	startTime   time.Time // When the batch actually started; set before any reply.
}

// execute runs op on this replica if it is the leader, after delay.
func (s *shard) execute(ctx context.Context, op *operation, delay *Delay) result {
	n, reply := s.node, make(chan result, 1)
	if err := n.chargeRateLimit(op); err != nil {
		return result{err: err}
	}
	next := submission{shard: s, op: op, reply: reply}
	if !op.isRead() {
		next.entryData, next.reserve = newEntryData(op), priority.GetReserve(ctx)
	}
	var joined *batch
	if delay.isPending() {
		joined = n.joinBatch(delay.Deadline, next)
	} else {
		n.runUnderLock(func() { n.submitAll([]submission{next}) })
	}
	select {
	case outcome := <-reply:
		if joined != nil {
			delay.EndTime = joined.startTime
		}
		return outcome
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	return result{err: ErrUnavailable}
}

// joinBatch adds next to the open batch, which then starts no later than deadline.
func (n *Node) joinBatch(deadline time.Time, next submission) *batch {
	n.batchMu.Lock()
	defer n.batchMu.Unlock()
	if n.openBatch == nil {
		n.openBatch = &batch{deadline: deadline, timer: time.AfterFunc(time.Until(deadline), n.startBatch)}
	}
	joined := n.openBatch
	if deadline.Before(joined.deadline) {
		joined.deadline = deadline
		wasPending := joined.timer.Stop()
		if wasPending {
			joined.timer.Reset(time.Until(deadline))
		}
	}
	joined.submissions = append(joined.submissions, next)
	return joined
}

func (n *Node) startBatch() {
	n.batchMu.Lock()
	started := n.openBatch
	n.openBatch = nil
	n.batchMu.Unlock()
	started.startTime = time.Now()
	n.runUnderLock(func() { n.submitAll(started.submissions) })
}

func (n *Node) submitAll(submissions []submission) {
	for _, s := range n.localShards {
		var writes []submission
		for _, next := range submissions {
			switch {
			case next.shard != s:
			case !s.isLeader() || !s.hasQuorum():
				next.reply <- result{err: errNotLeader}
			case next.op.isRead():
				s.queuedReads = append(s.queuedReads, pendingRead{op: next.op, reply: next.reply})
			case next.op.kind == opPut && n.getShardSpace(s.index).refusesPut(next.reserve):
				next.reply <- result{err: ErrDiskFull}
			default:
				writes = append(writes, next)
			}
		}
		if len(writes) > 0 {
			s.propose(writes)
		}
	}
}

func (s *shard) propose(writes []submission) {
	n := s.node
	firstRequestID := n.lastRequestID + 1
	entries := make([]*raftpb.Entry, len(writes))
	for i, write := range writes {
		n.lastRequestID++
		binary.LittleEndian.PutUint64(write.entryData, n.lastRequestID)
		entries[i] = &raftpb.Entry{Data: write.entryData}
	}
	// Raft drops all of the entries during a leadership transfer, or if too many bytes are uncommitted.
	err := s.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(getRaftID(n.options.NodeIndex)), Entries: entries})
	for i, write := range writes {
		if err != nil {
			write.reply <- result{err: errNotLeader}
		} else {
			s.proposals[firstRequestID+uint64(i)] = proposal{term: s.hardState.term, reply: write.reply}
		}
	}
}

// Delay postpones an operation until Deadline, or until that of another waiting operation. A Delay serves
// one request at a time; nil means no delay.
type Delay struct {
	Deadline time.Time
	// EndTime is when the wait ended, which a timer can make slightly later than Deadline. It is zero before that.
	EndTime time.Time
}

func (d *Delay) isPending() bool { return d != nil && d.EndTime.IsZero() }

// Wait blocks until the delay has ended.
func (d *Delay) Wait() {
	if d.isPending() {
		time.Sleep(time.Until(d.Deadline))
		d.EndTime = time.Now()
	}
}
