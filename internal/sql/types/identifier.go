package types

import (
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/sqlerr"
)

// QuoteIdentifier quotes name if SQL requires it.
func QuoteIdentifier(name string) string {
	if name != "" && !isDigit(name[0]) && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") == "" {
		if scanned, err := oliphant.Scan(name); err == nil && scanned.Tokens[0].KeywordKind <= ast.KeywordKind_UNRESERVED_KEYWORD {
			return name
		}
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// QuoteLiteral returns text as a string constant.
func QuoteLiteral(text string) string {
	quoted := "'" + strings.ReplaceAll(text, "'", "''") + "'"
	if strings.Contains(text, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}

// FoldCase converts ASCII letters to lower case, for identifiers and keywords.
func FoldCase(text string) string {
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character + ('a' - 'A')
		}
		return character
	}, text)
}

// SplitQualifiedName splits a dotted name, removes quotes and folds unquoted parts to lower case.
func SplitQualifiedName(text string) ([]string, error) {
	var parts []string
	for {
		var part string
		if text = strings.TrimLeft(text, whitespace); strings.HasPrefix(text, `"`) {
			for separator := ""; strings.HasPrefix(text, `"`); separator = `"` {
				segment, rest, found := strings.Cut(text[1:], `"`)
				if !found {
					return nil, newNameError()
				}
				part, text = part+separator+segment, rest
			}
		} else {
			length := strings.IndexAny(text+".", "."+whitespace)
			part, text = FoldCase(text[:length]), text[length:]
		}
		parts, text = append(parts, TruncateName(part)), strings.TrimLeft(text, whitespace)
		switch {
		case part == "" || text != "" && text[0] != '.':
			return nil, newNameError()
		case text == "":
			return parts, nil
		}
		text = text[1:]
	}
}

func newNameError() error { return sqlerr.New(sqlerr.InvalidName, "invalid name syntax") }

var typeAliases = map[string]string{"int": "int4", "decimal": "numeric", "dec": "numeric", "float": "float8", "char": "bpchar"}

// lookupSQLName returns the built-in type that text names in SQL, without a modifier, or nil.
func lookupSQLName(text string) *Type {
	name := strings.TrimPrefix(FoldCase(trimSpace(text)), "pg_catalog.")
	name, isArray := strings.CutSuffix(name, "[]")
	if alias, ok := typeAliases[name]; ok {
		name = alias
	}
	for _, t := range builtinTypes {
		if name != "" && (t.Name == name || t.sqlName == name) {
			if isArray {
				return t.array
			}
			return t
		}
	}
	return nil
}
