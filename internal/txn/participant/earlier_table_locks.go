package participant

import (
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// The holder of an exclusion publishes it until a current cluster state has no further node. So if it misses this node, it was on every
// older node before this one registered. This node copies the list of any one of those before it runs SQL, and a conflicting use then
// waits at the holder's coordinator. See journal/decisions/lock-table.md.

// exclusionQueryInterval is the time after which the next node is asked too.
const exclusionQueryInterval = 50 * time.Millisecond

var errExclusionsNotLoaded = errors.New("the node has not loaded the earlier table locks yet")

// LoadEarlierExclusions must succeed before the first transaction that uses a table.
func (e *Engine) LoadEarlierExclusions(ctx context.Context) error {
	if e.earlierExclusions.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, wire.UnavailableTimeout, wire.ErrUnavailable)
	defer cancel()
	if e.Cluster.GetView().GetNode(e.Node) == nil {
		if _, err := e.Cluster.Refresh(ctx); err != nil {
			return err
		}
	}
	replies := make(chan []*wire.TableExclusion, 1)
	for queryCount := 0; ; queryCount++ {
		olderNodes := e.listOlderNodes()
		if len(olderNodes) == 0 { // a holder cannot outlast one of its nodes
			e.earlierExclusions.Store(new([]*wire.TableExclusion))
			return nil
		}
		go e.queryExclusions(ctx, olderNodes[queryCount%len(olderNodes)], replies)
		select {
		case exclusions := <-replies:
			e.earlierExclusions.Store(&exclusions)
			return nil
		case <-time.After(exclusionQueryInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (e *Engine) listOlderNodes() (nodes []uint64) {
	for _, node := range e.Cluster.GetView().Nodes {
		if node.IsLive() && node.Id < e.Node {
			nodes = append(nodes, node.Id)
		}
	}
	return nodes
}

// queryExclusions sends nothing to replies if node fails or replies is full.
func (e *Engine) queryExclusions(ctx context.Context, node uint64, replies chan<- []*wire.TableExclusion) {
	reply := &wire.TableExclusions{}
	conn, err := e.ConnectToNode(ctx, node)
	if err == nil && conn.Call(ctx, wire.MethodListExclusions, &wire.TableExclusions{}, reply) == nil {
		select {
		case replies <- reply.Exclusions:
		default:
		}
	}
}

func (e *Engine) handleExclusionQuery(call rpc.Request, _ *wire.TableExclusions) {
	earlier := e.earlierExclusions.Load()
	if earlier == nil {
		call.Fail(errExclusionsNotLoaded)
		return
	}
	reply, view := &wire.TableExclusions{}, e.Cluster.GetView()
	for _, exclusion := range *earlier {
		if !view.IsFenced(exclusion.Coordinator) {
			reply.Exclusions = append(reply.Exclusions, exclusion)
		}
	}
	e.runLocked(func() {
		for _, exclusion := range e.listTableExclusions() {
			id := exclusion.holder.id
			reply.Exclusions = append(reply.Exclusions, &wire.TableExclusion{
				Coordinator: id.Coordinator, Start: id.Start, Table: uint32(exclusion.table), LowestUse: uint32(exclusion.use),
			})
		}
	})
	call.Reply(reply)
}

// FindEarlierExclusion returns a result of LoadEarlierExclusions that conflicts with use, or nil.
func (e *Engine) FindEarlierExclusion(table kv.ObjectID, use kv.TableUse) *wire.TableExclusion {
	if earlier := e.earlierExclusions.Load(); earlier != nil {
		for _, exclusion := range *earlier {
			if kv.ObjectID(exclusion.Table) == table && use >= kv.TableUse(exclusion.LowestUse) {
				return exclusion
			}
		}
	}
	return nil
}

// RemoveEarlierExclusion follows the end of a result of FindEarlierExclusion.
func (e *Engine) RemoveEarlierExclusion(ended *wire.TableExclusion) {
	e.runLocked(func() {
		e.earlierExclusions.Store(new(slices.DeleteFunc(slices.Clone(*e.earlierExclusions.Load()), func(other *wire.TableExclusion) bool { return other == ended })))
	})
}

// listEarlierExcluders is listTableLockBlockers for a wait with WaitStart.
func (e *Engine) listEarlierExcluders(wait *wire.CatalogChange) (holders []*participant) {
	for _, exclusion := range e.listTableExclusions() {
		if exclusion.holder.local != nil && exclusion.holder.id.Start == wait.WaitStart &&
			exclusion.table == kv.ObjectID(wait.Entry) && exclusion.use <= kv.TableUse(wait.TableUse) {
			holders = append(holders, exclusion.holder)
		}
	}
	return holders
}
