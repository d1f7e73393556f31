package admin

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"sync"
	"time"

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
}

var (
	// quotedRest starts at a string or a comment.
	quotedRest = regexp.MustCompile(`(?s)('|\$([^\d\s$][^\s$]*)?\$|--|/\*).*`)
	number     = regexp.MustCompile(`([^\w$])\d[\w.]*`)
)

func convertStatement(source *activity.Statement) *Statement {
	if source == nil {
		return nil
	}
	text := number.ReplaceAllString(quotedRest.ReplaceAllString(source.Text, "..."), "$1?")
	return &Statement{source.ProcessId, source.RoleName, text, time.UnixMicro(source.StartedAt).UTC()}
}

// listLockWaits returns the longest waits.
func (s *Server) listLockWaits(ctx context.Context) (converted []LockWait) {
	waits, _ := s.activity.CollectLockWaits(ctx)
	slices.SortFunc(waits, func(a, b *activity.LockWait) int {
		return cmp.Compare(a.Waiter.Statement.GetStartedAt(), b.Waiter.Statement.GetStartedAt())
	})
	for _, wait := range waits[:min(len(waits), shownRowCount)] {
		converted = append(converted, LockWait{convertStatement(wait.Waiter.Statement), convertStatement(wait.Blocker.Statement)})
	}
	return converted
}

// listSlowStatements returns the latest ones.
func (s *Server) listSlowStatements(ctx context.Context) (converted []SlowStatement) {
	statements, _ := s.activity.CollectSlowStatements(ctx)
	slices.SortFunc(statements, func(a, b *activity.SlowStatement) int {
		return cmp.Compare(b.Statement.StartedAt, a.Statement.StartedAt)
	})
	for _, slow := range statements[:min(len(statements), shownRowCount)] {
		converted = append(converted, SlowStatement{convertStatement(slow.Statement), float64(slow.DurationMicroseconds) / 1000, slow.ErrorCode})
	}
	return converted
}

// Activity is what the sessions are waiting for.
type Activity struct {
	LockWaits      []LockWait      `json:"lock_waits"`
	SlowStatements []SlowStatement `json:"slow_statements"`
}

func (s *Server) getActivity(ctx context.Context, _ Command) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, _ = s.state.Refresh(ctx) // the last list of nodes serves while storage is unreachable
	result := &Activity{}
	var queries sync.WaitGroup
	queries.Go(func() { result.LockWaits = s.listLockWaits(ctx) })
	queries.Go(func() { result.SlowStatements = s.listSlowStatements(ctx) })
	queries.Wait()
	return result, nil
}
