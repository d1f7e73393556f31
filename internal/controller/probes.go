package controller

import (
	"context"
	"errors"
	"net"
	"path"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/controller/liveness"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
)

const (
	pingInterval = time.Second
	// logSearchDelay lets the nodes find a new controller, which then need not search their logs.
	logSearchDelay = 3 * cluster.HeartbeatInterval
)

// pingNode tests the connection over which a node receives ranges, for as long as the node is live.
func (l *leader) pingNode(view *cluster.View, key taskKey) error {
	for node := view.GetNode(key.id); node.IsLive() && l.ctx.Err() == nil; node = l.client.GetView().GetNode(key.id) {
		_, err := l.pollNode(l.ctx, node)
		hasResponse := err == nil
		if !l.client.GetView().IsFenced(node.Id) {
			l.monitor.updateDetector(func(detector *liveness.Detector) { detector.ObservePing(time.Now(), node.Id, hasResponse) })
		}
		if hasResponse {
			ctxtime.Sleep(l.ctx, pingInterval)
		} else {
			ctxtime.Sleep(l.ctx, retryDelay)
		}
	}
	return nil
}

func hasSameHost(first, second string) bool {
	firstHost, _, err := net.SplitHostPort(first)
	secondHost, _, _ := net.SplitHostPort(second) // an invalid address has no host
	return err == nil && firstHost == secondHost
}

// probeListener finds out whether a node without a connection has exited.
func (l *leader) probeListener(view *cluster.View, key taskKey) error {
	node, dialedAt := view.GetNode(key.id), time.Now()
	if node.IsLive() && isRefused(l.ctx, l.pool, node.GetPeer()) {
		isLocal := hasSameHost(node.Address, l.Address)
		l.monitor.updateDetector(func(detector *liveness.Detector) { detector.ObserveRefusal(dialedAt, node.Id, isLocal) })
	}
	return nil
}

func (l *leader) probeLog(probe liveness.Probe) {
	if probe.NeedsEntries {
		l.background.Go(func() { l.probeEntries(probe.Node, l.monitor.getHealth(probe.Node).durableSlot) })
	}
	if probe.NeedsWrite {
		l.background.Go(l.probeWrite)
	}
	if probe.NeedsIsolationReport {
		l.background.Go(func() { l.probeIsolationReport(probe.Node) })
	}
	ctx, cancel := context.WithTimeout(l.ctx, liveness.ProbeTimeout)
	defer cancel()
	result := liveness.NoResponse
	for _, slot := range probe.Slots {
		err := wal.FindSlot(ctx, l.Store, probe.Node, slot)
		switch {
		case err == nil:
			result = liveness.SlotFound
		case errors.Is(err, objstore.ErrNotFound):
			result = liveness.SlotAbsent
		default:
			result = liveness.NoResponse
		}
	}
	l.monitor.updateDetector(func(detector *liveness.Detector) { detector.ObserveProbe(time.Now(), probe, result) })
}

func (l *leader) probeIsolationReport(node uint64) {
	ctx, cancel := context.WithTimeout(l.ctx, liveness.ProbeTimeout)
	defer cancel()
	sequence := l.client.ReadIsolationSequence(ctx, node)
	l.monitor.updateDetector(func(detector *liveness.Detector) { detector.ObserveIsolationReport(time.Now(), node, sequence) })
}

// probeEntries tells the failure detector whether storage serves enough of the entries of a stalled slot.
func (l *leader) probeEntries(node, slot uint64) {
	start, names := time.Now(), wal.ListEntryNames(node, slot)
	results := make(chan error, len(names))
	for _, name := range names {
		l.background.Go(func() { results <- l.probeEntry(name) })
	}
	responseCount := 0
	for index := 0; index < len(names) && responseCount < objstore.QuorumSize; index++ {
		if !objstore.IsTransient(<-results) {
			responseCount++
		}
	}
	l.monitor.updateDetector(func(detector *liveness.Detector) {
		detector.ObserveEntryLatency(time.Now(), node, time.Since(start))
		if responseCount < objstore.QuorumSize {
			detector.ObserveEntryOutage(time.Now(), node)
		}
	})
}

// probeEntry also writes beside the entry, since a store limits the reads and the writes of a prefix separately.
func (l *leader) probeEntry(name string) error {
	ctx, cancel := context.WithTimeout(l.ctx, liveness.ProbeTimeout)
	defer cancel()
	if _, err := l.Store.Head(ctx, name); objstore.IsTransient(err) {
		return err
	}
	writeCtx, cancelWrite := context.WithTimeout(l.ctx, liveness.ProbeTimeout)
	defer cancelWrite()
	return l.writeProbeObject(writeCtx, path.Dir(path.Dir(name))+"/")
}

// startLogSearches finds the ends of the logs of the sentinels that do not report to this new controller.
func (l *leader) startLogSearches(view *cluster.View) {
	for _, node := range view.ListSentinels() {
		l.monitor.updateDetector(func(detector *liveness.Detector) { detector.ExpectLogEnd(time.Now(), node.Id) })
		l.background.Go(func() {
			for ctxtime.Sleep(l.ctx, logSearchDelay) && !l.monitor.getHealth(node.Id).hasReported && !l.client.GetView().IsFenced(node.Id) {
				if end, err := l.findLogEnd(node); err == nil {
					l.monitor.updateDetector(func(detector *liveness.Detector) { detector.ObserveLogEnd(time.Now(), node.Id, end) })
					return
				}
			}
		})
	}
}

// findLogEnd returns an absent slot that follows a stored one or the node's checkpoint. Its stride doubles until a slot is
// absent, and then halves.
func (l *leader) findLogEnd(node *cluster.Node) (end uint64, err error) {
	const initialStride = 64
	end = node.Checkpoint.GetReplaySlot()
	for stride, isBounded := uint64(initialStride), false; stride > 0; {
		switch err := wal.FindSlot(l.ctx, l.Store, node.Id, end+stride-1); {
		case err == nil:
			end += stride
		case errors.Is(err, objstore.ErrNotFound):
			isBounded = true
		default:
			return 0, err
		}
		if isBounded {
			stride /= 2
		} else {
			stride *= 2
		}
	}
	return end, nil
}
