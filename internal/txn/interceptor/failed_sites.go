package interceptor

import (
	"sync/atomic"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/wire"
)

// Many applications never retry a transaction. So one conflict that a client sees makes the site of the read lock in later interactive
// transactions, while those locks are contended. Other sites follow once the row's owner has locked it for them.
// See journal/decisions/locking-reads.md.

const (
	// A conflict or a contended transaction gives a site maxSiteBudget. Any other takes 1, or readerCost if it writes nothing.
	// A site for which an owner has locked starts with readerCost.
	maxSiteBudget = 256
	readerCost    = 16
	// A site takes update locks while its write score is positive. It is scored like siteScore, within ±maxWriteScore.
	maxWriteScore = 8
)

// failedSiteTable may lose one of two concurrent updates. Its elements are immutable.
type failedSiteTable [siteTableSize]atomic.Pointer[failedSite]

// failedSite locks while its budget is positive.
type failedSite struct {
	site               kv.ReadSite
	budget, writeScore int
}

func (s *failedSiteTable) findSite(site kv.ReadSite) (_ failedSite, isPresent bool) {
	if entry := s[site%siteTableSize].Load(); entry != nil && entry.site == site {
		return *entry, true
	}
	return failedSite{site: site}, false
}

func (s *failedSiteTable) storeSite(entry failedSite) {
	entry.writeScore = min(max(entry.writeScore, -maxWriteScore), maxWriteScore)
	s[entry.site%siteTableSize].Store(&entry)
}

// ScoreVisibleConflict must follow every result of a transaction whose client has seen its reads.
func (s *Shared) ScoreVisibleConflict(result *wire.Result) {
	if result.ConflictSite == 0 || !s.Switches.IsEnabled(tuning.AdaptiveReadLocks) {
		return
	}
	table := &s.failedSites
	entry, _ := table.findSite(kv.ReadSite(result.ConflictSite))
	entry.budget = maxSiteBudget
	if result.UpgradedSite != 0 {
		entry.writeScore = max(entry.writeScore, 0) + 1
	}
	table.storeSite(entry)
}

// ChooseInteractiveLock returns the lock for a read of site in an interactive transaction. locksAllSites is kv.Options.LocksAllSites.
func (c *Chain) ChooseInteractiveLock(site kv.ReadSite, locksAllSites bool) wire.Operation_ImplicitLock {
	switch entry, _ := c.shared.failedSites.findSite(site); {
	case site == 0 || entry.budget <= 0 && !locksAllSites:
		return wire.Operation_NO_LOCK
	case entry.writeScore > 0:
		return wire.Operation_UPDATE_LOCK
	}
	return wire.Operation_SHARED_LOCK
}

// IsUnscoredSite reports whether the reads of site may leave their lock to the owner.
func (c *Chain) IsUnscoredSite(site kv.ReadSite) bool {
	_, isPresent := c.shared.failedSites.findSite(site)
	return site != 0 && !isPresent && c.shared.Switches.IsEnabled(tuning.AdaptiveReadLocks)
}

// RecordOwnerLock must follow a result with wire.Result.LockedSite.
func (c *Chain) RecordOwnerLock(site kv.ReadSite) {
	if _, isPresent := c.shared.failedSites.findSite(site); !isPresent {
		c.shared.failedSites.storeSite(failedSite{site: site, budget: readerCost})
	}
	c.RecordSiteLock(site, keys.Span{}, 0)
}

// scoreUse follows a transaction that has locked at site. isWritten says that it has changed what it read there.
func (s *failedSiteTable) scoreUse(site kv.ReadSite, isWritten bool, end TransactionEnd) {
	entry, isPresent := s.findSite(site)
	if !isPresent && (!isWritten || !end.LocksAllSites) {
		return
	}
	if isWritten {
		entry.writeScore++
	} else {
		entry.writeScore -= unusedLockPenalty
	}
	switch {
	case entry.budget <= 0:
	case !end.HasWrites:
		entry.budget -= readerCost
	case end.IsContended:
		entry.budget = maxSiteBudget
	default:
		entry.budget--
	}
	s.storeSite(entry)
}
