package txn

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
)

// Transactions that read a row without a lock and then change it abort each other. A coordinator counts these conflicts
// by kv.ReadSite, and lets a site with many take update locks, so that its transactions queue. See journal/implicit-locks.md.

const (
	siteTableSize = 1024
	// A site locks from a score of lockingScore. A conflict adds 1, and so does a lock that was contended and then used for
	// a write. A lock that was not used subtracts unusedLockPenalty, so a site locks only if most of its transactions write.
	lockingScore      = 8
	unusedLockPenalty = 2
	// scoreLifetime is how long a score lasts after its last rise.
	scoreLifetime = time.Second
	// maxSiteLocks bounds the implicit locks of one transaction that count towards scores.
	maxSiteLocks = 64
)

// siteTable holds the scores of the sites that had conflicts recently.
type siteTable struct {
	// lockingSites has the site of each element of scores that has reached lockingScore, and otherwise 0.
	lockingSites [siteTableSize]atomic.Uint32

	mu     sync.Mutex
	scores [siteTableSize]siteScore
}

type siteScore struct {
	site      kv.ReadSite
	value     int
	expiresAt time.Time
}

func (s *siteTable) isLocking(site kv.ReadSite) bool {
	return site != 0 && s.lockingSites[site%siteTableSize].Load() == uint32(site) && s.addScore(site, 0)
}

// addScore reports whether site locks after the change.
func (s *siteTable) addScore(site kv.ReadSite, change int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	score, now := &s.scores[site%siteTableSize], time.Now()
	if score.site != site || now.After(score.expiresAt) {
		*score = siteScore{site: site}
	}
	if change > 0 {
		score.expiresAt = now.Add(scoreLifetime)
	}
	score.value = min(max(score.value+change, 0), 2*lockingScore)
	var lockingSite kv.ReadSite
	if score.value >= lockingScore {
		lockingSite = site
	}
	s.lockingSites[site%siteTableSize].Store(uint32(lockingSite))
	return lockingSite != 0
}

func (e *Engine) scoreConflict(result *Result) {
	if site := result.GetUpgradedSite(); site != 0 {
		e.sites.addScore(kv.ReadSite(site), 1)
	}
}

// siteLock is an implicit lock that a transaction has asked for.
type siteLock struct {
	site      kv.ReadSite
	read      locktable.Read
	isWritten bool
}

// AllowLearnedLocks implements kv.Txn.
func (t *Txn) AllowLearnedLocks(isAllowed bool) {
	t.allowsLearnedLocks = isAllowed
	t.options.LockReads = t.options.LockReads && isAllowed
}

// chooseImplicitLock returns the lock that a read of span takes although it asks for none. span.End is nil for one key.
func (t *Txn) chooseImplicitLock(options *kv.ReadOptions, span keys.Span) Operation_ImplicitLock {
	isExistenceCheck := span.End == nil && options.Columns == row.Existence
	switch {
	case options.UnlockedColumns != 0 && options.Wait == kv.Block && t.options.LockReads:
		return Operation_SHARED_LOCK
	case options.Mode != kv.Snapshot:
		return Operation_NO_LOCK
	case t.allowsLearnedLocks && t.engine.sites.isLocking(options.Site) && t.engine.Switches.IsEnabled(tuning.LearnedLocks):
		return Operation_UPDATE_LOCK
	case !t.options.LockReads:
		return Operation_NO_LOCK
	case options.IsForUpdate, !isExistenceCheck && t.options.UpdateIndexes.Contains(keys.GetIndex(span.Start)):
		return Operation_UPDATE_LOCK
	}
	return Operation_SHARED_LOCK
}

func (t *Txn) recordSiteLock(site kv.ReadSite, span keys.Span, columns row.Mask) {
	if site != 0 && len(t.siteLocks) < maxSiteLocks {
		span = keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
		t.siteLocks = append(t.siteLocks, siteLock{site: site, read: locktable.Read{Span: span, Columns: columns}})
	}
}

// recordWrite must precede every attempt to change columns of key.
func (t *Txn) recordWrite(key []byte, columns row.Mask) {
	t.hasRequestedRowLock = true
	t.lockEpoch.hasNewLock = true
	t.statistics.UpdatedIndexes.Add(keys.GetIndex(key))
	t.lockedRows.writtenIndexes.Add(keys.GetIndex(key))
	for index := range t.siteLocks {
		if lock := &t.siteLocks[index]; lock.read.Columns&columns != 0 && lock.read.Contains(key) {
			lock.isWritten = true
		}
	}
}

// scoreSiteLocks must follow the last operation of a transaction. It scores each site once, as used if one of its locks was.
func (t *Txn) scoreSiteLocks() {
	for len(t.siteLocks) > 0 {
		site, isWritten := t.siteLocks[0].site, false
		t.siteLocks = slices.DeleteFunc(t.siteLocks, func(lock siteLock) bool {
			isWritten = isWritten || lock.site == site && lock.isWritten
			return lock.site == site
		})
		if !isWritten {
			t.engine.sites.addScore(site, -unusedLockPenalty)
		} else if t.isContended {
			t.engine.sites.addScore(site, 1)
		}
	}
}
