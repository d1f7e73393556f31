package builtin

import (
	"slices"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("@> jsonb_contains", "T(jsonb, jsonb) bool", withDocuments(containsDocument))
	defineEach("<@ jsonb_contained", "T(jsonb, jsonb) bool", swapOperands(withDocuments(containsDocument)))
	defineEach("|| jsonb_concat", "T(jsonb, jsonb) jsonb", withDocuments(concatenateDocuments))
	defineEach("? jsonb_exists", "T(jsonb, text) bool", withDocument(func(root *jsonNode, key []value) (value, error) {
		return types.NewBool(collectNames(root)[key[0].Text()]), nil
	}))
	defineEach("?| jsonb_exists_any", "T(jsonb, _text) bool", withDocument(func(root *jsonNode, keys []value) (value, error) {
		names := collectNames(root)
		return types.NewBool(slices.ContainsFunc(keys[0].Elements(), func(key value) bool { return !key.IsNull() && names[key.Text()] })), nil
	}))
	defineEach("?& jsonb_exists_all", "T(jsonb, _text) bool", withDocument(func(root *jsonNode, keys []value) (value, error) {
		names := collectNames(root)
		return types.NewBool(!slices.ContainsFunc(keys[0].Elements(), func(key value) bool { return !key.IsNull() && !names[key.Text()] })), nil
	}))
	define("-(jsonb, text) jsonb", newEdit(deleteKeys))
	define("-(jsonb, _text) jsonb", newEdit(func(root *jsonNode, keys []value) error { return deleteKeys(root, keys[0].Elements()) }))
	define("-(jsonb, int4) jsonb", newEdit(func(root *jsonNode, index []value) error {
		if normalized, isInRange := normalizeIndex(root, index[0].Int()); isInRange {
			root.Children = slices.Delete(root.Children, normalized, normalized+1)
		}
		return checkJSONKind(root, types.JSONArray, "delete by index from")
	}))
	define("#-(jsonb, _text) jsonb", newEdit(deletePath))
	defineOptional("jsonb_set(jsonb, _text, jsonb [bool]) jsonb", newEdit(setPath))
	defineOptional("jsonb_insert(jsonb, _text, jsonb [bool]) jsonb", newEdit(insertPath))
	defineOptional("jsonb_strip_nulls(jsonb [bool]) jsonb", withDocument(func(root *jsonNode, arguments []value) (value, error) {
		stripNulls(root, getOptional(arguments, 0, null).Bool())
		return types.NewJSONB(*root)
	}))
	defineOptional("json_strip_nulls(json [bool]) json", withDocument(func(root *jsonNode, arguments []value) (value, error) {
		stripNulls(root, getOptional(arguments, 0, null).Bool())
		return types.NewBytes(appendDocument(nil, root, "")), nil
	}))
	define("jsonb_pretty(jsonb) text", withDocument(func(root *jsonNode, _ []value) (value, error) {
		text := appendDocument(nil, root, "\n")
		return types.NewBytes(text), types.CheckValueSize(int64(len(text)))
	}))
}

func withDocuments(operator func(session Session, left, right *jsonNode) (value, error)) Binary {
	return func(session Session, left, right value) (value, error) {
		leftRoot, err := left.JSON()
		if err != nil {
			return null, err
		}
		rightRoot, err := right.JSON()
		if err != nil {
			return null, err
		}
		return operator(session, &leftRoot, &rightRoot)
	}
}

// newEdit returns the function that applies edit to an array or an object.
func newEdit(edit func(root *jsonNode, arguments []value) error) Nary {
	return withDocument(func(root *jsonNode, arguments []value) (value, error) {
		if arguments[0].Kind() == types.KindArray && len(getDimensions(arguments[0])) > 1 {
			return null, sqlerr.New(sqlerr.ArraySubscriptError, "wrong number of array subscripts")
		}
		if root.Kind < types.JSONArray {
			return null, newJSONKindError(root, "modify")
		}
		if err := edit(root, arguments); err != nil {
			return null, err
		}
		return types.NewJSONB(*root)
	})
}

// wrapInArray returns the elements of an array, or any other node as the only element.
func wrapInArray(node *jsonNode) []jsonNode {
	if node.Kind == types.JSONArray {
		return node.Children
	}
	return []jsonNode{*node}
}

func containsDocument(session Session, container, contained *jsonNode) (value, error) {
	if container.Kind == types.JSONArray && contained.Kind < types.JSONArray {
		contained = &jsonNode{Kind: types.JSONArray, Children: wrapInArray(contained)}
	}
	steps := stepCounter{session: session}
	isContained := containsJSON(&steps, container, contained)
	return types.NewBool(isContained), steps.err
}

// containsJSON returns an unspecified result once steps has an error.
func containsJSON(steps *stepCounter, container, contained *jsonNode) bool {
	switch {
	case container.Kind != contained.Kind:
		return false
	case container.Kind == types.JSONNumber && strings.Contains(container.Text+contained.Text, "."):
		return types.Compare(types.NewCanonicalJSONB(container.Text), types.NewCanonicalJSONB(contained.Text)) == 0
	case container.Kind < types.JSONArray:
		return container.Text == contained.Text
	}
	// The keys of the elements of an array are all empty.
	return !slices.ContainsFunc(contained.Children, func(required jsonNode) bool {
		return !slices.ContainsFunc(container.Children, func(child jsonNode) bool {
			return !steps.addSteps(1) || child.Key == required.Key && containsJSON(steps, &child, &required)
		})
	})
}

func concatenateDocuments(_ Session, left, right *jsonNode) (value, error) {
	if left.Kind == types.JSONObject && right.Kind == types.JSONObject {
		return types.NewJSONB(jsonNode{Kind: types.JSONObject, Children: slices.Concat(left.Children, right.Children)})
	}
	return types.NewJSONB(jsonNode{Kind: types.JSONArray, Children: slices.Concat(wrapInArray(left), wrapInArray(right))})
}

// getName returns the key of a member of an object, or the content of a string in anything else.
func getName(parent *jsonNode, child jsonNode) (name string, hasName bool) {
	if parent.Kind == types.JSONObject {
		return child.Key, true
	}
	return child.Text, child.Kind == types.JSONString
}

func collectNames(root *jsonNode) map[string]bool {
	names := map[string]bool{}
	for name := range root.ListNames() {
		names[name] = true
	}
	return names
}

func deleteKeys(root *jsonNode, keys []value) error {
	isDeleted := map[string]bool{}
	for _, key := range keys {
		if !key.IsNull() {
			isDeleted[key.Text()] = true
		}
	}
	root.Children = slices.DeleteFunc(root.Children, func(child jsonNode) bool {
		name, hasName := getName(root, child)
		return hasName && isDeleted[name]
	})
	return nil
}

// jsonSlot is the position that a path names: a child of parent, or where one would be inserted.
type jsonSlot struct {
	parent *jsonNode
	key    string
	index  int
	exists bool
}

// findSlot returns a slot without a parent if a step before the last one does not exist.
func findSlot(node *jsonNode, path value) (slot jsonSlot, err error) {
	for position, step := range path.Elements() {
		if position > 0 {
			if !slot.exists {
				return jsonSlot{}, nil
			}
			node = &node.Children[slot.index]
		}
		slot = jsonSlot{parent: node, key: step.Text()}
		switch index, err := parsePathIndex(step); {
		case step.IsNull():
			return slot, sqlerr.New(sqlerr.NullValueNotAllowed, "path element at position %d is null", position+1)
		case node.Kind == types.JSONObject:
			slot.index = findMemberIndex(node, slot.key)
			slot.exists = slot.index >= 0
		case node.Kind != types.JSONArray:
			return jsonSlot{}, nil
		case err != nil:
			return slot, sqlerr.New(sqlerr.InvalidTextRepresentation, `path element at position %d is not an integer: "%s"`, position+1, slot.key)
		default:
			slot.index, slot.exists = normalizeIndex(node, index)
		}
	}
	return slot, nil
}

// replaceChildren removes count children at the slot, and inserts document unless it is NULL.
func (s jsonSlot) replaceChildren(count int, document value) error {
	var inserted []jsonNode
	if !document.IsNull() {
		node, err := document.JSON()
		if err != nil {
			return err
		}
		node.Key = s.key
		inserted = append(inserted, node)
	}
	index := min(max(s.index, 0), len(s.parent.Children))
	s.parent.Children = slices.Replace(s.parent.Children, index, index+count, inserted...)
	return nil
}

// replacePath replaces the node at path with document, or deletes it if document is NULL.
func replacePath(root *jsonNode, path, document value, createsMissing bool) error {
	if len(root.Children) == 0 && !createsMissing {
		return nil
	}
	slot, err := findSlot(root, path)
	if err == nil && (slot.exists || slot.parent != nil && createsMissing) {
		err = slot.replaceChildren(int(types.NewBool(slot.exists).Int()), document)
	}
	return err
}

func deletePath(root *jsonNode, path []value) error { return replacePath(root, path[0], null, false) }

func setPath(root *jsonNode, arguments []value) error {
	return replacePath(root, arguments[0], arguments[1], getOptional(arguments, 2, types.NewBool(true)).Bool())
}

func insertPath(root *jsonNode, arguments []value) error {
	slot, err := findSlot(root, arguments[0])
	switch {
	case err != nil || slot.parent == nil:
	case slot.exists && slot.parent.Kind == types.JSONObject:
		err = sqlerr.New(sqlerr.InvalidParameterValue, "cannot replace existing key").WithHint("Try using the function jsonb_set to replace key value.")
	default:
		slot.index += int(getOptional(arguments, 2, null).Int())
		err = slot.replaceChildren(0, arguments[1])
	}
	return err
}

func stripNulls(node *jsonNode, includesArrays bool) {
	if node.Kind == types.JSONObject || includesArrays {
		node.Children = slices.DeleteFunc(node.Children, func(child jsonNode) bool { return child.Kind == types.JSONNull })
	}
	for index := range node.Children {
		stripNulls(&node.Children[index], includesArrays)
	}
}

// appendDocument appends node without whitespace if lineStart is empty, otherwise indented. It stops
// early once the buffer exceeds the limit on values.
func appendDocument(buffer []byte, node *jsonNode, lineStart string) []byte {
	brackets, colon, childLineStart := "[]", ":", ""
	switch node.Kind {
	case types.JSONString:
		return types.AppendJSONString(buffer, node.Text)
	case types.JSONObject:
		brackets = "{}"
	case types.JSONArray:
	default:
		return append(buffer, node.Source...)
	}
	if lineStart != "" {
		colon, childLineStart = ": ", lineStart+"    "
	}
	buffer = append(buffer, brackets[0])
	for index := 0; index < len(node.Children) && len(buffer) <= types.GetMaxValueSize(); index++ {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if buffer = append(buffer, childLineStart...); node.Kind == types.JSONObject {
			buffer = append(types.AppendJSONString(buffer, node.Children[index].Key), colon...)
		}
		buffer = appendDocument(buffer, &node.Children[index], childLineStart)
	}
	return append(append(buffer, lineStart...), brackets[1])
}
