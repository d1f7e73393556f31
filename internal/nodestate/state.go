// Package nodestate is the state machine that a node's log drives: its partitions, its releases and its
// votes. A running node and the replay of a sealed log apply records through the same code.
// Nothing here does I/O or locking.
package nodestate

import (
	"bytes"
	"fmt"
	"slices"

	"spate/internal/cluster"
	"spate/internal/fifo"
	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/partition"
	"spate/internal/vote"
)

// Owned is a partition that the node owns.
type Owned struct {
	*partition.Partition
	Range *cluster.Range
	// AcquiredAt is the stamp of the latest Acquire that contributed to the partition.
	AcquiredAt hlc.Timestamp
	Load       Load
}

// Load counts the use of a partition since the last report.
type Load struct {
	OperationCount   uint64
	TransactionCount uint32
	Samples          []*cluster.Access
	ReportedSize     int64
}

type decision struct {
	commit             hlc.Timestamp
	highestParticipant uint64
}

// State is the result of a prefix of one node's log.
type State struct {
	node  uint64
	store *partition.Store
	// Partitions is ascending by range.
	Partitions []*Owned
	// ends holds the end of each partition, so that a search follows no pointers.
	ends []keys.Abbreviation
	// Releases is keyed by the epoch under which the range was released.
	Releases map[uint64]*Release
	Prepared map[vote.TransactionID]*Prepared
	// CopyHolders is replaced, never changed.
	CopyHolders []uint64
	decisions   map[vote.TransactionID]decision
	// recentDecisions is in the order of the outcomes. delayedDecisions have left it, but have a lagging participant.
	recentDecisions  fifo.Queue[queuedDecision]
	delayedDecisions []queuedDecision
	lastFound        *Owned
}

// NewState returns the state of node before its first record.
func NewState(node uint64, store *partition.Store) *State {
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
	ends := make([]keys.Abbreviation, len(added))
	for index, owned := range added {
		ends[index] = keys.Abbreviate(owned.Range.End, 0)
	}
	s.Partitions = slices.Replace(s.Partitions, first, end, added...)
	s.ends = slices.Replace(s.ends, first, end, ends...)
	s.lastFound = nil
}

// search returns the index of the first partition that ends above route.
func (s *State) search(route []byte) int {
	abbreviated := keys.Abbreviate(route, 0)
	low, high := 0, len(s.Partitions)
	for low < high {
		middle := (low + high) / 2
		isBelow, isKnown := abbreviated.IsBelow(&s.ends[middle])
		if !isKnown {
			isBelow = bytes.Compare(route, s.Partitions[middle].Range.End) < 0
		}
		if isBelow {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// Find returns the partition that contains route, or nil.
func (s *State) Find(route []byte) *Owned {
	if s.lastFound != nil && s.lastFound.Range.Span().Contains(route) {
		return s.lastFound
	}
	if index := s.search(route); index < len(s.Partitions) && bytes.Compare(s.Partitions[index].Range.Start, route) <= 0 {
		s.lastFound = s.Partitions[index]
		return s.lastFound
	}
	return nil
}

// FindBefore returns the partition that contains the routes just below end, or nil.
func (s *State) FindBefore(end []byte) *Owned {
	index := s.search(end)
	if index < len(s.Partitions) && bytes.Compare(s.Partitions[index].Range.Start, end) < 0 {
		return s.Partitions[index]
	}
	if index > 0 && bytes.Equal(s.Partitions[index-1].Range.End, end) {
		return s.Partitions[index-1]
	}
	return nil
}

// Apply advances the state by one record. It retains the writes and, for PREPARE, record itself.
func (s *State) Apply(stamp hlc.Timestamp, record *Record) error {
	switch record.Kind {
	case Record_COMMIT:
		return s.applyWrites(record, stamp, stamp)
	case Record_PREPARE:
		s.Prepared[record.GetTransactionID()] = &Prepared{Proposal: stamp, Record: record}
		return nil
	case Record_OUTCOME:
		return s.ApplyOutcome(record.GetTransactionID(), record.CommitTimestamp)
	case Record_RESHAPE:
		change, err := s.Reshape(record.Intent)
		if err == nil {
			s.RetainReleases(change, stamp, record.SentFiles)
		}
		return err
	case Record_ACQUIRE:
		return s.acquire(stamp, record.Handoffs)
	case Record_COPY_HOLDERS:
		s.CopyHolders = record.CopyHolders
		return nil
	}
	return fmt.Errorf("log record has unknown kind %d: upgrade Spate", record.Kind)
}

// ApplyOutcome commits a prepared transaction at commit, or aborts it if commit is 0.
func (s *State) ApplyOutcome(id vote.TransactionID, commit hlc.Timestamp) error {
	prepared := s.Prepared[id]
	if prepared == nil {
		return fmt.Errorf("outcome of transaction %v, which is not prepared", id)
	}
	delete(s.Prepared, id)
	if commit == 0 {
		return nil
	}
	s.decisions[id] = decision{commit, slices.Max(prepared.Record.Participants)}
	s.recentDecisions.Push(queuedDecision{id, commit, prepared.Record.Participants})
	return s.applyWrites(prepared.Record, commit, prepared.Proposal)
}

func (s *State) applyWrites(record *Record, commit, proposal hlc.Timestamp) (err error) {
	for _, ingest := range record.Ingests {
		for _, owned := range s.Partitions {
			owned.Ingest(ingest.Files, commit, proposal)
		}
	}
	var write Write
	for rest := record.Writes; len(rest) > 0; {
		if rest, err = DecodeWrite(rest, &write); err != nil {
			return err
		}
		owned := s.Find(keys.GetRoute(write.Key))
		if owned == nil {
			return fmt.Errorf("write to key %x, which node %d does not own", write.Key, s.node)
		}
		owned.Apply(write.Key, partition.Version{
			Commit: commit, Proposal: proposal, Kind: write.Kind, Columns: write.Columns, Value: write.Value,
		})
	}
	return nil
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

// GetVote returns what the applied records say about a transaction. The answer PREPARED is conditional while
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
