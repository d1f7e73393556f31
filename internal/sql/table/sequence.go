package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"spate/internal/base/delay"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	// counterIndex holds one row per sequence counter: the last value given to any node, then the fields of its window.
	counterIndex               = keys.SequenceCounterIndex
	counterColumn row.ColumnID = 1

	definitionIndex = keys.SequenceLockIndex

	// After surplusWaitCount allocations for one statement, each takes twice the surplus of the one before.
	surplusWaitCount = 8
	maxSurplusShift  = 16

	allocationTimeout  = 10 * time.Second
	allocationAttempts = 8
)

var errDefinitionLocked = errors.New("an open transaction has altered the sequence")

// Sequences hands out sequence values: from the allocator of the cluster, or with CACHE above 1 from blocks of this node.
// It is safe for concurrent use.
type Sequences struct {
	db        kv.DB
	allocator allocator
	client    allocatorClient
	// pendingReturns maps a counter ID to its latest *pendingReturn.
	pendingReturns sync.Map

	mutex  sync.RWMutex
	caches map[counterRules]*sequenceCache
}

// counterRules is the part of a sequence definition on which a block depends.
type counterRules struct {
	oid                                    types.OID
	counterID, increment, minimum, maximum int64
	cycles, isOrdered                      bool
}

func getCounterRules(sequence *catalog.Sequence) counterRules {
	return counterRules{sequence.OID, sequence.CounterID, sequence.Increment, sequence.Minimum, sequence.Maximum, sequence.Cycles, isOrdered(sequence)}
}

// SequenceUsage is the state of one statement. The zero value is ready.
type SequenceUsage struct {
	waitCount int
	// bounded lists the sequences near their end from which the statement may have taken surplus values.
	bounded []*catalog.Sequence
	ordered []statementValues
	// expectedCounts holds the part of each ExpectValues that has not been taken.
	expectedCounts map[types.OID]int64
}

// SequenceCaller describes the session that calls nextval.
type SequenceCaller struct {
	// Previous is its last value of the sequence.
	Previous catalog.SequenceState
	// RequestNumber differs between the requests of a transaction.
	RequestNumber uint64
	// HasSessionLocks is set while it holds a session-level advisory lock, of which its transaction does not know.
	HasSessionLocks bool
}

// NewSequences returns the sequence state of a node.
func NewSequences(db kv.DB) *Sequences {
	s := &Sequences{db: db, caches: map[counterRules]*sequenceCache{}}
	s.allocator = allocator{owner: s, awaitedCounts: map[int64]int64{}}
	s.client = allocatorClient{owner: s, queues: map[int64]*requestQueue{}}
	db.RegisterProcedure(keys.SequenceAllocatorIndex, s.allocator.serveCall)
	db.MaintainTenure(allocatorKey)
	db.RegisterProcedure(counterIndex, s.serveAllocation)
	db.RegisterProcedure(definitionIndex, s.serveRevocation)
	return s
}

func findSequence(host Host, oid types.OID) (*catalog.Catalog, *catalog.Sequence, error) {
	schema, err := host.LoadCatalog()
	if err != nil {
		return nil, nil, err
	}
	switch object := schema.GetObject(oid).(type) {
	case *catalog.Sequence:
		return schema, object, nil
	case nil:
		return nil, nil, sqlerr.New(sqlerr.UndefinedTable, "could not open relation with OID %d", oid)
	default:
		return nil, nil, sqlerr.New(sqlerr.WrongObjectType, `cannot open relation "%s"`, object.GetHeader().Name).
			WithDetail("This operation is supported only for sequences.")
	}
}

// Advance is nextval. The result follows caller.Previous, unless the sequence cycles or has restarted.
func (s *Sequences) Advance(host Host, oid types.OID, caller SequenceCaller, usage *SequenceUsage) (int64, error) {
	schema, sequence, err := findSequence(host, oid)
	if err != nil {
		return 0, err
	}
	host.GetTransaction().RequireLatestCatalog() // a replaced counter repeats the values of its successor
	host.GetTransaction().RequireLogWrite()
	if isOrdered(sequence) {
		return s.advanceOrdered(host, sequence, caller, usage)
	}
	return s.advanceCached(host, schema, sequence, caller.Previous, usage)
}

func (s *Sequences) advanceCached(host Host, schema *catalog.Catalog, sequence *catalog.Sequence, previous catalog.SequenceState, usage *SequenceUsage) (value int64, err error) {
	cache := s.getCache(sequence)
	host.GetTransaction().UseCatalog(cache.dependencies)
	previous.IsCalled = previous.IsCalled && !sequence.Cycles
	if value, ok := cache.tryAdvance(sequence, previous); ok {
		return value, nil
	}
	if previous.Value < keys.FirstSpreadInteger {
		if err := chooseCoordinator(host, schema.GetTable(sequence.OwnerTable), sequence); err != nil {
			return 0, err
		}
	}
	waiter := sequenceWaiter{previous: previous}
	usage.waitCount++
	if usage.waitCount > surplusWaitCount {
		waiter.surplusCount = 1 << min(usage.waitCount-surplusWaitCount, maxSurplusShift)
	}
	allocate := func() (err error) {
		value, err = waitForValue(host.GetContext(), cache, sequence, waiter)
		return err
	}
	if err = s.allocateAfterChanges(host, sequence, allocate); err != nil || !isNearEnd(sequence, value) {
		return value, err
	}
	host.GetTransaction().DisableRedirect() // it would discard the value
	if waiter.surplusCount > 0 && !slices.Contains(usage.bounded, sequence) {
		usage.bounded = append(usage.bounded, sequence)
	}
	return value, nil
}

func waitForValue(ctx context.Context, cache *sequenceCache, sequence *catalog.Sequence, waiter sequenceWaiter) (int64, error) {
	defer delay.StartSpan(ctx).End(delay.Sequence)
	waiter.done = make(chan struct{})
	cache.addWaiter(sequence, &waiter)
	select {
	case <-waiter.done:
		return waiter.value, copySharedError(waiter.err)
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// copySharedError lets the caller add context to an error that several waiters have received.
func copySharedError(err error) error {
	if err == nil || errors.Is(err, errDefinitionLocked) {
		return err
	}
	return sqlerr.Convert(err)
}

// ReleaseSurplus returns the values that a completed statement has not used. A failure only leaves a gap.
func (s *Sequences) ReleaseSurplus(ctx context.Context, usage *SequenceUsage) {
	for _, sequence := range usage.bounded {
		_, _, _ = s.releaseBlock(ctx, sequence)
	}
	for index := range usage.ordered {
		s.returnValues(ctx, &usage.ordered[index])
	}
}

// LockSequence makes nextval wait for the caller's transaction wherever it needs a new block or reservation. Those that
// nodes already have precede the change. The caller's own nextval would wait too, so it must go on to replace the counter.
func LockSequence(host Host, sequence *catalog.Sequence) error {
	_, err := host.GetTransaction().Get(host.GetContext(), getSequenceKey(definitionIndex, sequence), kv.ReadOptions{Mode: kv.Exclusive})
	return err
}

// allocateAfterChanges runs allocate, and again after each open change of sequence that has stopped it. Every update of a counter takes
// the definition's lock itself, because a caller can lose its locks unaware.
func (s *Sequences) allocateAfterChanges(host Host, sequence *catalog.Sequence, allocate func() error) error {
	err := allocate()
	for attempt := 0; errors.Is(err, errDefinitionLocked); attempt++ {
		if attempt == allocationAttempts {
			return &kv.RetryError{Cause: kv.SchemaChange, Detail: "concurrent transactions keep changing sequence " + sequence.Name}
		}
		err = s.runUnderDefinitionLock(host, sequence, allocate)
	}
	return err
}

// runUnderDefinitionLock waits for the transaction that has called LockSequence, and fails if it has changed sequence. The lock
// belongs to the transaction of host, so that deadlocks are detected, and lasts only for allocate.
func (s *Sequences) runUnderDefinitionLock(host Host, sequence *catalog.Sequence, allocate func() error) (err error) {
	ctx, transaction := host.GetContext(), host.GetTransaction()
	defer transaction.ReleaseSavepoints(transaction.GetSavepoint())
	savepoint := transaction.CreateSavepoint()
	if _, err := transaction.Get(ctx, getSequenceKey(definitionIndex, sequence), kv.ReadOptions{Mode: kv.Shared}); err != nil {
		return err
	}
	if err = s.checkDefinition(ctx, transaction, sequence); err == nil {
		err = allocate()
	}
	if ctx.Err() != nil { // a cancelled rollback would fail the whole transaction
		return context.Cause(ctx)
	}
	return cmp.Or(transaction.RollbackAndUnlock(ctx, savepoint), err)
}

// checkDefinition fails if a change of sequence has committed that the catalog of transaction lacks.
func (s *Sequences) checkDefinition(ctx context.Context, transaction kv.Txn, sequence *catalog.Sequence) error {
	if transaction.GetCatalog().Uncommitted {
		return nil
	}
	latest, err := s.db.Begin(ctx, kv.Options{})
	if err != nil {
		return err
	}
	defer latest.Rollback()
	if id := sequence.GetObjectID(); !bytes.Equal(latest.GetCatalog().Objects[id], transaction.GetCatalog().Objects[id]) {
		return &kv.RetryError{Cause: kv.SchemaChange, Detail: "a concurrent transaction changed sequence " + sequence.Name}
	}
	return nil
}

// chooseCoordinator reads a key, if the transaction has touched none yet, so that it is redirected to another node
// before it wastes a value and not afterwards. For a table whose rows are appended, that key is the end of its
// first shard.
func chooseCoordinator(host Host, owner *catalog.Table, sequence *catalog.Sequence) (err error) {
	switch transaction := host.GetTransaction(); {
	case owner == nil || transaction.GetAnchorRoute() != nil:
	case owner.HasPrimaryKey() && owner.Primary.Keys[0].Column != sequence.OwnerColumn:
		_, err = transaction.Get(host.GetContext(), getSequenceKey(definitionIndex, sequence), kv.ReadOptions{})
	default:
		_, err = transaction.Get(host.GetContext(), keys.AppendNull(AppendPrefix(nil, owner.Primary)), kv.ReadOptions{Mode: kv.Unlocked, Columns: row.Existence})
	}
	return err
}

func (s *Sequences) getCache(sequence *catalog.Sequence) *sequenceCache {
	rules := getCounterRules(sequence)
	s.mutex.RLock()
	cache := s.caches[rules]
	s.mutex.RUnlock()
	if cache != nil {
		return cache
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.caches[rules] == nil {
		maps.DeleteFunc(s.caches, func(other counterRules, _ *sequenceCache) bool { return other.oid == rules.oid })
		s.caches[rules] = &sequenceCache{owner: s, increment: sequence.Increment, dependencies: []kv.ObjectID{sequence.GetObjectID()}}
	}
	return s.caches[rules]
}

// GetState returns the state of sequence, in which the values of allocated blocks count as used.
func (s *Sequences) GetState(ctx context.Context, sequence *catalog.Sequence) (catalog.SequenceState, error) {
	s.waitForReturn(ctx, sequence.CounterID)
	state, err := s.readStoredState(ctx, sequence)
	if err == nil && state.IsCalled && isOrdered(sequence) && !isSmall(sequence) {
		err = s.readAllocatorState(ctx, sequence, &state)
	}
	return state, err
}

func (s *Sequences) readStoredState(ctx context.Context, sequence *catalog.Sequence) (state catalog.SequenceState, err error) {
	err = s.runTransaction(ctx, func(ctx context.Context, transaction kv.Txn) (err error) {
		stored, err := readCounter(ctx, transaction, sequence, kv.Shared)
		state = stored.state
		return err
	})
	return state, err
}

// ReleaseValues must follow LockSequence. It returns unused values to the counter, and then is GetState. If isExact is false, state
// may be the end of a block whose values were not all handed out.
func (s *Sequences) ReleaseValues(ctx context.Context, sequence *catalog.Sequence) (state catalog.SequenceState, isExact bool, err error) {
	if !isOrdered(sequence) {
		return s.releaseBlock(ctx, sequence)
	}
	if err = s.revokeValues(ctx, sequence); err == nil {
		state, err = s.readStoredState(ctx, sequence)
	}
	return state, true, err
}

// releaseBlock is ReleaseValues for this node's block.
func (s *Sequences) releaseBlock(ctx context.Context, sequence *catalog.Sequence) (state catalog.SequenceState, isExact bool, err error) {
	var last catalog.SequenceState
	var end int64
	if cache := s.findCache(sequence); cache != nil {
		last, end = cache.takeUnusedValues()
	}
	return s.rewindCounter(ctx, sequence, last, end)
}

// rewindCounter sets the counter of sequence to last if it is still at end. Its results are those of ReleaseValues.
func (s *Sequences) rewindCounter(ctx context.Context, sequence *catalog.Sequence, last catalog.SequenceState, end int64) (state catalog.SequenceState, isExact bool, err error) {
	err = s.runTransaction(ctx, func(ctx context.Context, transaction kv.Txn) error {
		stored, err := transaction.Get(ctx, getCounterKey(sequence), kv.ReadOptions{Mode: kv.Exclusive})
		if stored == nil {
			state, isExact = sequence.Initial, true
			return err
		}
		state = catalog.SequenceState{Value: row.FindField(stored, counterColumn).Integer, IsCalled: true}
		if isExact = last.IsCalled && state.Value == end; !isExact || state == last {
			return nil
		}
		state = last
		return transaction.Write(ctx, []kv.Mutation{{Key: getCounterKey(sequence), Value: row.AppendInteger(nil, counterColumn, last.Value)}})
	})
	return state, isExact, err
}

// findCache returns the cache of the counter of sequence, whatever its other rules, or nil.
func (s *Sequences) findCache(sequence *catalog.Sequence) *sequenceCache {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for rules, cache := range s.caches {
		if rules.oid == sequence.OID && rules.counterID == sequence.CounterID {
			return cache
		}
	}
	return nil
}
