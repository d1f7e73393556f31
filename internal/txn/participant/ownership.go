package participant

import (
	fmt "fmt"
	"slices"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
)

const announcementTimeout = 150 * time.Millisecond

// IntentInputs describes the inputs of an intent. It is empty if the node does not own them.
type IntentInputs struct {
	Descriptors    []*lsm.Descriptor
	UnflushedBytes int64
}

// DescribeInputs returns one element for each of intents.
func (e *Engine) DescribeInputs(intents []*cluster.Intent) []IntentInputs {
	described := make([]IntentInputs, len(intents))
	e.mu.Lock()
	defer e.mu.Unlock()
	for index, intent := range intents {
		_, inputs, _ := e.state.FindInputs(intent) // Announce and Reshape report the error
		for _, input := range inputs {
			described[index].Descriptors = append(described[index].Descriptors, input.GetDescriptor())
			described[index].UnflushedBytes += input.MemoryBytes()
		}
	}
	return described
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

// ReshapeResult is the end of one intent at its source.
type ReshapeResult struct {
	Intent *cluster.Intent
	// Handoffs must not leave the node before Stamp is durable.
	Handoffs []*cluster.Handoff
	Stamp    hlc.Timestamp
	// Err means that the intent is declined and nothing has changed.
	Err error
}

// Reshape closes, at once, all outputs of intents that go to other nodes, and logs and applies each intent as soon as no
// transaction holds a lock in them. The channel receives one result per intent, unless the engine stops.
// Until isUrgent, which must not block, interactive transactions postpone the closing. spec/release.pml is the model.
func (e *Engine) Reshape(intents []*cluster.Intent, isUrgent func() bool) <-chan ReshapeResult {
	results, now := make(chan ReshapeResult, len(intents)), time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	isPolling := slices.ContainsFunc(e.closing, isDraining)
	var local []*drain
	for _, intent := range intents {
		next := &drain{startedAt: now, intent: intent, results: results, isUrgent: isUrgent}
		closing, err := e.closeRoutes(intent)
		switch {
		case err != nil:
			results <- ReshapeResult{Intent: intent, Err: err}
		case len(closing.spans) == 0:
			local = append(local, next)
		default:
			closing.drain = next
			closing.isPostponed = !isUrgent()
		}
	}
	e.applyIntents(local)
	if !isPolling && slices.ContainsFunc(e.closing, isDraining) {
		go e.runDrains(0)
	}
	return results
}

// applyIntents applies the intents of drained, and then appends all their records, so that they share a slot. It requires the exclusive level.
func (e *Engine) applyIntents(drained []*drain) {
	e.mu.assertExclusive()
	results, releases := make([]ReshapeResult, len(drained)), make([][]*nodestate.Release, len(drained))
	for index, d := range drained {
		results[index].Intent = d.intent
		releases[index], results[index].Err = e.state.Reshape(d.intent)
	}
	for index := range results {
		result := &results[index]
		if result.Err != nil {
			continue
		}
		record := &nodestate.Record{Kind: nodestate.Record_RESHAPE, Intent: result.Intent}
		for _, release := range releases[index] {
			record.SentFiles = append(record.SentFiles, release.Files...)
			result.Handoffs = append(result.Handoffs, release.Handoff)
		}
		result.Stamp = e.Log.AppendLazily(record)
		e.lastRecord = result.Stamp
		e.state.RetainReleases(releases[index], result.Stamp, nil)
	}
	if len(drained) > 0 {
		e.Log.StartProof()
		e.publishPartitions()
	}
	for index, d := range drained {
		d.results <- results[index]
	}
}

// Acquire logs handoffs and serves them at once: every reply that depends on them waits for a later slot.
// The caller passes each epoch at most once (I8).
func (e *Engine) Acquire(handoffs []*cluster.Handoff) (hlc.Timestamp, error) {
	opened := make([]*nodestate.Owned, len(handoffs))
	for index, handoff := range handoffs {
		var err error
		opened[index], err = e.state.OpenHandoff(handoff)
		if err != nil {
			return 0, err
		}
		e.Clock.Observe(handoff.Floor)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.state.CheckDisjoint(opened); err != nil {
		return 0, err
	}
	stamp := e.Log.Append(&nodestate.Record{Kind: nodestate.Record_ACQUIRE, Handoffs: handoffs})
	e.lastRecord = stamp
	for _, owned := range opened {
		e.state.Insert(owned, stamp)
		e.addUnflushed(owned.MemoryBytes())
	}
	e.publishPartitions()
	return stamp, nil
}

// GetHandoffs returns the retained releases of ranges whose source is this node.
func (e *Engine) GetHandoffs(ranges []*cluster.Range) ([]*cluster.Handoff, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	handoffs := make([]*cluster.Handoff, len(ranges))
	for index, target := range ranges {
		handoffs[index] = e.state.GetHandoff(target)
		if handoffs[index] == nil {
			return nil, fmt.Errorf("node %d holds no release of range %d at epoch %d", e.Node, target.Id, target.SourceEpoch)
		}
	}
	return handoffs, nil
}

// GetDescriptor returns the flushed state of the range with the given ID, or nil if the node does not own it.
func (e *Engine) GetDescriptor(rangeID uint64) *lsm.Descriptor {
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
func (e *Engine) ListDescriptors() []*lsm.Descriptor {
	e.mu.Lock()
	defer e.mu.Unlock()
	descriptors := make([]*lsm.Descriptor, len(e.state.Partitions))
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

// FindAcquisition returns when the node acquired the partition of key. It needs no lock.
func (e *Engine) FindAcquisition(key []byte) (acquiredAt hlc.Timestamp, isOwned bool) {
	if owned := e.directory.Load().Find(keys.GetRoute(key)); owned != nil {
		return owned.AcquiredAt, true
	}
	return 0, false
}
