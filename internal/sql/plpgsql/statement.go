package plpgsql

import (
	"slices"
	"strconv"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// jumpTargets are the destinations that a block or a loop offers. next is nil for a block.
type jumpTargets struct {
	label      string
	exit, next *jump
}

func (c *compiler) parseOptions() {
	for c.accept("#") {
		if c.expectWord("variable_conflict", "print_strict_params") == "print_strict_params" {
			c.expectWord("on", "off")
			continue
		}
		policies := []string{RaiseConflict: "error", UseVariable: "use_variable", UseColumn: "use_column"}
		c.routine.conflictPolicy = ConflictPolicy(slices.Index(policies, c.expectWord(policies...)))
	}
}

// parseLabel returns the name in <<name>>, or "".
func (c *compiler) parseLabel() (label string) {
	if c.accept("<<") {
		label = c.parseName()
		c.expectWord(">>")
	}
	return label
}

// openScope starts the names and the jump targets of a block or a loop. The result ends them, and reads
// the optional end label.
func (c *compiler) openScope(targets jumpTargets) (closeScope func()) {
	outerNames := c.names
	c.declareLabel(targets.label)
	c.enclosing = append(c.enclosing, targets)
	return func() {
		c.names, c.enclosing = outerNames, c.enclosing[:len(c.enclosing)-1]
		if c.isAtName() {
			if endLabel := c.parseName(); endLabel != targets.label {
				raiseError(sqlerr.SyntaxError, `end label "%s" differs from block's label "%s"`, endLabel, targets.label)
			}
		}
	}
}

func (c *compiler) parseBlock(label string) action {
	exit := &jump{"EXIT"}
	closeScope := c.openScope(jumpTargets{label: label, exit: exit})
	var steps []action
	for c.accept("declare") {
		for !c.isAt("begin", "declare") {
			if initialize := c.parseDeclaration(); initialize != nil {
				steps = append(steps, initialize)
			}
		}
	}
	c.expectWord("begin")
	body := c.parseStatements()
	if c.accept("exception") {
		body = c.parseHandlers(body)
	}
	c.expectWord("end")
	closeScope()
	run := newSequence(append(steps, body))
	if label == "" {
		return run
	}
	return func(f *frame) error {
		if err := run(f); !exit.matches(err) {
			return err
		}
		return nil
	}
}

func newSequence(steps []action) action {
	if len(steps) == 1 {
		return steps[0]
	}
	return func(f *frame) error {
		for _, step := range steps {
			if err := step(f); err != nil {
				return err
			}
		}
		return nil
	}
}

// withLocation makes where the location of the errors of run, unless an inner statement fails.
func withLocation(where *location, run action) action {
	return func(f *frame) error {
		outer := f.location
		f.location = where
		err := run(f)
		if err == nil {
			f.location = outer
		}
		return err
	}
}

// parseStatements reads statements up to a word that ends a list of them.
func (c *compiler) parseStatements() action {
	if c.depth++; c.depth > MaxNesting {
		raiseError(sqlerr.StatementTooComplex, "PL/pgSQL nesting exceeds the limit of %d levels", MaxNesting)
	}
	var steps []action
	for !c.isAt("end", "else", "elsif", "elseif", "when", "exception") || c.isAtAssignment() {
		line := c.peek().line
		description, run := c.parseStatement()
		c.expectWord(";")
		steps = append(steps, withLocation(&location{line, "at " + description}, run))
	}
	c.depth--
	return newSequence(steps)
}

func (c *compiler) isAtAssignment() bool {
	return c.isAtName() && slices.Contains([]string{":=", "=", "[", "."}, c.peekAt(1).word)
}

// parseStatement reads a statement without its semicolon.
func (c *compiler) parseStatement() (description string, run action) {
	label := c.parseLabel()
	switch {
	case c.isAt("declare", "begin"):
		return "statement block", c.parseBlock(label)
	case c.isAt("loop", "while", "for", "foreach"):
		return c.parseLoop(label)
	case label != "":
		c.failAtToken()
	case c.isAtAssignment():
		return "assignment", c.parseAssignment()
	case c.accept("open"):
		return "OPEN", c.parseOpen()
	case c.accept("fetch"):
		return "FETCH", c.parseFetch(false)
	case c.accept("move"):
		return "MOVE", c.parseFetch(true)
	case c.accept("close"):
		return "CLOSE", c.parseClose()
	case c.isAt("commit", "rollback"):
		failUnsupported("transaction control")
	case c.accept("null"):
		return "NULL", newSequence(nil)
	case c.accept("if"):
		return "IF", c.parseIf()
	case c.accept("case"):
		return "CASE", c.parseCase()
	case c.accept("exit"):
		return "EXIT", c.parseJump(false)
	case c.accept("continue"):
		return "CONTINUE", c.parseJump(true)
	case c.accept("return"):
		return c.parseReturn()
	case c.accept("raise"):
		return "RAISE", c.parseRaise()
	case c.accept("assert"):
		return "ASSERT", c.parseAssert()
	case c.accept("get"):
		return "GET DIAGNOSTICS", c.parseGetDiagnostics()
	case c.accept("perform"):
		return "PERFORM", c.parsePerform()
	case c.accept("execute"):
		return "EXECUTE", c.parseExecute()
	}
	return "SQL statement", c.parseSQLStatement()
}

type branch struct {
	condition *expression
	body      action
}

func (c *compiler) parseBranch(condition *expression) branch {
	c.expectWord("then")
	return branch{condition, c.parseStatements()}
}

// parseConditionalEnd reads the optional ELSE part and END keyword, and returns the whole conditional.
func (c *compiler) parseConditionalEnd(keyword string, branches []branch, otherwise action) action {
	if c.accept("else") {
		otherwise = c.parseStatements()
	}
	c.expectWord("end")
	c.expectWord(keyword)
	return func(f *frame) error {
		for _, candidate := range branches {
			if isTrue, err := candidate.condition.isTrue(f); err != nil {
				return err
			} else if isTrue {
				return candidate.body(f)
			}
		}
		return otherwise(f)
	}
}

func (c *compiler) parseIf() action {
	var branches []branch
	for hasMore := true; hasMore; hasMore = c.accept("elsif", "elseif") {
		branches = append(branches, c.parseBranch(c.parseExpression("then")))
	}
	return c.parseConditionalEnd("if", branches, newSequence(nil))
}

func (c *compiler) parseCase() action {
	var steps []action
	var prefix, suffix string
	if !c.isAt("when") {
		// The operand's type is known only at run time, so it is kept as the field of a record variable.
		operand := c.parseExpression("when")
		holder := c.declareVariable("case operand "+strconv.Itoa(c.routine.slotCount), types.AnyRecord)
		prefix, suffix = `"`+holder.name+`".operand IN (`, "\n)"
		steps = append(steps, func(f *frame) error {
			value, valueType, err := operand.evaluateKnown(f)
			if err == nil {
				f.variables[holder.slot] = types.NewRecord(types.NewRecordType([]types.Field{{Name: "operand", Type: valueType}}), []types.Value{value})
			}
			return err
		})
	}
	var branches []branch
	for c.accept("when") {
		branches = append(branches, c.parseBranch(c.newExpression(prefix+c.readText("then")+suffix)))
	}
	return newSequence(append(steps, c.parseConditionalEnd("case", branches, func(*frame) error {
		return sqlerr.New(sqlerr.CaseNotFound, "case not found").WithHint("CASE statement is missing ELSE part.")
	})))
}

// parseJump reads the rest of EXIT or CONTINUE.
func (c *compiler) parseJump(isContinue bool) action {
	var label string
	if c.isAtName() {
		label = c.parseName()
	}
	destination := c.findJump(label, isContinue)
	if !c.accept("when") {
		return func(*frame) error { return destination }
	}
	condition := c.parseExpression(";")
	return func(f *frame) error {
		if isTrue, err := condition.isTrue(f); !isTrue {
			return err
		}
		return destination
	}
}

func (c *compiler) findJump(label string, isContinue bool) *jump {
	for _, targets := range slices.Backward(c.enclosing) {
		switch {
		case label == "" && targets.next == nil, label != "" && label != targets.label:
		case !isContinue:
			return targets.exit
		case targets.next == nil:
			raiseError(sqlerr.SyntaxError, `block label "%s" cannot be used in CONTINUE`, label)
		default:
			return targets.next
		}
	}
	if label == "" {
		raiseError(sqlerr.SyntaxError, "EXIT and CONTINUE without a label cannot be used outside a loop")
	}
	raiseError(sqlerr.SyntaxError, `there is no label "%s" attached to any block or loop enclosing this statement`, label)
	return nil
}
