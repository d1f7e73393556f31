package sqlgen

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/tuning"
	"spate/internal/objstore/memstore"
	"spate/internal/sim"
)

// ConnectFunc returns a connection to an empty database.
type ConnectFunc func(*testing.T) *pgconn.PgConn

// replayer runs the transactions of a history one at a time. Those that committed writes run in the order of their timestamps. Any
// other must have its results at some position in that order which real time allows.
type replayer struct {
	*Runner
	*history
	*connection
	// assumedCommits has an element for each writer with an unknown outcome, in their order. replayAll appends true for a further one.
	assumedCommits []bool
}

// maxAssumedOutcomes bounds the unknown outcomes that a replay passes, because each can double the number of replays.
const maxAssumedOutcomes = 6

// replayHistory tries both outcomes of each writer whose client has learned none. If all replays fail, it returns the first failure.
func (r *Runner) replayHistory(t *testing.T, h *history) (firstFailure *Failure) {
	var assumedCommits []bool
	for {
		current := &replayer{Runner: r, history: h, assumedCommits: assumedCommits}
		failure := current.replayOnEmptyDatabase(t)
		if failure == nil {
			return nil
		}
		firstFailure, assumedCommits = cmp.Or(firstFailure, failure), current.assumedCommits
		for len(assumedCommits) > 0 && !assumedCommits[len(assumedCommits)-1] {
			assumedCommits = assumedCommits[:len(assumedCommits)-1]
		}
		if len(assumedCommits) == 0 {
			return firstFailure
		}
		assumedCommits[len(assumedCommits)-1] = false
		r.incrementCounter("RepeatedReplays")
	}
}

func (r *replayer) replayOnEmptyDatabase(t *testing.T) (failure *Failure) {
	replayOn := func(t *testing.T, conn *pgconn.PgConn) {
		r.connection = &connection{ctx: t.Context(), conn: conn}
		failure = r.replayAll()
	}
	if r.ConnectReference != nil {
		replayOn(t, r.ConnectReference(t))
		return failure
	}
	options := sim.Options{
		Seed: 1, NodeCount: 1, Switches: tuning.DisableAll(), OmitsWitnesses: true, IsPlacementManual: true, MaxNetworkLatency: time.Microsecond,
	}
	sim.Run(t, options, func(t *testing.T, c *sim.Cluster) {
		c.Store.SetOptions(memstore.Options{})
		conn, err := c.NewProcess("client").Connect(t.Context(), c.StartProxy())
		require.NoError(t, err)
		replayOn(t, conn)
	})
	return failure
}

// reader is a transaction that committed no write. A position is the number of writers that precede it.
type reader struct {
	*execution
	firstPosition, lastPosition int
	// mismatch is that of the position at which the most statements, matchCount, had their results.
	mismatch   *Failure
	matchCount int
}

// newReader places e after the writers that ended before it began, and before those that began after it ended. The timestamps of
// unrelated transactions need not follow real time, so only the outermost concurrent writers bound the positions.
func newReader(e *execution, writers []*execution) *reader {
	r := &reader{execution: e, lastPosition: len(writers)}
	for r.firstPosition < len(writers) && writers[r.firstPosition].isCommitted() && writers[r.firstPosition].end.ReceivedAt < e.startedAt {
		r.firstPosition++
	}
	for r.lastPosition > r.firstPosition && writers[r.lastPosition-1].startedAt > e.end.ReceivedAt {
		r.lastPosition--
	}
	return r
}

// hasSerializableResults is also true for most transactions that abort, because their clients see only confirmed results.
func (e *execution) hasSerializableResults() bool {
	return e.isCommitted() || !slices.ContainsFunc(e.Statements, func(s Statement) bool { return s.annotation == provisionalReads{} })
}

func dependsOnTiming(code string) bool { return code == lockNotAvailable || code == queryCanceled }

func (h *history) orderExecutions() (writers []*execution, readers []*reader) {
	for _, e := range h.executions {
		if e.commit != nil && !e.isReplayOmitted {
			writers = append(writers, e)
		}
	}
	slices.SortStableFunc(writers, func(a, b *execution) int { return cmp.Compare(a.commit.getTimestamp(), b.commit.getTimestamp()) })
	for _, e := range h.executions {
		if e.commit == nil && !e.isReplayOmitted && e.hasSerializableResults() {
			readers = append(readers, newReader(e, writers))
		}
	}
	return writers, readers
}

// checkRealTimeOrder requires equal clocks and no failover, which raises a clock above a lease.
func checkRealTimeOrder(writers []*execution) *Failure {
	var earliest *execution
	endedAt := time.Duration(math.MaxInt64)
	for _, e := range slices.Backward(writers) {
		if e.startedAt > endedAt {
			return newFailure(CheckRealTime, e, "its commit timestamp is below that of the earlier transaction of %s", earliest.getName())
		} else if e.end.ReceivedAt < endedAt {
			earliest, endedAt = e, e.end.ReceivedAt
		}
	}
	return nil
}

func (r *replayer) replayAll() *Failure {
	writers, readers := r.orderExecutions()
	if r.script.Faults != AllFaults {
		if failure := checkRealTimeOrder(writers); failure != nil {
			return failure
		}
	}
	failure := r.runSetup(r.script)
	for position, unknownCount := 0, 0; failure == nil; position++ {
		if readers, failure = r.replayReaders(readers, position); failure != nil {
			break
		} else if position == len(writers) {
			return r.checkFinalState()
		} else if writer := writers[position]; writer.hasUnknownOutcome() {
			if unknownCount == maxAssumedOutcomes || writer.lacksResultForReplay() {
				r.incrementCounter("IncompleteReplays")
				break
			} else if unknownCount == len(r.assumedCommits) {
				r.assumedCommits = append(r.assumedCommits, true)
			}
			r.incrementCounter("AssumedOutcomes")
			if unknownCount++; !r.assumedCommits[unknownCount-1] {
				continue
			}
		}
		r.incrementCounter("ReplayedWriters")
		_, failure = r.replayExecution(writers[position])
	}
	return failure
}

// lacksResultForReplay reports whether the client has missed the result of a statement whose replay function needs it.
func (e *execution) lacksResultForReplay() bool {
	return slices.ContainsFunc(e.Statements[len(e.results):], func(s Statement) bool { return s.replay != nil })
}

func (r *replayer) checkFinalState() *Failure {
	expected, failure := r.readTables()
	if failure != nil {
		return failure
	}
	return compareRows(CheckFinalState, "the final state", expected, r.finalRows)
}

// replayReaders returns the readers that need a later position.
func (r *replayer) replayReaders(readers []*reader, position int) (remaining []*reader, _ *Failure) {
	for _, current := range readers {
		if position >= current.firstPosition {
			matchCount, mismatch := r.replayExecution(current.execution)
			if mismatch == nil {
				r.incrementCounter("ReplayedReaders")
				continue
			} else if current.mismatch == nil || matchCount > current.matchCount {
				current.mismatch, current.matchCount = mismatch, matchCount
			}
			if position == current.lastPosition {
				return nil, current.mismatch
			}
		}
		remaining = append(remaining, current)
	}
	return remaining, nil
}

// replayExecution commits e if it is a writer and all results are equal. It returns the number of statements that it has run.
func (r *replayer) replayExecution(e *execution) (statementCount int, mismatch *Failure) {
	r.runText("BEGIN")
	for ; statementCount < len(e.results); statementCount++ {
		if mismatch = r.replayStatement(e, statementCount); mismatch != nil {
			r.runText("ROLLBACK")
			return statementCount, mismatch
		}
	}
	var end Result
	switch {
	case e.commit != nil && e.hasUnknownOutcome():
		return statementCount, r.commitRemainder(e)
	case e.commit != nil:
		end = r.runText("COMMIT")
	case e.isCommitted():
		return statementCount, r.rollBackUnchanged(e)
	case e.end.Code == "" || endsTransaction(e.end.Code) || dependsOnTiming(e.end.Code):
		r.runText("ROLLBACK")
		return statementCount, nil
	default:
		end = r.findFirstError(e.Statements[len(e.results):])
		r.runText("ROLLBACK")
	}
	if end.Code != e.end.Code {
		mismatch = newFailure(CheckResults, e, "it ended with %q, and in the replay with %q", &e.end, &end)
	}
	return statementCount, mismatch
}

// commitRemainder ends the replay of e, whose client has received the results of only some statements.
func (r *replayer) commitRemainder(e *execution) *Failure {
	for _, statement := range e.Statements[len(e.results):] {
		r.runStatement(statement, len(statement.Arguments) > 0) // After an error, COMMIT rolls back.
	}
	if end := r.runText("COMMIT"); end.Tag != "COMMIT" {
		return newFailure(CheckResults, e, "it may have committed, but its replay ended with %q", &end)
	}
	return nil
}

// rollBackUnchanged ends the replay of e, which has committed without a log record. So its updates must have changed no value.
func (r *replayer) rollBackUnchanged(e *execution) *Failure {
	if !slices.ContainsFunc(e.Statements, func(s Statement) bool { return !s.isQuery }) {
		r.runText("ROLLBACK")
		return nil
	}
	expected, failure := r.readTables()
	r.runText("ROLLBACK")
	actual, otherFailure := r.readTables()
	if failure = cmp.Or(failure, otherFailure, compareRows(CheckResults, "the state after a commit without writes", expected, actual)); failure != nil {
		failure.execution = e
	}
	return failure
}

func (r *replayer) findFirstError(statements []Statement) Result {
	for _, statement := range statements {
		if statement.replay != nil {
			continue // Its result is unknown, and no error depends on it.
		} else if result := r.runStatement(statement, false); result.Code != "" {
			return result
		}
	}
	return r.runText("SET CONSTRAINTS ALL IMMEDIATE")
}

func (r *replayer) replayStatement(e *execution, index int) (failure *Failure) {
	statement, observed := e.Statements[index], &e.results[index]
	var expected Result
	switch {
	case dependsOnTiming(observed.Code):
		r.runText("SELECT 1 / 0") // fails the transaction up to its savepoint
		return nil
	case statement.replay != nil && observed.Code == "":
		expected, failure = statement.replay(r, e, observed)
	default:
		expected = r.runStatement(statement, len(statement.Arguments) > 0)
	}
	if failure == nil && !expected.isEqual(observed) {
		return newFailure(CheckResults, e, "%s\n  returned   %v\n  the replay %v", statement.formatWithLiterals(), observed, &expected)
	}
	return failure
}
