package proxy

import (
	"errors"
	"slices"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/sql/advisory"
)

// maxReplays bounds how often the proxy repeats a transaction. Each replay inherits protocol.RetryState, so few are needed.
const maxReplays = 10

// replayPoint is the state of a session before a statement of a Query message, while no node has its transaction. A node can
// retry only one request, and each command ends a request. So the proxy repeats the statements from here after a conflict.
type replayPoint struct {
	statementIndex, replayCount int
	createdAt                   time.Time
	transaction                 transaction
	settings                    settings.State
	sequences                   *protocol.Sequences
	outputLength                int
	// The point is valid while these are unchanged.
	flushCount uint64
	lockOwner  advisory.Owner
}

// updateReplayPoint returns the point, or nil, that applies once the statement q at index has started.
func (c *client) updateReplayPoint(point *replayPoint, q *query, index int) *replayPoint {
	switch q.command.GetNode().(type) {
	case nil, *ast.Node_ExecuteStmt:
	case *ast.Node_TransactionStmt, *ast.Node_VariableSetStmt, *ast.Node_VariableShowStmt:
		if c.transaction.link == nil && c.batch.isEmpty() {
			return nil
		}
		return point
	default: // no rollback undoes the command
		return nil
	}
	switch t := c.transaction; {
	case t.link != nil || !c.batch.isEmpty() || point != nil && point.statementIndex == index:
		return point
	case len(c.portals.bound) > 0:
		return nil
	default:
		t.savepoints = slices.Clone(t.savepoints)
		return &replayPoint{
			statementIndex: index, createdAt: time.Now(), transaction: t, settings: c.settings, sequences: c.sequences,
			outputLength: len(c.output), flushCount: c.flushCount, lockOwner: c.locks.owner,
		}
	}
}

// rewindTo returns the session to point, which may be nil, if err is a conflict that no node could retry.
func (c *client) rewindTo(point *replayPoint, err error) (isRewound bool) {
	failure, _ := errors.AsType[*nodeError](err)
	if point == nil || failure == nil || !failure.isConflict || c.exchange.request.IsFirst || point.replayCount == maxReplays {
		return false
	}
	timeout := point.settings.Current.StatementTimeout
	if c.flushCount != point.flushCount || c.locks.owner != point.lockOwner || timeout > 0 && time.Since(point.createdAt) >= timeout {
		return false
	}
	point.replayCount++
	c.rollBackOnNode()
	c.transaction = point.transaction
	c.transaction.savepoints = slices.Clone(point.transaction.savepoints)
	c.settings, c.sequences, c.output = point.settings, point.sequences, c.output[:point.outputLength]
	return true
}
