package proxy

import (
	"slices"

	"spate/internal/protocol/pgwire"
)

// maxPipelineLogBytes bounds the messages of a pipeline that the proxy can repeat.
const maxPipelineLogBytes = 128 << 10

// pipelineLog holds the extended messages since a replayPoint.
type pipelineLog struct {
	isValid bool
	// isRewound is set from a rewind until the next message, which keeps point.
	isRewound bool
	point     replayPoint
	messages  []byte
	// changes holds, in order, the prepared statements that the messages have added or removed.
	changes []*preparedStatement
}

// invalidate must accompany anything that rewindPipeline cannot undo.
func (l *pipelineLog) invalidate() {
	l.isValid, l.isRewound, l.changes, l.messages = false, false, nil, l.messages[:0]
	if cap(l.messages) > maxRetainedBytes {
		l.messages = nil
	}
}

func (l *pipelineLog) recordChange(statement *preparedStatement) {
	if l.isValid {
		l.changes = append(l.changes, statement)
	}
}

// logMessage must precede the handling of each message.
func (c *client) logMessage(messageType byte, body []byte) {
	l := &c.pipeline
	switch {
	case messageType != 'S' && extendedHandlers[messageType] == nil || len(l.messages)+len(body) > maxPipelineLogBytes:
		l.invalidate()
	case l.isRewound:
		l.isValid, l.isRewound = true, false
	case !l.isValid && c.canStartPipelineLog():
		l.isValid, l.point = true, c.newReplayPoint()
	}
	if l.isValid {
		l.messages = pgwire.AppendMessage(l.messages, messageType, body)
	}
}

func (c *client) canStartPipelineLog() bool {
	t, s := &c.transaction, &c.portals
	return t.link == nil && !t.isLost && !c.isSkipping && c.batch.isEmpty() && len(s.bound) == 0 && (s.unnamed == nil || s.unnamed.isStarted)
}

// findPortal returns the portal that a message names.
func (c *client) findPortal(name []byte) (*portal, error) {
	p, err := c.portals.find(name)
	if err == nil && p.sequence <= c.pipeline.point.portalSequence {
		c.pipeline.invalidate()
	}
	return p, err
}

// rewindPipeline is rewindTo for the logged messages, which it makes the next input.
func (c *client) rewindPipeline(err error) (isRewound bool) {
	l := &c.pipeline
	if !l.isValid || !c.batch.isEmpty() || !c.rewindTo(&l.point, err) {
		return false
	}
	changes := l.changes
	c.input.unreadMessages(l.messages)
	l.invalidate()
	for _, statement := range slices.Backward(changes) {
		if c.statements[statement.name] == statement {
			c.removeStatement(statement.name)
		} else {
			c.registerStatement(statement)
		}
	}
	l.isRewound = true
	return true
}
