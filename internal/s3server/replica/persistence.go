package replica

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"spate/internal/s3server/disk"
)

const (
	// A directory has the lowest version that can hold its store ID.
	formatVersion                = 3
	formatVersionWithoutShardMap = 2
	formatVersionWithoutStoreID  = 1
	checkpointName               = "checkpoint"
)

// ErrWrongDirectory reports a data directory that this node must not use.
var ErrWrongDirectory = errors.New("unusable data directory")

// A journal record starts with its kind and its shard's index.
const (
	recordHardState = iota + 1 // Term, vote, commit index.
	recordEntry                // Term, index, data.
	recordState                // A snapshot from the leader.
	recordBody                 // An object and its encoded body, after repair or compaction.
)

func (s *shard) appendToJournal(kind uint64, appendFields func([]byte) []byte) (end disk.Location) {
	return s.node.journal.Append(func(buffer []byte) []byte {
		return appendFields(appendUvarints(buffer, kind, uint64(s.index)))
	})
}

// journalHardState appends a record if the term or vote has changed or, if includeCommit is set, the
// commit index. Replay applies entries up to that index, so the entries must precede it.
func (s *shard) journalHardState(includeCommit bool) {
	next := s.hardState
	next.commit = min(next.commit, s.log.getLast().index)
	if !includeCommit {
		next.commit = s.journaledHardState.commit
	}
	if next == s.journaledHardState {
		return
	}
	s.appendHardState(next)
	if next.term != s.journaledHardState.term || next.vote != s.journaledHardState.vote {
		s.votePosition = s.node.journal.GetPosition()
		s.node.journal.Flush()
	}
	s.journaledHardState = next
}

func (s *shard) appendHardState(hard hardState) {
	s.appendToJournal(recordHardState, func(buffer []byte) []byte { return appendUvarints(buffer, hard.term, hard.vote, hard.commit) })
}

func (s *shard) journalEntry(entry *raftpb.Entry) (end disk.Location) {
	return s.appendToJournal(recordEntry, func(buffer []byte) []byte {
		return append(appendUvarints(buffer, entry.GetTerm(), entry.GetIndex()), entry.GetData()...)
	})
}

// journalBody stores a new copy of an inline body, and switches to it once it is durable.
func (s *shard) journalBody(object Object, encoded []byte) {
	end := s.appendToJournal(recordBody, func(buffer []byte) []byte { return append(appendObject(buffer, object), encoded...) })
	s.node.runAfterSync(func() { s.setLocation(object, end.Advance(-len(encoded))) })
}

func (n *Node) replayRecord(payload []byte, location disk.Location) error {
	d := decoder{rest: payload}
	kind, s := d.readUvarint(), n.shards[d.readInt(len(n.shards)-1)]
	if s == nil {
		return errMalformed
	}
	end := location.Advance(len(payload))
	switch kind {
	case recordHardState:
		s.hardState.term, s.hardState.vote = d.readUvarint(), d.readUvarint()
		s.hardState.commit = max(s.hardState.commit, min(d.readUvarint(), s.log.getLast().index))
		s.applyUpTo(s.hardState.commit)
		s.log.dropOldestEntries(s.applied.index, retainedLogBytes)
	case recordEntry:
		entry := &raftpb.Entry{Term: new(d.readUvarint()), Index: new(d.readUvarint()), Data: slices.Clone(d.rest)}
		if entry.GetIndex() > s.log.getLast().index+1 {
			return fmt.Errorf("entry %d of shard %d follows entry %d", entry.GetIndex(), s.index, s.log.getLast().index)
		}
		if entry.GetIndex() > s.applied.index {
			s.log.append(logEntry{entry, end})
		}
	case recordState:
		s.installState(d.readState())
	case recordBody:
		object := d.readObject()
		s.setLocation(object, end.Advance(-len(d.rest)))
	default:
		return errMalformed
	}
	return d.err
}

func (n *Node) loadFromDisk() (err error) {
	fileSystem, root := n.options.FileSystem, n.options.DataDirectory
	if n.rootDirectory, err = disk.OpenDirectory(fileSystem, root); err != nil {
		return err
	}
	if n.journalDirectory, err = disk.OpenDirectory(fileSystem, fileSystem.PathJoin(root, "journal")); err != nil {
		return err
	}
	if n.bodyDirectory, err = disk.OpenDirectory(fileSystem, fileSystem.PathJoin(root, "bodies")); err != nil {
		return err
	}
	if n.journal, err = disk.OpenJournal(n.journalDirectory, int(n.options.SegmentBytes)); err != nil {
		return err
	}
	var firstSegment uint32
	var states []state
	// The directory is empty if it has just joined, and its checkpoint is that of other shards.
	if n.storeID, err = n.options.joinedID, fs.ErrNotExist; n.storeID == nil {
		firstSegment, states, err = n.readCheckpoint()
	}
	n.createShards()
	if err := n.loadBodyFiles(); err != nil {
		return err
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, disk.ErrCorrupt):
		n.logger.Error("the checkpoint is corrupt; rebuilding from the other replicas", "error", err)
		return nil
	case err != nil:
		return err
	}
	for i, s := range n.localShards {
		s.installState(states[i])
		s.hardState.term = s.applied.term
	}
	if err := n.journal.Replay(firstSegment, n.replayRecord); err != nil {
		return err
	}
	n.pruneAbsentSegments()
	return nil
}

// pruneAbsentSegments marks as missing the bodies in segments that are no longer on disk.
func (n *Node) pruneAbsentSegments() {
	sizes := n.journal.GetSegmentSizes()
	for _, s := range n.localShards {
		s.objects.Copy().Scan(func(object Object) bool {
			if at := object.location; at.Segment != 0 && int64(at.Offset)+object.getEncodedSize() > sizes[at.Segment] {
				s.setLocation(object, disk.Location{})
			}
			return true
		})
	}
}

// checkpointInfo describes the checkpoint on disk. Replay starts at firstSegment, so earlier segments
// matter only for their live bodies.
type checkpointInfo struct {
	firstSegment    uint32
	journalPosition int64
	size            int64
}

// writeCheckpoint saves the applied state of every shard. The rest of each shard's Raft state is copied
// to the start of a new segment.
func (n *Node) writeCheckpoint() (checkpointInfo, error) {
	n.checkpointMu.Lock()
	defer n.checkpointMu.Unlock()
	return n.writeCheckpointOfStore(n.storeID)
}

// writeCheckpointOfStore requires checkpointMu.
func (n *Node) writeCheckpointOfStore(id storeID) (info checkpointInfo, err error) {
	var states []state
	err = n.updateDurably(func() {
		info.firstSegment = n.journal.Rotate()
		for _, s := range n.localShards {
			states = append(states, s.clone())
			s.journaledHardState = hardState{}
			s.journalHardState(false)
			unapplied := s.log.getEntriesAfter(s.applied.index)
			for i := range unapplied {
				// The entry may be applied before its copy is durable, so it keeps its old location until then.
				entry, end := unapplied[i].Entry, s.journalEntry(unapplied[i].Entry)
				n.runAfterSync(func() { s.relocateEntry(entry, end) })
			}
		}
		info.journalPosition = n.journal.GetPosition()
	})
	if err != nil {
		return info, err
	}
	contents := disk.AppendRecord(nil, 0, func(buffer []byte) []byte {
		version := uint64(formatVersion)
		if len(id) == 0 {
			version = formatVersionWithoutStoreID
		} else if n.shardMap == nil {
			version = formatVersionWithoutShardMap
		}
		buffer = appendUvarints(buffer, version, uint64(n.options.NodeIndex), uint64(len(n.shards)), uint64(info.firstSegment), n.directoryID)
		return appendUvarints(buffer, id...)
	})
	for _, saved := range states {
		contents = disk.AppendRecord(contents, 0, func(buffer []byte) []byte { return appendState(buffer, saved, true) })
	}
	info.size = int64(len(contents))
	return info, n.rootDirectory.WriteFile(checkpointName, func(file io.Writer) error {
		_, err := file.Write(contents)
		return err
	})
}

// relocateEntry points an entry, or the object that it has created meanwhile, at the entry's new record.
func (s *shard) relocateEntry(entry *raftpb.Entry, end disk.Location) {
	if index := entry.GetIndex(); index > s.applied.index && index <= s.log.getLast().index {
		if current := &s.log.getEntriesAfter(index - 1)[0]; current.GetTerm() == entry.GetTerm() {
			current.end = end
		}
	} else if _, op, err := decodeEntry(entry.GetData()); err == nil && len(op.body) > 0 {
		s.setLocation(op.object, end.Advance(-len(op.body)))
	}
}

// readCheckpoint also sets the IDs that the header has.
func (n *Node) readCheckpoint() (firstSegment uint32, states []state, err error) {
	file, err := n.rootDirectory.Open(checkpointName)
	if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, nil, err
	}
	reader := bufio.NewReader(disk.NewPrefixReader(file))
	readNext := func() (*decoder, error) {
		payload, err := disk.ReadRecord(reader, 0, info.Size(), nil)
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("%w: the checkpoint is cut short", disk.ErrCorrupt)
		}
		return &decoder{rest: payload}, err
	}
	header, err := readNext()
	if err != nil {
		return 0, nil, err
	}
	// Eight zero bytes are a valid empty record under seed 0.
	version := header.readUvarint()
	if header.err != nil {
		return 0, nil, fmt.Errorf("%w: the checkpoint's header is empty", disk.ErrCorrupt)
	}
	if version < formatVersionWithoutStoreID || version > formatVersion {
		return 0, nil, fmt.Errorf("%w: %s has format version %d and this program reads version %d; upgrade it",
			ErrWrongDirectory, n.options.DataDirectory, version, formatVersion)
	}
	if index, count := header.readUvarint(), header.readUvarint(); int(index) != n.options.NodeIndex || int(count) != len(n.shards) {
		return 0, nil, fmt.Errorf("%w: %s belongs to node %d of %d, and this is node %d of %d",
			ErrWrongDirectory, n.options.DataDirectory, index, count, n.options.NodeIndex, len(n.shards))
	}
	firstSegment = uint32(header.readUvarint())
	if len(header.rest) > 0 {
		n.directoryID = header.readUvarint()
	}
	for len(header.rest) > 0 {
		n.storeID = append(n.storeID, header.readUvarint())
	}
	for range n.listPeerPairs(n.storeID) {
		d, err := readNext()
		if err != nil {
			return 0, nil, err
		}
		if states = append(states, d.readState()); d.err != nil {
			return 0, nil, errors.Join(disk.ErrCorrupt, d.err)
		}
	}
	return firstSegment, states, nil
}
