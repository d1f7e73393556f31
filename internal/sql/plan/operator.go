package plan

import (
	"spate/internal/sql/catalog"
	"spate/internal/sql/tree"
)

// ResetOperator discards some states before each run of its input.
type ResetOperator struct {
	Input    *Node
	StateIDs []int
}

// MemoizeOperator runs its input once for each value of the identity slots. For a repeated value, it restores the saved slots.
type MemoizeOperator struct {
	Input    *Node
	Identity tree.SlotSet
	Saved    tree.SlotSet
	StateID  int
}

// FilterOperator passes the rows for which all conjuncts are true.
type FilterOperator struct {
	Input     *Node
	Conjuncts []*tree.Expression
}

// OneTimeFilterOperator runs its input only if all Conditions are true.
type OneTimeFilterOperator struct {
	Input      *Node
	Conditions []*tree.Expression
}

// AssignOperator performs assignments for each row.
type AssignOperator struct {
	Input       *Node
	Assignments []tree.Assignment
}

// DistinctOperator passes the first row with each value of keys.
type DistinctOperator struct {
	Input *Node
	Keys  []*tree.Expression
}

// ResultOperator yields one row without columns.
type ResultOperator struct {
}

// LimitOperator applies LIMIT and OFFSET.
type LimitOperator struct {
	Input   *Node
	Limiter *limiter
}

// RowNumberOperator stores the number of each row in a slot.
type RowNumberOperator struct {
	Input *Node
	Slot  int
}

// SortOperator sorts rows. With a bound it keeps only that many, and may set a threshold for its scan.
type SortOperator struct {
	Input     *Node
	Keys      []tree.SortKey
	Saved     tree.SlotSet
	Bound     *Demand
	Threshold *sortThreshold
}

// LeadingRowsOperator ends its input after the last row whose keys tie with those of row number bound.
type LeadingRowsOperator struct {
	Input   *Node
	TieKeys []*tree.Expression
	Bound   *Demand
}

// IncrementalSortOperator sorts each group of rows that tie in the leading keys, by which its input is ordered.
type IncrementalSortOperator struct {
	Input        *Node
	Keys         []tree.SortKey
	LeadingCount int
	Saved        tree.SlotSet
}

// MultiPassSortOperator sorts within bounded memory. It runs its input again for the rows that did not fit.
type MultiPassSortOperator struct {
	Input *Node
	Keys  []tree.SortKey
	Saved tree.SlotSet
}

// WindowOperator computes one window function, or several that have no keys.
type WindowOperator struct {
	Input   *Node
	Windows []*tree.Window
	Saved   tree.SlotSet
}

// AggregateOperator groups rows by keys. The reduction of its input may be nil.
type AggregateOperator struct {
	Input      *Node
	Keys       []*tree.Expression
	Aggregates []*tree.AggregateCall
	Saved      tree.SlotSet
	Reduced    *Reduction
}

// AppendOperator runs its inputs in order.
type AppendOperator struct {
	Inputs []*Node
}

// SetDifferenceOperator runs INTERSECT or EXCEPT, without removing duplicates.
type SetDifferenceOperator struct {
	Left   *Node
	Right  *Node
	Source *tree.SetOperation
}

// RecursionOperator runs its left input, and then its right one until that yields no row.
type RecursionOperator struct {
	Left   *Node
	Right  *Node
	Source *tree.RecursiveUnion
	Slots  tree.SlotSet
}

// WorkTableOperator reads the rows of the previous iteration of a recursion.
type WorkTableOperator struct {
	Source *tree.WorkTableSource
}

// SystemScanOperator reads a system table.
type SystemScanOperator struct {
	Scan  *SystemScan
	Slots tree.SlotSet
}

// SequenceOperator reads the state of a sequence.
type SequenceOperator struct {
	Sequence *catalog.Sequence
	Slots    tree.SlotSet
}

// ValuesOperator evaluates each row into consecutive slots.
type ValuesOperator struct {
	Rows  [][]*tree.Expression
	Slots tree.SlotSet
}

// LiteralRowsOperator yields a list of constants.
type LiteralRowsOperator struct {
	Source *tree.LiteralRowsSource
}

// FunctionOperator calls the functions of one entry of FROM.
type FunctionOperator struct {
	Source *tree.FunctionSource
}

// SetCallOperator repeats each row for the results of calls. If there are none, it evaluates EmptyValues.
type SetCallOperator struct {
	Input       *Node
	Calls       []*tree.SetCall
	EmptyValues []*tree.Expression
}

// CommonTableOperator reads the stored rows of a WITH query.
type CommonTableOperator struct {
	Materialized *Materialization
	// MayLockRows is set if a cursor must run the query one row at a time.
	MayLockRows bool
	Slots       tree.SlotSet
	Demand      *Demand
}

// NestedLoopOperator runs its right input for each row of its left one. An outer join clears the nullable slots if that yields none.
type NestedLoopOperator struct {
	Left     *Node
	Right    *Node
	Nullable tree.SlotSet
	IsOuter  bool
}

// LookupJoinOperator reads the one key of its scan for many rows of its left input at once.
type LookupJoinOperator struct {
	Left     *Node
	Scan     *TableScan
	Saved    tree.SlotSet
	Nullable tree.SlotSet
	Demand   *Demand
	IsOuter  bool
}

// HashJoinOperator stores the saved slots of its right input in a hash table.
type HashJoinOperator struct {
	Left  *Node
	Right *Node
	Join  *hashJoin
	Saved tree.SlotSet
}

// ScanOperator reads a table.
type ScanOperator struct {
	Scan *TableScan
}

// CountOperator stores the number of rows of a scan in a slot.
type CountOperator struct {
	Scan *TableScan
	Slot int
}

// AdaptiveScanOperator runs its probe, until it is cheaper to store the whole input in a hash table.
type AdaptiveScanOperator struct {
	Scan      *AdaptiveScan
	Probe     *Node
	Whole     *Node
	BreakEven *BreakEvenTest
}

// PreloadOperator buffers the rows of outer. For each batch, it stores the rows of matches in the hash table of its scan.
type PreloadOperator struct {
	Scan    *AdaptiveScan
	Outer   *Node
	Matches *TableScan
	Saved   tree.SlotSet
}
