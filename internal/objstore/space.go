package objstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/placement"
)

const (
	// freeSpaceMemory is how long the report of the fullest disk counts, and spans many requests of WaitForSpace.
	freeSpaceMemory   = 10 * time.Second
	spacePollInterval = 100 * time.Millisecond
	// spaceTimeout exceeds the time in which the collector deletes the logs that a checkpoint covers.
	spaceTimeout = 90 * time.Second
)

type freeSpaceReport struct {
	byteCount  int64
	receivedAt time.Time
}

// recordFreeSpace takes the value of a placement.FreeSpaceHeader.
func (s *S3) recordFreeSpace(text string) {
	if byteCount, err := strconv.ParseInt(text, 10, 64); err == nil && byteCount <= s.getFreeBytes() {
		s.freeSpace.Store(&freeSpaceReport{byteCount, time.Now()})
	}
}

func (s *S3) getFreeBytes() int64 {
	if report := s.freeSpace.Load(); report != nil && time.Since(report.receivedAt) < freeSpaceMemory {
		return report.byteCount
	}
	return placement.MaxReportedFreeBytes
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

// WaitForSpace returns nil once the guarded space is free, and ErrFull after spaceTimeout.
func (g *SpaceGuard) WaitForSpace(ctx context.Context) error {
	for start := time.Now(); g.client != nil && g.client.getFreeBytes() < g.minFreeBytes; {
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
