package query

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/plan"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// maxCallDepth bounds the nesting of stored routines.
const maxCallDepth = 1000

// routine is a stored function or procedure. Its body is compiled when it first runs, because
// it may call itself.
type routine struct {
	definition *catalog.Function
	// function calls the routine with its input arguments.
	function *builtin.Function
	// unchecked is function without the checks of domains.
	unchecked  builtin.Function
	isTrigger  bool
	procedural atomic.Pointer[proceduralBody]
	statements atomic.Pointer[[]routineStatement]
}

// proceduralBody is a PL/pgSQL body whose declarations were resolved in names. Stored text shares a routine among all roles
// and search paths.
type proceduralBody struct {
	*plpgsql.Routine
	names        *bind.Namespace
	dependencies []kv.ObjectID
}

// routineStatement is one statement of a routine in the language SQL.
type routineStatement struct {
	node    *ast.Node
	program *atomic.Pointer[Program]
}

// GetRoutine implements bind.Host.
func (*Runtime) GetRoutine(names *bind.Namespace, definition *catalog.Function, checkedTypes []*types.Type) *builtin.Function {
	var key any = definition.OID
	if rowTypes := listRowArguments(definition, checkedTypes); rowTypes != nil {
		key, definition = fmt.Sprint(definition.OID, rowTypes), withRowArguments(definition, checkedTypes)
	}
	existing, found := names.Routines.Load(key)
	if !found {
		created, stored := newRoutine(definition), tree.StoredRoutine{OID: definition.OID, HasVolatileAccess: names.Catalog.HasVolatileAccess(definition)}
		created.function.Definition, created.unchecked.Definition = stored, stored
		existing, _ = names.Routines.LoadOrStore(key, created)
	}
	t := existing.(*routine)
	if slices.Equal(checkedTypes, t.function.Arguments) {
		return t.function
	}
	function := t.unchecked
	addDomainChecks(&function, checkedTypes)
	return &function
}

// listRowArguments returns the OID of the type in argumentTypes for each input of definition, if one of type record is a named row there.
func listRowArguments(definition *catalog.Function, argumentTypes []*types.Type) []types.OID {
	if slices.EqualFunc(definition.GetInputTypes(), argumentTypes, (*types.Type).Is) {
		return nil
	}
	return collect.Map(argumentTypes, func(t *types.Type) types.OID { return t.OID })
}

// withRowArguments returns a copy of definition whose inputs of type record have the types in argumentTypes.
func withRowArguments(definition *catalog.Function, argumentTypes []*types.Type) *catalog.Function {
	specialized := *definition
	specialized.Arguments = collect.Map(definition.Arguments, func(declared *catalog.Argument) *catalog.Argument {
		argument := *declared
		if argument.IsInput() {
			if !argument.Type.Is(argumentTypes[0]) {
				argument.Type = argumentTypes[0]
			}
			argumentTypes = argumentTypes[1:]
		}
		return &argument
	})
	return &specialized
}

func newRoutine(definition *catalog.Function) *routine {
	result := definition.Result.Type
	created := &routine{definition: definition}
	created.function = &builtin.Function{
		Name: fmt.Sprint(definition.Name, " ", definition.OID), Arguments: definition.GetInputTypes(), Result: result, Columns: result.Fields,
		Strict: definition.Strict, Volatility: definition.Volatility,
	}
	if outputs := definition.GetOutputs(); len(outputs) == 1 && result.Fields == nil && outputs[0].Name != "column1" {
		created.function.Columns = []types.Field{{Name: outputs[0].Name, Type: result}}
	}
	if definition.ReturnsSet {
		created.function.CallSet = created.callSet
	} else {
		created.function.Call = created.call
	}
	created.unchecked = *created.function
	addDomainChecks(created.function, created.function.Arguments)
	return created
}

// callerState is the part of a Runtime that a routine changes for its duration.
type callerState struct {
	path     pathState
	definer  types.OID
	before   kv.Savepoint
	isPinned bool
	// savepoint is the latest one of the caller. Those that the routine creates end with it.
	savepoint kv.Savepoint
}

func (t *routine) enterRoutine(r *Runtime) (callerState, error) {
	caller := callerState{r.pathState, r.definer, r.before, r.isPinned, r.Txn.GetSavepoint()}
	if r.callDepth++; r.callDepth > maxCallDepth {
		return caller, sqlerr.New(sqlerr.StatementTooComplex, "function calls exceed the nesting limit of %d levels", maxCallDepth)
	}
	// A view or a stored expression is not compiled for the role that runs it.
	if t.definition.Grants != nil {
		access := r.GetAccess()
		if !access.IsSuperuser() {
			r.Txn.UseCatalog(access.Dependencies)
		}
		if err := access.Check(t.definition, catalog.Execute); err != nil {
			return caller, err
		}
	}
	if err := r.enterOwnerNames(t.definition); err != nil {
		return caller, err
	}
	if r.isPinned = t.definition.Volatility != builtin.Volatile; !r.isPinned {
		r.before = 0
	}
	if t.definition.SearchPath != nil {
		r.routinePath, r.namespace = t.definition.SearchPath, nil
	}
	return caller, r.CheckCancellation()
}

func (t *routine) leaveRoutine(r *Runtime, caller callerState) {
	r.callDepth--
	r.Txn.ReleaseSavepoints(caller.savepoint)
	r.before, r.isPinned = caller.before, caller.isPinned
	if r.ownerNames.trustedRoles != nil {
		r.namespace = nil
	}
	r.ownerNames = caller.path.ownerNames
	if t.definition.IsSecurityDefiner {
		r.definer, r.namespace = caller.definer, nil
	}
	if t.definition.SearchPath != nil {
		// As in PostgreSQL, a set_config that is not local outlasts the SET clauses around it.
		if r.routinePath, r.namespace = caller.path.routinePath, nil; r.pathChangeCount != caller.path.pathChangeCount && r.routinePath != nil {
			r.routinePath = catalog.ParseRoutinePath(r.session.GetSearchPath())
		}
	}
}

func (t *routine) call(session builtin.Session, arguments []types.Value) (result types.Value, err error) {
	r := session.(*Runtime)
	caller, err := t.enterRoutine(r)
	defer t.leaveRoutine(r, caller)
	if err != nil {
		return types.Null, err
	}
	if t.definition.Language == "plpgsql" {
		body, err := t.getProcedural(r)
		if err != nil {
			return types.Null, err
		}
		return body.Call(r, arguments)
	}
	sink := new(firstRowSink)
	err = t.runStatements(r, arguments, sink)
	return sink.value, err
}

// firstRowSink keeps the result of a function that returns no set.
type firstRowSink struct{ value types.Value }

func (s *firstRowSink) AddRow(row []types.Value) (hasCapacity bool, err error) {
	s.value = row[0]
	return false, nil
}

// callSet emits the rows after the routine has ended, because emit continues the calling statement.
func (t *routine) callSet(session builtin.Session, arguments []types.Value, emit func(row []types.Value) error) error {
	r := session.(*Runtime)
	var rows exec.RowBuffer
	defer rows.Release(&r.scratch)
	err := t.collectRows(r, arguments, func(row []types.Value) error { return rows.AddRow(&r.scratch, row) })
	for index := 0; err == nil && index < rows.RowCount; index++ {
		row := rows.GetRow(index)
		if t.definition.Language != "plpgsql" && t.function.Result.Fields != nil {
			row = row[0].Elements()
		}
		err = emit(row)
	}
	return err
}

func (t *routine) collectRows(r *Runtime, arguments []types.Value, addRow func(row []types.Value) error) error {
	caller, err := t.enterRoutine(r)
	defer t.leaveRoutine(r, caller)
	if err != nil {
		return err
	}
	if t.definition.Language != "plpgsql" {
		return t.runStatements(r, arguments, functionSink(addRow))
	}
	body, err := t.getProcedural(r)
	if err != nil {
		return err
	}
	return body.CallSet(r, arguments, addRow)
}

func (t *routine) getProcedural(r *Runtime) (*plpgsql.Routine, error) {
	names, err := r.getNamespace()
	if err != nil {
		return nil, err
	}
	if body := t.procedural.Load(); body != nil && body.names == names {
		r.Txn.UseCatalog(body.dependencies)
		return body.Routine, nil
	}
	definition := plpgsql.Definition{
		Name: t.definition.Name, Result: t.function.Result, ReturnsSet: t.definition.ReturnsSet,
		IsProcedure: t.definition.IsProcedure, Body: t.definition.Body, IsTrigger: t.isTrigger, HasOldBinding: t.definition.HasOldBinding,
	}
	for _, declared := range t.definition.Arguments {
		argument := plpgsql.Argument{Name: declared.Name, Type: declared.Type, Mode: plpgsql.Out}
		if !declared.IsOutput() {
			argument.Mode = plpgsql.In
		} else if declared.IsInput() {
			argument.Mode = plpgsql.InOut
		}
		definition.Arguments = append(definition.Arguments, argument)
	}
	body, dependencies, err := r.compileProcedural(definition)
	if err == nil {
		t.procedural.Store(&proceduralBody{body, names, dependencies})
	}
	return body, err
}

func (t *routine) getStatements(r *Runtime) ([]routineStatement, error) {
	if statements := t.statements.Load(); statements != nil {
		return *statements, nil
	}
	parsed, err := r.engine.parseStoredText(r.getCompilationContext(), t.definition.Body)
	if err != nil {
		return nil, err
	}
	if len(parsed) == 0 && !t.function.Result.Is(types.Void) {
		return nil, bind.NewResultError(t.definition, "Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING.")
	}
	statements := collect.Map(parsed, func(statement parser.Statement) routineStatement {
		return routineStatement{statement.Node, new(atomic.Pointer[Program])}
	})
	t.statements.Store(&statements)
	return statements, nil
}

// runStatements runs a body in the language SQL. The last statement sends the result to sink.
func (t *routine) runStatements(r *Runtime, arguments []types.Value, sink plpgsql.RowSink) error {
	statements, err := t.getStatements(r)
	if err != nil {
		return err
	}
	for index, statement := range statements {
		var statementSink plpgsql.RowSink
		isResult := index == len(statements)-1 && !t.function.Result.Is(types.Void)
		if isResult {
			statementSink = sink
		}
		p, err := t.getProgram(r, statement, isResult)
		if err == nil {
			_, err = p.Run(r, arguments, statementSink)
		}
		if err != nil {
			return sqlerr.Convert(err).WithContext(`SQL function "%s" statement %d`, t.definition.Name, index+1)
		}
	}
	return nil
}

func (t *routine) getProgram(r *Runtime, statement routineStatement, isResult bool) (*Program, error) {
	names, err := r.getNamespace()
	if err != nil {
		return nil, err
	}
	if p := statement.program.Load(); p != nil && p.namespace == names {
		return p, nil
	}
	p, err := r.compileAdaptive(names, func(c *compiler, p *Program) {
		if body := t.definition.StandardBody; body != nil {
			c.WithStoredNames(body, func() { t.compileStatement(c, p, statement.node, isResult) })
		} else {
			t.compileStatement(c, p, statement.node, isResult)
		}
	})
	statement.program.Store(p)
	return p, err
}

func (t *routine) compileStatement(c *compiler, p *Program, node *ast.Node, isResult bool) {
	c.DeclareArguments(t.definition)
	if !isResult {
		c.compileNestedStatement(p, node)
		return
	}
	if ddl.IsSchemaStatement(node) {
		failure.RaiseIfError(bind.NewResultError(t.definition, "Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING."))
	}
	q := c.BindRoot(node)
	c.CoerceResult(t.definition, q)
	if t.definition.ReturnsSet {
		c.compileQuery(p, q, nil)
	} else {
		c.compileQuery(p, q, plan.NewFixedDemand(1))
	}
}

// ValidateFunction implements ddl.Host.
func (r *Runtime) ValidateFunction(definition *catalog.Function) error {
	t := newUnboundRoutine(definition)
	caller, err := t.enterRoutine(r)
	defer t.leaveRoutine(r, caller)
	if err != nil {
		return err
	}
	if definition.Language == "plpgsql" {
		_, err := t.getProcedural(r)
		return err
	}
	statements, err := t.getStatements(r)
	if err != nil {
		return err
	}
	for index, statement := range statements {
		_, err := t.getProgram(r, statement, index == len(statements)-1 && !definition.Result.Type.Is(types.Void))
		if err != nil {
			return err
		}
	}
	return nil
}
