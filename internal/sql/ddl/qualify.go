package ddl

import (
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
)

// QualifyNames returns stored text, an expression or a query, in a form whose names also resolve with path.
func QualifyNames(schema *catalog.Catalog, path catalog.SearchPath, text string) string {
	if len(path) > 0 && path[0] == catalog.StoredSearchPath[0] {
		return text
	}
	deparse := catalog.DeparseStatement
	node, err := parser.ParseOne(text)
	if node.GetSelectStmt() == nil {
		deparse = catalog.DeparseExpression
		node, err = parser.ParseExpression(text)
	}
	names := &binder{source: schema, target: schema, path: catalog.StoredSearchPath, qualifiesAll: true}
	if err != nil || names.bindNames(node) != nil {
		return text // A client has passed text of its own to pg_get_expr.
	}
	qualified, err := deparse(node)
	if err != nil {
		return text
	}
	return qualified
}
