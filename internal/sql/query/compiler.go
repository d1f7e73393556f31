package query

import (
	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/exec"
	"spate/internal/sql/plan"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/tree"
)

// compiler runs the phases of the compilation of one statement. Each reports an error through package failure.
type compiler struct {
	bind.Binder
	runtime *Runtime
	program *Program
	// effects are those of the whole statement.
	effects  tree.Effects
	rowUsage plpgsql.RowUsage
	// optimizesAllRows is set if the demand comes from rowUsage. As in PostgreSQL, the plan is then still the cheapest for all rows.
	optimizesAllRows bool
	// analysis is set by EXPLAIN ANALYZE.
	analysis exec.Analysis
	// planningParameters and ReadSites are set for a variant.
	planningParameters plan.ValueSource
	readSites          map[plan.ReadSiteKey]kv.ReadSite
	// planned and builder are set by planStatement.
	planned *plan.Statement
	builder *exec.Builder
}

// planStatement rewrites and plans the bound statement, and links its subplans. q is nil if the statement only evaluates
// expressions. A second call does nothing.
func (c *compiler) planStatement(q *tree.Query, demand *plan.Demand) {
	if c.planned != nil {
		return
	}
	c.effects |= tree.GetEffects(c.program.value)
	c.Rewriter.RewriteStatement(&c.Statement)
	c.planned = plan.ChooseOperators(plan.Input{
		Statement: &c.Statement, Budget: &c.Budget, Query: q, RootDemand: demand, OptimizesAllRows: c.optimizesAllRows, Effects: c.effects,
		Host: c.runtime, Definitions: &c.Binder, Rewriter: &c.Rewriter, Catalog: c.Namespace.Catalog,
		AbbreviationConflict: c.runtime.session.GetAbbreviationConflict(), Parameters: c.planningParameters,
	}, c.readSites)
	c.builder = exec.NewBuilder(&c.Statement, c.planned, &c.program.linked, c.analysis)
}
