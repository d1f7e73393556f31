package admin

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"spate/internal/kv/keys"
	"spate/internal/sql/types"
)

// keyColumn describes one element of the keys of a relation. Kind is 0 for an expression.
type keyColumn struct {
	Name         string
	Kind         keys.ElementKind
	IsDescending bool
	// ParsedType is 0 if a value is its own key element, and otherwise the type that must parse and encode it.
	ParsedType types.OID
}

func isOwnKeyEncoding(keyType *types.Type) bool {
	return slices.ContainsFunc([]*types.Type{types.Int2, types.Int4, types.Int8, types.Text, types.Varchar}, keyType.Is)
}

// utcEnvironment implements types.Environment.
type utcEnvironment struct{}

func (utcEnvironment) GetTimeZone() *time.Location   { return time.UTC }
func (utcEnvironment) GetTransactionTime() time.Time { return time.Now() }

// parseKeyPrefix returns the route of an element of NodeFloor.Spread. It must fit the key of the named relation, or of one in the
// numbered group. After a name, the values are in the text format of their columns; after a number, they are key elements.
func (g groupNames) parseKeyPrefix(text string) ([]byte, error) {
	relation, _, _ := strings.Cut(text, "/")
	routeText := text
	for group, name := range g {
		if slices.Contains(name.Relations, relation) {
			routeText = fmt.Sprintf("/%d%s", group, text[len(relation):])
		}
	}
	if !strings.HasPrefix(routeText, "/") {
		return nil, fmt.Errorf("key %q starts with no table that `spate partitions` lists; expected TABLE/VALUE, as in shows/7", text)
	}
	route, err := keys.ParseRoute(routeText)
	if err != nil {
		return nil, err
	} else if len(route) < keys.GroupLength || len(g[keys.GetGroup(route)].Relations) == 0 {
		return nil, fmt.Errorf("key %q starts with no partition group that `spate partitions` lists", text)
	}
	group := keys.GetGroup(route)
	relations := g[group].Relations
	if relation != "" {
		relations = []string{relation}
	}
	if group.IsSharded() {
		return nil, fmt.Errorf("key %q cannot be spread, because %s is sharded", text, relations[0])
	}
	for _, candidate := range relations {
		var tuple []byte
		if tuple, err = encodeKeyValues(route[keys.GroupLength:], g[group].Keys[candidate], relation != ""); err == nil {
			return slices.Concat(route[:keys.GroupLength], tuple), nil
		}
	}
	return nil, fmt.Errorf("key %q does not fit %s: %w", text, relations[len(relations)-1], err)
}

// encodeKeyValues returns an error unless the elements of tuple fit the leading columns. With isText, it encodes them by their types.
func encodeKeyValues(tuple []byte, columns []keyColumn, isText bool) (encoded []byte, err error) {
	for index := 0; len(tuple) > 0; index++ {
		element, rest, isValid := keys.DecodeElement(tuple)
		if !isValid {
			return nil, fmt.Errorf("value %d is not a whole key element", index+1)
		} else if index == len(columns) {
			return nil, fmt.Errorf("expected at most %d values", len(columns))
		}
		column := columns[index]
		isParsed := isText && column.ParsedType != 0
		switch {
		case element.Descending != column.IsDescending || !isParsed && column.Kind != 0 && element.Kind != column.Kind:
			return nil, fmt.Errorf("expected %s for %s", column.describeSyntax(), column.Name)
		case isParsed:
			value, err := column.parseValue(element)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", column.Name, err)
			}
			encoded = types.AppendKey(encoded, value, column.IsDescending)
		default:
			encoded = append(encoded, tuple[:len(tuple)-len(rest)]...)
		}
		tuple = rest
	}
	return encoded, nil
}

func (c keyColumn) parseValue(element keys.Element) (types.Value, error) {
	columnType := types.LookupOID(c.ParsedType)
	switch {
	case columnType == nil:
		return types.Null, errors.New("its type is not built in; give the key as a route that `spate partitions` lists")
	case element.Kind == keys.IntegerElement:
		return columnType.ParseText(strconv.FormatInt(element.Integer, 10), utcEnvironment{})
	case element.Kind == keys.BytesElement:
		return columnType.ParseText(string(element.Bytes), utcEnvironment{})
	}
	return types.Null, errors.New("expected an integer, or a string in double quotes")
}

func (c keyColumn) describeSyntax() string {
	syntax := map[keys.ElementKind]string{0: "a value", keys.IntegerElement: "an integer", keys.BytesElement: "a string in double quotes"}[c.Kind]
	if c.IsDescending {
		return "~ and " + syntax
	}
	return syntax
}
