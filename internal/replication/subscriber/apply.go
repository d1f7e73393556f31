package subscriber

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/collect"
	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/protocol/pgoutput"
	"spate/internal/sql/catalog"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// minCommitInterval lets a batch grow, so that a busy row is written less often.
const minCommitInterval = 50 * time.Millisecond

// applier commits the batches of a receiver, each with its position.
type applier struct {
	*worker
	receiver *receiver
	// starts has subscription.TableState.Start for each table of the subscription.
	starts map[types.OID]uint64
	// tablesWithoutInserts is the result of subscription.Publisher.ListTablesWithoutInserts.
	tablesWithoutInserts []string
	// transactionPosition is that of the last Begin.
	transactionPosition uint64
}

func (w *worker) applyStream(ctx context.Context) error {
	tables, _, err := w.readTables(ctx)
	if err != nil {
		return err
	}
	publisher, err := w.connect(ctx, true)
	if err != nil {
		return err
	}
	defer publisher.Disconnect()
	tablesWithoutInserts, err := publisher.ListTablesWithoutInserts(ctx)
	if err != nil {
		return err
	}
	slotPosition, err := w.startStream(ctx, publisher, tables)
	if err != nil {
		return err
	}
	r := &receiver{conn: publisher.Conn(), getBatchBytes: w.getBatchBytes, slotPosition: slotPosition, filled: make(chan struct{}, 1), emptied: make(chan struct{}, 1)}
	r.confirmed.Store(w.progress.Position)
	a := &applier{worker: w, receiver: r, starts: map[types.OID]uint64{}, tablesWithoutInserts: tablesWithoutInserts}
	for _, state := range tables {
		a.starts[state.Table] = state.Start
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = r.conn.Close() })
	group.Go(func() error {
		return r.readMessages(ctx, publisher.Frontend(), func() { group.Go(func() error { return r.sendStatus(ctx) }) })
	})
	group.Go(func() error { return a.commitBatches(ctx) })
	return group.Wait()
}

func (a *applier) commitBatches(ctx context.Context) error {
	for startedAt, committedAt := time.Now(), (time.Time{}); ; {
		ctxtime.Sleep(ctx, minCommitInterval-time.Since(committedAt))
		next, err := a.receiver.takeBatch(ctx)
		if err != nil {
			return err
		} else if len(next.messages) == 0 && next.microseconds == 0 {
			continue
		}
		isRepeated := next.position <= a.progress.Position && time.Since(startedAt) < maxRestartDelay
		if a.progress.LastError != "" && next.position != 0 && (isRepeated || len(next.messages) == 0 && next.position <= a.failedPosition) {
			continue // Keepalives can precede the transaction that has failed. They would clear the error and the lag.
		}
		committedAt = time.Now()
		progress := a.progress
		apply := func(host table.Host) (err error) {
			if err = a.checkAuthority(host); err == nil {
				err = a.applyBatch(host, next)
			}
			for err == nil && next.position == 0 {
				if next, err = a.receiver.takeBatch(ctx); err == nil {
					err = a.applyBatch(host, next)
				}
			}
			if err != nil {
				return err
			}
			progress.Position, progress.Microseconds, progress.LastError = max(progress.Position, next.position), max(progress.Microseconds, next.microseconds), ""
			return subscription.WriteProgress(ctx, host.GetTransaction(), a.subscription.OID, progress)
		}
		if next.position != 0 {
			err = a.retryTransaction(ctx, apply)
		} else { // The publisher must send a transaction of several batches again.
			err = a.runTransaction(ctx, &kv.Options{}, apply)
		}
		if err != nil {
			a.failedPosition = a.transactionPosition
			return err
		}
		a.progress = progress
		a.receiver.confirmed.Store(progress.Position)
	}
}

// tableMessages is a run of changes of one table with one description.
type tableMessages struct {
	table    types.OID
	messages []pgoutput.Message
}

// applyBatch applies each table's messages in their order. The tables are independent, since no foreign key is checked.
func (a *applier) applyBatch(host table.Host, current batch) error {
	// A scan creates a savepoint, which would keep the writes of a large transaction from going to files.
	defer host.GetTransaction().ReleaseSavepoints(host.GetTransaction().GetSavepoint())
	runs, err := a.groupMessages(host, current.messages)
	for index := 0; err == nil && index < len(runs); index++ {
		if messages := runs[index].messages; messages[0].Kind == pgoutput.Truncate {
			err = a.writeTable(host, runs[index].table, catalog.Truncate, nil, (*target).deleteAllRows)
		} else {
			names := collect.Map(messages[0].Relation.Columns, func(column pgoutput.Column) string { return column.Name })
			err = a.writeTable(host, runs[index].table, listRequiredPrivileges(messages), names, func(t *target) error {
				t.mayLackRows = a.mayLackRows(runs[index].table, messages[0].Relation)
				return t.applyMessages(messages, a.getBatchBytes())
			})
		}
	}
	return err
}

// mayLackRows reports whether the publisher can have rows that the subscription has never received, by a copy or an insert.
func (a *applier) mayLackRows(local types.OID, published *pgoutput.Relation) bool {
	return a.starts[local] == 0 || slices.Contains(a.tablesWithoutInserts, subscription.QuoteName(published.Schema, published.Name))
}

// groupMessages omits the changes that a table's copy includes, and those of a table that joined the publications after the last refresh.
func (a *applier) groupMessages(host table.Host, messages []pgoutput.Message) (runs []*tableMessages, err error) {
	schema, err := host.LoadCatalog()
	targets, lastRuns := map[*pgoutput.Relation]types.OID{}, map[types.OID]*tableMessages{}
	addMessage := func(relation *pgoutput.Relation, message *pgoutput.Message) error {
		if targets[relation] == 0 {
			local, err := subscription.FindTarget(schema, relation.Schema, relation.Name)
			if err != nil {
				return err
			}
			targets[relation] = local.OID
		}
		oid := targets[relation]
		if start, isSubscribed := a.starts[oid]; !isSubscribed || a.transactionPosition < start {
			return nil
		}
		if last := lastRuns[oid]; last == nil || last.messages[0].Relation != message.Relation {
			lastRuns[oid] = &tableMessages{table: oid}
			runs = append(runs, lastRuns[oid])
		}
		lastRuns[oid].messages = append(lastRuns[oid].messages, *message)
		return nil
	}
	for index := 0; err == nil && index < len(messages); index++ {
		switch message := &messages[index]; message.Kind {
		case pgoutput.Begin:
			a.transactionPosition = message.Position
		case pgoutput.Truncate:
			for _, relation := range message.Truncated {
				if err == nil {
					err = addMessage(relation, message)
				}
			}
		default:
			err = addMessage(message.Relation, message)
		}
	}
	return runs, err
}
