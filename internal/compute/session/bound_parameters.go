package session

import (
	"bytes"
	"cmp"
	"fmt"

	"spate/internal/kv/row"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// The proxy keeps the parameters of a portal as bytes, which are parsed again at Execute. This file keeps a change of their types
// since Bind from altering their values.

func getElementCategory(t *types.Type) types.Category { return cmp.Or(t.Element, t).Category }

// encodeBoundParameters returns protocol.Result.BoundParameters. The column of a parameter is its number.
func encodeBoundParameters(parameterTypes []*types.Type, values []types.Value) (data []byte) {
	for index, parameterType := range parameterTypes {
		switch category, column := getElementCategory(parameterType), row.ColumnID(index+1); {
		case values[index].IsNull():
		case category == types.CategoryEnum:
			data = parameterType.AppendField(data, column, values[index])
		case category == types.CategoryComposite:
			data = row.AppendBytes(data, column, appendShape(nil, parameterType))
		}
	}
	return data
}

// appendShape appends all of t on which the parsing of a value depends.
func appendShape(data []byte, t *types.Type) []byte {
	element := cmp.Or(t.Element, t)
	data = fmt.Append(data, t.OID, element.Members)
	for _, field := range element.Fields {
		data = appendShape(fmt.Append(data, "(", field.OriginColumn, ")"), field.Type)
	}
	return data
}

// decodeBoundEnum returns the members that the parameter at index meant at Bind, if bound has them.
func decodeBoundEnum(bound []byte, index int, t *types.Type) (value types.Value, isBound bool, err error) {
	if len(bound) == 0 || getElementCategory(t) != types.CategoryEnum {
		return types.Null, false, nil
	}
	field := row.FindField(bound, row.ColumnID(index+1))
	value, err = t.DecodeField(&field)
	return value, true, err
}

// checkBoundComposites fails if the type of a composite among values has changed since bound was encoded.
func checkBoundComposites(bound []byte, parameterTypes []*types.Type, values []types.Value) error {
	for index, parameterType := range parameterTypes {
		if len(bound) > 0 && getElementCategory(parameterType) == types.CategoryComposite && !values[index].IsNull() &&
			!bytes.Equal(row.FindField(bound, row.ColumnID(index+1)).Bytes, appendShape(nil, parameterType)) {
			return sqlerr.NewUnsupported("executing a portal after a change of the type of parameter $%d", index+1).WithHint("Bind the parameters again.")
		}
	}
	return nil
}
