package recovery

import (
	"context"
	"fmt"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/objstore"
)

// Final is the last checkpoint of a node. It is immutable.
type Final struct {
	node uint64
	// owned and released are keyed by epoch.
	owned     map[uint64]*nodestate.OwnedImage
	released  map[uint64]*cluster.Handoff
	decisions map[vote.TransactionID]hlc.Timestamp
	floor     hlc.Timestamp
}

func newFinal(node uint64, checkpoint *nodestate.Checkpoint) *Final {
	final := &Final{
		node: node, floor: checkpoint.Floor, owned: map[uint64]*nodestate.OwnedImage{},
		released: map[uint64]*cluster.Handoff{}, decisions: map[vote.TransactionID]hlc.Timestamp{},
	}
	for _, owned := range checkpoint.Partitions {
		final.owned[owned.Range.Epoch] = owned
	}
	for _, release := range checkpoint.Releases {
		final.released[release.Handoff.Range.Epoch] = release.Handoff
	}
	for _, decision := range checkpoint.Decisions {
		final.decisions[vote.TransactionID{Coordinator: decision.Coordinator, Start: decision.Start}] = decision.CommitTimestamp
	}
	return final
}

func readFinal(ctx context.Context, store objstore.Store, node uint64, reference *cluster.CheckpointReference) (*Final, error) {
	checkpoint, err := nodestate.ReadCheckpoint(ctx, store, node, reference.GetSequence())
	if err != nil {
		return nil, err
	}
	return newFinal(node, checkpoint), nil
}

// Owns reports whether the node owned the range at epoch when its log ended.
func (f *Final) Owns(rangeID, epoch uint64) bool {
	return f.owned[epoch] != nil && f.owned[epoch].Range.Id == rangeID
}

// HasApplied reports whether the log holds the record of intent, which must still be in the cluster state.
func (f *Final) HasApplied(intent *cluster.Intent) bool {
	output := intent.Outputs[0]
	return f.Owns(output.Id, output.Epoch) || f.released[output.Epoch] != nil
}

// GetHandoffs returns the contents of ranges whose source is this node.
func (f *Final) GetHandoffs(ranges []*cluster.Range) ([]*cluster.Handoff, error) {
	handoffs := make([]*cluster.Handoff, len(ranges))
	for index, target := range ranges {
		handoffs[index] = &cluster.Handoff{Range: target, Floor: f.floor}
		if f.Owns(target.Id, target.SourceEpoch) {
			handoffs[index].Image, _ = f.owned[target.SourceEpoch].Image.MarshalVT() // proto3 marshalling cannot fail
		} else if released := f.released[target.SourceEpoch]; released != nil && released.Range.Id == target.Id {
			handoffs[index].Image = released.Image
		} else {
			return nil, fmt.Errorf("final checkpoint of node %d lacks range %d at epoch %d", f.node, target.Id, target.SourceEpoch)
		}
	}
	return handoffs, nil
}
