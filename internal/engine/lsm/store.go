// Package lsm stores the multi-version rows of route ranges: each partition is a small LSM
// tree of memtables and immutable sorted files in object storage. docs/internals/formats-partition.md
// describes the stored formats.
//
// Methods of Store and Partition may run concurrently unless they say otherwise. Those of Partition never perform I/O: a
// read that lacks a block fails, and succeeds after Store.Fetch.
package lsm

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"spate/internal/kv/tuning"
	"spate/internal/objstore"
)

// ErrCorrupt reports a block, descriptor or remainder that fails its checksum or cannot be decoded.
var ErrCorrupt = errors.New("corrupt partition data")

// FileID identifies a sorted file.
type FileID struct{ Node, Sequence uint64 }

// Counters holds the totals of a Store.
type Counters struct {
	// AppliedBytes counts the keys and values of Apply once they are frozen, and WrittenBytes the sorted files.
	AppliedBytes, WrittenBytes atomic.Int64
	// FlushedHistoryBytes counts the versions that a later one in the same flush has superseded, and that a snapshot needed.
	FlushedHistoryBytes atomic.Int64
	// CapacityMisses counts the GETs of tails, filters and narrow rows that reads have waited for while the cache was full. Long scans do not count.
	CapacityMisses atomic.Int64
	// ScannedVersions counts the versions that scans have visited, tombstones included.
	ScannedVersions StripedCounter
}

// Store holds what the partitions of one node share: the block cache and the file sequence.
type Store struct {
	// IsOverloaded, if set before the first write, slows flushes and compactions while it returns true.
	IsOverloaded func() bool
	Counters     Counters

	objects  objstore.Store
	node     uint64
	limits   limits
	switches tuning.Switches
	cache    *cache
	// These count the bytes of the GETs in flight: for misses, with priority.Background, and for prefetchBlocks.
	fetchWindow, backgroundWindow, prefetchWindow *semaphore.Weighted
	// fetchingBytes counts the blocks that calls of Fetch are waiting for.
	fetchingBytes atomic.Int64

	uploadMutex  sync.Mutex
	lastSequence uint64
	unfinished   map[uint64]struct{}
	// lastReleased is the highest sequence that releaseFiles has got for a stored file, and releaseCount the result of GetReleaseCount.
	lastReleased, releaseCount uint64
	// pending holds the files of Bulk.MarkPending.
	pending map[uint64]struct{}

	// Only PlanCompaction uses reclaimer and plannedMissCount, and only WarmCache warmer.
	reclaimer        reclaimer
	plannedMissCount int64
	warmer           warmer
}

// limits holds the sizes that shape files and reads. Tests shrink them.
type limits struct {
	blockBytes      int // before compression
	minBlockEntries int
	pageBytes       int   // less than 64 KiB: block offsets have 16 bits
	inlineBytes     int   // a table's only page, and its filter, up to this size are stored in its tail
	historyBytes    int   // older versions of a key beyond this size get a block of their own
	summaryBytes    int   // least distance between two summary records
	blobBytes       int   // of the wide fields of a row that is stored as a blob
	blobExtentBytes int64 // a rewrite copies the blobs of smaller extents
	// flushRunBytes bounds the memtables that one run of a flush holds. The versions of a key in a run are one entry, which
	// cannot span files.
	flushRunBytes    int64
	flushFileBytes   int
	fileBytes        int // of compaction and bulk ingest
	tier             tierRule
	mergedEntryBytes int64 // of the versions of one key that a compaction keeps
	oversizedBytes   int   // of an entry; see writer.isOversized
	scanSteps        int
	emptyRangeSteps  int   // least work for which an empty range is remembered
	pinnedBytes      int   // per Read, before blocks that it no longer uses are released
	preloadBytes     int64 // of the small jobs of a compaction whose blocks are read together
	fetchWindowBytes int64 // of the node's GETs in flight for misses
}

var defaultLimits = limits{
	blockBytes:       2 << 10,
	minBlockEntries:  8,
	pageBytes:        16 << 10,
	inlineBytes:      4 << 10,
	historyBytes:     4 << 10,
	summaryBytes:     512,
	blobBytes:        2 << 10,
	blobExtentBytes:  1 << 20,
	flushRunBytes:    64 << 20,
	flushFileBytes:   64 << 20,
	fileBytes:        32 << 20,
	tier:             tierRule{minRunCount: 4, maxPercent: 40},
	mergedEntryBytes: 16 << 20,
	oversizedBytes:   32 << 20,
	scanSteps:        2000,
	emptyRangeSteps:  8,
	pinnedBytes:      4 << 20,
	preloadBytes:     8 << 20,
	fetchWindowBytes: 64 << 20,
}

// fitCache keeps the buffers of files and GETs small compared with the cache, if there is one.
func (l limits) fitCache(cacheBytes int64) limits {
	if cacheBytes > 0 {
		share := max(cacheBytes/16, 2<<20)
		l.fileBytes, l.flushFileBytes = min(l.fileBytes, int(share)), min(l.flushFileBytes, int(2*share))
		l.mergedEntryBytes, l.oversizedBytes = min(l.mergedEntryBytes, share), min(l.oversizedBytes, int(share/2))
		l.preloadBytes, l.fetchWindowBytes = min(l.preloadBytes, share), min(l.fetchWindowBytes, 6*share)
	}
	return l
}

func (l *limits) getBackgroundWindowBytes() int64 {
	return min(l.fetchWindowBytes/2, maxBackgroundWindowBytes)
}

// NewStore returns the Store of node. objects must retry transient failures itself.
func NewStore(objects objstore.Store, node uint64, cacheBytes int64) *Store {
	limits := defaultLimits.fitCache(cacheBytes)
	return &Store{
		objects:          objects,
		node:             node,
		limits:           limits,
		cache:            newCache(cacheBytes),
		fetchWindow:      semaphore.NewWeighted(limits.fetchWindowBytes),
		backgroundWindow: semaphore.NewWeighted(limits.getBackgroundWindowBytes()),
		prefetchWindow:   semaphore.NewWeighted(prefetchWindowBytes),
		warmer:           warmer{descriptors: map[*Descriptor]int{}, tables: map[blockAddress]warmTable{}},
		unfinished:       map[uint64]struct{}{},
		pending:          map[uint64]struct{}{},
	}
}

// SetCacheCapacity changes the memory that cached blocks and tails may occupy, and evicts what exceeds it.
func (s *Store) SetCacheCapacity(byteCount int64) { s.cache.setCapacity(byteCount) }

// GetCacheBytes returns the memory that cached blocks and tails occupy.
func (s *Store) GetCacheBytes() int64 { return s.cache.getUsedBytes() }

// GetUnpackCount returns the number of blocks that reads have unpacked from pages.
func (s *Store) GetUnpackCount() int64 { return s.cache.unpackCount.Load() }

// GetFetchingBytes returns the size of the blocks that calls of Fetch are waiting for.
func (s *Store) GetFetchingBytes() int64 { return s.fetchingBytes.Load() }

// SkipSequences makes the sequences of later files exceed last.
func (s *Store) SkipSequences(last uint64) {
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	s.lastSequence = max(s.lastSequence, last)
}

// GetUploadWatermark returns a sequence such that every file of this node with a lower one belongs
// to a finished Rewrite, a finished or pending Bulk, or to a failed upload. A checkpoint must read it no later than it
// freezes the partitions, or a compaction that finishes in between is in neither.
func (s *Store) GetUploadWatermark() uint64 {
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	watermark := s.lastSequence + 1
	for sequence := range s.unfinished {
		watermark = min(watermark, sequence)
	}
	return watermark
}

// ListPendingFiles returns the files of the bulks between MarkPending and Finish. A checkpoint must refer to them, and read
// them after GetUploadWatermark and no later than it freezes the partitions.
func (s *Store) ListPendingFiles() (files []FileID) {
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	for _, sequence := range slices.Sorted(maps.Keys(s.pending)) {
		files = append(files, FileID{s.node, sequence})
	}
	return files
}

// MarkPending lets the upload watermark pass the files of b, whose ingest may be far off. ListPendingFiles protects them instead.
func (b *Bulk) MarkPending() {
	s := b.store
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	for _, file := range b.files {
		delete(s.unfinished, file.Sequence)
		s.pending[file.Sequence] = struct{}{}
	}
}

func (s *Store) allocateFile() FileID {
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	s.lastSequence++
	s.unfinished[s.lastSequence] = struct{}{}
	return FileID{s.node, s.lastSequence}
}

func (s *Store) finishFiles(files []FileID) {
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	for _, file := range files {
		delete(s.unfinished, file.Sequence)
		delete(s.pending, file.Sequence)
	}
}

// releaseFiles is finishFiles for files that may be garbage. isStored is false if no upload of them has succeeded.
func (s *Store) releaseFiles(files []FileID, isStored bool) {
	s.finishFiles(files)
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	for _, file := range files {
		if isStored {
			s.lastReleased = max(s.lastReleased, file.Sequence)
		}
		if file.Sequence <= s.lastReleased { // An absent file may have held the watermark below a stored one.
			s.releaseCount++
		}
	}
}

// GetReleaseCount returns a number that rises whenever the next checkpoint may turn files of a bulk, or of a failed write, into garbage.
func (s *Store) GetReleaseCount() uint64 {
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	return s.releaseCount
}
