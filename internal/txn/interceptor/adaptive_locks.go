package interceptor

import (
	"bytes"
	"slices"
	sync "sync"
	"sync/atomic"
	"time"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// Transactions that read a row without a lock and then change it abort each other. A coordinator counts these conflicts
// by kv.ReadSite, and lets a site with many take update locks, so that its transactions queue. See journal/decisions/implicit-locks.md.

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

// ScoreConflict must follow every result.
func (s *Shared) ScoreConflict(result *wire.Result) {
	if site := result.GetUpgradedSite(); site != 0 {
		s.sites.addScore(kv.ReadSite(site), 1)
	}
}

// IsLockingSite reports whether the reads of site should take update locks.
func (c *Chain) IsLockingSite(site kv.ReadSite) bool {
	return c.shared.sites.isLocking(site) && c.shared.Switches.IsEnabled(tuning.AdaptiveLocks)
}

// adaptiveLocks scores the sites at which one transaction has taken implicit locks.
type adaptiveLocks struct{ siteLocks []siteLock }

// siteLock is an implicit lock that a transaction has asked for.
type siteLock struct {
	site      kv.ReadSite
	read      locktable.Read
	isWritten bool
}

// RecordSiteLock must precede an implicit lock on columns of span.
func (c *Chain) RecordSiteLock(site kv.ReadSite, span keys.Span, columns row.Mask) {
	l := &c.adaptiveLocks
	if site != 0 && len(l.siteLocks) < maxSiteLocks {
		span = keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
		l.siteLocks = append(l.siteLocks, siteLock{site: site, read: locktable.Read{Span: span, Columns: columns}})
	}
}

func (l *adaptiveLocks) recordWrite(write *nodestate.Write) {
	for index := range l.siteLocks {
		if lock := &l.siteLocks[index]; lock.read.Columns&write.Columns != 0 && lock.read.Contains(write.Key) {
			lock.isWritten = true
		}
	}
}

// TransactionEnd describes a transaction at its commit.
type TransactionEnd struct{ IsContended, HasWrites, LocksAllSites bool }

// ScoreSiteLocks must follow the last operation of a transaction. It scores each site once, as used if one of its locks was.
func (c *Chain) ScoreSiteLocks(end TransactionEnd) {
	c.counterUses.scoreUnusedUpdates()
	l := &c.adaptiveLocks
	for len(l.siteLocks) > 0 {
		site, isWritten := l.siteLocks[0].site, false
		l.siteLocks = slices.DeleteFunc(l.siteLocks, func(lock siteLock) bool {
			isWritten = isWritten || lock.site == site && lock.isWritten
			return lock.site == site
		})
		c.shared.failedSites.scoreUse(site, isWritten, end)
		if !isWritten {
			c.shared.sites.addScore(site, -unusedLockPenalty)
		} else if end.IsContended {
			c.shared.sites.addScore(site, 1)
		}
	}
}
