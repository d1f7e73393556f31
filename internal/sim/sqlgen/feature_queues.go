package sqlgen

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const jobColumns = "id, extract(epoch FROM run_at)::int"

// jobsPerQueue consecutive jobs form a queue, whose run_at lies within twice as many seconds.
const jobsPerQueue = 50

// addQueues adds queues that in turn get a claim, which scans an index, and an update that moves an entry to the end meanwhile. The
// claim pauses at the first job and rejects most others, so that it reads several batches at different times.
func addQueues(g *grammar) {
	const queueCount, queueInterval, updateDelay = 20, 700 * time.Millisecond, 50 * time.Millisecond // A client that lags would miss its partner.
	g.addSetup("CREATE TABLE jobs (id int PRIMARY KEY, first_id int, run_at timestamptz, priority int DEFAULT 0)")
	g.addSetup("CREATE INDEX ON jobs %s", g.pickText("(first_id, run_at)", "(run_at)")) // The scan of a sharded index buffers entries.
	g.addSetup("INSERT INTO jobs SELECT n, n - n %% %d, to_timestamp(2 * n - n %% %[1]d) FROM generate_series(0, %d) n", jobsPerQueue, queueCount*jobsPerQueue-1)
	g.addSetup(`CREATE FUNCTION is_accepted(int) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN
  IF $1 %% %d = 0 THEN PERFORM pg_sleep(0.1); END IF; RETURN $1 %% %[1]d IN (0, 25, 40, 45); END $$`, jobsPerQueue)
	g.addTable(tableDescription{name: "jobs", keyColumn: "id", valueColumn: "priority", hasOwnChecks: true})
	g.addQueries(newProduction("SELECT "+jobColumns+" FROM jobs WHERE id = ?", g.drawKey))
	drawCount := 0
	g.transactions = append(g.transactions, func() (transaction Transaction) {
		firstID, startTime := drawCount/2%queueCount*jobsPerQueue, time.Duration(min(drawCount/2, queueCount))*queueInterval
		if drawCount++; drawCount%2 == 1 {
			transaction = g.newTransaction(g.drawJobClaim(firstID))
		} else {
			movedID := firstID + pickRandom(g.values, 0, 25)
			transaction = g.newTransaction(newStatement("UPDATE jobs SET run_at = to_timestamp(?) WHERE id = ?", 2*(firstID+jobsPerQueue)-1, movedID))
			startTime += updateDelay
		}
		transaction.StartTime = startTime
		return transaction
	})
}

func (g *grammar) drawJobClaim(firstID int) Statement {
	clause := pickRandom(g.values, "LIMIT 5", "LIMIT 5", "ORDER BY run_at LIMIT 3", "ORDER BY run_at LIMIT 3", "ORDER BY extract(epoch FROM run_at) LIMIT 3")
	claim := newOrderedQuery("SELECT "+jobColumns+" FROM jobs WHERE first_id = ? AND run_at >= to_timestamp(?) AND run_at < to_timestamp(?) AND is_accepted(id) "+
		clause+" FOR UPDATE SKIP LOCKED", firstID, 2*firstID, 2*(firstID+jobsPerQueue))
	claim.replay = func(r *replayer, e *execution, observed *Result) (Result, *Failure) {
		queue := r.runText("SELECT "+jobColumns+" FROM jobs WHERE id >= ? AND id < ?", firstID, firstID+jobsPerQueue)
		return *observed, checkClaimedJobs(e, observed.Rows, queue.Rows, strings.HasPrefix(clause, "ORDER"))
	}
	return claim
}

// checkClaimedJobs verifies that rows are distinct and part of queue, and with isOrdered that run_at ascends.
func checkClaimedJobs(e *execution, rows, queue []string, isOrdered bool) *Failure {
	getRunAt := func(row string) int {
		runAt, _ := strconv.Atoi(row[strings.Index(row, "|")+1:]) // the row is one of the table
		return runAt
	}
	if surplus := subtractRows(rows, queue); len(surplus) > 0 {
		return newFailure(CheckResults, e, "a claim returned %v, of which %v are repeated or outdated", rows, surplus)
	} else if isOrdered && !slices.IsSortedFunc(rows, func(a, b string) int { return cmp.Compare(getRunAt(a), getRunAt(b)) }) {
		return newFailure(CheckResults, e, "a claim with ORDER BY run_at returned %v", rows)
	}
	return nil
}
