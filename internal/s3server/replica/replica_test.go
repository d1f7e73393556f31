package replica

import (
	"bytes"
	"log/slog"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"spate/internal/s3server/disk"
)

// openLastNode opens node 2 of 3, which has no address for any peer and so stays idle.
func openLastNode(t *testing.T, fileSystem vfs.FS) (*Node, error) {
	n, err := Open(Options{
		NodeIndex: 2, PeerAddresses: make([]string, 3), FileSystem: fileSystem, DataDirectory: "/data",
		SegmentBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		t.Cleanup(func() {
			if n.Err() == nil {
				n.Close()
			}
		})
	}
	return n, err
}

func openIdleShard(t *testing.T) *shard {
	n, err := openLastNode(t, vfs.NewMem())
	require.NoError(t, err)
	return n.shards[0]
}

func newPut(name string, size int) *operation {
	op := &operation{kind: opPut, object: Object{Name: name, Size: int64(size), id: disk.BodyID{name[0]}}}
	if op.object.isInline() {
		op.body = disk.EncodeBody(op.object.id, bytes.Repeat([]byte{name[0]}, size))
	}
	return op
}

func TestUploadIsKeptExactlyWhileItCanCommit(t *testing.T) {
	s := openIdleShard(t)
	early, late := newPut("early", MaxInlineSize+1), newPut("late", MaxInlineSize+1)
	var earlyErr, lateErr error
	var files map[disk.BodyID]string
	require.True(t, s.node.runUnderLock(func() {
		s.addFile(early.object.id, "early", 0)
		s.addFile(late.object.id, "late", 0)
		_ = s.applyOperation(&operation{kind: opAdvanceEpoch}, disk.Location{})
		earlyErr = s.applyOperation(early, disk.Location{})
		_ = s.applyOperation(&operation{kind: opAdvanceEpoch}, disk.Location{})
		lateErr = s.applyOperation(late, disk.Location{})
		files = maps.Clone(s.files) // the scrubber later drops the entry, since no such file exists
	}))
	require.NoError(t, earlyErr)
	require.ErrorIs(t, lateErr, errUploadExpired)
	require.Equal(t, map[disk.BodyID]string{early.object.id: "early"}, files)
}

// The replica acknowledged the entry, and the only other copy of its body may be gone.
func TestSnapshotKeepsBodiesOfUnappliedEntries(t *testing.T) {
	s := openIdleShard(t)
	op := newPut("name", 100)
	next := newState()
	next.applied = logPosition{term: 3, index: 9}
	next.objects.Set(op.object)
	require.NoError(t, s.node.updateDurably(func() {
		entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(2)), Data: newEntryData(op)}
		s.log.append(logEntry{entry, s.journalEntry(entry)})
		s.installState(next)
	}))
	encoded, err := s.readLocalBlocks(op.object, 0, op.object.getEncodedSize())
	require.NoError(t, err)
	require.Equal(t, op.body, encoded)
}

func TestRecoveringReplicaVotesOnlyAboveItsFloor(t *testing.T) {
	s := openIdleShard(t)
	requestVote := func(term uint64, last logPosition) (vote uint64) {
		require.True(t, s.node.runUnderLock(func() {
			s.step(&raftpb.Message{
				Type: raftpb.MsgVote.Enum(), From: new(getRaftID(0)), To: new(getRaftID(2)),
				Term: &term, LogTerm: &last.term, Index: &last.index,
			})
			s.processReady()
			vote = s.hardState.vote
		}))
		return vote
	}
	floor := logPosition{term: 4, index: 50}
	s.node.runUnderLock(func() { s.receiveReport(0, replicaReport{term: 3, last: logPosition{3, 60}}) })
	require.Zero(t, requestVote(9, floor), "one report is not enough")
	s.node.runUnderLock(func() { s.receiveReport(1, replicaReport{term: 5, last: floor}) })
	require.NotEqual(t, getRaftID(0), requestVote(5, floor), "it may have voted in term 5")
	require.NotEqual(t, getRaftID(0), requestVote(6, logPosition{3, 60}), "the candidate is below the floor")
	require.Equal(t, getRaftID(0), requestVote(6, floor))
}

func TestNewerFormatIsRefused(t *testing.T) {
	fileSystem := vfs.NewMem()
	require.NoError(t, fileSystem.MkdirAll("/data", 0o700))
	file, err := fileSystem.Create("/data/"+checkpointName, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(disk.AppendRecord(nil, 0, func(buffer []byte) []byte { return appendUvarints(buffer, formatVersion+1) }))
	require.NoError(t, err)
	_, err = openLastNode(t, fileSystem)
	require.ErrorIs(t, err, ErrWrongDirectory)
}

func TestDecodersSurviveMalformedInput(t *testing.T) {
	s := openIdleShard(t)
	saved := newState()
	saved.objects.Set(newPut("name", 5).object)
	samples := [][]byte{
		appendOperation(nil, newPut("name", 5)),
		appendOperation(nil, &operation{kind: opList, names: []string{"a", "b"}}),
		appendResult(nil, result{objects: []Object{{Name: "name"}}}),
		appendState(nil, saved, true),
		{framePing, 1, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1},
		appendRaftMessage([]byte{frameRaft, 0}, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(getRaftID(0)), To: new(getRaftID(2)), Term: new(uint64(2)),
		}),
	}
	rapid.Check(t, func(t *rapid.T) {
		data := bytes.Clone(rapid.SampledFrom(samples).Draw(t, "sample"))
		for range rapid.IntRange(0, 3).Draw(t, "change count") {
			data[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "value")
		}
		data = data[:rapid.IntRange(0, len(data)).Draw(t, "length")]
		(&decoder{rest: data}).readOperation()
		(&decoder{rest: data}).readResult()
		(&decoder{rest: data}).readState()
		_, _ = s.node.peers[0].decodeFrame(data)
	})
}

func TestUploadOfLaggingReplicaDoesNotCountTowardMajority(t *testing.T) {
	require.Equal(t, []uint64{7}, removeExpiredEpochs([]uint64{5, 7}))
	require.Equal(t, []uint64{7, 6}, removeExpiredEpochs([]uint64{0, 7, 6}))
}
