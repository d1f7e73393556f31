package cluster

import (
	"context"

	"spate/internal/base/ctxtime"
)

// RunControllerSearch asks the nodes for a later state while the controller is silent, until ctx ends. So a client that cannot
// read storage still follows a takeover.
func (c *Client) RunControllerSearch(ctx context.Context) {
	for attempt := 0; ctxtime.Sleep(ctx, silenceTimeout); attempt++ {
		if c.GetControllerSilence() < silenceTimeout {
			continue
		}
		if nodes := c.GetView().ListSentinels(); len(nodes) > 0 {
			_ = c.fetchStateFrom(ctx, nodes[attempt%len(nodes)]) // the next attempt asks another node
		}
	}
}

func (c *Client) fetchStateFrom(ctx context.Context, node *Node) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	response := &WatchResponse{}
	if err := c.pool.Call(ctx, node.GetPeer(), MethodGetState, &WatchRequest{Version: c.GetView().Version}, response); err != nil {
		return err
	}
	return c.applyWatchResponse(response)
}

// ServeState is the handler of MethodGetState.
func (c *Client) ServeState(_ context.Context, request *WatchRequest) (*WatchResponse, error) {
	response := &WatchResponse{ControllerSilenceNanos: int64(c.GetControllerSilence())}
	if view := c.GetView(); view.Version > request.Version {
		response.State = view.State
	}
	return response, nil
}
