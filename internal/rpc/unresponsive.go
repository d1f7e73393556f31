package rpc

import (
	"context"
	"errors"
	"time"

	"spate/internal/base/ctxtime"
)

const (
	replyCheckInterval = time.Second
	// maxStalledCount intervals leave a busy peer time to work off the requests before a ping.
	maxStalledCount = 11
)

// watchReplies returns when the connection has ended. It closes one on which a call, pending or abandoned, and a later ping
// have got no frame in reply. After a cut, such a connection would wait for TCP's backoff, which is as long as the cut.
func (c *Conn) watchReplies() {
	for ctxtime.Sleep(c.ctx, replyCheckInterval) {
		if !c.hasAbandonedCall.Load() && !c.hasPendingCalls() {
			continue
		}
		if count := c.stalledCount.Add(1); count >= maxStalledCount {
			c.Close()
		} else if count == 2 { // the first may directly follow a frame
			c.Go(methodPing, nil, nil, func(error) {})
		}
	}
}

// ListUnresponsive returns the peers that the pool has no connection to despite a dial, and those from which calls
// await replies while no frame has arrived within maxAge.
func (p *Pool) ListUnresponsive(maxAge time.Duration) (peers []Peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for peer, entry := range p.entries {
		select {
		case <-entry.ready:
			if entry.conn != nil && (!entry.conn.hasPendingCalls() || entry.conn.HasReceivedWithin(maxAge)) {
				continue
			}
		default:
		}
		peers = append(peers, peer)
	}
	return peers
}

func (c *Conn) hasPendingCalls() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pending.Len() > 0
}

// Ping returns nil once peer has responded.
func (p *Pool) Ping(ctx context.Context, peer Peer) error {
	err := p.Call(ctx, peer, methodPing, nil, nil)
	if _, isResponse := errors.AsType[RemoteError](err); isResponse {
		return nil
	}
	return err
}

// ResetUnresponsiveCount restarts the count of CloseIfUnresponsive, for a peer that has responded on another connection.
func (c *Conn) ResetUnresponsiveCount() { c.unresponsiveCount.Store(0) }
