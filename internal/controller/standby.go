package controller

import (
	"context"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/controller/allocator"
	"spate/internal/controller/autoscaler"
	"spate/internal/controller/liveness"
)

const (
	// A standby takes over when the active controller has refused connections for refusedTakeoverTimeout.
	refusedTakeoverTimeout = 150 * time.Millisecond
	// challengeDelay is the response gap of the active controller after which a standby writes a challenge.
	challengeDelay = cluster.WatchInterval + 100*time.Millisecond
	// A controller has minResponseTimeout to delete the challenge of a standby whose heartbeats have just stopped, and
	// initialResponseTimeout for that of an unknown one.
	minResponseTimeout     = 400 * time.Millisecond
	initialResponseTimeout = minResponseTimeout + termCheckInterval
	// These bound the timeout of a standby that was deposed, or whose challenge was deleted.
	minContestedTimeout = 2 * time.Second
	maxContestedTimeout = 8 * time.Second
	// sentinelPingTimeout bounds a standby's test of its own paths to the nodes.
	sentinelPingTimeout = 250 * time.Millisecond
)

// standby decides when this controller replaces the active one.
type standby struct {
	*process
	// activeStallNanos is the last StandbyResponse.StorageStallNanos.
	activeStallNanos atomic.Int64

	mu sync.Mutex
	// responseTimeout applies until a controller responds after timeoutSetAt.
	responseTimeout time.Duration
	timeoutSetAt    time.Time
}

func newStandby(p *process) *standby {
	return &standby{process: p, responseTimeout: initialResponseTimeout, timeoutSetAt: time.Now()}
}

func (s *standby) getResponseTimeout() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.timeoutSetAt) > s.client.GetControllerResponseGap() {
		return minResponseTimeout
	}
	return s.responseTimeout
}

// setResponseTimeout records that another controller may work although it does not respond to this one.
func (s *standby) setResponseTimeout(timeout time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.responseTimeout = min(max(timeout, minContestedTimeout), maxContestedTimeout)
	s.timeoutSetAt = time.Now()
}

// waitForTakeover returns the term whose controller has failed. The result is arbitrary if ctx has ended.
func (s *standby) waitForTakeover(ctx context.Context) (term uint64) {
	if view := s.client.GetView(); s.isVacant(view) {
		return view.Term
	}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { s.client.Run(ctx) })
	waits := []func(context.Context) uint64{s.waitForRefusal, s.waitForResponseTimeout, s.waitForResponseTimeoutAtNodes, s.waitForIsolation, s.waitForStorageFailureAtActive}
	terms := make(chan uint64, len(waits))
	for _, wait := range waits {
		background.Go(func() { terms <- wait(ctx) })
	}
	return <-terms
}

func (s *standby) isVacant(view *cluster.View) bool {
	return view.ControllerAddress == "" || view.ControllerAddress == s.Address
}

// waitForRefusal returns a term whose controller has exited or stepped down.
func (s *standby) waitForRefusal(ctx context.Context) (term uint64) {
	acceptedAt, lastTick := time.Now(), time.Now()
	for {
		now, view := time.Now(), s.client.GetView()
		if view.Term != term || now.Sub(lastTick) > liveness.PauseThreshold ||
			s.getResponseTimeout() >= minContestedTimeout || !isRefused(ctx, s.pool, view.GetControllerPeer()) {
			acceptedAt = now
		}
		term, lastTick = view.Term, now
		if s.isVacant(view) || now.Sub(acceptedAt) >= refusedTakeoverTimeout || !ctxtime.Sleep(ctx, tickInterval) {
			return term
		}
	}
}

// waitForResponseTimeout returns a term whose controller responds to neither this standby nor its challenge.
func (s *standby) waitForResponseTimeout(ctx context.Context) (term uint64) {
	watchedSince := time.Now()
	for ctxtime.Sleep(ctx, tickInterval) {
		if current := s.client.GetView().Term; current != term {
			term, watchedSince = current, time.Now()
		}
		if min(s.client.GetControllerResponseGap(), time.Since(watchedSince)) < challengeDelay {
			continue
		}
		start, timeout := time.Now(), s.getResponseTimeout()
		if s.challengeController(ctx, timeout) {
			s.setResponseTimeout(minContestedTimeout)
		} else if s.client.GetControllerResponseGap() >= time.Since(start) && s.client.GetView().Term == term {
			break
		}
	}
	return term
}

// challengeController reports whether the active controller deletes a challenge within timeout. Standbys share one challenge.
func (s *standby) challengeController(ctx context.Context, timeout time.Duration) (isDeleted bool) {
	challenge, err := cluster.OpenChallenge(ctx, s.Store, "")
	deadline := time.Now().Add(timeout)
	if err != nil {
		ctxtime.Sleep(ctx, timeout)
		return false
	}
	// The next challenge follows the deletion, so that a death just after it does not take two timeouts to notice.
	for isLast := false; !isDeleted && !isLast && ctxtime.Sleep(ctx, min(time.Until(deadline), minResponseTimeout)); {
		isLast = !time.Now().Before(deadline)
		isDeleted, _ = challenge.IsDeleted(ctx) // A takeover is safe after an error too.
	}
	return isDeleted
}

// waitForResponseTimeoutAtNodes returns a term whose controller responds to neither this standby nor most nodes. Such a controller would not
// delete a challenge, so a standby that has long been cut off from it need not wait for its longer timeout.
func (s *standby) waitForResponseTimeoutAtNodes(ctx context.Context) (term uint64) {
	watchedSince := time.Now()
	for ctxtime.Sleep(ctx, cluster.HeartbeatInterval) {
		view := s.client.GetView()
		if view.Term != term {
			term, watchedSince = view.Term, time.Now()
		}
		// The nodes get as long to find the controller of a new term as it gets to delete a challenge.
		timeout := s.getResponseTimeout()
		if timeout < minContestedTimeout || min(s.client.GetControllerResponseGap(), time.Since(watchedSince)) < timeout {
			continue
		}
		hasLostController := func(ctx context.Context, node *cluster.Node) bool {
			response := &cluster.WatchResponse{}
			err := s.pool.Call(ctx, node.GetPeer(), cluster.MethodGetState, &cluster.WatchRequest{Version: math.MaxUint64}, response)
			return err == nil && time.Duration(response.ControllerResponseGapNanos) >= challengeDelay+minResponseTimeout
		}
		liveNodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(node *cluster.Node) bool { return !node.IsLive() })
		if holdsForMostNodes(ctx, view.ListSentinels(), hasLostController) && holdsForMostNodes(ctx, liveNodes, hasLostController) &&
			s.client.GetView().Term == term {
			break
		}
	}
	return term
}

// waitForIsolation sends heartbeats, and returns a term whose controller is isolated, while this standby reaches most nodes.
func (s *standby) waitForIsolation(ctx context.Context) (term uint64) {
	for {
		term = s.client.GetView().Term
		heartbeat := &StandbyHeartbeat{Address: s.Address, Zone: s.Zone, Pid: int64(os.Getpid()), Usage: cluster.NewUsage(s.Store), Witness: s.witness.GetIdentity()}
		response := &StandbyResponse{}
		if err := s.client.CallController(ctx, methodStandbyHeartbeat, heartbeat, response); err == nil { // it fails only when ctx ends
			s.demandHistory.Store(new(autoscaler.DecodeHistory(time.Now(), response.DemandHistory)))
			s.rangeLoads.Store(&allocator.RangeLoads{IDs: response.RangeIds, Loads: response.RangeLoads})
			s.activeStallNanos.Store(response.StorageStallNanos)
			s.usage.restoreSnapshot(response.Usage)
		}
		if response.IsIsolated && s.reachesMostNodes(ctx) || !ctxtime.Sleep(ctx, cluster.ProxyHeartbeatInterval) {
			return term
		}
	}
}

func (s *standby) reachesMostNodes(ctx context.Context) bool {
	return holdsForMostNodes(ctx, s.client.GetView().ListSentinels(), func(ctx context.Context, node *cluster.Node) bool {
		return s.pool.Ping(ctx, node.GetPeer()) == nil
	})
}

// holdsForMostNodes runs test for all nodes in parallel, within sentinelPingTimeout.
func holdsForMostNodes(ctx context.Context, nodes []*cluster.Node, test func(context.Context, *cluster.Node) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, sentinelPingTimeout)
	defer cancel()
	var tests sync.WaitGroup
	var passedCount atomic.Int64
	for _, node := range nodes {
		tests.Go(func() {
			if test(ctx, node) {
				passedCount.Add(1)
			}
		})
	}
	tests.Wait()
	return 2*int(passedCount.Load()) > len(nodes)
}

// runChallengeResponses looks for a challenge every termCheckInterval, and more often while a standby's heartbeat is late.
func (l *leader) runChallengeResponses() {
	for checkedAt := time.Now(); ctxtime.Sleep(l.ctx, retryDelay); {
		if time.Since(checkedAt) < termCheckInterval && !l.monitor.hasLateStandby() {
			continue
		}
		checkedAt = time.Now()
		if _, err := l.Store.Head(l.ctx, cluster.ChallengeName); err == nil && l.waitForMajority(checkedAt.Add(-cluster.HeartbeatInterval)) {
			_ = l.Store.Delete(l.ctx, []string{cluster.ChallengeName}) // after a failure, the standby takes over
		}
	}
}

// waitForMajority reports whether most of the cluster sends heartbeats within minResponseTimeout after since.
func (l *leader) waitForMajority(since time.Time) (hasMajority bool) {
	for {
		l.monitor.updateDetector(func(detector *liveness.Detector) {
			hasMajority = detector.HasMajoritySince(since) && !detector.HasLostProxies()
		})
		if hasMajority || time.Since(since) >= minResponseTimeout || !ctxtime.Sleep(l.ctx, tickInterval) {
			return hasMajority
		}
	}
}
