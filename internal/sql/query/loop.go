package query

import (
	"slices"

	"spate/internal/sql/exec"
	"spate/internal/sql/plan"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/tree"
)

// applyRowUsage prepares p, whose query is q, for c.rowUsage, and returns the demand of that consumer.
func (c *compiler) applyRowUsage(p *Program, q *tree.Query) *plan.Demand {
	if c.rowUsage.IsCursor {
		p.cursorExpressions = listCheckedExpressions(q)
	}
	switch {
	case !q.HasSideEffects():
	case c.rowUsage.Limit > 0:
		c.optimizesAllRows = true
		return plan.NewFixedDemand(c.rowUsage.Limit)
	case c.rowUsage.IsLoop && len(c.TargetTables) == 0:
		c.optimizesAllRows = true
		p.isLoop = true
		return &plan.Demand{IsLoop: true}
	}
	return nil
}

// chooseIncrementalEvaluation decides whether the planned query q of a loop or cursor, if it has no side effects, waits for its fetches.
// It must if the routine can change what a later row evaluates, such as a setting. A query of system tables is read at once, so that
// functions such as pg_get_indexdef precede the schema changes of the body, whichever plan PostgreSQL would choose.
func (c *compiler) chooseIncrementalEvaluation(p *Program, q *tree.Query) {
	usage := c.rowUsage
	if !c.IsRoutineCursor || q.HasSideEffects() {
		return
	}
	// PostgreSQL computes the outputs before a sort, unless they are volatile, or costly while not all rows may be fetched.
	postponesOutputs := q.DependsOnTiming() ||
		(usage.IsCursor || q.Limit != nil) && slices.ContainsFunc(q.Columns, func(output tree.Column) bool { return output.Value.IsCostly })
	p.isSorted = c.planned.Root.EndsWithSort() && !postponesOutputs
	switch {
	case q.ReadsCatalog():
	case usage.IsLoop:
		p.isLoop = !p.isSorted && (usage.IsCursor || q.ReadsSession())
	default:
		p.isLoop = q.ReadsSession()
	}
}

// IsSorted implements plpgsql.Statement.
func (p *Program) IsSorted() bool { return p.isSorted }

// IsIncremental implements plpgsql.Statement.
func (p *Program) IsIncremental() bool { return p.isLoop }

// runLoopBody lets the sink of f process its rows while p is an open cursor, and reports whether the loop continues.
func (p *Program) runLoopBody(f *exec.Frame) bool {
	r := getRuntime(f)
	defer r.getTransactionState().cursors.addProgram(p)()
	f.IsCursor, r.before = true, f.CallerBefore
	continues := f.Sink.(plpgsql.LoopSink).ProcessRows()
	r.before = f.Before
	return continues
}

// IsAtomic implements plpgsql.Host.
func (r *Runtime) IsAtomic() bool {
	for _, p := range r.running {
		if p.command != "DO" && p.command != "CALL" && (!p.isLoop || !slices.Contains(r.getTransactionState().cursors.programs, p)) {
			return true
		}
	}
	return r.request.IsInTransactionBlock && !r.request.StartsPipeline || r.definer != 0 || r.routinePath != nil
}
