package proxy

import (
	"cmp"
	"slices"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
)

// maxSavepointSettingsBytes bounds savepoint.settingsBytes.
const maxSavepointSettingsBytes = 16 << 20

var errTransactionLost = &kv.RetryError{Cause: kv.Conflict, Detail: "an earlier error rolled the whole transaction back"}

// transaction is the client's current transaction. It reaches a node with its first statement.
type transaction struct {
	// isExplicit is set by BEGIN. isImplicitBlock is set within a Query message of several statements, and
	// for each statement that follows an Execute message, which sets hasExecuted.
	isExplicit, isImplicitBlock, hasExecuted bool
	// isFailed is set from an error in an explicit transaction until a rollback.
	isFailed bool
	// isLost means that the node has rolled everything back, so no savepoint leads to a commit.
	isLost bool
	// unreportedErr is the cause of isLost, if the client has not been told of it.
	unreportedErr error
	// hasSkippedSteps tells the error of a step from that of the commit which follows it.
	hasSkippedSteps bool
	// endsWithQuery is set if the end of a Query message commits the transaction.
	endsWithQuery bool
	// hasWrites is protocol.Reply.MayWrite of the last request.
	hasWrites      bool
	hasHeldCursors bool
	// beganAt is the time of BEGIN, or zero.
	beganAt time.Time
	// isSameMessage is protocol.Request.IsSameMessage of the next request.
	isSameMessage bool

	// link is nil unless the transaction is open on a node, under id.
	link *link
	id   uint64
	// snapshot is protocol.Reply.Snapshot of the last request, if that has ended.
	snapshot *protocol.Snapshot
	// importedSnapshot is that of SET TRANSACTION SNAPSHOT.
	importedSnapshot *protocol.Snapshot

	channelChanges []channelChange

	savepoints []savepoint
	// keptSavepoints is the number of leading savepoints that the node has. restoresSavepoint asks it to
	// roll back to the last of them.
	keptSavepoints    int
	restoresSavepoint bool
}

type savepoint struct {
	name           string
	settings       settings.State
	portalSequence uint64
	// settingsBytes is the size of the distinct settings of this savepoint and the earlier ones.
	settingsBytes      int
	channelChangeCount int
}

func (t *transaction) getLossError() error {
	if t.unreportedErr != nil {
		return t.unreportedErr
	}
	return errTransactionLost
}

// checkRunnable returns an error unless the state of the transaction admits q.
func (c *client) checkRunnable(q *query) error {
	t := &c.transaction
	switch {
	case !t.isFailed && !t.isLost, q.isEmpty:
		return nil
	case t.isFailed && !endsFailure(q.command.GetTransactionStmt().GetKind()):
		return sqlerr.New(sqlerr.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	case !isCleanupCommand(q.command):
		return t.getLossError()
	}
	return nil
}

// checkNewQuery is checkRunnable for the text of a Query or Parse message, whose syntax error comes first.
func (c *client) checkNewQuery(q *query) error {
	err := c.checkRunnable(q)
	if err != nil && c.transaction.isFailed && q.isRemote() {
		if _, parseErr := parseText(c, q.definition.Text, (*parser.Cancelable).ParseOne); getErrorCode(parseErr) == sqlerr.SyntaxError {
			return parseErr
		}
	}
	return err
}

// isCleanupCommand reports whether drivers may send command after an error, and then ignore its own. It must not report the
// loss of the transaction: the COMMIT of a failed transaction has no error, so the application would see none.
func isCleanupCommand(command *ast.Node) bool {
	switch command.GetNode().(type) {
	case *ast.Node_TransactionStmt, *ast.Node_DeallocateStmt, *ast.Node_ClosePortalStmt, *ast.Node_VariableSetStmt,
		*ast.Node_VariableShowStmt, *ast.Node_DiscardStmt, *ast.Node_UnlistenStmt:
		return true
	}
	return false
}

func endsFailure(kind ast.TransactionStmtKind) bool {
	return kind == ast.TransactionStmtKind_TRANS_STMT_COMMIT || kind == ast.TransactionStmtKind_TRANS_STMT_ROLLBACK ||
		kind == ast.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO
}

// commitTransaction runs the queued steps and commits. If one of them fails, an explicit transaction stays open.
func (c *client) commitTransaction() error {
	c.transaction.hasSkippedSteps = false
	err := c.transaction.getLossError()
	if !c.transaction.isLost {
		err = c.materializeHeldCursors()
	}
	if err == nil && len(c.transaction.channelChanges) > 0 {
		err = c.commitWithChannelChanges()
	} else if err == nil {
		err = c.runBatch(true)
	}
	if err != nil && c.transaction.endsWithQuery && !c.transaction.hasSkippedSteps {
		c.retractCommandTag()
	}
	if err == nil {
		c.pipeline.invalidate()
		c.committedSettings = c.settings.Session
		c.portals.removeFunc(func(p *portal) bool {
			p.isCommitted = true
			c.portals.setRelations(p, nil)
			return !p.isHeld || p.isClosed
		})
	}
	if err == nil || !c.transaction.hasSkippedSteps || getOutcomeCode(err) == sqlerr.StatementCompletionUnknown {
		c.endTransaction()
	}
	return err
}

// retractCommandTag removes the tag of the last statement of a Query message, which succeeds only with its commit.
func (c *client) retractCommandTag() {
	if offset := pgwire.FindTrailing(c.output, pgwire.CommandComplete, pgwire.NoticeResponse); offset >= 0 {
		_, notices := pgwire.SplitMessage(c.output[offset:])
		c.output = append(c.output[:offset], notices...)
	}
}

// endTransaction rolls back whatever has not been committed.
func (c *client) endTransaction() {
	c.rollBackOnNode()
	c.portals.removeFunc(func(p *portal) bool { return !p.isCommitted })
	c.restoreSessionSettings(c.committedSettings)
	c.transaction = transaction{}
}

// restoreSessionSettings makes target the settings between two transactions.
func (c *client) restoreSessionSettings(target *settings.Settings) {
	c.settings.Restore(settings.State{Current: target, Session: target})
	c.committedSettings = c.settings.Session
}

// failTransaction follows an error. Locks are released at once unless a savepoint can still use them.
func (c *client) failTransaction() {
	t := &c.transaction
	if !t.isExplicit {
		c.endTransaction()
		return
	}
	t.isFailed = true
	if len(t.savepoints) == 0 {
		c.rollBackOnNode()
		c.resetSettings(c.committedSettings) // AND CHAIN needs the modes
	} else {
		c.settings.Restore(t.savepoints[len(t.savepoints)-1].settings)
	}
}

// rollBackSubtransaction releases the locks since the last savepoint, as the node does after its own errors.
func (c *client) rollBackSubtransaction() {
	t := &c.transaction
	if t.link == nil || len(t.savepoints) == 0 || t.keptSavepoints != len(t.savepoints) {
		return
	}
	if p := c.portals.streaming; p != nil {
		if !c.precedesSavepoint(p) {
			c.portals.close(p)
		}
		t.deferLoss(c.finishStreaming(false))
	}
	if t.link != nil && c.portals.streaming == nil {
		t.restoresSavepoint = true
		t.deferLoss(c.runBatch(false))
	}
}

func (c *client) runTransactionCommand(statement *ast.TransactionStmt) (tag string, err error) {
	t := &c.transaction
	if statement.Kind != ast.TransactionStmtKind_TRANS_STMT_COMMIT {
		if err := c.runBatch(false); err != nil {
			return "", err
		}
	}
	switch statement.Kind {
	case ast.TransactionStmtKind_TRANS_STMT_BEGIN:
		return "BEGIN", c.beginBlock(statement.Options)
	case ast.TransactionStmtKind_TRANS_STMT_START:
		return "START TRANSACTION", c.beginBlock(statement.Options)
	case ast.TransactionStmtKind_TRANS_STMT_COMMIT, ast.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return c.finishBlock(statement.Kind == ast.TransactionStmtKind_TRANS_STMT_COMMIT && !t.isFailed, statement.Chain)
	case ast.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return "SAVEPOINT", c.createSavepoint(statement.SavepointName)
	case ast.TransactionStmtKind_TRANS_STMT_RELEASE:
		return "RELEASE", c.releaseSavepoint(statement.SavepointName)
	case ast.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return "ROLLBACK", c.rollBackTo(statement.SavepointName)
	default:
		return "", sqlerr.NewUnsupported("two-phase commit (PREPARE TRANSACTION)")
	}
}

func (c *client) beginBlock(modes []*ast.Node) error {
	if c.transaction.isExplicit {
		c.sendWarning(sqlerr.ActiveSQLTransaction, "there is already a transaction in progress")
	} else if c.transaction.link == nil {
		c.transaction.isSameMessage = true
	}
	c.transaction.isExplicit, c.transaction.beganAt = true, cmp.Or(c.transaction.beganAt, time.Now())
	return c.setTransactionModes("", modes)
}

// finishBlock runs COMMIT or ROLLBACK.
func (c *client) finishBlock(isCommit, isChained bool) (tag string, err error) {
	tag = "ROLLBACK"
	if isCommit {
		tag = "COMMIT"
	}
	if !c.transaction.isExplicit && isChained {
		return "", newBlockRequiredError(tag + " AND CHAIN")
	} else if !c.transaction.isExplicit {
		c.sendWarning(sqlerr.NoActiveSQLTransaction, "there is no transaction in progress")
	}
	previous := c.settings.Current
	if !isCommit {
		c.endTransaction()
	} else if err := c.commitTransaction(); err != nil {
		return "", err
	}
	if isChained {
		c.transaction.isExplicit, c.transaction.beganAt, c.transaction.isSameMessage = true, time.Now(), true
		c.settings.CopyTransactionModes(previous)
	}
	return tag, nil
}

func newBlockRequiredError(command string) error {
	return sqlerr.New(sqlerr.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
}

// createSavepoint contacts no node: the next request creates the savepoint there.
func (c *client) createSavepoint(name string) error {
	t := &c.transaction
	switch {
	case !t.isExplicit:
		return newBlockRequiredError("SAVEPOINT")
	case len(t.savepoints) >= protocol.MaxSavepoints:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "transaction exceeds the limit of %d savepoints", protocol.MaxSavepoints)
	}
	if err := c.finishSideEffects(); err != nil {
		return err
	}
	var previous savepoint
	if len(t.savepoints) > 0 {
		previous = t.savepoints[len(t.savepoints)-1]
	}
	settingsBytes := previous.settingsBytes
	if c.settings != previous.settings {
		settingsBytes += len(c.settings.Current.Encoded.Value())
	}
	if settingsBytes > maxSavepointSettingsBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "session parameters of savepoints exceed the limit of %d bytes", maxSavepointSettingsBytes)
	}
	t.savepoints = append(t.savepoints, savepoint{name, c.settings, c.portals.lastSequence, settingsBytes, len(t.channelChanges)})
	return nil
}

func (c *client) findSavepoint(command, name string) (index int, err error) {
	if !c.transaction.isExplicit {
		return 0, newBlockRequiredError(command)
	}
	for index, entry := range slices.Backward(c.transaction.savepoints) {
		if entry.name == name {
			return index, nil
		}
	}
	return 0, sqlerr.New(sqlerr.InvalidSavepointSpecification, `savepoint "%s" does not exist`, name)
}

// releaseSavepoint keeps the settings, except that the access mode returns to that of the savepoint.
func (c *client) releaseSavepoint(name string) error {
	t := &c.transaction
	index, err := c.findSavepoint("RELEASE SAVEPOINT", name)
	if err == nil {
		err = c.finishSideEffects()
	}
	if err != nil {
		return err
	}
	accessMode, _ := t.savepoints[index].settings.Current.Get(settings.TransactionReadOnly)
	t.savepoints = t.savepoints[:index]
	t.keptSavepoints = min(t.keptSavepoints, index)
	return c.settings.Set(settings.TransactionReadOnly, accessMode, true)
}

// rollBackTo succeeds if the savepoint exists; see isCleanupCommand.
func (c *client) rollBackTo(name string) error {
	t := &c.transaction
	index, err := c.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	target := t.savepoints[index]
	c.portals.removeFunc(func(p *portal) bool { return p.sequence > target.portalSequence })
	// That statement follows every savepoint, so its error is rolled back with it.
	t.deferLoss(c.finishSideEffects())
	t.savepoints, t.channelChanges = t.savepoints[:index+1], t.channelChanges[:target.channelChangeCount]
	t.isFailed = false
	c.settings.Restore(target.settings)
	// If the node lacks the savepoint, nothing has run since its creation.
	if index < t.keptSavepoints {
		t.keptSavepoints, t.restoresSavepoint = index+1, true
	}
	err = c.runBatch(false)
	// An interrupt has ended the wait for a streaming query, which must end first.
	for t.restoresSavepoint && t.link != nil && c.fatalErr == nil {
		c.clearCancellation()
		err = c.runBatch(false)
	}
	if t.deferLoss(err) {
		return nil
	}
	return err
}

// deferLoss reports whether the transaction is lost, and then leaves err, which may be nil, to its next statement or commit.
func (t *transaction) deferLoss(err error) bool {
	if t.isLost && getOutcomeCode(err) == sqlerr.SerializationFailure {
		t.unreportedErr = err
	}
	return t.isLost
}
