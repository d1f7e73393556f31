package plpgsql

import (
	"cmp"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type raiseStatement struct {
	// severity is empty for an exception.
	severity string
	// condition is a condition name or an SQLSTATE, or empty.
	condition string
	// literals holds the text around the placeholders of the format, one more than arguments.
	literals  []string
	arguments []*expression
	options   []raiseOption
}

type raiseOption struct {
	name  string
	value *expression
}

func (c *compiler) parseRaise() action {
	if c.isAt(";") {
		return func(f *frame) error {
			if f.handled == nil {
				return newNoHandlerError("RAISE without parameters")
			}
			f.location = nil // The error already has its original location.
			return f.handled
		}
	}
	var raise raiseStatement
	if level := c.peek().word; !c.accept("exception") && c.accept("warning", "notice", "info", "log", "debug") {
		raise.severity = strings.ToUpper(level)
	}
	switch {
	case c.peek().kind == ast.Token_SCONST:
		if raise.literals = splitFormat(c.parseString()); c.accept(",") {
			raise.arguments = c.parseExpressionList("using", ";")
		}
		if len(raise.arguments) != len(raise.literals)-1 {
			raiseError(sqlerr.SyntaxError, "RAISE has %d parameters, but its format has %d placeholders", len(raise.arguments), len(raise.literals)-1)
		}
	case !c.isAt("using"):
		raise.condition = c.parseCondition()
		must(lookupCondition(raise.condition))
	}
	for hasMore := c.accept("using"); hasMore; hasMore = c.accept(",") {
		name := c.peek().word
		if errorFields[name] == nil {
			c.failAtToken()
		}
		c.position++
		c.expectWord("=", ":=")
		raise.options = append(raise.options, raiseOption{name, c.parseExpression(",", ";")})
	}
	return raise.run
}

// splitFormat splits at each %, except that %% is a percent sign.
func splitFormat(format string) (literals []string) {
	// A string constant never contains a zero byte.
	for literal := range strings.SplitSeq(strings.ReplaceAll(format, "%%", "\x00"), "%") {
		literals = append(literals, strings.ReplaceAll(literal, "\x00", "%"))
	}
	return literals
}

func (r *raiseStatement) run(f *frame) error {
	raised := &sqlerr.Error{Severity: r.severity, Code: r.condition, Routine: sqlerr.RaiseRoutine}
	for index, literal := range r.literals {
		if raised.Message += literal; index < len(r.arguments) {
			text, err := r.arguments[index].evaluateText(f)
			if err != nil {
				return err
			}
			if text.IsNull() {
				text = types.NewText("<NULL>")
			}
			if err := types.CheckValueSize(int64(len(raised.Message) + len(text.Text()))); err != nil {
				return err
			}
			raised.Message += text.Text()
		}
	}
	for _, option := range r.options {
		text, err := option.value.evaluateText(f)
		field := errorFields[option.name](raised)
		switch {
		case err != nil:
			return err
		case text.IsNull():
			return sqlerr.New(sqlerr.NullValueNotAllowed, "RAISE statement option cannot be null")
		case *field != "":
			return sqlerr.New(sqlerr.SyntaxError, "RAISE option already specified: %s", strings.ToUpper(option.name))
		}
		*field = text.Text()
	}
	switch r.severity {
	case "":
		raised.Code = cmp.Or(raised.Code, sqlerr.RaiseException)
	case "WARNING":
		raised.Code = cmp.Or(raised.Code, sqlerr.Warning)
	default:
		raised.Code = cmp.Or(raised.Code, sqlerr.SuccessfulCompletion)
	}
	if r.literals == nil {
		raised.Message = cmp.Or(raised.Message, raised.Code)
	}
	var err error
	if raised.Code, err = lookupCondition(raised.Code); err != nil {
		return err
	}
	if r.severity == "" {
		return raised
	}
	f.host.SendNotice(sqlerr.Convert(f.locateError(raised)))
	return nil
}

func (c *compiler) parseAssert() action {
	condition := c.parseExpression(",", ";")
	var message *expression
	if c.accept(",") {
		message = c.parseExpression(";")
	}
	return func(f *frame) error {
		if setting, _ := f.host.GetSetting("plpgsql.check_asserts"); setting == "off" {
			return nil
		}
		if isTrue, err := condition.isTrue(f); isTrue || err != nil {
			return err
		}
		failure := sqlerr.New(sqlerr.AssertFailure, "assertion failed")
		if message != nil {
			text, err := message.evaluateText(f)
			if err != nil {
				return err
			}
			failure.Message = cmp.Or(text.Text(), failure.Message)
		}
		return failure
	}
}
