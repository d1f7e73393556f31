package plpgsql

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// rowSource is a static or a dynamic statement. prepare loads f.parameters for it.
type rowSource interface {
	prepare(f *frame) (*preparedSQL, error)
}

// resultSet is the outcome of a statement. Its values lie in frame.rows.
type resultSet struct {
	// rowType is nil for a statement that returns no rows.
	rowType *types.Type
	values  []types.Value
	// count is the number of rows in values. affectedCount is the statement's own count.
	count, affectedCount int64
}

func (r *resultSet) getRow(index int64) []types.Value {
	width := int64(len(r.rowType.Fields))
	return r.values[index*width : (index+1)*width]
}

// fetchRows runs a statement and appends at most limit rows to f.rows, which the caller truncates again.
func (f *frame) fetchRows(source rowSource, limit int64) (resultSet, error) {
	prepared, err := source.prepare(f)
	if err != nil || prepared.statement == nil {
		return resultSet{}, err
	}
	start := len(f.rows.values)
	f.rows.remainingCount = limit
	var sink RowSink = &f.rows
	if limit == 0 {
		sink = discardingSink{}
	}
	affectedCount, err := prepared.statement.Run(f.host, f.parameters, sink)
	return resultSet{prepared.resultType, f.rows.values[start:], limit - f.rows.remainingCount, affectedCount}, err
}

func newNoRowsError() error {
	return sqlerr.New(sqlerr.InvalidCursorDefinition, "cannot open a statement that returns no rows as cursor")
}

// parseRowSource reads a query, or EXECUTE with its arguments, up to terminator.
func (c *compiler) parseRowSource(terminator string, usage RowUsage) rowSource {
	if !c.accept("execute") {
		statement, _ := c.newStatement(c.readText(terminator))
		statement.usage = usage
		return statement
	}
	dynamic := &dynamicSQL{text: c.parseExpression("using", terminator), usage: usage}
	if c.accept("using") {
		dynamic.arguments = c.parseExpressionList(terminator)
	}
	return dynamic
}

// newStatement checks the syntax of text.
func (c *compiler) newStatement(text string) (*embeddedSQL, *ast.Node) {
	created := &embeddedSQL{text: text, names: c.names, isStatement: true}
	c.routine.embedded = append(c.routine.embedded, created)
	return created, must(parser.ParseOne(text))
}

// command is a statement whose rows go to INTO, or nowhere.
type command struct {
	source  rowSource
	targets targetList
	// isStrict requires exactly one row, and isUnique at most one.
	isStrict, isUnique bool
	setsFound          bool
	// unusedRowsError is returned if the statement has rows but no targets. It may be nil.
	unusedRowsError error
}

func (c *compiler) parsePerform() action {
	statement, _ := c.newStatement("SELECT " + c.readText(";"))
	return (&command{source: statement, setsFound: true}).run
}

func (c *compiler) parseInto(into *command) {
	if into.targets != nil {
		raiseError(sqlerr.SyntaxError, "INTO specified more than once")
	}
	into.isStrict = c.accept("strict")
	into.targets = c.parseTargetList()
}

func (c *compiler) parseSQLStatement() action {
	if !c.peek().isName {
		c.failAtToken()
	}
	into := &command{unusedRowsError: sqlerr.New(sqlerr.SyntaxError, "query has no destination for result data").
		WithHint("If you want to discard the results of a SELECT, use PERFORM instead.")}
	var text strings.Builder
	start := c.peek().start
	for !c.isAt(";") {
		previous := c.peek()
		if previous.isEnd() {
			c.failAtToken()
		}
		if c.position++; c.isAt("into") && !slices.Contains([]string{"insert", "merge", "as", "."}, previous.word) {
			text.WriteString(c.body[start:previous.end] + " ")
			c.position++
			c.parseInto(into)
			start = c.peek().start
		}
	}
	text.WriteString(c.body[start:c.peek().start])

	statement, node := c.newStatement(text.String())
	into.source = statement
	switch node.GetNode().(type) {
	case *ast.Node_SelectStmt:
		into.setsFound, statement.usage.Limit = true, into.getRowLimit()
	case *ast.Node_InsertStmt, *ast.Node_UpdateStmt, *ast.Node_DeleteStmt, *ast.Node_MergeStmt:
		into.setsFound, into.isUnique = true, true
	case *ast.Node_CallStmt:
		into.unusedRowsError = sqlerr.NewUnsupported("CALL of a procedure with output arguments in PL/pgSQL")
	case *ast.Node_TransactionStmt:
		failUnsupported("transaction control")
	}
	return into.run
}

func (c *compiler) parseExecute() action {
	dynamic := &dynamicSQL{text: c.parseExpression("into", "using", ";"), runEarlier: runAndDiscardRows}
	into := &command{source: dynamic}
	for {
		switch {
		case c.accept("into"):
			c.parseInto(into)
		case dynamic.arguments == nil && c.accept("using"):
			dynamic.arguments = c.parseExpressionList("into", ";")
		default:
			return into.run
		}
	}
}

// getRowLimit returns the number of rows that c keeps.
func (c *command) getRowLimit() int64 {
	_, isDynamic := c.source.(*dynamicSQL)
	switch {
	case c.targets == nil:
		return 0
	case isDynamic: // EXECUTE always runs to completion.
		return unlimitedRows
	case c.isStrict || c.isUnique:
		return 2
	}
	return 1
}

func (c *command) run(f *frame) error {
	defer f.rows.truncate(f.rows.getMark())
	result, err := f.fetchRows(c.source, c.getRowLimit())
	if err != nil {
		return err
	}
	if f.rowCount = result.affectedCount; c.targets != nil {
		f.rowCount = result.count
	}
	if c.setsFound {
		f.setFound(f.rowCount > 0)
	}
	switch {
	case c.targets == nil && result.rowType != nil:
		return c.unusedRowsError
	case c.targets == nil:
		return nil
	case result.rowType == nil:
		return sqlerr.New(sqlerr.SyntaxError, "INTO used with a command that cannot return data")
	case result.count == 0 && c.isStrict:
		return sqlerr.New(sqlerr.NoDataFound, "query returned no rows")
	case result.count == 0:
		return c.targets.assignRow(f, nil, result.rowType)
	case result.count > 1 && (c.isStrict || c.isUnique):
		return sqlerr.New(sqlerr.TooManyRows, "query returned more than one row").
			WithHint("Make sure the query returns a single row, or use LIMIT 1.")
	}
	return c.targets.assignRow(f, result.getRow(0), result.rowType)
}

// dynamicSQL is the operand of EXECUTE. It is compiled at each execution.
type dynamicSQL struct {
	text      *expression
	arguments []*expression
	usage     RowUsage
	// runEarlier runs each statement of the text but the last, with f.parameters. It is nil for a cursor, which takes only one.
	runEarlier func(f *frame, prepared *preparedSQL) error
}

// runAndDiscardRows runs prepared with f.parameters.
func runAndDiscardRows(f *frame, prepared *preparedSQL) error {
	_, err := prepared.statement.Run(f.host, f.parameters, discardingSink{})
	return err
}

// prepare runs all statements of the text but the last, and compiles that one.
func (d *dynamicSQL) prepare(f *frame) (*preparedSQL, error) {
	text, err := d.text.evaluateText(f)
	if err != nil {
		return nil, err
	}
	if text.IsNull() {
		return nil, sqlerr.New(sqlerr.NullValueNotAllowed, "query string argument of EXECUTE is null")
	}
	values, scope := make([]types.Value, len(d.arguments)), argumentScope{make([]*types.Type, len(d.arguments)), f.routine.definition.HasOldBinding}
	for index, argument := range d.arguments {
		if values[index], scope.argumentTypes[index], err = argument.evaluateKnown(f); err != nil {
			return nil, err
		}
	}
	statements, err := f.host.ParseStatements(text.Text())
	if err != nil {
		return nil, err
	}
	if len(statements) > 1 && d.runEarlier == nil {
		return nil, sqlerr.New(sqlerr.InvalidCursorDefinition, "cannot open multi-query plan as cursor")
	}
	prepared := new(preparedSQL)
	for index, statement := range statements {
		if prepared.statement != nil {
			f.parameters = values
			if err := d.runEarlier(f, prepared); err != nil {
				return nil, err
			}
		}
		if statement.Node.GetTransactionStmt() != nil || statement.Node.GetSelectStmt().GetIntoClause() != nil {
			return nil, sqlerr.NewUnsupported("EXECUTE of a transaction command or of SELECT ... INTO")
		}
		prepared = new(preparedSQL)
		var usage RowUsage
		if index == len(statements)-1 {
			usage = d.usage
		}
		if err := prepared.compileStatement(f.host, statement.Text, scope, usage); err != nil {
			return nil, err
		}
	}
	f.parameters = values
	return prepared, nil
}

// argumentScope is the Scope of EXECUTE: the types of the USING arguments, and no variables.
type argumentScope struct {
	argumentTypes []*types.Type
	hasOldBinding bool
}

func (argumentScope) ResolveName([]string) (Parameter, bool, error) { return Parameter{}, false, nil }

func (s argumentScope) ResolveNumber(number int) (Parameter, bool) {
	if number < 1 || number > len(s.argumentTypes) {
		return Parameter{}, false
	}
	return Parameter{Index: number - 1, Type: s.argumentTypes[number-1]}, true
}

func (argumentScope) GetConflictPolicy() ConflictPolicy { return UseColumn }

func (s argumentScope) HasOldBinding() bool { return s.hasOldBinding }
