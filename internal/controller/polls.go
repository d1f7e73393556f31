package controller

import (
	"context"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/controller/liveness"
)

// nodePolls are a standby's polls of all live nodes.
type nodePolls struct {
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu       sync.Mutex
	observer liveness.Observer
}

func (p *process) startPolls(ctx context.Context) *nodePolls {
	polls := &nodePolls{}
	ctx, polls.cancel = context.WithCancel(ctx)
	var nextNodeID uint64
	polls.tasks.Go(func() {
		runPeriodically(ctx, cluster.HeartbeatInterval, func() {
			view := p.client.GetView()
			for _, node := range view.Nodes {
				if node.Id >= nextNodeID {
					polls.tasks.Go(func() { polls.runNodePolls(ctx, p, node) })
				}
			}
			nextNodeID = view.NextNodeId
			polls.mu.Lock()
			defer polls.mu.Unlock()
			polls.observer.Check(time.Now(), view)
		})
	})
	return polls
}

func (n *nodePolls) runNodePolls(ctx context.Context, p *process, node *cluster.Node) {
	for ; ctx.Err() == nil && !p.client.GetView().IsFenced(node.Id); ctxtime.Sleep(ctx, liveness.PollInterval) {
		if durableSlot, err := p.pollNode(ctx, node); err == nil {
			n.mu.Lock()
			n.observer.ObserveResponse(time.Now(), node.Id, durableSlot)
			n.mu.Unlock()
		}
	}
}

// stop ends the polls and returns their results. It is idempotent.
func (n *nodePolls) stop() *liveness.Observer {
	n.cancel()
	n.tasks.Wait()
	return &n.observer
}

// pollNode also tells node of the current term, so that it need not search for a new controller.
func (p *process) pollNode(ctx context.Context, node *cluster.Node) (durableSlot uint64, err error) {
	response := &cluster.PollResponse{}
	err = p.pool.Call(ctx, node.GetPeer(), cluster.MethodPoll, &cluster.PollRequest{Term: p.client.GetView().Term}, response)
	return response.DurableSlot, err
}
