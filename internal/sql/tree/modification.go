package tree

import (
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
)

// Modification is an INSERT, UPDATE, DELETE or MERGE, or an action of MERGE.
type Modification struct {
	Command string
	// TargetNumber is the index of the table among the targets of the statement.
	TargetNumber int
	// Before and After hold the row before and after the change.
	Before, After *TableSource
	// Assignments computes the changed columns of after, for UPDATE and for ON CONFLICT DO UPDATE.
	Assignments []Assignment
	// Assigned lists their targets.
	Assigned []row.ColumnID
	// Selection finds the rows of UPDATE and DELETE.
	Selection *Query
	// UncheckedColumns lists the columns whose domains the change does not check.
	UncheckedColumns []*catalog.Column
	// CopiedColumns holds the columns with a domain that get a value which has that domain without a conversion.
	CopiedColumns []*catalog.Column
	// Insertion and merge are set for those statements.
	Insertion *Insertion
	Merge     *Merge
}

// Insertion holds the parts that only INSERT has.
type Insertion struct {
	// Candidate holds the row to insert. With ON CONFLICT DO UPDATE it is the relation excluded.
	Candidate *TableSource
	// Rows has an expression for every column of the table. With source it has one row, which reads source.
	Rows   [][]*Expression
	Source *Query
	// EvaluationOrder lists the positions of rows if their order matters and is not that of the table.
	EvaluationOrder []int
	// SequenceCounts counts, by column position, the elements of rows that take a value of the column's sequence.
	SequenceCounts []int64

	HasConflictClause bool
	// Arbiters is nil without a conflict target. ParameterizedTarget replaces it if the target has parameters.
	Arbiters            []*catalog.Index
	ParameterizedTarget *ParameterizedTarget
	Condition           *Expression
	// IsVolatileAfterSource is set if the conflict clause or RETURNING can observe when the source runs.
	IsVolatileAfterSource bool
}

// ArbiterCandidate is a unique index, with its keys and the conjuncts of its predicate.
type ArbiterCandidate struct {
	Index           *catalog.Index
	Keys, Predicate []*Expression
}

// ParameterizedTarget is a conflict target whose arbiters depend on parameter values, so each execution infers its own.
type ParameterizedTarget struct {
	Keys, Conjuncts []*Expression
	Candidates      []ArbiterCandidate
	// ID is that of the state that holds the arbiters.
	ID int
}

// Merge holds the parts that only MERGE has. It joins the source and the target in the snapshot, and runs the first matching action for
// each row. The transaction validates those reads, so a concurrent change of a row that it acts on causes a retry.
type Merge struct {
	Join *FromNode
	// HasSource and HasTarget are NULL if the join has found no such row.
	HasSource, HasTarget *Expression
	Actions              []*MergeAction
	// ActionName holds the result of merge_action().
	ActionName *Expression
}

// MergeAction is a WHEN clause.
type MergeAction struct {
	*Modification
	Match     MergeMatch
	Condition *Expression
}

// MergeMatch says which sides of the join of MERGE have a row.
type MergeMatch uint8

// The conditions of WHEN clauses.
const (
	WhenMatched MergeMatch = iota
	WhenNotMatchedBySource
	WhenNotMatchedByTarget
)

// ChangesRow reports whether a updates or deletes an existing row.
func (a *MergeAction) ChangesRow() bool { return a.Command == "UPDATE" || a.Command == "DELETE" }
