package bind

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// BindProcedureCall binds the call of a CALL statement.
func (b *Binder) BindProcedureCall(syntax *ast.FuncCall) *tree.Expression {
	checkPlainCall(syntax, getLastName(syntax.Funcname))
	// JDBC declares each output of a procedure as a parameter of type void.
	for index, declared := range b.ParameterTypes {
		if b.InfersParameters && declared != nil && declared.Is(types.Void) {
			b.ParameterTypes[index] = nil
		}
	}
	s := b.newRootScope().inClause("CALL arguments", 0)
	s.isStored = true
	return b.newFunctionCall(s.resolveCall(syntax, true))
}

// BindCopy records the privileges and the dependencies of statement.
func (b *Binder) BindCopy(statement *ast.CopyStmt) {
	privilege := catalog.Select
	if statement.IsFrom {
		privilege = catalog.Insert
		b.RecordWrite("COPY FROM")
	}
	if statement.Relation != nil {
		relation := b.resolveRelation(statement.Relation)
		b.requirePrivilege(b.relationAccess, relation, privilege)
		if target, isTable := relation.(*catalog.Table); isTable && statement.IsFrom {
			b.LoadedTables = append(b.LoadedTables, target)
			b.holdTriggerRowType(target)
			b.holdTablesOfLoad(target)
		} else if isTable && len(statement.Attlist) == 0 {
			b.holdRowType(target.RowType)
		}
	}
}

// BindExecuteArgument binds the argument of EXECUTE at index. target is its declared type, which may be a domain over parameterType.
func (b *Binder) BindExecuteArgument(node *ast.Node, index int, target, parameterType *types.Type) *tree.Expression {
	s := b.newRootScope().inClause("EXECUTE parameters", 0)
	s.isStored = true
	argument := s.bind(node)
	if !argument.IsUnknown() && argument.Kind != tree.RowKind && !builtin.CanCast(argument.ValueType, target, builtin.Assignment) {
		panic(failure.New(sqlerr.DatatypeMismatch, "parameter $%d of type %s cannot be coerced to the expected type %s",
			index+1, argument.ValueType.GetSQLName(), target.GetSQLName()))
	}
	return b.coerce(b.coerce(argument, target, builtin.Assignment), parameterType, builtin.Assignment)
}
