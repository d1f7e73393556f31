package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"spate/internal/s3server/disk"
)

// entryOverhead approximates the memory of an entry beyond its data.
const entryOverhead = 160

type logEntry struct {
	*raftpb.Entry
	end disk.Location // Just past the entry's journal record.
}

func (e logEntry) getSize() int { return len(e.GetData()) + entryOverhead }

// raftLog holds the unapplied entries, and recent applied ones for followers that lag.
type raftLog struct {
	base    logPosition // Precedes entries[0].
	entries []logEntry
	size    int
}

func (l *raftLog) getLast() logPosition {
	if len(l.entries) == 0 {
		return l.base
	}
	last := l.entries[len(l.entries)-1]
	return logPosition{last.GetTerm(), last.GetIndex()}
}

func (l *raftLog) getEntriesAfter(index uint64) []logEntry {
	return l.entries[index-l.base.index:]
}

// append adds an entry whose index is in (base.index, getLast().index+1]. An entry of another term at
// that index is removed with its successors; the same entry only changes its location.
func (l *raftLog) append(entry logEntry) {
	if replaced := l.getEntriesAfter(entry.GetIndex() - 1); len(replaced) > 0 {
		if replaced[0].GetTerm() == entry.GetTerm() {
			replaced[0].end = entry.end
			return
		}
		for _, old := range replaced {
			l.size -= old.getSize()
		}
		l.entries = l.entries[:len(l.entries)-len(replaced)]
	}
	l.entries = append(l.entries, entry)
	l.size += entry.getSize()
}

// dropOldestEntries drops the oldest entries, up to maxIndex, until the log takes at most maxSize bytes.
func (l *raftLog) dropOldestEntries(maxIndex uint64, maxSize int) {
	for l.size > maxSize && l.base.index < maxIndex {
		first := l.entries[0]
		l.base = logPosition{first.GetTerm(), first.GetIndex()}
		l.size -= first.getSize()
		l.entries[0] = logEntry{}
		l.entries = l.entries[1:]
	}
}

// raftStorage implements raft.Storage. Raft calls it under the node's lock.
type raftStorage struct {
	*shard
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := s.hardState
	return &raftpb.HardState{Term: &hard.term, Vote: &hard.vote, Commit: &hard.commit}, s.getConfState(), nil
}

func (s raftStorage) getConfState() *raftpb.ConfState {
	conf := &raftpb.ConfState{}
	for _, nodeIndex := range s.replicas {
		conf.Voters = append(conf.Voters, getRaftID(nodeIndex))
	}
	return raftpb.EnsureConfState(conf)
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	if high > s.log.getLast().index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	size := uint64(0)
	for _, entry := range s.log.getEntriesAfter(low - 1)[:high-low] {
		if size += uint64(entry.getSize()); size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, entry.Entry)
	}
	return entries, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.index:
		return 0, raft.ErrCompacted
	case index == s.log.base.index:
		return s.log.base.term, nil
	case index > s.log.getLast().index:
		return 0, raft.ErrUnavailable
	}
	return s.log.getEntriesAfter(index - 1)[0].GetTerm(), nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLast().index, nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.index + 1, nil }

// Snapshot returns only metadata. sendSnapshot encodes the state, outside the lock.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return s.newSnapshot(s.applied), nil
}

func (s raftStorage) newSnapshot(position logPosition) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{ConfState: s.getConfState(), Index: &position.index, Term: &position.term},
	}
}
