package catalog

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
)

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

// ListsOnlyColumns reports whether subquery has nothing but unqualified columns and FROM, as a projection does.
func ListsOnlyColumns(subquery *ast.SelectStmt) bool {
	return len(subquery.DistinctClause)+len(subquery.GroupClause)+len(subquery.SortClause)+len(subquery.LockingClause) == 0 &&
		subquery.WithClause == nil && subquery.WhereClause == nil && subquery.HavingClause == nil && subquery.LimitCount == nil && subquery.LimitOffset == nil &&
		!slices.ContainsFunc(subquery.TargetList, func(target *ast.Node) bool {
			return len(target.GetResTarget().GetVal().GetColumnRef().GetFields()) != 1
		})
}
