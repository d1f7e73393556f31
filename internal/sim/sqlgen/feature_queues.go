package sqlgen

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const jobColumns = "id, extract(epoch FROM run_at)::int"

// addQueues adds claims that scan an index while other transactions move its entries. Their condition pauses, and rejects most rows, so
// that a claim reads several batches at different times.
func addQueues(g *grammar) {
	const jobCount, acceptedDivisor, transactionInterval = 300, 25, 25 * time.Millisecond
	g.addSetup("CREATE TABLE jobs (id int PRIMARY KEY, state text, run_at timestamptz, priority int DEFAULT 0)")
	g.addSetup("CREATE INDEX ON jobs %s", g.pickText("(state, run_at)", "(run_at)")) // The scan of a sharded index buffers entries.
	g.addSetup("INSERT INTO jobs SELECT n, 'new', to_timestamp(n) FROM generate_series(0, %d) n", jobCount-1)
	g.addSetup(`CREATE FUNCTION is_accepted(int) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN
  IF $1 %% %d <> 0 THEN RETURN false; END IF; PERFORM pg_sleep(0.02); RETURN true; END $$`, acceptedDivisor)
	g.addTable(tableDescription{name: "jobs", keyColumn: "id", valueColumn: "priority", hasOwnChecks: true})
	drawJob := func() int { return acceptedDivisor * g.values.IntN(jobCount/acceptedDivisor) }
	g.addQueries(newProduction("SELECT "+jobColumns+" FROM jobs WHERE id = ?", drawJob))
	reschedule := newProduction("UPDATE jobs SET run_at = to_timestamp(?) WHERE id = ?", func() int { return g.values.IntN(jobCount) }, drawJob)
	drawStatement := func() Statement {
		if g.values.IntN(4) > 0 {
			return reschedule()
		}
		order := pickRandom(g.values, "", "", " ORDER BY run_at", " ORDER BY run_at", " ORDER BY extract(epoch FROM run_at)")
		claim := newOrderedQuery(fmt.Sprintf("SELECT %s FROM jobs WHERE state = 'new' AND is_accepted(id)%s LIMIT %d FOR UPDATE SKIP LOCKED",
			jobColumns, order, pickRandom(g.values, 3, 6)))
		claim.replay = func(r *replayer, e *execution, observed *Result) (Result, *Failure) {
			return *observed, checkClaimedJobs(r, e, observed.Rows, order != "")
		}
		return claim
	}
	drawCount := 0
	g.transactions = append(g.transactions, func() Transaction { // Claims that all ran at once would hide the rows from each other.
		drawCount++
		transaction := g.newTransaction(drawStatement())
		transaction.StartTime = time.Duration(drawCount) * transactionInterval
		return transaction
	})
}

// checkClaimedJobs verifies that rows are current and distinct, and with isOrdered that run_at ascends.
func checkClaimedJobs(r *replayer, e *execution, rows []string, isOrdered bool) *Failure {
	getRunAt := func(row string) int {
		runAt, _ := strconv.Atoi(row[strings.Index(row, "|")+1:]) // the row is one of the table
		return runAt
	}
	if surplus := subtractRows(rows, r.runText("SELECT "+jobColumns+" FROM jobs").Rows); len(surplus) > 0 {
		return newFailure(CheckResults, e, "a claim returned %v, of which %v are repeated or outdated", rows, surplus)
	} else if isOrdered && !slices.IsSortedFunc(rows, func(a, b string) int { return cmp.Compare(getRunAt(a), getRunAt(b)) }) {
		return newFailure(CheckResults, e, "a claim with ORDER BY run_at returned %v", rows)
	}
	return nil
}
