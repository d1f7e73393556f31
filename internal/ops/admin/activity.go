package admin

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"spate/internal/base/delay"
	"spate/internal/cluster/activity"
)

const shownRowCount = 20

// Statement is the current or last statement of a session. Its text has no literals, which the read token must not reveal.
type Statement struct {
	ProcessID uint32    `json:"pid"`
	Role      string    `json:"role"`
	Text      string    `json:"text"`
	StartedAt time.Time `json:"started_at"`
}

// LockWait names two sessions. Either is nil if no client runs the transaction.
type LockWait struct {
	Waiter  *Statement `json:"waiter"`
	Blocker *Statement `json:"blocker"`
}

// SlowStatement is a row of spate_slow_statements.
type SlowStatement struct {
	*Statement
	Milliseconds float64 `json:"duration_ms"`
	SQLState     string  `json:"sqlstate"`
	Node         uint64  `json:"node"`
	Causes       string  `json:"causes"`
}

var (
	// quotedRest starts at a string or a comment.
	quotedRest       = regexp.MustCompile(`(?s)('|\$([^\d\s$][^\s$]*)?\$|--|/\*).*`)
	commentDelimiter = regexp.MustCompile(`/\*|\*/`)
	number           = regexp.MustCompile(`([^\w$])\d[\w.]*`)
)

// trimLeadingComments keeps a comment that does not end.
func trimLeadingComments(text string) string {
	for {
		text = strings.TrimSpace(text)
		length := getCommentLength(text)
		if length == 0 {
			return text
		}
		text = text[length:]
	}
}

// getCommentLength returns 0 unless text starts with a whole comment.
func getCommentLength(text string) int {
	if strings.HasPrefix(text, "--") {
		return strings.IndexAny(text, "\r\n") + 1
	} else if !strings.HasPrefix(text, "/*") {
		return 0
	}
	depth := 0
	for _, bounds := range commentDelimiter.FindAllStringIndex(text, -1) {
		if text[bounds[0]] == '/' {
			depth++
		} else {
			depth--
		}
		if depth == 0 {
			return bounds[1]
		}
	}
	return 0
}

func convertStatement(source *activity.Statement) *Statement {
	if source == nil {
		return nil
	}
	text := number.ReplaceAllString(quotedRest.ReplaceAllString(trimLeadingComments(source.Text), "..."), "$1?")
	return &Statement{source.ProcessId, source.RoleName, text, time.UnixMicro(source.StartedAt).UTC()}
}

// listLockWaits returns the longest waits.
func (s *Server) listLockWaits(ctx context.Context) (converted []LockWait, unresponsiveNodes []uint64) {
	waits, unresponsiveNodes := s.activity.CollectLockWaits(ctx)
	slices.SortFunc(waits, func(a, b *activity.LockWait) int {
		return cmp.Compare(a.Waiter.Statement.GetStartedAt(), b.Waiter.Statement.GetStartedAt())
	})
	for _, wait := range waits[:min(len(waits), shownRowCount)] {
		converted = append(converted, LockWait{convertStatement(wait.Waiter.Statement), convertStatement(wait.Blocker.Statement)})
	}
	return converted, unresponsiveNodes
}

// listSlowStatements returns the slowest that have ended within activity.SlowestWindow.
func (s *Server) listSlowStatements(ctx context.Context) (converted []SlowStatement) {
	statements, _ := s.activity.CollectSlowStatements(ctx)
	statements = slices.DeleteFunc(statements, func(slow *activity.SlowStatement) bool { return time.Since(slow.GetEndTime()) > activity.SlowestWindow })
	slices.SortFunc(statements, activity.CompareSlowestFirst)
	for _, slow := range statements[:min(len(statements), shownRowCount)] {
		delays := delay.DecodeBreakdown(slow.Delays)
		converted = append(converted, SlowStatement{
			convertStatement(slow.Statement), float64(slow.DurationMicroseconds) / 1000, slow.ErrorCode, slow.Node, delays.Describe(),
		})
	}
	return converted
}

// Activity is what the sessions are waiting for.
type Activity struct {
	LockWaits      []LockWait      `json:"lock_waits"`
	SlowStatements []SlowStatement `json:"slow_statements"`
	// UnresponsiveNodes have not responded, so their rows are missing.
	UnresponsiveNodes []uint64 `json:"silent_nodes"`
}

func (s *Server) getActivity(ctx context.Context, _ Command) (any, error) {
	refreshCtx, cancel := context.WithTimeout(ctx, degradedTimeout)
	defer cancel()
	_, _ = s.state.Refresh(refreshCtx) // the last list of nodes serves while storage is unreachable
	result := &Activity{}
	var queries sync.WaitGroup
	queries.Go(func() { result.LockWaits, result.UnresponsiveNodes = s.listLockWaits(ctx) })
	queries.Go(func() { result.SlowStatements = s.listSlowStatements(ctx) })
	queries.Wait()
	return result, nil
}
