package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/priority"
	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/engine/wal"
)

const (
	// callTimeout bounds one attempt of an idempotent request to a compute node.
	callTimeout = 15 * time.Second
	// handoffBatchSize and handoffConcurrency bound the ranges in one request, and the requests at once,
	// between one source and one owner.
	handoffBatchSize   = 128
	handoffConcurrency = 16
	// taskErrorLogInterval is how long a task must keep failing before each log message.
	taskErrorLogInterval = 2 * time.Second
)

type taskKind string

const (
	reshapeTask taskKind = "reshape"
	deliverTask taskKind = "deliver"
	sealTask    taskKind = "seal"
	recoverTask taskKind = "recover"
	regrantTask taskKind = "regrant"
	probeTask   taskKind = "probe"
	pingTask    taskKind = "ping"
)

// taskKey identifies a task by its first intent or its node, and for deliverTask also by the source.
type taskKey struct {
	kind       taskKind
	id, source uint64
}

type taskSet struct {
	mu       sync.Mutex
	running  map[taskKey]bool
	finished chan struct{}
}

// startTask repeats step until it succeeds or the term ends, unless a task with that key is running. Each
// attempt gets the newest view, and must check there that it is still needed.
func (l *leader) startTask(key taskKey, step func(*cluster.View, taskKey) error) {
	l.tasks.mu.Lock()
	defer l.tasks.mu.Unlock()
	if l.tasks.running[key] {
		return
	}
	l.tasks.running[key] = true
	l.background.Go(func() {
		for loggedAt := time.Now(); ; {
			changed, view := l.client.Changed(), l.client.GetView()
			if view.Term != l.term || l.ctx.Err() != nil {
				return
			}
			err := step(view, key)
			if err == nil {
				break
			}
			if time.Since(loggedAt) >= taskErrorLogInterval && l.ctx.Err() == nil {
				loggedAt = time.Now()
				l.Logger.Warn("task keeps failing", "task", key.kind, "id", key.id, "error", err)
			}
			l.waitForChange(l.ctx, changed)
		}
		l.tasks.mu.Lock()
		delete(l.tasks.running, key)
		l.tasks.mu.Unlock()
		wakeup.Send(l.tasks.finished)
	})
}

// waitForChange waits for changed, but at most retryDelay.
func (l *leader) waitForChange(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-changed:
	case <-time.After(retryDelay):
	case <-ctx.Done():
	}
}

// runReconciler keeps one task running for everything that the durable state leaves unfinished.
func (l *leader) runReconciler() {
	var lastIntentID uint64
	for {
		changed, view := l.client.Changed(), l.client.GetView()
		lastIntentID = l.startReshapes(view, lastIntentID)
		isRecovered := map[uint64]bool{0: true}
		for _, node := range view.Nodes {
			switch node.State {
			case cluster.NodeState_SERVING, cluster.NodeState_DRAINING:
				l.startTask(taskKey{kind: pingTask, id: node.Id}, l.pingNode)
			case cluster.NodeState_SEALING:
				l.startTask(taskKey{kind: sealTask, id: node.Id}, l.sealNode)
			case cluster.NodeState_SEALED:
				l.startTask(taskKey{kind: recoverTask, id: node.Id}, l.recoverNode)
			case cluster.NodeState_RECOVERED:
				isRecovered[node.Id] = true
			}
		}
		previous := &cluster.Range{Owner: view.NextNodeId}
		for _, current := range view.Ranges {
			switch {
			case current.Owner == previous.Owner && current.Source == previous.Source:
			case isRecovered[current.Owner]:
				l.startTask(taskKey{kind: regrantTask, id: current.Owner}, l.regrantOrphans)
			case current.IsPending() && canDeliver(view, current.Owner, current.Source):
				l.startTask(taskKey{deliverTask, current.Owner, current.Source}, l.deliverRanges)
			}
			previous = current
		}
		select {
		case <-changed:
		case <-l.tasks.finished:
		case <-l.ctx.Done():
			return
		}
	}
}

func canDeliver(view *cluster.View, owner, source uint64) bool {
	sourceNode := view.GetNode(source)
	return view.GetNode(owner).IsLive() && (source == 0 || sourceNode.IsLive() || sourceNode.GetState() == cluster.NodeState_RECOVERED)
}

// deliverRanges hands the contents of pending ranges from one source to one owner.
func (l *leader) deliverRanges(view *cluster.View, key taskKey) error {
	if !canDeliver(view, key.id, key.source) {
		return nil
	}
	var pending []*cluster.Range
	for _, current := range view.Ranges {
		if current.Owner == key.id && current.Source == key.source && current.IsPending() {
			pending = append(pending, current)
		}
	}
	var group errgroup.Group
	group.SetLimit(handoffConcurrency)
	for batch := range slices.Chunk(pending, handoffBatchSize) {
		group.Go(func() error {
			request, err := l.getHandoffs(view.GetNode(key.source), batch)
			if err != nil {
				return fmt.Errorf("get handoffs from node %d: %w", key.source, err)
			}
			if err := l.callNode(l.ctx, view.GetNode(key.id), cluster.MethodAcquire, request, nil); err != nil {
				return err
			}
			l.mustUpdate(func(d *draft.Draft) {
				for _, acquired := range batch {
					d.MarkAcquired(acquired)
				}
			})
			return nil
		})
	}
	return group.Wait()
}

func (l *leader) getHandoffs(source *cluster.Node, ranges []*cluster.Range) (*cluster.AcquireRequest, error) {
	request := &cluster.AcquireRequest{}
	switch {
	case ranges[0].IsInitial:
		request.Handoffs = []*cluster.Handoff{{Range: ranges[0]}}
	case source.IsLive():
		if err := l.callNode(l.ctx, source, cluster.MethodGetHandoffs, &cluster.GetHandoffsRequest{Ranges: ranges}, request); err != nil {
			return nil, err
		}
	default:
		final, err := l.recovery.LoadFinal(l.ctx, source.Id, source.Checkpoint)
		if err != nil {
			return nil, err
		}
		request.Handoffs, err = final.GetHandoffs(ranges)
		if err != nil {
			return nil, err
		}
	}
	// The reply to Acquire makes the source drop its copy of every range asked for.
	if !slices.EqualFunc(request.Handoffs, ranges, func(handoff *cluster.Handoff, expected *cluster.Range) bool {
		return handoff.GetRange().GetEpoch() == expected.Epoch
	}) {
		return nil, fmt.Errorf("its %d handoffs do not match the %d ranges requested", len(request.Handoffs), len(ranges))
	}
	return request, nil
}

// sealNode fences a SEALING node (I2).
func (l *leader) sealNode(view *cluster.View, key taskKey) error {
	node := view.GetNode(key.id)
	if node.GetState() != cluster.NodeState_SEALING {
		return nil
	}
	durableSlot := l.getDurableSlot(node)
	l.recovery.StartReplay(l.ctx, node, max(wal.CountArchivedSlots(durableSlot), node.Checkpoint.GetReplaySlot()))
	if err := l.checkAtomicity(); err != nil {
		return err
	}
	sealLog := wal.SealLegacy
	if node.HasRing {
		sealLog = wal.Seal
	}
	end, err := sealLog(priority.WithReserve(priority.WithClass(l.ctx, priority.Control), priority.DeletionReserve), l.sealStore, node.Id, durableSlot)
	if err != nil {
		return err
	}
	err = l.updateState(l.ctx, func(d *draft.Draft) error {
		if reported := l.getDurableSlot(node); reported > end {
			return fmt.Errorf("%w: the log ends at slot %d, but %d slots were reported during its seal", wal.ErrLostSlot, end, reported)
		}
		d.EditNode(node.Id, func(edited *cluster.Node) bool {
			isSealing := edited.State == cluster.NodeState_SEALING
			edited.State = cluster.NodeState_SEALED
			edited.EndSlot = end
			return isSealing
		})
		return nil
	})
	if err == nil {
		l.Logger.Info("node is sealed", "node", node.Id, "end_slot", end)
	}
	return err
}
