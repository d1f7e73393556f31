package proxy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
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

// The idle holder, the deadlocked holder and the waiter each use a session-level or a transaction-level function.
func TestIdleSharedLockHoldersHideNoDeadlock(t *testing.T) {
	const update = "UPDATE counters SET total = 1 WHERE id = %d"
	levels := [2]string{"pg_advisory_lock", "pg_advisory_xact_lock"}
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		createSpreadTable(t, p, p.connect(t))
		for key := range 32 {
			idleFunction, holderFunction, waiterFunction := levels[key&1], levels[key>>1&1], levels[key>>2&1]
			lockTimeout, isWaiterOlder := []string{"0", "10min"}[key>>3&1], key>>4 == 1
			description := fmt.Sprint("idle holder, holder, waiter, lock_timeout, isWaiterOlder: ", []any{idleFunction, holderFunction, waiterFunction, lockTimeout, isWaiterOlder})
			conns := []*pgx.Conn{p.connect(t), p.connect(t), p.connect(t), p.connect(t), p.connect(t)}
			idleHolders, holder, waiter := conns[:3], conns[3], conns[4]
			for _, idleHolder := range idleHolders {
				execute(t, idleHolder, fmt.Sprintf("BEGIN; SELECT %s_shared(%d)", idleFunction, key))
			}
			execute(t, waiter, fmt.Sprintf("SET lock_timeout = '%s'", lockTimeout))
			lockRow := fmt.Sprintf(update, 1+3*key)
			if isWaiterOlder {
				execute(t, waiter, "BEGIN; "+lockRow)
			}
			execute(t, holder, fmt.Sprintf("BEGIN; SELECT %s_shared(%d)", holderFunction, key))
			if !isWaiterOlder {
				execute(t, waiter, "BEGIN; "+lockRow)
			}
			locked := startStatement(t, waiter, fmt.Sprintf("SELECT %s(%d)", waiterFunction, key))
			require.Empty(t, locked, description)
			updated := startStatement(t, holder, lockRow)
			time.Sleep(time.Second)
			victim, survivor, victimResult, survivorResult := waiter, holder, locked, updated
			if isWaiterOlder {
				victim, survivor, victimResult, survivorResult = holder, waiter, updated, locked
			}
			require.Len(t, victimResult, 1, description)
			requireCode(t, "40001", <-victimResult)
			require.NoError(t, victim.Close(t.Context()))
			if isWaiterOlder {
				time.Sleep(2 * time.Second)
				require.Empty(t, locked, description)
			}
			for _, idleHolder := range idleHolders {
				require.NoError(t, idleHolder.Close(t.Context()))
			}
			require.NoError(t, <-survivorResult, description)
			require.NoError(t, survivor.Close(t.Context()))
		}
	})
}

func TestWaitersForSharedLocksOfBothLevelsReportNoFalseDeadlock(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		sessionHolder, upgrader := p.connect(t), p.connect(t)
		execute(t, sessionHolder, "BEGIN; SELECT pg_advisory_lock_shared(1)")
		execute(t, upgrader, "BEGIN; SELECT pg_advisory_xact_lock_shared(1)")
		upgraded := startStatement(t, upgrader, "SELECT pg_advisory_xact_lock(1)")
		results := []chan error{upgraded}
		for _, function := range []string{"xact_lock", "xact_lock_shared", "xact_lock_shared", "lock_shared"} {
			results = append(results, startStatement(t, p.connect(t), "SELECT pg_advisory_"+function+"(1)"))
		}
		execute(t, sessionHolder, "SELECT pg_sleep(3)")
		for _, result := range results {
			require.Empty(t, result)
		}
		require.NoError(t, sessionHolder.Close(t.Context()))
		require.NoError(t, <-upgraded)
		execute(t, upgrader, "COMMIT")
		for _, result := range results[1:] {
			require.NoError(t, <-result)
		}
	})
}
