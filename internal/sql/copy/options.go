package copy

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	textFormat   = "text"
	csvFormat    = "csv"
	binaryFormat = "binary"
)

type options struct {
	format                   string
	delimiter, quote, escape byte
	null                     string
	// defaultMarker is the input that stands for a column's default, if hasDefaultMarker.
	defaultMarker            string
	hasDefaultMarker         bool
	hasHeader, matchesHeader bool
	// Each of these has one entry per field.
	forceQuote, forceNull, forceNotNull []bool
}

// optionList maps each option of a statement to its argument.
type optionList map[string]*ast.Node

func (l optionList) has(name string) bool {
	_, found := l[name]
	return found
}

func (l optionList) getText(name, fallback string) string {
	argument, found := l[name]
	switch {
	case !found:
		return fallback
	case argument == nil:
		return "true"
	case argument.GetBoolean() != nil:
		return strconv.FormatBool(argument.GetBoolean().Boolval)
	case argument.GetInteger() != nil:
		return strconv.Itoa(int(argument.GetInteger().Ival))
	}
	return argument.GetString_().GetSval()
}

func (l optionList) getByte(name, fallback string) (byte, error) {
	if text := l.getText(name, fallback); len(text) == 1 {
		return text[0], nil
	}
	return 0, sqlerr.New(sqlerr.FeatureNotSupported, "COPY %s must be a single one-byte character", name)
}

func (p *plan) parseOptions(statement *ast.CopyStmt) error {
	list := optionList{}
	for _, node := range statement.Options {
		option := node.GetDefElem()
		if list.has(option.Defname) {
			return sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		list[option.Defname] = option.Arg
	}
	if p.format = list.getText("format", textFormat); !slices.Contains([]string{textFormat, csvFormat, binaryFormat}, p.format) {
		return sqlerr.New(sqlerr.InvalidParameterValue, `COPY format "%s" not recognized`, p.format)
	}
	for _, node := range statement.Options {
		if err := p.checkOption(list, node.GetDefElem().Defname, statement.IsFrom); err != nil {
			return err
		}
	}
	if err := p.parseHeader(list, statement.IsFrom); err != nil {
		return err
	}
	if err := p.parseCharacters(list); err != nil {
		return err
	}
	for name, flags := range map[string]*[]bool{"force_quote": &p.forceQuote, "force_null": &p.forceNull, "force_not_null": &p.forceNotNull} {
		*flags = slices.Repeat([]bool{list[name].GetAStar() != nil}, len(p.fields))
		for _, column := range parser.GetNames(list[name].GetList().GetItems()) {
			index := slices.IndexFunc(p.fields, func(field types.Field) bool { return field.Name == column })
			if index < 0 {
				return sqlerr.New(sqlerr.InvalidColumnReference, `%s column "%s" not referenced by COPY`, strings.ToUpper(name), column)
			}
			(*flags)[index] = true
		}
	}
	return nil
}

// checkOption refuses an option that is unknown, unsupported, or invalid for the format or direction.
func (p *plan) checkOption(list optionList, name string, isInput bool) error {
	keyword, value := strings.ToUpper(name), strings.ToLower(list.getText(name, ""))
	switch name {
	case "format", "header", "freeze", "log_verbosity":
	case "delimiter", "null", "default":
		if p.format == binaryFormat {
			return sqlerr.New(sqlerr.SyntaxError, "cannot specify %s in BINARY mode", keyword)
		}
	case "quote", "escape", "force_quote", "force_null", "force_not_null":
		if p.format != csvFormat {
			return sqlerr.New(sqlerr.FeatureNotSupported, "COPY %s requires CSV mode", keyword)
		}
	case "encoding":
		if !slices.Contains([]string{"utf8", "utf-8", "unicode"}, value) {
			return sqlerr.NewUnsupported("COPY with encoding %s", value).WithHint("Convert the file to UTF-8.")
		}
	case "on_error", "reject_limit":
		if value != "stop" {
			return sqlerr.NewUnsupported("COPY with %s %s", keyword, value)
		}
	default:
		return sqlerr.New(sqlerr.SyntaxError, `option "%s" not recognized`, name)
	}
	if isInput && name == "force_quote" {
		return sqlerr.New(sqlerr.FeatureNotSupported, "COPY FORCE_QUOTE cannot be used with COPY FROM")
	}
	if !isInput && (name == "force_null" || name == "force_not_null" || name == "default") {
		return sqlerr.New(sqlerr.InvalidParameterValue, "COPY %s cannot be used with COPY TO", keyword)
	}
	return nil
}

func (p *plan) parseHeader(list optionList, isInput bool) error {
	switch strings.ToLower(list.getText("header", "false")) {
	case "false", "off", "0":
	case "true", "on", "1":
		p.hasHeader = true
	case "match":
		if !isInput {
			return sqlerr.New(sqlerr.FeatureNotSupported, `cannot use "match" with HEADER in COPY TO`)
		}
		p.hasHeader, p.matchesHeader = true, true
	default:
		return sqlerr.New(sqlerr.SyntaxError, `header requires a Boolean value or "match"`)
	}
	if p.hasHeader && p.format == binaryFormat {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot specify HEADER in BINARY mode")
	}
	return nil
}

func (p *plan) parseCharacters(list optionList) (err error) {
	delimiter, null := "\t", `\N`
	if p.format == csvFormat {
		delimiter, null = ",", ""
	}
	p.null, p.defaultMarker, p.hasDefaultMarker = list.getText("null", null), list.getText("default", ""), list.has("default")
	if p.delimiter, err = list.getByte("delimiter", delimiter); err != nil {
		return err
	}
	if p.quote, err = list.getByte("quote", `"`); err != nil {
		return err
	}
	if p.escape, err = list.getByte("escape", string(p.quote)); err != nil {
		return err
	}
	var message string
	switch {
	case p.delimiter == '\r' || p.delimiter == '\n':
		message = "COPY delimiter cannot be newline or carriage return"
	case strings.ContainsAny(p.null, "\r\n"):
		message = "COPY null representation cannot use newline or carriage return"
	case p.format == textFormat && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, p.delimiter) >= 0:
		message = `COPY delimiter cannot be "` + string(p.delimiter) + `"`
	case p.format == csvFormat && p.delimiter == p.quote:
		message = "COPY delimiter and quote must be different"
	case strings.IndexByte(p.null, p.delimiter) >= 0:
		message = "COPY delimiter character must not appear in the NULL specification"
	case p.format == csvFormat && strings.IndexByte(p.null, p.quote) >= 0:
		message = "CSV quote character must not appear in the NULL specification"
	case p.hasDefaultMarker && p.defaultMarker == p.null:
		return sqlerr.New(sqlerr.FeatureNotSupported, "NULL specification and DEFAULT specification cannot be the same")
	default:
		return nil
	}
	return sqlerr.New(sqlerr.InvalidParameterValue, "%s", message)
}
