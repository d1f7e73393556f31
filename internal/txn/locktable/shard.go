package locktable

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"
	"sync"
	"unsafe"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// ShardCount is the number of shards of a node.
const ShardCount = 32

// ShardSet has bit i set for the shard with index i.
type ShardSet uint32

// AllShards contains every shard.
const AllShards ShardSet = 1<<ShardCount - 1

const (
	minBucketCount = 16
	// A table of up to maxSparseBucketCount buckets does not shrink, so ordinary transactions do not resize it.
	maxSparseBucketCount = 256
)

var hashSeed = maphash.MakeSeed()

// The pools are per processor, so a reused object is usually in the cache of the core that takes it.
var (
	entryPool = sync.Pool{New: func() any { return new(Entry) }}
	lockPool  = sync.Pool{New: func() any { return new(Lock) }}
)

// Shard holds the entries of some keys. The caller decides which.
type Shard struct {
	set        ShardSet
	entryCount int32
	// buckets is a hash table with chaining. Unlike a map it shrinks, so a large transaction does not leave every lookup a cache miss.
	buckets      []*Entry
	preparedKeys preparedKeys
}

// NewShard returns an empty shard. index must be below ShardCount.
func NewShard(index int) Shard {
	return Shard{set: 1 << index, buckets: make([]*Entry, minBucketCount)}
}

func (s *Shard) hasPreparedWrites() bool { return s.preparedKeys.count > 0 }

// GetShardSet returns the set that contains only s.
func (s *Shard) GetShardSet() ShardSet { return s.set }

// Find returns the entry of key, or nil if nobody locks it or waits for it.
func (s *Shard) Find(key []byte) *Entry {
	if s.entryCount == 0 {
		return nil
	}
	hash := maphash.Bytes(hashSeed, key)
	entry := *s.getBucket(hash)
	for entry != nil && (entry.hash != hash || !bytes.Equal(entry.key, key)) {
		entry = entry.next
	}
	return entry
}

func (s *Shard) getBucket(hash uint64) **Entry { return &s.buckets[hash&uint64(len(s.buckets)-1)] }

// listEntries yields the entries of buckets. The caller may unlink the current one.
func listEntries(buckets []*Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, entry := range buckets {
			for entry != nil {
				next := entry.next
				if !yield(entry) {
					return
				}
				entry = next
			}
		}
	}
}

func (s *Shard) linkEntry(entry *Entry) {
	bucket := s.getBucket(entry.hash)
	entry.next = *bucket
	*bucket = entry
}

func (s *Shard) resizeBuckets(bucketCount int) {
	entries := listEntries(s.buckets)
	s.buckets = make([]*Entry, bucketCount)
	for entry := range entries {
		s.linkEntry(entry)
	}
}

// asString returns a string that aliases key, which must never change.
func asString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

func (s *Shard) insertEntry(entry *Entry) {
	entry.shard = s
	entry.shardSet = s.set
	entry.hash = maphash.Bytes(hashSeed, entry.key)
	s.linkEntry(entry)
	s.entryCount++
	if 2*int(s.entryCount) > len(s.buckets) {
		s.resizeBuckets(4 * len(s.buckets))
	}
}

func (s *Shard) deleteEntry(entry *Entry) {
	reference := s.getBucket(entry.hash)
	for *reference != entry {
		reference = &(*reference).next
	}
	*reference = entry.next
	s.entryCount--
	if len(s.buckets) > maxSparseBucketCount && 256*int(s.entryCount) < len(s.buckets) {
		s.resizeBuckets(max(len(s.buckets)/64, maxSparseBucketCount))
	}
}

// MoveEntries moves each entry of s to the shard that findShard returns for its key. It requires the latches of those too.
func (s *Shard) MoveEntries(findShard func(key []byte) *Shard) {
	for _, entry := range slices.Collect(listEntries(s.buckets)) {
		target := findShard(entry.key)
		if target == s {
			continue
		}
		s.deleteEntry(entry)
		target.insertEntry(entry)
		if entry.firstWrite != nil {
			s.preparedKeys.remove(entry)
			target.preparedKeys.add(entry)
		}
	}
}

// FindPreparedWriter returns an owner that changes read and has a proposal in (after, through], and its lock, or nils. Of
// those on one key it is the latest. The earlier ones usually end before it, so the caller waits once.
func (s *Shard) FindPreparedWriter(read *Read, after, through hlc.Timestamp) (*Owner, *Lock) {
	var found *Lock
	switch {
	case !s.hasPreparedWrites():
	case read.Span.End == nil:
		found = s.Find(read.Span.Start).findPreparedWrite(read, after, through)
	default:
		s.VisitPreparedEntries(read.Span, false, func(entry *Entry) bool {
			found = entry.findPreparedWrite(read, after, through)
			return found == nil
		})
	}
	if found == nil {
		return nil, nil
	}
	return found.owner, found
}

// VisitPreparedEntries calls visit for the entries in span that a prepared owner writes, in key order or its reverse,
// until it returns false. span must lie within one index.
func (s *Shard) VisitPreparedEntries(span keys.Span, isReverse bool, visit func(*Entry) bool) {
	if !s.hasPreparedWrites() {
		return
	}
	sorted := s.preparedKeys.sortIndex(span.Start)
	start, end := asString(span.Start), asString(span.End)
	if isReverse {
		sorted.Descend(end, func(key string, entry *Entry) bool { return key == end || key >= start && visit(entry) })
	} else {
		sorted.Ascend(start, func(key string, entry *Entry) bool { return key < end && visit(entry) })
	}
}
