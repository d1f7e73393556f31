// Package parser parses PostgreSQL's SQL grammar, within limits on size and nesting.
package parser

import (
	"errors"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
	grammar "github.com/sqlc-dev/oliphant/parser"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Limits on one query string.
const (
	MaxTextBytes = 16 << 20
	MaxTokens    = 1 << 19
	// MaxDepth bounds the open brackets plus the tokens of unfinished operator chains.
	MaxDepth = 2000
)

// Statement is one statement of a query string.
type Statement struct {
	Node *ast.Node
	// Text is the statement without its semicolon. Locations in Node count from the start of the whole
	// query string, in which Text starts at byte Offset.
	Text   string
	Offset int
}

// Parse returns the statements of text. Empty statements are omitted. Errors are *sqlerr.Error.
func Parse(text string) ([]Statement, error) {
	if err := checkLimits(text, 0); err != nil {
		return nil, err
	}
	tree, err := parseWithoutLongLiterals(text)
	if err != nil {
		return nil, convertError(err)
	}
	statements := make([]Statement, len(tree.Stmts))
	for index, raw := range tree.Stmts {
		start, end := int(raw.StmtLocation), len(text)
		if raw.StmtLen > 0 {
			end = start + int(raw.StmtLen)
		}
		if change := raw.Stmt.GetAlterEnumStmt(); change != nil {
			if err := markEmptyLabel(change, text[start:end]); err != nil {
				return nil, convertError(err)
			}
		}
		hoistIntoClause(raw.Stmt.GetSelectStmt())
		statements[index] = Statement{Node: raw.Stmt, Text: text[start:end], Offset: start}
	}
	return statements, nil
}

// hoistIntoClause moves INTO from the first operand of a set operation, where it is written, to query, which may be nil.
func hoistIntoClause(query *ast.SelectStmt) {
	for operand := query.GetLarg(); operand != nil; operand = operand.Larg {
		if operand.Larg == nil {
			query.IntoClause, operand.IntoClause = operand.IntoClause, nil
		}
	}
}

func parseWhole(text string) (*ast.ParseResult, error) {
	if needsFragments(text) {
		return parseInFragments(text)
	}
	return parseTree(text)
}

// ParseOne returns the only statement of text, or nil if text has none.
func ParseOne(text string) (*ast.Node, error) { return GetOnlyStatement(Parse(text)) }

// GetOnlyStatement converts the results of Parse to those of ParseOne.
func GetOnlyStatement(statements []Statement, err error) (*ast.Node, error) {
	switch {
	case err != nil || len(statements) == 0:
		return nil, err
	case len(statements) > 1:
		return nil, sqlerr.New(sqlerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	return statements[0].Node, nil
}

// ParseExpression parses one scalar expression.
func ParseExpression(text string) (*ast.Node, error) {
	node, err := ParseOne("SELECT (" + text + "\n)")
	if err != nil {
		return nil, err
	}
	targets := node.GetSelectStmt().GetTargetList()
	if len(targets) != 1 || len(node.GetSelectStmt().FromClause) > 0 {
		return nil, sqlerr.New(sqlerr.SyntaxError, "invalid expression %q", text)
	}
	return targets[0].GetResTarget().Val, nil
}

// ParseTypeName parses SQL type syntax, such as numeric(10,2).
func ParseTypeName(text string) (*ast.TypeName, error) {
	node, err := ParseExpression("NULL::" + text)
	if err != nil {
		return nil, err
	}
	if cast := node.GetTypeCast(); cast.GetArg().GetAConst() != nil {
		return cast.TypeName, nil
	}
	return nil, sqlerr.New(sqlerr.SyntaxError, "invalid type name %q", text)
}

// GetNames returns the strings in a list of String nodes, such as a qualified name.
func GetNames(nodes []*ast.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.GetString_().GetSval()
	}
	return names
}

func convertError(err error) error {
	failure, ok := errors.AsType[*grammar.Error](err)
	if !ok {
		return sqlerr.New(sqlerr.SyntaxError, "%s", err)
	}
	code := sqlerr.SyntaxError
	if strings.Contains(failure.Message, "not implemented") || strings.Contains(failure.Message, "not supported") {
		code = sqlerr.FeatureNotSupported
	}
	return sqlerr.New(code, "%s", failure.Message).WithPosition(failure.Cursorpos)
}

// checkLimits counts tokens and nesting only in a text of more than safeLength bytes.
func checkLimits(text string, safeLength int) error {
	if len(text) > MaxTextBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded,
			"statement size of %d bytes exceeds the limit of %d bytes", len(text), MaxTextBytes)
	}
	if err := types.ValidateEncoding(text); err != nil {
		return err
	}
	if len(text) <= safeLength {
		return nil
	}
	return checkNesting(text)
}

// IsExport reports whether statement, which may be nil, is COPY TO.
func IsExport(statement *ast.CopyStmt) bool { return statement != nil && !statement.IsFrom }
