package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/sql/catalog"
)

func (t *interceptedTxn) SetOwnerDeadline(deadline time.Time) { t.options.OwnerDeadline = deadline }

func (t *interceptedTxn) SetLockTimeout(timeout time.Duration) {
	t.Txn.SetLockTimeout(timeout)
	t.fixture.lockTimeout.Store(int64(timeout))
}

func TestOwnerDeadlineEndsWithItsRequest(t *testing.T) {
	const read = "SELECT v FROM t WHERE k = 1"
	runWithServer(t, func(f *fixture) {
		var deadlines []time.Time
		f.setIntercept(func(operation string, options kv.Options) error {
			if operation == "Confirm" || operation == "Commit" {
				deadlines = append(deadlines, options.OwnerDeadline)
			}
			return nil
		})
		first, second := f.newRequest(read), f.newRequest(read)
		first.IsLast, first.WaitedNanos = false, int64(time.Second)
		second.IsFirst, second.Transaction = false, first.Transaction
		require.Equal(f, protocol.Reply_OPEN, f.run(first).State)
		require.WithinRange(f, deadlines[0], time.Now(), time.Now().Add(protocol.MaxPartitionWait-time.Second))
		deadlines = nil
		require.Equal(f, protocol.Reply_COMMITTED, f.run(second).State)
		require.Zero(f, deadlines[0])
	})
}

// A request that only commits has no step that would apply its settings, but can wait in deferred checks.
func TestCommitUsesLockTimeoutOfItsOwnRequest(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		commit := f.open("SELECT v FROM t WHERE k = 1")
		changed, err := settings.New("user", "database").WithLogin(catalog.BootstrapRoleOID, true).With("lock_timeout", "7s")
		require.NoError(f, err)
		commit.Settings = changed.Encoded.Value()
		var timeout time.Duration
		f.setIntercept(func(operation string, _ kv.Options) error {
			if operation == "Commit" {
				timeout = time.Duration(f.lockTimeout.Load())
			}
			return nil
		})
		require.Equal(f, protocol.Reply_COMMITTED, f.run(commit).State)
		require.Equal(f, 7*time.Second, timeout)
	})
}
