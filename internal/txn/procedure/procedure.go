// Package procedure runs a kv.Procedure on the owner of a key, or on all nodes.
package procedure

import (
	"context"
	fmt "fmt"
	sync "sync"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

// Service implements the procedures and the tenures of kv.DB.
type Service struct {
	*host.Host
	findAcquisition func(key []byte) (acquiredAt hlc.Timestamp, isOwned bool)
	// procedures maps keys.IndexID to kv.Procedure.
	procedures sync.Map
	tenures    tenureState
}

// NewService takes a function that returns when this node acquired the partition of key.
func NewService(h *host.Host, findAcquisition func(key []byte) (acquiredAt hlc.Timestamp, isOwned bool)) *Service {
	s := &Service{Host: h, findAcquisition: findAcquisition}
	s.tenures.session.Store(&verifierSession{})
	return s
}

// Register adds the handlers for the calls of other nodes.
func (s *Service) Register(handlers *rpc.Handlers) {
	rpc.Handle(handlers, wire.MethodCallProcedure, s.runProcedure)
	rpc.Handle(handlers, wire.MethodCallInTenure, s.runTenureCall)
	rpc.HandleInline(handlers, wire.MethodUpdateVerifier, s.tenures.verified.handleUpdate)
	rpc.Handle(handlers, wire.MethodAnnounceTenure, s.handleTenureAnnouncement)
}

// RegisterProcedure implements kv.DB.
func (s *Service) RegisterProcedure(index keys.IndexID, procedure kv.Procedure) {
	s.procedures.Store(index, procedure)
}

// CallOwner implements kv.DB.
func (s *Service) CallOwner(ctx context.Context, key []byte, arguments []int64) ([]int64, error) {
	return s.callProcedure(ctx, s.Cluster.Locate(keys.GetRoute(key)).Owner, &wire.ProcedureCall{Index: uint32(keys.GetIndex(key)), Values: arguments})
}

// CallAllNodes implements kv.DB.
func (s *Service) CallAllNodes(ctx context.Context, index keys.IndexID, arguments []int64) error {
	return s.callLiveNodes(ctx, func(node uint64) error {
		_, err := s.callProcedure(ctx, node, &wire.ProcedureCall{Index: uint32(index), Values: arguments})
		return err
	})
}

// callLiveNodes runs call for every live node at once, until all calls of one round succeed.
func (s *Service) callLiveNodes(ctx context.Context, call func(node uint64) error) error {
	return s.RunWithLiveNodes(ctx, func(nodes []uint64) error {
		var calls errgroup.Group
		for _, node := range nodes {
			calls.Go(func() error { return call(node) })
		}
		if err := calls.Wait(); err != nil {
			return fmt.Errorf("%w: %s", wire.ErrUnavailable, err.Error())
		}
		return nil
	})
}

func (s *Service) callProcedure(ctx context.Context, node uint64, call *wire.ProcedureCall) ([]int64, error) {
	if node == s.Node {
		reply, err := s.runProcedure(ctx, call)
		return reply.GetValues(), err
	}
	ctx, cancel := context.WithTimeout(ctx, wire.UnavailableTimeout)
	defer cancel()
	conn, err := s.ConnectToNode(ctx, node)
	if err != nil {
		return nil, err
	}
	reply := &wire.ProcedureCall{}
	err = conn.Call(ctx, wire.MethodCallProcedure, call, reply)
	return reply.Values, err
}

func (s *Service) runProcedure(ctx context.Context, call *wire.ProcedureCall) (*wire.ProcedureCall, error) {
	procedure, isRegistered := s.procedures.Load(keys.IndexID(call.Index))
	if !isRegistered {
		return nil, fmt.Errorf("index=%d has no procedure", call.Index)
	}
	results, err := procedure.(kv.Procedure)(ctx, call.Values)
	return &wire.ProcedureCall{Values: results}, err
}
