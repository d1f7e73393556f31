package query

import (
	"slices"

	"spate/internal/sql/plpgsql"
	"spate/internal/sql/tree"
)

// applyRowUsage prepares p, whose query is q, for c.rowUsage, and returns the demand of that consumer.
func (c *compiler) applyRowUsage(p *Program, q *tree.Query) demand {
	switch {
	case !q.HasSideEffects():
	case c.rowUsage.Limit > 0:
		c.fetchedQuery = q
		return newFixedDemand(c.rowUsage.Limit)
	case c.rowUsage.IsLoop && len(c.TargetTables) == 0:
		c.fetchedQuery = q
		p.isLoop, p.mayWrite = true, true // The query must not see the writes of the body.
		return func(f *frame) int64 { return f.sink.(plpgsql.LoopSink).GetCapacity() }
	}
	return nil
}

// IsIncremental implements plpgsql.Statement.
func (p *Program) IsIncremental() bool { return p.isLoop }

// runLoopBody lets the sink of f process its rows while p is an open cursor, and reports whether the loop continues.
func (p *Program) runLoopBody(f *frame) bool {
	r := f.runtime
	defer r.getTransactionState().cursors.addProgram(p)()
	f.isCursor, r.before = true, f.callerBefore
	continues := f.sink.(plpgsql.LoopSink).ProcessRows()
	r.before = f.before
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
