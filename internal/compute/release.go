package compute

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/txn"
)

const (
	// urgencyDuration is how long a node counts as overloaded after an alarm.
	urgencyDuration = 500 * time.Millisecond
	// The moves to one target form batches of batchLength, of which maxWarmingBatchCount warm up at once.
	batchLength          = 32
	maxWarmingBatchCount = 3
	// Up to maxColdMoveCount moves of an overloaded source do not wait for their targets.
	maxColdMoveCount = 16
	// A batch waits for its target for warmingTimeout or urgentWarmingTimeout, and a series maxWarmingTimeoutCount times as long.
	warmingTimeout         = 2 * time.Second
	urgentWarmingTimeout   = time.Second
	maxWarmingTimeoutCount = 6
	// releaseGatherDelay lets the batches of all targets share a scan of the transactions, a slot and a message to each proxy.
	releaseGatherDelay = 20 * time.Millisecond
	// handoffTimeout bounds the source's own delivery of handoffs; the controller completes the rest.
	handoffTimeout = 500 * time.Millisecond
	// resultBatchDelay is how long the result of an intent waits for those of the others in its request, so that they
	// share an update of the cluster state.
	resultBatchDelay = 20 * time.Millisecond
)

// reshape is an intent that the node has received.
type reshape struct {
	intent *cluster.Intent
	// result is valid once done is closed.
	result *cluster.ReshapeResult
	done   chan struct{}
	// isClaimed is set by the one batch that passes the intent to the engine.
	isClaimed atomic.Bool
}

// getResult returns nil until the intent has ended.
func (r *reshape) getResult() *cluster.ReshapeResult {
	select {
	case <-r.done:
		return r.result
	default:
		return nil
	}
}

func (n *Node) handleAnnounce(_ context.Context, request *cluster.ReshapeRequest) (*cluster.Empty, error) {
	announcedAt := time.Now()
	n.overloadedAt.Store(&announcedAt)
	shares, err := n.prepareHandoffs([]*cluster.Intent{request.Intent}, true)
	if err != nil {
		return nil, err
	}
	warmed := n.warmTargets(shares, true)
	if err := n.Engine.Announce(request.Intent); err != nil {
		return nil, err
	}
	n.sessions.PauseRanges(request.Intent.Inputs)
	closingDelay := time.Since(announcedAt)
	go func() {
		<-warmed
		n.logger.Info("warmed the targets of an announced intent", "intent", request.Intent.Id, "targets", len(shares),
			"closed", closingDelay, "warmed", time.Since(announcedAt))
	}()
	return &cluster.Empty{}, nil
}

func (n *Node) handleReshape(ctx context.Context, request *cluster.ReshapeBatch) (*cluster.ReshapeResults, error) {
	for _, intent := range request.Intents {
		if intent.Source != n.ID {
			return nil, fmt.Errorf("intent for node %d reached node %d", intent.Source, n.ID)
		}
	}
	all, added := n.transfers.addReshapes(request.Intents, n.cluster.GetView())
	if len(added) > 0 {
		n.reportSurge(len(added))
		go n.runReshapes(added, request.IsUrgent || n.isOverloaded())
	}
	return waitForResults(ctx, all)
}

func (n *Node) isOverloaded() bool { return time.Since(*n.overloadedAt.Load()) < urgencyDuration }

// addReshapes returns the reshape of each intent, and those among them that are new (I8).
func (t *transfers) addReshapes(intents []*cluster.Intent, view *cluster.View) (all, added []*reshape) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if view.Version > t.prunedVersion {
		t.prunedVersion = view.Version
		maps.DeleteFunc(t.reshapes, func(_ uint64, old *reshape) bool {
			result := old.getResult()
			return result != nil && !result.IsDeclined && view.FindRange(old.intent.Outputs[0].Start).Epoch >= old.intent.Outputs[0].Epoch
		})
	}
	for _, intent := range intents {
		current := t.reshapes[intent.Id]
		if current == nil {
			current = &reshape{intent: intent, result: &cluster.ReshapeResult{IntentId: intent.Id}, done: make(chan struct{})}
			t.reshapes[intent.Id] = current
			added = append(added, current)
		}
		all = append(all, current)
	}
	return all, added
}

// waitForResults returns once all reshapes have ended, or within resultBatchDelay after the first has.
func waitForResults(ctx context.Context, reshapes []*reshape) (*cluster.ReshapeResults, error) {
	response := &cluster.ReshapeResults{}
	for len(response.Results) == 0 && len(reshapes) > 0 && ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, resultBatchDelay)
		for _, current := range reshapes {
			select {
			case <-current.done:
			case <-round.Done():
			}
			if result := current.getResult(); result != nil {
				response.Results = append(response.Results, result)
			}
		}
		cancel()
	}
	return response, context.Cause(ctx)
}

// runReshapes carries out new intents. Splits, merges and a few urgent moves form one batch. The other moves form a series of
// batches per target, each released as soon as the target has loaded it: a target that gets hundreds of cold ranges at once
// saturates its link to storage. See journal/decisions/batched-release.md.
func (n *Node) runReshapes(reshapes []*reshape, isUrgent bool) {
	var others []*reshape
	movesByTarget := map[uint64][]*reshape{}
	for _, current := range reshapes {
		outputs := current.intent.Outputs
		if len(outputs) == 1 && outputs[0].Owner != n.ID && (!isUrgent || len(reshapes) > maxColdMoveCount) {
			n.transfers.coldMoveCount.Add(1)
			n.transfers.waitingMoves.Store(outputs[0].Id, current)
			movesByTarget[outputs[0].Owner] = append(movesByTarget[outputs[0].Owner], current)
		} else {
			others = append(others, current)
		}
	}
	timeout, othersTimeout := warmingTimeout, warmingTimeout
	if isUrgent {
		timeout = urgentWarmingTimeout
		othersTimeout = 0
	}
	for _, moves := range movesByTarget {
		go n.runSeries(moves, isUrgent, timeout)
	}
	if len(others) > 0 {
		n.startBatch(others, isUrgent, othersTimeout)
	}
}

// runSeries starts the moves to one target in order. Several batches are in flight, so that the target's link never idles.
func (n *Node) runSeries(moves []*reshape, isUrgent bool, timeout time.Duration) {
	deadline := time.Now().Add(maxWarmingTimeoutCount * timeout)
	var batches errgroup.Group
	batches.SetLimit(maxWarmingBatchCount)
	for batch := range slices.Chunk(moves, batchLength) {
		batches.Go(func() error {
			logger := n.warmBatch(batch, isUrgent, min(timeout, time.Until(deadline)))
			n.queueRelease(batch, isUrgent, logger)
			return nil
		})
	}
}

// queueRelease releases moves together with all others that become warm within releaseGatherDelay.
func (n *Node) queueRelease(moves []*reshape, isUrgent bool, logger *slog.Logger) {
	t := &n.transfers
	t.mu.Lock()
	defer t.mu.Unlock()
	isFirst := len(t.warmMoves) == 0
	t.warmMoves = append(t.warmMoves, moves...)
	release := func() { n.releaseBatch(t.takeWarmMoves(), isUrgent, logger) }
	coldCount := t.coldMoveCount.Add(-int64(len(moves)))
	if coldCount == 0 {
		go release()
	} else if isFirst {
		time.AfterFunc(releaseGatherDelay, release)
	}
}

func (t *transfers) takeWarmMoves() []*reshape {
	t.mu.Lock()
	defer t.mu.Unlock()
	moves := t.warmMoves
	t.warmMoves = nil
	return moves
}

func (n *Node) startBatch(reshapes []*reshape, isUrgent bool, timeout time.Duration) {
	logger := n.warmBatch(reshapes, isUrgent, timeout)
	go n.releaseBatch(reshapes, isUrgent, logger)
}

// warmBatch waits up to timeout for the targets of reshapes to warm their caches. It returns the logger for their release.
func (n *Node) warmBatch(reshapes []*reshape, isUrgent bool, timeout time.Duration) *slog.Logger {
	intents := make([]*cluster.Intent, len(reshapes))
	for index, current := range reshapes {
		intents[index] = current.intent
	}
	startedAt := time.Now()
	shares, err := n.prepareHandoffs(intents, isUrgent)
	if err != nil { // The unflushed rows could exceed what a target's log can store.
		for _, current := range n.transfers.claimReshapes(reshapes) {
			n.declineReshape(current, err)
			close(current.done)
		}
	}
	select {
	case <-n.warmTargets(shares, isUrgent):
	case <-time.After(timeout):
	}
	return n.logger.With("is_urgent", isUrgent, "warming", time.Since(startedAt))
}

// expediteMove releases a range that has become hot, if its move waits for the target. Until then it cannot be split.
func (n *Node) expediteMove(rangeID uint64) {
	if waiting, isWaiting := n.transfers.waitingMoves.Load(rangeID); isWaiting {
		go n.startBatch([]*reshape{waiting.(*reshape)}, true, 0)
	}
}

// claimReshapes returns those of reshapes that no other batch has claimed.
func (t *transfers) claimReshapes(reshapes []*reshape) (claimed []*reshape) {
	for _, current := range reshapes {
		wasClaimed := current.isClaimed.Swap(true)
		if wasClaimed {
			continue
		}
		claimed = append(claimed, current)
		for _, output := range current.intent.Outputs {
			t.waitingMoves.Delete(output.Id)
		}
	}
	return claimed
}

func (n *Node) declineReshape(current *reshape, reason error) {
	n.logger.Info("declined an intent", "intent", current.intent.Id, "reason", reason)
	current.result.IsDeclined = true
	current.result.DeclineReason = reason.Error()
}

// releaseBatch releases those of reshapes that no other batch has claimed.
func (n *Node) releaseBatch(reshapes []*reshape, isUrgent bool, logger *slog.Logger) {
	var intents []*cluster.Intent
	byID := make(map[uint64]*reshape, len(reshapes))
	for _, current := range n.transfers.claimReshapes(reshapes) {
		intents = append(intents, current.intent)
		byID[current.intent.Id] = current
	}
	if len(intents) == 0 {
		return
	}
	closedAt := time.Now()
	queue := resultQueue{log: n.Engine.Log, source: n.Engine.Reshape(intents, func() bool { return isUrgent || n.isOverloaded() })}
	var firstDurableDelay time.Duration
	for remainingCount := len(intents); remainingCount > 0; {
		durable, err := queue.takeDurable(n.ctx)
		if err != nil {
			return // the node has stopped, and its log decides
		}
		remainingCount -= len(durable)
		firstDurableDelay = cmp.Or(firstDurableDelay, time.Since(closedAt))
		n.deliverHandoffs(durable, byID)
	}
	lastDurableDelay, outputCount := time.Since(closedAt), 0
	for _, intent := range intents {
		<-byID[intent.Id].done
		outputCount += len(intent.Outputs)
	}
	logger.Info("ended intents", "first_intent", intents[0].Id, "count", len(intents), "outputs", outputCount,
		"first_drained", queue.firstReceivedAt.Sub(closedAt), "first_durable", firstDurableDelay, "last_durable", lastDurableDelay,
		"acquired", time.Since(closedAt))
}

// resultQueue groups the results of Engine.Reshape by the slots that make them durable.
type resultQueue struct {
	log      *wal.Log
	source   <-chan txn.ReshapeResult
	received []txn.ReshapeResult
	// firstReceivedAt is when the transactions of the first intent had drained.
	firstReceivedAt time.Time
}

// takeDurable waits for a result that is durable or declined, and returns it with those that follow it and are too.
func (q *resultQueue) takeDurable(ctx context.Context) ([]txn.ReshapeResult, error) {
	if len(q.received) == 0 {
		select {
		case result := <-q.source:
			q.received = append(q.received, result)
			q.firstReceivedAt = cmp.Or(q.firstReceivedAt, time.Now())
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	if err := q.log.Wait(ctx, wal.Barrier{Stamp: q.received[0].Stamp}); err != nil {
		return nil, err
	}
	for len(q.source) > 0 {
		q.received = append(q.received, <-q.source)
	}
	count := 1
	for count < len(q.received) && q.log.IsSatisfied(wal.Barrier{Stamp: q.received[count].Stamp}) {
		count++
	}
	durable := q.received[:count]
	q.received = q.received[count:]
	return durable, nil
}

// deliverHandoffs sends the handoffs of durable results, in one request per target. Each reshape ends in the
// background, once its targets have responded or handoffTimeout has passed.
func (n *Node) deliverHandoffs(results []txn.ReshapeResult, reshapes map[uint64]*reshape) {
	requests := map[uint64]*cluster.AcquireRequest{}
	byOutput := map[uint64]*reshape{}
	pendingCounts := map[*reshape]int{}
	var applied []*cluster.Intent
	for _, result := range results {
		current := reshapes[result.Intent.Id]
		if result.Err == nil {
			applied = append(applied, result.Intent)
		} else {
			n.declineReshape(current, result.Err)
		}
		for _, handoff := range result.Handoffs {
			owner := handoff.Range.Owner
			if requests[owner] == nil {
				requests[owner] = &cluster.AcquireRequest{}
			}
			requests[owner].Handoffs = append(requests[owner].Handoffs, handoff)
			byOutput[handoff.Range.Id] = current
			pendingCounts[current]++
		}
	}
	n.publishOutputs(applied)
	for _, result := range results {
		if len(result.Handoffs) == 0 {
			close(reshapes[result.Intent.Id].done)
		}
	}
	var mu sync.Mutex // guards pendingCounts and the results of the reshapes
	for owner, request := range requests {
		go func() {
			ctx, cancel := context.WithTimeout(n.ctx, handoffTimeout)
			defer cancel()
			err := n.callNode(ctx, owner, cluster.MethodAcquire, request)
			mu.Lock()
			defer mu.Unlock()
			for _, handoff := range request.Handoffs {
				current := byOutput[handoff.Range.Id]
				if err == nil {
					current.result.Acquired = append(current.result.Acquired, handoff.Range.Id)
				}
				pendingCounts[current]--
				if pendingCounts[current] == 0 {
					close(current.done)
				}
			}
		}()
	}
}

// publishOutputs makes the node and its proxies route by the outputs of durable intents, before the cluster state shows them.
func (n *Node) publishOutputs(intents []*cluster.Intent) {
	var inputs, outputs []*cluster.Range
	for _, intent := range intents {
		inputs = append(inputs, intent.Inputs...)
		outputs = append(outputs, intent.Outputs...)
	}
	n.cluster.UpdateRouteCache(outputs...)
	n.sessions.PublishRanges(inputs, outputs)
}
