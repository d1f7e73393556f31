package exec

import (
	"fmt"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// Program is the part of a program that its expressions and prefetching use. It is immutable.
type Program struct {
	// NewLiteralEnvironment returns the environment in which the literals of a client's statement are converted.
	NewLiteralEnvironment func(f *Frame) builtin.Session
	subqueries            []linkedSubquery
	writers               []*table.Writer
	// Finalizers run the data-modifying WITH queries that the statement has not read.
	Finalizers []Step
	// knownKeyScans holds the scans of one key that is known before the statement runs.
	knownKeyScans []*scanner
}

// Builder links the operators of one plan into steps, in which each operator calls its consumer once per row.
type Builder struct {
	*tree.Statement
	result *Program
	// OperatorCount is the number of operators built.
	OperatorCount int
	// lockerCount is the number of those that can lock rows.
	lockerCount int
	analysis    Analysis
	// counters is nil except in EXPLAIN ANALYZE.
	counters      map[*plan.Node]stateKey[planCounters]
	materializers map[*plan.Materialization]*materializer
	// changedRows holds the keys of the rows that the statement has changed, if it must not change one twice.
	changedRows *stateKey[keyTable]
}

// NewBuilder links all of planned but its root into result.
func NewBuilder(statement *tree.Statement, planned *plan.Statement, result *Program, analysis Analysis) *Builder {
	b := &Builder{Statement: statement, result: result, analysis: analysis}
	if analysis != NoAnalysis {
		b.counters = map[*plan.Node]stateKey[planCounters]{}
	}
	result.writers, result.subqueries = planned.Writers, collect.Map(planned.Subqueries, b.buildSubquery)
	for _, modifying := range planned.ModifyingWith {
		result.Finalizers = append(result.Finalizers, b.buildMaterialization(modifying).addAllRows)
	}
	return b
}

// Build links node, once, to the step that consumes its rows.
func (b *Builder) Build(node *plan.Node, next Step) Step {
	if b.OperatorCount++; b.counters == nil {
		return b.linkOperator(node, next)
	}
	return b.linkCounted(node, next)
}

func (b *Builder) linkOperator(node *plan.Node, next Step) Step {
	switch o := node.Operator.(type) {
	case *plan.ResultOperator:
		return next
	case *plan.ResetOperator:
		return b.linkReset(o, next)
	case *plan.MemoizeOperator:
		return b.linkMemoize(o, next)
	case *plan.FilterOperator:
		return b.linkFilter(o, next)
	case *plan.OneTimeFilterOperator:
		return b.linkOneTimeFilter(o, next)
	case *plan.AssignOperator:
		return b.linkAssign(o, next)
	case *plan.DistinctOperator:
		return b.linkDistinct(o, next)
	case *plan.LimitOperator:
		return b.linkLimit(o, next)
	case *plan.RowNumberOperator:
		return b.linkRowNumber(o, next)
	case *plan.SortOperator:
		return b.linkSort(o, next)
	case *plan.LeadingRowsOperator:
		return b.linkLeadingRows(o, next)
	case *plan.IncrementalSortOperator:
		return b.linkIncrementalSort(o, next)
	case *plan.PartialSortOperator:
		return b.linkPartialSort(o, next)
	case *plan.MultiPassSortOperator:
		return b.linkMultiPassSort(o, next)
	case *plan.ExternalSortOperator:
		return b.linkExternalSort(o, next)
	case *plan.WindowOperator:
		return b.linkWindow(o, next)
	case *plan.AggregateOperator:
		return b.linkAggregate(o, next)
	case *plan.AppendOperator:
		return b.linkAppend(o, next)
	case *plan.SetDifferenceOperator:
		return b.linkSetDifference(o, next)
	case *plan.RecursionOperator:
		return b.linkRecursion(o, next)
	case *plan.WorkTableOperator:
		return b.linkWorkTable(o, next)
	case *plan.SystemScanOperator:
		return b.linkSystemScan(o, next)
	case *plan.SequenceOperator:
		return b.linkSequence(o, next)
	case *plan.ValuesOperator:
		return b.linkValues(o, next)
	case *plan.LiteralRowsOperator:
		return b.linkLiteralRows(o, next)
	case *plan.FunctionOperator:
		return b.linkFunction(o, next)
	case *plan.SetCallOperator:
		return b.linkSetCall(o, next)
	case *plan.CommonTableOperator:
		return b.linkCommonTable(o, next)
	case *plan.NestedLoopOperator:
		return b.linkNestedLoop(o, next)
	case *plan.LookupJoinOperator:
		return b.linkLookupJoin(o, next)
	case *plan.HashJoinOperator:
		return b.linkHashJoin(o, next)
	case *plan.ScanOperator:
		return b.linkScan(o, next)
	case *plan.CountOperator:
		return b.linkCount(o, next)
	case *plan.AdaptiveScanOperator:
		return b.linkAdaptiveScan(o, next)
	case *plan.PreloadOperator:
		return b.linkPreload(o, next)
	case *plan.SkippingScanOperator:
		return b.linkSkippingScan(o, next)
	case *plan.LockedRowFilterOperator:
		return b.linkLockedRowFilter(o, next)
	case *plan.RoutineChangeFilterOperator:
		return b.linkRoutineChangeFilter(o, next)
	case *plan.UnchangedFilterOperator:
		return b.linkUnchangedFilter(o, next)
	case *plan.LockUpgradeOperator:
		return b.linkLockUpgrade(o, next)
	case *plan.UnlockingFilterOperator:
		return b.linkUnlockingFilter(o, next)
	case *plan.CursorLockOperator:
		return b.linkCursorLock(o, next)
	case *plan.LockOperator:
		return b.linkLock(o, next)
	case *plan.ChangeOperator:
		return withStatementTriggers(b.linkChange(o, next), o.Target)
	case *plan.InsertOperator:
		return withStatementTriggers(b.linkInsert(o, next), o.Target)
	case *plan.SequenceDemandOperator:
		return b.linkSequenceDemand(o, next)
	case *plan.MergeOperator:
		return withStatementTriggers(b.linkMerge(o, next), o.Targets...)
	case *plan.EscrowOperator:
		return b.linkEscrow(o, next)
	case *plan.JoinedEscrowOperator:
		return b.linkJoinedEscrow(o, next)
	}
	panic(fmt.Sprintf("operator %T has no implementation", node.Operator))
}
