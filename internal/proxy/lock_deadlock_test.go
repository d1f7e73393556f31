package proxy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeadlockOfOthersSparesWaiterForTransactionLock(t *testing.T) {
	const lock, update = "SELECT pg_advisory_lock(1)", "UPDATE counters SET total = 1 WHERE id = 1"
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		holder, writer, bystander := p.connect(t), p.connect(t), p.connect(t)
		createSpreadTable(t, p, holder)
		execute(t, holder, "BEGIN; "+lock)
		execute(t, writer, "BEGIN; "+update)
		execute(t, bystander, "BEGIN; SELECT 1")
		waited := startStatement(t, bystander, "SELECT pg_advisory_xact_lock(1)")
		locked, updated := startStatement(t, writer, lock), startStatement(t, holder, update)
		requireCode(t, "40001", <-locked)
		require.NoError(t, <-updated)
		require.NoError(t, holder.Close(t.Context()))
		require.NoError(t, <-waited)
		var isLocked bool
		require.NoError(t, p.connect(t).QueryRow(t.Context(), "SELECT pg_try_advisory_xact_lock(1)").Scan(&isLocked))
		require.False(t, isLocked)
	})
}

func TestIdleSharedSessionLockHidesNoDeadlock(t *testing.T) {
	const share, update = "SELECT pg_advisory_lock_shared(1)", "UPDATE counters SET total = 1 WHERE id = 1"
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		idleHolder, waitingHolder, writer := p.connect(t), p.connect(t), p.connect(t)
		createSpreadTable(t, p, writer)
		execute(t, idleHolder, share)
		execute(t, waitingHolder, share)
		execute(t, writer, "BEGIN; "+update)
		execute(t, waitingHolder, "BEGIN; SELECT 1")
		locked, updated := startStatement(t, writer, "SELECT pg_advisory_xact_lock(1)"), startStatement(t, waitingHolder, update)
		time.Sleep(10 * time.Second)
		require.Len(t, updated, 1, "the deadlock must have been detected")
		requireCode(t, "40001", <-updated)
		require.NoError(t, waitingHolder.Close(t.Context()))
		time.Sleep(10 * time.Second)
		require.Empty(t, locked)
		require.NoError(t, idleHolder.Close(t.Context()))
		require.NoError(t, <-locked)
	})
}
