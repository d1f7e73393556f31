package controller

import (
	"context"
	"net"
	"sync/atomic"

	"spate/internal/base/ctxtime"
)

// gatedListener passes connections to the current term, and closes those that arrive at a standby. So no
// handler runs outside a term, and a caller never mistakes a standby for the active controller.
type gatedListener struct {
	inner net.Listener
	term  atomic.Pointer[termListener]
}

func (g *gatedListener) run(ctx context.Context) {
	for ctx.Err() == nil {
		stream, err := g.inner.Accept()
		if err != nil {
			ctxtime.Sleep(ctx, retryDelay) // for example, out of file descriptors
			continue
		}
		if term := g.term.Load(); term != nil {
			select {
			case term.streams <- stream:
				continue
			case <-term.ctx.Done():
			}
		}
		_ = stream.Close()
	}
}

// open returns a listener that receives the connections until ctx ends.
func (g *gatedListener) open(ctx context.Context) net.Listener {
	term := &termListener{ctx: ctx, address: g.inner.Addr(), streams: make(chan net.Conn)}
	g.term.Store(term)
	return term
}

type termListener struct {
	ctx     context.Context
	address net.Addr
	streams chan net.Conn
}

func (l *termListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *termListener) Close() error   { return nil }
func (l *termListener) Addr() net.Addr { return l.address }
