package types

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"spate/internal/sql/sqlerr"
)

const maxJSONDepth = 1000

func newJSONDepthError() error {
	return sqlerr.New(sqlerr.StatementTooComplex, "JSON nesting exceeds the limit of %d levels", maxJSONDepth)
}

// jsonParser keeps what encoding/json discards and the json type needs: the source text of each node,
// duplicate keys, and the errors for \u0000 and unpaired surrogates.
type jsonParser struct {
	text   string
	offset int
	// nodeCount counts the nodes of the tree.
	nodeCount int
	// isValidating checks the syntax only: it builds no tree and accepts every \u escape.
	isValidating bool
}

// ParseJSON parses a JSON document. The result aliases text.
func ParseJSON(text string) (JSONNode, error) { return (&jsonParser{text: text}).parseDocument() }

func (p *jsonParser) parseDocument() (JSONNode, error) {
	node, err := p.parseValue(0)
	if p.skipWhitespace(); err == nil && p.offset < len(p.text) {
		err = p.newError("end of input")
	}
	return node, err
}

func (p *jsonParser) newError(expected string) error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type json").
		WithDetail("Expected %s at byte offset %d.", expected, p.offset)
}

func (p *jsonParser) skipWhitespace() {
	for p.accept(" \t\n\r") {
	}
}

// accept consumes the next byte if it is one of characters.
func (p *jsonParser) accept(characters string) bool {
	if p.offset < len(p.text) && strings.IndexByte(characters, p.text[p.offset]) >= 0 {
		p.offset++
		return true
	}
	return false
}

func (p *jsonParser) acceptToken(characters string) bool {
	p.skipWhitespace()
	return p.accept(characters)
}

func (p *jsonParser) acceptPrefix(prefix string) bool {
	if !strings.HasPrefix(p.text[p.offset:], prefix) {
		return false
	}
	p.offset += len(prefix)
	return true
}

func (p *jsonParser) acceptDigits() bool {
	count := countDigits(p.text[p.offset:])
	p.offset += count
	return count > 0
}

func (p *jsonParser) acceptNumber() bool {
	p.accept("-")
	if !p.accept("0") && !p.acceptDigits() || p.accept(".") && !p.acceptDigits() {
		return false
	}
	if p.accept("eE") {
		p.accept("+-")
		return p.acceptDigits()
	}
	return true
}

func (p *jsonParser) parseValue(depth int) (node JSONNode, err error) {
	p.skipWhitespace()
	start := p.offset
	switch {
	case p.accept(`"`):
		node.Kind = JSONString
		node.Text, err = p.parseString()
	case p.accept("["):
		node.Kind = JSONArray
		node.Children, err = p.parseChildren("]", depth+1)
	case p.accept("{"):
		node.Kind = JSONObject
		node.Children, err = p.parseChildren("}", depth+1)
	case p.acceptPrefix("null"):
	case p.acceptPrefix("true"), p.acceptPrefix("false"):
		node.Kind, node.Text = JSONBoolean, p.text[start:p.offset]
	case p.acceptNumber():
		node.Kind, node.Text = JSONNumber, p.text[start:p.offset]
	default:
		err = p.newError("a JSON value")
	}
	node.Source = p.text[start:p.offset]
	return node, err
}

func (p *jsonParser) parseChildren(closing string, depth int) (children []JSONNode, err error) {
	if depth > maxJSONDepth {
		return nil, newJSONDepthError()
	}
	for isFirst := true; !p.acceptToken(closing); isFirst = false {
		if !isFirst && !p.accept(",") {
			return nil, p.newError(`"," or "` + closing + `"`)
		}
		var key string
		if closing == "}" {
			if !p.acceptToken(`"`) {
				return nil, p.newError("a string")
			}
			if key, err = p.parseString(); err != nil {
				return nil, err
			}
			if !p.acceptToken(":") {
				return nil, p.newError(`":"`)
			}
		}
		child, err := p.parseValue(depth)
		if err != nil {
			return nil, err
		}
		if child.Key = key; !p.isValidating {
			if p.nodeCount++; p.nodeCount > getMaxJSONNodes() {
				return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "JSON document exceeds the limit of %d values", getMaxJSONNodes())
			}
			if p.nodeCount%(LargeValueSize/int(unsafe.Sizeof(child))) == 0 {
				if err := CheckHeap(LargeValueSize); err != nil {
					return nil, err
				}
			}
			children = append(children, child)
		}
	}
	return children, nil
}

// parseString reads the rest of a string after its opening quote.
func (p *jsonParser) parseString() (string, error) {
	var unescaped []byte
	for start := p.offset; p.offset < len(p.text) && p.text[p.offset] >= ' '; {
		literal, character := p.text[start:p.offset], p.text[p.offset]
		p.offset++
		switch character {
		case '"':
			return aliasString(unescaped) + literal, nil
		case '\\':
			escaped, err := p.parseEscape()
			if err != nil {
				return "", err
			}
			unescaped, start = utf8.AppendRune(append(unescaped, literal...), escaped), p.offset
		}
	}
	return "", p.newError("a closing quote")
}

func (p *jsonParser) parseEscape() (rune, error) {
	if p.accept(jsonEscapes + "/") {
		return rune((jsonEscaped + "/")[strings.IndexByte(jsonEscapes+"/", p.text[p.offset-1])]), nil
	}
	character := p.parseCodeUnit()
	switch {
	case character < 0:
		return 0, p.newError("an escape sequence")
	case p.isValidating:
	case character == 0:
		return 0, sqlerr.New(sqlerr.UntranslatableCharacter, "unsupported Unicode escape sequence").
			WithDetail(`\u0000 cannot be converted to text.`)
	case utf16.IsSurrogate(character):
		var low rune
		if p.accept(`\`) {
			low = p.parseCodeUnit()
		}
		if character = utf16.DecodeRune(character, low); character == utf8.RuneError {
			return 0, p.newError("a Unicode surrogate pair")
		}
	}
	return character, nil
}

// parseCodeUnit reads u and four hexadecimal digits, or returns -1.
func (p *jsonParser) parseCodeUnit() rune {
	if !p.accept("u") || p.offset+4 > len(p.text) {
		return -1
	}
	unit, err := strconv.ParseUint(p.text[p.offset:p.offset+4], 16, 16)
	if err != nil {
		return -1
	}
	p.offset += 4
	return rune(unit)
}
