package plpgsql

import (
	"errors"
	"slices"
	"strings"

	"spate/internal/kv"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// isCatchable reports whether err belongs to the statement. A conflict, a redirect, a cancellation and any
// other failure below SQL concern the whole transaction, so they pass through handlers unchanged.
func isCatchable(err error) bool {
	cause := sqlerr.Convert(err).Unwrap()
	_, isLimit := errors.AsType[*kv.LimitError](cause)
	_, isDuplicate := errors.AsType[*kv.KeyExistsError](cause)
	return cause == nil || isLimit || isDuplicate || errors.Is(cause, kv.ErrLockUnavailable)
}

// annotateError adds a line of context, and drops the position, which refers to embedded text.
func annotateError(err error, format string, arguments ...any) error {
	if !isCatchable(err) {
		return err
	}
	converted := sqlerr.Convert(err)
	converted.Position = 0
	return converted.WithContext(format, arguments...)
}

// locateError adds the current statement to the context of err.
func (f *frame) locateError(err error) error {
	if f.location == nil {
		return err
	}
	return annotateError(err, "PL/pgSQL function %s line %d %s", f.routine.signature, f.location.line, f.location.description)
}

type handler struct {
	// conditions holds SQLSTATE codes, and otherConditions for OTHERS.
	conditions []sqlerr.Code
	body       action
}

const otherConditions = "others"

func (h handler) matches(code sqlerr.Code) bool {
	return slices.ContainsFunc(h.conditions, func(condition sqlerr.Code) bool {
		if condition == otherConditions {
			return code != sqlerr.QueryCanceled && code != sqlerr.AssertFailure
		}
		return code == condition || strings.HasSuffix(condition, "000") && strings.HasPrefix(code, condition[:2])
	})
}

func isSQLState(text string) bool {
	return len(text) == 5 && strings.Trim(text, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
}

// lookupCondition accepts a condition name or an SQLSTATE.
func lookupCondition(text string) (sqlerr.Code, error) {
	if code, ok := sqlerr.LookupCondition(text); ok {
		return code, nil
	}
	if !isSQLState(text) {
		return "", sqlerr.New(sqlerr.UndefinedObject, `unrecognized exception condition "%s"`, text)
	}
	return text, nil
}

// parseCondition returns the condition name or the SQLSTATE as written.
func (c *compiler) parseCondition() string {
	if !c.accept("sqlstate") {
		return c.parseName()
	}
	code := c.parseString()
	if !isSQLState(code) {
		raiseError(sqlerr.SyntaxError, `invalid SQLSTATE code "%s"`, code)
	}
	return code
}

// parseHandlers reads the clauses after EXCEPTION, and returns body guarded by them.
func (c *compiler) parseHandlers(body action) action {
	state, message := c.declareVariable("sqlstate", types.Text), c.declareVariable("sqlerrm", types.Text)
	state.isConstant, message.isConstant = true, true
	var handlers []handler
	for len(handlers) == 0 || c.isAt("when") {
		var h handler
		for separator := "when"; !c.accept("then"); separator = "or" {
			c.expectWord(separator)
			condition := c.parseCondition()
			if condition != otherConditions {
				condition = must(lookupCondition(condition))
			}
			h.conditions = append(h.conditions, condition)
		}
		h.body = c.parseStatements()
		handlers = append(handlers, h)
	}
	return func(f *frame) error {
		savepoint, restoreSettings := f.host.CreateSavepoint(), f.host.SaveSettings()
		openCount := f.openCount
		err := body(f)
		_, isJump := err.(*jump) //nolint:errorlint // A jump is never wrapped.
		if err := f.host.LeaveExceptionBlock(err == nil || isJump); err != nil {
			return err
		}
		if err == nil || isJump || !isCatchable(err) || f.host.GetContext().Err() != nil {
			return err
		}
		caught := sqlerr.Convert(f.locateError(err))
		index := slices.IndexFunc(handlers, func(h handler) bool { return h.matches(caught.Code) })
		if index < 0 || caught.Routine == sqlerr.NameLimitRoutine {
			return err
		}
		restoreSettings()
		f.closeCursorsSince(openCount)
		if err := f.host.RollbackTo(f.host.GetContext(), savepoint); err != nil {
			return err
		}
		f.variables[state.slot], f.variables[message.slot] = types.NewText(caught.Code), types.NewText(caught.Message)
		defer func(outer *sqlerr.Error) { f.handled = outer }(f.handled)
		f.handled = caught
		return handlers[index].body(f)
	}
}

// errorFields maps the options of RAISE to the fields of an error, and stackedItems maps the items of
// GET STACKED DIAGNOSTICS to those options.
var (
	errorFields = map[string]func(*sqlerr.Error) *string{
		"errcode":    func(e *sqlerr.Error) *string { return &e.Code },
		"message":    func(e *sqlerr.Error) *string { return &e.Message },
		"detail":     func(e *sqlerr.Error) *string { return &e.Detail },
		"hint":       func(e *sqlerr.Error) *string { return &e.Hint },
		"column":     func(e *sqlerr.Error) *string { return &e.Column },
		"constraint": func(e *sqlerr.Error) *string { return &e.Constraint },
		"datatype":   func(e *sqlerr.Error) *string { return &e.DataType },
		"table":      func(e *sqlerr.Error) *string { return &e.Table },
		"schema":     func(e *sqlerr.Error) *string { return &e.Schema },
	}
	stackedItems = map[string]string{
		"returned_sqlstate": "errcode", "message_text": "message", "pg_exception_detail": "detail",
		"pg_exception_hint": "hint", "column_name": "column", "constraint_name": "constraint",
		"pg_datatype_name": "datatype", "table_name": "table", "schema_name": "schema",
	}
)

func newNoHandlerError(statement string) error {
	return sqlerr.New(sqlerr.StackedDiagnosticsAccessedWithoutActiveHandler, "%s cannot be used outside an exception handler", statement)
}

func (c *compiler) parseGetDiagnostics() action {
	isStacked := !c.accept("current") && c.accept("stacked")
	c.expectWord("diagnostics")
	var steps []action
	for hasMore := true; hasMore; hasMore = c.accept(",") {
		destination := c.parseTarget()
		c.expectWord("=", ":=")
		switch option := stackedItems[c.peek().word]; {
		case !isStacked && c.isAt("row_count"):
			steps = append(steps, func(f *frame) error { return destination.assign(f, types.NewInt(f.rowCount), types.Int8) })
		case !isStacked && c.isAt("pg_context", "pg_routine_oid"):
			failUnsupported("GET DIAGNOSTICS " + c.peek().word)
		case isStacked && option != "":
			steps = append(steps, newStackedAssignment(destination, errorFields[option]))
		case isStacked && c.isAt("pg_exception_context"):
			steps = append(steps, newStackedAssignment(destination, func(e *sqlerr.Error) *string { return &e.Context }))
		default:
			c.failAtToken()
		}
		c.position++
	}
	return newSequence(steps)
}

func newStackedAssignment(destination *target, getField func(*sqlerr.Error) *string) action {
	return func(f *frame) error {
		if f.handled == nil {
			return newNoHandlerError("GET STACKED DIAGNOSTICS")
		}
		return destination.assign(f, types.NewText(*getField(f.handled)), types.Text)
	}
}
