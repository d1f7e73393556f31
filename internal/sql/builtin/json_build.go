package builtin

import (
	"math"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// jsonLayout is the punctuation of a constructed json array or object.
type jsonLayout struct {
	opening, separator, closing string
	isObject                    bool
}

func init() {
	const both = "json jsonb"
	defineEach(both, "to_T(anyelement) T stable", bindJSONBuilder(jsonLayout{}))
	define("array_to_json(anyarray) json stable", bindJSONBuilder(jsonLayout{}))
	define("row_to_json(record) json stable", bindJSONBuilder(jsonLayout{}))
	for _, arguments := range []string{"()", "(any...)"} {
		defineEach(both, "T_build_array"+arguments+" T stable nonstrict", bindJSONBuilder(jsonLayout{"[", ", ", "]", false}))
		defineEach(both, "T_build_object"+arguments+" T stable nonstrict", bindJSONBuilder(jsonLayout{"{", ", ", "}", true}))
	}
	defineEach(both, "T_agg(anyelement) T stable nonstrict aggregate", func(resolved *Function) any {
		return newCollector(newJSONBuilder(resolved, jsonLayout{"[", ", ", "]", false}))
	})
	defineEach(both, "T_object_agg(any, any) T stable nonstrict aggregate", func(resolved *Function) any {
		return newCollector(newJSONBuilder(resolved, jsonLayout{"{ ", ", ", " }", true}))
	})
	defineCast("json", "jsonb", Assignment, Immutable, newParseCast(types.JSONB).Convert)
	defineCast("jsonb", "json", Assignment, Immutable, func(_ Session, document value) (value, error) { return types.NewText(document.Text()), nil })
}

func bindJSONBuilder(layout jsonLayout) binder {
	return func(resolved *Function) any { return newJSONBuilder(resolved, layout) }
}

// newJSONBuilder returns a function that converts items, whose types repeat those of the arguments.
// A jsonb is parsed from the text of the corresponding json.
func newJSONBuilder(resolved *Function, layout jsonLayout) Nary {
	return func(session Session, items []value) (value, error) {
		if layout.isObject && len(items)%2 != 0 {
			return null, sqlerr.New(sqlerr.InvalidParameterValue, "argument list must have even number of elements")
		}
		text := []byte(layout.opening)
		for index, item := range items {
			itemType := resolved.Arguments[index%len(resolved.Arguments)]
			isKey := layout.isObject && index%2 == 0
			if index > 0 && isKey == layout.isObject {
				if text = append(text, layout.separator...); resolved.isAggregate && !isKey && item.Kind() >= types.KindArray {
					text = append(text, "\n "...)
				}
			}
			if isKey {
				key, err := convertJSONKey(resolved, item, itemType, session)
				if err != nil {
					return null, err
				}
				text = append(types.AppendJSONString(text, key), " : "...)
			} else {
				text = appendJSON(text, item, itemType, session)
			}
			if err := types.CheckValueSize(int64(len(text))); err != nil {
				return null, err
			}
		}
		return resolved.Result.ParseText(string(append(text, layout.closing...)), nil)
	}
}

func convertJSONKey(resolved *Function, key value, keyType *sqlType, session Session) (string, error) {
	switch {
	case key.IsNull() && resolved.Result == types.JSON:
		return "", sqlerr.New(sqlerr.NullValueNotAllowed, "null value not allowed for object key")
	case key.IsNull():
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "object key must not be null")
	case key.Kind() >= types.KindJSONB || keyType.Is(types.JSON):
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "key value must be scalar, not array, composite, or json")
	}
	node, err := types.ParseJSON(string(appendJSON(nil, key, keyType, session)))
	return node.Text, err
}

func appendJSON(buffer []byte, item value, t *sqlType, session Session) []byte {
	switch kind := item.Kind(); {
	case kind == types.KindNull || len(buffer) > types.GetMaxValueSize(): // The caller refuses an oversized buffer.
		return append(buffer, "null"...)
	case kind == types.KindBool && item.Bool():
		return append(buffer, "true"...)
	case kind == types.KindBool:
		return append(buffer, "false"...)
	case kind == types.KindArray:
		return item.Array().AppendNested(buffer, "[", ",", "]", func(buffer []byte, element value) []byte {
			return appendJSON(buffer, element, t.Element, session)
		})
	case kind == types.KindRecord:
		buffer = append(buffer, '{')
		for index, field := range item.Record().Type.Fields {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			buffer = appendJSON(append(types.AppendJSONString(buffer, field.Name), ':'), item.Elements()[index], field.Type, session)
		}
		return append(buffer, '}')
	case t.Category == types.CategoryDateTime:
		return append(t.AppendISO8601(append(buffer, '"'), item, session), '"')
	case t.IsInteger(), kind == types.KindJSONB, t.Is(types.JSON),
		kind == types.KindNumeric && item.Numeric().Form == apd.Finite,
		kind == types.KindFloat && math.Abs(item.Float()) <= math.MaxFloat64:
		return t.AppendText(buffer, item, session)
	}
	return types.AppendJSONString(buffer, t.FormatText(item, session))
}
