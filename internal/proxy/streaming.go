package proxy

import (
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/sqlerr"
)

func newPortalStateError() error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal cannot be run")
}

// rowConsumer takes output of a portal until it suspends that, and returns the rest.
type rowConsumer func(messages []byte) (rest []byte, err error)

// fetchRows passes the remaining output of p to consume, until that suspends p at rowLimit rows. An error closes p.
func (c *client) fetchRows(p *portal, rowLimit int, consume rowConsumer) error {
	if p.isClosed {
		return newPortalStateError()
	}
	err := c.runWithTimeout(func() error { return c.consumeRows(p, rowLimit, consume) })
	if err != nil {
		c.portals.close(p)
	}
	return err
}

func (c *client) consumeRows(p *portal, rowLimit int, consume rowConsumer) error {
	for {
		err := c.portals.consumeBuffered(p, func(messages []byte) ([]byte, error) {
			if len(messages) > 0 && messages[0] != pgwire.CommandComplete {
				if err := p.settingReads.check(c.settings.Current); err != nil {
					return messages, err
				}
			}
			return consume(messages)
		})
		switch {
		case err != nil || p.isSuspended:
			return err
		case p.buffered.Len() > 0:
			c.flushOutputIfFull()
			err = c.fatalErr
		case p == c.portals.streaming:
			c.flushOutput()
			err = c.receiveChunk()
		case p.hasRowsOnNode:
			err = c.fetchFromNode(p, rowLimit)
			p.isSuspended = false
		default:
			return p.deferredErr
		}
		if err != nil {
			return err
		}
	}
}

// receiveChunk buffers the next output of the streaming portal. A cancellation ends only the wait for a query without side
// effects. The node ends any other statement, and reports that.
func (c *client) receiveChunk() error {
	p := c.portals.streaming
	if err := c.checkInterrupt(); err != nil && (!p.hasSideEffects || c.fatalErr != nil) {
		return err
	}
	c.portals.streaming = nil
	err := c.continueStreaming(p)
	if err != nil {
		c.portals.close(p)
	}
	return err
}

func (c *client) continueStreaming(p *portal) error {
	reply, err := c.continueRequest(&protocol.Continuation{DiscardsRows: p.isClosed})
	if err != nil {
		return err
	}
	for _, result := range reply.Results {
		if err := c.applySettingChanges(result, p.sequence); err != nil {
			return c.abandonRequest(err)
		}
		if err := c.portals.bufferResult(p, result, result.Output); err != nil {
			return c.abandonRequest(err)
		}
	}
	if reply.State == protocol.Reply_PARTIAL {
		c.portals.streaming = p
		return nil
	}
	return c.applyLastReply(reply)
}

// finishStreaming ends the statement of a suspended portal, because a transaction runs one statement at a time. It keeps
// the rows if the client can still fetch them. They are not the work of the next statement, so each chunk has its own timeout.
func (c *client) finishStreaming(isCommitting bool) error {
	p := c.portals.streaming
	if p == nil {
		return nil
	}
	if isCommitting && !p.isHeld && (c.batch.isEmpty() || !c.precedesSavepoint(p)) {
		c.portals.close(p)
	}
	var err error
	for err == nil && c.portals.streaming != nil {
		if p.isClosed && !p.hasSideEffects {
			err = c.receiveChunk() // the node stops the query within a bounded time
		} else {
			err = c.runWithTimeout(c.receiveChunkOrTimeout)
		}
	}
	return err
}

// receiveChunkOrTimeout is receiveChunk, which reports a cancellation during its wait only in a later call.
func (c *client) receiveChunkOrTimeout() error {
	for {
		if err := c.receiveChunk(); err != nil || !c.exchange.isTimedOut || c.portals.streaming == nil {
			return err
		}
	}
}

// finishSideEffects must precede a change of the savepoints, so that a statement fails under those with which it started.
func (c *client) finishSideEffects() error {
	if p := c.portals.streaming; p != nil && p.hasSideEffects {
		return c.finishStreaming(false)
	}
	return nil
}

// precedesSavepoint reports whether p can outlive an error in its transaction.
func (c *client) precedesSavepoint(p *portal) bool {
	savepoints := c.transaction.savepoints
	return len(savepoints) > 0 && p.sequence <= savepoints[len(savepoints)-1].portalSequence
}
