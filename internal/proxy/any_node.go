package proxy

import (
	"context"

	"spate/internal/base/ctxtime"
	"spate/internal/protocol"
	"spate/internal/rpc"
)

// waitForAnyLink returns the link to a node that responds, or nil if ctx ends first.
func (r *router) waitForAnyLink(ctx context.Context) *link {
	for ctx.Err() == nil {
		if l := r.chooseLink(&protocol.Request{}); l != nil {
			return l
		}
		ctxtime.Sleep(ctx, redialDelay)
	}
	return nil
}

// callAnyNode repeats an idempotent call until a node responds to it or ctx ends. It starts with preferred, which may be nil.
func (r *router) callAnyNode(ctx context.Context, preferred *link, method rpc.Method, request, response rpc.Message) error {
	for l := preferred; ; l = nil {
		if !l.isUsable() {
			l = r.waitForAnyLink(ctx)
			if l == nil {
				return context.Cause(ctx)
			}
		}
		if l.callMethod(ctx, method, request, response) == nil {
			return nil
		}
		ctxtime.Sleep(ctx, redialDelay)
	}
}
