package query

import (
	"context"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/parser"
)

// CompileLiteralRows is Compile for the INSERT that rows stands for, whose items it converts in place. It returns nil if
// the statement must be compiled from its whole text, which also reports its errors.
func (e *Engine) CompileLiteralRows(ctx context.Context, txn kv.Txn, session *Session, rows *parser.LiteralRows) *Program {
	statement, _ := parser.ParseOne(rows.Statement)
	source := statement.GetInsertStmt().GetSelectStmt().GetSelectStmt()
	if !bind.IsPlainValuesList(source) || len(source.ValuesLists) != 1 || getFirstLocation(source.ValuesLists[0]) != rows.Offset {
		return nil
	}
	r := e.acquireCompilingRuntime(ctx, txn, session)
	defer e.releaseRuntime(r)
	p, _ := r.compileSpeculatively(nil, func(c *compiler, p *Program) {
		c.Context, c.Text, c.LiteralRows = ctx, rows.Statement, rows
		c.compileStatement(p, statement)
	})
	return p
}

// getFirstLocation returns the location of the first item of row if that is a constant or DEFAULT, and otherwise 0.
func getFirstLocation(row *ast.Node) int {
	first := row.GetList().GetItems()[0]
	return int(max(first.GetAConst().GetLocation(), first.GetSetToDefault().GetLocation()))
}
