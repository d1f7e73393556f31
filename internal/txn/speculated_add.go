package txn

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

const (
	counterTableSize = 4096
	// counterBackoff is how long a coordinator waits for the results of a counter after one that it could not have assumed.
	counterBackoff = 2 * time.Second
)

// counterTable holds, by the hash of a row's key, the Unix time in nanoseconds until which deltas for that row are not buffered.
// Without it, every request for a sold-out counter would cost a prepare and an abort.
type counterTable [counterTableSize]atomic.Int64

func (c *counterTable) getEntry(key []byte) *atomic.Int64 {
	return &c[xxhash.Sum64(key)%counterTableSize]
}

// isAddExpected reports whether an Add at key will probably be applied without a wait.
func (t *Txn) isAddExpected(key []byte) bool {
	if t.lockedRows.lockedIndexes.Contains(keys.GetIndex(key)) {
		return false
	}
	backoffEnd := t.engine.counters.getEntry(key).Load()
	return backoffEnd == 0 || time.Now().UnixNano() > backoffEnd
}

// recordAddResult must follow every Add at another node.
func (t *Txn) recordAddResult(key []byte, result *Result) {
	if kv.AddResult(result.Count) != kv.Applied || result.IsContended {
		t.engine.counters.getEntry(key).Store(time.Now().Add(counterBackoff).UnixNano())
	}
}
