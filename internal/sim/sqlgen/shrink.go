package sqlgen

import (
	"slices"
	"testing"
	"time"

	"spate/internal/kv/tuning"
)

// scheduleCount is the number of network schedules under which a smaller script may fail.
const scheduleCount = 3

const reportDuration = 20 * time.Second

// shrinker removes parts of a script while the same check fails.
type shrinker struct {
	t       *testing.T
	runner  Runner
	failure *Failure
	// remainingRuns bounds the work.
	remainingRuns int
}

// ShrinkFailure returns a failure of the same check in the smallest script that it finds within maxRuns runs.
func (r *Runner) ShrinkFailure(t *testing.T, failure *Failure, maxRuns int) *Failure {
	s := &shrinker{t: t, runner: *r, failure: failure, remainingRuns: maxRuns}
	s.runner.Counters = nil
	for previous := (*Failure)(nil); previous != s.failure && s.mayContinue() && failure.Check != checkSetup; {
		previous = s.failure
		for level := range s.failure.GetScript().Faults {
			if s.tryChange(func(script *Script) { script.Faults = level }) {
				break
			}
		}
		s.removeTransactions()
		removeElements(s, s.failure.GetScript().Cluster.Switches.ListMembers(), func(script *Script, kept []tuning.Switch) {
			script.Cluster.Switches = tuning.NewSwitches(kept...)
		})
		s.removeStatements()
		removeElements(s, s.failure.GetScript().Setup, func(script *Script, kept []string) { script.Setup = kept })
	}
	return s.failure
}

// mayContinue leaves time for the report before the test's timeout.
func (s *shrinker) mayContinue() bool {
	deadline, hasDeadline := s.t.Deadline()
	return s.remainingRuns > 0 && (!hasDeadline || time.Until(deadline) > reportDuration)
}

// tryChange keeps the result of change if that still fails. change receives a shallow copy.
func (s *shrinker) tryChange(change func(*Script)) bool {
	for schedule := uint64(0); schedule < scheduleCount && s.mayContinue(); schedule++ {
		s.remainingRuns--
		script := *s.failure.GetScript()
		script.Cluster.Seed += schedule
		change(&script)
		if failure := s.runner.RunScript(s.t, &script); failure != nil {
			if failure.Check != s.failure.Check || failure.code != s.failure.code {
				return false
			}
			s.failure = failure
			return true
		}
	}
	return false
}

// removeElements tries to omit ever smaller chunks of elements, the last ones first.
func removeElements[T any](s *shrinker, elements []T, apply func(script *Script, kept []T)) {
	for size := len(elements); size > 0; size /= 2 {
		for end := len(elements); end > 0; end -= size {
			kept := slices.Delete(slices.Clone(elements), max(end-size, 0), end)
			if s.tryChange(func(script *Script) { apply(script, kept) }) {
				elements = kept
			}
		}
	}
}

// removeTransactions fixes the start time of the others, so that they overlap as before.
func (s *shrinker) removeTransactions() {
	var firstAttempts []*execution
	for _, e := range s.failure.history.executions {
		if !slices.ContainsFunc(firstAttempts, func(first *execution) bool { return first.Transaction == e.Transaction }) {
			firstAttempts = append(firstAttempts, e)
		}
	}
	removeElements(s, firstAttempts, func(script *Script, kept []*execution) {
		script.Clients = make([][]Transaction, len(script.Clients))
		for _, e := range kept {
			transaction := *e.Transaction
			transaction.Delay, transaction.StartTime = 0, e.startedAt
			script.Clients[e.client] = append(script.Clients[e.client], transaction)
		}
	})
}

func (s *shrinker) removeStatements() {
	for client, transactions := range s.failure.GetScript().Clients {
		for index, transaction := range slices.Backward(transactions) {
			removeElements(s, transaction.Statements, func(script *Script, kept []Statement) {
				changed := slices.Clone(script.Clients[client])
				if changed[index].Statements = kept; len(kept) == 0 {
					changed = slices.Delete(changed, index, index+1)
				}
				script.Clients = slices.Clone(script.Clients)
				script.Clients[client] = changed
			})
		}
	}
}
