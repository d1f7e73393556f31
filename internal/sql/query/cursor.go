package query

import (
	"errors"

	"spate/internal/sql/exec"
	"spate/internal/sql/types"
)

// IsQuery reports whether p is a SELECT without data-modifying CTEs.
func (p *Program) IsQuery() bool { return p.command == "SELECT" && !p.hasBatch }

// IsExplain reports whether p is EXPLAIN.
func (p *Program) IsExplain() bool { return p.command == "EXPLAIN" }

// IsVolatile reports whether p calls volatile functions, locks rows or writes.
func (p *Program) IsVolatile() bool { return p.isVolatile }

// HasSideEffects is IsVolatile without the functions that only return random values.
func (p *Program) HasSideEffects() bool { return p.hasSideEffects }

// ListRelations returns the relations that p reads or writes.
func (p *Program) ListRelations() []types.OID { return p.usedRelations }

// MayExceedRows reports whether p can return more than RowCount rows.
func (p *Program) MayExceedRows(rowCount int64) bool {
	return p.maxRowCount <= 0 || p.maxRowCount > rowCount
}

// runRequest runs p for the client's request.
func (p *Program) runRequest(r *Runtime) (rowCount int64, err error) {
	p = p.selectVariant(r, r.request.Parameters)
	f, err := p.start(r, r.request.Parameters)
	if err != nil {
		return 0, err
	}
	if r.request.WaitForFetch != nil {
		defer r.getTransactionState().cursors.addProgram(p)()
		f.LiteralZone = r.getLiteralZone()
		if r.CursorPosition, err = r.request.WaitForFetch(); err != nil {
			p.finish(f)
			return 0, err
		}
		f.Before, r.before = r.CursorPosition, r.CursorPosition
		r.resumeCursor()
	}
	if p.variants != nil && p.IsQuery() && !p.isVolatile && r.request.WaitForFetch == nil && !p.variants.HasStatistics() {
		f.AwaitedStatistics = p.variants
	}
	rowCount, err = p.runFrame(f, (*clientSink)(r))
	if errors.Is(err, exec.ErrStatisticsLoaded) {
		return p.runRequest(r)
	}
	return rowCount, err
}

// resumeCursor must follow each call during which other statements may have changed the role or the search path.
func (r *Runtime) resumeCursor() {
	if r.request.WaitForFetch != nil {
		r.namespace = nil
	}
}
