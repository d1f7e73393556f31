package cluster

import (
	"context"

	"spate/internal/base/ctxtime"
)

// RunControllerSearch asks the nodes for the successor of a silent controller, until ctx ends. So a client that cannot
// read storage still follows a takeover.
func (c *Client) RunControllerSearch(ctx context.Context) {
	for attempt := 0; ctxtime.Sleep(ctx, silenceTimeout); attempt++ {
		if c.GetControllerSilence() < silenceTimeout {
			continue
		}
		if nodes := c.GetView().ListSentinels(); len(nodes) > 0 {
			_ = c.watchControllerOf(ctx, nodes[attempt%len(nodes)]) // the next attempt asks another node
		}
	}
}

func (c *Client) watchControllerOf(ctx context.Context, node *Node) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	known, response := &State{}, &WatchResponse{}
	if err := c.pool.Call(ctx, node.GetPeer(), MethodGetController, nil, known); err != nil || known.Term <= c.GetView().Term {
		return err
	}
	if err := c.pool.Call(ctx, known.GetControllerPeer(), MethodWatch, &WatchRequest{Version: c.GetView().Version}, response); err != nil {
		return err
	}
	return c.applyWatchResponse(response)
}
