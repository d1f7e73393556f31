package rpc

import "sync"

// cork delays the writes of a pool's connections, so that a batch of messages leaves in one packet per peer.
type cork struct {
	mu    sync.Mutex
	depth int
	held  []*Conn
}

// deferWakeup reports whether the writer of conn will be woken by Uncork. c may be nil.
func (c *cork) deferWakeup(conn *Conn) bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.depth > 0 {
		c.held = append(c.held, conn)
	}
	return c.depth > 0
}

// Cork delays writes until the next Uncork. Each call needs its own Uncork.
func (p *Pool) Cork() {
	p.cork.mu.Lock()
	defer p.cork.mu.Unlock()
	p.cork.depth++
}

// Uncork starts the delayed writes, even if a later Cork is still in effect.
func (p *Pool) Uncork() {
	c := &p.cork
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.held {
		conn.wakeWriter()
	}
	clear(c.held)
	c.depth, c.held = c.depth-1, c.held[:0]
}
