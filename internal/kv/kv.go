// Package kv is the contract between the SQL layer and the transaction layer: serializable
// transactions over ordered keys (package keys) whose values are rows (package row).
//
// Byte slices passed in are copied if they are retained. Byte slices returned are immutable and stay
// valid. An absent row is nil; a present row is never nil, even if it is empty.
package kv

import (
	"context"
	"math"
	"time"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// DB starts transactions that this node coordinates.
type DB interface {
	Tenures

	Begin(ctx context.Context, options Options) (Txn, error)

	// DeclareChild tells deadlock detection that the transaction with the priority of child waits until child ends.
	// Pass that priority as Options.Priority of child.
	DeclareChild(child Txn)
	// DeclareWaiters tells deadlock detection that whoever has locked one of keys exclusively waits for the transaction
	// with priority, which this DB coordinates, until stop is called.
	DeclareWaiters(priority uint64, keys [][]byte) (stop func())

	// RegisterProcedure makes this node respond to CallOwner for the keys of index.
	RegisterProcedure(index keys.IndexID, procedure Procedure)
	// CallOwner runs the Procedure of the index of key on the presumed owner of key, where it can change a contended row
	// without a round trip under its lock. After an error the procedure may or may not have run.
	CallOwner(ctx context.Context, key []byte, arguments []int64) ([]int64, error)
	// CallAllNodes runs the Procedure of index at least once on every live node, and discards the results.
	CallAllNodes(ctx context.Context, index keys.IndexID, arguments []int64) error
}

// Procedure runs transactions of its own.
type Procedure func(ctx context.Context, arguments []int64) (results []int64, err error)

// OldestPriority is the Options.Priority of a transaction that a deadlock never aborts.
const OldestPriority = 1

// Options configures a transaction.
type Options struct {
	// Deferrable takes the snapshot from all nodes, so that a read-only transaction never restarts. It includes no commit that
	// starts after Begin.
	Deferrable bool
	// FixesSnapshot makes Begin call Txn.FixSnapshot.
	FixesSnapshot bool
	// Resumes, unless it is nil, continues a transaction of another node, and replaces Deferrable and FixesSnapshot. Whatever would
	// need its earlier reads fails with *RetryError.
	Resumes *FixedSnapshot
	// KeepsSnapshot makes SyncWithLockHolders do nothing.
	KeepsSnapshot bool
	// IsInternal says that no client has requested the transaction's row locks, so NoWait, Skip and a lock timeout wait for
	// them (I16). The transaction must be short, and must not wait for a row while it holds a lock.
	IsInternal bool
	// SessionID is 0, or unique to a client that runs one transaction at a time. NoWait, Skip and a lock timeout wait for the
	// locks of its earlier transactions and attempts, whose aborts can be late.
	SessionID uint64
	// LockReads makes every Snapshot read take an implicit lock: an update lock in UpdateIndexes, and otherwise a shared
	// one. Set it after repeated conflicts. An implicit lock does not wait for an idle transaction.
	LockReads bool
	// IsInteractive says that the transaction has several requests. Then a ReadSite locks after one conflict that a client has seen,
	// or with LocksAllSites from the start.
	IsInteractive, LocksAllSites bool
	// YieldsToRowHolders lets the holder of the first row that the transaction waits for write despite those locks, until the first
	// Confirm. The transaction then has a conflict in place of a deadlock, so it can starve.
	YieldsToRowHolders bool
	// KeepsReadLocks keeps those locks against the lock timeout of a younger transaction, which then waits longer or has a conflict.
	KeepsReadLocks bool
	// UpdateIndexes holds the indexes that earlier attempts changed, or tried to.
	UpdateIndexes IndexSet
	// ReadsProvisionally lets Confirm succeed before what was read is committed and durable, and under locks before a
	// freshness proof. Commit still waits for those.
	ReadsProvisionally bool
	// Priority is Txn.GetPriority of the first attempt, or 0 for the first attempt itself.
	// The youngest transaction of a deadlock aborts, so a retry that keeps its priority cannot starve.
	Priority uint64
	// MayTakeOverLocks lets the transaction, until its first Confirm, lock or read rows whose writer is committing,
	// and see that write. If the writer aborts, so does this transaction, and RestartFrom fails. Until Confirm or
	// Commit succeeds, its other reads may lack the writer's changes. A lock timeout overrides it, unless ReadsProvisionally is set.
	MayTakeOverLocks bool
	// MaySpeculate lets Txn.Speculate apply although this is not the first attempt.
	MaySpeculate bool
	// MayYieldLocks lets a read on another node fail with *RetryError in place of keeping a contended lock for a round trip.
	MayYieldLocks bool
	// Redirect makes the first operation fail with *RedirectError if another node owns its key.
	Redirect bool
	// RedirectDeadline, unless it is zero, is the time at which Redirect ends.
	RedirectDeadline time.Time
	// IsRerunnable says that the caller repeats the transaction after a *RetryError, so a move need not wait for it.
	IsRerunnable bool
	// MoveProtection is the time from Begin in which only an urgent move aborts the transaction. Others wait or are declined.
	MoveProtection time.Duration
	// HolderAttempt, unless it is 0, makes Commit fail with reason CatalogHeld in place of a long wait for later holders, which would
	// block other schema changes. It starts at 1, and the caller increments it after each such failure.
	HolderAttempt int
	// OwnerDeadline is the argument of Txn.SetOwnerDeadline.
	OwnerDeadline time.Time
}

// FixedSnapshot is the state of a transaction that only reads.
type FixedSnapshot struct {
	// CatalogHash identifies the contents of the transaction's catalog.
	Timestamp, CatalogHash uint64
	// IsGlobal says that no commit above Timestamp was acknowledged before the transaction began.
	IsGlobal bool
	// IsImported says that a client has named the snapshot, so its timestamp must not advance a clock. Its CatalogHash is one of
	// the caller of Begin, which must compare it.
	IsImported bool
}

// LimitOwnerWait sets OwnerDeadline, unless an earlier one is still ahead.
func (o *Options) LimitOwnerWait(deadline time.Time) {
	if time.Now().After(o.OwnerDeadline) || deadline.Before(o.OwnerDeadline) {
		o.OwnerDeadline = deadline
	}
}

// ReadMode selects the version that a read returns and how the read is protected.
type ReadMode uint8

// Read modes. Every mode sees the transaction's own writes.
const (
	// Snapshot reads the transaction's snapshot, takes no lock and is validated at commit.
	Snapshot ReadMode = iota
	// Shared reads the latest version and blocks conflicting writers until the transaction ends.
	Shared
	// Exclusive reads the latest version and locks the key, whether or not a row exists. A Scan takes it only with wait
	// policy Skip, and then claims: it reads as Unlocked does, and locks the entries that it returns.
	Exclusive
	// Unlocked finds candidates for SKIP LOCKED: it reads the latest versions, omits rows that others
	// have locked, and is validated only through Txn.FinishSkippingScan. Lock each candidate with wait policy Skip, and
	// evaluate the predicate again.
	Unlocked
)

// WaitPolicy says what a Shared or Exclusive read does about a conflicting lock.
type WaitPolicy uint8

// Wait policies.
const (
	Block WaitPolicy = iota
	NoWait
	Skip
)

// LockScope says which keys a Shared or Exclusive Get asks to lock, or which locked keys an Unlocked read returns.
type LockScope uint8

// Lock scopes.
const (
	AnyKey LockScope = iota
	// ExistingRow takes at most an implicit lock on an absent key.
	ExistingRow
	// AbsentKey neither locks an existing row nor waits for its updates. Only its existence is validated.
	AbsentKey
	// LockedEntries makes an Unlocked read of a secondary index return locked entries too. They still count as skipped.
	LockedEntries
	// LockedRows makes an Unlocked read return the committed version of a locked row. See AddLockStamp. The row counts as skipped
	// only after Txn.SkipLockedRow or a Get with wait policy Skip.
	LockedRows
	// Unvalidated makes an Unlocked read return the latest committed version of every row, and leave no trace in the transaction.
	Unvalidated
	// DecidedRow is ExistingRow for a Get with wait policy Skip whose caller may have read a commit of the row's holder on another node.
	// It waits for a prepared holder, unless that deletes the row or makes it fail the filter.
	DecidedRow
	// UnskippedRows makes an Unlocked read return locked rows, none of which counts as skipped. It is for a read without the
	// conditions of its query.
	UnskippedRows
	// ReferencedRow is ExistingRow for the check of a foreign key, a Shared Get with LocksKeys. It does not wait for an open insert. Its lock
	// may be taken as late as the next Confirm or Commit (see Hints.Speculate), and after very many such locks validation replaces it.
	ReferencedRow
	// RepeatedRow is ExistingRow for a Get that repeats the previous one with another Before. Txn.Unlock withdraws the two together.
	RepeatedRow
	// LatestRow makes a Snapshot Get read the latest version and advance the snapshot to it, as a lock would.
	LatestRow
)

// RequiresRow reports whether s is ExistingRow or a variant of it.
func (s LockScope) RequiresRow() bool {
	return s == ExistingRow || s == DecidedRow || s == ReferencedRow || s == RepeatedRow
}

// ReadOptions configures a read. The zero value is a snapshot read of all columns.
type ReadOptions struct {
	Mode  ReadMode
	Wait  WaitPolicy
	Scope LockScope
	// Columns lists the columns that the caller uses; 0 means all, row.Existence alone means none.
	// Writes to other columns do not conflict, and their returned values are unspecified.
	// An Exclusive read always covers all columns.
	Columns row.Mask
	// Before hides the transaction's own writes made since that savepoint, so that a statement does not
	// see its own changes. 0 hides nothing.
	Before Savepoint
	// IsExpected says that the rows of a Get or GetBatch normally exist, and that the caller uses nothing but
	// their existence. See Txn.Speculate.
	IsExpected bool
	// AllowsPrefix lets GetBatch bound its memory, by returning the rows of only the first keys, at least one. It may have
	// read or locked others.
	AllowsPrefix bool
	// IsPinned postpones a planned move of the key of a Shared or Exclusive Get until the transaction ends. It is for
	// a lock that guards something outside the database, which an abort would not undo. If Before is not 0, the lock counts as taken there.
	IsPinned bool
	// InheritsLock makes a Shared or Exclusive Get take, ahead of all waiters, the lock that the transaction's parent or child has taken
	// with one Get in that mode, and under which it has used no row.
	InheritsLock bool
	// LocksKeys makes a Shared Get conflict only with writes of Columns, and with an Exclusive
	// Get that has it too.
	LocksKeys bool
	// UnlockedColumns is the part of Columns that a Shared Get with LocksKeys validates instead of locking.
	UnlockedColumns row.Mask
	// UnusedColumns is the part of Columns that a Shared read without a filter only locks. Their returned values are unspecified.
	UnusedColumns row.Mask
	// HighColumns, unless it is empty, lists all that the caller uses of the columns that row.HighColumns stands for.
	HighColumns []row.ColumnID
	// IsForUpdate says that the statement changes the table of a Snapshot read. If the read takes a lock, that is then
	// an update lock, which needs no upgrade.
	IsForUpdate bool
	// Site identifies the plan step of a Snapshot read, or is 0.
	Site ReadSite
	// Filter lets a Get return nil, and keep no lock, for a row that fails it. It may be ignored.
	Filter []row.Condition
}

// ScanRequest is the state of a scan.
type ScanRequest struct {
	ReadOptions
	// Span holds keys of one index; both bounds start with the index ID.
	Span    keys.Span
	Reverse bool
	// Limit bounds the entries of one call; 0 leaves the batch size to the owner.
	Limit int
	// Conditions and KeyConditions are evaluated at the owner, which returns only matching rows. A write conflicts
	// with the scan only if its old or its new row matches.
	Conditions    []row.Condition
	KeyConditions []KeyCondition
	// CountOnly adds the number of matching rows to Count and returns no entries.
	CountOnly bool
	Count     int64
}

// Entry is a key and its row.
type Entry struct{ Key, Value []byte }

// Mutation writes one key.
type Mutation struct {
	Key []byte
	// Value is the whole new row; nil deletes the key.
	Value []byte
	// Columns lists the columns that an update of an existing row changes; 0 means all, and existence.
	Columns row.Mask
	// MustNotExist makes Write fail with *KeyExistsError if a row exists. Otherwise nothing is read.
	MustNotExist bool
}

// Interval is a closed interval of integers.
type Interval struct{ Min, Max int64 }

// Delta adds Amount to an integer column.
type Delta struct {
	Column row.ColumnID
	Amount int64
	// Condition holds the old values for which the statement's WHERE clause is true.
	Condition Interval
	// Bounds holds the new values that the column's type and CHECK constraints allow.
	Bounds Interval
}

// Term is the old value of an integer column times Factor.
type Term struct {
	Column row.ColumnID
	Factor int64
}

// ConstraintKind says what Add returns if a Constraint is false.
type ConstraintKind uint8

// The kinds, in the order of their evaluation.
const (
	// Precondition gives NeedsLock: the statement's WHERE clause may fail.
	Precondition ConstraintKind = iota
	// Condition gives NotMatched, like Delta.Condition.
	Condition
	// Bound gives NeedsLock, like Delta.Bounds.
	Bound
)

// Constraint is true if the sum of Terms lies in Sum.
type Constraint struct {
	Kind  ConstraintKind
	Terms []Term
	Sum   Interval
}

// GetConstraintColumns returns the columns that constraints read.
func GetConstraintColumns(constraints []Constraint) (columns row.Mask) {
	for index := range constraints {
		for _, term := range constraints[index].Terms {
			columns |= row.GetMask(term.Column)
		}
	}
	return columns
}

// AddResult is the outcome of Add.
type AddResult uint8

// Outcomes of Add.
const (
	// Applied: the row exists, every condition holds and the deltas are applied.
	Applied AddResult = iota
	// NotMatched: the row is absent or a condition is false.
	NotMatched
	// NeedsLock: a column is NULL or absent, or a result leaves its bounds. Nothing is applied, and
	// the caller performs an ordinary locked update.
	NeedsLock
)

// Savepoint is a position in a transaction. Positions start at 1.
type Savepoint uint32

// ObjectID identifies a catalog object. The SQL layer allocates the IDs and defines the contents.
type ObjectID uint32

// WholeCatalog is an object without data. A read that depends on which objects exist uses it, and a change of an object that
// all databases share writes it.
// In a transaction that calls LockCatalog, ExtendCatalog fails that dependency also after CompleteStatements.
const WholeCatalog ObjectID = math.MaxUint32

// GetDatabaseCatalog returns the equivalent of WholeCatalog for the objects of one database. Only such objects have IDs from 3<<30.
func GetDatabaseCatalog(database ObjectID) ObjectID { return WholeCatalog - database }

// Catalog is an immutable version of the catalog, which every node holds in memory.
type Catalog struct {
	Objects map[ObjectID][]byte
	// Uncommitted is set if the version contains the calling transaction's own changes. The address
	// of a committed version identifies it, so its decoded form can be cached.
	Uncommitted bool
}

// RequestRecord lets a proxy that lost its coordinator find the outcome and the result of a request.
type RequestRecord struct {
	RequestID []byte
	Result    []byte
}

// Statistics counts what a transaction has done.
type Statistics struct {
	// NodeCount includes the coordinator.
	NodeCount      int
	PartitionCount int
	StorageReads   int
	HasWrites      bool
	// UpdatedIndexes holds the indexes in which the transaction has tried to write or to lock exclusively.
	UpdatedIndexes IndexSet
	// NeedsLatestVersions is set once it has tried a Shared read of a user index, or another that a fixed snapshot cannot serve.
	NeedsLatestVersions bool
}

// HoldsLocks reports whether the transaction has written or locked exclusively.
func (s Statistics) HoldsLocks() bool { return s.HasWrites || s.UpdatedIndexes != 0 }
