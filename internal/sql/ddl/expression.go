package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// expressionKind holds the rules for one use of a stored expression.
type expressionKind struct {
	// clause names the use in error messages.
	clause string
	// volatilityMessage is set if the expression must be immutable.
	volatilityMessage string
}

var (
	defaultExpression   = expressionKind{clause: "DEFAULT expression"}
	checkExpression     = expressionKind{clause: "check constraint"}
	transformExpression = expressionKind{clause: "transform expression"}
	generatedExpression = expressionKind{"column generation expression", "generation expression is not immutable"}
	keyExpression       = expressionKind{"index expression", "functions in index expression must be marked IMMUTABLE"}
	predicateExpression = expressionKind{"index predicate", "functions in index predicate must be marked IMMUTABLE"}
)

// defineExpression validates node, which it modifies, and returns its stored and compiled forms. owner
// is nil for a default. If target is not nil, the expression must be assignable to it.
func (c *change) defineExpression(node *ast.Node, kind expressionKind, owner *catalog.Table, target *types.Type) (*catalog.Expression, table.Expression, error) {
	var references catalog.Expression
	err := visitTree(node, func(message proto.Message) error {
		switch message := message.(type) {
		case *ast.ColumnRef:
			return bindColumn(message, kind, owner, &references)
		case *ast.SubLink:
			return sqlerr.New(sqlerr.FeatureNotSupported, "cannot use subquery in %s", kind.clause)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	stored, _, err := c.defineText(catalog.Definition{Table: owner, Type: target}, node)
	if err != nil {
		if _, untypedErr := c.host.BindDefinition(c.schema, catalog.Definition{Table: owner}, node); untypedErr == nil && sqlerr.GetCode(err) == sqlerr.CannotCoerce {
			return nil, nil, sqlerr.New(sqlerr.DatatypeMismatch, "%s", sqlerr.Convert(err).Message)
		}
		return nil, nil, err
	}
	stored.Columns = references.Columns
	compiled, err := c.compileExpression(stored, kind, owner, target)
	return stored, compiled, err
}

func (c *change) compileExpression(stored *catalog.Expression, kind expressionKind, owner *catalog.Table, target *types.Type) (table.Expression, error) {
	compiled, err := c.host.CompileStoredExpression(c.schema, owner, stored, target)
	if err != nil {
		return nil, err
	}
	if kind.volatilityMessage != "" && compiled.GetVolatility() != builtin.Immutable {
		return nil, sqlerr.New(sqlerr.InvalidObjectDefinition, "%s", kind.volatilityMessage)
	}
	return compiled, nil
}

// bindColumn removes the qualifier of reference and records its column in stored.
func bindColumn(reference *ast.ColumnRef, kind expressionKind, owner *catalog.Table, stored *catalog.Expression) error {
	if owner == nil {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot use column reference in %s", kind.clause)
	}
	qualifier, name := catalog.SplitName(parser.GetNames(reference.Fields))
	column := owner.FindColumn(name)
	switch {
	case qualifier != "" && qualifier != owner.Name:
		return sqlerr.New(sqlerr.UndefinedTable, `missing FROM-clause entry for table "%s"`, qualifier)
	case column == nil && (name == "" || name == owner.Name):
		return sqlerr.NewUnsupported("a whole-row reference in a %s", kind.clause)
	case column == nil && checkColumnName(name) != nil:
		return sqlerr.NewUnsupported("system column %s", name)
	case column == nil:
		return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" does not exist`, name)
	case !slices.Contains(stored.Columns, column.ID):
		stored.Columns = append(stored.Columns, column.ID)
	}
	reference.Fields = newNameNodes(name)
	return nil
}

// rewriteExpression lets modify change the syntax tree of a stored scalar expression.
func rewriteExpression(stored *catalog.Expression, modify func(node *ast.Node) error) error {
	node, err := parser.ParseExpression(stored.Text)
	if err != nil {
		return err
	}
	if err := modify(node); err != nil {
		return err
	}
	stored.Text, err = catalog.DeparseExpression(node)
	return err
}
