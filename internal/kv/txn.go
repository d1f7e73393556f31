package kv

import (
	"context"
	"time"

	"spate/internal/kv/keys"
)

// Txn is one transaction. It is used by one goroutine at a time and ends with Commit or Rollback.
// After a *RetryError, only RestartFrom and Rollback are valid.
type Txn interface {
	Reader
	Writer
	Claimer
	Locker
	Savepoints
	CatalogReader
	CatalogWriter
	SnapshotPinner
	Hints
	Reporter
	Committer
	TenureUser
}

// Reader reads rows.
type Reader interface {
	// Get returns the row at key. With wait policy Skip, a locked row reads as absent.
	Get(ctx context.Context, key []byte, options ReadOptions) ([]byte, error)
	// GetBatch is Get for each key, with one message per node and parallel storage reads.
	GetBatch(ctx context.Context, keys [][]byte, options ReadOptions) ([][]byte, error)
	// Scan appends the next entries of request.Span to entries and shrinks request.Span to the unread
	// part. It may append none; the scan is complete when request.Span.IsEmpty(). Only the part that was
	// read is validated, so a small Limit also avoids conflicts.
	Scan(ctx context.Context, request *ScanRequest, entries []Entry) ([]Entry, error)
	// ScanBatch is Scan for each of spans in place of request.Span, with one message per node and on all nodes at once. It
	// returns the entries of each span, and shrinks at least one that is not empty. reduction is as in ScanParallel.
	ScanBatch(ctx context.Context, request *ScanRequest, reduction *Reduction, spans []keys.Span) ([][]Entry, error)
	// ScanParallel reads all of request.Span, on several nodes at once, and passes its entries to visit in batches of any
	// order. With a reduction, each entry stands for a group of rows; see DecodeGroup. visit may use the transaction, and
	// may make request.Conditions stricter.
	ScanParallel(ctx context.Context, request *ScanRequest, reduction *Reduction, visit func([]Entry) error) error
	// ValidateOverdueReads fails with *RetryError if the reads have been inconsistent for a second, and is otherwise cheap. Whatever can
	// run for a time that depends on them must call it regularly.
	ValidateOverdueReads(ctx context.Context) error
	// Prefetch asks the owners of keys to load their blocks from storage. It reads nothing and does not wait.
	Prefetch(keys [][]byte)
}

// Writer changes rows.
type Writer interface {
	// Write locks and applies mutations in order, with one message per node. After *KeyExistsError an
	// unspecified subset is applied, and the caller must roll back to a savepoint or altogether. Without mutations, it lets
	// the writes since GetSavepoint go to files.
	Write(ctx context.Context, mutations []Mutation) error
	// Add applies all of deltas (ascending by column) to the row at key, or none, without excluding
	// other transactions' deltas on that row.
	Add(ctx context.Context, key []byte, deltas []Delta, constraints ...Constraint) (AddResult, error)
}

// SkippingScanID identifies an open SKIP LOCKED query of a transaction. 0 stands for none.
type SkippingScanID uint32

// Claimer runs the reads of SKIP LOCKED queries.
type Claimer interface {
	// Claim is a claiming Scan of candidates, in their order, in place of request.Span. It ignores request.KeyConditions.
	// It returns the number of candidates that it examined. Consecutive candidates of one node cost one message.
	Claim(ctx context.Context, request *ScanRequest, candidates [][]byte, entries []Entry) ([]Entry, int, error)
	// StartSkippingScan and FinishSkippingScan enclose the Unlocked and claiming reads of a SKIP LOCKED query. With isExhausted,
	// the query has found fewer rows than it could use, and a change that makes another row match is a conflict, unless that row was skipped.
	// The same holds with isOrdered if the query has skipped no row, or is still open at Commit.
	// The new query becomes the running one, to which the reads and the other methods apply.
	StartSkippingScan(isOrdered bool) (previous SkippingScanID)
	// SwitchSkippingScan makes id the running query, so that a row that one query skips stays validated for the others.
	SwitchSkippingScan(id SkippingScanID) (previous SkippingScanID)
	// BoundSkippingScan limits those conflicts to the rows that may precede the query's latest one. It retains bound.
	BoundSkippingScan(bound OrderBound)
	FinishSkippingScan(ctx context.Context, isExhausted bool) error
	// SkipLockedRow counts a locked row that scope LockedRows has returned as skipped, and retains key. It returns false if there are too many.
	SkipLockedRow(key []byte) bool
	// TakeNewestCommit returns at least the timestamps of the versions that scope Unvalidated has read since the previous call.
	TakeNewestCommit() uint64
}

// Locker controls the locks that reads and writes take.
type Locker interface {
	// Unlock withdraws a locking read in mode of each of keys, whose row the statement has rejected. It does nothing if the
	// transaction has locked or written the key otherwise. The lock of a Get in a user index becomes implicit; any other is released.
	Unlock(ctx context.Context, keys [][]byte, mode ReadMode) error
	// DiscardRead is Unlock for an Exclusive Get that is not validated afterwards, so the caller must repeat it and use only that result.
	DiscardRead(ctx context.Context, key []byte) error
	// SyncWithLockHolders makes later reads include every commit of the earlier holders of the transaction's locks (I16).
	// It must precede each statement.
	SyncWithLockHolders(ctx context.Context) error
	// SetKeepsSnapshot replaces Options.KeepsSnapshot.
	SetKeepsSnapshot(keepsSnapshot bool)
	// RecordSessionLock counts a lock that the session has acquired in another transaction as one of those.
	RecordSessionLock()
	// UseTable takes a weak lock on table. It waits only for ExcludeTableUses of another transaction, and otherwise sends no message.
	UseTable(ctx context.Context, table ObjectID, use TableUse, wait WaitPolicy) error
	// HasTableUse reports whether the transaction holds lowest or a higher use of table.
	HasTableUse(table ObjectID, lowest TableUse) bool
	// RecordRowWrites adds writes to the result of GetRowWrites for table, until RollbackTo or RestartFrom undoes them.
	RecordRowWrites(table ObjectID, writes RowWrites)
	GetRowWrites(table ObjectID) RowWrites
	// ExcludeTableUses waits for the other transactions with lowest or a higher use of table, and makes new ones wait. It makes every
	// live node a participant, and also covers one that joins later. RollbackTo releases the locks of both methods.
	ExcludeTableUses(ctx context.Context, table ObjectID, lowest TableUse, wait WaitPolicy) error
	// SetLockTimeout bounds each later wait for a requested lock, which then fails with ErrLockUnavailable. 0 is no bound.
	SetLockTimeout(timeout time.Duration)
}

// Savepoints undoes parts of a transaction.
type Savepoints interface {
	// CreateSavepoint returns the current position in the transaction, which is greater than the savepoints in use. It costs nothing.
	CreateSavepoint() Savepoint
	// GetSavepoint returns the latest savepoint that has not been released.
	GetSavepoint() Savepoint
	// ReleaseSavepoints declares that the savepoints after kept will not be used again. What the transaction has done since
	// kept is then undone, hidden or moved to files only together with what it does next.
	ReleaseSavepoints(kept Savepoint)
	// RollbackTo undoes the writes, deltas and catalog changes made since savepoint. It releases the locks on rows and
	// sequences, and the pinned ones, taken since then. What was read under them is validated, like the other reads. With
	// Options.LockReads, the row locks become implicit instead.
	RollbackTo(ctx context.Context, savepoint Savepoint) error
	// RollbackAndUnlock is RollbackTo that does not verify the speculation since savepoint. The caller must discard the results
	// since savepoint that Confirm has not followed.
	RollbackAndUnlock(ctx context.Context, savepoint Savepoint) error
	// RestartFrom is RollbackTo that keeps the locks as implicit ones, forgets the reads made since savepoint and takes a new
	// snapshot. After a *RetryError it lets a statement whose results nobody has seen run again. If it
	// fails, the whole transaction must be retried.
	RestartFrom(ctx context.Context, savepoint Savepoint) error
}

// CatalogReader reads the catalog, and declares the objects on which a transaction depends.
type CatalogReader interface {
	// GetCatalog returns the catalog as this transaction sees it, its own changes included.
	GetCatalog() *Catalog
	// GetCatalogBefore is GetCatalog without the changes made since savepoint.
	GetCatalogBefore(savepoint Savepoint) *Catalog
	// UseCatalog declares that the transaction depends on objects; it fails with *RetryError later if
	// one of them changes first. The slice is retained and must not be modified.
	UseCatalog(objects []ObjectID)
	// UseCatalogResult is UseCatalog for a result that most changes of objects leave as it is. RestartFrom, LockCatalog and Commit
	// accept a later catalog for which isUnchanged returns true. isUnchanged must not use the transaction.
	UseCatalogResult(objects []ObjectID, isUnchanged func(context.Context, *Catalog) bool)
	// HoldCatalog makes WaitForHolders wait until the transaction ends, unless that can run again or has a fixed snapshot. It waits
	// for a change of objects that is committing, and returns *RetryError if they are outdated. It does not replace UseCatalog.
	HoldCatalog(ctx context.Context, objects []ObjectID) error
	// RequireLatestCatalog makes the next Confirm treat the transaction as a writer, whose objects must be unchanged also
	// after its snapshot.
	RequireLatestCatalog()
	// CompleteStatements declares that the statements before the last Confirm write nothing more, except for new rows,
	// without another UseCatalog. isStreaming declares, until the next call, that the running statement cannot restart.
	CompleteStatements(isStreaming bool)
}

// CatalogWriter changes the schema.
type CatalogWriter interface {
	// LockCatalog excludes its other callers until the transaction ends, and makes GetCatalog return the latest catalog.
	// It or LockDatabaseCatalog must precede WriteCatalog and DropIndex.
	LockCatalog(ctx context.Context) error
	// LockCatalogShared is LockCatalog that does not exclude the other callers of LockCatalogShared.
	LockCatalogShared(ctx context.Context) error
	// HasSharedCatalogLock reports whether LockCatalogShared has succeeded. LockCatalog can then deadlock.
	HasSharedCatalogLock() bool
	// LockDatabaseCatalog is LockCatalog among the callers with the same database, which can also be an object that databases share.
	// It must precede the replacement of an object of database, and suffices for that if the caller uses the object or calls
	// LockCatalogShared. To prevent deadlocks, the lock of a database precedes LockCatalog.
	LockDatabaseCatalog(ctx context.Context, database ObjectID) error
	// WriteCatalog replaces an object, or deletes it if data is nil. Every node applies the change at commit.
	WriteCatalog(ctx context.Context, object ObjectID, data []byte) error
	// ExtendCatalog is WriteCatalog for a change under which the results and writes of completed statements stay valid.
	// It fails only the dependencies that a transaction has declared since its last CompleteStatements, and those of
	// UseCatalogResult when it commits writes.
	ExtendCatalog(ctx context.Context, object ObjectID, data []byte) error
	// AnnotateCatalog is ExtendCatalog for a change under which running statements stay valid too. It fails only those that can
	// restart, and so observe it.
	AnnotateCatalog(ctx context.Context, object ObjectID, data []byte) error
	// DropIndex lets compaction discard every key of index once the transaction has committed.
	DropIndex(ctx context.Context, index keys.IndexID) error
	// WaitForHolders waits for the transactions that hold object. If the caller then writes object, Commit waits for later holders.
	WaitForHolders(ctx context.Context, object ObjectID) error
	// WaitForEarlierWriters waits for the transactions that have written with a version of object from before a
	// committed ExtendCatalog. A locking scan does not: it precedes open writers.
	WaitForEarlierWriters(ctx context.Context, object ObjectID) error
	// WaitForOpenWriters gives the transactions that have written with object a few seconds to end, before the caller replaces it.
	WaitForOpenWriters(ctx context.Context, object ObjectID) error
}

// SnapshotPinner keeps a reader from having conflicts.
type SnapshotPinner interface {
	// FixSnapshot moves the snapshot above the clocks of all nodes, and makes them keep its versions, so that no later
	// Snapshot read has a conflict (I14). It does nothing if the transaction has locked or written.
	FixSnapshot(ctx context.Context) error
	// TryFixSnapshot is FixSnapshot that keeps the present snapshot if an earlier read has changed.
	TryFixSnapshot(ctx context.Context) error
	// GetFixedSnapshot returns the value for Options.Resumes, if the snapshot is fixed and the transaction has no locks.
	GetFixedSnapshot() (snapshot FixedSnapshot, ok bool)
	// ExportSnapshot returns a global snapshot for Options.Resumes of other transactions, whose versions stay while this one is open.
	// The transaction must not have locked or written, and has a conflict wherever its snapshot would advance later.
	ExportSnapshot(ctx context.Context) (FixedSnapshot, error)
}

// Hints tells a transaction what its caller can retry or wait for.
type Hints interface {
	// Speculate allows or forbids, until the next Confirm of a first attempt, buffering writes and expected reads on other
	// nodes until the next request to them. If such an operation does not have its expected result, a later call fails with
	// *RetryError, and the retry reports the exact result. The caller must therefore be able to run everything again that it
	// does until that Confirm.
	Speculate(isAllowed bool)
	// AllowAdaptiveLocks allows or forbids the locks of ReadSite. They are forbidden at first. Forbidding them says that
	// the transaction will not write, and so also cancels Options.LockReads.
	AllowAdaptiveLocks(isAllowed bool)
	// DisableRedirect clears Options.Redirect. The transaction stays usable after a *RedirectError.
	DisableRedirect()
	// SetOwnerDeadline is for a request that has already waited elsewhere (I12). The waits for a partition's owner that start before
	// deadline together last at most as long as from now until deadline. The zero value removes the bound.
	SetOwnerDeadline(deadline time.Time)
}

// Reporter describes a transaction, for its retry and for routing.
type Reporter interface {
	// GetPriority returns the value for Options.Priority of a retry.
	GetPriority() uint64
	// GetAnchorRoute returns the route of the first key locked or written, else of the first key read,
	// else nil. Its owner is the best coordinator for transactions like this one.
	GetAnchorRoute() []byte
	// ReadClock returns a timestamp above every one that this node has received, as in the reply to a read.
	ReadClock() uint64
	// GetStatistics returns the counts so far.
	GetStatistics() Statistics
	// ReserveMemory counts byteCount further bytes, which the caller keeps for the transaction, toward the limits of the node's open
	// transactions, until it ends. After *LimitError they do not count. A negative byteCount returns bytes, and cannot fail.
	ReserveMemory(byteCount int64) error
}

// Committer ends a request or the transaction.
type Committer interface {
	// Confirm waits until everything read so far is durable and proved fresh. No row, row count or
	// data-dependent error may reach a client before Confirm or Commit has succeeded.
	Confirm(ctx context.Context) error
	// Commit returns nil once the transaction is durable and confirmed. requestRecord is stored in the commit
	// record of a transaction that wrote. Only ErrInDoubt leaves the outcome unknown; after any other
	// error the transaction did not and will not commit. Cancelling ctx has no effect once a record is submitted.
	Commit(ctx context.Context, requestRecord RequestRecord) error
	// SetRollbackOnly says that only one Confirm and Rollback follow, so that Confirm releases the locks before it waits.
	SetRollbackOnly()
	// Rollback ends the transaction. It does nothing after Commit or Rollback.
	Rollback()
	// AllowDeferral lets the next Commit or Confirm return ErrDeferred, so that no goroutine waits for storage. canRetry says
	// that the caller can still run the transaction again after that, which a commit on several nodes requires.
	AllowDeferral(canRetry bool)
	// NotifyDeferred must follow ErrDeferred. It calls done once, possibly before it returns. done must not block.
	// A *RetryError is possible only with canRetry, in a first attempt. Any other error means that the node is
	// stopping, and leaves the outcome of a commit unknown.
	NotifyDeferred(done func(error))
	// Release lets a transaction that has ended give its memory to another. Only Rollback and NotifyDeferred may follow it.
	Release()
}
