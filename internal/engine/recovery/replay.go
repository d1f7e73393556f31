// Package recovery reads the logs of other processes: it replays a sealed log into a final checkpoint,
// and responds for a sealed node's votes and request outcomes.
package recovery

import (
	"cmp"
	"context"
	"fmt"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// replayedLog is the state of a fenced node after a prefix of its log.
type replayedLog struct {
	state *nodestate.State
	files *lsm.Store
	// floor is above all that the node served. lastCommit is cluster.CheckpointReference.LastCommit.
	floor, lastCommit hlc.Timestamp
	// state reflects the records up to checkpointedThrough, and those in the slots below nextSlot.
	checkpointedThrough hlc.Timestamp
	nextSlot            uint64
	// isCheckpointUnrecorded means that the replay slot of the checkpoint is unknown.
	isCheckpointUnrecorded bool
}

// readRecords calls visit for every record in the slots from first up to end, and returns their highest lease.
func readRecords(ctx context.Context, store objstore.Store, node, first, end uint64, options wal.ReadOptions,
	visit func(hlc.Timestamp, *nodestate.Record) error,
) (lease hlc.Timestamp, err error) {
	err = wal.Read(ctx, store, node, first, end, options, func(slot *wal.Slot) error {
		lease = slot.Lease
		for _, entry := range slot.Records {
			record := &nodestate.Record{}
			err := record.UnmarshalVTUnsafe(entry.Payload)
			if err == nil {
				err = visit(entry.Stamp, record)
			}
			if err != nil {
				return fmt.Errorf("node %d, slot %d: %w", node, slot.Index, err)
			}
		}
		return nil
	})
	return lease, err
}

// removeWrites is a wal.ReadOptions.ReducePayload.
func removeWrites(payload []byte) []byte {
	record := &nodestate.Record{}
	if record.UnmarshalVTUnsafe(payload) != nil {
		return payload // readRecords reports the error
	}
	record.Writes = nil
	reduced, _ := record.MarshalVT() // proto3 marshalling cannot fail
	return reduced
}

// readRecordedCheckpoint returns an empty checkpoint if reference is nil.
func readRecordedCheckpoint(ctx context.Context, store objstore.Store, node uint64, reference *cluster.CheckpointReference) (*nodestate.Checkpoint, error) {
	if reference == nil {
		return &nodestate.Checkpoint{}, nil
	}
	return nodestate.ReadCheckpoint(ctx, store, node, reference.Sequence)
}

// ReadUnrecordedCheckpoint returns one of the last two checkpoints of a node that has written several since the recorded one,
// as it does without a controller, and otherwise nil. Replay holds every later record in memory. The collector keeps such a
// checkpoint, and its files are in the recorded one, in the log, or at or above the recorded upload watermark.
func ReadUnrecordedCheckpoint(ctx context.Context, store objstore.Store, node *cluster.Node) *nodestate.Checkpoint {
	const minStride = 2
	sequence := node.Checkpoint.GetSequence()
	for stride := uint64(minStride); stride >= minStride; {
		if _, err := store.Head(ctx, layout.Checkpoint.Name(node.Id, sequence+stride)); err == nil {
			sequence, stride = sequence+stride, 2*stride
		} else {
			stride /= 2
		}
	}
	if sequence == node.Checkpoint.GetSequence() {
		return nil
	}
	checkpoint, _ := nodestate.ReadCheckpoint(ctx, store, node.Id, sequence) // The log has the same records.
	return checkpoint
}

// replayPrefix returns the state of a fenced node after the slots below end.
func replayPrefix(ctx context.Context, store objstore.Store, node *cluster.Node, end uint64) (*replayedLog, error) {
	found := make(chan *nodestate.Checkpoint, 1)
	go func() { found <- ReadUnrecordedCheckpoint(ctx, store, node) }()
	recorded, err := readRecordedCheckpoint(ctx, store, node.Id, node.Checkpoint)
	if err != nil {
		return nil, err
	}
	checkpoint := cmp.Or(<-found, recorded)
	log := &replayedLog{
		files: lsm.NewStore(store, node.Id, 0), nextSlot: node.Checkpoint.GetReplaySlot(), isCheckpointUnrecorded: checkpoint != recorded,
		checkpointedThrough: checkpoint.Timestamp, floor: checkpoint.Floor, lastCommit: max(checkpoint.Timestamp, 1),
	}
	log.state = nodestate.NewState(node.Id, log.files)
	if err := log.state.Restore(checkpoint); err != nil {
		return nil, err
	}
	return log, log.replaySlots(ctx, store, node, end)
}

// skipCheckpointedSlots advances l.nextSlot, up to end, to within a segment of the first slot that may hold a record after the checkpoint.
func (l *replayedLog) skipCheckpointedSlots(ctx context.Context, store objstore.Store, node *cluster.Node, end uint64) (err error) {
	for l.nextSlot+wal.SlotsPerSegment < end && err == nil {
		middle := (l.nextSlot + end) / 2
		err = wal.Read(ctx, store, node.Id, middle, middle+1, wal.ReadOptions{IsLegacy: !node.HasRing}, func(slot *wal.Slot) error {
			if slot.Clock <= l.checkpointedThrough {
				l.nextSlot = middle + 1
			} else {
				end, l.isCheckpointUnrecorded = middle, false
			}
			return nil
		})
	}
	return err
}

// replaySlots applies the slots from l.nextSlot up to end. After an error, l must be discarded.
func (l *replayedLog) replaySlots(ctx context.Context, store objstore.Store, node *cluster.Node, end uint64) error {
	if l.isCheckpointUnrecorded {
		if err := l.skipCheckpointedSlots(ctx, store, node, end); err != nil {
			return err
		}
	}
	lease, err := readRecords(ctx, store, node.Id, l.nextSlot, end, wal.ReadOptions{IsLegacy: !node.HasRing}, func(stamp hlc.Timestamp, record *nodestate.Record) error {
		if stamp <= l.checkpointedThrough {
			return nil
		}
		l.lastCommit = max(l.lastCommit, stamp)
		return l.state.Apply(stamp, record)
	})
	l.floor = max(l.floor, lease)
	l.nextSlot = max(l.nextSlot, end)
	return err
}
