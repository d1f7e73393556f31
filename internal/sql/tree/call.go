package tree

import (
	"slices"

	"spate/internal/sql/builtin"
)

// Call is a resolved function with its converted arguments.
type Call struct {
	Function  *builtin.Function
	Arguments []*Expression
}

// SetCall is a set-returning function in a select list.
type SetCall struct {
	Call
	Result *Expression
}

// AggregateCall is an aggregate of one query level.
type AggregateCall struct {
	Call
	IsDistinct bool
	Order      []SortKey
	// Filter is TRUE if there is no FILTER clause.
	Filter *Expression
	Result *Expression
}

func (a *AggregateCall) listExpressions() []*Expression {
	return slices.Concat(a.Arguments, GetSortValues(a.Order), []*Expression{a.Filter})
}

func (a *AggregateCall) GetInputs() SlotSet { return GetInputs(a.listExpressions()...) }

// Bits of WindowDef.FrameOptions. An end bit is its start bit shifted left by one.
const (
	FrameIsExplicit    = 0x1
	FrameRows          = 0x4
	FrameGroups        = 0x8
	StartUnbounded     = 0x20
	EndUnbounded       = 0x100
	StartOffsetBefore  = 0x800
	StartOffsetAfter   = 0x2000
	FrameHasExclusions = 0x38000
)

// Window is a call of a window function, or of an aggregate with OVER.
type Window struct {
	Name string
	Call
	Filter *Expression
	// Keys holds PartitionCount PARTITION BY keys, followed by those of ORDER BY.
	Keys           []SortKey
	PartitionCount int
	Options        int32
	// Offsets holds the start and end offsets of a ROWS frame, or 0.
	Offsets [2]*Expression
	Result  *Expression
}

func (w *Window) ListExpressions() []*Expression {
	return slices.Concat(GetSortValues(w.Keys), []*Expression{w.Filter}, w.Arguments)
}
