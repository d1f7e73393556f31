package proxy

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/protocol"
	"spate/internal/protocol/settings"
)

// maxReplays bounds how often the proxy repeats a transaction. Each replay inherits protocol.RetryState, so few are needed.
const maxReplays = 10

// replayPoint is the state of a session before a statement of a Query message or a message of a pipeline, while no node has its
// transaction. A node can retry only one request, and each command ends a request. So the proxy repeats the statements from here.
type replayPoint struct {
	replayBudget
	statementIndex int
	portalSequence uint64
	transaction    transaction
	settings       settings.State
	sequences      *protocol.Sequences
	outputLength   int
	// statements holds the prepared statements, once a statement of a Query message is about to change them.
	statements map[string]*preparedStatement
	// The point is valid while flushCount is unchanged, and the session still has heldLocks.
	flushCount uint64
	heldLocks  []*protocol.AdvisoryLock
}

// replayBudget is what the replays of one transaction have used.
type replayBudget struct {
	createdAt time.Time
	// rerunCount counts the replays without a conflict, and lossCount those after the loss of the transaction's node.
	replayCount, rerunCount, lossCount int
}

func (c *client) newReplayPoint() replayPoint {
	t := c.transaction
	t.savepoints = slices.Clone(t.savepoints)
	return replayPoint{
		replayBudget: replayBudget{createdAt: time.Now()}, transaction: t, settings: c.settings, sequences: c.sequences,
		portalSequence: c.portals.lastSequence, outputLength: len(c.output), flushCount: c.flushCount, heldLocks: c.locks.held,
	}
}

// canUndoCommand reports whether a rewind to point undoes command. Both may be nil.
func (c *client) canUndoCommand(command *ast.Node, point *replayPoint) bool {
	isEarlier := func(p *portal) bool { return p != nil && point != nil && p.sequence <= point.portalSequence }
	switch node := command.GetNode().(type) {
	case *ast.Node_DiscardStmt:
		return node.DiscardStmt.Target == ast.DiscardMode_DISCARD_PLANS || node.DiscardStmt.Target == ast.DiscardMode_DISCARD_SEQUENCES
	case *ast.Node_FetchStmt:
		return !isEarlier(c.portals.named[node.FetchStmt.Portalname])
	case *ast.Node_ClosePortalStmt:
		if name := node.ClosePortalStmt.Portalname; name != "" {
			return !isEarlier(c.portals.named[name])
		}
		return !slices.ContainsFunc(slices.Collect(maps.Values(c.portals.named)), isEarlier)
	}
	return true
}

// updateReplayPoint returns the point, or nil, that applies once the statement q at index has started.
func (c *client) updateReplayPoint(point *replayPoint, q *query, index int) *replayPoint {
	if !c.canUndoCommand(q.command, point) {
		return nil
	}
	switch {
	case c.transaction.link != nil || !c.batch.isEmpty():
	case !queuesStep(q.command):
		return nil
	case point != nil && point.statementIndex == index:
	case len(c.portals.bound) > 0:
		return nil
	default:
		point = new(c.newReplayPoint())
		point.statementIndex = index
	}
	if point != nil && point.statements == nil && (q.command.GetPrepareStmt() != nil || q.command.GetDeallocateStmt() != nil) {
		point.statements = maps.Clone(c.statements)
	}
	return point
}

// queuesStep reports whether a statement can start a batch, in which no replayPoint can be created. command is nil for a remote statement.
func queuesStep(command *ast.Node) bool {
	return command == nil || command.GetExecuteStmt() != nil || command.GetDeclareCursorStmt() != nil || command.GetPrepareStmt() != nil
}

// rewindTo returns the session to point, which may be nil, if err would not have failed a transaction of one request.
func (c *client) rewindTo(point *replayPoint, err error) (isRewound bool) {
	if point == nil || c.checkInterrupt() != nil || c.exchange.request.IsFirst || point.replayCount == maxReplays {
		return false
	}
	timeout := point.settings.Current.StatementTimeout
	if c.flushCount != point.flushCount || !c.locks.holdsAll(point.heldLocks) || timeout > 0 && time.Since(point.createdAt) >= timeout {
		return false
	}
	switch failure, _ := errors.AsType[*nodeError](err); {
	case failure != nil && failure.isConflict:
	case failure != nil && failure.isRerunnable && point.rerunCount < maxReruns:
		point.rerunCount++
	case errors.Is(err, errNodeLost) && point.lossCount+1 < maxNodeExits:
		point.lossCount++
		c.exchange.isReplayOfLoss = true
	default:
		return false
	}
	point.replayCount++
	c.rollBackOnNode()
	c.restoreLocks(point.heldLocks)
	c.portals.removeFunc(func(p *portal) bool { return p.sequence > point.portalSequence })
	c.transaction = point.transaction
	c.transaction.savepoints = slices.Clone(point.transaction.savepoints)
	c.settings, c.sequences, c.output = point.settings, point.sequences, c.output[:point.outputLength]
	if point.statements != nil {
		c.removeNamedStatements()
		for _, statement := range point.statements {
			c.registerStatement(statement)
		}
	}
	return true
}
