package plan

import (
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/rewrite"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Host gives a planner the statistics of tables, and compiles their stored expressions.
type Host interface {
	table.Host
	// GetTableStatistics returns nil if there are none.
	GetTableStatistics(definition *catalog.Table) *statistics.Table
}

// DefinitionBinder binds the expressions that the catalog stores as text, over the row of a table.
type DefinitionBinder interface {
	BindIndex(source *tree.TableSource, index *catalog.Index) tree.IndexDefinition
	BindStored(source *tree.TableSource, stored *catalog.Expression) *tree.Expression
}

// ValueSource evaluates expressions for the parameters of one execution.
type ValueSource interface {
	Evaluate(e *tree.Expression) (types.Value, error)
	GetKeyBuffers() *KeyBuffers
}

// KeyBuffers is the reusable memory of estimates.
type KeyBuffers struct{ prefixBuffer, spanBuffer []byte }

// Input is a rewritten statement with what its plan depends on.
type Input struct {
	*tree.Statement
	*tree.Budget
	// Query is nil if the statement only evaluates expressions. RootDemand is that of its consumer.
	Query      *tree.Query
	RootDemand *Demand
	// OptimizesAllRows asks for the cheapest plan for all rows of the query, whatever that demand.
	OptimizesAllRows bool
	// Effects are those of the whole statement.
	Effects              tree.Effects
	Host                 Host
	Definitions          DefinitionBinder
	Rewriter             *rewrite.Rewriter
	Catalog              *catalog.Catalog
	AbbreviationConflict types.AbbreviationConflict
	// Parameters holds those for which a variant is planned. If it is nil, estimates use no statistics.
	Parameters ValueSource
}

// Statement is the plan of a whole statement.
type Statement struct {
	// Root is nil without a query.
	Root *Node
	// Subqueries and writers are indexed by the numbers of the subqueries and the target tables of the statement.
	Subqueries []*SubqueryPlan
	Writers    []*table.Writer
	// ModifyingWith holds the WITH queries that must run even if nothing reads them.
	ModifyingWith []*Materialization
	// Subplans lists the roots of subqueries and WITH queries, for EXPLAIN.
	Subplans []*Node
	// Assumptions holds the estimates on which the plan rests, and EstimatedTables the statistics that they need.
	Assumptions     []Assumption
	EstimatedTables []*statistics.Table
	// ReadSites is passed on to the plans of variants.
	ReadSites map[ReadSiteKey]kv.ReadSite
}

type planner struct {
	Input
	result *Statement
	// deferred holds the planning of subplans.
	deferred []func()
	// currentSide may be nil.
	currentSide      *repeatedSide
	materializations map[*tree.CommonTable]*Materialization
	// indexes holds the results of listIndexes, by the first slot of the table.
	indexes map[int][]*boundIndex
	// reductions holds the tables whose scans are asked to combine rows.
	reductions     map[*tree.TableSource]*Reduction
	statistics     map[*catalog.Table]*statistics.Table
	queryEstimates map[*tree.Query]*estimate
	joinEstimates  map[joinEstimateKey]estimate
	// candidates is the argument of the running planCandidates, or nil.
	candidates *tree.FromNode
	// movableScans holds the scans that can reach a row twice, until planDistinctRows.
	movableScans []*TableScan
}

// ChooseOperators plans input. ReadSites is that of an earlier plan of the statement, which it extends, or nil.
func ChooseOperators(input Input, readSites map[ReadSiteKey]kv.ReadSite) *Statement {
	result := &Statement{ReadSites: readSites}
	p := &planner{Input: input, result: result}
	for _, target := range p.TargetTables {
		result.Writers = append(result.Writers, failure.Must(table.GetWriter(p.Host, p.Catalog, target)))
	}
	for _, cte := range p.ModifyingWith {
		result.ModifyingWith = append(result.ModifyingWith, p.planMaterialization(cte, nil, false))
	}
	result.Subqueries = collect.Map(p.Subqueries, p.planSubquery)
	if q := input.Query; q != nil {
		result.Root = p.planQuery(q, tree.GetInputs(tree.GetValues(q.Columns)...), input.RootDemand)
	}
	for len(p.deferred) > 0 {
		last := len(p.deferred) - 1
		run := p.deferred[last]
		p.deferred = p.deferred[:last]
		run()
	}
	*p = planner{} // Key lists refer to the planner, and must not keep the state of this session alive.
	return result
}

func (p *planner) isEnabled(optimization tuning.Optimization) bool {
	return p.Host.GetSwitches().IsEnabled(optimization)
}
