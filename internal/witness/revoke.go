package witness

import (
	"context"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/ctxtime"
	"spate/internal/rpc"
)

const (
	revokeTimeout    = time.Second
	revokeRetryDelay = 100 * time.Millisecond
)

// Revoker revokes a set for a controller that is not a member.
type Revoker struct {
	Network rpc.Network
	// HasExited reports whether something other than its address shows that a node's process has ended.
	HasExited func(context.Context, *cluster.Node) bool
}

// Revoke returns once one member of view.Witnesses has revoked it or exited, or else every node of view that is
// not recovered has. In the second case, the revocation covers only the nodes below view.NextNodeId. Silence
// counts for nothing, since a paused process is silent too. An error means that ctx has ended.
func (r Revoker) Revoke(ctx context.Context, view *cluster.View) (coversAllNodes bool, err error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pool, revocation := rpc.NewPool(ctx, r.Network, nil), &Revocation{SetId: view.Witnesses.Id}
	inform := func(peer rpc.Peer, node *cluster.Node) bool {
		for !r.tryInform(ctx, pool, peer, node, revocation) {
			if !ctxtime.Sleep(ctx, revokeRetryDelay) {
				return false
			}
		}
		return true
	}
	results := make(chan bool, len(view.Witnesses.Members)+1)
	for _, member := range view.Witnesses.Members {
		tasks.Go(func() {
			if inform(getPeer(member), nil) {
				results <- true
			}
		})
	}
	tasks.Go(func() {
		var nodes sync.WaitGroup
		for _, node := range view.Nodes {
			if node.State != cluster.NodeState_RECOVERED {
				nodes.Go(func() { inform(node.GetPeer(), node) })
			}
		}
		if nodes.Wait(); ctx.Err() == nil {
			results <- false
		}
	})
	select {
	case coversAllNodes = <-results:
		return coversAllNodes, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// tryInform reports whether peer has revoked the set or exited. node is nil for a witness.
func (r Revoker) tryInform(ctx context.Context, pool *rpc.Pool, peer rpc.Peer, node *cluster.Node, revocation *Revocation) bool {
	attempt := func(step func(context.Context) bool) bool {
		ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
		defer cancel()
		return step(ctx)
	}
	return attempt(func(ctx context.Context) bool {
		return pool.Call(ctx, peer, methodRevoke, revocation, nil) == nil || rpc.HasExited(ctx, r.Network, peer)
	}) || node != nil && attempt(func(ctx context.Context) bool { return r.HasExited(ctx, node) })
}
