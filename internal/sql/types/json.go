package types

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"spate/internal/kv/keys"
)

// JSONKind is the type of a JSON value. The order is that of jsonb comparison.
type JSONKind uint8

// JSON types.
const (
	JSONNull JSONKind = iota
	JSONString
	JSONNumber
	JSONBoolean
	JSONArray
	JSONObject
)

// String returns the name that json_typeof gives.
func (k JSONKind) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[k]
}

// JSONNode is a parsed JSON value.
type JSONNode struct {
	Kind JSONKind
	// Key is the name of the node within an object.
	Key string
	// Text is the unescaped content of a string, or the literal of another scalar.
	Text string
	// Source is the node's part of the parsed text.
	Source   string
	Children []JSONNode
}

// ListNames yields what the operator ? finds in n: the keys of an object, the strings of an array, or a string itself.
func (n *JSONNode) ListNames() iter.Seq[string] {
	return func(yield func(string) bool) {
		if n.Kind == JSONString {
			yield(n.Text)
		}
		for index := range n.Children {
			if child := &n.Children[index]; n.Kind == JSONObject && !yield(child.Key) || n.Kind == JSONArray && child.Kind == JSONString && !yield(child.Text) {
				return
			}
		}
	}
}

// JSON parses a json or jsonb value.
func (v Value) JSON() (JSONNode, error) { return ParseJSON(v.Text()) }

// NewJSONB returns the jsonb of node: keys sorted, the last of duplicate keys kept, numbers normalized.
func NewJSONB(node JSONNode) (Value, error) {
	text, err := appendCanonicalJSON(nil, node, 0)
	return newString(KindJSONB, aliasString(text)), err
}

// NewCanonicalJSONB returns a jsonb without checking it. source must be the Source of a node of a jsonb.
func NewCanonicalJSONB(source string) Value { return newString(KindJSONB, source) }

func appendCanonicalJSON(buffer []byte, node JSONNode, depth int) ([]byte, error) {
	brackets, children := "[]", node.Children
	switch node.Kind {
	case JSONNull:
		return append(buffer, "null"...), nil
	case JSONBoolean:
		return append(buffer, node.Text...), nil
	case JSONString:
		return AppendJSONString(buffer, node.Text), nil
	case JSONNumber:
		number, err := parseNumeric(node.Text)
		if err != nil {
			return nil, err
		}
		return appendNumeric(buffer, number), CheckValueSize(int64(len(buffer)))
	case JSONObject:
		brackets, children = "{}", slices.Clone(children)
		slices.Reverse(children)
		slices.SortStableFunc(children, func(a, b JSONNode) int {
			return cmp.Or(cmp.Compare(len(a.Key), len(b.Key)), strings.Compare(a.Key, b.Key))
		})
		children = slices.CompactFunc(children, func(a, b JSONNode) bool { return a.Key == b.Key })
	}
	if depth >= maxJSONDepth {
		return nil, newJSONDepthError()
	}
	buffer = append(buffer, brackets[0])
	for index, child := range children {
		if index > 0 {
			buffer = append(buffer, ", "...)
		}
		if node.Kind == JSONObject {
			buffer = append(AppendJSONString(buffer, child.Key), ": "...)
		}
		var err error
		if buffer, err = appendCanonicalJSON(buffer, child, depth+1); err != nil {
			return nil, err
		}
	}
	return append(buffer, brackets[1]), CheckValueSize(int64(len(buffer)))
}

// The characters that JSON escapes with a letter, and those letters.
const (
	jsonEscaped = "\"\\\b\f\n\r\t"
	jsonEscapes = `"\bfnrt`
)

// AppendJSONString appends text as a JSON string.
func AppendJSONString(buffer []byte, text string) []byte {
	buffer = append(buffer, '"')
	for _, character := range []byte(text) {
		if character >= ' ' && character != '"' && character != '\\' {
			buffer = append(buffer, character)
		} else if index := strings.IndexByte(jsonEscaped, character); index >= 0 {
			buffer = append(buffer, '\\', jsonEscapes[index])
		} else {
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		}
	}
	return append(buffer, '"')
}

func encodeJSONBKey(value Value) []byte {
	root, err := value.JSON()
	if err != nil {
		panic(err) // A jsonb is always valid, so this is a limit, which fails the statement.
	}
	if root.Kind == JSONArray && len(root.Children) == 0 {
		return nil // PostgreSQL sorts an empty top-level array first.
	}
	return appendJSONKey(nil, root)
}

func appendJSONKey(key []byte, node JSONNode) []byte {
	key = append(key, byte(node.Kind))
	switch node.Kind {
	case JSONNumber:
		number, _ := parseNumeric(node.Text)
		return AppendKey(key, number, false)
	case JSONArray, JSONObject:
		key = keys.AppendInteger(key, int64(len(node.Children)))
		for _, child := range node.Children {
			key = appendJSONKey(AppendKey(key, NewText(child.Key), false), child)
		}
		return key
	}
	return AppendKey(key, NewText(node.Text), false)
}

type jsonCodec struct{ textCodec }

// jsonbVersion precedes the text in the binary format of jsonb.
const jsonbVersion = 1

func (jsonCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	if t.Is(JSON) {
		_, err := (&jsonParser{text: text, isValidating: true}).parseDocument()
		return NewText(text), err
	}
	node, err := ParseJSON(text)
	if err != nil {
		return Null, err
	}
	return NewJSONB(node)
}

func (jsonCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if t.Is(JSONB) {
		if len(data) == 0 || data[0] != jsonbVersion {
			return Null, newBinaryError(t)
		}
		data = data[1:]
	}
	return t.ParseText(aliasString(data), nil)
}

func (jsonCodec) appendBinary(t *Type, buffer []byte, value Value) []byte {
	if t.Is(JSONB) {
		buffer = append(buffer, jsonbVersion)
	}
	return append(buffer, value.Bytes()...)
}
