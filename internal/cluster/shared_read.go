package cluster

import (
	"context"
	"sync/atomic"
)

// SharedRead lets concurrent callers share reads from storage, of which one runs at a time.
type SharedRead struct {
	// lock is held during a read, and guards lastCompleted.
	lock          chan struct{}
	lastStarted   atomic.Uint64
	lastCompleted uint64
}

// NewSharedRead returns a SharedRead that has not read yet.
func NewSharedRead() *SharedRead { return &SharedRead{lock: make(chan struct{}, 1)} }

// Run calls read, unless that of another caller has started after this call and succeeded.
func (s *SharedRead) Run(ctx context.Context, read func() error) error {
	startedBeforeCall := s.lastStarted.Load()
	select {
	case s.lock <- struct{}{}:
		defer func() { <-s.lock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if s.lastCompleted <= startedBeforeCall {
		number := s.lastStarted.Add(1)
		if err := read(); err != nil {
			return err
		}
		s.lastCompleted = number
	}
	return nil
}

func (s *SharedRead) isRunning() bool { return len(s.lock) > 0 }
