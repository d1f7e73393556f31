package proxy

import (
	"context"
	"time"

	"spate/internal/base/wakeup"
	"spate/internal/protocol"
	"spate/internal/sql/sqlerr"
)

// A cancellation is pending from its arrival until an error is reported or the client is idle. It goes to the node that runs
// a request, and fails the next statement or request if that node has completed or is committing.

// cancelRequest interrupts the client's current or next statement, unless the client is idle. Any goroutine may call it.
func (c *client) cancelRequest() {
	e := &c.exchange
	e.mu.Lock()
	defer e.mu.Unlock()
	e.isCancelled.Store(true)
	wakeup.Send(e.cancelled)
	if e.waiter != nil {
		e.link.sender.Cancel(e.waiter, context.Canceled)
	} else if e.link != nil {
		e.link.conn.Send(protocol.MethodCancel, &protocol.TransactionID{Transaction: e.transaction})
	}
}

// setCancelTarget directs later cancellations to a request that has been sent, and repeats an earlier one.
func (c *client) setCancelTarget(l *link, transaction uint64) {
	e := &c.exchange
	e.mu.Lock()
	e.link = l
	e.transaction = transaction
	e.waiter = nil
	e.mu.Unlock()
	if l != nil && e.isCancelled.Load() {
		c.cancelRequest()
	}
}

func (c *client) clearCancellation() {
	if isCancelled := &c.exchange.isCancelled; isCancelled.Load() {
		isCancelled.Store(false)
	}
}

// checkInterrupt returns an error if the connection is ending or a cancellation is pending.
func (c *client) checkInterrupt() error {
	if c.checkTermination() == nil && c.exchange.isCancelled.Load() {
		return context.Canceled
	}
	return c.fatalErr
}

// runWithTimeout applies statement_timeout to run, which receives rows of a suspended portal. A node applies it to
// everything else.
func (c *client) runWithTimeout(run func() error) error {
	e, timeout := &c.exchange, c.settings.Current.StatementTimeout
	if timeout == 0 || e.timeout != nil {
		return run()
	}
	e.timeout = time.After(timeout)
	err := run()
	if e.isTimedOut {
		c.clearCancellation()
		if getErrorCode(err) == sqlerr.QueryCanceled {
			err = context.DeadlineExceeded
		}
	}
	e.timeout, e.isTimedOut = nil, false
	return err
}

// runInterruptibly calls wait with a context that a cancellation, a termination and statement_timeout end.
func (c *client) runInterruptibly(wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(c.proxy.router.ctx)
	defer cancel()
	if timeout := c.settings.Current.StatementTimeout; timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	result := make(chan error)
	go func() { result <- wait(ctx) }()
	for {
		if c.exchange.isCancelled.Load() {
			cancel()
		}
		select {
		case err := <-result:
			return err
		case <-c.exchange.cancelled:
		}
	}
}
