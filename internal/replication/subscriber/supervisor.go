// Package subscriber runs the subscriptions of a cluster on its compute nodes: it copies their tables, and then applies the
// publisher's stream. journal/decisions/logical-replication.md has the reasons.
package subscriber

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
	"spate/internal/sql/subscription"
	"spate/internal/sql/types"
)

const checkInterval = 500 * time.Millisecond

// Config describes a compute node.
type Config struct {
	Node      uint64
	DB        kv.DB
	Engine    *sql.Engine
	Cluster   *cluster.Client
	Connector *subscription.Connector
	Logger    *slog.Logger
}

// supervisor starts the workers of a node.
type supervisor struct {
	Config
	workers map[types.OID]*worker
	tasks   sync.WaitGroup
	// workerCount counts the workers that run.
	workerCount atomic.Int64
	// hasStartedWorker is set for good, because a row that names this node keeps the others from starting its worker.
	hasStartedWorker bool
}

// Run returns when ctx ends. The owner of the subscriptions' rows starts each worker that no serving node has. So a move of those
// rows restarts no copy.
func Run(ctx context.Context, config Config) {
	s := &supervisor{Config: config, workers: map[types.OID]*worker{}}
	defer s.tasks.Wait()
	for ctxtime.Sleep(ctx, checkInterval) {
		maps.DeleteFunc(s.workers, func(_ types.OID, w *worker) bool { return w.hasEnded.Load() })
		if s.hasStartedWorker || s.isRowOwner() {
			if err := s.updateWorkers(ctx); err != nil {
				s.Logger.Debug("cannot check the subscriptions", "error", err)
			}
		}
	}
}

func (s *supervisor) isRowOwner() bool {
	return s.Cluster.Locate(keys.GetRoute(subscription.GetKey(0, 0))).Owner == s.Node
}

func (s *supervisor) isServing(node uint64) bool {
	found := s.Cluster.GetView().GetNode(node)
	return found != nil && found.State == cluster.NodeState_SERVING
}

func (s *supervisor) updateWorkers(ctx context.Context) error {
	txn, err := s.DB.Begin(ctx, kv.Options{})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	schema, err := s.Engine.LoadCatalog(txn)
	if err != nil {
		return err
	}
	for _, w := range s.workers {
		if !w.isCurrent(schema) || !s.isServing(s.Node) {
			w.stop()
		}
	}
	for _, defined := range catalog.List[*catalog.Subscription](schema) {
		if !defined.IsEnabled || s.workers[defined.OID] != nil || !s.isServing(s.Node) {
			continue
		}
		progress, err := subscription.ReadProgress(ctx, txn, defined.OID, kv.Snapshot)
		if err != nil {
			return err
		} else if progress.Node == s.Node || s.isRowOwner() && !s.isServing(progress.Node) {
			w := &worker{Config: s.Config, subscription: defined, workerCount: &s.workerCount, progress: progress}
			workerCtx, stop := context.WithCancel(ctx)
			w.stop, s.workers[defined.OID], s.hasStartedWorker = stop, w, true
			s.tasks.Go(func() { w.run(workerCtx) })
		}
	}
	return nil
}
