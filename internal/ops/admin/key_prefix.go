package admin

import (
	"fmt"
	"slices"
	"strings"

	"spate/internal/kv/keys"
)

// keyColumn describes one element of the keys of a relation. Kind is 0 for an expression.
type keyColumn struct {
	Name         string
	Kind         keys.ElementKind
	IsDescending bool
}

// parseKeyPrefix returns the route of an element of NodeFloor.Spread. It must fit the key of the named relation, or of one in the
// numbered group.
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
		if err = checkKeyValues(route[keys.GroupLength:], g[group].Keys[candidate]); err == nil {
			return route, nil
		}
	}
	return nil, fmt.Errorf("key %q does not fit %s: %w", text, relations[len(relations)-1], err)
}

// checkKeyValues returns an error unless the elements of tuple fit the leading columns.
func checkKeyValues(tuple []byte, columns []keyColumn) error {
	for index := 0; len(tuple) > 0; index++ {
		element, rest, isValid := keys.DecodeElement(tuple)
		if !isValid {
			return fmt.Errorf("value %d is not a whole key element", index+1)
		} else if index == len(columns) {
			return fmt.Errorf("expected at most %d values", len(columns))
		}
		column := columns[index]
		if element.Descending != column.IsDescending || column.Kind != 0 && element.Kind != column.Kind {
			return fmt.Errorf("expected %s for %s", column.describeSyntax(), column.Name)
		}
		tuple = rest
	}
	return nil
}

func (c keyColumn) describeSyntax() string {
	syntax := map[keys.ElementKind]string{0: "a value", keys.IntegerElement: "an integer", keys.BytesElement: "a string in double quotes"}[c.Kind]
	if c.IsDescending {
		return "~ and " + syntax
	}
	return syntax
}
