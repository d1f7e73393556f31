package proxy

import (
	"slices"

	"spate/internal/protocol"
	"spate/internal/sql/sqlerr"
)

// A batch runs early, as after a Flush message, when it reaches one of these sizes.
const (
	maxBatchSteps = 4096
	maxBatchBytes = 4 << 20
)

// maxRetainedSteps bounds the steps and results that are kept for reuse.
const maxRetainedSteps = 16

type stepKind uint8

const (
	// parseStep describes a new statement at the node.
	parseStep stepKind = iota
	// validateStep checks at the node that the description of a statement still holds.
	validateStep
	// bindStep validates the parameters of a portal that is not executed at once.
	bindStep
	// cursorStep opens a portal or fetches from it. Its output is buffered.
	cursorStep
	executeStep
	// registerStep stands for the Parse message of a command, which an earlier error undoes.
	registerStep
	// describeStep responds to a Describe message once a parseStep has run.
	describeStep
)

// step is a part of a batch.
type step struct {
	kind stepKind
	// outputOffset is the position in client.output at which the step's output belongs.
	outputOffset int
	statement    *preparedStatement
	portal       *portal
	// checkedPortal is the portal of a bindStep.
	checkedPortal *portal
	// portalSequence is the sequence of the last portal that was created before the step was queued.
	portalSequence uint64
	// heldDescription is the description that a parseStep asks the node to check.
	heldDescription *protocol.Description
}

func (s *step) isRemote() bool { return s.kind <= executeStep }

// batch collects the client's messages that need a node, so that everything up to Sync is one request.
// The responses to other messages are appended to client.output at once, and the results are merged in.
type batch struct {
	steps []step
	// messages and queries have one entry per remote step. The messages beyond the length are reused.
	messages []*protocol.Step
	queries  []*query
	size     int
	// treeBytes is the sum of query.treeBytes of the EXECUTE commands.
	treeBytes int
	// firstExecute is the index plus 1 in steps of the first executeStep, or 0.
	firstExecute int
	// executeSequence is portalSequence of the last executeStep.
	executeSequence uint64
	closed          []closedStatement
	// closedCursorCount and openPortals are the state of the portals at the last execution.
	closedCursorCount int
	openPortals       *protocol.OpenPortals

	// While the batch runs, deferred holds the output from the first step's offset on, and next is the
	// index of the step whose output is awaited.
	deferred []byte
	next     int
}

// closedStatement is a statement that the client has closed or replaced after stepCount steps. An error in one of those undoes that.
type closedStatement struct {
	statement *preparedStatement
	stepCount int
}

func (b *batch) isEmpty() bool { return len(b.steps) == 0 }

func (b *batch) looksReadOnly() bool {
	return !slices.ContainsFunc(b.queries, func(q *query) bool { return !q.startsLikeQuery })
}

func (c *client) addStep(s step) {
	s.outputOffset, s.portalSequence = len(c.output), c.portals.lastSequence
	c.batch.steps = append(c.batch.steps, s)
}

func (c *client) queueStep(s step) error {
	c.addStep(s)
	return c.runBatchIfFull()
}

func (c *client) runBatchIfFull() error {
	if b := &c.batch; len(b.steps) >= maxBatchSteps || b.size+len(c.output) >= maxBatchBytes {
		return c.runBatch(false)
	}
	return nil
}

// addMessage returns the node's part of a step for statement.
func (b *batch) addMessage(statement *preparedStatement) *protocol.Step {
	b.messages = slices.Grow(b.messages, 1)[:len(b.messages)+1]
	message := &b.messages[len(b.messages)-1]
	if *message == nil {
		*message = &protocol.Step{}
	}
	q := statement.query
	if description := statement.description; description != nil {
		if q.id == 0 {
			(*message).StatementStep = uint32(slices.Index(b.queries, q) + 1)
		}
		(*message).IsPinned = true
		(*message).ParameterTypes = description.ParameterTypes
		(*message).ColumnsHash = description.ColumnsHash
	} else {
		(*message).PinnedByStep, (*message).StatementStep = uint32(statement.parseStep), uint32(statement.parseStep)
	}
	if (*message).StatementStep == 0 && (q.id == 0 || statement.description == nil) {
		b.size += len(q.definition.Text)
	}
	b.queries = append(b.queries, q)
	return *message
}

func (c *client) queueParse(statement *preparedStatement) error {
	if !statement.query.isRemote() {
		if c.batch.isEmpty() {
			return nil
		}
		return c.queueStep(step{kind: registerStep, statement: statement})
	}
	held := statement.query.description.Load()
	message := c.batch.addMessage(statement)
	message.IsDescribeOnly = true
	message.ParameterTypes = held.GetParameterTypes()
	message.ColumnsHash = held.GetColumnsHash()
	statement.parseStep = len(c.batch.messages)
	return c.queueStep(step{kind: parseStep, statement: statement, heldDescription: held})
}

func (c *client) queueValidation(statement *preparedStatement) error {
	c.batch.addMessage(statement).IsDescribeOnly = true
	return c.queueStep(step{kind: validateStep, statement: statement})
}

// queueExecute queues statement with the binding of p, or with the arguments of an EXECUTE command.
func (c *client) queueExecute(p *portal, statement *preparedStatement, arguments []*protocol.Argument) error {
	if err := c.openBoundPortals(); err != nil {
		return err
	}
	c.addExecution(p, statement).Arguments = arguments
	for _, argument := range arguments {
		c.batch.size += argument.SizeVT()
	}
	c.batch.treeBytes += p.statement.query.treeBytes
	c.batch.executeSequence = c.portals.lastSequence
	return c.queueStep(step{kind: executeStep, statement: statement, portal: p})
}

// addExecution is addMessage for the next step, which runs statement with the binding of p.
func (c *client) addExecution(p *portal, statement *preparedStatement) *protocol.Step {
	b := &c.batch
	message := b.addMessage(statement)
	message.Binding, message.RowLimit, message.BoundParameters = p.binding, uint32(p.rowLimit), p.boundParameters
	// As in PostgreSQL, the statement of an EXECUTE command runs to its end.
	if p.rowLimit > 0 && statement == p.statement || p.isOpened && !p.isStarted {
		message.Cursor, p.mayBeOnNode = p.sequence, true
	}
	c.addPortalChanges(message)
	message.SendsRowDescription, message.StartsPipeline = p.isSimple, !c.transaction.isExplicit && !c.transaction.isImplicitBlock
	message.PositionOffset = uint32(p.positionOffset)
	// A queued statement may call set_config.
	if statement.settings != nil && statement.parseStep == 0 && (statement.settings != c.settings.Current || b.firstExecute > 0) {
		message.LiteralTimeZone, _ = statement.settings.Get("timezone")
	}
	if p.settings != nil && p.settings != c.settings.Current && statement == p.statement {
		message.BindSettings = &protocol.BindSettings{}
		message.BindSettings.SearchPath, _ = p.settings.Get("search_path")
		message.BindSettings.TimeZone, _ = p.settings.Get("timezone")
		b.size += len(message.BindSettings.SearchPath)
	}
	b.size += len(p.binding) + len(p.boundParameters)
	if b.firstExecute == 0 {
		b.firstExecute = len(b.steps) + 1
	}
	return message
}

// runBatch runs the queued steps, merges their results into the output, and commits if isLast. After an
// error the output ends where the error belongs.
func (c *client) runBatch(isLast bool) error { return c.runSteps(isLast, false) }

// flushBatch is runBatch for Sync and Flush. Only they may defer the loss of the transaction: any other caller has
// passed checkRunnable already, and would go on outside the transaction.
func (c *client) flushBatch() error { return c.runSteps(false, true) }

func (c *client) runSteps(isLast, mayDeferLoss bool) error {
	b, t := &c.batch, &c.transaction
	if b.isEmpty() && (t.link == nil || !isLast && !t.restoresSavepoint) {
		return nil
	}
	if !b.isEmpty() {
		start := b.steps[0].outputOffset
		b.deferred = append(b.deferred[:0], c.output[start:]...)
		c.output = c.output[:start]
	}
	err := c.finishStreaming(isLast)
	if err == nil && !c.exchange.isSentAhead && !t.restoresSavepoint {
		err = c.checkInterrupt()
	}
	if err == nil {
		err = c.exchangeBatch(isLast)
	}
	// Clients retry after a failed Execute but not after a failed Parse, so the loss of the transaction is
	// reported by its next statement, and the descriptions come from outside it.
	if err != nil && t.isLost && mayDeferLoss && !b.isEmpty() && b.firstExecute == 0 && b.next == 0 &&
		getErrorCode(err) == sqlerr.SerializationFailure && c.exchangeBatch(false) == nil {
		t.unreportedErr, err = err, nil
	}
	c.discardBatch()
	return err
}

// discardBatch forgets the steps, and the statements of those that did not run.
func (c *client) discardBatch() {
	b := &c.batch
	if b.isEmpty() {
		return
	}
	c.releaseNodeMemory()
	for _, s := range b.steps[:b.next] {
		if s.isRemote() && s.portal != nil {
			c.portals.releaseParameters(s.portal)
		}
	}
	for _, s := range b.steps[b.next:] {
		c.transaction.hasSkippedSteps = true
		if s.kind == parseStep || s.kind == registerStep {
			s.statement.parseStep = 0
			if name := s.statement.name; c.statements[name] == s.statement {
				c.removeStatement(name)
			}
			c.portals.removeFunc(func(p *portal) bool { return p.statement == s.statement })
			b.closed = slices.DeleteFunc(b.closed, func(closed closedStatement) bool { return closed.statement == s.statement })
		} else if s.isRemote() && s.portal != nil && s.portal.isStarted {
			c.portals.close(s.portal)
		}
	}
	for _, closed := range b.closed {
		if closed.stepCount > b.next {
			c.registerStatement(closed.statement)
		}
	}
	for _, message := range b.messages {
		*message = protocol.Step{}
	}
	clear(b.steps)
	clear(b.queries)
	if len(b.steps) > maxRetainedSteps || cap(b.deferred) > maxRetainedBytes {
		c.resetBatch()
	} else {
		*b = batch{steps: b.steps[:0], messages: b.messages[:0], queries: b.queries[:0], deferred: b.deferred[:0]}
	}
}

func (c *client) exchangeBatch(isLast bool) error {
	b := &c.batch
	reply, err := c.sendRequest(isLast)
	if err == nil {
		c.transaction.keptSavepoints = int(c.exchange.request.SavepointCount)
	}
	for copiedBytes := 0; err == nil; {
		for _, result := range reply.Results {
			if err := c.mergeResult(result); err != nil {
				return c.abandonRequest(err)
			}
		}
		if reply.State != protocol.Reply_PARTIAL && reply.State != protocol.Reply_NEEDS_INPUT {
			c.retractFailedStep(reply)
			return c.applyLastReply(reply)
		}
		continuation := &protocol.Continuation{}
		switch p, isLastStep := b.findSuspended(); {
		case p == nil && reply.State == protocol.Reply_PARTIAL && len(reply.Results) == 0: // a flush would prevent a replay
		case p == nil:
			c.flushOutput()
		// A write completes before it is reported as suspended, unless its rows would fill the buffer.
		case isLastStep && !isLast && (reply.SideEffects != protocol.SideEffects_WRITES || c.portals.usedBytes > maxPortalBytes/2):
			c.portals.streaming, p.hasSideEffects = p, reply.SideEffects != protocol.SideEffects_NONE
			return c.completeStep()
		default:
			continuation.DiscardsRows = p.isClosed || isLast && (isLastStep || !c.precedesSavepoint(p))
		}
		if reply.State == protocol.Reply_NEEDS_INPUT {
			c.readCopyData(continuation, copiedBytes)
			copiedBytes += len(continuation.Input)
		}
		if c.fatalErr != nil {
			return c.abandonRequest(c.fatalErr)
		}
		reply, err = c.continueRequest(continuation)
	}
	return err
}
