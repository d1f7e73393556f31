package recovery

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/objstore"
)

// maxInlineBytes is the memory of unflushed rows above which they go to files, at the cost of one more
// storage round, so that the successors' Acquire records stay small.
const maxInlineBytes = 8 << 20

// replayer serves the ReplayRequests for one fenced node, in the controller or in a compute node. It decides nothing.
type replayer struct {
	store objstore.Store
	// lock guards log, which is nil or the result of the previous request.
	lock *semaphore.Weighted
	log  *replayedLog
}

func newReplayer(store objstore.Store) *replayer {
	return &replayer{store: store, lock: semaphore.NewWeighted(1)}
}

func (r *replayer) serveRequest(ctx context.Context, request *ReplayRequest) (response *ReplayResponse, err error) {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.lock.Release(1)
	if r.log != nil && r.log.nextSlot <= request.EndSlot {
		err = r.log.replaySlots(ctx, r.store, request.Node, request.EndSlot)
	} else {
		r.log, err = replayPrefix(ctx, r.store, request.Node, request.EndSlot)
	}
	switch {
	case err != nil:
		r.log = nil
		return nil, err
	case request.Resolution != nil:
		// After an error the log stays, so that the next attempt continues the sequences of its files.
		response, err = r.log.writeFinalCheckpoint(ctx, r.store, request)
		if err == nil {
			r.log = nil
		}
		return response, err
	case request.Node.State == cluster.NodeState_SEALED:
		return &ReplayResponse{Checkpoint: r.log.newSummary()}, nil
	default:
		return &ReplayResponse{}, nil
	}
}

// newSummary returns what the controller needs to resolve the log.
func (l *replayedLog) newSummary() *nodestate.Checkpoint {
	checkpoint := l.state.NewCheckpoint()
	summary := &nodestate.Checkpoint{Floor: l.floor, Decisions: checkpoint.Decisions, CopyHolders: checkpoint.CopyHolders}
	for _, prepared := range checkpoint.Prepared {
		record := prepared.Record
		summary.Prepared = append(summary.Prepared, &nodestate.Prepared{Proposal: prepared.Proposal, Record: &nodestate.Record{
			Kind: record.Kind, Coordinator: record.Coordinator, Start: record.Start, Participants: record.Participants, Dependencies: record.Dependencies,
		}})
	}
	return summary
}

func (l *replayedLog) applyResolution(resolution *Resolution) error {
	l.floor = max(l.floor, resolution.Floor)
	for _, outcome := range resolution.Outcomes {
		if id := (vote.TransactionID{Coordinator: outcome.Coordinator, Start: outcome.Start}); l.state.Prepared[id] != nil {
			l.lastCommit = max(l.lastCommit, outcome.CommitTimestamp)
			if err := l.state.ApplyOutcome(id, outcome.CommitTimestamp); err != nil {
				return err
			}
		}
	}
	if count := len(l.state.Prepared); count > 0 {
		return fmt.Errorf("the resolution lacks the outcomes of %d prepared transactions", count)
	}
	return nil
}

func (l *replayedLog) writeFinalCheckpoint(ctx context.Context, store objstore.Store, request *ReplayRequest) (*ReplayResponse, error) {
	if err := l.applyResolution(request.Resolution); err != nil {
		return nil, err
	}
	ctx = priority.WithReserve(ctx, priority.DeletionReserve) // The files that the node has abandoned become garbage only by its recovery.
	checkpoint, err := l.newCheckpoint(ctx, request.Sequence)
	if err != nil {
		return nil, err
	}
	reference := &cluster.CheckpointReference{Sequence: request.Sequence, ReplaySlot: request.EndSlot, Timestamp: checkpoint.Timestamp, LastCommit: l.lastCommit}
	err = nodestate.WriteCheckpoint(ctx, store, request.Node.Id, request.Sequence, checkpoint)
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		// An earlier attempt stored the same rows in other files. The collector keeps only those, so LoadFinal must read it.
		return &ReplayResponse{Reference: reference}, nil
	}
	return &ReplayResponse{Checkpoint: checkpoint, Reference: reference}, err
}

// newCheckpoint returns the resolved state. Any file that it writes has a sequence above lastSequence.
func (l *replayedLog) newCheckpoint(ctx context.Context, lastSequence uint64) (*nodestate.Checkpoint, error) {
	checkpoint := l.state.NewCheckpoint()
	checkpoint.Timestamp = l.floor
	checkpoint.Floor = l.floor
	var views []*lsm.View
	var unflushedBytes int64
	for _, owned := range l.state.Partitions {
		views = append(views, owned.Freeze())
		unflushedBytes += owned.MemoryBytes()
	}
	if unflushedBytes <= maxInlineBytes {
		for index, owned := range l.state.Partitions {
			checkpoint.Partitions[index].Image = owned.Export()
		}
		return checkpoint, nil
	}
	l.files.SkipSequences(lastSequence)
	rewrite, err := l.files.Flush(ctx, views, lsm.Retention{})
	if err != nil {
		return nil, err
	}
	for index, descriptor := range rewrite.Descriptors {
		checkpoint.Partitions[index].Image = &lsm.Image{Layout: descriptor}
	}
	return checkpoint, nil
}
