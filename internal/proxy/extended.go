package proxy

import (
	"encoding/binary"
	"hash/maphash"
	"unique"

	"spate/internal/base/spill"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
)

// maxStatementBytes bounds the estimated memory of one connection's prepared statements.
const maxStatementBytes = 64 << 20

// extendedHandlers is indexed by message type. A handler appends its output or queues a step.
var extendedHandlers = [256]func(*client, []byte) error{
	'P': (*client).handleParse,
	'B': (*client).handleBind,
	'D': (*client).handleDescribe,
	'E': (*client).handleExecute,
	'C': (*client).handleClose,
}

// preparedStatement is a connection's use of a query.
type preparedStatement struct {
	// name is interned, because the connections of a pool use the same names, which then stay in the CPU's cache.
	name       string
	nameHandle unique.Handle[string]
	query      *query
	// description is what the client has been or will be told, and never changes. It is nil for commands,
	// for statements of the simple protocol, and while parseStep is set.
	description *protocol.Description
	// parseStep is the index plus 1 of the queued step that describes the statement, or 0.
	parseStep int
	// settings are those under which the statement was prepared. They are nil in the simple protocol.
	settings *settings.Settings
	// typeNames holds, by index, the parameter types of a PREPARE command that are not built in.
	typeNames map[int]string
	// spilledText may be nil. Otherwise the text of query is empty until loadSpilledText.
	spilledText *spill.Queue
}

func (s *preparedStatement) getSize() int {
	if s.spilledText != nil {
		return s.spilledText.Len() + queryOverheadBytes
	}
	return len(s.name) + len(s.query.definition.Text) + queryOverheadBytes
}

func (c *client) getRecentSlot(nameHash uint64) **preparedStatement {
	return &c.recentStatements[nameHash%uint64(len(c.recentStatements))]
}

func (c *client) findStatement(name []byte) (*preparedStatement, error) {
	recent := c.getRecentSlot(maphash.Bytes(requestHashSeed, name))
	if statement := *recent; statement != nil && statement.name == string(name) {
		return statement, c.loadSpilledText(statement)
	}
	if statement := c.statements[string(name)]; statement != nil {
		*recent = statement
		return statement, c.loadSpilledText(statement)
	} else if len(name) == 0 {
		return nil, sqlerr.New(sqlerr.InvalidSQLStatementName, "unnamed prepared statement does not exist")
	}
	return nil, sqlerr.New(sqlerr.InvalidSQLStatementName, `prepared statement "%s" does not exist`, name)
}

// addStatement registers q under name, until a queued step fails before q has been described.
func (c *client) addStatement(name string, q *query, typeNames map[int]string) error {
	nameHandle := unique.Make(name)
	statement := &preparedStatement{name: nameHandle.Value(), nameHandle: nameHandle, query: q, settings: c.settings.Current, typeNames: typeNames}
	switch {
	case c.statements[name] != nil:
		return sqlerr.New(sqlerr.DuplicatePreparedStatement, `prepared statement "%s" already exists`, name)
	case c.statementBytes+statement.getSize() > maxStatementBytes:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "prepared statements exceed the limit of %d bytes per connection", maxStatementBytes)
	}
	retainedBytes := statement.getSize() + q.treeBytes
	if name != "" { // the unnamed statement only replaces the previous one
		retainedBytes += c.statementBytes + c.statementTreeBytes
	}
	// In a transaction block, a portal can keep the text in memory.
	willSpill := statement.isSpillable() && !c.transaction.isExplicit && !c.proxy.retainedMemory.texts.IsOverflowing()
	if !q.releasesMemory() && !willSpill {
		if err := c.proxy.retainedMemory.checkGrowth(retainedBytes); err != nil {
			return err
		}
	}
	c.registerStatement(statement)
	return c.queueParse(statement)
}

func (c *client) registerStatement(statement *preparedStatement) {
	c.pipeline.recordChange(statement)
	c.statements[statement.name] = statement
	if statement.isSpillable() {
		c.memory.spillableStatement = statement
	}
	c.statementBytes += statement.getSize()
	c.statementTreeBytes += statement.query.treeBytes
}

// closeStatement is removeStatement for a message that the server must ignore if a queued step fails.
func (c *client) closeStatement(name string) {
	if b, statement := &c.batch, c.statements[name]; statement != nil && !b.isEmpty() {
		b.closed = append(b.closed, closedStatement{statement, len(b.steps)})
	}
	c.removeStatement(name)
}

func (c *client) removeStatement(name string) {
	if statement := c.statements[name]; statement != nil {
		c.pipeline.recordChange(statement)
		c.statementBytes -= statement.getSize()
		c.statementTreeBytes -= statement.query.treeBytes
		delete(c.statements, name)
		*c.getRecentSlot(maphash.String(requestHashSeed, name)) = nil
	}
}

func (c *client) handleParse(body []byte) error {
	name, body, err := splitString(body)
	if err != nil {
		return err
	}
	text, body, err := splitString(body)
	if err != nil || len(body) < 2 || len(body) != 2+4*int(binary.BigEndian.Uint16(body)) {
		return pgwire.NewFormatError()
	}
	if len(name) == 0 {
		c.closeStatement("")
	}
	q, err := c.getQuery(text, body[2:])
	if err == nil {
		err = c.checkNewQuery(q)
	}
	if err == nil {
		err = c.addStatement(string(name), q, nil)
	}
	if err == nil {
		c.output = pgwire.BeginMessage(c.output, pgwire.ParseComplete)
	}
	return err
}

func (c *client) handleBind(body []byte) error {
	portalName, body, err := splitString(body)
	if err != nil {
		return err
	}
	statementName, body, err := splitString(body)
	if err != nil || len(body) == 0 {
		return pgwire.NewFormatError()
	}
	statement, err := c.findStatement(statementName)
	if err != nil {
		return err
	}
	if err := c.checkRunnable(statement.query); err != nil {
		return err
	}
	if err := c.runBatchIfFull(); err != nil { // it holds the checks of the earlier Bind messages
		return err
	}
	if err := c.binding.Decode(body); err != nil {
		return err
	}
	if description := statement.description; description != nil {
		err = c.binding.CheckCounts(len(description.ParameterTypes)/4, pgwire.CountColumns(description.Columns))
	} else if q := statement.query; !q.isRemote() && q.command.GetDeclareCursorStmt() == nil {
		err = c.binding.CheckCounts(len(statement.query.definition.ParameterTypes), 0)
	}
	if err != nil {
		return err
	}
	p, err := c.portals.add(portalName, statement, body, c.batch.isEmpty())
	if err != nil {
		return err
	}
	if len(portalName) > 0 {
		c.portals.bound = append(c.portals.bound, p)
		c.portals.addListing(p, string(portalName), statement.query.definition.Text)
	}
	if len(c.binding.Parameters) > 0 && statement.query.isRemote() {
		c.portals.unchecked = p
	}
	p.settings = c.settings.Current
	p.resultFormats = p.binding[len(p.binding)-len(c.binding.ResultFormats):]
	c.output = pgwire.BeginMessage(c.output, pgwire.BindComplete)
	return nil
}

// queueBindingCheck must precede the handling of each message. It makes a node validate the parameters of the last Bind
// message, unless the portal's Execute, which does that too, can still follow directly.
func (c *client) queueBindingCheck(messageType byte, body []byte) {
	p := c.portals.unchecked
	if p == nil {
		return
	}
	name, _, err := splitString(body)
	namesPortal := messageType == 'E'
	if messageType == 'D' {
		namesPortal, name, err = decodeTarget(body)
	}
	var target *portal
	if namesPortal && err == nil {
		target, _ = c.portals.find(name) // the handler reports the error
	}
	if target == p && messageType == 'D' {
		return
	}
	c.portals.unchecked = nil
	if target != p {
		message := c.batch.addMessage(p.statement)
		message.IsDescribeOnly, message.Binding = true, p.binding
		c.batch.size += len(p.binding)
		c.addStep(step{kind: bindStep, statement: p.statement, checkedPortal: p})
	}
}

// decodeTarget decodes the body of Describe or Close.
func decodeTarget(body []byte) (isPortal bool, name []byte, err error) {
	if len(body) == 0 || body[0] != 'P' && body[0] != 'S' {
		return false, nil, pgwire.NewFormatError()
	}
	name, err = decodeString(body[1:])
	return body[0] == 'P', name, err
}

func (c *client) handleDescribe(body []byte) error {
	isPortal, name, err := decodeTarget(body)
	if err != nil {
		return err
	}
	target := step{kind: describeStep}
	if !isPortal {
		target.statement, err = c.findStatement(name)
	} else {
		target.portal, err = c.findPortal(name)
	}
	if err != nil {
		return err
	}
	if isPortal {
		target.statement = target.portal.statement
	}
	statement := target.statement
	if statement.query.isRemote() {
		if err := c.checkRunnable(statement.query); err != nil {
			return err
		}
		if statement.description != nil && !isPortal {
			// The schema may have changed since Parse. For a portal, Execute finds that out.
			if err := c.queueValidation(statement); err != nil {
				return err
			}
		}
	}
	if statement.parseStep > 0 {
		return c.queueStep(target)
	}
	return c.sendDescription(&target)
}

// sendDescription responds to Describe.
func (c *client) sendDescription(target *step) error {
	description := target.statement.description
	if description == nil {
		var err error
		description, err = c.describeCommand(target.statement.query, target.portal == nil)
		if err != nil {
			return err
		}
	}
	var formats pgwire.Formats
	if target.portal != nil {
		formats = target.portal.resultFormats
	} else {
		start := len(c.output)
		c.output = pgwire.BeginMessage(c.output, pgwire.ParameterDescription)
		c.output = binary.BigEndian.AppendUint16(c.output, uint16(len(description.ParameterTypes)/4))
		c.output = pgwire.EndMessage(append(c.output, description.ParameterTypes...), start)
	}
	c.output = pgwire.AppendRowDescription(c.output, description.Columns, formats)
	return nil
}

func (c *client) handleExecute(body []byte) error {
	name, body, err := splitString(body)
	if err != nil || len(body) != 4 {
		return pgwire.NewFormatError()
	}
	rowLimit := max(0, int(int32(binary.BigEndian.Uint32(body))))
	p, err := c.findPortal(name)
	if err != nil {
		return err
	}
	if err := c.checkRunnable(p.statement.query); err != nil {
		return err
	}
	// A step that was queued since the Bind may open p, or change the settings.
	if !p.isStarted && (p.isOpened || p.sequence <= c.batch.executeSequence) {
		if err := c.runBatch(false); err != nil {
			return err
		}
	}
	if p.isStarted {
		return c.resumePortal(p, rowLimit)
	}
	t := &c.transaction
	p.rowLimit = rowLimit
	t.isImplicitBlock = t.hasExecuted
	t.hasExecuted = true
	switch q, err := p.statement.query, c.startPortal(p); {
	case err != nil:
		return err
	case q.isCopy: // a Sync that follows is ignored during COPY FROM STDIN, so it must not commit
		return c.runBatch(false)
	case q.isStandalone && !t.isExplicit:
		return c.commitTransaction()
	}
	return nil
}

func (c *client) handleClose(body []byte) error {
	isPortal, name, err := decodeTarget(body)
	if err != nil {
		return err
	}
	if !isPortal {
		c.closeStatement(string(name))
	} else {
		_, _ = c.findPortal(name) // no replay can restore an earlier portal
		// If the portal outlives an error in a queued step, that error must skip this message.
		if p := c.portals.named[string(name)]; p != nil && (p.isCommitted || c.precedesSavepoint(p)) {
			if err := c.runBatch(false); err != nil {
				return err
			}
		}
		c.portals.remove(string(name))
	}
	c.output = pgwire.BeginMessage(c.output, pgwire.CloseComplete)
	return nil
}
