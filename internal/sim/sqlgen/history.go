package sqlgen

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"
)

// execution is one attempt of a transaction.
type execution struct {
	*Transaction
	client    int
	startedAt time.Duration
	// results has an element for each statement, up to the first that ended the transaction or its only request.
	results []Result
	// end is the reply to the last request, or the error that ended the transaction.
	end Result
	// sessionEndedAt is set if the outcome is unknown. As in PostgreSQL, a request can run and lock rows after its client has disconnected.
	sessionEndedAt time.Duration
	// commit is nil unless the transaction has, or may have, committed writes.
	commit *commitAttempt
	// occupiedSeats holds the seats that were occupied before the replay of the statement with a result.
	occupiedSeats map[*Result][]int
}

func (e *execution) isCommitted() bool { return e.end.Code == "" && e.end.Tag != "ROLLBACK" }

func (e *execution) hasUnknownOutcome() bool {
	return e.end.Code == unknownOutcome || e.end.Code == connectionFailure || e.end.Code == adminShutdown
}

func (e *execution) overlaps(start, end time.Duration) bool {
	return e.startedAt <= end && e.getEndTime() >= start
}

func (e *execution) getEndTime() time.Duration { return max(e.end.ReceivedAt, e.sessionEndedAt) }

func (e *execution) getName() string {
	return fmt.Sprintf("client %d at %.4f", e.client, e.startedAt.Seconds())
}

func (e *execution) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "-- %s, %v", e.getName(), e.Mode)
	if e.commit != nil {
		fmt.Fprintf(&text, ", commit timestamp %d", e.commit.getTimestamp())
	}
	addLine := func(sql string, result *Result) {
		fmt.Fprintf(&text, "\n  %s; -- %.4f to %.4f: %v", sql, result.SentAt.Seconds(), result.ReceivedAt.Seconds(), result)
	}
	if e.Mode.isInteractive() {
		fmt.Fprintf(&text, ", %d statements per request\n  %s;", e.BatchSize, e.Begin)
	}
	for index, statement := range e.Statements {
		sql := statement.formatWithLiterals()
		if statement.CopyInput != "" {
			sql += fmt.Sprintf(" %q", statement.CopyInput)
		}
		if index < len(e.results) {
			addLine(sql, &e.results[index])
		} else {
			fmt.Fprintf(&text, "\n  %s;", sql)
		}
	}
	addLine(cmp.Or(e.End, "-- end of request"), &e.end)
	if e.sessionEndedAt != 0 {
		fmt.Fprintf(&text, "\n  -- the session ended at %.4f", e.sessionEndedAt.Seconds())
	}
	if e.Cleanup != "" {
		fmt.Fprintf(&text, "\n  %s;", e.Cleanup)
	}
	return text.String()
}

// history is what the clients of a script have observed.
type history struct {
	script *Script
	// executions is in the order of startedAt.
	executions []*execution
	// lockWaits holds the rows of spate_lock_waits shortly before the first request timed out.
	lockWaits []string
	finalRows []string
}

type historyCheck struct {
	name   Check
	verify func(*history) *Failure
}

// annotatedResult is the result of a statement that has an annotation of type T.
type annotatedResult[T any] struct {
	*Result
	annotation T
	execution  *execution
	// index is that of the statement in its transaction.
	index int
}

// listAnnotatedResults yields the statements of executions that have succeeded.
func listAnnotatedResults[T any](executions ...*execution) iter.Seq[annotatedResult[T]] {
	return func(yield func(annotatedResult[T]) bool) {
		for _, e := range executions {
			for index := range e.results {
				annotation, ok := e.Statements[index].annotation.(T)
				if ok && e.results[index].Code == "" && !yield(annotatedResult[T]{&e.results[index], annotation, e, index}) {
					return
				}
			}
		}
	}
}

// Check names a property of a history.
type Check string

// docs/internals/testing.md describes the checks.
const (
	checkSetup           Check = "setup"
	CheckErrors          Check = "errors"
	CheckProgress        Check = "progress"
	CheckResults         Check = "results"
	CheckFinalState      Check = "final-state"
	CheckIndexes         Check = "indexes"
	CheckRealTime        Check = "real-time"
	CheckSkippedRows     Check = "skipped-rows"
	CheckClaimScans      Check = "claim-scans"
	CheckReadAfterLock   Check = "read-after-lock"
	CheckMutualExclusion Check = "mutual-exclusion"
	CheckReferenceLocks  Check = "reference-locks"
	CheckSequences       Check = "sequence-order"
)

// Failure is a violation of a check.
type Failure struct {
	Check  Check
	Detail string

	// code is the SQLSTATE of CheckErrors.
	code string
	// execution may be nil.
	execution *execution
	history   *history
}

func newFailure(check Check, e *execution, format string, arguments ...any) *Failure {
	return &Failure{Check: check, execution: e, Detail: fmt.Sprintf(format, arguments...)}
}

func newErrorFailure(e *execution, description string, result *Result) *Failure {
	failure := newFailure(CheckErrors, e, "%s: %v", description, result)
	failure.code = result.Code
	return failure
}

// GetScript returns the script that has failed.
func (f *Failure) GetScript() *Script { return f.history.script }

// maxReportedExecutions is the size of a history above which a report has only the transactions around the failure.
const maxReportedExecutions = 40

// FormatReport returns the failure with the setup and the concurrent transactions.
func (f *Failure) FormatReport() string {
	var text strings.Builder
	script := f.history.script
	fmt.Fprintf(&text, "check %s failed", f.Check)
	if f.execution != nil {
		fmt.Fprintf(&text, " for %s", f.execution.getName())
	}
	fmt.Fprintf(&text, ": %s\n-- %d nodes, %v, network latency up to %v, switches %v\n%s;\n", f.Detail,
		script.Cluster.NodeCount, script.Faults, script.Cluster.MaxNetworkLatency, script.Cluster.Switches, strings.Join(script.Setup, ";\n"))
	for _, e := range f.history.executions {
		if len(f.history.executions) <= maxReportedExecutions || f.execution != nil && e.overlaps(f.execution.startedAt, f.execution.end.ReceivedAt) {
			fmt.Fprintln(&text, e)
		}
	}
	for _, wait := range f.history.lockWaits {
		fmt.Fprintln(&text, "-- lock wait:", wait)
	}
	return text.String()
}

// subtractRows returns the multiset difference of rows and others.
func subtractRows(rows, others []string) []string {
	rows = slices.Clone(rows)
	for _, other := range others {
		if index := slices.Index(rows, other); index >= 0 {
			rows = slices.Delete(rows, index, index+1)
		}
	}
	return rows
}

// compareRows ignores the order of the rows.
func compareRows(check Check, subject string, expected, actual []string) *Failure {
	if slices.Equal(expected, actual) {
		return nil
	}
	missing, unexpected := subtractRows(expected, actual), subtractRows(actual, expected)
	if len(missing)+len(unexpected) == 0 {
		return nil
	}
	return newFailure(check, nil, "%s lacks the rows %v and has the unexpected rows %v", subject, missing, unexpected)
}
