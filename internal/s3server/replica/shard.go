package replica

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"spate/internal/base/placement"
	"spate/internal/s3server/disk"
)

const (
	replicaCount = placement.ReplicaCount
	noLeader     = -1

	maxAppendBytes      = 128 << 10
	maxInflightAppends  = 8192
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 64 << 20
	requestIDSize       = 8
)

// Raft reserves ID 0.
func getRaftID(nodeIndex int) uint64 { return uint64(nodeIndex) + 1 }

func getNodeIndex(raftID uint64) int { return int(raftID) - 1 }

type hardState struct {
	term, vote, commit uint64
}

// shard is this node's replica of one Raft group. The node's lock guards every field.
type shard struct {
	node     *Node
	index    int
	replicas [replicaCount]int // Node indexes, in order of preference for leadership.

	state
	objectBytes int64
	log         raftLog
	hardState   hardState
	// journaledHardState lags hardState only in commit, which need not be durable.
	journaledHardState hardState

	files   map[disk.BodyID]string // File names of large bodies.
	uploads map[disk.BodyID]uint64 // Upload epochs of the files that no object refers to.
	missing map[disk.BodyID]missingBody
	// transfers counts the copies of each large body that are being received.
	transfers map[disk.BodyID]int
	// isScrubbed is set once this run has read every body.
	isScrubbed bool

	// raft is nil until recovery has received from both other replicas.
	raft *raft.RawNode
	recovery
	election
	standby
	lag

	proposals map[uint64]proposal // By request ID.
	// A read is queued, then confirming (one ReadIndex round at a time), then confirmed until applied.
	queuedReads, confirmingReads, confirmedReads []pendingRead
	readRound                                    uint64

	isSendingSnapshot map[int]bool // By node index.
}

type proposal struct {
	term  uint64
	reply chan<- result
}

type pendingRead struct {
	op    *operation
	reply chan<- result
	index uint64
}

func newShard(node *Node, index int) *shard {
	s := &shard{
		node: node, index: index, replicas: node.getReplicas(index), state: newState(),
		files: map[disk.BodyID]string{}, uploads: map[disk.BodyID]uint64{}, missing: map[disk.BodyID]missingBody{},
		transfers: map[disk.BodyID]int{}, proposals: map[uint64]proposal{}, isSendingSnapshot: map[int]bool{},
		recovery: recovery{reports: map[int]replicaReport{}}, election: election{leader: noLeader},
	}
	s.log.base = s.applied
	s.hardState = hardState{term: s.applied.term, commit: s.applied.index}
	return s
}

func (s *shard) startRaft() {
	var err error
	s.raft, err = raft.NewRawNode(&raft.Config{
		ID: getRaftID(s.node.options.NodeIndex), Storage: raftStorage{s}, Applied: s.applied.index,
		ElectionTick: raftElectionTicks, HeartbeatTick: heartbeatTicks, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, ReadOnlyOption: raft.ReadOnlySafe,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes, MaxCommittedSizePerReady: maxUncommittedBytes,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err)
	}
	s.fastElectionTerm = s.hardState.term
}

func (s *shard) isLeader() bool { return s.leader == s.node.options.NodeIndex }

func (s *shard) hasReplica(nodeIndex int) bool { return slices.Contains(s.replicas[:], nodeIndex) }

// getPeers returns the other two replicas.
func (s *shard) getPeers() (peers [replicaCount - 1]*peer) {
	count := 0
	for _, nodeIndex := range s.replicas {
		if nodeIndex != s.node.options.NodeIndex {
			peers[count] = s.node.peers[nodeIndex]
			count++
		}
	}
	return peers
}

// newEntryData encodes a write, leaving room for the request ID that propose assigns.
func newEntryData(op *operation) []byte {
	const metadataSize = 96
	return appendOperation(make([]byte, requestIDSize, metadataSize+len(op.object.Name)+len(op.body)), op)
}

func decodeEntry(data []byte) (requestID uint64, op operation, err error) {
	if len(data) < requestIDSize {
		return 0, op, errMalformed
	}
	d := decoder{rest: data[requestIDSize:]}
	op = d.readOperation()
	return binary.LittleEndian.Uint64(data), op, d.err
}

func (s *shard) hasQuorum() bool {
	peers := s.getPeers()
	return peers[0].isAlive || peers[1].isAlive
}

// step delivers a message from a peer.
func (s *shard) step(message *raftpb.Message) {
	if s.raft == nil || !s.isAllowedByRecovery(message) {
		return
	}
	_ = s.raft.Step(message) // Raft refuses only messages that do not concern it.
}

// processReady performs everything that Raft has asked for. It queues I/O and never waits for it.
func (s *shard) processReady() {
	for s.raft != nil {
		if s.isLeader() && len(s.confirmingReads) == 0 && len(s.queuedReads) > 0 {
			s.confirmingReads, s.queuedReads = s.queuedReads, s.confirmingReads
			s.readRound++
			s.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, s.readRound))
		}
		if !s.raft.HasReady() {
			return
		}
		ready := s.raft.Ready()
		if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
			if hard.GetTerm() != s.hardState.term {
				s.failReads()
			}
			s.hardState = hardState{hard.GetTerm(), hard.GetVote(), hard.GetCommit()}
		}
		if ready.SoftState != nil {
			s.setLeader(getNodeIndex(ready.Lead))
		}
		for _, readState := range ready.ReadStates {
			s.confirmReads(readState)
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				s.persist(message)
			case raft.LocalApplyThread:
				entries := message.GetEntries()
				s.applyUpTo(entries[len(entries)-1].GetIndex())
				s.deliverMessages(message.GetResponses())
			default:
				s.send(message)
			}
		}
		s.completeReads()
	}
}

// persist queues the journal records for a MsgStorageAppend, and its responses behind them.
func (s *shard) persist(message *raftpb.Message) {
	if snapshot := message.GetSnapshot(); snapshot != nil {
		d := decoder{rest: snapshot.GetData()}
		next := d.readState()
		if d.err != nil {
			panic(fmt.Errorf("snapshot of shard %d: %w", s.index, d.err))
		}
		s.journalHardState(false) // The commit index does not describe the log that is being replaced.
		s.appendToJournal(recordState, func(buffer []byte) []byte { return append(buffer, snapshot.GetData()...) })
		commit := s.hardState.commit
		s.installState(next)
		s.hardState.commit = commit
		s.failProposals(ErrUnavailable, s.hardState.term+1)
		s.node.logger.Info("installed a snapshot", "shard", s.index, "objects", s.objects.Len(), "missing_bodies", len(s.missing))
	}
	s.journalHardState(false)
	for _, entry := range message.GetEntries() {
		s.log.append(logEntry{entry, s.journalEntry(entry)})
	}
	if len(message.GetEntries()) > 0 {
		s.journalHardState(true)
	}
	if responses := message.GetResponses(); len(responses) > 0 {
		s.node.isFlushNeeded = s.node.isFlushNeeded || !s.isStandby
		s.node.runAfterNextSync(func() { s.deliverMessages(responses) })
	}
}

func (s *shard) deliverMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		if getNodeIndex(message.GetTo()) == s.node.options.NodeIndex {
			_ = s.raft.Step(message)
		} else {
			s.send(message)
		}
	}
}

func (s *shard) send(message *raftpb.Message) {
	p := s.node.peers[getNodeIndex(message.GetTo())]
	switch {
	case message.GetType() == raftpb.MsgSnap:
		s.sendSnapshot(p, message)
	case message.GetType() == raftpb.MsgPreVote && s.isBehindFloor():
	case message.GetType() == raftpb.MsgApp && len(message.GetEntries()) == 0 && !p.needsProbe[s.index]:
		// Raft announces each commit with an empty append, which doubles the packets of a PUT. The next
		// append or heartbeat carries the commit index too.
	case message.GetType() == raftpb.MsgApp && p.unresponsiveTicks > lostTicks:
	case message.GetType() == raftpb.MsgApp && s.shouldPace(p, message):
		p.needsProbe[s.index] = false
		s.enqueueCatchUp(p, message)
	default:
		if message.GetType() == raftpb.MsgApp {
			p.needsProbe[s.index] = false
		}
		p.sendRaftMessage(s.index, message, s.canDefer(p, message))
	}
}

// applyUpTo applies the committed entries through index.
func (s *shard) applyUpTo(index uint64) {
	for _, entry := range s.log.getEntriesAfter(s.applied.index)[:index-s.applied.index] {
		if entry.GetTerm() > s.applied.term {
			// No entry of an earlier term can follow this one.
			s.failProposals(errNotLeader, entry.GetTerm())
		}
		s.applied = logPosition{entry.GetTerm(), entry.GetIndex()}
		requestID, op, err := decodeEntry(entry.GetData())
		if err != nil {
			continue // A new leader's empty entry.
		}
		err = s.applyOperation(&op, entry.end)
		if waiting, exists := s.proposals[requestID]; exists && waiting.term == entry.GetTerm() {
			delete(s.proposals, requestID)
			waiting.reply <- result{err: err}
		}
	}
}

func (s *shard) failProposals(err error, belowTerm uint64) {
	for requestID, waiting := range s.proposals {
		if waiting.term < belowTerm {
			delete(s.proposals, requestID)
			waiting.reply <- result{err: err}
		}
	}
}

func (s *shard) confirmReads(readState raft.ReadState) {
	if len(readState.RequestCtx) != 8 || binary.LittleEndian.Uint64(readState.RequestCtx) != s.readRound {
		return
	}
	for _, read := range s.confirmingReads {
		read.index = readState.Index
		s.confirmedReads = append(s.confirmedReads, read)
	}
	s.confirmingReads = s.confirmingReads[:0]
}

func (s *shard) completeReads() {
	s.confirmedReads = slices.DeleteFunc(s.confirmedReads, func(read pendingRead) bool {
		if read.index <= s.applied.index {
			read.reply <- s.executeRead(read.op)
		}
		return read.index <= s.applied.index
	})
}

func (s *shard) failReads() {
	for _, read := range slices.Concat(s.queuedReads, s.confirmingReads, s.confirmedReads) {
		read.reply <- result{err: errNotLeader}
	}
	s.queuedReads, s.confirmingReads, s.confirmedReads = nil, nil, nil
}
