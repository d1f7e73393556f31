package plpgsql

import (
	"slices"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// A cursor belongs to one call, and holds the rows that its query has returned. See journal/decisions/plpgsql.md.

// cursorDeclaration is the part of a cursor variable that its declaration fixes. query is nil for a refcursor.
type cursorDeclaration struct {
	// loopQuery is query as a FOR loop runs it.
	query, loopQuery *embeddedSQL
	arguments        []*variable
	isForwardOnly    bool
}

// cursorState exists from the first OPEN of a variable until its block starts again.
type cursorState struct {
	rowType *types.Type
	rows    rowBuffer
	// statement is the query of OPEN. query is set while it can return further rows, of which a fetch needs those up to neededCount.
	statement   Statement
	query       Cursor
	neededCount int64
	// position is 0 before the first row, and rowCount+1 after the last.
	rowCount, position int64
	// err is the error of the row after the last. hasFailed is set once a fetch has reached that.
	err       error
	hasFailed bool
	// number is frame.openCount after the OPEN.
	number                            int
	isClosed, isInLoop, isForwardOnly bool
}

func (s *cursorState) AddRow(row []types.Value) (hasCapacity bool, err error) {
	s.rowCount++
	return s.rowCount < s.neededCount, s.rows.appendValues(row)
}

// readRows continues the query until it has returned rowCount rows in total, or has ended.
func (s *cursorState) readRows(rowCount int64) {
	if s.query == nil || s.rowCount >= rowCount {
		return
	}
	if s.neededCount = rowCount; s.statement.IsSorted() {
		s.neededCount = unlimitedRows
	}
	var hasEnded bool
	if hasEnded, s.err = s.query.Fetch(); hasEnded {
		s.query = nil
	}
}

func (s *cursorState) close() {
	if s.query != nil {
		s.query.Close()
	}
	if s.statement != nil {
		s.rows.truncate(bufferMark{})
	}
	*s = cursorState{isClosed: true}
}

func (c *compiler) isAtCursorType() bool { return c.isAt("cursor", "scroll", "no", "refcursor") }

func (c *compiler) parseScrollOption() (isForwardOnly bool) {
	if c.accept("no") {
		return c.expectWord("scroll") != ""
	}
	c.accept("scroll")
	return false
}

// parseCursorDeclaration reads what follows the name of a cursor variable.
func (c *compiler) parseCursorDeclaration(name string) action {
	declaration := new(cursorDeclaration)
	if !c.accept("refcursor") {
		declaration.isForwardOnly = c.parseScrollOption()
		c.expectWord("cursor")
		outerNames := c.names
		c.declareLabel(name)
		for hasMore := c.accept("("); hasMore; hasMore = c.expectWord(",", ")") == "," {
			declaration.arguments = append(declaration.arguments, c.declareVariable(c.parseName(), c.parseType()))
		}
		c.expectWord("for", "is")
		declaration.query, _ = c.newStatement(c.readText(";"))
		declaration.loopQuery = &embeddedSQL{text: declaration.query.text, names: c.names, isStatement: true, usage: RowUsage{IsLoop: true, IsCursor: true}}
		declaration.query.usage, c.names = RowUsage{IsCursor: true}, outerNames
	} else if !c.isAt(";") {
		failUnsupported("a refcursor with a name")
	}
	c.expectWord(";")
	declared := c.declareVariable(name, types.Text)
	declared.cursor = declaration
	return func(f *frame) error {
		if state := f.cursors[declared]; state != nil {
			state.close()
			delete(f.cursors, declared)
		}
		return nil
	}
}

func (c *compiler) parseCursorVariable() *variable {
	names := c.parseQualifiedName()
	found, field := c.names.resolve(names)
	if found == nil {
		raiseError(sqlerr.SyntaxError, `"%s" is not a known variable`, strings.Join(names, "."))
	} else if found.cursor == nil || field != "" {
		raiseError(sqlerr.DatatypeMismatch, `variable "%s" must be of type cursor or refcursor`, found.name)
	}
	return found
}

// parseCursorArguments returns the action that assigns the arguments of the bound cursor v.
func (c *compiler) parseCursorArguments(v *variable) action {
	arguments := v.cursor.arguments
	steps := make([]action, len(arguments))
	for number, hasMore := 0, c.accept("("); hasMore; number, hasMore = number+1, c.expectWord(",", ")") == "," {
		index := number
		if next := c.peekAt(1).word; next == ":=" || next == "=>" {
			name := c.parseName()
			c.position++
			index = slices.IndexFunc(arguments, func(argument *variable) bool { return argument.name == name })
		}
		if index < 0 || index >= len(steps) || steps[index] != nil {
			raiseError(sqlerr.SyntaxError, `argument %d of cursor "%s" is unknown or repeated`, number+1, v.name)
		}
		steps[index] = newAssignment(newTarget(arguments[index], ""), c.parseExpression(",", ")"))
	}
	if slices.ContainsFunc(steps, func(step action) bool { return step == nil }) {
		raiseError(sqlerr.SyntaxError, `not enough arguments for cursor "%s"`, v.name)
	}
	return newSequence(steps)
}

func (f *frame) checkCursorClosed(v *variable) error {
	if state := f.cursors[v]; state != nil && !state.isClosed {
		return sqlerr.New(sqlerr.DuplicateCursor, `cursor "%s" already in use`, v.name)
	}
	return nil
}

func (f *frame) addCursor(v *variable, state *cursorState) {
	if f.cursors == nil {
		f.cursors = map[*variable]*cursorState{}
	}
	f.openCount++
	f.cursors[v], state.number = state, f.openCount
}

// closeCursorsSince closes the cursors that were opened after f.openCount had the value openCount.
func (f *frame) closeCursorsSince(openCount int) {
	for _, state := range f.cursors {
		if state.number > openCount {
			state.close()
		}
	}
}

func (f *frame) findOpenCursor(v *variable) (*cursorState, error) {
	switch state := f.cursors[v]; {
	case state == nil:
		return nil, sqlerr.New(sqlerr.NullValueNotAllowed, `cursor variable "%s" is null`, v.name)
	case state.isClosed:
		return nil, sqlerr.New(sqlerr.InvalidCursorName, `cursor "%s" does not exist`, v.name)
	case state.isInLoop:
		return nil, sqlerr.NewUnsupported("FETCH, MOVE or CLOSE of a cursor within its FOR loop")
	default:
		return state, nil
	}
}

func (c *compiler) parseOpen() action {
	v := c.parseCursorVariable()
	var source rowSource = v.cursor.query
	assignArguments, isForwardOnly := newSequence(nil), v.cursor.isForwardOnly
	if v.cursor.query != nil {
		assignArguments = c.parseCursorArguments(v)
	} else {
		isForwardOnly = c.parseScrollOption()
		c.expectWord("for")
		source = c.parseRowSource(";", RowUsage{IsCursor: true})
	}
	return newSequence([]action{func(f *frame) error { return f.checkCursorClosed(v) }, assignArguments, func(f *frame) error {
		prepared, err := source.prepare(f)
		switch {
		case err != nil:
			return err
		case prepared.resultType == nil:
			return newNoRowsError()
		case prepared.statement.HasSideEffects():
			return sqlerr.NewUnsupported("OPEN of a query that has side effects or locks rows").WithHint("Use a FOR loop.")
		}
		state := &cursorState{
			rowType: prepared.resultType, statement: prepared.statement, rows: rowBuffer{stack: f.stack}, neededCount: unlimitedRows, isForwardOnly: isForwardOnly,
		}
		if err := state.startQuery(f); err != nil {
			state.rows.truncate(bufferMark{})
			return err
		}
		f.addCursor(v, state)
		return nil
	}})
}

// startQuery reads all rows unless the query is incremental. Only the error of a row waits for its FETCH.
func (s *cursorState) startQuery(f *frame) (err error) {
	if s.statement.IsIncremental() {
		if err = s.statement.CheckConstants(f.host, f.parameters); err == nil {
			s.query, err = s.statement.Open(f.host, f.parameters, s)
		}
		return err
	}
	if _, s.err = s.statement.Run(f.host, f.parameters, s); s.err == nil || !isRowError(s.err) {
		return s.err
	}
	return s.statement.CheckConstants(f.host, f.parameters)
}

// isRowError reports whether the values of one row have caused err: a cardinality violation, a data exception, or a domain's constraint.
func isRowError(err error) bool {
	return isCatchable(err) && slices.Contains([]string{"21", "22", "23"}, sqlerr.GetCode(err)[:2])
}

func (c *compiler) parseClose() action {
	v := c.parseCursorVariable()
	return func(f *frame) error {
		state, err := f.findOpenCursor(v)
		if err == nil {
			state.close()
		}
		return err
	}
}

func (c *compiler) isAtCursorFor() bool {
	defer func(start int) { c.position = start }(c.position)
	if c.position++; !c.accept("in") || !c.isAtName() {
		return false
	}
	found, _ := c.names.resolve(c.parseQualifiedName())
	return found != nil && found.cursor != nil && c.isAt("(", "loop")
}

func (c *compiler) parseCursorFor(l *loop) action {
	name := c.parseName()
	c.expectWord("in")
	v := c.parseCursorVariable()
	if v.cursor.query == nil {
		raiseError(sqlerr.SyntaxError, "cursor FOR loop must use a bound cursor variable")
	}
	assignArguments := c.parseCursorArguments(v)
	rows := &queryLoop{loop: l, targets: targetList{newTarget(c.declareVariable(name, types.AnyRecord), "")}, source: v.cursor.loopQuery, isCursor: true}
	return newSequence([]action{func(f *frame) error { return f.checkCursorClosed(v) }, assignArguments, func(f *frame) error {
		defer func(previous *cursorState) {
			if f.cursors[v] = previous; previous == nil {
				delete(f.cursors, v)
			}
		}(f.cursors[v])
		f.addCursor(v, &cursorState{isInLoop: true})
		return rows.run(f)
	}})
}
