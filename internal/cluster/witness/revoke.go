package witness

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	revokeTimeout    = time.Second
	revokeRetryDelay = 100 * time.Millisecond
)

// Revoker revokes a set for a controller that is not a member.
type Revoker struct {
	Host  Host
	Store objstore.Store
	// ListHosts returns other processes that have registered a Host.
	ListHosts func() []rpc.Peer
	// HasExited reports whether the supervisor on a node's machine has seen its process end.
	HasExited func(context.Context, *cluster.Node) bool
}

// Evidence describes how a set was revoked.
type Evidence struct {
	// CoversAllNodes is false if the revocation covers only the nodes below the view's NextNodeId.
	CoversAllNodes bool
	// IsIndirect means that a machine reported the exit of a process, rather than the process itself. A running clone
	// of that machine would make the report false, so the caller also waits for LeaseDuration.
	IsIndirect bool
}

// Revoke returns once one member of view.Witnesses has revoked it or exited, or else every node of view that is
// not recovered has. A timeout or a refused connection is no evidence. An error means that ctx has ended.
func (r Revoker) Revoke(ctx context.Context, view *cluster.View) (Evidence, error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run := revocationRun{Revoker: r, pool: rpc.NewPool(ctx, r.Host.Network, nil), setID: view.Witnesses.Id}
	results := make(chan Evidence, len(view.Witnesses.Members)+1)
	for _, member := range view.Witnesses.Members {
		tasks.Go(func() {
			isIndirect, err := run.waitForProcess(ctx, &Process{Id: member.Id, Address: member.Address, HostName: member.HostName}, nil)
			if err == nil {
				results <- Evidence{CoversAllNodes: true, IsIndirect: isIndirect}
			}
		})
	}
	tasks.Go(func() {
		isIndirect := run.waitForNodes(ctx, view)
		if ctx.Err() == nil {
			results <- Evidence{IsIndirect: isIndirect}
		}
	})
	select {
	case evidence := <-results:
		return evidence, nil
	case <-ctx.Done():
		return Evidence{}, context.Cause(ctx)
	}
}

// revocationRun is one call of Revoke.
type revocationRun struct {
	Revoker
	pool  *rpc.Pool
	setID uint64
}

// waitForNodes is waitForProcess for every node of view that is not recovered.
func (r revocationRun) waitForNodes(ctx context.Context, view *cluster.View) (isIndirect bool) {
	var nodes sync.WaitGroup
	var hasIndirect atomic.Bool
	for _, node := range view.Nodes {
		if node.State == cluster.NodeState_RECOVERED {
			continue
		}
		nodes.Go(func() {
			isIndirect, _ := r.waitForProcess(ctx, &Process{Id: node.Id, Address: node.Address, HostName: node.HostName}, node) // the caller checks ctx
			hasIndirect.CompareAndSwap(false, isIndirect)
		})
	}
	nodes.Wait()
	return hasIndirect.Load()
}

// waitForProcess returns once process has revoked the set or exited, or ctx has ended. node is nil for a witness.
func (r revocationRun) waitForProcess(ctx context.Context, process *Process, node *cluster.Node) (isIndirect bool, err error) {
	for {
		if r.callPeer(ctx, process.getPeer(), methodRevoke, &Revocation{SetId: r.setID}) || node == nil && hasExitRecord(ctx, r.Store, process.Id) {
			return false, nil
		}
		if r.isExitConfirmedByHost(ctx, process) || node != nil && r.isExitConfirmedBySupervisor(ctx, node) {
			return true, nil
		}
		if !ctxtime.Sleep(ctx, revokeRetryDelay) {
			return false, context.Cause(ctx)
		}
	}
}

func (r revocationRun) isExitConfirmedByHost(ctx context.Context, process *Process) bool {
	return r.Host.confirmExit(ctx, process) == nil || slices.ContainsFunc(r.ListHosts(), func(peer rpc.Peer) bool {
		return peer.Node != process.Id && getAddressHost(peer.Address) == getAddressHost(process.Address) &&
			r.callPeer(ctx, peer, methodConfirmExit, process)
	})
}

func (r revocationRun) isExitConfirmedBySupervisor(ctx context.Context, node *cluster.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
	defer cancel()
	return r.HasExited(ctx, node)
}

// callPeer reports whether peer responded without an error within revokeTimeout.
func (r revocationRun) callPeer(ctx context.Context, peer rpc.Peer, method rpc.Method, request rpc.Message) bool {
	ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
	defer cancel()
	return r.pool.Call(ctx, peer, method, request, nil) == nil
}
