package kv

import (
	"sync/atomic"

	"spate/internal/kv/keys"
)

// IndexSet is a set of indexes that may also contain others than those added.
type IndexSet uint64

// Add adds index to s.
func (s *IndexSet) Add(index keys.IndexID) { *s |= 1 << (index % 64) }

// Contains reports whether index may have been added to s.
func (s *IndexSet) Contains(index keys.IndexID) bool { return *s&(1<<(index%64)) != 0 }

// ReadSite identifies one read of a cached plan. While the transactions that run it keep conflicting on rows that they
// go on to change, the read takes an update lock, so that they queue.
type ReadSite uint32

var lastReadSite atomic.Uint32

// NewReadSite returns an unused ReadSite.
func NewReadSite() ReadSite { return ReadSite(lastReadSite.Add(1)) }
