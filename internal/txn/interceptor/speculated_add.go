package interceptor

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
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
func (c *Chain) isAddExpected(key []byte) bool {
	if c.lockedIndexes.Contains(keys.GetIndex(key)) {
		return false
	}
	backoffEnd := c.shared.counters.getEntry(key).Load()
	return backoffEnd == 0 || time.Now().UnixNano() > backoffEnd
}

func (*speculation) recordReply(c *Chain, _ uint64, op *wire.Request, result *wire.Result) {
	if op.Kind == wire.Operation_ADD && result.Status == wire.Result_OK && (kv.AddResult(result.Count) != kv.Applied || result.IsContended) {
		c.shared.counters.getEntry(op.Keys[0]).Store(time.Now().Add(counterBackoff).UnixNano())
	}
}
