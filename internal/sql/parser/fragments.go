package parser

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
)

// The grammar reads a query in parentheses, and the arguments of three functions, on trial, and again if the trial fails. Nested
// trials multiply, each failure counts the characters before it, and the second pass omits an invalid token. So such a text is
// divided into fragments, by lookahead. Each is parsed once, and the text around it gets a placeholder that needs no second pass.

// maxCountedBytes bounds the bytes that failed trials may count in a text that is parsed whole.
const maxCountedBytes = 1 << 24

// trialKeywords maps a function to the tokens that separate its arguments in the syntax of the SQL standard.
var trialKeywords = map[string][]string{"substring": {"from", "for", "similar"}, "overlay": {"placing"}, "json_object": {":", "value", "returning"}}

// needsFragments reports whether text has a construct that the grammar can read twice, too many subqueries, or LIMIT and OFFSET
// on different sides of a parenthesis, which the grammar refuses to merge. It allocates nothing.
func needsFragments(text string) bool {
	openCount, queryCount := 0, 0
	// Each holds whether there is a LIMIT and an OFFSET: so far, and before a parenthesis that another clause follows.
	var clauses, closedClauses [2]bool
	for token, rest := splitToken(text); token != ""; token, rest = splitToken(rest) {
		isQuery := openCount > 0 && startsQuery(token, rest)
		if isQuery && (openCount > 1 || matchesKeyword(token, "values")) || matchesKeyword(token, "substring", "overlay", "json_object") {
			return true
		} else if isQuery {
			queryCount++
		}
		switch {
		case matchesKeyword(token, "limit", "fetch"):
			clauses[0] = true
			if closedClauses[1] {
				return true
			}
		case matchesKeyword(token, "offset"):
			clauses[1] = true
			if closedClauses[0] {
				return true
			}
		case token == ")":
			if next, _ := splitToken(rest); matchesKeyword(next, "limit", "fetch", "offset", "order", "for") {
				closedClauses = clauses
			}
		}
		if openCount++; token != "(" {
			openCount = 0
		}
	}
	return queryCount*len(text) > maxCountedBytes
}

func startsQuery(token, rest string) bool {
	return matchesKeyword(token, "select", "table", "with") || matchesKeyword(token, "values") && strings.HasPrefix(skipSpace(rest), "(")
}

func matchesKeyword(token string, keywords ...string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool { return len(token) == len(keyword) && strings.EqualFold(token, keyword) })
}

// parenthesis is one that a fragmentScanner has not closed yet.
type parenthesis struct {
	// start is the offset of the parenthesis, or of function. firstFragment is the index of the first fragment from there on.
	start, firstFragment int
	// function is the key of trialKeywords that precedes the parenthesis, or "".
	function          string
	hasStandardSyntax bool
	// isLeading is set if the parenthesis directly follows another.
	isLeading bool
	// isQuery is set if it encloses a query. Unless that startsWithKeyword or isLeading, it may belong to a call or a list instead.
	isQuery, startsWithKeyword bool
	// mayHoldOtherSyntax is set if a data change, several statements or options may be within it. The grammar has no trial there.
	mayHoldOtherSyntax bool
}

type fragmentScanner struct {
	text      string
	enclosing []parenthesis
	// fragments holds the outermost ones so far, in the order of the text.
	fragments []*fragment
}

// parseInFragments returns the same tree as parseTree, in linear time.
func parseInFragments(text string) (*ast.ParseResult, error) {
	s := fragmentScanner{text: text, enclosing: make([]parenthesis, 1)}
	previous, previousStart, isQualified := "", 0, false
	for token, rest := splitToken(text); token != "" || len(s.enclosing) > 1; token, rest = splitToken(rest) {
		start, innermost := len(text)-len(rest)-len(token), &s.enclosing[len(s.enclosing)-1]
		switch {
		case token == "(":
			opened := parenthesis{start: start, firstFragment: len(s.fragments), isLeading: previous == "("}
			opened.mayHoldOtherSyntax = matchesKeyword(previous, "as", "materialized", "copy", "do", "also", "instead", "json_array")
			if name := strings.ToLower(previous); trialKeywords[name] != nil && len(name) == len(previous) && !isQualified &&
				!strings.HasPrefix(skipSpace(rest), ")") {
				opened.start, opened.function = previousStart, name
				// The quoted name allows only an ordinary call.
				s.fragments = append(s.fragments, &fragment{start: previousStart, end: previousStart + len(name), placeholder: ` "` + name + `"`})
			}
			s.enclosing = append(s.enclosing, opened)
		case (token == ")" || token == "") && len(s.enclosing) > 1:
			if err := s.closeParenthesis(start + len(token)); err != nil {
				return nil, err
			}
		case previous == "(" && startsQuery(token, rest) && !innermost.mayHoldOtherSyntax:
			innermost.isQuery, innermost.startsWithKeyword = true, true
		case token == ":" && (previous == ":" || strings.HasPrefix(rest, ":")), matchesKeyword(token, "value") && matchesKeyword(previous, "(", ","):
			// A cast, or the name of a column.
		case matchesKeyword(token, trialKeywords[innermost.function]...):
			innermost.hasStandardSyntax = true
		}
		previous, previousStart, isQualified = token, start, previous == "."
	}
	return parseRange(text, "", 0, len(text), s.fragments)
}

// closeParenthesis parses the innermost parenthesis, which ends at the offset end, if it is a fragment.
func (s *fragmentScanner) closeParenthesis(end int) error {
	closed := s.enclosing[len(s.enclosing)-1]
	s.enclosing = s.enclosing[:len(s.enclosing)-1]
	added, inner, prefix := &fragment{start: closed.start, end: end}, s.fragments[closed.firstFragment:], ""
	switch next, _ := splitToken(s.text[end:]); {
	case closed.hasStandardSyntax:
		added.kind, inner, prefix = callFragment, inner[1:], "SELECT "
	case closed.startsWithKeyword && !closed.isLeading:
		added.kind = queryFragment
	case !closed.isQuery || !closed.isLeading:
		return nil
	case matchesKeyword(next, "", ")", ";", "union", "intersect", "except", "order", "limit", "offset", "fetch", "for"):
		added.kind, s.enclosing[len(s.enclosing)-1].isQuery = queryFragment, true
	default:
		added.kind, added.precedesStar = operandFragment, next == "*"
	}
	tree, err := parseRange(s.text, prefix, added.start, end, inner)
	if err != nil {
		return err
	}
	switch added.tree = tree.Stmts[0].Stmt; added.kind {
	case callFragment:
		added.tree, added.placeholder = added.tree.GetSelectStmt().TargetList[0].GetResTarget().Val, closed.function+"()"
	case queryFragment:
		added.placeholder = formatQueryPlaceholder(added.tree.GetSelectStmt())
	default:
		added.placeholder = "subquery "
	}
	s.fragments = append(s.fragments[:closed.firstFragment], added)
	return nil
}

// formatQueryPlaceholder returns a query with the clauses of query that decide which others may follow it.
// replaceQuery checks LIMIT and OFFSET.
func formatQueryPlaceholder(query *ast.SelectStmt) string {
	text := "SELECT 1"
	if query.WithClause != nil {
		text = "WITH w AS (SELECT) " + text
	}
	if query.SortClause != nil {
		text += " ORDER BY 1"
	}
	return "(" + text + ")"
}
