// Package nodestate is the state machine that a node's log drives: its partitions, its releases and its
// votes. A running node and the replay of a sealed log apply records through the same code.
// Nothing here does I/O or locking.
package nodestate

import (
	"fmt"
	"slices"
	"sync/atomic"

	"spate/internal/base/fifo"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/vote"
)

// Owned is a partition that the node owns.
type Owned struct {
	*lsm.Partition
	Range *cluster.Range
	// AcquiredAt is the stamp of the latest Acquire that contributed to the partition.
	AcquiredAt hlc.Timestamp
	// Sequence numbers the partitions in the order in which the state got them.
	Sequence int
	Load     Load
}

// Load counts the use of a partition since the last report.
type Load struct {
	OperationCount   atomic.Uint64
	TransactionCount uint32
	Samples          []Sample
	ReportedSize     int64
	IsSizeReported   bool
	// LastLongScanner is the last transaction that has scanned many rows. It outlasts a report.
	LastLongScanner vote.TransactionID
}

// Sample holds the lowest and the highest route that one transaction used. Later samples reuse its memory.
type Sample struct {
	Transaction vote.TransactionID
	Low, High   []byte
}

type decision struct {
	commit             hlc.Timestamp
	highestParticipant uint64
}

// State is the result of a prefix of one node's log.
type State struct {
	node  uint64
	store *lsm.Store
	Directory
	nextSequence int
	// Releases is keyed by the epoch under which the range was released.
	Releases map[uint64]*Release
	Prepared map[vote.TransactionID]*Prepared
	// CopyHolders is replaced, never changed.
	CopyHolders []uint64
	decisions   map[vote.TransactionID]decision
	// recentDecisions is in the order of the outcomes. delayedDecisions have left it, but have a lagging participant.
	recentDecisions  fifo.Queue[queuedDecision]
	delayedDecisions []queuedDecision
}

// NewState returns the state of node before its first record.
func NewState(node uint64, store *lsm.Store) *State {
	return &State{
		node: node, store: store, Releases: map[uint64]*Release{},
		Prepared: map[vote.TransactionID]*Prepared{}, decisions: map[vote.TransactionID]decision{},
	}
}

// GetTransactionID returns the transaction of a PREPARE or OUTCOME record.
func (r *Record) GetTransactionID() vote.TransactionID {
	return vote.TransactionID{Coordinator: r.Coordinator, Start: r.Start}
}

// replacePartitions replaces Partitions[first:end] by added.
func (s *State) replacePartitions(first, end int, added ...*Owned) {
	entries := make([]directoryEntry, len(added))
	for index, owned := range added {
		entries[index] = newDirectoryEntry(owned)
		owned.Sequence = s.nextSequence
		s.nextSequence++
	}
	s.Partitions = slices.Replace(s.Partitions, first, end, added...)
	s.entries = slices.Replace(s.entries, first, end, entries...)
}

// Apply advances the state by one record. It retains the writes and, for PREPARE, record itself.
func (s *State) Apply(stamp hlc.Timestamp, record *Record) error {
	changes, err := s.ApplyWithoutChanges(stamp, record)
	if err != nil {
		return err
	}
	return s.ApplyChanges(&changes)
}

// ApplyWithoutChanges is the first half of Apply. The caller must pass changes to ApplyChanges before their partitions are used.
func (s *State) ApplyWithoutChanges(stamp hlc.Timestamp, record *Record) (changes Changes, err error) {
	switch record.Kind {
	case Record_COMMIT:
		changes = Changes{Writes: record.Writes, Ingests: record.Ingests, Commit: stamp, Proposal: stamp}
	case Record_PREPARE:
		s.Prepared[record.GetTransactionID()] = &Prepared{Proposal: stamp, Record: record}
	case Record_OUTCOME:
		changes, err = s.recordOutcome(record.GetTransactionID(), record.CommitTimestamp)
	case Record_RESHAPE:
		var releases []*Release
		releases, err = s.Reshape(record.Intent)
		s.RetainReleases(releases, stamp, record.SentFiles)
	case Record_ACQUIRE:
		err = s.acquire(stamp, record.Handoffs)
	case Record_COPY_HOLDERS:
		s.CopyHolders = record.CopyHolders
	default:
		err = fmt.Errorf("log record has unknown kind %d: upgrade Spate", record.Kind)
	}
	return changes, err
}

// ApplyOutcome commits a prepared transaction at commit, or aborts it if commit is 0.
func (s *State) ApplyOutcome(id vote.TransactionID, commit hlc.Timestamp) error {
	return s.Apply(0, &Record{Kind: Record_OUTCOME, Coordinator: id.Coordinator, Start: id.Start, CommitTimestamp: commit})
}

func (s *State) recordOutcome(id vote.TransactionID, commit hlc.Timestamp) (Changes, error) {
	prepared := s.Prepared[id]
	if prepared == nil {
		return Changes{}, fmt.Errorf("outcome of transaction %v, which is not prepared", id)
	}
	delete(s.Prepared, id)
	if commit == 0 {
		return Changes{}, nil
	}
	s.decisions[id] = decision{commit, slices.Max(prepared.Record.Participants)}
	s.recentDecisions.Push(queuedDecision{id, commit, prepared.Record.Participants})
	return Changes{Writes: prepared.Record.Writes, Ingests: prepared.Record.Ingests, Commit: commit, Proposal: prepared.Proposal}, nil
}

// GetTransactionID returns the transaction that d names.
func (d *Dependency) GetTransactionID() vote.TransactionID {
	return vote.TransactionID{Coordinator: d.Coordinator, Start: d.Start}
}

// GetVoteTimestamp returns the proposal of prepared, raised above the dependencies that have committed. One
// that has been forgotten committed below the proposal.
func (s *State) GetVoteTimestamp(prepared *Prepared) hlc.Timestamp {
	timestamp := prepared.Proposal
	for _, dependency := range prepared.Record.Dependencies {
		timestamp = max(timestamp, s.decisions[dependency.GetTransactionID()].commit+1)
	}
	return timestamp
}

// GetVote returns what the applied records say about a transaction. The vote PREPARED is conditional while
// one of the transaction's dependencies is prepared too.
func (s *State) GetVote(id vote.TransactionID) *vote.Vote {
	if prepared := s.Prepared[id]; prepared != nil {
		return &vote.Vote{Status: vote.Vote_PREPARED, Timestamp: s.GetVoteTimestamp(prepared)}
	}
	if decided, ok := s.decisions[id]; ok {
		return &vote.Vote{Status: vote.Vote_COMMITTED, Timestamp: decided.commit}
	}
	return &vote.Vote{Status: vote.Vote_REFUSED}
}
