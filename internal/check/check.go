// Package check holds what the history checkers share: request outcomes and the report of
// violations. The checkers, in the subpackages, do no I/O.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Outcome is what a client knows about a transaction.
type Outcome uint8

const (
	// NotSent means that the request never reached a connection.
	NotSent Outcome = iota
	// Committed means that the server acknowledged the commit.
	Committed
	// Aborted means that the transaction did not and will not commit.
	Aborted
	// Unknown means that the transaction may commit at any time after it was sent, or never.
	Unknown
)

func (o Outcome) String() string {
	if o > Unknown {
		return fmt.Sprintf("outcome(%d)", uint8(o))
	}
	return [...]string{"not_sent", "committed", "aborted", "unknown"}[o]
}

// MayCommit reports whether the transaction's writes are allowed to be present.
func (o Outcome) MayCommit() bool { return o == Committed || o == Unknown }

// Rule names a property that a history must have.
type Rule string

const maxExamplesPerRule = 10

// Violations counts the violations of one rule and describes the first few.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Report is a checker's verdict. The zero value is empty, and Addf and Count may be called
// concurrently.
type Report struct {
	mutex sync.Mutex
	// Checked counts what was examined, so that a vacuous pass is visible.
	Checked    map[string]int       `json:"checked"`
	Violations map[Rule]*Violations `json:"violations,omitempty"`
	// Notes state the assumptions of the verdict.
	Notes []string `json:"notes,omitempty"`
}

// Addf records one violation of rule.
func (r *Report) Addf(rule Rule, format string, args ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.Violations == nil {
		r.Violations = map[Rule]*Violations{}
	}
	violations := r.Violations[rule]
	if violations == nil {
		violations = &Violations{}
		r.Violations[rule] = violations
	}
	violations.Count++
	if len(violations.Examples) < maxExamplesPerRule {
		violations.Examples = append(violations.Examples, fmt.Sprintf(format, args...))
	}
}

// Count adds delta to Checked[name].
func (r *Report) Count(name string, delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.Checked == nil {
		r.Checked = map[string]int{}
	}
	r.Checked[name] += delta
}

// Passed reports whether no rule was violated.
func (r *Report) Passed() bool { return len(r.Violations) == 0 }

// ViolatedRules returns the violated rules in alphabetical order.
func (r *Report) ViolatedRules() []Rule { return slices.Sorted(maps.Keys(r.Violations)) }

// String formats the verdict, with examples of each violation.
func (r *Report) String() string {
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(r.Checked)) {
		counts = append(counts, fmt.Sprintf("%s=%d", name, r.Checked[name]))
	}
	summary := strings.Join(append([]string{strings.Join(counts, " ")}, r.Notes...), "\n  ")
	if r.Passed() {
		return "check passed: " + summary
	}
	var text strings.Builder
	text.WriteString("check FAILED: " + summary)
	for _, rule := range r.ViolatedRules() {
		fmt.Fprintf(&text, "\n  %s: %d violations", rule, r.Violations[rule].Count)
		for _, example := range r.Violations[rule].Examples {
			text.WriteString("\n    " + example)
		}
	}
	return text.String()
}
