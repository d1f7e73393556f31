package subscriber

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
)

const (
	minRetryDelay = 10 * time.Millisecond
	// After an error, a worker starts again with a delay that doubles between these bounds.
	minRestartDelay = 500 * time.Millisecond
	maxRestartDelay = 8 * time.Second
	maxErrorBytes   = 2000
	// A worker holds batchCount batches at once: one open, one queued, one being applied, and the rows of that.
	batchCount    = 4
	minBatchBytes = 128 << 10
	maxBatchBytes = 16 << 20
	// minMessageLimit admits an old and a new row of table.MaxRowSize, each with twice that size as text.
	minMessageLimit = 4*table.MaxRowSize + 1<<20
)

var errSuperseded = errors.New("the subscription has changed, or has another worker")

// worker runs one revision of a subscription, until another worker takes it over.
type worker struct {
	Config
	subscription *catalog.Subscription
	// workerCount counts the workers of the node, which share its memory.
	workerCount *atomic.Int64
	// progress is the row as the worker last saw it.
	progress subscription.Progress
	// failedPosition is that of the last transaction in a batch that has failed.
	failedPosition uint64
	stop           context.CancelFunc
	hasEnded       atomic.Bool
}

func (w *worker) isCurrent(schema *catalog.Catalog) bool {
	current, _ := schema.GetObject(w.subscription.OID).(*catalog.Subscription)
	return current != nil && current.Revision == w.subscription.Revision
}

// getMemoryBytes returns the worker's share. All workers of a node together have the memory of one statement.
func (w *worker) getMemoryBytes() int {
	return int(w.Engine.GetMemoryLimit() / max(w.workerCount.Load(), 1))
}

func (w *worker) getBatchBytes() int {
	return min(max(w.getMemoryBytes()/batchCount, minBatchBytes), maxBatchBytes)
}

// connect limits the length of the publisher's messages, which are allocated whole.
func (w *worker) connect(ctx context.Context, isReplication bool) (*subscription.Publisher, error) {
	publisher, err := w.Connector.Connect(ctx, w.subscription, isReplication)
	if err == nil {
		publisher.Frontend().SetMaxBodyLen(max(minMessageLimit, w.getMemoryBytes()/maxCopyConnectionCount))
	}
	return publisher, err
}

func (w *worker) run(ctx context.Context) {
	defer w.hasEnded.Store(true)
	w.workerCount.Add(1)
	defer w.workerCount.Add(-1)
	defer w.stop()
	lastError := w.progress.LastError
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		if err := w.startGeneration(ctx, lastError); errors.Is(err, errSuperseded) || !ctxtime.Sleep(ctx, delay-minRestartDelay) {
			return
		} else if err != nil {
			continue
		}
		err := w.copyAndApply(ctx)
		if errors.Is(err, errSuperseded) || ctx.Err() != nil {
			return
		} else if w.progress.LastError == "" {
			delay = minRestartDelay
		}
		report := sqlerr.Convert(err)
		lastError = strings.TrimSpace(report.Code + ": " + report.Message + " " + report.Detail)
		lastError = strings.ToValidUTF8(lastError[:min(len(lastError), maxErrorBytes)], "")
		w.Logger.Warn("restarting a subscription", "name", w.subscription.Name, "sqlstate", report.Code) // The message can quote a row.
	}
}

// startGeneration makes every transaction of an earlier worker or attempt fail, unless it has committed.
func (w *worker) startGeneration(ctx context.Context, lastError string) error {
	var next subscription.Progress
	err := w.retryTransaction(ctx, func(host table.Host) (err error) {
		if next, err = subscription.ReadProgress(ctx, host.GetTransaction(), w.subscription.OID, kv.Exclusive); err != nil {
			return err
		} else if next.Generation != w.progress.Generation && next.Node != w.Node {
			return errSuperseded
		}
		next.Node, next.Generation, next.LastError = w.Node, next.Generation+1, lastError
		return subscription.WriteProgress(ctx, host.GetTransaction(), w.subscription.OID, next)
	})
	if err == nil {
		w.progress = next
	}
	return err
}

func (w *worker) copyAndApply(ctx context.Context) error {
	if err := w.Connector.CheckCluster(ctx, w.subscription); err != nil {
		return err
	} else if err := w.copyTables(ctx); err != nil {
		return err
	}
	return w.applyStream(ctx)
}

// runTransaction commits what run writes, unless the subscription has changed.
func (w *worker) runTransaction(ctx context.Context, options *kv.Options, run func(table.Host) error) error {
	txn, err := w.DB.Begin(ctx, *options)
	if err != nil {
		return err
	}
	defer txn.Rollback()
	options.Priority = txn.GetPriority()
	txn.UseCatalog([]kv.ObjectID{w.subscription.GetObjectID()})
	err = w.Engine.RunWithHost(ctx, txn, w.subscription.Database, func(host table.Host) error {
		if schema, err := host.LoadCatalog(); err != nil {
			return err
		} else if !w.isCurrent(schema) {
			return errSuperseded
		}
		return run(host)
	})
	if err != nil {
		return err
	}
	return txn.Commit(ctx, kv.RequestRecord{})
}

// retryTransaction repeats runTransaction while that fails with *kv.RetryError.
func (w *worker) retryTransaction(ctx context.Context, run func(table.Host) error) error {
	options := &kv.Options{}
	for delay := minRetryDelay; ; delay = min(2*delay, minRestartDelay) {
		err := w.runTransaction(ctx, options, run)
		if _, isRetryable := errors.AsType[*kv.RetryError](err); !isRetryable || !ctxtime.Sleep(ctx, delay) {
			return err
		}
	}
}

// runFenced is retryTransaction with checkAuthority.
func (w *worker) runFenced(ctx context.Context, run func(table.Host) error) error {
	return w.retryTransaction(ctx, func(host table.Host) error {
		if err := w.checkAuthority(host); err != nil {
			return err
		}
		return run(host)
	})
}

// readTables returns the tables of the subscription, and the catalog that has them.
func (w *worker) readTables(ctx context.Context) (tables []subscription.TableState, schema *catalog.Catalog, err error) {
	err = w.runFenced(ctx, func(host table.Host) (err error) {
		if schema, err = host.LoadCatalog(); err == nil {
			tables, err = subscription.ListTables(ctx, host.GetTransaction(), w.subscription.OID)
			tables = subscription.RemoveDroppedTables(schema, tables)
		}
		return err
	})
	return tables, schema, err
}
