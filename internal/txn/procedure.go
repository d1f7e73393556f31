package txn

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// RegisterProcedure implements kv.DB.
func (e *Engine) RegisterProcedure(index keys.IndexID, procedure kv.Procedure) {
	e.procedures.Store(index, procedure)
}

// CallOwner implements kv.DB.
func (e *Engine) CallOwner(ctx context.Context, key []byte, arguments []int64) ([]int64, error) {
	return e.callProcedure(ctx, e.Cluster.Locate(keys.GetRoute(key)).Owner, &ProcedureCall{Index: uint32(keys.GetIndex(key)), Values: arguments})
}

// CallAllNodes implements kv.DB.
func (e *Engine) CallAllNodes(ctx context.Context, index keys.IndexID, arguments []int64) error {
	return e.callLiveNodes(ctx, func(node uint64) error {
		_, err := e.callProcedure(ctx, node, &ProcedureCall{Index: uint32(index), Values: arguments})
		return err
	})
}

// callLiveNodes runs call for every live node at once, until all calls of one round succeed.
func (e *Engine) callLiveNodes(ctx context.Context, call func(node uint64) error) error {
	return e.runWithLiveNodes(ctx, func(nodes []uint64) error {
		var calls errgroup.Group
		for _, node := range nodes {
			calls.Go(func() error { return call(node) })
		}
		if err := calls.Wait(); err != nil {
			return fmt.Errorf("%w: %s", errUnavailable, err.Error())
		}
		return nil
	})
}

func (e *Engine) callProcedure(ctx context.Context, node uint64, call *ProcedureCall) ([]int64, error) {
	if node == e.Node {
		reply, err := e.runProcedure(ctx, call)
		return reply.GetValues(), err
	}
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	conn, err := e.connectToNode(ctx, node)
	if err != nil {
		return nil, err
	}
	reply := &ProcedureCall{}
	err = conn.Call(ctx, methodCallProcedure, call, reply)
	return reply.Values, err
}

func (e *Engine) runProcedure(ctx context.Context, call *ProcedureCall) (*ProcedureCall, error) {
	procedure, isRegistered := e.procedures.Load(keys.IndexID(call.Index))
	if !isRegistered {
		return nil, fmt.Errorf("index=%d has no procedure", call.Index)
	}
	results, err := procedure.(kv.Procedure)(ctx, call.Values)
	return &ProcedureCall{Values: results}, err
}
