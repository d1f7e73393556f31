package clients

import (
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

var (
	// concurrencyError matches the results that no serial run gives: serialization failures, deadlocks and timeouts.
	concurrencyError = regexp.MustCompile(`^ERROR (40001|40P01|55P03|57014)`)
	sessionCommand   = regexp.MustCompile(`^(SET|RESET|PREPARE)$`)
)

// listEffectiveTransactions returns the transactions whose results a serial order must explain: those that
// committed, and those that failed with an error other than a concurrencyError.
func (h history) listEffectiveTransactions() (effective [][]step) {
	for _, transaction := range h.transactions {
		last := transaction[len(transaction)-1].result
		isConcurrencyError := func(s step) bool { return concurrencyError.MatchString(s.result) }
		hasError := slices.ContainsFunc(transaction, func(s step) bool { return strings.HasPrefix(s.result, "ERROR") })
		if concurrencyError.MatchString(last) || last == "ROLLBACK" && (!hasError || slices.ContainsFunc(transaction, isConcurrencyError)) {
			continue
		}
		// A committed transaction has undone its concurrency errors with savepoints.
		effective = append(effective, slices.DeleteFunc(slices.Clone(transaction), func(s step) bool {
			return isConcurrencyError(s) || s.result == "ERROR 25P02"
		}))
	}
	return effective
}

// isSerializable reports whether running the effective transactions of h one at a time, in some order that keeps
// the order of each session, gives the same results and the same final rows.
func (r *scheduleRunner) isSerializable(s schedule, h history) bool {
	transactions := h.listEffectiveTransactions()
	// mismatchIndex is the index of the first transaction with another result in the last replayed order.
	var mismatchIndex int
	var search func(order, remaining [][]step) bool
	search = func(order, remaining [][]step) bool {
		if len(remaining) == 0 {
			mismatchIndex = r.replay(s, order)
			return mismatchIndex == len(order) && slices.Equal(r.readTables(), h.finalReads)
		}
		triedSessions := map[int]bool{}
		for index, next := range remaining {
			if triedSessions[next[0].session] {
				continue
			}
			triedSessions[next[0].session] = true
			if search(append(slices.Clone(order), next), slices.Delete(slices.Clone(remaining), index, index+1)) {
				return true
			}
			// No other order with this prefix can match. A session command commutes with the other sessions.
			if mismatchIndex < len(order) || sessionCommand.MatchString(next[0].result) {
				break
			}
		}
		return false
	}
	return search(nil, transactions)
}

// replay runs the transactions in order, and returns how many of them gave their recorded results before one did not.
func (r *scheduleRunner) replay(s schedule, order [][]step) int {
	require.NoError(r.t, r.reset(s))
	for _, conn := range r.sessions {
		// In some orders a session waits for a session-level lock of another.
		require.Equal(r.t, "SET", runStatement(r.t.Context(), conn, "SET lock_timeout = '1s'"))
	}
	for index, transaction := range order {
		for _, step := range transaction {
			if runStatement(r.t.Context(), r.sessions[step.session], step.sql) != step.result {
				return index
			}
		}
	}
	return len(order)
}
