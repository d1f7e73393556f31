package rewrite

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/tuning"
	"spate/internal/sql/tree"
)

// maxMergedNodes bounds a merged column. Each use repeats it, so nested queries could grow exponentially.
const maxMergedNodes = 4096

// MergeSubquery returns the expressions that replace the columns of q, if its FROM clause can join that of the enclosing query, so
// that the outer conditions reach its indexes. isNullable is set on a side of an outer join that may be replaced by NULLs.
func (r *Rewriter) MergeSubquery(q *tree.Query, isNullable bool) (_ []tree.Column, isMerged bool) {
	// An outer join makes slots NULL, but not a constant or a computed value.
	isComputed := func(output tree.Column) bool {
		return output.Value.Kind != tree.SlotKind || !q.From.Provides.Contains(output.Value.Index)
	}
	isLarge := func(output tree.Column) bool { return output.Value.NodeCount > maxMergedNodes }
	if q.IsSimple() && (!isNullable || !slices.ContainsFunc(q.Columns, isComputed)) && !slices.ContainsFunc(q.Columns, isLarge) &&
		r.switches.IsEnabled(tuning.SubqueryMerging) {
		columns := collect.Map(q.Columns, func(output tree.Column) tree.Column {
			output.Value = output.Value.AsComposite()
			return output
		})
		return columns, true
	}
	return nil, false
}

// WithUsage describes the references to a WITH query. Its functions search the statement.
type WithUsage struct {
	IsNotMaterialized bool
	HasOneReference   func() bool
	// ComparesRowOrders reports whether several LIMIT or OFFSET clauses without ORDER BY may read the query.
	ComparesRowOrders func() bool
	// MayHaveVolatilePart reports whether the syntax of the statement suggests a volatile subquery or FROM item.
	MayHaveVolatilePart func() bool
}

// CanInline reports whether each reference may have its own copy of table. All copies must yield the same rows.
func (r *Rewriter) CanInline(table *tree.CommonTable, usage WithUsage) bool {
	q := table.Query
	switch q.From.Source.(type) {
	case *tree.SetOperation, *tree.RecursiveUnion:
		return false
	}
	if table.IsMaterialized || !q.IsSimple() || len(q.Level.OuterInputs) > 0 || !r.switches.IsEnabled(tuning.WithInlining) {
		return false
	}
	if usage.IsNotMaterialized || usage.HasOneReference() {
		return true
	}
	// A volatile subquery or FROM item that reads only a constant column would lose its dependency on the rows of q.
	hasConstantColumn := slices.ContainsFunc(q.Columns, func(column tree.Column) bool { return len(column.Value.Inputs) == 0 })
	return !q.DependsOnPlan() && !usage.ComparesRowOrders() && (!hasConstantColumn || !usage.MayHaveVolatilePart())
}
