package query

import (
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// compiler holds the state of the compilation of one statement. It binds, rewrites, and then chooses the operators and links them
// into closures. Each phase reports an error through package failure.
type compiler struct {
	bind.Binder
	runtime *Runtime
	program *Program
	// effects are those of the whole statement. They are complete once isBound is set.
	effects  tree.Effects
	isBound  bool
	rowUsage plpgsql.RowUsage
	// fetchedQuery has its demand from rowUsage. As in PostgreSQL, its plan is still the cheapest for all rows.
	fetchedQuery *tree.Query
	// operatorCount is the number of operators built.
	operatorCount int
	readSites     map[readSiteKey]kv.ReadSite
	// deferred holds the planning of subqueries, which waits until the whole statement is bound.
	deferred []func()
	// finalizers run the data-modifying WITH queries that the statement has not read.
	finalizers []step
	subplans   []*plan
	// changedRows holds the keys of the rows that the statement has changed, if it must not change one twice.
	changedRows *stateKey[keyTable]
	// currentSide may be nil.
	currentSide      *repeatedSide
	materializations map[*tree.CommonTable]*materialization
	// indexes holds the results of listIndexes, by the first slot of the table.
	indexes map[int][]*boundIndex
	// reductions holds the tables whose scans are asked to combine rows.
	reductions map[*tree.TableSource]*reduction

	statistics     map[*catalog.Table]*statistics.Table
	queryEstimates map[*tree.Query]*estimate
	joinEstimates  map[joinEstimateKey]estimate
	// planningFrame holds the parameters for which a variant is planned. Without it, estimates use no statistics.
	planningFrame *frame
	assumptions   []assumption
	// estimatedTables holds the statistics that the estimates need.
	estimatedTables []*statistics.Table
	// knownKeyScans holds the scans of one key that is known before the statement runs.
	knownKeyScans []*tableScan
	// countsRows is set by EXPLAIN ANALYZE.
	countsRows bool
}

// finishBinding rewrites the statement, and schedules the planning of its subqueries and WITH queries. A second call does nothing.
func (c *compiler) finishBinding() {
	if c.isBound {
		return
	}
	p := c.program
	c.isBound, c.effects = true, c.effects|tree.GetEffects(p.value)
	c.Rewriter.RewriteStatement(&c.Statement)
	for _, target := range c.TargetTables {
		p.writers = append(p.writers, failure.Must(table.GetWriter(c.runtime, c.Namespace.Catalog, target)))
	}
	for _, cte := range c.ModifyingWith {
		c.finalizers = append(c.finalizers, c.planMaterialization(cte, false).fill)
	}
	p.subqueries = collect.Map(c.Subqueries, c.planSubquery)
}

func (c *compiler) runDeferred() {
	c.finishBinding()
	for len(c.deferred) > 0 {
		last := len(c.deferred) - 1
		run := c.deferred[last]
		c.deferred = c.deferred[:last]
		run()
	}
}
