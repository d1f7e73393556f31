// Package sqlgen generates concurrent SQL clients, runs them on a simulated cluster, and checks their results against a serial
// replay without optimizations. To extend the grammar, add a production to a feature_*.go file, or a new feature to features.
package sqlgen

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"spate/internal/sim"
)

// Script is a test case. Its statements do not depend on earlier results, so any part of it is a script too.
type Script struct {
	Cluster sim.Options
	Faults  FaultLevel
	// Setup runs before the clients, with one transaction per element.
	Setup   []string
	Clients [][]Transaction

	checks []historyCheck
}

// FaultLevel says what happens to the cluster while the clients run.
type FaultLevel int

// Each level includes the previous ones.
const (
	NoFaults FaultLevel = iota
	Moves
	AllFaults
)

func (l FaultLevel) String() string { return [...]string{"no faults", "moves", "all faults"}[l] }

// Mode is the way in which a client sends a transaction.
type Mode int

// The last two modes send a transaction as a single request.
const (
	InteractiveSimple Mode = iota
	InteractiveExtended
	QueryString
	Pipeline
)

func (m Mode) String() string {
	return [...]string{"interactive, literals", "interactive, parameters", "query string", "pipeline"}[m]
}

func (m Mode) isInteractive() bool { return m < QueryString }

// Transaction is what a client repeats until it ends without 40001. An interactive one continues after any other error.
type Transaction struct {
	Mode Mode
	// Begin and End, which is COMMIT or ROLLBACK, enclose an interactive transaction.
	Begin, End string
	// BatchSize is the number of statements, Begin and End included, in each request of an interactive transaction.
	BatchSize  int
	Statements []Statement
	// Cleanup, unless it is empty, follows each attempt. If it fails, the client closes its connection.
	Cleanup string
	// After DisconnectDelay, unless it is 0, the client closes its connection.
	DisconnectDelay time.Duration
	// Delay precedes the transaction, which also starts no earlier than StartTime. ThinkTime follows each request of an interactive one.
	Delay, StartTime, ThinkTime time.Duration

	// isReplayOmitted is set if the transaction affects no result, and cannot run in a transaction block.
	isReplayOmitted bool
}

// Statement is one SQL statement. Unless replay is set, its result must depend only on the state of the database, not on its plan.
type Statement struct {
	// Text has a ? for each of Arguments.
	Text      string
	Arguments []int
	// CopyInput is the data of COPY FROM STDIN.
	CopyInput string
	// IsOrdered is set if the order of the result rows is defined.
	IsOrdered bool

	// isQuery is set if the statement cannot write.
	isQuery bool
	// replay replaces the statement in the serial replay, if its result depends on concurrent transactions. It verifies the
	// observed result, and reproduces its writes.
	replay func(r *replayer, e *execution, observed *Result) (Result, *Failure)
	// annotation is for the checks of the statement's feature.
	annotation any
}

func newStatement(text string, arguments ...int) Statement {
	if count := strings.Count(text, "?"); count != len(arguments) {
		panic(fmt.Sprintf("sqlgen: %d arguments for %d placeholders in %s", len(arguments), count, text))
	}
	return Statement{Text: text, Arguments: arguments}
}

func newOrderedQuery(text string, arguments ...int) Statement {
	s := newStatement(text, arguments...)
	s.IsOrdered = true
	return s
}

func (s Statement) withAnnotation(annotation any) Statement {
	s.annotation = annotation
	return s
}

func (s Statement) replacePlaceholders(format func(index int) string) string {
	var text strings.Builder
	for index, part := range strings.Split(s.Text, "?") {
		if index > 0 {
			text.WriteString(format(index - 1))
		}
		text.WriteString(part)
	}
	return text.String()
}

func (s Statement) formatWithLiterals() string {
	return s.replacePlaceholders(func(index int) string { return strconv.Itoa(s.Arguments[index]) })
}

func (s Statement) formatWithParameters(firstNumber int) string {
	return s.replacePlaceholders(func(index int) string { return "$" + strconv.Itoa(firstNumber+index) })
}

func (s Statement) isCopy() bool { return strings.HasPrefix(s.Text, "COPY") }
