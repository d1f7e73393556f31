package cluster

import (
	"context"
	"sync"

	"spate/internal/base/ctxtime"
)

// RunControllerSearch asks the nodes for a later state while the controller is unresponsive, until ctx ends. So a client that cannot
// read storage still follows a takeover, and any other follows it sooner.
func (c *Client) RunControllerSearch(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for attempt := 0; ctxtime.Sleep(ctx, refreshInterval); attempt++ {
		if c.GetControllerResponseGap() < controllerTimeout {
			continue
		}
		if nodes := c.GetView().ListSentinels(); len(nodes) > 0 {
			fetches.Go(func() { _ = c.fetchStateFrom(ctx, nodes[attempt%len(nodes)]) }) // the next attempt asks another node
		}
	}
}

// ObserveTerm starts a read of the state if term is later than that of the view.
func (c *Client) ObserveTerm(ctx context.Context, term uint64) {
	if term > c.GetView().Term && c.isFollowingTerm.CompareAndSwap(false, true) {
		go func() {
			defer c.isFollowingTerm.Store(false)
			_, _ = c.Refresh(ctx) // a later call repeats a failed read
		}()
	}
}

func (c *Client) fetchStateFrom(ctx context.Context, node *Node) error {
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	response := &WatchResponse{}
	if err := c.pool.Call(ctx, node.GetPeer(), MethodGetState, &WatchRequest{Version: c.GetView().Version}, response); err != nil {
		return err
	}
	return c.applyWatchResponse(response)
}

// ServeState is the handler of MethodGetState.
func (c *Client) ServeState(_ context.Context, request *WatchRequest) (*WatchResponse, error) {
	response := &WatchResponse{ControllerResponseGapNanos: int64(c.GetControllerResponseGap())}
	if view := c.GetView(); view.Version > request.Version {
		response.State = view.State
	}
	return response, nil
}
