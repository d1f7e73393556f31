package objstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/placement"
)

const (
	// freeSpaceWindow spans many requests of WaitForSpace, and so a report of each disk.
	freeSpaceWindow   = 10 * time.Second
	spacePollInterval = 100 * time.Millisecond
	// spaceTimeout exceeds the time in which the collector deletes the logs that a checkpoint covers.
	spaceTimeout = 90 * time.Second
	// A committed byte is stored up to writeAmplification times: in the log, the history, a flush and a compaction. The reports
	// include all of that except maxPendingBytes.
	writeAmplification = 4
	maxPendingBytes    = 128 << 20
)

// freeSpaceReports has the lowest placement.FreeSpaceHeader of the current and of the previous window.
type freeSpaceReports struct {
	mutex   sync.Mutex
	windows [2]freeSpaceMinimum
}

type freeSpaceMinimum struct {
	byteCount int64
	start     time.Time
}

// recordFreeSpace takes the value of a placement.FreeSpaceHeader.
func (s *S3) recordFreeSpace(text string) {
	byteCount, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return
	}
	s.freeSpace.mutex.Lock()
	defer s.freeSpace.mutex.Unlock()
	if current := &s.freeSpace.windows[0]; time.Since(current.start) < freeSpaceWindow {
		current.byteCount = min(current.byteCount, byteCount)
	} else {
		s.freeSpace.windows = [2]freeSpaceMinimum{{byteCount, time.Now()}, *current}
	}
}

func (s *S3) getFreeBytes() int64 {
	s.freeSpace.mutex.Lock()
	defer s.freeSpace.mutex.Unlock()
	byteCount := int64(placement.MaxReportedFreeBytes)
	for _, window := range s.freeSpace.windows {
		if time.Since(window.start) < 2*freeSpaceWindow {
			byteCount = min(byteCount, window.byteCount)
		}
	}
	return byteCount
}

// SpaceGuard keeps a series of commits from filling the built-in store, in which no further commit could undo them.
type SpaceGuard struct {
	store        *Reliable
	client       *S3
	minFreeBytes int64
}

// NewSpaceGuard returns a guard for half of the space that is free now, up to half of placement.MaxReportedFreeBytes.
func (r *Reliable) NewSpaceGuard() *SpaceGuard {
	guard := &SpaceGuard{store: r}
	if guard.client, _ = r.store.(*S3); guard.client != nil {
		guard.minFreeBytes = guard.client.getFreeBytes() / 2
	}
	return guard
}

// WaitForSpace returns nil once the guarded space is free, besides what the writtenBytes of the series may still take, and ErrFull
// after spaceTimeout.
func (g *SpaceGuard) WaitForSpace(ctx context.Context, writtenBytes int64) error {
	pendingBytes := min(writeAmplification*writtenBytes, maxPendingBytes)
	for start := time.Now(); g.client != nil && g.client.getFreeBytes()-pendingBytes < g.minFreeBytes; {
		if time.Since(start) > spaceTimeout {
			return ErrFull
		} else if !ctxtime.Sleep(ctx, spacePollInterval) {
			return ctx.Err()
		}
		// An idle client would get no report. Random names reach every endpoint.
		if _, err := g.store.Head(ctx, ProbePrefix+strconv.FormatUint(rand.Uint64(), 16)); err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}
