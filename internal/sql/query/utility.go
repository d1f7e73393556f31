package query

import (
	"github.com/sqlc-dev/oliphant/ast"

	sqlcopy "spate/internal/sql/copy"
	"spate/internal/sql/ddl"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// compileUtility compiles node into p and returns true, unless node is a query.
func (c *compiler) compileUtility(p *Program, node *ast.Node) bool {
	switch {
	case ddl.IsSchemaStatement(node):
		c.compileSchemaChange(p, node)
	case node.GetCopyStmt() != nil:
		c.compileCopy(p, node.GetCopyStmt())
	case parser.IsSetRole(node.GetVariableSetStmt()):
		compileSetRole(p, node.GetVariableSetStmt())
	case node.GetNotifyStmt() != nil:
		c.compileNotify(p, node.GetNotifyStmt())
	case node.GetDoStmt() != nil:
		compileDo(p, node.GetDoStmt())
	case node.GetCallStmt() != nil:
		c.compileCall(p, node.GetCallStmt().Funccall)
	case node.GetExplainStmt() != nil:
		c.compileExplain(p, node.GetExplainStmt())
	default:
		return false
	}
	if run, command := p.run, getUtilityCommand(p, node); command != "" {
		p.run = func(f *exec.Frame) error {
			if err := getRuntime(f).checkVolatileCaller(command); err != nil {
				return err
			}
			return run(f)
		}
	}
	return true
}

// getUtilityCommand names node, which p runs, for the error in a routine that is not volatile. It is empty for a schema change,
// which checkWritable refuses there.
func getUtilityCommand(p *Program, node *ast.Node) string {
	switch {
	case node.GetLockStmt() != nil:
		return "LOCK TABLE"
	case node.GetVacuumStmt() != nil:
		return "ANALYZE"
	case node.GetConstraintsSetStmt() != nil:
		return "SET CONSTRAINTS"
	}
	return p.command
}

func (c *compiler) compileSchemaChange(p *Program, node *ast.Node) {
	if !ddl.IsReadOnly(node) {
		c.RecordWrite("a schema change")
		c.effects = tree.WriteEffects
	}
	p.IsStandalone = ddl.IsStandalone(node)
	scope := c.declareInnerQuery(node)
	p.run = func(f *exec.Frame) (err error) {
		r := getRuntime(f)
		if node.GetLockStmt() != nil && len(r.running) == 1 && !r.request.IsInTransactionBlock {
			return sqlerr.New(sqlerr.NoActiveSQLTransaction, "LOCK TABLE can only be used in transaction blocks")
		}
		if node.GetConstraintsSetStmt() != nil && len(r.running) == 1 && !r.request.IsInTransactionBlock {
			warning := sqlerr.New(sqlerr.NoActiveSQLTransaction, "SET CONSTRAINTS can only be used in transaction blocks")
			warning.Severity = "WARNING"
			r.SendNotice(warning)
		}
		defer r.enterInnerQueryScope(scope, f.Parameters)()
		if err := r.recordSchemaChange(node.GetAlterEnumStmt().GetNewVal()); err != nil {
			return err
		}
		r.declareRunningWriters()
		if len(r.running) > 1 || node.GetCreateTableAsStmt() == nil && node.GetSelectStmt() == nil { // PostgreSQL analyzes only these at Parse.
			defer func(zone string) { r.session.LiteralTimeZone = zone }(r.session.LiteralTimeZone)
			r.session.LiteralTimeZone = ""
		}
		var result ddl.Result
		if node.GetIndexStmt().GetConcurrent() {
			result.Command = "CREATE INDEX"
			err = ddl.CreateIndexConcurrently(r, node.GetIndexStmt(), r.request.ResumeToken)
		} else {
			result, err = r.executeSchemaChange(node)
		}
		r.command, f.RowCount = result.Command, result.RowCount
		if err != nil {
			return err
		}
		return r.analyzeTables(node.GetVacuumStmt())
	}
	if c.InfersParameters { // The inner query is bound again with the inferred types, and then adds no check for them.
		p.run = withParameterChecks(scope.parameterTypes, p.run)
	}
}

func (c *compiler) compileCopy(p *Program, statement *ast.CopyStmt) {
	c.BindCopy(statement)
	p.mayWrite = statement.IsFrom
	p.command, p.Copy = "COPY", new(failure.Must(sqlcopy.Describe(c.runtime, statement)))
	p.IsReadOnlyExport = !statement.IsFrom && (statement.Query == nil || !c.previewInnerQuery(statement.Query).IsVolatile())
	p.run = func(f *exec.Frame) (err error) {
		r := getRuntime(f)
		f.RowCount, err = sqlcopy.Execute(r, statement, r.request.CopyInput, r.request.CopyOutput)
		return err
	}
}

func compileDo(p *Program, statement *ast.DoStmt) {
	definition := plpgsql.Definition{Name: "inline_code_block", Result: types.Void}
	for _, node := range statement.Args {
		option := node.GetDefElem()
		if text := option.Arg.GetString_().GetSval(); option.Defname == "as" {
			definition.Body = text
		} else if text != "plpgsql" {
			panic(failure.NewUnsupported(`DO in language "%s"`, text))
		}
	}
	p.command = "DO"
	p.run = func(f *exec.Frame) error {
		body, _, err := getRuntime(f).compileProcedural(definition)
		if err == nil {
			_, err = body.Call(getRuntime(f), nil)
		}
		return err
	}
}

func (c *compiler) compileCall(p *Program, syntax *ast.FuncCall) {
	result := c.BindProcedureCall(syntax)
	c.effects = result.Effects
	p.command, p.Columns = "CALL", result.ValueType.Fields
	p.run = func(f *exec.Frame) error {
		value, err := f.Evaluate(result)
		if err != nil || p.Columns == nil || f.Sink == nil {
			return err
		}
		if value.IsNull() {
			return sqlerr.New(sqlerr.InternalError, "procedure returned null record")
		}
		_, err = f.Sink.AddRow(value.Elements())
		return err
	}
}
