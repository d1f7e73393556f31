package proxy

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/base/ctxtime"
	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/sqlerr"
)

const (
	// maxSpareConnections are accepted past the limit, to carry a cancellation or to be told of the limit.
	maxSpareConnections = 1024
	// An eighth of the descriptors, within these bounds, is left for nodes, storage and temporary files.
	minReservedDescriptors = 2048
	maxReservedDescriptors = 4096
	// A client counts as gone once it has closed its socket for hangUpCheckCount checks. Until then, what it sent last can finish.
	hangUpCheckInterval = 500 * time.Millisecond
	hangUpCheckCount    = 3
	// A stalled COPY is probed by a notice after firstCopyProbeCheck checks, and then once per copyProbeCheckCount.
	firstCopyProbeCheck = 10
	copyProbeCheckCount = 60
	// minStalledInputBytes is below the contents of any full receive buffer.
	minStalledInputBytes = 16 << 10
)

// setConnectionLimits sets maxSocketCount, and lowers MaxConnections to what MaxDescriptors allows.
func (p *proxy) setConnectionLimits() {
	spareCount := maxSpareConnections
	if limit := p.MaxDescriptors; limit > 0 {
		spareCount = min(spareCount, limit/8)
		reservedCount := min(max(limit/8, minReservedDescriptors), maxReservedDescriptors, limit/4)
		if allowedCount := limit - reservedCount - spareCount; allowedCount < p.MaxConnections {
			p.Logger.Info("the limit of open files lowers the connection limit", "open_files", limit, "max_connections", allowedCount)
			p.MaxConnections = allowedCount
		}
	}
	p.maxSocketCount = p.MaxConnections + spareCount
}

// canAddClient requires p.mu. Sessions without a socket are bounded too, because they hold memory.
func (p *proxy) canAddClient() bool {
	return len(p.clients)-min(p.abandonedCount, p.MaxConnections) < p.maxSocketCount
}

// closeAbandonedSockets cancels the requests of clients that are gone, and frees their descriptors at once. Such a session
// may still have to wait for a node, while its client has timed out and connected again.
func (p *proxy) closeAbandonedSockets() {
	for ctxtime.Sleep(p.router.ctx, hangUpCheckInterval) {
		p.forEachClient(func(c *client) {
			if !c.isPolled || c.isAbandoned {
				return
			} else if !c.mayHaveHungUp() {
				c.hangUpCount = 0
				return
			}
			c.hangUpCount++
			if c.hangUpCount >= hangUpCheckCount && (c.polled.IsReset() || c.hasSentTerminate.Load()) {
				c.closeAbandonedSocket()
			} else if c.hangUpCount >= hangUpCheckCount-1 {
				if c.hangUpCount%copyProbeCheckCount == firstCopyProbeCheck {
					c.needsCopyProbe.Store(true)
				}
				c.needsProbe.Store(true)
				wakeup.Send(c.noticeNeeded)
				c.Wake()
			}
		})
	}
}

// mayHaveHungUp requires proxy.mu. The end of a client's input cannot arrive while the input before it fills the socket's buffer.
func (c *client) mayHaveHungUp() bool {
	previousBytes := c.unreadBytes
	c.unreadBytes = int32(c.polled.CountUnreadBytes())
	return c.polled.IsHungUp() || c.hasSentTerminate.Load() || c.unreadBytes >= minStalledInputBytes && c.unreadBytes == previousBytes
}

// closeAbandonedSocket requires proxy.mu.
func (c *client) closeAbandonedSocket() {
	c.isAbandoned = true
	c.proxy.abandonedCount++
	if c.describeSession() != nil {
		c.releaseConnectionSlot()
	}
	c.terminate(sqlerr.New(sqlerr.ConnectionFailure, "connection to client lost"))
	_ = c.socket.Close()
}

// checkPresence collects the evidence for closeAbandonedSockets while a request waits. A client that has only shut down its
// sending direction still reads, and only a write tells it from one that is gone.
func (c *client) checkPresence() {
	var probe pgproto3.BackendMessage
	switch needsProbe, needsCopyProbe := c.needsProbe.Swap(false), c.needsCopyProbe.Swap(false); {
	case c.fatalErr != nil:
	case needsProbe && (!c.exchange.hasCopyInput || c.polled.IsHungUp()):
		probe = &pgproto3.ParameterStatus{Name: "integer_datetimes", Value: "on"}
	case needsCopyProbe: // lib/pq fails at a ParameterStatus during COPY. Clients may print a notice, so it is rare.
		probe = &pgproto3.NoticeResponse{
			Severity: "DEBUG", SeverityUnlocalized: "DEBUG", Code: "00000", Message: "COPY is waiting, and checks that its client is still connected",
		}
	}
	if probe != nil {
		_ = c.write(pgwire.Append(nil, probe)) // the write of the reply meets the same error
	}
	c.checkForTerminate()
}

// checkForTerminate sets hasSentTerminate if Terminate follows a request that was cancelled and still waits. After a timeout, pgx sends
// both, and then keeps its socket open for 15 s.
func (c *client) checkForTerminate() {
	if !c.isPolled || !c.exchange.isCancelled.Load() {
		return
	}
	c.polled.SetNonBlocking(true)
	defer c.polled.SetNonBlocking(false)
	if c.input.peekType() == 'X' {
		c.hasSentTerminate.Store(true)
	}
}

// waitForOutcome returns the result of pending, or nil if that is unknown or the session is ending. From deadline on, it
// also accepts a result that precedes the recovery. A request that ran again earlier could be refused among the waiters of outageSet.
func (c *client) waitForOutcome(pending *lookup, deadline time.Time) (outcome *cluster.LookupResponse_Outcome, precedesRecovery bool) {
	timeout := time.After(time.Until(deadline))
	var uncommitted <-chan struct{}
	for !c.hasSentTerminate.Load() && !c.polled.IsReset() {
		select {
		case <-pending.done:
			return pending.outcome, false
		case <-timeout:
			uncommitted = pending.uncommitted.Done()
		case <-uncommitted:
			return &cluster.LookupResponse_Outcome{Status: cluster.LookupResponse_NOT_COMMITTED}, true
		case <-time.After(hangUpCheckInterval):
			c.checkPresence()
		}
	}
	return nil, false
}

// releaseConnectionSlot requires that the client has been counted. Any goroutine may call it, repeatedly.
func (c *client) releaseConnectionSlot() {
	if c.isSlotReleased.CompareAndSwap(false, true) {
		c.proxy.Counters.OpenConnections.Add(-1)
	}
}
