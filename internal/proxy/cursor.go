package proxy

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/protocol/pgwire"
	"spate/internal/sql/sqlerr"
)

// Bits of DeclareCursorStmt.Options.
const (
	cursorBinary = 0x01
	cursorScroll = 0x02
	cursorHold   = 0x20
)

// runDeclare starts the query of a cursor, which is a named portal that only moves forward.
func (c *client) runDeclare(p *portal, statement *ast.DeclareCursorStmt) error {
	isHeld := statement.Options&cursorHold != 0
	if t := &c.transaction; !t.isExplicit && !t.isImplicitBlock && !isHeld {
		return newBlockRequiredError("DECLARE CURSOR")
	} else if statement.Options&(cursorScroll|cursorBinary) != 0 {
		return sqlerr.NewUnsupported("a SCROLL or BINARY cursor")
	} else if query := statement.Query.GetSelectStmt(); query.GetIntoClause() != nil {
		return sqlerr.New(sqlerr.SyntaxError, "SELECT ... INTO is not allowed here")
	} else if isHeld && len(query.GetLockingClause()) > 0 {
		return sqlerr.NewUnsupported("DECLARE CURSOR WITH HOLD with a locking clause").WithDetail("Holdable cursors must be READ ONLY.")
	}
	q, err := c.getNestedQuery(statement.Query, p.statement.query.definition.ParameterTypes)
	if err != nil {
		return err
	}
	// The parameters are those of DECLARE, and the rows are in the text format.
	binding := p.binding
	if len(binding) > 0 {
		binding = slices.Concat(binding[:len(binding)-len(p.resultFormats)-2], []byte{0, 0})
	}
	cursor, err := c.portals.add([]byte(statement.Portalname), &preparedStatement{query: q}, binding, false)
	if err != nil {
		return err
	}
	if err := c.queueParse(cursor.statement); err != nil {
		return err
	}
	cursor.isHeld = isHeld
	c.portals.addListing(cursor, statement.Portalname, p.statement.query.definition.Text)
	c.transaction.hasHeldCursors = c.transaction.hasHeldCursors || isHeld
	if err := c.queueOpen(cursor); err != nil {
		return err
	}
	if err := c.runBatch(false); err != nil || cursor.isStarted {
		return err
	}
	return sqlerr.New(sqlerr.FeatureNotSupported, "DECLARE CURSOR must not contain data-modifying statements in WITH")
}

// describeCursorParameters returns the parameter types of the query of a DECLARE, which has declared those of q.
func (c *client) describeCursorParameters(q *query) ([]byte, error) {
	if err := c.checkRunnable(q); err != nil {
		return nil, err
	}
	nested, err := c.getNestedQuery(q.command.GetDeclareCursorStmt().Query, q.definition.ParameterTypes)
	if err != nil {
		return nil, err
	}
	statement := &preparedStatement{query: nested}
	if err := c.queueParse(statement); err != nil {
		return nil, err
	}
	err = c.runBatch(false)
	return statement.description.GetParameterTypes(), err
}

// materializeHeldCursors must precede a commit. It buffers the remaining rows of the transaction's cursors WITH HOLD.
func (c *client) materializeHeldCursors() error {
	if !c.transaction.hasHeldCursors {
		return nil
	}
	if err := c.runBatch(false); err != nil {
		return err
	}
	err := c.finishStreaming(true)
	for _, p := range c.portals.list() {
		if err != nil || !p.isHeld || p.isClosed {
			continue
		}
		if p.hasRowsOnNode {
			err = cmp.Or(c.fetchFromNode(p, math.MaxInt), c.finishStreaming(true))
		}
		if !p.isCommitted {
			p.settingReads.finishEvaluation(c.settings.Current)
		}
		err = cmp.Or(err, p.deferredErr)
	}
	c.transaction.hasSkippedSteps = false // err is an error of the commit
	return err
}

func (c *client) findCursor(name string) (*portal, error) {
	if cursor := c.portals.named[name]; cursor != nil {
		return cursor, nil
	}
	return nil, sqlerr.New(sqlerr.InvalidCursorName, `cursor "%s" does not exist`, name)
}

// runFetch runs FETCH or MOVE.
func (c *client) runFetch(p *portal, statement *ast.FetchStmt) (tag string, err error) {
	cursor, err := c.findCursor(statement.Portalname)
	if err == nil && statement.Ismove && !cursor.isStarted { // a portal from Bind
		if err = c.openBoundPortals(); err == nil {
			err = c.runBatch(false)
		}
	}
	switch {
	case err != nil:
		return "", err
	case statement.Direction != ast.FetchDirection_FETCH_FORWARD || statement.HowMany <= 0:
		return "", sqlerr.NewUnsupported("moving a cursor other than forward")
	case !cursor.isStarted || cursor.statement.description == nil || !statement.Ismove && (len(cursor.resultFormats) > 0 || slices.Contains(p.resultFormats, 1)):
		return "", sqlerr.NewUnsupported("FETCH in the binary format, or from a portal that DECLARE did not create,")
	}
	var description []byte // precedes the first row or the tag, but not an error
	tag = "FETCH "
	if statement.Ismove {
		tag = "MOVE "
	} else if p.isSimple {
		description = pgwire.AppendRowDescription(nil, cursor.statement.description.Columns, nil)
	}
	rowCount, rowLimit := 0, int(min(statement.HowMany, math.MaxInt))
	cursor.isSuspended = false
	var formatted []byte
	err = c.fetchRows(cursor, rowLimit, func(messages []byte) (_ []byte, err error) {
		for err == nil && len(messages) > 0 && rowCount < rowLimit {
			var message []byte
			message, messages = pgwire.SplitMessage(messages)
			if message[0] == pgwire.DataRow {
				rowCount++
			}
			if message[0] == pgwire.NoticeResponse && statement.Ismove {
				c.output = append(c.output, message...)
			} else if message[0] != pgwire.CommandComplete && !statement.Ismove {
				c.output, description = append(c.output, description...), nil
				formatted = c.appendBuffered(formatted[:0], cursor, message)
				err = c.sendCommandOutput(p, formatted)
			}
		}
		cursor.isSuspended = rowCount == rowLimit
		return messages, err
	})
	if err == nil {
		c.output = append(c.output, description...)
	}
	return tag + strconv.Itoa(rowCount), err
}

func (c *client) runCloseCursor(name string) (tag string, err error) {
	if name == "" {
		c.portals.removeFunc(func(p *portal) bool { return p != c.portals.unnamed })
		return "CLOSE CURSOR ALL", nil
	}
	_, err = c.findCursor(name)
	if err == nil {
		c.portals.remove(name)
	}
	return "CLOSE CURSOR", err
}
