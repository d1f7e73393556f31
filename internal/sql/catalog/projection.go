package catalog

import "github.com/sqlc-dev/oliphant/ast"

// ProjectionAlias marks the relation inside a projection.
//
// A view is stored as text, whose meaning must survive changes to the columns of its relations. Before
// such a change, an affected view has the relation replaced by a projection: a subquery that presents the
// columns as they were. A whole-row reference to a projection has the current columns of the relation, of
// which (row).* selects those of the projection.
const ProjectionAlias = "original_columns"

// GetProjectedRelation returns the relation inside subquery if that is a projection, and otherwise nil.
func GetProjectedRelation(subquery *ast.SelectStmt) *ast.RangeVar {
	if from := subquery.GetFromClause(); len(from) == 1 && from[0].GetRangeVar().GetAlias().GetAliasname() == ProjectionAlias {
		return from[0].GetRangeVar()
	}
	return nil
}
