package subscriber

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/base/collect"
	"spate/internal/base/ctxtime"
	"spate/internal/base/wakeup"
	"spate/internal/protocol/pgoutput"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const (
	// Each message counts with messageOverheadBytes, and each of its values with valueOverheadBytes.
	messageOverheadBytes = 256
	statusInterval       = 500 * time.Millisecond
	// publisherTimeout ends an unresponsive connection, like PostgreSQL's wal_receiver_timeout.
	publisherTimeout = time.Minute
)

// batch is a part of the stream.
type batch struct {
	// messages has the changes and each Begin.
	messages []pgoutput.Message
	// position is 0 if the batch ends within a transaction. Otherwise it follows the batch, and the publisher was there at microseconds.
	position     uint64
	microseconds int64
	byteCount    int
}

// receiver reads the stream while the worker commits the previous batch.
type receiver struct {
	conn net.Conn
	// A batch ends at getBatchBytes, within a transaction if that is the only one.
	getBatchBytes func() int
	// slotPosition is the slot's confirmed position when the stream started.
	slotPosition uint64
	// confirmed is the stored position, which the publisher is sent.
	confirmed atomic.Uint64
	// filled and emptied wake the worker and the reader.
	filled, emptied chan struct{}

	mu     sync.Mutex
	queued batch
}

// startStream returns the confirmed position of the slot. It fails if that has passed a change that one of tables lacks.
func (w *worker) startStream(ctx context.Context, publisher *subscription.Publisher, tables []subscription.TableState) (uint64, error) {
	if err := w.registerSender(ctx, publisher); err != nil {
		return 0, err
	}
	rows, err := publisher.Query(ctx, "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = "+types.QuoteLiteral(w.subscription.SlotName))
	if err != nil {
		return 0, err
	}
	confirmed, _ := pgcatalog.ParseLSN(string(slices.Concat(slices.Concat(rows...)...))) // START_REPLICATION reports a missing slot.
	for _, state := range tables {
		if position := pgcatalog.LSN(max(w.progress.Position, state.Start)); position != 0 && confirmed > position {
			return 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `the publisher's slot "%s" is at %s, but only the changes before %s are applied`,
				w.subscription.SlotName, confirmed, position).WithDetail("Another consumer has used it, or it was created again. Create the subscription again.")
		}
	}
	names := strings.Join(collect.Map(w.subscription.Publications, func(name string) string { return subscription.QuoteName(name) }), ",")
	publisher.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s')",
		subscription.QuoteName(w.subscription.SlotName), pgcatalog.LSN(w.progress.Position), strings.ReplaceAll(names, "'", "''"))})
	return uint64(confirmed), subscription.ConvertError(publisher.Frontend().Flush())
}

// registerSender stores the identity of the session of publisher, once that of an earlier worker or attempt has left the slot.
func (w *worker) registerSender(ctx context.Context, publisher *subscription.Publisher) (err error) {
	progress := w.progress
	for isActive := true; isActive; {
		if isActive, err = publisher.TerminateSender(ctx, progress.GetSender(w.subscription)); err != nil || isActive && !ctxtime.Sleep(ctx, statusInterval) {
			return cmp.Or(err, ctx.Err())
		}
	}
	progress.SenderSystemID = w.subscription.SystemID
	if progress.Sender, err = publisher.ReadSessionIdentity(ctx); err != nil {
		return err
	}
	err = w.runFenced(ctx, func(host table.Host) error {
		return subscription.WriteProgress(ctx, host.GetTransaction(), w.subscription.OID, progress)
	})
	if err == nil {
		w.progress = progress
	}
	return err
}

// sendStatus also asks for a keepalive, which has the publisher's position while that sends no transaction.
func (r *receiver) sendStatus(ctx context.Context) error {
	for ctxtime.Sleep(ctx, statusInterval) {
		body := pgoutput.EncodeStatusUpdate(r.confirmed.Load(), types.NewTimestamp(time.Now()).Int(), true)
		if _, err := r.conn.Write(pgwire.AppendMessage(nil, pgwire.CopyData, body)); err != nil {
			return subscription.ConvertError(err)
		}
	}
	return nil
}

// readMessages calls onStart once the publisher streams.
func (r *receiver) readMessages(ctx context.Context, frontend *pgproto3.Frontend, onStart func()) error {
	var decoder pgoutput.Decoder
	var open batch
	isInTransaction, committedAt, deadlineSetAt := false, time.Now(), time.Time{}
	for {
		if time.Since(deadlineSetAt) > statusInterval {
			deadlineSetAt = time.Now()
			_ = r.conn.SetReadDeadline(deadlineSetAt.Add(publisherTimeout))
		}
		response, err := frontend.Receive()
		var message pgoutput.Message
		switch response := response.(type) {
		case *pgproto3.CopyBothResponse:
			onStart()
		case *pgproto3.CopyData:
			message, err = decoder.DecodeCopyData(slices.Clone(response.Data))
			open.byteCount += len(response.Data) + messageOverheadBytes + (len(message.Old)+len(message.New))*valueOverheadBytes
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(response)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = net.ErrClosed
		}
		switch {
		case err != nil:
			return subscription.ConvertError(err)
		case message.Kind == pgoutput.Commit:
			isInTransaction, committedAt, open.position, open.microseconds = false, time.Now(), message.Position, message.Microseconds
		case message.Kind == pgoutput.Keepalive && !isInTransaction && message.Position < r.slotPosition:
			open.position = r.slotPosition // The publisher still reads the log that precedes the slot.
		case message.Kind == pgoutput.Keepalive && !isInTransaction:
			// A publisher that sends old transactions has the current time in its keepalives too.
			if open.position = message.Position; time.Since(committedAt) >= statusInterval {
				open.microseconds = message.Microseconds
			}
		case message.Kind == pgoutput.Begin || message.Old != nil || message.New != nil || message.Truncated != nil:
			isInTransaction, open.messages = true, append(open.messages, message)
		}
		if open.position != 0 || isInTransaction && open.byteCount >= r.getBatchBytes() {
			if err := r.addBatch(ctx, open); err != nil {
				return err
			}
			clear(open.messages)
			open = batch{messages: open.messages[:0]}
		}
	}
}

// addBatch waits until the queue has room. It copies added.messages. A part of a transaction waits until the queue is empty,
// since it would otherwise be committed with the position of the whole ones before it.
func (r *receiver) addBatch(ctx context.Context, added batch) error {
	for {
		r.mu.Lock()
		queued := &r.queued
		if queued.byteCount == 0 || added.position != 0 && queued.byteCount+added.byteCount <= r.getBatchBytes() {
			queued.messages, queued.byteCount = append(queued.messages, added.messages...), queued.byteCount+added.byteCount
			queued.position, queued.microseconds = max(queued.position, added.position), max(queued.microseconds, added.microseconds)
			r.mu.Unlock()
			wakeup.Send(r.filled)
			return nil
		}
		r.mu.Unlock()
		select {
		case <-r.emptied:
			// While the reader and the worker wake each other, their processor's queue never empties, and frequent garbage collections
			// keep them from being preempted. The goroutines of sockets would then run only at every 61st switch.
			runtime.Gosched()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeBatch waits for a batch that is not empty.
func (r *receiver) takeBatch(ctx context.Context) (taken batch, err error) {
	for taken.byteCount == 0 {
		select {
		case <-r.filled:
		case <-ctx.Done():
			return taken, ctx.Err()
		}
		r.mu.Lock()
		taken, r.queued = r.queued, batch{}
		r.mu.Unlock()
	}
	wakeup.Send(r.emptied)
	return taken, nil
}
