package replica

import (
	"context"
	"math"
	"net/http"

	"spate/internal/base/priority"
)

// spaceLevel is the least priority.Reserve of the PUTs that a disk accepts.
type spaceLevel priority.Reserve

const (
	spaceAvailable = spaceLevel(priority.NoReserve)
	// spaceExhausted accepts no PUT. The rest of the disk is for the store's own deletes, checkpoints and compaction.
	spaceExhausted = spaceLevel(priority.DeletionReserve) + 1
)

// minFreeEighths holds the least free space of each level but the last, in eighths of MinFreeBytes.
var minFreeEighths = [spaceExhausted]uint64{8, 5, 4}

// Space is low within 1/lowSpaceDivisor of the disk, or maxLowSpaceBytes if that is less, of the limit at which PUTs are refused.
const (
	lowSpaceDivisor  = 5
	maxLowSpaceBytes = 8 << 30
)

func (l spaceLevel) isFull() bool { return l > spaceAvailable }

func (l spaceLevel) refusesPut(reserve priority.Reserve) bool { return l > spaceLevel(reserve) }

// NewRequestContext returns the context of r with the class and the use of the reserve that its headers name.
func NewRequestContext(r *http.Request) context.Context {
	ctx := priority.WithClass(r.Context(), priority.ParseClass(r.Header.Get(priority.Header)))
	if values := r.Header[priority.ReserveHeader]; values != nil {
		return priority.WithReserve(ctx, priority.ParseReserve(values[0]))
	}
	return ctx
}

// IsSpaceLow reports whether clients should delete what they can do without.
func (n *Node) IsSpaceLow() bool { return n.isSpaceLow.Load() }

// GetFreeBytes returns how much the disk can store before it refuses PUTs, or math.MaxInt64 if that is unknown.
func (n *Node) GetFreeBytes() int64 { return n.freeBytes.Load() }

// checkFreeSpace updates n.space.
func (n *Node) checkFreeSpace() (isFull bool) {
	usage, err := n.options.FileSystem.GetDiskUsage(n.options.DataDirectory)
	level, minFreeBytes := spaceAvailable, uint64(n.options.MinFreeBytes)
	for err == nil && level < spaceExhausted && usage.AvailBytes < minFreeBytes*minFreeEighths[level]/8 {
		level++
	}
	if err == nil {
		n.freeBytes.Store(int64(max(usage.AvailBytes, minFreeBytes) - minFreeBytes))
	} else {
		n.freeBytes.Store(math.MaxInt64)
	}
	n.isSpaceLow.Store(err == nil && usage.AvailBytes < minFreeBytes+min(usage.TotalBytes/lowSpaceDivisor, maxLowSpaceBytes))
	n.runUnderLock(func() {
		if level != n.space {
			n.logger.Warn("free disk space crossed the limit", "refusing_puts", level.isFull(), "is_reserve_exhausted", level == spaceExhausted,
				"free_bytes", usage.AvailBytes, "min_free_bytes", minFreeBytes)
		}
		n.space = level
	})
	return level.isFull()
}

// getShardSpace returns the level of the fullest live replica of a shard. The caller holds the lock.
func (n *Node) getShardSpace(shardIndex int) (level spaceLevel) {
	for _, nodeIndex := range n.getReplicas(shardIndex) {
		if p := n.peers[nodeIndex]; p == nil {
			level = max(level, n.space)
		} else if p.isAlive {
			level = max(level, p.space)
		}
	}
	return level
}
