package query

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	sqlcopy "spate/internal/sql/copy"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/plan"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Program is a compiled statement or expression. It is safe for concurrent use.
type Program struct {
	// ParameterTypes is set for a client's statement.
	ParameterTypes []*types.Type
	// ParameterCheck checks the domains of those parameters. It is nil if they have none.
	ParameterCheck *Program
	// Columns is nil if the statement returns no rows.
	Columns []types.Field
	// IsStandalone is set if the statement cannot run inside a transaction block.
	IsStandalone bool
	// Copy is set for COPY.
	Copy *sqlcopy.Description
	// IsReadOnlyExport is set for COPY TO of a table, or of a query that is not volatile.
	IsReadOnlyExport bool

	// command is the command tag, or empty if run sets Runtime.command.
	command string
	run     exec.Step
	// value is set instead of run in an expression.
	value  *tree.Expression
	linked exec.Program

	// variants is nil unless the plan depends on statistics. assumptions holds the estimates on which a variant rests.
	variants    *variantSet
	assumptions []plan.Assumption
	// prefetchCredit is the number of further executions that prefetch known keys and those of foreign keys.
	prefetchCredit atomic.Int32

	namespace    *bind.Namespace
	dependencies []kv.ObjectID
	heldRowTypes []kv.ObjectID
	heldObjects  []kv.ObjectID
	// writtenTables holds the targets of data changes, and rowLockedTables those of locking clauses.
	writtenTables, rowLockedTables []kv.ObjectID
	slotCount, stateCount          int
	nodeCount                      int
	stackBytes                     int64
	writeCommand                   string
	denial                         *sqlerr.Error
	conversions                    []bind.LiteralConversion
	// hasBatch is set if the program changes rows, and mayWrite also if a routine that it calls can.
	hasBatch, mayWrite bool
	// isPlainDelete is set for a DELETE without another modification or a volatile routine.
	isPlainDelete  bool
	isVolatile     bool
	hasSideEffects bool
	// isLoop is set for the query of a FOR loop or of OPEN that runs only as far as its rows are fetched.
	isLoop bool
	// isSorted is the result of IsSorted, and isRoutineCursor is as in bind.Binder.
	isSorted, isRoutineCursor bool
	// cursorExpressions is set for the query of a PL/pgSQL cursor. See CheckConstants.
	cursorExpressions []*tree.Expression
	// setsRowCount is the result of SetsRowCount.
	setsRowCount bool
	frames       sync.Pool
	// usedRelations holds the relations that the program reads or writes.
	usedRelations []types.OID
	// trackedTables holds the targets of upserts and locking clauses, if a routine can change them meanwhile.
	trackedTables []types.OID
	// maxRowCount bounds the rows of the result if it is positive.
	maxRowCount int64
}

// EstimateSize returns the approximate bytes of memory that p retains.
func (p *Program) EstimateSize() int {
	size := 4096 + tree.NodeBytes*p.nodeCount
	if p.variants != nil {
		size *= maxVariants / 2
	}
	return size
}

// compile runs fill, which fills in the program, and completes the result.
func (c *compiler) compile(fill func(p *Program)) (*Program, error) {
	p := &Program{namespace: c.Namespace}
	c.program = p
	p.linked.NewLiteralEnvironment = func(f *exec.Frame) builtin.Session {
		return &environmentProbe{Runtime: getRuntime(f), namespace: p.namespace, zone: f.LiteralZone}
	}
	if err := failure.Catch(func() {
		fill(p)
		c.planStatement(nil, nil)
		for index, parameterType := range c.ParameterTypes {
			if parameterType == nil {
				panic(failure.New(sqlerr.IndeterminateDatatype, "could not determine data type of parameter $%d", index+1))
			}
		}
	}); err != nil {
		return nil, err
	}
	p.ParameterTypes, p.dependencies, p.writeCommand = c.ParameterTypes, c.Dependencies, c.WriteCommand
	p.slotCount, p.stateCount, p.nodeCount = c.SlotCount, c.StateCount, c.NodeCount
	p.hasBatch, p.denial, p.heldRowTypes = len(c.TargetTables) > 0, c.Denial, c.HeldRowTypes
	p.heldObjects = slices.Concat(c.HeldRowTypes, c.HeldTables)
	p.writtenTables = collect.Map(slices.Concat(c.TargetTables, c.LoadedTables), (*catalog.Table).GetObjectID)
	p.rowLockedTables = collect.Map(c.LockingClauseTables, (*catalog.Table).GetObjectID)
	p.usedRelations, p.assumptions, p.isRoutineCursor = c.UsedRelations, c.planned.Assumptions, c.IsRoutineCursor
	p.mayWrite = p.mayWrite || p.hasBatch || c.CallsVolatileRoutine
	p.isPlainDelete = p.command == "DELETE" && len(c.TargetTables) == 1 && !c.CallsVolatileRoutine
	p.isVolatile = p.mayWrite || c.effects.HasVolatilePart()
	if c.CallsVolatileRoutine {
		p.trackedTables = collect.Map(slices.Concat(c.UpsertTables, c.LockingClauseTables), func(t *catalog.Table) types.OID { return t.OID })
	}
	p.hasSideEffects = p.mayWrite || c.effects.DependsOnTiming()
	p.stackBytes = c.estimateStack()
	// Some closures refer to the compiler, and must not keep the state of this session alive.
	*c = compiler{}
	return p, nil
}

// compileStatement compiles any statement into p.
func (c *compiler) compileStatement(p *Program, node *ast.Node) {
	if !c.compileUtility(p, node) {
		c.IsRoutineCursor = c.rowUsage.IsLoop || c.rowUsage.IsCursor
		q := c.BindRoot(node)
		c.compileQuery(p, q, c.applyRowUsage(p, q))
		c.chooseIncrementalEvaluation(p, q)
	}
}

// compileQuery makes p send the rows of q to its sink.
func (c *compiler) compileQuery(p *Program, q *tree.Query, demand *plan.Demand) {
	c.ResolveColumnTypes(q)
	c.effects = q.Effects
	c.planStatement(q, demand)
	p.command = q.Command
	if q.Command == "" {
		p.command = "SELECT"
	}
	if q.Command == "" || q.HasReturning {
		p.Columns = c.GetResultFields(q.Columns)
	}
	values := tree.GetValues(q.Columns)
	output := tree.NewSlotRange(c.AllocateSlots(len(values)), len(values))
	isFull, canStop, returnsRows := exec.NewStopSignal(), q.Command == "", p.Columns != nil
	root := c.planned.Root
	if root.IsSingleRow {
		p.maxRowCount = 1
	} else if q.Limit != nil && q.Limit.Kind == tree.ConstantKind && !q.Limit.Value.IsNull() && !q.WithTies {
		p.maxRowCount = q.Limit.Value.Int()
	}
	run := c.builder.Build(root, func(f *exec.Frame) error {
		f.RowCount++
		row := f.GetRange(output)
		if err := f.EvaluateAll(values, row); err != nil || f.Sink == nil || !returnsRows {
			return err
		}
		hasCapacity, err := f.Sink.AddRow(row)
		if err != nil || hasCapacity || p.isLoop && p.runLoopBody(f) {
			return err
		}
		if f.Sink = nil; canStop {
			return isFull
		}
		return nil
	})
	run = c.withConstantCheck(q, run)
	finalizers := p.linked.Finalizers
	runAll := c.withChangeTracking(func(f *exec.Frame) error {
		err := exec.IgnoreSignal(run(f), isFull)
		for index := 0; err == nil && index < len(finalizers); index++ {
			err = finalizers[index](f)
		}
		return err
	})
	p.run = func(f *exec.Frame) error {
		err := runAll(f)
		if f.Batch == nil {
			return err
		}
		if err == nil {
			return f.Batch.Finish()
		}
		return preferEarlierError(f, err)
	}
}

// preferEarlierError returns the unique violation of a buffered row if err is an error in a later row.
func preferEarlierError(f *exec.Frame, err error) error {
	if exec.IsDataError(err) {
		if earlier := f.Batch.Flush(); earlier != nil {
			return earlier
		}
	}
	return err
}

// start returns a frame for one execution, which finish ends.
func (p *Program) start(r *Runtime, parameters []types.Value) (*exec.Frame, error) {
	if p.writeCommand != "" {
		if err := cmp.Or(r.checkWritable(p.writeCommand), r.checkWithinSchemaChange(p)); err != nil {
			return nil, err
		}
	}
	if p.denial == nil {
		if err := p.useTables(r); err != nil {
			return nil, err
		}
	}
	if len(p.heldObjects) > 0 && p.denial == nil {
		if err := r.Txn.HoldCatalog(r.Context, p.heldObjects); err != nil {
			return nil, err
		}
		r.Txn.UseCatalog(p.heldRowTypes)
	}
	if err := r.Txn.SyncWithLockHolders(r.Context); err != nil {
		return nil, err
	}
	r.Txn.UseCatalog(p.dependencies)
	if p.denial != nil {
		return nil, new(*p.denial) // callers add context
	}
	if err := r.growStack(p.stackBytes); err != nil {
		return nil, err
	}
	f := p.acquireFrame(r, parameters)
	r.running = append(r.running, p)
	if !r.isPinned {
		if r.before = 0; p.mayWrite || p.isLoop { // The query of a loop must not see the writes of the body.
			r.before = r.Txn.CreateSavepoint()
		}
	}
	if p.isRoutineCursor {
		f.LiteralZone = r.session.GetTimeZone()
	}
	if f.Before = r.before; p.hasBatch {
		f.Batch.Start(r)
	}
	if p.isPlainDelete {
		f.Batch.EnableReferenceRounds(r.engine.memoryLimit, &r.before)
	}
	return f, nil
}

// useTables waits for LOCK TABLE. As in PostgreSQL, NOWAIT and SKIP LOCKED apply only to rows.
func (p *Program) useTables(r *Runtime) error {
	for _, id := range p.writtenTables {
		if err := table.CheckPublishedWrite(r, id); err != nil {
			return err
		} else if err := r.Txn.UseTable(r.Context, id, kv.WritesRows, kv.Block); err != nil {
			return err
		}
	}
	for _, id := range p.rowLockedTables {
		if err := r.Txn.UseTable(r.Context, id, kv.LocksRows, kv.Block); err != nil {
			return err
		}
	}
	return nil
}

func (p *Program) acquireFrame(r *Runtime, parameters []types.Value) *exec.Frame {
	f, _ := p.frames.Get().(*exec.Frame)
	if f == nil {
		f = &exec.Frame{Program: &p.linked}
		f.GrowTo(p.slotCount, p.stateCount)
		if p.hasBatch {
			f.Batch = new(table.Batch)
		}
	}
	f.Execution, f.Parameters, f.RowCount, f.CallerBefore = &r.Execution, parameters, 0, r.before
	return f
}

func (p *Program) finish(f *exec.Frame) {
	r := getRuntime(f)
	r.shrinkStack(p.stackBytes)
	r.running = r.running[:len(r.running)-1]
	if len(p.trackedTables) > 0 || f.IsCursor {
		r.discardTrackedChanges()
	}
	p.releaseFrame(f)
}

func (p *Program) releaseFrame(f *exec.Frame) {
	f.ResetStates()
	if f.Batch != nil {
		f.Batch.Close()
	}
	getRuntime(f).before = f.CallerBefore
	f.Execution, f.Parameters, f.Sink, f.AwaitedStatistics, f.LiteralZone, f.IsCursor = nil, nil, nil, nil, nil, false
	p.frames.Put(f)
}

// GetColumns implements plpgsql.Statement.
func (p *Program) GetColumns() []types.Field { return p.Columns }

// Run implements plpgsql.Statement. host is a *Runtime, and sink may be nil.
func (p *Program) Run(host plpgsql.Host, parameters []types.Value, sink plpgsql.RowSink) (rowCount int64, err error) {
	p = p.selectVariant(host.(*Runtime), parameters)
	f, err := p.start(host.(*Runtime), parameters)
	if err != nil {
		return 0, err
	}
	return p.runFrame(f, sink)
}

func (p *Program) runFrame(f *exec.Frame, sink plpgsql.RowSink) (rowCount int64, err error) {
	f.Sink = sink
	if err = p.runWithPrefetch(f); err != nil {
		err = getRuntime(f).hideRowValues(err)
	}
	rowCount = f.RowCount
	p.finish(f)
	return rowCount, err
}

// GetType implements plpgsql.Expression and table.Expression.
func (p *Program) GetType() *types.Type { return p.value.ValueType }

// GetVolatility implements table.Expression.
func (p *Program) GetVolatility() builtin.Volatility { return p.value.DeclaredVolatility }

// MayUseSequence implements table.Expression.
func (p *Program) MayUseSequence() bool {
	return p.value.HasSideEffects() || p.value.MayReadSequenceValue()
}

// Evaluate implements plpgsql.Expression. host is a *Runtime.
func (p *Program) Evaluate(host plpgsql.Host, parameters []types.Value) (types.Value, error) {
	return p.evaluate(host.(*Runtime), parameters)
}

func (p *Program) evaluate(r *Runtime, parameters []types.Value) (types.Value, error) {
	if p.slotCount+p.stateCount+len(p.dependencies)+len(p.heldRowTypes) == 0 {
		if err := r.growStack(p.stackBytes); err != nil {
			return types.Null, err
		}
		enclosing := r.scratch.Parameters
		r.scratch.Parameters = parameters
		value, err := r.scratch.Evaluate(p.value)
		r.scratch.Parameters = enclosing
		r.shrinkStack(p.stackBytes)
		return value, err
	}
	p = p.selectVariant(r, parameters)
	f, err := p.start(r, parameters)
	if err != nil {
		return types.Null, err
	}
	value, err := f.Evaluate(p.value)
	p.finish(f)
	return value, err
}

// rowExpression is a table.Expression. The columns of the row are the parameters of the program.
type rowExpression struct{ *Program }

func (e rowExpression) Evaluate(session builtin.Session, row []types.Value) (types.Value, error) {
	r := session.(*Runtime)
	// The expression is part of the statement that writes the row, so its STABLE routines do not see that statement's writes.
	wasPinned, wasImmutable := r.isPinned, r.isInImmutableExpression
	r.isInImmutableExpression = wasImmutable || e.GetVolatility() == builtin.Immutable
	if last := len(r.running) - 1; last >= 0 && (r.running[last].hasBatch || r.running[last].Copy != nil) {
		r.isPinned = true
	}
	names := &r.ownerNames
	wasImplicit, wasExpression := names.isImplicit, names.isExpression
	names.isImplicit, names.isExpression = r.definer != 0, r.definer != 0
	value, err := e.evaluate(r, row)
	r.isPinned, r.isInImmutableExpression, names.isImplicit, names.isExpression = wasPinned, wasImmutable, wasImplicit, wasExpression
	return value, err
}
