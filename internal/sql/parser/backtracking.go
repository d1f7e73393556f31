package parser

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/sqlerr"
)

const (
	// maxRepeatedTokens bounds the tokens that the grammar may read again, which takes up to about 2 µs each.
	maxRepeatedTokens = 1 << 20
	// A failed trial counts the characters before its error, which is quadratic even without nesting. trialBytes of them count as
	// one token, which allows about 20 s, or 50,000 trials in 4 MiB.
	trialBytes = 128 << 10
)

// backtrackingCounter bounds the time of the grammar, which cannot be canceled. That reads some constructs on trial, and
// again in another way if the trial fails, so the passes of nested ones multiply. A syntax error fails every trial around it.
type backtrackingCounter struct {
	repeatedCount int
	// openCount counts the consecutive opening parentheses that the last tokens were, and precedingToken is the one before them.
	openCount      int
	precedingToken string
}

// addToken counts token, which ends at offset, and raises the passCount of the enclosing brackets that it shows to be read on trial.
func (c *backtrackingCounter) addToken(token string, offset int, enclosing []bracket) error {
	innermost := &enclosing[len(enclosing)-1]
	previousPassCount := innermost.passCount
	if token == "(" {
		if c.openCount++; c.openCount == 1 && matchesKeyword(c.precedingToken, "substring", "overlay", "json_object") {
			innermost.passCount *= 2
		}
	} else {
		if c.openCount > 1 && matchesKeyword(token, "select", "values", "table", "with") {
			trials := enclosing[len(enclosing)-c.countQueryTrials():]
			for index := range trials {
				trials[index].passCount *= index + 1
				c.repeatedCount += trials[index].passCount
			}
		}
		c.openCount, c.precedingToken = 0, token
	}
	c.repeatedCount += innermost.passCount - 1 + (innermost.passCount-previousPassCount)*offset/trialBytes
	if c.repeatedCount > maxRepeatedTokens {
		return sqlerr.New(sqlerr.StatementTooComplex, "statement exceeds the limit of %d tokens that are parsed more than once", maxRepeatedTokens).
			WithHint("Nest fewer subqueries that follow two opening parentheses, and fewer calls of substring, overlay or json_object.")
	}
	return nil
}

// countQueryTrials returns how many of the parentheses before a query the grammar tries to read as part of that query.
func (c *backtrackingCounter) countQueryTrials() int {
	if matchesKeyword(c.precedingToken, "", ";", "union", "intersect", "except") {
		return 0 // Only a query can follow.
	}
	scanned, err := oliphant.Scan(c.precedingToken)
	if err != nil || len(scanned.Tokens) != 1 {
		return c.openCount
	}
	if name := scanned.Tokens[0]; name.Token == ast.Token_IDENT || name.Token == ast.Token_CAST ||
		name.KeywordKind == ast.KeywordKind_COL_NAME_KEYWORD && name.Token != ast.Token_BETWEEN {
		return c.openCount - 1 // The first one opens the arguments of a call.
	}
	return c.openCount
}

func matchesKeyword(token string, keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return strings.EqualFold(token, keyword) })
}
