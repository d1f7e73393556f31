package proxy

import (
	"spate/internal/protocol"
)

// openBoundPortals gives each query that is bound but not executed its snapshot, before another statement can write.
func (c *client) openBoundPortals() error {
	s := &c.portals
	if p := s.unnamed; p != nil && p.needsOpening() {
		s.bound = append(s.bound, p)
	}
	bound := s.bound
	s.bound = nil
	for _, p := range bound {
		if p.needsOpening() {
			if err := c.queueOpen(p); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *portal) needsOpening() bool {
	description := p.statement.description
	return !p.isStarted && !p.isOpened && !p.isClosed && p.statement.query.isRemote() && (description == nil || len(description.Columns) > 0)
}

// queueOpen queues a step that starts p, if it is a query, without delivering a row.
func (c *client) queueOpen(p *portal) error {
	p.isOpened = true
	c.addExecution(p, p.statement)
	return c.queueStep(step{kind: cursorStep, statement: p.statement, portal: p})
}

// fetchFromNode starts to buffer up to rowCount further rows of p, which is suspended on the node.
func (c *client) fetchFromNode(p *portal, rowCount int) error {
	message := c.batch.addMessage(p.statement)
	message.Cursor = p.sequence
	c.addPortalChanges(message)
	message.FetchCount = uint64(rowCount)
	if err := c.queueStep(step{kind: cursorStep, statement: p.statement, portal: p}); err != nil {
		return err
	}
	return c.runBatch(false)
}

// mergeCursorResult handles a result of a cursorStep.
func (s *portalSet) mergeCursorResult(p *portal, result *protocol.Result) error {
	if result.Cursor == protocol.CursorState_NOT_STARTED {
		return nil
	}
	p.isStarted, p.isSuspended = true, true
	return s.bufferResult(p, result, result.Output)
}

// bufferResult keeps result, of whose output messages is not yet delivered, for a later fetch from p.
func (s *portalSet) bufferResult(p *portal, result *protocol.Result, messages []byte) error {
	if len(result.RelationIds) > 0 && !p.isClosed {
		s.setRelations(p, result.RelationIds)
	}
	p.settingReads.add(result)
	if result.IsComplete {
		p.hasRowsOnNode = result.Cursor == protocol.CursorState_SUSPENDED
		p.isOnNode = p.isOnNode || p.hasRowsOnNode
		p.mayBeOnNode = p.isOnNode
	}
	if p.isOnNode && p.isClosed {
		s.closedCursors = append(s.closedCursors, p.sequence)
	}
	if len(result.CursorError) > 0 {
		p.deferredErr = &nodeError{code: result.CursorErrorCode, message: result.CursorError}
	}
	return s.bufferOutput(p, messages)
}
