package kv

import "sync/atomic"

// ReadSite identifies one read of a cached plan. While the transactions that run it keep conflicting on rows that they
// go on to change, the read takes an update lock, so that they queue.
type ReadSite uint32

var lastReadSite atomic.Uint32

// NewReadSite returns an unused ReadSite.
func NewReadSite() ReadSite { return ReadSite(lastReadSite.Add(1)) }
