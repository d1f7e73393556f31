package plpgsql

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type token struct {
	// word is the text in lower case, so a quoted identifier or a string equals no keyword. It is empty at the end.
	word       string
	kind       ast.Token
	isName     bool
	start, end int
	line       int
}

func (t token) isEnd() bool { return t.word == "" }

// compiler turns a body into closures in one pass. It reports errors by panicking with compileFailure.
type compiler struct {
	routine  *Routine
	resolver TypeResolver
	body     string
	tokens   []token
	position int
	names    *namespace
	// enclosing lists the blocks and loops around the current statement, innermost last.
	enclosing []jumpTargets
	depth     int
}

type compileFailure struct{ err error }

func raiseError(code sqlerr.Code, format string, arguments ...any) {
	panic(compileFailure{sqlerr.New(code, format, arguments...)})
}

func failUnsupported(construct string) {
	panic(compileFailure{sqlerr.NewUnsupported("%s in PL/pgSQL", construct)})
}

func must[T any](result T, err error) T {
	if err != nil {
		panic(compileFailure{err})
	}
	return result
}

func (c *compiler) failAtToken() {
	if c.peek().isEnd() {
		raiseError(sqlerr.SyntaxError, "syntax error at end of input")
	}
	raiseError(sqlerr.SyntaxError, `syntax error at or near "%s"`, c.getText(c.peek()))
}

func (c *compiler) scanBody(body string) {
	if len(body) > MaxBodyBytes {
		raiseError(sqlerr.ProgramLimitExceeded, "function body of %d bytes exceeds the limit of %d bytes", len(body), MaxBodyBytes)
	}
	const tokenBytes = 400
	c.body = must(body, types.CheckHeap(tokenBytes*int64(parser.CountTokens(body))))
	scanned, err := oliphant.Scan(must(body, types.ValidateEncoding(body)))
	if err != nil {
		raiseError(sqlerr.SyntaxError, "%s", err)
	}
	line, previousStart := 1, 0
	for _, t := range scanned.Tokens {
		start, end := int(t.Start), int(t.End)
		if t.Token == ast.Token_C_COMMENT || t.Token == ast.Token_SQL_COMMENT || start < previousStart || end <= start {
			continue
		}
		line, previousStart = line+strings.Count(body[previousStart:start], "\n"), start
		c.tokens = append(c.tokens, token{
			word: types.FoldCase(body[start:end]), kind: t.Token, start: start, end: end, line: line,
			isName: t.Token == ast.Token_IDENT || t.Token == ast.Token_PARAM || t.KeywordKind != ast.KeywordKind_NO_KEYWORD,
		})
	}
}

func (c *compiler) getText(t token) string { return c.body[t.start:t.end] }

// peekAt returns the token at offset from the current one.
func (c *compiler) peekAt(offset int) token {
	if index := c.position + offset; index < len(c.tokens) {
		return c.tokens[index]
	}
	return token{start: len(c.body), end: len(c.body), line: 1 + strings.Count(c.body, "\n")}
}

func (c *compiler) peek() token { return c.peekAt(0) }

func (c *compiler) isAt(words ...string) bool { return slices.Contains(words, c.peek().word) }

// accept consumes the next token if it is one of words.
func (c *compiler) accept(words ...string) bool {
	if !c.isAt(words...) {
		return false
	}
	c.position++
	return true
}

// expectWord consumes the next token, which must be one of words, and returns it.
func (c *compiler) expectWord(words ...string) string {
	word := c.peek().word
	if !c.accept(words...) {
		c.failAtToken()
	}
	return word
}

// reservedWords cannot name a variable or a label without quotes.
var reservedWords = strings.Fields("all begin by case declare else end for foreach from if in into loop not null or then to using when while")

func (c *compiler) isAtName() bool { return c.peek().isName && !c.isAt(reservedWords...) }

func (c *compiler) parseName() string {
	if !c.isAtName() {
		c.failAtToken()
	}
	return c.parseAnyName()
}

// parseAnyName also accepts a reserved word.
func (c *compiler) parseAnyName() string {
	if !c.peek().isName {
		c.failAtToken()
	}
	c.position++
	return must(types.SplitQualifiedName(c.getText(c.peekAt(-1))))[0]
}

func (c *compiler) parseQualifiedName() []string {
	names := []string{c.parseName()}
	for c.accept(".") {
		names = append(names, c.parseAnyName())
	}
	return names
}

func (c *compiler) parseString() string {
	if c.peek().kind != ast.Token_SCONST {
		c.failAtToken()
	}
	c.position++
	return must(parser.ParseExpression(c.getText(c.peekAt(-1)))).GetAConst().GetSval().GetSval()
}

// readText returns the source text up to the next of terminators outside brackets, which stays unread.
func (c *compiler) readText(terminators ...string) string {
	first := c.position
	for depth := 0; depth > 0 || !c.isAt(terminators...); c.position++ {
		switch c.peek().word {
		case "(", "[":
			depth++
		case ")", "]":
			if depth--; depth < 0 {
				c.failAtToken()
			}
		case "", ";":
			c.failAtToken()
		}
	}
	if c.position == first {
		c.failAtToken()
	}
	return c.body[c.tokens[first].start:c.peekAt(-1).end]
}
