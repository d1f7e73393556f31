package proxy

import (
	"slices"

	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// findSuspended returns the portal of the running step if it is suspended, and whether no remote step follows.
func (b *batch) findSuspended() (_ *portal, isLastStep bool) {
	if b.next >= len(b.steps) || b.steps[b.next].portal == nil || !b.steps[b.next].portal.isSuspended {
		return nil, false
	}
	return b.steps[b.next].portal, !slices.ContainsFunc(b.steps[b.next+1:], func(s step) bool { return s.isRemote() })
}

// retractFailedStep removes the output that reports success for the message to which the error of reply belongs.
func (c *client) retractFailedStep(reply *protocol.Reply) {
	b := &c.batch
	if len(reply.Error) == 0 || b.next >= len(b.steps) {
		return
	}
	if s := &b.steps[b.next]; s.kind == executeStep && s.portal.isSuspended {
		c.retractSuspension()
	} else if s.kind == cursorStep {
		c.sendBufferedNotices(s.portal)
	} else if reply.IsBindError && (s.kind == bindStep || s.kind == executeStep && s.portal.sequence == s.portalSequence) {
		c.retractTrailing(pgwire.BindComplete, pgwire.RowDescription, pgwire.NoData)
	}
}

// sendBufferedNotices sends the notices of a failed fetch, whose error closes p. An Execute message also gets the rows.
func (c *client) sendBufferedNotices(p *portal) {
	sendNotices := func(messages []byte) ([]byte, error) {
		for len(messages) > 0 {
			var message []byte
			if message, messages = pgwire.SplitMessage(messages); message[0] == pgwire.NoticeResponse || p.isResumed {
				c.output = append(c.output, message...)
			}
		}
		return nil, nil
	}
	for p.buffered.Len() > 0 {
		if c.portals.consumeBuffered(p, sendNotices) != nil {
			return // the error of the fetch follows
		}
	}
}

func (c *client) retractSuspension() {
	c.retractTrailing(pgwire.DataRow, pgwire.DataRow, pgwire.PortalSuspended)
}

// retractTrailing removes the output that pgwire.FindTrailing finds.
func (c *client) retractTrailing(messageType byte, followingTypes ...byte) {
	if offset := pgwire.FindTrailing(c.output, messageType, followingTypes...); offset >= 0 {
		c.output = c.output[:offset]
	}
}

func (c *client) mergeResult(result *protocol.Result) error {
	b := &c.batch
	if b.next >= len(b.steps) {
		return sqlerr.New(sqlerr.InternalError, "node sent more results than the request has steps")
	}
	s := &b.steps[b.next]
	if err := c.applySettingChanges(result, s.portalSequence); err != nil {
		return err
	}
	if p := s.portal; p != nil && p.outputSettings == nil {
		p.outputSettings, p.settingReads = c.settings.Current, settingReads{source: c.settings.Current, isFetched: s.kind != cursorStep}
	}
	if p := s.portal; p != nil && (s.kind == cursorStep || p.rowLimit > 0) && c.exchange.reply.GetState() == protocol.Reply_COMMITTED {
		c.portals.close(p) // No fetch can follow, since materializeHeldCursors precedes the commit.
	}
	if p := s.portal; s.kind == cursorStep {
		if err := c.portals.mergeCursorResult(p, result); err != nil {
			return err
		}
	} else if p == nil || p.rowLimit == 0 {
		c.output = append(c.output, result.Output...)
		if p != nil && !p.isSimple && !c.exchange.request.IsLast {
			p.recordCompletion(result.Output)
		}
	} else if rest := c.deliverRows(p, result.Output, false); !c.exchange.request.IsLast || c.precedesSavepoint(p) {
		if err := c.portals.bufferResult(p, result, rest); err != nil {
			return err
		}
	}
	if !result.IsComplete {
		return nil
	}
	if p := s.checkedPortal; p != nil && !p.isClosed {
		c.portals.usedBytes += len(result.BoundParameters) - len(p.boundParameters)
		p.boundParameters = slices.Clone(result.BoundParameters)
	} else if s.kind == parseStep {
		s.statement.description, s.statement.parseStep, s.statement.settings = s.heldDescription, 0, c.settings.Current
		if result.Description != nil {
			s.statement.description = result.Description
			s.statement.query.description.Store(result.Description)
		}
	}
	return c.completeStep()
}

// completeStep appends the output between the running step and the next remote one.
func (c *client) completeStep() error {
	b := &c.batch
	base := b.steps[0].outputOffset
	for {
		start, end := b.steps[b.next].outputOffset-base, len(b.deferred)
		b.next++
		if b.next < len(b.steps) {
			end = b.steps[b.next].outputOffset - base
		}
		c.output = append(c.output, b.deferred[start:end]...)
		if b.next == len(b.steps) || b.steps[b.next].isRemote() {
			return nil
		}
		if s := &b.steps[b.next]; s.kind == describeStep {
			if err := c.sendDescription(s); err != nil {
				return err
			}
		}
	}
}

// applySettingChanges repeats the changes that the node has validated and made. They precede the Bind of each portal
// after portalSequence.
func (c *client) applySettingChanges(result *protocol.Result, portalSequence uint64) error {
	if len(result.SettingChanges) == 0 {
		return nil
	}
	for _, change := range result.SettingChanges {
		if change.Name == catalog.TemporarySchemaSetting {
			c.settings.SetTemporarySchema(change.Value)
		} else if err := c.settings.Repeat(change.Name, change.Value, change.IsLocal); err != nil {
			return err
		}
		c.publishSetRole()
	}
	for _, p := range c.portals.list() {
		if p.sequence > portalSequence && p.settings != nil {
			p.settings = c.settings.Current
		}
	}
	return nil
}
