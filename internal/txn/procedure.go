package txn

import (
	"context"
	"fmt"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// RegisterProcedure implements kv.DB.
func (e *Engine) RegisterProcedure(index keys.IndexID, procedure kv.Procedure) {
	e.procedures.Store(index, procedure)
}

// CallOwner implements kv.DB.
func (e *Engine) CallOwner(ctx context.Context, key []byte, arguments []int64) ([]int64, error) {
	call := &ProcedureCall{Index: uint32(keys.GetIndex(key)), Values: arguments}
	owner := e.Cluster.Locate(keys.GetRoute(key)).Owner
	if owner == e.Node {
		reply, err := e.runProcedure(ctx, call)
		return reply.GetValues(), err
	}
	ctx, cancel := context.WithTimeout(ctx, unavailableTimeout)
	defer cancel()
	conn, err := e.connectToNode(ctx, owner)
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
