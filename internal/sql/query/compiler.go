package query

import (
	"context"
	"time"
	"unicode/utf8"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/statistics"
	"spate/internal/sql/types"
)

// Limits on one compiled statement.
const (
	maxBindDepth       = 1000
	maxExpressionNodes = 2 << 20
	maxRelations       = 1000
	maxColumns         = 1664
	maxParameters      = 65535
	// maxNestedFields bounds the time of the functions that visit each field of a row type.
	maxNestedFields = 1 << 14
	// maxWork bounds the steps of the searches that take more than linear time.
	maxWork = 20_000_000
)

// compiler holds the state of the compilation of one statement.
//
// Compilation has two phases. Binding resolves names and types, and turns each scalar expression into
// a closure. Planning then chooses the operators and links them into closures. Both report an error by
// panicking with a compileFailure, which catchFailure recovers.
type compiler struct {
	// ctx ends the compilation. It is nil for stored text, after whose errors some callers continue.
	ctx       context.Context
	runtime   *Runtime
	namespace *namespace
	// relationAccess is that of the current role, or of the owner of the view that is being bound.
	relationAccess *catalog.Access
	// denial reports the first privilege that the statement lacks.
	denial *sqlerr.Error
	// text is the client's statement, for error positions. It is empty in any other statement.
	text string

	// parameterTypes holds nil for a parameter that is not inferred yet.
	parameterTypes []*types.Type
	// infersParameters is set in a client's statement, and variables in that of a routine.
	infersParameters bool
	variables        plpgsql.Scope
	rowUsage         plpgsql.RowUsage
	// fetchedQuery has its demand from rowUsage. As in PostgreSQL, its plan is still the cheapest for all rows.
	fetchedQuery *query
	// pinsLiterals replaces, in the syntax tree, each literal whose value depends on the session by one that does not.
	pinsLiterals bool
	// stored is the text from the catalog that is being bound, if any.
	stored *catalog.Expression
	// bindings, unless it is nil, receives the meaning of each name.
	bindings *catalog.Bindings
	// slotColumns maps the slots of the tables that bindings reports to their columns.
	slotColumns map[int]catalog.ColumnUse
	// projectedFields holds the columns of the projections that are bound so far.
	projectedFields map[projectionKey][]projectedField
	// isInspecting is set if stored text is compiled only for its bindings. It may use the temporary tables of another session.
	isInspecting bool
	// template is set if literals become parameters.
	template *template
	// literalRows, if not nil, replaces the VALUES list of the statement, which is an INSERT.
	literalRows *parser.LiteralRows

	tableSources                    []*tableSource
	slotCount, stateCount           int
	depth, nodeCount, relationCount int
	work                            int
	// checkedNodeCount is nodeCount at the last check for cancellation.
	checkedNodeCount int
	// maxDepth is the highest depth so far, and operatorCount the number of operators built.
	maxDepth, operatorCount int
	// foldingDuration is the time that the evaluation of constants has taken.
	foldingDuration time.Duration
	// orderDependentCount increases whenever a query with dependsOnPlan is bound or inlined.
	orderDependentCount int
	// volatileCount counts the volatile calls, row locks and writes bound so far.
	volatileCount int
	// randomCount is the part of volatileCount with builtin.Function.IsRandom.
	randomCount int
	// sideEffectCount increases whenever a side effect, or a reference to a WITH query that has one, is bound.
	sideEffectCount int
	// modificationCount counts the INSERT, UPDATE and DELETE operations.
	modificationCount int
	// targetTables holds the table of each of them, and lockedTables those whose existing rows the statement locks exclusively.
	targetTables, lockedTables []*catalog.Table
	readSites                  map[readSiteKey]kv.ReadSite
	// writeCommand names the first operation that a read-only transaction refuses.
	writeCommand   string
	callsSetConfig bool
	// callsVolatileRoutine is set if a stored routine may write while the statement runs.
	callsVolatileRoutine bool
	dependencies         []kv.ObjectID
	heldRowTypes         []kv.ObjectID
	heldTables           []kv.ObjectID
	usedRelations        []types.OID
	activeViews          []*catalog.View

	// deferred holds the planning of subqueries, which waits until the whole statement is bound.
	deferred []func()
	// finalizers run the data-modifying WITH queries that the statement has not read.
	finalizers []step
	subplans   []*plan
	// changedRows holds the keys of the rows that the statement has changed, if it must not change one twice.
	changedRows *stateKey[keyTable]
	// locksAfterChange is set if a rowLock followsChange, and so needs changedRows.
	locksAfterChange bool
	// mergeActionName is set while the RETURNING list of the MERGE at mergeLevel is bound.
	mergeActionName *expression
	mergeLevel      *queryLevel
	// changedTables holds the targets of UPDATE, DELETE and MERGE.
	changedTables []*catalog.Table
	// upsertTables holds the targets of ON CONFLICT DO UPDATE.
	upsertTables []*catalog.Table
	// earlierTargets holds the targets of the data changes that are completely bound.
	earlierTargets []*catalog.Table
	// lockingClauseTables holds the tables of FOR UPDATE and the weaker clauses.
	lockingClauseTables []*catalog.Table
	// planningFrame holds the parameters for which a variant is planned. Without it, estimates use no statistics.
	planningFrame *frame
	assumptions   []assumption
	// estimatedTables holds the statistics that the estimates need.
	estimatedTables []*statistics.Table
	// knownKeyScans holds the scans of one key that is known before the statement runs.
	knownKeyScans []*tableScan
	// countsRows is set by EXPLAIN ANALYZE.
	countsRows bool
	foldFrame  frame
}

type compileFailure struct{ err error }

// catchFailure runs compile and returns the error with which it failed, if any.
func catchFailure(compile func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case compileFailure:
			err = recovered.err
		default:
			panic(recovered)
		}
	}()
	compile()
	return nil
}

func raiseIfError(err error) {
	if err != nil {
		panic(compileFailure{err})
	}
}

func must[T any](value T, err error) T {
	raiseIfError(err)
	return value
}

// newFailure returns the argument of panic that ends compilation with an error.
func newFailure(code sqlerr.Code, format string, arguments ...any) compileFailure {
	return compileFailure{sqlerr.New(code, format, arguments...)}
}

func newUnsupported(format string, arguments ...any) compileFailure {
	return compileFailure{sqlerr.NewUnsupported(format, arguments...)}
}

// checkAt is check for an error that refers to a byte offset in the statement.
func (c *compiler) checkAt(location int32, err error) {
	if err != nil {
		panic(c.newFailureAt(location, sqlerr.Convert(err)))
	}
}

func (c *compiler) newFailureAt(location int32, err *sqlerr.Error) compileFailure {
	if location >= 0 && int(location) < len(c.text) && len(c.activeViews) == 0 {
		err = err.WithPosition(utf8.RuneCountInString(c.text[:location]) + 1)
	}
	return compileFailure{err}
}

// enter counts one level of recursion, which leave ends.
func (c *compiler) enter() {
	if c.nodeCount++; c.nodeCount-c.checkedNodeCount >= nodesPerCheck {
		c.checkedNodeCount = c.nodeCount
		c.checkCancellation()
	}
	if c.depth++; c.depth > maxBindDepth {
		panic(newFailure(sqlerr.StatementTooComplex, "statement nesting exceeds the limit of %d levels", maxBindDepth))
	}
	c.maxDepth = max(c.maxDepth, c.depth)
	checkNodeCount(c.nodeCount)
}

func (c *compiler) leave() { c.depth-- }

// addWork counts steps that are about to run.
func (c *compiler) addWork(steps int) {
	if (c.work+steps)/workPerCheck > c.work/workPerCheck {
		c.checkCancellation()
	}
	if c.work += steps; c.work > maxWork {
		panic(newFailure(sqlerr.StatementTooComplex, "statement exceeds the limit of %d planning steps", maxWork))
	}
}

func checkNodeCount(count int) {
	if count > maxExpressionNodes {
		panic(newFailure(sqlerr.StatementTooComplex, "statement exceeds the limit of %d expression nodes", maxExpressionNodes))
	}
}

// allocateSlots returns the first of count consecutive new slots.
func (c *compiler) allocateSlots(count int) int {
	c.slotCount += count
	checkNodeCount(c.slotCount)
	return c.slotCount - count
}

func (c *compiler) addDependency(object catalog.Object) {
	if index, ok := object.(*catalog.Index); ok {
		object = index.Table
	}
	if object == nil || object.GetHeader().OID < catalog.FirstUserOID {
		return
	}
	c.dependencies = appendMissing(c.dependencies, object.GetHeader().GetObjectID())
}

// addNamedDependency is addDependency for the result of a lookup by name. schema is the qualifier of that name, or empty.
func (c *compiler) addNamedDependency(schema string, object catalog.Object) {
	c.addDependency(object)
	c.dependencies = appendMissing(c.dependencies, c.namespace.listNamesOf(schema, object)...)
}

// recordWrite records an operation that writes or locks rows.
func (c *compiler) recordWrite(command string) {
	c.volatileCount++
	c.sideEffectCount++
	if c.writeCommand == "" {
		c.writeCommand = command
	}
}

func (c *compiler) runDeferred() {
	for len(c.deferred) > 0 {
		last := len(c.deferred) - 1
		run := c.deferred[last]
		c.deferred = c.deferred[:last]
		run()
	}
}
