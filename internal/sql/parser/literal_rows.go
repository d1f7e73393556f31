package parser

import (
	"strings"

	"spate/internal/sql/types"
)

// LiteralRows is the VALUES list of an INSERT in which every item is a literal. A syntax tree and an expression for each
// item would cost several times as much as the insertion.
type LiteralRows struct {
	// Statement is the INSERT with only its first row, whose items start at byte Offset.
	Statement string
	Offset    int
	// Items holds the rows, the first included, each of Width items.
	Items []LiteralItem
	Width int
}

// LiteralItem is a constant. Type is nil for DEFAULT, which a column has in all rows or in none.
type LiteralItem struct {
	Value types.Value
	Type  *types.Type
}

// FindLiteralRows returns nil unless text is an INSERT of literals that is too long for FindLiterals. The caller must check
// that the list at Offset is the statement's source.
func FindLiteralRows(text string) *LiteralRows {
	token, rest := splitToken(text)
	if len(text) <= maxLiteralTextBytes || !strings.EqualFold(token, "insert") || checkLimits(text, MaxTokens) != nil {
		return nil
	}
	for token != "" && !strings.EqualFold(token, "values") {
		token, rest = splitToken(rest)
	}
	rows := &LiteralRows{Offset: len(text) - len(skipSpace(strings.TrimPrefix(skipSpace(rest), "(")))}
	rows.Items = make([]LiteralItem, 0, min(strings.Count(rest, ",")+1, MaxTokens/2))
	rest, isValid := rows.parseRow(rest)
	head := text[:len(text)-len(rest)]
	rows.Width = len(rows.Items)
	for isValid && strings.HasPrefix(rest, ",") {
		start := len(rows.Items)
		rest, isValid = rows.parseRow(rest[1:])
		isValid = isValid && len(rows.Items) == start+rows.Width
		for index := 0; isValid && index < rows.Width; index++ {
			isValid = (rows.Items[index].Type == nil) == (rows.Items[start+index].Type == nil)
		}
	}
	if !isValid {
		return nil
	}
	rows.Statement = head + rest
	return rows
}

// parseRow adds the items of the row at the start of text, and returns the text from the next token on.
func (r *LiteralRows) parseRow(text string) (rest string, isValid bool) {
	rest, hasItem := strings.CutPrefix(skipSpace(text), "(")
	if !hasItem {
		return "", false
	}
	for hasItem {
		rest = skipSpace(rest)
		item, length := parseLiteralItem(rest)
		if length == 0 {
			return "", false
		}
		r.Items = append(r.Items, item)
		rest, hasItem = strings.CutPrefix(skipSpace(rest[length:]), ",")
	}
	rest, isValid = strings.CutPrefix(rest, ")")
	return skipSpace(rest), isValid
}

// parseLiteralItem returns the item at the start of text and its length, which is 0 if there is none.
func parseLiteralItem(text string) (item LiteralItem, length int) {
	if strings.HasPrefix(text, "'") {
		for strings.HasPrefix(text[length:], "'") {
			end := strings.IndexByte(text[length+1:], '\'')
			if end < 0 {
				return item, 0
			}
			length += end + 2
		}
		return LiteralItem{types.NewText(strings.ReplaceAll(text[1:length-1], "''", "'")), types.Unknown}, length
	}
	if length = measureDecimal(text); length > 0 {
		value, valueType, err := types.ParseNumberLiteral(text[:length])
		if err != nil {
			return item, 0
		}
		return LiteralItem{value, valueType}, length
	}
	switch word := text[:measureWord(text, true)]; {
	case strings.EqualFold(word, "null"):
		return LiteralItem{types.Null, types.Unknown}, len("null")
	case strings.EqualFold(word, "true"):
		return LiteralItem{types.NewBool(true), types.Bool}, len("true")
	case strings.EqualFold(word, "false"):
		return LiteralItem{types.NewBool(false), types.Bool}, len("false")
	case strings.EqualFold(word, "default"):
		return item, len("default")
	}
	return item, 0
}

// measureDecimal returns the length of the digits, with an optional minus sign and fraction, at the start of text.
func measureDecimal(text string) int {
	digits := strings.TrimPrefix(text, "-")
	rest := skipDigits(digits)
	if len(rest) == len(digits) {
		return 0
	}
	return len(text) - len(skipDigits(strings.TrimPrefix(rest, ".")))
}

func skipDigits(text string) string {
	for text != "" && text[0] >= '0' && text[0] <= '9' {
		text = text[1:]
	}
	return text
}
