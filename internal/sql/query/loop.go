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
		if c.rowUsage.IsCursor && c.rowUsage.IsLoop { // The body can change what a later row evaluates, such as a setting, or end the loop before its error.
			p.isLoop, p.mayWrite = true, true
		}
	case c.rowUsage.Limit > 0:
		c.optimizesAllRows = true
		return plan.NewFixedDemand(c.rowUsage.Limit)
	case c.rowUsage.IsLoop && len(c.TargetTables) == 0:
		c.optimizesAllRows = true
		p.isLoop, p.mayWrite = true, true // The query must not see the writes of the body.
		return &plan.Demand{IsLoop: true}
	}
	return nil
}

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
	return r.request.IsInTransactionBlock || r.definer != 0 || r.routinePath != nil
}
