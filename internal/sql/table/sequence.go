package table

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	// counterIndex holds one row per sequence counter: the last value given to any node.
	counterIndex  keys.IndexID = 2
	counterColumn row.ColumnID = 1
	// definitionIndex holds no rows. A transaction that alters a sequence locks its key there.
	definitionIndex keys.IndexID = 5

	// A block is sized to last blockDuration, and is not used after blockLifetime, which bounds how far
	// out of order the values of different nodes are.
	blockDuration = 500 * time.Millisecond
	blockLifetime = 2 * time.Second
	blockGrowth   = 4
	maxBlockSize  = 1 << 20
	// From prefetchSize upward, the next block is allocated when half of the current one is left.
	prefetchSize = 32

	allocationTimeout  = 10 * time.Second
	allocationAttempts = 8
)

var errDefinitionLocked = errors.New("an open transaction has altered the sequence")

// Sequences hands out sequence values from blocks that this node allocates in separate transactions.
// It is safe for concurrent use.
type Sequences struct {
	db     kv.DB
	mutex  sync.RWMutex
	caches map[counterRules]*sequenceCache
}

// counterRules is the part of a sequence definition on which a block depends.
type counterRules struct {
	oid                                    types.OID
	counterID, increment, minimum, maximum int64
	cycles                                 bool
}

// block holds count values, from next in steps of the increment.
type block struct{ next, count int64 }

type sequenceCache struct {
	dependencies []kv.ObjectID

	mutex sync.Mutex
	// spare is used after current.
	current, spare block
	// size was requested at allocatedAt, and usedCount values have been handed out since.
	size, usedCount int64
	allocatedAt     time.Time
	pending         *allocation
	// last is the latest value handed out, if last.IsCalled.
	last catalog.SequenceState
}

type allocation struct {
	done chan struct{}
	err  error
}

// NewSequences returns the sequence state of a node.
func NewSequences(db kv.DB) *Sequences {
	return &Sequences{db: db, caches: map[counterRules]*sequenceCache{}}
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

// Advance is nextval.
func (s *Sequences) Advance(host Host, oid types.OID) (int64, error) {
	schema, sequence, err := findSequence(host, oid)
	if err != nil {
		return 0, err
	}
	cache := s.getCache(sequence)
	host.GetTransaction().UseCatalog(cache.dependencies)
	// A transaction with catalog changes has locked the catalog, so no other one is altering the sequence.
	for isDefinitionStable := schema.IsUncommitted(); ; {
		if value, ok := s.takeValue(cache, sequence); ok {
			return value, nil
		}
		if err := settleCoordinator(host, schema.GetTable(sequence.OwnerTable), sequence); err != nil {
			return 0, err
		}
		pending := s.requestBlock(cache, sequence, isDefinitionStable)
		if pending == nil {
			continue
		}
		select {
		case <-pending.done:
			if errors.Is(pending.err, errDefinitionLocked) {
				if err := s.waitForDefinition(host, sequence); err != nil {
					return 0, err
				}
				isDefinitionStable = true
			} else if pending.err != nil {
				return 0, sqlerr.Convert(pending.err)
			}
		case <-host.GetContext().Done():
			return 0, context.Cause(host.GetContext())
		}
	}
}

// LockSequence makes nextval wait for the caller's transaction wherever it needs a new block. The blocks that
// nodes already have precede the change.
func LockSequence(host Host, sequence *catalog.Sequence) error {
	_, err := host.GetTransaction().Get(host.GetContext(), getSequenceKey(definitionIndex, sequence), kv.ReadOptions{Mode: kv.Exclusive})
	return err
}

// waitForDefinition waits for the transaction that has called LockSequence, and fails if it has changed sequence.
func (s *Sequences) waitForDefinition(host Host, sequence *catalog.Sequence) error {
	ctx, transaction := host.GetContext(), host.GetTransaction()
	if _, err := transaction.Get(ctx, getSequenceKey(definitionIndex, sequence), kv.ReadOptions{Mode: kv.Shared}); err != nil || transaction.GetCatalog().Uncommitted {
		return err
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

// settleCoordinator reads a key, if the transaction has touched none yet, so that it is redirected to another node
// before it wastes a value and not afterwards. For a table whose rows are appended, that key is the table's end.
func settleCoordinator(host Host, owner *catalog.Table, sequence *catalog.Sequence) (err error) {
	switch transaction := host.GetTransaction(); {
	case owner == nil || transaction.GetHomeRoute() != nil:
	case owner.HasPrimaryKey() && owner.Primary.Keys[0].Column != sequence.OwnerColumn:
		_, err = transaction.Get(host.GetContext(), getSequenceKey(definitionIndex, sequence), kv.ReadOptions{})
	default:
		_, err = transaction.Get(host.GetContext(), keys.AppendNull(AppendPrefix(nil, owner.Primary)), kv.ReadOptions{Mode: kv.Unlocked, Columns: row.Existence})
	}
	return err
}

func (s *Sequences) getCache(sequence *catalog.Sequence) *sequenceCache {
	rules := counterRules{sequence.OID, sequence.CounterID, sequence.Increment, sequence.Minimum, sequence.Maximum, sequence.Cycles}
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
		s.caches[rules] = &sequenceCache{dependencies: []kv.ObjectID{sequence.GetObjectID()}}
	}
	return s.caches[rules]
}

// hasValue reports whether the current block is usable. The caller holds the mutex.
func (c *sequenceCache) hasValue() bool {
	if c.current.count == 0 {
		c.current, c.spare = c.spare, block{}
	}
	return c.current.count > 0 && time.Since(c.allocatedAt) <= blockLifetime
}

// takeValue returns the next value, unless a block must be allocated first.
func (s *Sequences) takeValue(c *sequenceCache, sequence *catalog.Sequence) (value int64, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasValue() {
		return 0, false
	}
	value = c.current.next
	c.current = block{value + sequence.Increment, c.current.count - 1}
	c.last = catalog.SequenceState{Value: value, IsCalled: true}
	c.usedCount++
	if c.size >= prefetchSize && c.current.count == c.size/2 && c.spare.count == 0 && c.pending == nil {
		s.startAllocation(c, sequence, block{}, false)
	}
	return value, true
}

// requestBlock returns the allocation to wait for, or nil if a block has arrived meanwhile.
func (s *Sequences) requestBlock(c *sequenceCache, sequence *catalog.Sequence, isDefinitionStable bool) *allocation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasValue() {
		return nil
	}
	if c.pending == nil {
		unused := c.current
		if c.spare.count > 0 {
			unused = c.spare
		}
		c.current, c.spare = block{}, block{}
		s.startAllocation(c, sequence, unused, isDefinitionStable)
	}
	return c.pending
}

func (s *Sequences) startAllocation(c *sequenceCache, sequence *catalog.Sequence, unused block, isDefinitionStable bool) {
	size := c.usedCount * int64(blockDuration) / max(int64(time.Since(c.allocatedAt)), 1)
	size = min(max(min(size, c.size*blockGrowth), sequence.Cache, 1), maxBlockSize)
	pending := &allocation{done: make(chan struct{})}
	c.pending = pending
	go func() {
		var allocated block
		pending.err = s.runTransaction(context.Background(), func(ctx context.Context, transaction kv.Txn) (err error) {
			if !isDefinitionStable {
				_, err := transaction.Get(ctx, getSequenceKey(definitionIndex, sequence), kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait})
				if errors.Is(err, kv.ErrLockUnavailable) {
					return errDefinitionLocked
				} else if err != nil {
					return err
				}
			}
			allocated, err = allocateBlock(ctx, transaction, sequence, size, unused)
			return err
		})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if pending.err == nil {
			c.size, c.usedCount, c.allocatedAt = size, 0, time.Now()
			if c.current.count > 0 && c.current.next+c.current.count*sequence.Increment == allocated.next {
				c.current.count += allocated.count
			} else {
				c.spare = allocated
			}
		}
		if errors.Is(pending.err, errDefinitionLocked) && c.current.count+c.spare.count == 0 {
			c.current = unused // expired, and kept to avoid a gap
		}
		c.pending = nil
		close(pending.done)
	}()
}

// GetState returns the state of sequence, in which the values of allocated blocks count as used.
func (s *Sequences) GetState(ctx context.Context, sequence *catalog.Sequence) (state catalog.SequenceState, err error) {
	err = s.runTransaction(ctx, func(ctx context.Context, transaction kv.Txn) (err error) {
		state, err = readCounter(ctx, transaction, sequence, kv.Shared)
		return err
	})
	return state, err
}

// ReleaseBlock returns this node's unused values to the counter, unless another node has allocated since, and
// then is GetState. If isExact is false, state may be the end of a block whose values were not all handed out.
func (s *Sequences) ReleaseBlock(ctx context.Context, sequence *catalog.Sequence) (state catalog.SequenceState, isExact bool, err error) {
	var last catalog.SequenceState
	var end int64
	if cache, increment := s.findCache(sequence); cache != nil {
		last, end = cache.takeUnusedValues(increment)
	}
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
func (s *Sequences) findCache(sequence *catalog.Sequence) (cache *sequenceCache, increment int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for rules, cache := range s.caches {
		if rules.oid == sequence.OID && rules.counterID == sequence.CounterID {
			return cache, rules.increment
		}
	}
	return nil, 0
}

// takeUnusedValues removes the values that directly follow last from c. end is the final one, or last.Value if
// there is none.
func (c *sequenceCache) takeUnusedValues(increment int64) (last catalog.SequenceState, end int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending := c.pending; pending != nil {
		c.mutex.Unlock()
		<-pending.done // within allocationTimeout
		c.mutex.Lock()
	}
	end = c.last.Value
	for _, unused := range []*block{&c.current, &c.spare} {
		if c.last.IsCalled && unused.count > 0 && unused.next == end+increment {
			end, *unused = end+unused.count*increment, block{}
		}
	}
	return c.last, end
}

// RestartSequence gives sequence, which the caller owns, a new counter with the given state.
func RestartSequence(sequence *catalog.Sequence, state catalog.SequenceState) {
	sequence.CounterID, sequence.Initial = rand.Int64(), state
}

// SetSequenceValue is setval. It is a schema change, because every node must discard its block.
func SetSequenceValue(host Host, oid types.OID, value int64, isCalled bool) error {
	transaction := host.GetTransaction()
	if err := transaction.LockCatalog(host.GetContext()); err != nil {
		return err
	}
	schema, sequence, err := findSequence(host, oid)
	if err != nil {
		return err
	}
	if value < sequence.Minimum || value > sequence.Maximum {
		return sqlerr.New(sqlerr.NumericValueOutOfRange, `setval: value %d is out of bounds for sequence "%s" (%d..%d)`,
			value, sequence.Name, sequence.Minimum, sequence.Maximum)
	}
	if sequence, err = catalog.Clone(schema, sequence); err != nil {
		return err
	}
	RestartSequence(sequence, catalog.SequenceState{Value: value, IsCalled: isCalled})
	data, err := catalog.Encode(sequence)
	if err != nil {
		return err
	}
	return transaction.WriteCatalog(host.GetContext(), sequence.GetObjectID(), data)
}
