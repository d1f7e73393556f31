package builtin

import (
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type jsonNode = types.JSONNode

// nodeConverter returns a node of a document as a json, a jsonb or a text.
type nodeConverter = func(*jsonNode) value

func convertNodeToText(node *jsonNode) value {
	switch node.Kind {
	case types.JSONNull:
		return null
	case types.JSONString:
		return types.NewText(node.Text)
	}
	return types.NewText(node.Source)
}

func init() {
	for name, convert := range map[string]nodeConverter{
		"json":  func(node *jsonNode) value { return types.NewText(node.Source) },
		"jsonb": func(node *jsonNode) value { return types.NewCanonicalJSONB(node.Source) },
	} {
		defineJSONAccessors(name, name, "", "", convert)
		defineJSONAccessors(name, "text", ">", "_text", convertNodeToText)
		defineEach(name, "T_typeof(T) text", withDocument(func(root *jsonNode, _ []value) (value, error) { return types.NewText(root.Kind.String()), nil }))
		defineEach(name, "T_array_length(T) int4", withDocument(func(root *jsonNode, _ []value) (value, error) {
			return newInt(len(root.Children)), checkJSONKind(root, types.JSONArray, "get array length of")
		}))
		defineEach(name, "T_object_keys(T) text", newChildSet(types.JSONObject, func(row []value, child *jsonNode) []value {
			return append(row, types.NewText(child.Key))
		}))
	}
	for _, name := range []string{"bool", "int2", "int4", "int8", "float4", "float8", "numeric"} {
		defineCast("jsonb", name, Explicit, Immutable, newJSONScalarCast(getTypeByName(name)))
	}
}

// defineJSONAccessors defines the operators and functions on typeName that return result.
func defineJSONAccessors(typeName, result, operatorSuffix, functionSuffix string, convert nodeConverter) {
	expand := strings.NewReplacer("T", typeName, "R", result, "O", operatorSuffix, "F", functionSuffix).Replace
	newAccessor := func(find func(root *jsonNode, arguments []value) *jsonNode) Nary {
		return withDocument(func(root *jsonNode, arguments []value) (value, error) {
			if found := find(root, arguments); found != nil {
				return convert(found), nil
			}
			return null, nil
		})
	}
	define(expand("->O(T, text) R"), newAccessor(func(root *jsonNode, key []value) *jsonNode { return findMember(root, key[0].Text()) }))
	define(expand("->O(T, int4) R"), newAccessor(func(root *jsonNode, index []value) *jsonNode {
		if typeName == "jsonb" && root.Kind < types.JSONArray { // A scalar jsonb is stored as an array of one.
			root = &jsonNode{Kind: types.JSONArray, Children: []jsonNode{*root}}
		}
		return findElement(root, index[0].Int())
	}))
	define(expand("#>O(T, _text) R"), newAccessor(func(root *jsonNode, path []value) *jsonNode { return findPath(root, path[0].Elements()) }))
	define(expand("T_extract_pathF(T, text...) R"), newAccessor(findPath))
	define(expand("T_array_elementsF(T) R value:R"), newChildSet(types.JSONArray, func(row []value, child *jsonNode) []value {
		return append(row, convert(child))
	}))
	define(expand("T_eachF(T) record key:text value:R"), newChildSet(types.JSONObject, func(row []value, child *jsonNode) []value {
		return append(row, types.NewText(child.Key), convert(child))
	}))
}

// withDocument parses the first argument, and passes the others on. function may modify the tree.
func withDocument(function func(root *jsonNode, arguments []value) (value, error)) Nary {
	return func(_ Session, arguments []value) (value, error) {
		root, err := arguments[0].JSON()
		if err != nil {
			return null, err
		}
		return function(&root, arguments[1:])
	}
}

func newJSONKindError(node *jsonNode, operation string) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, "cannot %s a JSON %s", operation, node.Kind)
}

func checkJSONKind(node *jsonNode, expected types.JSONKind, operation string) error {
	if node.Kind != expected {
		return newJSONKindError(node, operation)
	}
	return nil
}

func newChildSet(kind types.JSONKind, appendColumns func(row []value, child *jsonNode) []value) SetFunction {
	return func(_ Session, arguments []value, emit func([]value) error) error {
		root, err := arguments[0].JSON()
		if err == nil {
			err = checkJSONKind(&root, kind, "expand as an "+kind.String())
		}
		var row []value
		for index := 0; err == nil && index < len(root.Children); index++ {
			row = appendColumns(row[:0], &root.Children[index])
			err = emit(row)
		}
		return err
	}
}

// findMemberIndex returns the index of the last child of an object that has key, or -1.
func findMemberIndex(node *jsonNode, key string) int {
	for index := len(node.Children) - 1; index >= 0 && node.Kind == types.JSONObject; index-- {
		if node.Children[index].Key == key {
			return index
		}
	}
	return -1
}

func findMember(node *jsonNode, key string) *jsonNode {
	if index := findMemberIndex(node, key); index >= 0 {
		return &node.Children[index]
	}
	return nil
}

// normalizeIndex counts a negative index from the end of an array. The result may be out of range.
func normalizeIndex(node *jsonNode, index int64) (normalized int, isInRange bool) {
	if index < 0 {
		index += int64(len(node.Children))
	}
	return int(index), index >= 0 && index < int64(len(node.Children))
}

func findElement(node *jsonNode, index int64) *jsonNode {
	if normalized, isInRange := normalizeIndex(node, index); isInRange && node.Kind == types.JSONArray {
		return &node.Children[normalized]
	}
	return nil
}

func parsePathIndex(step value) (int64, error) {
	return strconv.ParseInt(strings.TrimLeft(step.Text(), " \t\n"), 10, 32)
}

func findPath(node *jsonNode, path []value) *jsonNode {
	if slices.ContainsFunc(path, value.IsNull) {
		return nil
	}
	for ; len(path) > 0 && node != nil; path = path[1:] {
		if index, err := parsePathIndex(path[0]); err == nil && node.Kind == types.JSONArray {
			node = findElement(node, index)
		} else {
			node = findMember(node, path[0].Text())
		}
	}
	return node
}

func newJSONScalarCast(target *sqlType) Unary {
	kind, source := types.JSONNumber, types.Numeric
	if target == types.Bool {
		kind, source = types.JSONBoolean, types.Bool
	}
	return func(_ Session, document value) (value, error) {
		root, err := document.JSON()
		if err != nil || root.Kind == types.JSONNull {
			return null, err
		}
		if root.Kind != kind {
			return null, sqlerr.New(sqlerr.InvalidParameterValue, "cannot cast jsonb %s to type %s", root.Kind, target)
		}
		cast, _ := findCast(source, target, Explicit)
		return composeFunctions(newParseCast(source).Convert, cast.Apply)(nil, types.NewText(root.Text))
	}
}
