package plan

import (
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// SkippingScanOperator lets the transaction validate the reads of its input, which skips locked rows.
type SkippingScanOperator struct {
	// With HasMovableEntries, Input can repeat a row. It omits those whose RowIdentity it has returned before.
	HasMovableEntries bool
	RowIdentity       []*tree.Expression
	Input             *Node
	IsOrdered         bool
	Bound             OrderBound
}

// RoutineChangeFilterOperator omits the locked rows that a routine has changed, after evaluating outputs for them.
type RoutineChangeFilterOperator struct {
	Input   *Node
	Locks   []*tree.RowLock
	Outputs []*tree.Expression
}

// UnchangedFilterOperator omits the rows of source that the statement has changed.
type UnchangedFilterOperator struct {
	Input  *Node
	Source *tree.TableSource
}

// UnlockingFilterOperator is a filter that unlocks the rows of source that it rejects.
type UnlockingFilterOperator struct {
	Input     *Node
	Source    *tree.TableSource
	Mode      kv.ReadMode
	Conjuncts []*tree.Expression
}

// CursorLockOperator passes its input on unchanged, unless it runs in a cursor. It then locks each row with Options, and applies the filters of Scan.
type CursorLockOperator struct {
	Input   *Node
	Scan    *TableScan
	Decoder *table.Decoder
	Options kv.ReadOptions
	// IsUpgraded makes a test under a weaker lock precede that, as for LockUpgradeOperator.
	IsUpgraded bool
}

// LockUpgradeOperator replaces the lock of FOR NO KEY UPDATE on each row by that of Options. The holders of the row's keys may update it
// while it waits for them, so it discards the first read, and tests Conjuncts again.
type LockUpgradeOperator struct {
	Input     *Node
	Source    *tree.TableSource
	Decoder   *table.Decoder
	Options   kv.ReadOptions
	Conjuncts []*tree.Expression
	// HasCursorScan is set if Input takes no lock in a cursor.
	HasCursorScan bool
}

// LockOperator locks and reads the rows of Source. If a slot of Compared has changed, the row's position or join partners are
// outdated: it is omitted if it fails RowConditions, and is a conflict otherwise.
type LockOperator struct {
	Input         *Node
	Source        *tree.TableSource
	Decoder       *table.Decoder
	Options       kv.ReadOptions
	Filter        []PushedCondition
	Saved         tree.SlotSet
	Compared      tree.SlotSet
	RowConditions []*tree.Expression
	BatchSize     *Demand
}

// ChangeTarget is a modification with the writer of its table.
type ChangeTarget struct {
	Change *tree.Modification
	Writer *table.Writer
}

// ChangeOperator updates or deletes the locked rows of its input.
type ChangeOperator struct {
	Input  *Node
	Target ChangeTarget
}

// InsertOperator inserts the candidate row for each row of its input, and resolves conflicts.
type InsertOperator struct {
	Input  *Node
	Target ChangeTarget
	// Update, which may be nil, is the escrow form of ON CONFLICT DO UPDATE.
	Update *Escrow
}

// SequenceDemandOperator announces that its input takes counts times RepeatCount values of the sequences of columns.
type SequenceDemandOperator struct {
	Input       *Node
	Columns     []*catalog.Column
	Counts      []int64
	RepeatCount int64
}

// MergeOperator runs the first matching action for each row. It has one target for each action.
type MergeOperator struct {
	Input   *Node
	Merge   *tree.Merge
	Targets []ChangeTarget
	// The rows that an action updates or deletes are first locked with LockOptions, in batches of Saved, and read whole with Decoder. BatchSize may be nil.
	Decoder     *table.Decoder
	LockOptions kv.ReadOptions
	Saved       tree.SlotSet
	BatchSize   *Demand
}

// EscrowOperator adds to one row. If kv.Txn.Add cannot decide, it runs the locked update.
type EscrowOperator struct {
	Update *Escrow
	Locked *Node
}

// JoinedEscrowOperator adds to the row that each row of outer identifies. The locked update takes over if there are many, or Add cannot decide.
type JoinedEscrowOperator struct {
	Update *Escrow
	Outer  *Node
	Locked *Node
}
