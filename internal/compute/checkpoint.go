package compute

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/objstore"
)

const (
	defaultCheckpointInterval = 3 * time.Second
	// maxEmptyReplaySlots is how many slots without a record, written for reads, call for a checkpoint.
	maxEmptyReplaySlots = 256
	// queueingDuration spans two alarms of a queue that stands.
	queueingDuration = 120 * time.Millisecond
)

type checkpointer struct {
	// lock is held while a checkpoint is written.
	lock   chan struct{}
	latest atomic.Pointer[cluster.CheckpointReference]
	// isOutdated is set when a new checkpoint would release objects although no record was written.
	isOutdated atomic.Bool
	sequence   uint64
	// compactionCount counts the changes of RunCompactions. coveredReleaseCount is Node.getReleaseCount at the start of the last complete checkpoint.
	compactionCount, coveredReleaseCount atomic.Uint64
}

// getReleaseCount returns a number that rises whenever the next checkpoint may turn files into garbage.
func (n *Node) getReleaseCount() uint64 {
	return n.checkpoints.compactionCount.Load() + n.Engine.Files.GetReleaseCount()
}

func (n *Node) hasReleasedFiles() bool {
	return n.getReleaseCount() != n.checkpoints.coveredReleaseCount.Load()
}

// withReserve lets writes use the reserve of a full store while a checkpoint that frees space waits for them.
func (n *Node) withReserve(ctx context.Context) context.Context {
	return priority.WithReserveFunc(ctx, func() priority.Reserve {
		if len(n.checkpoints.lock) > 0 && n.hasReleasedFiles() {
			return priority.DeletionReserve
		}
		return priority.NoReserve
	})
}

func (n *Node) runCheckpoints() {
	interval := cmp.Or(n.config.CheckpointInterval, defaultCheckpointInterval)
	// Nodes that start together would otherwise all upload at once. Multiples of the golden ratio spread
	// consecutive IDs evenly over the interval.
	_, phase := math.Modf(float64(n.ID) * math.Phi)
	timer := time.NewTimer(time.Duration(phase * float64(interval)))
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			timer.Reset(interval)
		case <-n.Engine.FlushNeeded():
		case <-n.ctx.Done():
			return
		}
		latest := n.checkpoints.latest.Load()
		if n.Engine.GetLastRecord() > latest.GetTimestamp() || n.checkpoints.isOutdated.Load() || n.hasReleasedFiles() ||
			n.GetDurableSlot() > latest.GetReplaySlot()+maxEmptyReplaySlots {
			if err := n.writeCheckpoint(n.ctx, n.Engine.Clock.Now(), func(error) {}); err != nil && n.ctx.Err() == nil {
				n.logger.Error("checkpoint failed", "error", err)
			}
			// An expiry rule may match only objects that the controller never sees.
			if err := objstore.NewReliable(n.Store).CheckSafety(); err != nil {
				n.logger.Error("object storage is unsafe", "error", err)
			}
		}
	}
}

// writeCheckpoint writes a checkpoint, which the next heartbeat reports, unless one that covers timestamp
// through exists. It calls onFlushed exactly once, when the rows are in files or it has failed.
func (n *Node) writeCheckpoint(ctx context.Context, through hlc.Timestamp, onFlushed func(error)) error {
	c := &n.checkpoints
	c.lock <- struct{}{}
	defer func() { <-c.lock }()
	if c.latest.Load().GetTimestamp() >= through {
		onFlushed(nil)
		return nil
	}
	c.isOutdated.Store(false)
	ctx, releaseCount := n.withReserve(ctx), n.getReleaseCount()
	checkpoint, reference, err := n.Engine.Flush(ctx)
	onFlushed(err)
	if err != nil {
		return err
	}
	c.sequence++
	reference.Sequence = c.sequence
	if err := nodestate.WriteCheckpoint(ctx, n.Store, n.ID, reference.Sequence, checkpoint); err != nil {
		return err
	}
	if len(checkpoint.Releases) > 0 {
		c.isOutdated.Store(true)
	}
	c.latest.Store(reference)
	c.coveredReleaseCount.Store(releaseCount)
	return nil
}

func (n *Node) runCompactions() {
	n.Engine.RunCompactions(n.ctx, func(err error) {
		if err == nil {
			n.checkpoints.compactionCount.Add(1)
		} else if n.ctx.Err() == nil {
			n.logger.Warn("compaction failed", "error", err)
		}
	})
}

// isQueueing reports whether requests have just had to wait for the CPU.
func (n *Node) isQueueing() bool { return time.Since(*n.overloadedAt.Load()) < queueingDuration }
