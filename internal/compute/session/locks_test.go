package session

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/protocol"
)

func TestFailedLockVerificationNeverCommitsPartOfTransaction(t *testing.T) {
	for _, failure := range []*kv.RetryError{{Cause: kv.Deadlock}, {Cause: kv.Move, Reason: kv.OwnerTimeout}} {
		for _, statements := range [][]string{{"INSERT INTO t VALUES (3)"}, {"SELECT 1"}} {
			runWithServer(t, func(f *fixture) {
				locks := f.run(f.newRequest("SELECT pg_advisory_lock(7)")).Locks.GetLocks()
				require.Len(f, locks, 1)
				keyCount := f.CountKeys()
				next := f.open("INSERT INTO t VALUES (2)", statements...)
				next.Locks = locks
				synctest.Wait() // the holder of the lock has begun its transactions
				f.failOnce("Begin", failure)
				reply := f.run(next)
				assert.Equal(f, protocol.Reply_ABORTED, reply.State)
				assert.Equal(f, "40001", reply.ErrorCode)
				assert.Equal(f, keyCount, f.CountKeys())
			})
		}
	}
}
