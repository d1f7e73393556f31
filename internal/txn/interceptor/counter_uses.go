package interceptor

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
)

// Transactions that add to a counter and then read or lock its row abort each other. A coordinator scores each form of update, which
// is an index and the changed columns. A form that is mostly followed by such a use locks the row, so that its transactions
// queue. See journal/decisions/counter-algebra.md.

const (
	// A use adds 1, a commit without one subtracts 1, and a form locks above 0. minUseScore keeps rare uses from locking a busy counter.
	minUseScore, maxUseScore = -16, 4
	// maxTrackedUpdates bounds the counter updates of one transaction that count towards scores.
	maxTrackedUpdates = 4
)

// useScoreTable holds the scores by the hash of their form.
type useScoreTable [counterTableSize]atomic.Int32

func (t *useScoreTable) getScore(index keys.IndexID, columns row.Mask) *atomic.Int32 {
	const multiplier = 0x9e3779b97f4a7c15
	return &t[(columns*multiplier+uint64(index))*multiplier>>48%counterTableSize]
}

// counterUses holds the first counter updates of one transaction.
type counterUses struct {
	updates [maxTrackedUpdates]counterUpdate
	count   int
}

type counterUpdate struct {
	score   *atomic.Int32
	keyHash uint64
	columns row.Mask
	index   keys.IndexID
	// isWritten is false while the update itself may lock the row.
	isWritten, isScored bool
}

func (u *counterUpdate) hasKey(key []byte) bool {
	return u.index == keys.GetIndex(key) && u.keyHash == xxhash.Sum64(key)
}

// addScore may lose a concurrent change. At a bound it writes nothing, so the cores share the cache line of a busy counter.
func (u *counterUpdate) addScore(change int32) {
	if !u.isWritten || u.isScored {
		return
	}
	u.isScored = true
	if score := u.score.Load() + change; score >= minUseScore && score <= maxUseScore {
		u.score.Store(score)
	}
}

// PrepareAdd must precede an Add that changes columns at key. It reports whether the caller should lock the row instead.
func (c *Chain) PrepareAdd(key []byte, columns row.Mask) (needsLock bool) {
	u, index := &c.counterUses, keys.GetIndex(key)
	score := c.shared.useScores.getScore(index, columns)
	u.setWritten(key, false)
	if u.count < maxTrackedUpdates {
		u.updates[u.count] = counterUpdate{score: score, keyHash: xxhash.Sum64(key), columns: columns, index: index}
		u.count++
	}
	return score.Load() > 0 && c.shared.Switches.IsEnabled(tuning.AdaptiveCounterLocks)
}

// RecordAppliedAdd must follow an Add with the result kv.Applied.
func (c *Chain) RecordAppliedAdd(key []byte) { c.counterUses.setWritten(key, true) }

func (u *counterUses) setWritten(key []byte, isWritten bool) {
	for position := range u.count {
		if update := &u.updates[position]; update.hasKey(key) {
			update.isWritten = isWritten
		}
	}
}

// recordRead ignores scans, whose conditions may exclude the row.
func (u *counterUses) recordRead(span keys.Span, columns row.Mask) {
	for position := range u.count {
		update := &u.updates[position]
		if update.columns&columns != 0 && span.End == nil && update.hasKey(span.Start) {
			update.addScore(1)
		}
	}
}

func (u *counterUses) scoreUnusedUpdates() {
	for position := range u.count {
		u.updates[position].addScore(-1)
	}
}
