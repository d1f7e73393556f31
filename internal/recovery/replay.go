// Package recovery reads the logs of other processes: it replays a sealed log into a final checkpoint,
// and answers for a sealed node's votes and request outcomes.
package recovery

import (
	"context"
	"fmt"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/nodestate"
	"spate/internal/objstore"
	"spate/internal/partition"
	"spate/internal/wal"
)

// readRecords calls visit for every record in the slots from first up to end, and returns their highest lease.
func readRecords(ctx context.Context, store objstore.Store, node, first, end uint64,
	visit func(hlc.Timestamp, *nodestate.Record) error,
) (lease hlc.Timestamp, err error) {
	err = wal.Read(ctx, store, node, first, end, func(slot *wal.Slot) error {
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

// readRecordedCheckpoint returns an empty checkpoint if reference is nil.
func readRecordedCheckpoint(ctx context.Context, store objstore.Store, node uint64, reference *cluster.CheckpointReference) (*nodestate.Checkpoint, error) {
	if reference == nil {
		return &nodestate.Checkpoint{}, nil
	}
	return nodestate.ReadCheckpoint(ctx, store, node, reference.Sequence)
}

// replay returns the state at the end of the sealed log of node.
func replay(ctx context.Context, store objstore.Store, node *cluster.Node) (*sealedLog, error) {
	checkpoint, err := readRecordedCheckpoint(ctx, store, node.Id, node.Checkpoint)
	if err != nil {
		return nil, err
	}
	log := &sealedLog{files: partition.NewStore(store, node.Id, 0), lastCommit: max(checkpoint.Timestamp, 1)}
	log.state = nodestate.NewState(node.Id, log.files)
	if err := log.state.Restore(checkpoint); err != nil {
		return nil, err
	}
	lease, err := readRecords(ctx, store, node.Id, node.Checkpoint.GetReplaySlot(), node.EndSlot,
		func(stamp hlc.Timestamp, record *nodestate.Record) error {
			if stamp <= checkpoint.Timestamp {
				return nil
			}
			log.lastCommit = max(log.lastCommit, stamp)
			return log.state.Apply(stamp, record)
		})
	if err != nil {
		return nil, err
	}
	log.floor = max(checkpoint.Floor, lease)
	log.prepared = listInDoubt(log.state)
	return log, nil
}
