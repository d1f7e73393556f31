package interceptor

import (
	"bytes"
	"slices"
	sync "sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

const (
	maxCachedIndexes    = 8
	maxCachedIndexBytes = 2 << 20
	cachedRowOverhead   = 64
	// The rows of an index are dropped once no prediction has used them for cachedIndexLifetime.
	cachedIndexLifetime = 2 * time.Second
	// An index whose rows were wrong before minCommitCount transactions had committed with them gets no predictions for predictionBackoff.
	minCommitCount    = 4
	predictionBackoff = 250 * time.Millisecond
)

// predictionCache holds rows of other nodes as the transactions that this node has prepared will leave them. Nothing depends on
// its being right.
type predictionCache struct {
	// activeIndexes is a kv.IndexSet of the keys of byIndex.
	activeIndexes atomic.Uint64
	// mu guards byIndex and its values. No other lock is taken under it.
	mu      sync.Mutex
	byIndex map[keys.IndexID]*cachedIndex
}

// cachedIndex holds the known rows of one index.
type cachedIndex struct {
	// rows has nil for an absent row.
	rows btree.Map[string, []byte]
	// completeSpans, in which rows lacks no row, ascend and do not touch.
	completeSpans          []keys.Span
	sizeBytes, commitCount int
	// isInvalid keeps the index from being used or loaded until expiresAt.
	isInvalid bool
	expiresAt time.Time
}

func (c *predictionCache) isActive(key []byte) bool {
	active := kv.IndexSet(c.activeIndexes.Load())
	return active.Contains(keys.GetIndex(key))
}

// findIndex returns nil unless the index of key is cached. It requires c.mu.
func (c *predictionCache) findIndex(key []byte) *cachedIndex {
	var active kv.IndexSet
	now := time.Now()
	for index, cached := range c.byIndex {
		if !now.Before(cached.expiresAt) || cached.sizeBytes > maxCachedIndexBytes {
			delete(c.byIndex, index)
		} else {
			active.Add(index)
		}
	}
	c.activeIndexes.Store(uint64(active))
	return c.byIndex[keys.GetIndex(key)]
}

// ensureIndex returns nil if the index of key is invalid, or too many others are cached. It takes c.mu.
func (c *predictionCache) ensureIndex(key []byte) *cachedIndex {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.findIndex(key) == nil && len(c.byIndex) < maxCachedIndexes {
		if c.byIndex == nil {
			c.byIndex = map[keys.IndexID]*cachedIndex{}
		}
		c.byIndex[keys.GetIndex(key)] = &cachedIndex{expiresAt: time.Now().Add(cachedIndexLifetime)}
	}
	if cached := c.findIndex(key); cached != nil && !cached.isInvalid {
		return cached
	}
	return nil
}

// applyWrites appends the indexes that it changes to used. It takes c.mu.
func (c *predictionCache) applyWrites(writes []nodestate.Write, used []*cachedIndex) []*cachedIndex {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, write := range writes {
		cached := c.findIndex(write.Key)
		if cached == nil || cached.isInvalid {
			continue
		}
		if write.Kind == lsm.Delete {
			write.Value = nil
		}
		cached.setRow(write.Key, write.Value)
		used = addUsedIndex(used, cached)
	}
	return used
}

func addUsedIndex(used []*cachedIndex, cached *cachedIndex) []*cachedIndex {
	if slices.Contains(used, cached) {
		return used
	}
	return append(used, cached)
}

// recordOutcome follows the end of a transaction that has read or changed used. It takes c.mu.
func (c *predictionCache) recordOutcome(used []*cachedIndex, hasCommitted bool) {
	if len(used) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cached := range used {
		if hasCommitted {
			cached.commitCount++
		} else if !cached.isInvalid {
			cached.invalidate(cached.commitCount < minCommitCount)
		}
	}
}

func (c *cachedIndex) invalidate(backsOff bool) {
	*c = cachedIndex{isInvalid: true, expiresAt: time.Now()}
	if backsOff {
		c.expiresAt = c.expiresAt.Add(predictionBackoff)
	}
}

func (c *cachedIndex) setRow(key, value []byte) {
	previous, exists := c.rows.Set(string(key), bytes.Clone(value))
	c.sizeBytes += len(value) - len(previous)
	if !exists {
		c.sizeBytes += len(key) + cachedRowOverhead
	}
}

// addLoadedRows keeps the rows that are cached already, because writes may have changed them during the load. complete may be empty.
func (c *cachedIndex) addLoadedRows(entries []kv.Entry, complete keys.Span) {
	for _, entry := range entries {
		if _, exists := c.rows.Get(string(entry.Key)); !exists {
			c.setRow(entry.Key, entry.Value)
		}
	}
	if complete.IsEmpty() {
		return
	}
	complete = keys.Span{Start: bytes.Clone(complete.Start), End: bytes.Clone(complete.End)}
	first := c.searchSpans(complete.Start)
	end := first
	for ; end < len(c.completeSpans) && bytes.Compare(c.completeSpans[end].Start, complete.End) <= 0; end++ {
		other := c.completeSpans[end]
		complete.Start = slices.MinFunc([][]byte{complete.Start, other.Start}, bytes.Compare)
		complete.End = slices.MaxFunc([][]byte{complete.End, other.End}, bytes.Compare)
	}
	c.completeSpans = slices.Replace(c.completeSpans, first, end, complete)
	c.sizeBytes += len(complete.Start) + len(complete.End) + cachedRowOverhead
}

// searchSpans returns the index of the first complete span that ends at or after key.
func (c *cachedIndex) searchSpans(key []byte) int {
	index, _ := slices.BinarySearchFunc(c.completeSpans, key, func(span keys.Span, key []byte) int { return bytes.Compare(span.End, key) })
	return index
}

// findCompleteSpan returns the complete span that contains key, or an empty one.
func (c *cachedIndex) findCompleteSpan(key []byte) keys.Span {
	if index := c.searchSpans(key); index < len(c.completeSpans) && c.completeSpans[index].Contains(key) {
		return c.completeSpans[index]
	}
	return keys.Span{}
}

// predictGet fills in result, and returns false if a row is unknown.
func (c *cachedIndex) predictGet(op *wire.Request, result *wire.Result) bool {
	for _, key := range op.Keys {
		value, isKnown := c.rows.Get(string(key))
		if !isKnown && c.findCompleteSpan(key).IsEmpty() {
			return false
		}
		result.Values = append(result.Values, value)
		result.DoneCount++
	}
	return true
}

// predictScan is predictGet for a forward scan, of whose span the owner reads owned.
func (c *cachedIndex) predictScan(op *wire.Request, owned keys.Span, result *wire.Result) bool {
	known := owned.Intersect(c.findCompleteSpan(owned.Start))
	reducer := kv.Reducer{Reduction: kv.DecodeReduction(op.Reduction)}
	isComplete := bytes.Equal(known.End, owned.End)
	result.Resume = owned.End
	c.rows.Ascend(string(known.Start), func(text string, value []byte) bool {
		key := []byte(text)
		if !known.Contains(key) {
			return false
		} else if !op.MatchesRow(key, value) {
			return true
		}
		result.Count++
		entryCount := 0
		if !op.IsCountOnly && reducer.Reduction != nil {
			reducer.Add(key, value)
			entryCount, _ = reducer.GetSize()
		} else if !op.IsCountOnly {
			result.AddEntry(key, value)
			entryCount = len(result.Keys)
		}
		if op.Limit > 0 && entryCount >= int(op.Limit) {
			result.Resume = keys.Next(key)
			isComplete = true
			return false
		}
		return result.Count <= maxPredictedRows
	})
	reducer.ListGroups(result.AddEntry)
	return isComplete && result.Count <= maxPredictedRows
}
