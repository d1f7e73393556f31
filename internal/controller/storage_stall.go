package controller

import (
	"context"
	"fmt"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/controller/liveness"
	"spate/internal/objstore"
)

// A new term costs storage requests and restarts every recovery. So a controller whose storage requests stall keeps its term,
// unless those of a standby succeed. See journal/decisions/correlated-failover.md.

const (
	// storageTimeout is the stall from which the term may pass to a standby.
	storageTimeout = 4 * time.Second
	// The standby's own requests must have succeeded for storageProofDuration. If they stalled too, it waits for
	// sharedOutageDelay, in which those of the active controller leave their backoff.
	storageProofDuration = 2500 * time.Millisecond
	sharedOutageDelay    = 10 * time.Second
)

// getStorageStall returns how long the running update of the cluster state, or the due read of it, has taken.
func (l *leader) getStorageStall() time.Duration {
	stall := time.Since(*l.confirmedAt.Load()) - termCheckInterval
	if start := l.commitStartedAt.Load(); start != nil {
		stall = max(stall, time.Since(*start))
	}
	return stall
}

// waitForStallInIsolation returns once the controller has lost both storage and most nodes. It cannot observe a successor then.
func (l *leader) waitForStallInIsolation() error {
	for isIsolated := false; !isIsolated || l.getStorageStall() < storageTimeout; {
		if !ctxtime.Sleep(l.ctx, termCheckInterval) {
			return nil
		}
		l.monitor.updateDetector(func(detector *liveness.Detector) { isIsolated = detector.IsIsolated() })
	}
	return fmt.Errorf("most nodes are unresponsive, and storage has not responded for %v", storageTimeout)
}

// waitForStorageFailureAtActive returns a term whose controller cannot use storage, while this standby can.
func (s *standby) waitForStorageFailureAtActive(ctx context.Context) (term uint64) {
	for provenAt := time.Now(); ctxtime.Sleep(ctx, termCheckInterval/2); {
		previousTerm := term
		term = s.client.GetView().Term
		switch {
		case term != previousTerm || s.getActiveStall() < storageTimeout-storageProofDuration:
			provenAt = time.Now().Add(storageProofDuration)
		case !s.canUseStorage(ctx):
			provenAt = time.Now().Add(sharedOutageDelay)
		case time.Now().After(provenAt) && s.getActiveStall() >= storageTimeout:
			return term
		}
	}
	return term
}

// getActiveStall returns the last storage stall that the active controller reported, or 0 if it has been unresponsive since.
func (s *standby) getActiveStall() time.Duration {
	if s.client.GetControllerResponseGap() >= challengeDelay {
		return 0
	}
	return time.Duration(s.activeStallNanos.Load())
}

func (s *standby) canUseStorage(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, liveness.ProbeTimeout)
	defer cancel()
	_, err := s.client.Refresh(ctx)
	if err == nil {
		_, err = s.Store.Put(ctx, objstore.ProbePrefix+"standby", []byte{0}, objstore.Condition{DiscardsReplaced: true})
	}
	return err == nil && ctx.Err() == nil
}
