package session

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"weak"

	"spate/internal/admission"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// statement is an entry of a link's statement table.
type statement struct {
	definition *protocol.Statement
	latest     atomic.Pointer[describedStatement]
	// hash is the result of parser.HashStatement.
	hash uint64
}

type describedStatement struct {
	// prepared is weak, so that the engine's cache alone bounds the memory of plans and of the catalog versions that they refer to.
	prepared    weak.Pointer[sql.Statement]
	description *protocol.Description
}

func isHeldByProxy(step *protocol.Step, description *protocol.Description) bool {
	return step.ColumnsHash == description.GetColumnsHash() && bytes.Equal(step.ParameterTypes, description.GetParameterTypes())
}

// recoverPanic must be deferred. It turns a panic into *err.
func (w *worker) recoverPanic(err *error) {
	if value := recover(); value != nil {
		slog.Error("statement panicked", "value", value, "stack", string(debug.Stack()))
		*err = sqlerr.New(sqlerr.InternalError, "internal error: %v", value)
	}
}

func (w *worker) runStep(step *protocol.Step) (err error) {
	defer w.recoverPanic(&err)
	w.startStatement(w.nextStep)
	if err := w.ctx.Err(); err != nil {
		return err
	}
	w.publishProgress()
	for _, id := range step.ClosedCursors {
		w.closeCursor(id)
	}
	w.applySettings()
	if w.state.Current.IsReadOnly && (!w.request.IsFirst || !w.request.IsLast) { // it may have been declared after the first query
		if err := w.txn.TryFixSnapshot(w.ctx); err != nil {
			return err
		}
	}
	result := w.output.beginResult()
	if step.FetchCount > 0 {
		if err := w.fetchFromCursor(step); err != nil {
			return err
		}
		return w.output.completeResult()
	}
	release, err := w.server.config.Engine.ReservePlanMemory(w.ctx, w.txn, w.statements[w.nextStep].definition.Text)
	if err != nil {
		return err
	}
	defer release()
	w.isBinding = len(step.Binding) > 0 && len(step.Arguments) == 0
	prepared, err := w.bindStatement(step)
	switch {
	case err != nil:
		return err
	case !step.IsDescribeOnly:
		w.isBinding = false
		if err := w.executeStatement(step, prepared); err != nil {
			return err
		}
	case !isHeldByProxy(step, w.descriptions[w.nextStep]):
		result.Description = w.descriptions[w.nextStep]
	}
	if step.IsDescribeOnly && len(step.Binding) > 0 && !prepared.IsEmpty {
		result.BoundParameters = encodeBoundParameters(prepared.ParameterTypes, w.parameters)
	}
	return w.output.completeResult()
}

// bindStatement returns the statement of step, and sets w.parameters if step executes it.
func (w *worker) bindStatement(step *protocol.Step) (*sql.Statement, error) {
	if bound := step.BindSettings; bound != nil {
		defer w.SaveSettings()()
		if err := cmp.Or(w.state.Set("search_path", bound.SearchPath, true), w.state.Set("timezone", bound.TimeZone, true)); err != nil {
			return nil, err
		}
	}
	prepared, err := w.prepareStatement(step)
	if err != nil || step.IsDescribeOnly && len(step.Binding) == 0 || prepared.IsEmpty {
		return prepared, err
	}
	if !step.IsDescribeOnly && w.isWriteForbidden() && (prepared.MayWrite() && !prepared.IsReadOnlyExport() || len(step.Arguments) > 0) {
		return nil, errWriteForbidden
	}
	return w.bindParameters(step, prepared)
}

// prepareStatement returns the statement of step and records its description. A statement that the client has
// prepared keeps its parameter types, and must keep its columns.
func (w *worker) prepareStatement(step *protocol.Step) (*sql.Statement, error) {
	entry := w.statements[w.nextStep]
	w.session.LiteralTimeZone = step.LiteralTimeZone
	prepared, description, err := w.describeStatement(entry, entry.definition.ParameterTypes)
	if err != nil {
		return nil, err
	}
	isPinned, parameterTypes, columnsHash := step.IsPinned, step.ParameterTypes, step.ColumnsHash
	if step.PinnedByStep > 0 {
		pinned := w.descriptions[step.PinnedByStep-1]
		isPinned = true
		parameterTypes = pinned.ParameterTypes
		columnsHash = pinned.ColumnsHash
	}
	if isPinned && !bytes.Equal(parameterTypes, description.ParameterTypes) {
		prepared, description, err = w.describeStatement(entry, restoreDomains(protocol.DecodeTypes(parameterTypes), prepared.ParameterTypes))
		if err != nil {
			return nil, err
		}
	}
	if isPinned && !description.HasSameColumns(columnsHash) {
		changed := sqlerr.New(sqlerr.FeatureNotSupported, "cached plan must not change result type")
		changed.Routine = "RevalidateCachedQuery" // JDBC prepares the statement again if it finds this
		return nil, changed
	}
	w.descriptions[w.nextStep] = description
	return prepared, nil
}

// restoreDomains replaces each of described, the base types that a client was told, by the domain over it in inferred, if any.
func restoreDomains(described []types.OID, inferred []*types.Type) []types.OID {
	for index, parameterType := range inferred[:min(len(described), len(inferred))] {
		if parameterType.OID == described[index] {
			described[index] = parameterType.GetDeclaredOID()
		}
	}
	return described
}

func (w *worker) describeStatement(entry *statement, parameterTypes []types.OID) (*sql.Statement, *protocol.Description, error) {
	var previous *sql.Statement
	described := entry.latest.Load()
	if described != nil {
		previous = described.prepared.Value()
	}
	if previous != nil && previous.IsCurrent(w.txn, &w.session, entry.definition.Text, parameterTypes) {
		return previous, described.description, nil
	}
	admission.ChargeBytes(w.ctx, len(entry.definition.Text))
	prepared, err := w.server.config.Engine.PrepareContext(w.ctx, w.txn, &w.session, entry.definition.Text, parameterTypes)
	if err != nil {
		return nil, nil, err
	}
	if previous != prepared {
		described = &describedStatement{weak.Make(prepared), protocol.NewDescription(prepared.ParameterTypes, entry.definition.ParameterTypes, prepared.Columns)}
		entry.latest.Store(described)
	}
	return prepared, described.description, nil
}

func (w *worker) executeStatement(step *protocol.Step, prepared *sql.Statement) error {
	out := &w.output
	if prepared.IsEmpty {
		out.buffer = pgwire.BeginMessage(out.buffer, pgwire.EmptyQueryResponse)
		return nil
	}
	if step.Cursor != 0 && (step.RowLimit == 0 || prepared.IsQuery()) {
		return w.openCursor(step, prepared)
	}
	if prepared.IsStandalone && !w.isAlone() {
		return sqlerr.New(sqlerr.ActiveSQLTransaction, "this statement cannot run inside a transaction block")
	}
	return w.executeBound(step, prepared)
}

// executeBound runs prepared with w.parameters.
func (w *worker) executeBound(step *protocol.Step, prepared *sql.Statement) error {
	out := &w.output
	request := sql.Request{Parameters: w.parameters, Rows: out, IsInTransactionBlock: !w.isAlone(), StartsPipeline: step.StartsPipeline}
	if step.Cursor != 0 && prepared.IsQuery() {
		request.ReportSettingRead = w.reportSettingRead
	}
	if prepared.IsStandalone {
		request.CommitProgress, request.ResumeToken = w.commitProgress, w.request.ResumeToken
	}
	out.columns = prepared.Columns
	out.formats = w.binding.ResultFormats
	out.portalState = portalState{isLimited: step.RowLimit > 0 || step.Cursor != 0, rowLimit: uint64(step.RowLimit), sideEffects: getSideEffects(prepared)}
	out.isQuery = prepared.IsQuery() || prepared.Copy != nil && prepared.Copy.IsQuery
	out.keepsFailedRows = prepared.IsQuery()
	ctx := w.ctx
	if out.isLimited && out.sideEffects == protocol.SideEffects_NONE {
		ctx, out.stop = context.WithCancel(ctx)
		defer out.stop()
	}
	if step.SendsRowDescription && prepared.Columns != nil {
		out.buffer = pgwire.AppendRowDescription(out.buffer, w.descriptions[w.nextStep].Columns, nil)
	}
	w.configureTransaction(prepared)
	if prepared.Copy != nil {
		out.beginCopy(prepared.Copy)
		request.CopyInput = (*copyInput)(out)
		request.CopyOutput = (*copyOutput)(out)
	}
	result, err := w.server.config.Engine.Execute(ctx, w.txn, &w.session, prepared, request)
	if err == nil && prepared.Copy != nil {
		err = out.endCopy(prepared.Copy)
	}
	if err != nil {
		return w.deferCursorError(err)
	}
	out.addCommandTag(result)
	return nil
}

// configureTransaction selects the optimizations for the execution of prepared.
func (w *worker) configureTransaction(prepared *sql.Statement) {
	// The input of COPY cannot be read again, and the commit of an open transaction cannot be retried.
	// A speculative operation waits for its locks after the statement has ended, where no timeout applies.
	hasTimeout := w.state.Current.StatementTimeout > 0 || w.state.Current.LockTimeout > 0
	w.txn.Speculate(prepared.Copy == nil && !hasTimeout && (w.canRerun() || !w.request.IsLast))
	mayWrite := !w.state.Current.IsReadOnly && (prepared.MayWrite() || !w.isAlone())
	w.txn.AllowAdaptiveLocks(mayWrite)
	if !mayWrite {
		w.conflicts.updatedIndexes = 0 // they may be those of the connection's previous transaction
	}
}

func getSideEffects(prepared *sql.Statement) protocol.SideEffects {
	switch {
	case !prepared.IsQuery():
		return protocol.SideEffects_WRITES
	case prepared.HasSideEffects():
		return protocol.SideEffects_POSSIBLE
	}
	return protocol.SideEffects_NONE
}

// isAlone reports whether the current step is the only one that its transaction executes.
func (w *worker) isAlone() bool {
	current := w.request.Steps[w.nextStep]
	return w.request.IsFirst && w.request.IsLast && !w.request.IsBlock &&
		!slices.ContainsFunc(w.request.Steps, func(step *protocol.Step) bool { return step != current && !step.IsDescribeOnly })
}

// bindParameters sets w.parameters, and returns the statement to execute with them.
func (w *worker) bindParameters(step *protocol.Step, prepared *sql.Statement) (*sql.Statement, error) {
	w.parameters = w.parameters[:0]
	admission.ChargeBytes(w.ctx, len(step.Binding))
	if err := w.binding.Decode(step.Binding); err != nil {
		return nil, err
	}
	if len(step.Arguments) > 0 {
		if err := w.evaluateArguments(step.Arguments, prepared); err != nil {
			return nil, err
		}
		current, err := w.prepareStatement(step)
		if err != nil {
			return nil, err
		}
		return current, w.server.config.Engine.CheckParameters(w.ctx, w.txn, &w.session, current, w.parameters)
	}
	if len(step.Binding) == 0 && len(prepared.ParameterTypes) > 0 {
		return nil, sqlerr.New(sqlerr.UndefinedParameter, "there is no parameter $%d", len(prepared.ParameterTypes))
	}
	if err := w.binding.CheckCounts(len(prepared.ParameterTypes), len(prepared.Columns)); err != nil {
		return nil, err
	}
	environment := w.server.config.Engine.GetEnvironment(&w.session, prepared)
	for index, data := range w.binding.Parameters {
		if value, isBound, err := decodeBoundEnum(step.BoundParameters, index, prepared.ParameterTypes[index]); isBound {
			if w.parameters = append(w.parameters, value); err != nil {
				return nil, err
			}
			continue
		}
		value, err := w.server.config.Engine.ParseParameter(w.ctx, prepared.ParameterTypes[index], data, w.binding.ParameterFormats.IsBinary(index), environment)
		if err != nil {
			return nil, sqlerr.Convert(err).WithContext("portal parameter $%d", index+1)
		}
		w.parameters = append(w.parameters, value)
	}
	if err := checkBoundComposites(step.BoundParameters, prepared.ParameterTypes, w.parameters); err != nil {
		return nil, err
	}
	return prepared, w.server.config.Engine.CheckParameters(w.ctx, w.txn, &w.session, prepared, w.parameters)
}

// evaluateArguments sets w.parameters to the values of the expressions of an EXECUTE statement.
func (w *worker) evaluateArguments(messages []*protocol.Argument, prepared *sql.Statement) error {
	arguments := make([]sql.Argument, len(messages))
	for index, message := range messages {
		arguments[index] = sql.Argument{Expression: message.Expression, TypeName: message.TypeName}
	}
	w.session.LiteralTimeZone = ""
	values, err := w.server.config.Engine.EvaluateArguments(w.ctx, w.txn, &w.session, prepared, arguments)
	if err != nil {
		report := sqlerr.Convert(err)
		report.Position = 0
		return report
	}
	w.parameters = append(w.parameters, values...)
	return nil
}
