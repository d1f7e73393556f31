package proxy

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"spate/internal/base/spill"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
)

// maxPortalBytes bounds the memory of one connection's portals: their parameters, and the rows that the
// proxy holds because the transaction went on before the client fetched them.
const maxPortalBytes = 128 << 20

// portalOverheadBytes estimates the memory of a portal without parameters and rows.
const portalOverheadBytes = 1 << 10

// portal is a statement with its parameters, and the state of its execution.
type portal struct {
	statement *preparedStatement
	// binding is as in protocol.Step, and ends with resultFormats.
	binding       []byte
	resultFormats pgwire.Formats
	// boundParameters is as in protocol.Step.
	boundParameters []byte
	// settings are those of the Bind message, or nil.
	settings *settings.Settings
	// sequence orders the creation of portals and savepoints.
	sequence uint64
	// isSimple marks a statement of a Query message, which starts at positionOffset.
	isSimple       bool
	positionOffset int
	// isHeld marks a cursor that outlives its transaction. isCommitted is set once it has.
	isHeld, isCommitted bool

	isStarted bool
	// isClosed is set once rows may be missing, because the portal was removed or has failed. No fetch succeeds afterwards.
	isClosed bool
	// hasSideEffects is valid while the portal is streaming.
	hasSideEffects bool
	// isOpened is set by queueOpen. isOnNode is set if the node keeps the statement as a cursor.
	isOpened, isOnNode, hasRowsOnNode bool
	// mayBeOnNode is isOnNode, and is also set while the node has not completed the step that starts the statement.
	mayBeOnNode bool
	// listing is nil for an unnamed portal. relationIDs is as in protocol.Result.
	listing     *protocol.Portal
	relationIDs []uint32
	// outputSettings are those in which the node has formatted the rows, or nil.
	outputSettings *settings.Settings
	settingReads   settingReads
	// completion is the CommandComplete message of a portal that a further Execute can still reach, or empty.
	completion []byte
	// deferredErr follows the last row.
	deferredErr error
	// buffered holds the messages that wait to be fetched.
	buffered spill.Queue
	// The current fetch has delivered rowCount of rowLimit rows. A limit of 0 is none.
	rowLimit, rowCount int
	isSuspended        bool
	// isResumed is set while a further Execute message fetches rows.
	isResumed bool
}

// portalSet holds the portals of a connection.
type portalSet struct {
	unnamed *portal
	named   map[string]*portal
	// spare is reused for unnamed portals.
	spare portal
	// bound holds the named portals that were bound since the last statement started.
	bound []*portal
	// unchecked is the portal of the last Bind message while no step validates its parameters, or nil.
	unchecked *portal
	// closedCursors is protocol.Request.ClosedCursors of the next request.
	closedCursors []uint64
	// streaming is the portal whose statement is still running on the node, or nil.
	streaming    *portal
	lastSequence uint64
	usedBytes    int
	open         openPortals
	memory       *retainedMemory
}

func (s *portalSet) find(name []byte) (*portal, error) {
	p := s.unnamed
	if len(name) > 0 {
		p = s.named[string(name)]
	}
	if p == nil {
		return nil, sqlerr.New(sqlerr.InvalidCursorName, `portal "%s" does not exist`, name)
	}
	return p, nil
}

// add creates a portal with a copy of binding. canReuse says that no step refers to an earlier portal.
func (s *portalSet) add(name []byte, statement *preparedStatement, binding []byte, canReuse bool) (*portal, error) {
	if len(name) == 0 {
		s.remove("")
	} else if s.named[string(name)] != nil {
		return nil, sqlerr.New(sqlerr.DuplicateCursor, `cursor "%s" already exists`, name)
	}
	// Only named portals accumulate. messageMemory covers binding, which releaseParameters frees after the execution.
	if len(name) > 0 && !statement.query.releasesMemory() {
		if err := s.memory.checkGrowth(s.usedBytes + s.open.listedBytes); err != nil {
			return nil, err
		}
	}
	if err := s.reserve(portalOverheadBytes + len(name) + len(binding)); err != nil {
		return nil, err
	}
	p := &s.spare
	if p == s.streaming || !canReuse || len(name) > 0 || len(binding) > maxRetainedBytes {
		p = &portal{}
	}
	s.lastSequence++
	*p = portal{statement: statement, binding: append(p.binding[:0], binding...), completion: p.completion[:0], sequence: s.lastSequence}
	switch {
	case len(name) == 0:
		s.unnamed = p
	case s.named == nil:
		s.named = map[string]*portal{string(name): p}
	default:
		s.named[string(name)] = p
	}
	return p, nil
}

func (s *portalSet) reserve(size int) error {
	if s.usedBytes+s.open.listedBytes+size > maxPortalBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "open portals and cursors exceed the limit of %d bytes per connection", maxPortalBytes).
			WithHint("Fetch or close a large result before running another statement in its transaction.")
	}
	s.usedBytes += size
	return nil
}

func (s *portalSet) remove(name string) {
	p := s.unnamed
	if name == "" {
		s.unnamed = nil
	} else {
		p = s.named[name]
		delete(s.named, name)
	}
	if p != nil {
		s.usedBytes -= portalOverheadBytes + len(name) + len(p.binding) + len(p.boundParameters)
		s.close(p)
		s.removeListing(p)
		if p.mayBeOnNode {
			s.closedCursors = append(s.closedCursors, p.sequence)
		}
	}
	if len(s.bound) > 2*len(s.named) {
		s.bound = slices.DeleteFunc(s.bound, func(p *portal) bool { return p.isClosed })
	}
}

func (s *portalSet) close(p *portal) {
	s.usedBytes -= p.buffered.Len()
	p.buffered.Clear(&s.memory.rows)
	p.isClosed = true
	s.setRelations(p, nil)
}

// releaseParameters frees a large binding that no later step needs.
func (s *portalSet) releaseParameters(p *portal) {
	if len(p.binding) > maxRetainedBytes && p.isStarted && !p.isClosed {
		s.usedBytes -= len(p.binding)
		p.binding, p.resultFormats = nil, slices.Concat(p.resultFormats)
	}
}

// list returns the portals in the order of their creation.
func (s *portalSet) list() []*portal {
	portals := slices.Collect(maps.Values(s.named))
	if s.unnamed != nil {
		portals = append(portals, s.unnamed)
	}
	slices.SortFunc(portals, func(a, b *portal) int { return cmp.Compare(a.sequence, b.sequence) })
	return portals
}

// removeFunc removes the portals for which matches returns true.
func (s *portalSet) removeFunc(matches func(*portal) bool) {
	if s.unnamed != nil && matches(s.unnamed) {
		s.remove("")
	}
	if len(s.named) == 0 {
		return
	}
	for name, p := range s.named {
		if matches(p) {
			s.remove(name)
		}
	}
}

// bufferOutput keeps messages of p for a later fetch.
func (s *portalSet) bufferOutput(p *portal, messages []byte) error {
	if p.isClosed || len(messages) == 0 {
		return nil
	}
	// A fetch empties p.buffered before it receives further rows, so it is not refused.
	if s.memory.rows.IsOverflowing() {
		if err := s.memory.checkGrowth(p.buffered.Len()); err != nil {
			return err
		}
	}
	err := s.reserve(len(messages))
	for err == nil && len(messages) > 0 {
		var message []byte
		message, messages = pgwire.SplitMessage(messages)
		p.buffered.Append(&s.memory.rows, message)
	}
	return err
}

// consumeBuffered passes the first buffered messages of p to consume, and removes those that it takes.
func (s *portalSet) consumeBuffered(p *portal, consume rowConsumer) error {
	messages, err := p.buffered.Peek()
	if err != nil {
		return sqlerr.New(sqlerr.IOError, "could not read the rows of a portal from a temporary file: %v", err)
	}
	rest, err := consume(messages)
	s.usedBytes -= len(messages) - len(rest)
	p.buffered.Discard(&s.memory.rows, len(messages)-len(rest))
	return err
}

// startPortal runs a command, or queues a statement.
func (c *client) startPortal(p *portal) error {
	// A transaction command is interrupted only where it needs a node, so that a failed COMMIT ends its transaction.
	if err := c.checkInterrupt(); err != nil && (p.statement.query.command.GetTransactionStmt() == nil || c.fatalErr != nil) {
		return err
	}
	p.isStarted = true
	c.publishStatement(p.statement.query.definition.Text)
	switch q := p.statement.query; {
	case q.isEmpty:
		p.isStarted = false
		c.output = pgwire.BeginMessage(c.output, pgwire.EmptyQueryResponse)
		return nil
	case q.command != nil:
		return c.runCommand(p)
	}
	return c.queueExecute(p, p.statement, nil)
}

// deliverRows moves messages to the output until the row limit of p suspends it, and returns the rest.
func (c *client) deliverRows(p *portal, messages []byte, wasSuspended bool) []byte {
	for len(messages) > 0 && !p.isSuspended {
		var message []byte
		message, messages = pgwire.SplitMessage(messages)
		p.recordCompletion(message)
		if message[0] == pgwire.CommandComplete && wasSuspended {
			c.output = appendTagWithCount(c.output, message, p.rowCount)
			continue
		}
		c.output = c.appendBuffered(c.output, p, message)
		if message[0] == pgwire.DataRow {
			p.rowCount++
			if p.rowCount == p.rowLimit {
				p.isSuspended = true
				c.output = pgwire.BeginMessage(c.output, pgwire.PortalSuspended)
			}
		}
	}
	return messages
}

// recordCompletion sets p.completion if messages end with CommandComplete.
func (p *portal) recordCompletion(messages []byte) {
	if offset := pgwire.FindTrailing(messages, pgwire.CommandComplete); offset >= 0 {
		p.completion = append(p.completion[:0], messages[offset:]...)
	}
}

// appendTagWithCount appends the CommandComplete message with rowCount in place of its own row count.
func appendTagWithCount(buffer, message []byte, rowCount int) []byte {
	tag := message[pgwire.HeaderLength : len(message)-1]
	if command := bytes.TrimRight(tag, "0123456789"); len(command) < len(tag) {
		return pgwire.AppendCommandComplete(buffer, string(command)+strconv.Itoa(rowCount))
	}
	return append(buffer, message...)
}

// repeatCompletion responds to an Execute message for a portal without further rows.
func (c *client) repeatCompletion(p *portal) (err error) {
	description := p.statement.description
	if q := p.statement.query; q.command != nil {
		if description, err = c.describeCommand(q, false); err != nil {
			return err
		}
	}
	switch {
	case p.isClosed || pgwire.CountColumns(description.GetColumns()) == 0:
		return newPortalStateError()
	case len(p.completion) == 0: // FETCH has exhausted p
		c.output = pgwire.AppendCommandComplete(c.output, "SELECT 0")
	default:
		c.output = appendTagWithCount(c.output, p.completion, 0)
	}
	return nil
}

// resumePortal serves a further Execute message.
func (c *client) resumePortal(p *portal, rowLimit int) error {
	if err := c.runBatch(false); err != nil {
		return err
	}
	if !p.isSuspended {
		return c.repeatCompletion(p)
	}
	p.rowLimit = rowLimit
	p.rowCount = 0
	p.isSuspended, p.isResumed = false, true
	defer func() { p.isResumed = false }()
	return c.fetchRows(p, cmp.Or(rowLimit, math.MaxInt), func(messages []byte) ([]byte, error) { return c.deliverRows(p, messages, true), nil })
}
