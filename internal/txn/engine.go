// Package txn implements serializable transactions over the partitions of a cluster (I9, I10). It assembles these packages, each of
// which imports only later ones:
//
//   - coordinator routes the operations of a transaction and commits it.
//   - interceptor holds the optimizations that save calls to other nodes.
//   - participant runs operations on the partitions that a node owns.
//   - procedure, clockround, catalog, waitgraph, locktable and escrow are components of those.
//   - host holds what they share on one node, and wire their messages.
package txn

import (
	"context"

	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/txn/clockround"
	"spate/internal/txn/coordinator"
	"spate/internal/txn/host"
	"spate/internal/txn/participant"
	"spate/internal/txn/procedure"
	"spate/internal/txn/wire"
)

// The types in the signatures of Engine.
type (
	Config           = host.Config
	ReshapeResult    = participant.ReshapeResult
	RetainedSnapshot = wire.RetainedSnapshot
)

// Engine is the transaction layer of one compute node. It implements kv.DB.
type Engine struct {
	*host.Host
	*coordinator.DB
	*participant.Engine
	*procedure.Service
	rounds *clockround.Service
}

var _ kv.DB = (*Engine)(nil)

// NewEngine returns an engine that owns nothing. ctx must end when the node stops or its log fails.
func NewEngine(ctx context.Context, config Config) *Engine {
	config.Files.ApplySwitches(config.Switches)
	h := host.NewHost(ctx, config)
	participants, rounds := participant.NewEngine(h), &clockround.Service{Host: h}
	return &Engine{
		Host: h, DB: coordinator.NewDB(h, participants, rounds), Engine: participants,
		Service: procedure.NewService(h, participants.FindAcquisition), rounds: rounds,
	}
}

// Register adds the handlers through which other nodes reach this one. Config.Pool must use them too.
func (e *Engine) Register(handlers *rpc.Handlers) {
	e.DB.Register(handlers)
	e.Engine.Register(handlers)
	e.Service.Register(handlers)
	e.rounds.Register(handlers)
}

// LoadCatalog is coordinator.DB.LoadCatalog that first loads the table locks, so that no statement runs without them.
func (e *Engine) LoadCatalog(ctx context.Context) error {
	if err := e.LoadEarlierExclusions(ctx); err != nil {
		return err
	}
	return e.DB.LoadCatalog(ctx)
}
