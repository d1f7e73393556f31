package query

import (
	"cmp"
	"context"
	"strings"
	"time"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/bind"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/exec"
	"spate/internal/sql/plan"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Runtime is the state of one client statement, with the routines that it calls. It is the Host of
// packages builtin, plpgsql, table, ddl, copy and pgcatalog.
type Runtime struct {
	statementState
	engine    *Engine
	callStack plpgsql.CallStack
	// scratch evaluates the expressions that need no slot.
	scratch    exec.Frame
	keyBuffers plan.KeyBuffers
	// running holds the programs that have started and not finished, outermost first.
	running []*Program
}

type statementState struct {
	exec.Execution
	session *Session
	request Request
	// compilationContext may be set if ctx is FoldingContext.
	compilationContext context.Context
	// command is the tag of the last schema change.
	command      string
	splitRoutes  table.SplitRoutes
	schemaChange ddl.Progress
	// innerQueryScope belongs to the running schema change.
	innerQueryScope innerQueryScope

	// namespace belongs to catalogSource and the search path. It is nil until it is needed.
	namespace     *bind.Namespace
	catalogSource *kv.Catalog
	pathState
	// definer is the owner of the running routine if that is SECURITY DEFINER.
	definer types.OID

	// before is Frame.Before of the running statement. isPinned makes nested statements share it, as
	// those of a STABLE or IMMUTABLE routine do.
	before                        kv.Savepoint
	isPinned                      bool
	pinnedCatalog, earlierCatalog pinnedCatalog
	// isInImmutableExpression is set while a stored expression runs whose value must be the same in all sessions.
	isInImmutableExpression bool
	// uncheckedDepth is callDepth+1 of the running call of RunWithoutDomainChecks, or 0.
	uncheckedDepth int
	// areBodiesUnchecked extends that call to the routines that it runs, until one enters an exception block.
	areBodiesUnchecked bool
	// checkedParameters counts the parameters that passed a volatile check before the statement, and that it has not checked again.
	checkedParameters map[domainValue]int
	// usesZoneAbbreviations is set by GetAbbreviationZone.
	usesZoneAbbreviations bool
	childCaches           table.ChildCaches
	// trackedTargets holds the running calls of TrackRoutineChanges, outermost first.
	trackedTargets []trackedTargets
	// heldPrograms holds the unfinished queries of the open cursors of routines.
	heldPrograms []*Program
	settingReads settingReads
	// exceptionDepth counts the open exception blocks, and blockLocks holds the advisory locks that a cursor's query has taken in them.
	exceptionDepth int
	blockLocks     []blockLock

	callDepth int
	resourceUsage
}

type pathState struct {
	// routinePath replaces the session's search_path while a routine with a SET clause runs. Otherwise it is nil.
	routinePath catalog.SearchPath
	// hidesTemporarySchema removes the session's temporary schema from every search path.
	hidesTemporarySchema bool
	// pathChangeCount counts the calls of set_config for search_path that were not local.
	pathChangeCount int
	ownerNames      ownerNames
}

func (r *Runtime) checkWritable(command string) error {
	if err := r.checkVolatileCaller(command); err != nil {
		return err
	}
	return r.checkReadOnly(command)
}

func (r *Runtime) checkVolatileCaller(command string) error {
	if r.isPinned {
		return sqlerr.New(sqlerr.FeatureNotSupported, "%s is not allowed in a non-volatile function", command)
	}
	return nil
}

func (r *Runtime) checkReadOnly(command string) error {
	if r.session.ReadOnly {
		return sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

func (r *Runtime) getNamespace() (*bind.Namespace, error) {
	source, err := r.getPlanCatalog()
	if err != nil {
		return nil, err
	}
	if r.namespace == nil || source != r.catalogSource {
		version, err := r.decodeCatalog(source)
		if err != nil {
			return nil, err
		}
		access, err := r.resolveAccess(version)
		if err != nil {
			return nil, err
		}
		path := r.routinePath.WithUser(access.Role.Name)
		if path == nil {
			path = catalog.ParseSearchPath(r.session.GetSearchPath(), access.Role.Name)
		}
		name := r.session.GetTemporarySchema()
		if r.hidesTemporarySchema {
			name = ""
		}
		path, limits := r.limitNames(version, path.WithTemporarySchema(name))
		if name != "" {
			// Without the error, a name could resolve to a permanent table in place of a temporary one.
			if own := version.FindTemporarySchema(catalog.SearchPath{name}); own == nil || own.Session.ProcessID != r.session.ProcessID {
				return nil, sqlerr.New(sqlerr.InvalidSchemaName, `this session has no temporary schema "%s"`, name).WithHint("Run DISCARD ALL.")
			}
		}
		r.namespace, r.catalogSource = bind.GetLimitedNamespace(version, path, access, r.session.GetAbbreviationConflict(), limits), source
	}
	return r.namespace, nil
}

// compile runs fill with a compiler for names, or for the current namespace if names is nil.
func (r *Runtime) compile(names *bind.Namespace, fill func(c *compiler, p *Program)) (_ *Program, err error) {
	if names == nil {
		if names, err = r.getNamespace(); err != nil {
			return nil, err
		}
	}
	p, err := r.compileSpeculatively(names, fill)
	if err != nil {
		r.declareCompilationError(names.Catalog)
	}
	return p, err
}

// declareCompilationError makes the transaction depend on everything in version, since a routine or a client can continue after the
// error. ADD COLUMN is additive, so it fails only the completed statements that have used the row type.
func (r *Runtime) declareCompilationError(version *catalog.Catalog) {
	r.UseWholeCatalog()
	r.Txn.UseCatalog(collect.Map(catalog.List[*catalog.Table](version), func(t *catalog.Table) kv.ObjectID { return catalog.GetRowTypeObjectID(t.OID) }))
}

// compileSpeculatively is compile with an error that adds no dependency to the transaction. After an error, the caller must discard it
// and use another compilation of the same statement with the same catalog, which declares the dependencies of the outcome.
func (r *Runtime) compileSpeculatively(names *bind.Namespace, fill func(c *compiler, p *Program)) (_ *Program, err error) {
	if names == nil {
		if names, err = r.getNamespace(); err != nil {
			return nil, err
		}
	}
	c := &compiler{Binder: bind.NewBinder(r, names), runtime: r}
	return c.compile(func(p *Program) { fill(c, p) })
}

// GetContext implements builtin.Session.
func (r *Runtime) GetContext() context.Context { return r.Context }

// GetTimeZone implements types.Environment.
func (r *Runtime) GetTimeZone() *time.Location {
	r.reportSettingRead("timezone")
	return r.session.GetTimeZone()
}

// GetAbbreviationZone implements types.AbbreviationEnvironment.
func (r *Runtime) GetAbbreviationZone() *time.Location {
	if r.usesZoneAbbreviations = true; r.isInImmutableExpression {
		return time.UTC
	}
	return r.session.GetTimeZone()
}

// GetTransactionTime implements types.Environment.
func (r *Runtime) GetTransactionTime() time.Time { return r.session.TransactionTime }

// GetStatementTime implements builtin.Session.
func (r *Runtime) GetStatementTime() time.Time { return r.session.StatementTime }

// GetDatabaseName implements builtin.Session.
func (r *Runtime) GetDatabaseName() string { return r.session.Database }

// GetSetting implements builtin.Session.
func (r *Runtime) GetSetting(name string) (value string, found bool) {
	name = strings.ToLower(name)
	if r.reportSettingRead(name); name != "search_path" {
		return r.session.GetSetting(name)
	}
	if r.routinePath != nil {
		return r.routinePath.String(), true
	}
	return r.session.GetSearchPath(), true
}

// SetSetting implements builtin.Session.
func (r *Runtime) SetSetting(name, value string, isLocal bool) error {
	if r.session.Settings == nil {
		return sqlerr.NewUnsupported("set_config in a session without settings")
	}
	if name = strings.ToLower(name); name == roleSetting {
		var err error
		if value, err = r.checkRoleSetting(value); err != nil {
			return err
		}
	} else if name == "session_authorization" { // it resets the role
		if _, err := r.checkRoleSetting("none"); err != nil {
			return err
		}
	}
	r.namespace = nil
	r.SettingChangeCount++
	if name != "search_path" || r.routinePath == nil {
		return r.session.Settings.SetSetting(name, value, isLocal)
	}
	if !isLocal {
		if err := r.session.Settings.SetSetting(name, value, false); err != nil {
			return err
		}
		r.pathChangeCount++
	}
	r.routinePath = catalog.ParseRoutinePath(value)
	return nil
}

// SaveSettings implements plpgsql.Host.
func (r *Runtime) SaveSettings() (restore func()) {
	if r.session.Settings == nil {
		return func() {}
	}
	path, restoreSession := r.pathState, r.session.Settings.SaveSettings()
	return func() {
		r.pathState = path
		restoreSession()
	}
}

// SendNotice implements plpgsql.Host and ddl.Host.
func (r *Runtime) SendNotice(notice *sqlerr.Error) {
	if r.session.SendNotice != nil {
		r.session.SendNotice(notice)
	}
}

// AdvanceSequence implements builtin.Session.
func (r *Runtime) AdvanceSequence(sequence types.OID) (int64, error) {
	if err := r.checkSequence(sequence, catalog.Usage|catalog.Update); err != nil {
		return 0, err
	}
	return r.AdvanceIdentity(sequence)
}

// AdvanceIdentity implements table.Host.
func (r *Runtime) AdvanceIdentity(sequence types.OID) (int64, error) {
	if err := r.checkReadOnly("nextval()"); err != nil {
		return 0, err
	}
	r.SequenceChangeCount++
	previous, isCalled, err := r.findSequenceValue(sequence)
	if err != nil {
		return 0, err
	}
	caller := table.SequenceCaller{
		Previous:      catalog.SequenceState{Value: previous.Value, IsCalled: isCalled},
		RequestNumber: r.session.Sequences.RequestNumber, HasSessionLocks: len(r.session.Locks.Held) > 0,
	}
	value, err := r.engine.sequences.Advance(r, sequence, caller, &r.SequenceUsage)
	if err == nil {
		r.session.Sequences.setValue(sequence, SequenceValue{value, previous.CreationID})
		r.session.Sequences.Last = sequence
	}
	return value, err
}

// findSequenceValue returns the currval of the sequence that has oid now. Without one, the result has only its CreationID.
func (r *Runtime) findSequenceValue(oid types.OID) (_ SequenceValue, found bool, _ error) {
	version, err := r.LoadCatalog()
	if err != nil {
		return SequenceValue{}, false, err
	}
	sequence, exists := version.GetObject(oid).(*catalog.Sequence)
	if !exists {
		return SequenceValue{}, false, nil
	}
	if value, found := r.session.Sequences.Values[oid]; found && value.CreationID == sequence.CreationID {
		return value, true, nil
	}
	return SequenceValue{CreationID: sequence.CreationID}, false, nil
}

func (s *SequenceState) setValue(sequence types.OID, value SequenceValue) {
	if s.Values == nil {
		s.Values = map[types.OID]SequenceValue{}
	}
	if s.Last == sequence && s.Values[sequence].CreationID != value.CreationID {
		s.Last = 0
	}
	s.Values[sequence], s.IsChanged = value, true
}

// GetSequenceValue implements builtin.Session.
func (r *Runtime) GetSequenceValue(sequence types.OID) (int64, error) {
	oid := cmp.Or(sequence, r.session.Sequences.Last)
	value, found, err := r.findSequenceValue(oid)
	if err == nil && !found && sequence == 0 {
		if oid != 0 {
			r.UseWholeCatalog() // The absence of the sequence must be validated.
		}
		return 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "lastval is not yet defined in this session")
	}
	if err = cmp.Or(err, r.checkSequence(oid, catalog.Usage|catalog.Select)); err != nil || found {
		return value.Value, err
	}
	return 0, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState,
		`currval of sequence "%s" is not yet defined in this session`, r.LookupObjectName(types.RegClass, sequence))
}

// SetSequenceValue implements builtin.Session.
func (r *Runtime) SetSequenceValue(sequence types.OID, value int64, isCalled bool) error {
	r.SequenceChangeCount++
	if err := cmp.Or(r.checkSequence(sequence, catalog.Update), r.checkReadOnly("setval()")); err != nil {
		return err
	}
	r.declareRunningWriters()
	err := table.SetSequenceValue(r, r.engine.sequences, sequence, value, isCalled)
	if err != nil || !isCalled {
		return err
	}
	previous, _, err := r.findSequenceValue(sequence)
	if err == nil {
		r.session.Sequences.setValue(sequence, SequenceValue{value, previous.CreationID})
	}
	return err
}

// GetSequences implements ddl.Host.
func (r *Runtime) GetSequences() *table.Sequences { return r.engine.sequences }

// LookupObjectID implements types.ObjectResolver.
func (r *Runtime) LookupObjectID(aliasType *types.Type, name string) (types.OID, error) {
	names, err := r.getNamespace()
	if err != nil {
		return 0, err
	}
	oid, err := names.GetResolver().LookupObjectID(aliasType, name)
	if err != nil {
		r.UseWholeCatalog()
	}
	r.Txn.UseCatalog(names.ListAliasDependencies(aliasType, oid))
	return oid, err
}

// LookupObjectName implements types.ObjectResolver.
func (r *Runtime) LookupObjectName(aliasType *types.Type, oid types.OID) string {
	names, err := r.getNamespace()
	if err != nil {
		return ""
	}
	r.Txn.UseCatalog(names.ListAliasDependencies(aliasType, oid))
	return names.GetResolver().LookupObjectName(aliasType, oid)
}

// GetTransaction implements table.Host.
func (r *Runtime) GetTransaction() kv.Txn { return r.Txn }

// LoadCatalog implements table.Host.
func (r *Runtime) LoadCatalog() (*catalog.Catalog, error) { return r.decodeCatalog(r.Txn.GetCatalog()) }

func (r *Runtime) decodeCatalog(source *kv.Catalog) (*catalog.Catalog, error) {
	version, err := r.engine.catalogs.Load(source)
	if err != nil {
		return nil, err
	}
	return version.SelectDatabase(cmp.Or(r.session.DatabaseOID, catalog.DatabaseOID))
}

// GetSearchPath implements table.Host.
func (r *Runtime) GetSearchPath() catalog.SearchPath {
	if names, err := r.getNamespace(); err == nil {
		return names.Path
	}
	return nil
}

// GetDeferredChecks implements table.Host.
func (r *Runtime) GetDeferredChecks() *table.DeferredChecks { return &r.getTransactionState().deferred }

// GetChildCaches implements table.Host.
func (r *Runtime) GetChildCaches() *table.ChildCaches { return &r.childCaches }

func (r *Runtime) getTransactionState() *transactionState {
	session := r.session
	if state := session.transaction; state == nil || state.txn != r.Txn || !state.startTime.Equal(session.TransactionTime) {
		session.transaction = &transactionState{txn: r.Txn, startTime: session.TransactionTime}
	}
	return session.transaction
}

// GetCatalogVersion implements plpgsql.Host.
func (r *Runtime) GetCatalogVersion() any {
	// After an error the version matches no earlier one, and the next compilation reports the error.
	names, _ := r.getNamespace()
	return names
}

// CreateSavepoint implements plpgsql.Host.
func (r *Runtime) CreateSavepoint() kv.Savepoint {
	r.areBodiesUnchecked = false // The result of the block can depend on a violation.
	r.exceptionDepth++
	return r.Txn.CreateSavepoint()
}

// RollbackTo implements plpgsql.Host.
func (r *Runtime) RollbackTo(ctx context.Context, savepoint kv.Savepoint) error {
	r.namespace = nil // The handler has restored search_path and role.
	r.session.RollBackTo(savepoint)
	r.dropBlockLocks(savepoint)
	return r.Txn.RollbackTo(ctx, savepoint)
}

// GetCallStack implements plpgsql.Host.
func (r *Runtime) GetCallStack() *plpgsql.CallStack { return &r.callStack }

// GetSplitRoutes implements table.SplitHost.
func (r *Runtime) GetSplitRoutes() *table.SplitRoutes { return &r.splitRoutes }

// getRuntime returns the runtime of which f is a frame.
func getRuntime(f *exec.Frame) *Runtime { return f.Execution.Host.(*Runtime) }

// GetExecution implements exec.Host.
func (r *Runtime) GetExecution() *exec.Execution { return &r.Execution }

// GetKeyBuffers implements exec.Host.
func (r *Runtime) GetKeyBuffers() *plan.KeyBuffers { return &r.keyBuffers }

// GetTableStatistics implements plan.Host.
func (r *Runtime) GetTableStatistics(definition *catalog.Table) *statistics.Table {
	return r.engine.getStatistics(definition)
}

// GetSwitches implements table.Host.
func (r *Runtime) GetSwitches() tuning.Switches { return r.engine.Switches }
