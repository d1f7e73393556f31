package txn

import (
	"context"
	"fmt"
	"time"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/nodestate"
	"spate/internal/partition"
)

const announcementTimeout = 150 * time.Millisecond

// DescribeInputs returns the descriptors of the inputs of intent and the size of their unflushed rows.
func (e *Engine) DescribeInputs(intent *cluster.Intent) (descriptors []*partition.Descriptor, unflushedBytes int64, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	_, inputs, err := e.state.FindInputs(intent)
	for _, input := range inputs {
		descriptors, unflushedBytes = append(descriptors, input.GetDescriptor()), unflushedBytes+input.MemoryBytes()
	}
	return descriptors, unflushedBytes, err
}

// Announce starts the drain for an intent that may never be recorded. Nothing is logged, and the routes reopen
// unless Reshape follows within announcementTimeout.
func (e *Engine) Announce(intent *cluster.Intent) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	closing, err := e.closeRoutes(intent)
	if err == nil {
		closing.isAnnounced = true
		time.AfterFunc(announcementTimeout, func() {
			e.mu.Lock()
			defer e.mu.Unlock()
			e.reopenRoutes(closing)
		})
	}
	return err
}

// Reshape drains the outputs of intent that go to other nodes, and logs and applies intent. The handoffs
// must not leave the node before the returned stamp is durable. An error means that nothing changed.
func (e *Engine) Reshape(ctx context.Context, intent *cluster.Intent) (handoffs []*cluster.Handoff, stamp hlc.Timestamp, err error) {
	done := make(chan struct{})
	e.mu.Lock()
	closing, err := e.closeRoutes(intent)
	if err != nil {
		e.mu.Unlock()
		return nil, 0, err
	}
	e.startDrain(ctx, closing, func(drainErr error) {
		if err = drainErr; err == nil {
			handoffs, stamp, err = e.applyReshape(intent)
		}
		e.reopenRoutes(closing)
		close(done)
	})
	e.mu.Unlock()
	<-done
	return handoffs, stamp, err
}

func (e *Engine) applyReshape(intent *cluster.Intent) ([]*cluster.Handoff, hlc.Timestamp, error) {
	releases, err := e.state.Reshape(intent)
	if err != nil {
		return nil, 0, err
	}
	record, handoffs := &nodestate.Record{Kind: nodestate.Record_RESHAPE, Intent: intent}, []*cluster.Handoff(nil)
	for _, release := range releases {
		record.SentFiles, handoffs = append(record.SentFiles, release.Files...), append(handoffs, release.Handoff)
	}
	e.lastRecord = e.Log.Append(record)
	e.lastChange = e.lastRecord
	e.state.RetainReleases(releases, e.lastRecord, nil)
	return handoffs, e.lastRecord, nil
}

// Acquire logs handoffs and serves them at once: every reply that depends on them waits for a later slot.
// The caller passes each epoch at most once (I8).
func (e *Engine) Acquire(handoffs []*cluster.Handoff) (hlc.Timestamp, error) {
	opened := make([]*nodestate.Owned, len(handoffs))
	for index, handoff := range handoffs {
		var err error
		if opened[index], err = e.state.OpenHandoff(handoff); err != nil {
			return 0, err
		}
		e.Clock.Observe(handoff.Floor)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.state.CheckDisjoint(opened); err != nil {
		return 0, err
	}
	e.lastRecord = e.Log.Append(&nodestate.Record{Kind: nodestate.Record_ACQUIRE, Handoffs: handoffs})
	e.lastChange = e.lastRecord
	for _, owned := range opened {
		e.state.Insert(owned, e.lastRecord)
		e.addUnflushed(owned.MemoryBytes())
	}
	return e.lastRecord, nil
}

// GetHandoffs returns the retained releases of ranges whose source is this node.
func (e *Engine) GetHandoffs(ranges []*cluster.Range) ([]*cluster.Handoff, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	handoffs := make([]*cluster.Handoff, len(ranges))
	for index, target := range ranges {
		if handoffs[index] = e.state.GetHandoff(target); handoffs[index] == nil {
			return nil, fmt.Errorf("node %d holds no release of range %d at epoch %d", e.Node, target.Id, target.SourceEpoch)
		}
	}
	return handoffs, nil
}

// GetDescriptor returns the flushed state of the range with the given ID, or nil if the node does not own it.
func (e *Engine) GetDescriptor(rangeID uint64) *partition.Descriptor {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, owned := range e.state.Partitions {
		if owned.Range.Id == rangeID {
			return owned.GetDescriptor()
		}
	}
	return nil
}

// ListDescriptors returns the flushed state of every partition that the node owns.
func (e *Engine) ListDescriptors() []*partition.Descriptor {
	e.mu.Lock()
	defer e.mu.Unlock()
	descriptors := make([]*partition.Descriptor, len(e.state.Partitions))
	for index, owned := range e.state.Partitions {
		descriptors[index] = owned.GetDescriptor()
	}
	return descriptors
}

// GetPartitionCount returns the number of partitions that the node owns.
func (e *Engine) GetPartitionCount() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.state.Partitions)
}
