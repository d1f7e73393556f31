package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/nodestate"
	"spate/internal/partition"
)

const (
	// releaseGrace is how long open transactions may keep their locks in routes that are leaving.
	releaseGrace = 150 * time.Millisecond
	// releaseTimeout is how long a release waits for prepared transactions before it declines.
	releaseTimeout     = time.Second
	drainPollInterval  = time.Millisecond
	maxDrainPollFactor = 25
)

// closingRoutes are routes in which only transactions that already hold a lock there may take another.
type closingRoutes struct{ spans []keys.Span }

func getRoutes(span keys.Span) keys.Span {
	if span.End == nil {
		span.End = keys.Next(span.Start)
	}
	return keys.Span{Start: keys.GetRoute(span.Start), End: keys.GetRoute(span.End)}
}

func (c *closingRoutes) containsKey(key []byte) bool {
	return slices.ContainsFunc(c.spans, func(span keys.Span) bool { return span.Contains(keys.GetRoute(key)) })
}

func (c *closingRoutes) overlapsKeys(span keys.Span) bool {
	return slices.ContainsFunc(c.spans, getRoutes(span).Overlaps)
}

func (c *closingRoutes) isLockedBy(p *participant) bool {
	return slices.ContainsFunc(p.holds, func(h *hold) bool { return c.containsKey(h.entry.key) }) ||
		slices.ContainsFunc(p.rangeLocks, func(lock *rangeLock) bool { return c.overlapsKeys(lock.span) }) ||
		p.spill != nil && slices.ContainsFunc(p.spill.bounds, c.overlapsKeys)
}

func (p *participant) mustYieldToRelease(key []byte) bool {
	return slices.ContainsFunc(p.engine.closing, func(c *closingRoutes) bool { return c.containsKey(key) && !c.isLockedBy(p) })
}

func (p *participant) mustYieldRangeToRelease(span keys.Span) bool {
	return slices.ContainsFunc(p.engine.closing, func(c *closingRoutes) bool { return c.overlapsKeys(span) && !c.isLockedBy(p) })
}

// hasReadClosingRoutes reports whether a prepare would add p to the transactions that a release waits for.
func (p *participant) hasReadClosingRoutes() bool {
	return len(p.engine.closing) > 0 &&
		slices.ContainsFunc(p.reads, func(tracked trackedRead) bool { return p.mustYieldRangeToRelease(tracked.span) })
}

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

// Reshape drains the outputs of intent that go to other nodes, and logs and applies intent. The handoffs
// must not leave the node before the returned stamp is durable. An error means that nothing changed.
func (e *Engine) Reshape(ctx context.Context, intent *cluster.Intent) ([]*cluster.Handoff, hlc.Timestamp, error) {
	closing := &closingRoutes{}
	for _, output := range intent.Outputs {
		if output.Owner != e.Node {
			closing.spans = append(closing.spans, output.Span())
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(closing.spans) > 0 {
		e.closing = append(e.closing, closing)
		defer func() {
			e.closing = slices.DeleteFunc(e.closing, func(other *closingRoutes) bool { return other == closing })
			e.wakeStalled()
		}()
		if err := e.drain(ctx, closing); err != nil {
			return nil, 0, err
		}
	}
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

// drain waits until no transaction holds a lock in closing. It requires e.mu, and releases it while it waits.
func (e *Engine) drain(ctx context.Context, closing *closingRoutes) error {
	for startedAt := time.Now(); ; {
		isDrained, elapsed := true, time.Since(startedAt)
		for _, p := range slices.Clone(e.active) {
			switch {
			case !closing.isLockedBy(p):
			case p.proposal == 0 && p.spill != nil:
				return errors.New("a large transaction is writing to the range")
			case p.proposal == 0 && elapsed >= releaseGrace:
				e.Statistics.MoveAborts.Add(1)
				p.end(errMoved)
			default:
				isDrained = false
			}
		}
		if isDrained {
			return nil
		} else if elapsed >= releaseTimeout || ctx.Err() != nil {
			return fmt.Errorf("a prepared transaction had no outcome within %v", releaseTimeout)
		}
		// Each poll visits every transaction, so concurrent drains share a bounded rate of polls.
		delay := drainPollInterval * time.Duration(min(len(e.closing), maxDrainPollFactor))
		e.mu.Unlock()
		time.Sleep(delay)
		e.mu.Lock()
	}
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

// GetPartitionCount returns the number of partitions that the node owns.
func (e *Engine) GetPartitionCount() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.state.Partitions)
}
