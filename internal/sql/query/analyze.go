package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/statistics"
)

// getStatistics returns nil if e keeps none.
func (e *Engine) getStatistics(definition *catalog.Table) *statistics.Table {
	if e.Statistics == nil {
		return nil
	}
	readable := collect.Filter(definition.ListIndexes(), func(index *catalog.Index) bool { return !index.WriteOnly })
	return e.Statistics.GetTable(collect.Map(readable, (*catalog.Index).GetEnclosingSpan))
}

// analyzeTables samples the tables of ANALYZE or VACUUM ANALYZE that the current role owns. statement may be nil.
func (r *Runtime) analyzeTables(statement *ast.VacuumStmt) error {
	isAnalyzeOption := func(node *ast.Node) bool { return node.GetDefElem().GetDefname() == "analyze" }
	if statement == nil || r.engine.Statistics == nil || statement.IsVacuumcmd && !slices.ContainsFunc(statement.Options, isAnalyzeOption) {
		return nil
	}
	names, err := r.getNamespace()
	if err != nil {
		return err
	}
	named := collect.Map(statement.Rels, func(node *ast.Node) catalog.Object {
		name := node.GetVacuumRelation().Relation
		return names.Catalog.FindRelation(names.Path, name.Schemaname, name.Relname)
	})
	analyzed := collect.Filter(catalog.List[*catalog.Table](names.Catalog), func(definition *catalog.Table) bool {
		return (len(named) == 0 || slices.Contains(named, catalog.Object(definition))) && names.Access.CheckOwner(definition) == nil
	})
	return r.engine.Statistics.Analyze(r.Context, r.Txn, collect.Map(analyzed, r.engine.getStatistics))
}
