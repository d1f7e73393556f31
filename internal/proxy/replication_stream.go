package proxy

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/base/ctxtime"
	"spate/internal/protocol/pgwire"
	"spate/internal/replication"
	"spate/internal/sql/sqlerr"
)

const (
	// consumerTimeout ends a stream whose consumer sends nothing or reads nothing, like PostgreSQL's wal_sender_timeout.
	consumerTimeout = time.Minute
	// replyInterval is the longest time between two keepalives that ask for the consumer's position.
	replyInterval = 10 * time.Second
	// Every feedbackInterval, a stream waits up to feedbackTimeout for the consumer's messages. One goroutine reads and writes a client.
	feedbackInterval = 50 * time.Millisecond
	feedbackTimeout  = time.Millisecond
	releaseTimeout   = 2 * time.Second
	// maxStreamMemoryUsage is the share of the proxy's memory at which its streams end.
	maxStreamMemoryUsage = 0.7
	statusUpdateBytes    = 34
	// maxFeedbackCount bounds the messages of one check, and so the replies that wait for the next flush.
	maxFeedbackCount = 4096
)

var errCopyDone = errors.New("the consumer has ended the stream")

type streamChunk struct {
	messages []byte
	position replication.LSN
}

// streamSender is the state of START_REPLICATION.
type streamSender struct {
	*client
	// Every transaction before sent has been written, and a keepalive has said so of announced.
	sent, announced replication.LSN
	confirmed       atomic.Uint64
	// receivedAt is when the consumer last sent a message, and replyRequestedAt when a keepalive last asked for one.
	receivedAt, replyRequestedAt, polledAt time.Time
}

func (c *client) startReplication(command *replication.Command, text string) (err error) {
	if err := c.checkStreamArguments(command); err != nil {
		return err
	}
	c.publishStatement(text)
	ctx, cancel := context.WithCancelCause(c.proxy.stopping)
	defer cancel(nil)
	var slot *replication.HeldSlot
	confirmed, isTemporary := c.replication.temporarySlots[command.Slot]
	if !isTemporary {
		if slot, err = c.getSlots().AcquireSlot(ctx, command.Slot, c.settings.Current.DatabaseID, c.processID); err != nil {
			return err
		}
		confirmed = slot.GetConfirmed()
	}
	start := max(confirmed, command.Start)
	s := &streamSender{client: c, sent: start, receivedAt: time.Now(), replyRequestedAt: time.Now()}
	s.confirmed.Store(uint64(confirmed))
	chunks := make(chan streamChunk, 1)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		cancel(replication.Run(ctx, replication.Config{
			Store: c.proxy.reliableStore, Pool: c.proxy.router.pool, Database: c.initialSettings.DatabaseID,
			Publications: command.Publications, IsBinary: command.IsBinary, Start: start, RequestedStart: command.Start,
			Send: func(messages []byte, position replication.LSN) error {
				select {
				case chunks <- streamChunk{messages, position}:
				case <-ctx.Done():
				}
				return ctx.Err()
			},
		}))
	})
	if !isTemporary {
		tasks.Go(func() { s.holdSlot(ctx, cancel, slot) })
	}
	c.output = pgwire.Append(c.output, &pgproto3.CopyBothResponse{})
	err = s.sendChunks(ctx, chunks)
	cancel(err)
	tasks.Wait()
	if isTemporary {
		c.replication.temporarySlots[command.Slot] = replication.LSN(s.confirmed.Load())
	}
	if errors.Is(err, errCopyDone) {
		c.output = pgwire.AppendCommandComplete(pgwire.Append(c.output, &pgproto3.CopyDone{}), "COPY 0")
		return nil
	}
	return err
}

// holdSlot stores the confirmed position until ctx ends, and then releases slot.
func (s *streamSender) holdSlot(ctx context.Context, fail context.CancelCauseFunc, slot *replication.HeldSlot) {
	// An interrupted renewal would leave the ETag unknown, so the release would fail.
	storeCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(releaseTimeout, cancel) })
	for ctxtime.Sleep(ctx, replication.RenewalInterval) {
		if err := slot.Renew(storeCtx, replication.LSN(s.confirmed.Load())); err != nil {
			fail(err)
			return
		}
	}
	_ = slot.Release(storeCtx, replication.LSN(s.confirmed.Load())) // After a failure, the consumer receives some transactions again.
}

func (s *streamSender) sendChunks(ctx context.Context, chunks <-chan streamChunk) error {
	ticker := time.NewTicker(feedbackInterval)
	defer ticker.Stop()
	defer func() { _ = s.socket.SetWriteDeadline(time.Time{}) }()
	for {
		_ = s.socket.SetWriteDeadline(time.Now().Add(consumerTimeout))
		s.flushOutput()
		select {
		case chunk := <-chunks:
			if s.output, s.sent = append(s.output, chunk.messages...), chunk.position; len(chunks) == 0 && s.sent > s.announced {
				s.appendKeepalive(false)
			}
		case <-ticker.C:
		case <-ctx.Done():
			if s.proxy.stopping.Err() != nil {
				s.fatalErr = newTerminationError()
			}
			return context.Cause(ctx)
		}
		if err := cmp.Or(s.checkInterrupt(), s.checkConsumer()); err != nil {
			return err
		}
	}
}

func (s *streamSender) appendKeepalive(needsReply bool) {
	s.output, s.announced = replication.AppendKeepalive(s.output, s.sent, needsReply), s.sent
}

// checkConsumer reads the consumer's messages, if that is due.
func (s *streamSender) checkConsumer() error {
	if time.Since(s.polledAt) < feedbackInterval/2 || s.fatalErr != nil {
		return s.fatalErr
	}
	for count := 0; count < maxFeedbackCount && s.hasInput(); count++ {
		if err := s.readFeedback(); err != nil {
			return err
		}
	}
	s.polledAt = time.Now()
	switch {
	case s.proxy.GetMemoryUsage() > maxStreamMemoryUsage:
		return sqlerr.New(sqlerr.OutOfMemory, "the proxy lacks the memory for the replication stream").WithHint("Use a proxy with more memory.")
	case time.Since(s.receivedAt) > consumerTimeout:
		s.fatalErr = sqlerr.New(sqlerr.ConnectionFailure, "terminating the replication stream, because its consumer has sent nothing for %v", consumerTimeout)
	case time.Since(s.replyRequestedAt) > replyInterval:
		s.replyRequestedAt = time.Now()
		s.appendKeepalive(true)
	}
	return s.fatalErr
}

// hasInput also returns true if the next read will fail.
func (s *streamSender) hasInput() bool {
	_ = s.socket.SetReadDeadline(time.Now().Add(feedbackTimeout))
	err := s.input.fillBuffer(1)
	_ = s.socket.SetReadDeadline(time.Time{})
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (s *streamSender) readFeedback() error {
	_ = s.socket.SetReadDeadline(time.Now().Add(consumerTimeout))
	defer func() { _ = s.socket.SetReadDeadline(time.Time{}) }()
	messageType, body, err := s.input.readMessage(maxLoginMessageBytes)
	switch s.receivedAt = time.Now(); {
	case err != nil:
		s.fatalErr = err
	case messageType == 'X':
		s.fatalErr = net.ErrClosed
	case messageType == 'c':
		return errCopyDone
	case messageType == pgwire.CopyData && len(body) == statusUpdateBytes && body[0] == 'r':
		// A position that was never sent would skip transactions.
		s.confirmed.Store(max(s.confirmed.Load(), min(binary.BigEndian.Uint64(body[9:]), uint64(s.sent))))
		if body[statusUpdateBytes-1] != 0 {
			s.appendKeepalive(false)
		}
	case messageType == pgwire.CopyData && len(body) > 0 && body[0] == 'h': // hot standby feedback
	default:
		s.fatalErr = sqlerr.New(sqlerr.ProtocolViolation, "unexpected message type 0x%02X during replication", messageType)
	}
	return s.fatalErr
}
