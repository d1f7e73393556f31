package parser

import (
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
)

// emptyLabel stands for an empty existing label in an AlterEnumStmt, whose empty fields mean an absent one. No SQL text contains it.
const emptyLabel = "\x00"

// markEmptyLabel sets emptyLabel in statement, which was parsed from text.
func markEmptyLabel(statement *ast.AlterEnumStmt, text string) error {
	scanned, err := oliphant.Scan(text)
	if err != nil || statement.OldVal != "" || statement.NewValNeighbor != "" {
		return err
	}
	for _, token := range slices.Backward(scanned.Tokens) {
		switch token.Token {
		case ast.Token_TO:
			statement.OldVal = emptyLabel
		case ast.Token_BEFORE, ast.Token_AFTER:
			statement.NewValNeighbor = emptyLabel
		case ast.Token_VALUE_P:
			return nil
		}
	}
	return nil
}

// GetEnumChange returns the label that statement renames, or next to which it adds one. existing is nil if it appends a label.
func GetEnumChange(statement *ast.AlterEnumStmt) (isRename bool, existing *string) {
	switch label := statement.OldVal + statement.NewValNeighbor; label {
	case "":
	case emptyLabel:
		existing = new("")
	default:
		existing = &label
	}
	return statement.OldVal != "", existing
}
