package inverted

import (
	"encoding/binary"

	"spate/internal/sql/types"
)

// A jsonb has a token for each scalar together with the keys that lead to it. That is more selective than PostgreSQL's jsonb_ops,
// whose separate keys and values list most rows of a table. The default class adds a token for each name that the operator ? finds.
var (
	documentClass = &Class{
		Name: "jsonb_ops", IsDefault: true, acceptsType: types.JSONB.Is, listTokens: listPathAndNameTokens,
		searchBuilders: map[string]searchBuilder{
			"@>": requireAllPaths, "?|": requireAnyElement, "?&": requireAllElements,
			"?": func(name types.Value) (Search, error) { return Search{Tokens: []Token{hashValue(name)}}, nil },
		},
	}
	documentPathClass = &Class{
		Name: "jsonb_path_ops", acceptsType: types.JSONB.Is, listTokens: listPathTokens,
		searchBuilders: map[string]searchBuilder{"@>": requireAllPaths},
	}
)

func requireAllPaths(document types.Value) (Search, error) {
	tokens, err := listPathTokens(document)
	return Search{Tokens: tokens}, err
}

func listPathTokens(document types.Value) ([]Token, error) {
	root, err := document.JSON()
	if err != nil {
		return nil, err
	}
	return appendPathTokens(nil, 0, &root)
}

func extendPath(path Token, part types.Value, kind types.JSONKind) Token {
	var buffer [64]byte
	return hashBytes(types.AppendKey(append(binary.BigEndian.AppendUint64(buffer[:0], uint64(path)), byte(kind)), part, false))
}

// appendPathTokens leaves arrays out of a path, because an array contains its elements.
func appendPathTokens(tokens []Token, path Token, node *types.JSONNode) (_ []Token, err error) {
	if node.Kind < types.JSONArray {
		scalar := types.NewText(node.Text)
		if node.Kind == types.JSONNumber {
			scalar, err = types.Numeric.ParseText(node.Text, nil)
		}
		return append(tokens, extendPath(path, scalar, node.Kind)), err
	}
	for index := 0; err == nil && index < len(node.Children); index++ {
		child, childPath := &node.Children[index], path
		if node.Kind == types.JSONObject {
			childPath = extendPath(path, types.NewText(child.Key), node.Kind)
		}
		tokens, err = appendPathTokens(tokens, childPath, child)
	}
	return tokens, err
}

func listPathAndNameTokens(document types.Value) (tokens []Token, _ error) {
	root, err := document.JSON()
	if err != nil {
		return nil, err
	}
	for name := range root.ListNames() {
		tokens = append(tokens, hashValue(types.NewText(name)))
	}
	return appendPathTokens(tokens, 0, &root)
}
