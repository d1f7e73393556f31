package proxy

import (
	"cmp"
	"context"
	"time"

	"spate/internal/admission"
	"spate/internal/base/ctxtime"
	"spate/internal/base/quota"
	"spate/internal/protocol"
	"spate/internal/sql/sqlerr"
)

// A client reserves the memory of a large message before it reads that, and that of a large batch at its node before it sends that.
// Meanwhile the data stays with its sender. See journal/bugs/resource-limits/large-messages-exceed-memory.md.

func (p *proxy) getMaxMessageMemory() int64 {
	if p.GetMemoryUsage() > maxAdmittedUsage {
		return p.budget.maxMessageBytes
	}
	return p.budget.maxMessageBytes + p.admittedBytes.Load()
}

// messageMemory holds the reservations for a client's batch and current message.
type messageMemory struct {
	account quota.Account
	// awaitsExecute keeps account for the parameters of a Bind message, which join the batch with the next Execute.
	awaitsExecute bool
	// link is nil unless its node holds the reservation with id.
	link *link
	id   uint64
	// admittedBytes is the size of that reservation once the node has granted it.
	admittedBytes int64
	// stopStallTimer is set while account waits for input, and stalledDuration sums the earlier such waits.
	stopStallTimer  func()
	stalledDuration time.Duration
	// spillableStatement awaits spillUnnamedStatement, or is nil.
	spillableStatement *preparedStatement
}

// defaultStalledMessageTimeout is below the time after which the waiters of a pool without progress fail.
const defaultStalledMessageTimeout = 20 * time.Second

// startInputWait ends the connection if it holds memory that others wait for, and its input has taken StalledMessageTimeout in all.
func (c *client) startInputWait() {
	if c.memory.account.IsEmpty() || c.memory.stopStallTimer != nil {
		return
	}
	start, timeout := time.Now(), cmp.Or(c.proxy.StalledMessageTimeout, defaultStalledMessageTimeout)
	ctx, cancel := context.WithCancel(c.proxy.router.ctx)
	timer := time.AfterFunc(max(timeout-c.memory.stalledDuration, time.Second), func() {
		for ctx.Err() == nil && !c.proxy.messageMemory.HasWaiters() {
			ctxtime.Sleep(ctx, time.Second)
		}
		if ctx.Err() == nil {
			c.terminate(sqlerr.New(sqlerr.OutOfMemory, "terminating connection because its unfinished request has held memory for %v", timeout).
				WithDetail("Other connections are waiting for the memory of large messages."))
		}
	})
	c.memory.stopStallTimer = func() {
		timer.Stop()
		cancel()
		c.memory.stalledDuration += time.Since(start)
	}
}

func (c *client) endInputWait() {
	if stop := c.memory.stopStallTimer; stop != nil {
		c.memory.stopStallTimer = nil
		stop()
	}
}

// checkUnexecutedPortals precedes the release of the reservation for their parameters. If the proxy has no memory to retain
// those, it closes the portals.
func (c *client) checkUnexecutedPortals() error {
	if c.isSkipping || c.memory.account.IsEmpty() {
		return nil
	}
	isUnexecuted, byteCount := func(p *portal) bool { return !p.isStarted && len(p.binding) > maxRetainedBytes }, 0
	for _, p := range c.portals.list() {
		if isUnexecuted(p) {
			byteCount += len(p.binding)
		}
	}
	err := c.proxy.retainedMemory.checkGrowth(byteCount)
	if err != nil {
		c.portals.removeFunc(isUnexecuted)
	}
	return err
}

func (c *client) mayHoldLocks() bool { return c.transaction.link != nil || len(c.locks.held) > 0 }

// reserveMemory waits until the proxy has the memory for the batch and byteCount further bytes.
func (c *client) reserveMemory(byteCount int) error {
	account, totalBytes := &c.memory.account, int64(c.batch.size+c.batch.treeBytes+byteCount)
	if account.Covers(totalBytes) {
		return nil
	}
	account.HoldsLocks = c.mayHoldLocks()
	transactionTime := cmp.Or(c.transaction.beganAt, time.Now())
	account.TransactionTime = cmp.Or(account.TransactionTime, transactionTime)
	return c.waitForMemory(func(ctx context.Context, ageOffset time.Duration) error {
		if ageOffset > 0 {
			account.TransactionTime = transactionTime.Add(-ageOffset)
		}
		return c.proxy.messageMemory.Reserve(ctx, account, totalBytes)
	})
}

func (c *client) releaseMemory() {
	c.endInputWait()
	c.spillUnnamedStatement()
	c.proxy.messageMemory.Release(&c.memory.account)
	c.memory.account, c.memory.stalledDuration = quota.Account{}, 0
}

func (b *batch) isLarge() bool { return b.size >= admission.LargeBytes }

// reserveNodeMemory waits until the node of l has the memory for the batch, or l is unusable.
func (c *client) reserveNodeMemory(l *link) error {
	return c.waitForMemory(func(ctx context.Context, ageOffset time.Duration) error {
		c.releaseNodeMemory()
		c.memory.link, c.memory.id = l, l.lastReservation.Add(1)
		reservation := &protocol.Reservation{Id: c.memory.id, ByteCount: int64(c.batch.size), HoldsLocks: c.mayHoldLocks(), TransactionAgeNanos: int64(ageOffset)}
		if c.transaction.isExplicit {
			reservation.TransactionAgeNanos += int64(time.Since(c.transaction.beganAt))
		}
		result := &protocol.ReservationResult{}
		switch err := l.callMethod(ctx, protocol.MethodReserveMemory, reservation, result); {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			l.close()
		case result.MaxByteCount > 0:
			return sqlerr.New(sqlerr.ProgramLimitExceeded, "request size of %d bytes exceeds the limit of %d bytes", reservation.ByteCount, result.MaxByteCount).
				WithHint("Send smaller parameters, or raise --memory-limit.")
		case result.IsExhausted:
			return quota.ErrExhausted
		default:
			c.memory.admittedBytes = reservation.ByteCount
			c.proxy.admittedBytes.Add(reservation.ByteCount)
		}
		return nil
	})
}

func (c *client) releaseNodeMemory() {
	if m := &c.memory; m.link != nil {
		m.link.conn.Send(protocol.MethodReleaseMemory, &protocol.Reservation{Id: m.id})
		c.proxy.admittedBytes.Add(-m.admittedBytes)
		m.link, m.admittedBytes = nil, 0
	}
}
