// Package tuning lets tests turn optimizations off and lower size thresholds. Neither may change a result or a write (I17).
package tuning

import (
	"math/rand/v2"
	"strings"
)

// Optimization is a mechanism without which every statement has the same result.
type Optimization uint8

// The optimizations of transactions, then those of queries. Without RetryLocks or FixedSnapshots a transaction can starve.
// Without SubqueryMerging a locking clause that reaches into a subquery is refused.
const (
	Escrow Optimization = iota
	Speculation
	PredictedReads
	ReadCopies
	SharedReads
	LockedRowCache
	CommitDependencies
	AdaptiveLocks
	RetryLocks
	LockYielding
	LatchOnlySteps
	UnlatchedReads
	DeferredCommit
	EarlyReply
	RedundantSlots
	FixedSnapshots
	DelegatedReplay
	Blobs
	ConcurrentCompactions
	CacheProbation
	ProofsFromVotes
	LockClocks
	PrepareNotices
	AdaptiveReadLocks
	ElementRanges
	MissCompactions
	RelatedReads
	RecentRows
	PipelinedBackfill
	ObjectPools
	RowLockSpinning
	EarlyRefusal

	SubqueryMerging
	WithInlining
	PredicatePushdown
	OwnerFilters
	PartialAggregation
	JoinedEscrow
	EscrowSums
	EscrowUpserts
	AdaptiveCounterLocks
	SemiJoins
	AdaptiveScans
	IndexUnions
	LockedRowFilter
	PartialSorts
	BatchedLookups
	Prefetch
	LiteralTemplates
	LiteralRows
	PlanVariants
	ConstantFolding
	HavingPushdown
	OuterJoinReduction
	SequenceSurplus
	InvertedScans
	optimizationCount
)

// Threshold is a size or count that selects between code paths. Lowered, it lets small tables reach the code for large ones.
type Threshold uint8

// The package that uses a threshold defines its regular value.
const (
	BatchRows Threshold = iota
	BatchSpans
	LookupRows
	ProbeCount
	ReducedEntries
	PrunedRows
	SpareSortedRows
	FlushMutations
	StagedRows
	ParentLookups
	ChildLookups
	ScanEntries
	ParallelLocks
	IndexedReads
	LockedRows
	SpeculativeOperations
	PredictionWaiters
	LoggedBytes
	BulkInsertBytes
	BulkInsertInterval
	HeldBytes
	LargeTransactionBytes
	BlobBytes
	BlobExtentBytes
	PageBytes
	SmallJobBytes
	BackfillRows
	RedundantRecordRate
	thresholdCount
)

var optimizationNames = [optimizationCount]string{
	Escrow: "Escrow", Speculation: "Speculation", PredictedReads: "PredictedReads", ReadCopies: "ReadCopies", SharedReads: "SharedReads",
	LockedRowCache: "LockedRowCache", CommitDependencies: "CommitDependencies", AdaptiveLocks: "AdaptiveLocks", RetryLocks: "RetryLocks",
	LockYielding: "LockYielding", LatchOnlySteps: "LatchOnlySteps", UnlatchedReads: "UnlatchedReads", DeferredCommit: "DeferredCommit",
	FixedSnapshots: "FixedSnapshots", SubqueryMerging: "SubqueryMerging", WithInlining: "WithInlining", PredicatePushdown: "PredicatePushdown",
	OwnerFilters: "OwnerFilters", PartialAggregation: "PartialAggregation", JoinedEscrow: "JoinedEscrow", SemiJoins: "SemiJoins",
	EscrowSums: "EscrowSums", EscrowUpserts: "EscrowUpserts", AdaptiveCounterLocks: "AdaptiveCounterLocks",
	AdaptiveScans: "AdaptiveScans", IndexUnions: "IndexUnions", BatchedLookups: "BatchedLookups", Prefetch: "Prefetch", LockedRowFilter: "LockedRowFilter",
	ProofsFromVotes: "ProofsFromVotes", LockClocks: "LockClocks", PrepareNotices: "PrepareNotices", AdaptiveReadLocks: "AdaptiveReadLocks",
	PartialSorts: "PartialSorts", InvertedScans: "InvertedScans",
	LiteralTemplates: "LiteralTemplates", LiteralRows: "LiteralRows", PlanVariants: "PlanVariants", ConstantFolding: "ConstantFolding",
	DelegatedReplay: "DelegatedReplay", EarlyReply: "EarlyReply", RedundantSlots: "RedundantSlots", Blobs: "Blobs", ConcurrentCompactions: "ConcurrentCompactions", CacheProbation: "CacheProbation",
	SequenceSurplus: "SequenceSurplus", HavingPushdown: "HavingPushdown", OuterJoinReduction: "OuterJoinReduction",
	ElementRanges: "ElementRanges", MissCompactions: "MissCompactions", RelatedReads: "RelatedReads", RecentRows: "RecentRows", PipelinedBackfill: "PipelinedBackfill",
	ObjectPools: "ObjectPools", RowLockSpinning: "RowLockSpinning", EarlyRefusal: "EarlyRefusal",
}

var thresholds = [thresholdCount]struct {
	name         string
	loweredValue int
}{
	BatchRows: {"BatchRows", 5}, BatchSpans: {"BatchSpans", 2}, LookupRows: {"LookupRows", 9}, ProbeCount: {"ProbeCount", 2},
	ReducedEntries: {"ReducedEntries", 3}, PrunedRows: {"PrunedRows", 4}, FlushMutations: {"FlushMutations", 4}, StagedRows: {"StagedRows", 3},
	SpareSortedRows: {"SpareSortedRows", 1},
	ParentLookups:   {"ParentLookups", 2}, ChildLookups: {"ChildLookups", 2}, ScanEntries: {"ScanEntries", 6}, ParallelLocks: {"ParallelLocks", 2},
	IndexedReads: {"IndexedReads", 2}, LockedRows: {"LockedRows", 2}, SpeculativeOperations: {"SpeculativeOperations", 2},
	PredictionWaiters: {"PredictionWaiters", 1}, LoggedBytes: {"LoggedBytes", 300}, BulkInsertBytes: {"BulkInsertBytes", 800},
	BulkInsertInterval: {"BulkInsertInterval", 2}, HeldBytes: {"HeldBytes", 2400}, LargeTransactionBytes: {"LargeTransactionBytes", 1500},
	BlobBytes: {"BlobBytes", 3}, BlobExtentBytes: {"BlobExtentBytes", 40}, PageBytes: {"PageBytes", 512}, SmallJobBytes: {"SmallJobBytes", 2000},
	BackfillRows:        {"BackfillRows", 2},
	RedundantRecordRate: {"RedundantRecordRate", 20},
}

// Switch disables one optimization or lowers one threshold.
type Switch uint8

const switchCount = Switch(optimizationCount) + Switch(thresholdCount)

func (t Threshold) getSwitch() Switch { return Switch(optimizationCount) + Switch(t) }

func (s Switch) String() string {
	if s < Switch(optimizationCount) {
		return "No" + optimizationNames[s]
	}
	return "Low" + thresholds[s-Switch(optimizationCount)].name
}

// Switches is a set of Switch. Servers run with the zero value, which is empty.
type Switches struct {
	words [(switchCount + 63) / 64]uint64
}

func (s Switches) contains(member Switch) bool { return s.words[member/64]&(1<<(member%64)) != 0 }

// NewSwitches returns the set of members.
func NewSwitches(members ...Switch) (s Switches) {
	for _, member := range members {
		s.words[member/64] |= 1 << (member % 64)
	}
	return s
}

func selectSwitches(isSelected func(Switch) bool) (members []Switch) {
	for member := range switchCount {
		if isSelected(member) {
			members = append(members, member)
		}
	}
	return members
}

// Disable returns the switch that disables o.
func Disable(o Optimization) Switch { return Switch(o) }

// Lower returns the switch that lowers t.
func Lower(t Threshold) Switch { return t.getSwitch() }

// DisableAll returns the switches that disable every optimization and lower no threshold.
func DisableAll() Switches {
	return NewSwitches(selectSwitches(func(member Switch) bool { return member < Switch(optimizationCount) })...)
}

// DrawSwitches disables each optimization with disableProbability, and lowers each threshold with lowerProbability.
func DrawSwitches(random *rand.Rand, disableProbability, lowerProbability float64) Switches {
	return NewSwitches(selectSwitches(func(member Switch) bool {
		if member < Switch(optimizationCount) {
			return random.Float64() < disableProbability
		}
		return random.Float64() < lowerProbability
	})...)
}

// ListMembers returns the members in ascending order.
func (s Switches) ListMembers() []Switch { return selectSwitches(s.contains) }

// IsEnabled reports whether o may be used.
func (s Switches) IsEnabled(o Optimization) bool { return !s.contains(Disable(o)) }

// GetThreshold returns regularValue unless t is lowered.
func (s Switches) GetThreshold(t Threshold, regularValue int) int {
	if s.contains(t.getSwitch()) {
		return thresholds[t].loweredValue
	}
	return regularValue
}

func (s Switches) String() string {
	var names []string
	for _, member := range s.ListMembers() {
		names = append(names, member.String())
	}
	return "[" + strings.Join(names, " ") + "]"
}
