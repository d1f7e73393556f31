package query

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/types"
)

// In PostgreSQL the operators of citext belong to the extension's schema. Where that is not in the search path, as
// during a restore, an unqualified operator silently means that of text.

// getCitextSchema returns "" if the extension is not installed.
func getCitextSchema(version *catalog.Catalog) string {
	if extension := version.GetTypeOwner(types.Citext); extension != nil {
		return version.GetSchemaName(extension.GetHeader().Schema)
	}
	return ""
}

// QualifyNames implements pgcatalog.Host.
func (r *Runtime) QualifyNames(version *catalog.Catalog, owner *catalog.Table, text string) string {
	if path := r.GetSearchPath().WithoutTemporarySchema(); len(path) > 0 && path[0] == catalog.StoredSearchPath[0] {
		return text
	}
	return ddl.QualifyNames(version, text, func(node *ast.Node) (schemas map[int32]string) {
		if getCitextSchema(version) == "" {
			return nil
		}
		schemas = map[int32]string{}
		// After an error, the remaining operators stay unqualified.
		_, _ = r.compile(getNamespace(version, catalog.StoredSearchPath, nil), func(c *compiler, _ *Program) {
			c.operatorSchemas = schemas
			if node.GetSelectStmt() != nil {
				c.newRootScope().bindStatement(node)
				return
			}
			s := c.newRootScope()
			if owner != nil {
				for _, name := range []string{owner.Name, "old", "new"} {
					row := c.newParameterRelation(owner)
					row.name, row.isQualifiedOnly = name, name != owner.Name
					s.relations = append(s.relations, row)
				}
			}
			s.bind(node)
		})
		return schemas
	})
}
