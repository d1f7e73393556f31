package bind

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

var recordFunctions = strings.Fields("json_to_record json_to_recordset jsonb_to_record jsonb_to_recordset")

// bindRecordFunction binds a call with a column definition list, as one that populates a row of those columns.
func (s *scope) bindRecordFunction(syntax *ast.FuncCall, definitions []*ast.Node) tree.FunctionScan {
	schema, name := catalog.SplitName(parser.GetNames(syntax.GetFuncname()))
	if !IsSystemSchema(schema) || !slices.Contains(recordFunctions, name) || len(syntax.Args) != 1 {
		panic(failure.NewUnsupported("a column definition list for a function other than json[b]_to_record[set]"))
	}
	checkPlainCall(syntax, name)
	checkColumnCount(len(definitions))
	var fields []types.Field
	for _, node := range definitions {
		definition := node.GetColumnDef()
		if slices.ContainsFunc(fields, func(field types.Field) bool { return field.Name == definition.Colname }) {
			panic(failure.New(sqlerr.DuplicateColumn, `column name "%s" specified more than once`, definition.Colname))
		}
		fields = append(fields, types.Field{Name: definition.Colname, Type: s.resolveType(definition.TypeName)})
	}
	rowType := types.NewRecordType(fields)
	arguments := []*tree.Expression{tree.NewConstant(types.Null, rowType), s.bind(syntax.Args[0])}
	function := failure.Must(builtin.ResolveFunction(strings.Replace(name, "_to_", "_populate_", 1), tree.GetTypes(arguments)))
	return s.newFunctionScan(s.newResolvedCall(function, arguments), name)
}
