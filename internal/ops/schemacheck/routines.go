package schemacheck

import (
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// checkRoutines runs last, because a body may use objects that follow it.
func (c *checker) checkRoutines() error {
	var schema *catalog.Catalog
	bodies, creations := map[types.OID][]*ast.Node{}, map[string]*ast.Node{}
	err := c.runTransaction(func(txn kv.Txn) (err error) {
		if schema, err = catalog.Decode(txn.GetCatalog(), nil); err != nil {
			return err
		}
		for _, function := range catalog.List[*catalog.Function](schema) {
			if err := c.setSearchPath(schema, function.Schema); err != nil {
				return err
			}
			bodies[function.OID], _ = c.engine.ParseRoutine(txn, &c.session, function.OID) // CompileRoutine returns the same error
			for _, node := range bodies[function.OID] {
				if created := getCreatedRelation(node); created != nil {
					creations[created.Relname] = node
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, oid := range slices.Sorted(maps.Keys(bodies)) {
		c.current = c.routines[oid]
		if err := c.setSearchPath(schema, schema.GetObject(oid).GetHeader().Schema); err != nil {
			return err
		}
		if err := c.checkRoutine(oid, bodies[oid], creations); err != nil {
			return err
		}
		for _, node := range bodies[oid] {
			c.checkPatterns(node)
		}
	}
	return nil
}

// setSearchPath names every schema, starting with first, because the path of a routine's caller is unknown.
func (c *checker) setSearchPath(schema *catalog.Catalog, first types.OID) error {
	names := []string{types.QuoteIdentifier(schema.GetObject(first).GetHeader().Name)}
	for _, other := range catalog.List[*catalog.Schema](schema) {
		if other.OID == catalog.PublicSchemaOID || other.OID >= catalog.FirstUserOID {
			names = append(names, types.QuoteIdentifier(other.Name))
		}
	}
	return c.session.Settings.SetSetting("search_path", strings.Join(names, ", "), false)
}

func getCreatedRelation(statement *ast.Node) *ast.RangeVar {
	switch node := statement.GetNode().(type) {
	case *ast.Node_CreateStmt:
		return node.CreateStmt.Relation
	case *ast.Node_CreateTableAsStmt:
		return node.CreateTableAsStmt.Into.Rel
	case *ast.Node_ViewStmt:
		return node.ViewStmt.View
	}
	return nil
}

// checkRoutine compiles body after creating the relations that it or another routine creates for it. Schema statements are
// checked only when they run, so it runs them, and rolls everything back.
func (c *checker) checkRoutine(oid types.OID, body []*ast.Node, creations map[string]*ast.Node) error {
	txn, err := c.db.Begin(c.ctx, kv.Options{})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	defer c.session.Settings.SaveSettings()()
	for _, node := range body {
		if getCreatedRelation(node) != nil {
			c.reportUnsupported(c.tryStatement(txn, node, true))
		}
	}
	for _, node := range body {
		visitSyntax(node, func(message proto.Message) {
			if relation, isRelation := message.(*ast.RangeVar); isRelation && creations[relation.Relname] != nil {
				_ = c.tryStatement(txn, creations[relation.Relname], true) // it exists, or its own routine reports the error
			}
		})
	}
	for _, err := range c.engine.CompileRoutine(c.ctx, txn, &c.session, oid) {
		c.reportUnsupported(err)
		if sqlerr.GetCode(err) == sqlerr.UndefinedTable {
			c.current.IsUnchecked = true
			c.reportError(err)
			c.current.IsUnchecked = false
			c.checkFunctionNames(txn, body)
		}
	}
	for _, node := range body {
		if ddl.IsSchemaStatement(node) && !ddl.IsStandalone(node) && getCreatedRelation(node) == nil {
			c.reportUnsupported(c.tryStatement(txn, node, false))
		}
	}
	return nil
}

// checkFunctionNames reports the calls in body that Spate refuses with any arguments. It needs none of the tables.
func (c *checker) checkFunctionNames(txn kv.Txn, body []*ast.Node) {
	for _, node := range body {
		visitSyntax(node, func(message proto.Message) {
			call, isCall := message.(*ast.FuncCall)
			if !isCall || !builtin.IsUnimplementedFunction(getLastName(call.Funcname)) {
				return
			}
			// The call is compiled because the dump may define a function of that name.
			trial := &ast.FuncCall{Funcname: call.Funcname}
			for range call.Args {
				trial.Args = append(trial.Args, &ast.Node{Node: &ast.Node_AConst{AConst: &ast.A_Const{Isnull: true}}})
			}
			text, err := deparseStatement(newSelect(&ast.Node{Node: &ast.Node_FuncCall{FuncCall: trial}}))
			if err == nil {
				_, err = c.engine.Prepare(txn, &c.session, text, nil)
			}
			c.reportUnsupported(err)
		})
	}
}

// tryStatement runs a schema statement in txn, and undoes it unless it succeeds and isKept is set.
func (c *checker) tryStatement(txn kv.Txn, statement *ast.Node, isKept bool) error {
	if into := statement.GetCreateTableAsStmt().GetInto(); into != nil {
		into.SkipData = true
	}
	text, err := deparseStatement(statement)
	if err != nil {
		return err
	}
	savepoint, restoreSettings := txn.CreateSavepoint(), c.session.Settings.SaveSettings()
	if err = c.executeInTransaction(txn, text); err == nil && isKept {
		return nil
	}
	restoreSettings()
	c.reportError(txn.RollbackTo(c.ctx, savepoint))
	return err
}
