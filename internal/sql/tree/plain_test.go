package tree

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// foreignTypes lists what a node may hold of other packages: values, enumerations, and definitions that an ID or a signature names.
var foreignTypes = []string{
	"types.Value", "types.Field", "types.Type", "parser.LiteralItem", "builtin.Function", "builtin.Ordering", "builtin.CastContext", "builtin.Volatility",
	"catalog.Table", "catalog.Column", "catalog.Index", "catalog.Sequence", "pgcatalog.Table", "kv.WaitPolicy", "kv.ObjectID", "row.ColumnID", "sqlerr.Error",
}

func TestNodesArePlainData(t *testing.T) {
	isVisited, ownPath := map[reflect.Type]bool{}, reflect.TypeFor[Statement]().PkgPath()
	var checkType func(checked reflect.Type, path string)
	checkType = func(checked reflect.Type, path string) {
		if isVisited[checked] || checked == reflect.TypeFor[LeafSource]() {
			return
		}
		isVisited[checked] = true
		switch kind := checked.Kind(); {
		case checked.PkgPath() != "" && checked.PkgPath() != ownPath:
			require.Contains(t, foreignTypes, checked.String(), path)
		case kind == reflect.Struct:
			for field := range checked.Fields() {
				require.True(t, field.IsExported(), "%s.%s", path, field.Name)
				checkType(field.Type, path+"."+field.Name)
			}
		case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map && checked.Key().Kind() == reflect.Int:
			checkType(checked.Elem(), path)
		default:
			require.NotContains(t, []reflect.Kind{reflect.Func, reflect.Interface, reflect.Map, reflect.Chan}, kind, path)
		}
	}
	for _, root := range []any{
		Statement{}, SystemSource{}, SequenceSource{}, SubquerySource{}, ValuesSource{}, LiteralRowsSource{}, FunctionSource{},
		CommonTableSource{}, RecursiveUnion{}, WorkTableSource{}, Modification{},
	} {
		checkType(reflect.TypeOf(root), reflect.TypeOf(root).Name())
	}
}
