package bind

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func endsWithStar(nodes []*ast.Node) bool {
	return len(nodes) > 0 && nodes[len(nodes)-1].GetAStar() != nil
}

func (s *scope) bindColumnReference(reference *ast.ColumnRef) *tree.Expression {
	s.recordReference(reference)
	names := parser.GetNames(reference.Fields)
	if endsWithStar(reference.Fields) {
		if len(names) == 1 {
			panic(failure.New(sqlerr.SyntaxError, `improper use of "*"`))
		}
		if source, owner := s.findStarRelation(names[:len(names)-1]); source != nil {
			s.recordQualifier(reference, nil)
			s.recordJoinRow(reference, nil)
			return s.newWholeRow(owner, source)
		}
		if variable := s.findVariable(names[:len(names)-1], nil); variable != nil {
			return variable
		}
		panic(s.newUndefinedColumn(names, reference.Location))
	}
	if s.Variables != nil && s.Variables.GetConflictPolicy() == plpgsql.UseVariable {
		if _, isVariable, err := s.Variables.ResolveName(names); isVariable && err == nil {
			return s.findVariable(names, nil)
		}
	}
	found := s.findColumn(names, reference.Location)
	if variable := s.findVariable(names, found); variable != nil && s.mayNameVariable(variable) {
		s.recordArgument(reference, variable)
		return variable
	}
	if found == nil {
		panic(s.newUndefinedColumn(names, reference.Location))
	}
	s.recordQualifier(reference, found)
	s.recordJoinRow(reference, found)
	return found
}

// findStarRelation is findRelation for qualifier.*, in which a row variable can take the place of the relation.
func (s *scope) findStarRelation(qualifier []string) (*relation, *scope) {
	source, owner := s.findRelation(qualifier)
	if source == nil || s.Variables == nil || s.Variables.GetConflictPolicy() == plpgsql.UseColumn {
		return source, owner
	}
	if parameter, found, err := s.Variables.ResolveName(qualifier); !found || err != nil || parameter.Type.Kind != types.KindRecord {
		return source, owner
	}
	if s.Variables.GetConflictPolicy() == plpgsql.RaiseConflict {
		panic(newVariableConflict(append(slices.Clip(qualifier), "*")))
	}
	return nil, nil
}

func newVariableConflict(names []string) failure.Failure {
	return failure.Failure{Err: sqlerr.New(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, strings.Join(names, ".")).
		WithDetail("It could refer to either a PL/pgSQL variable or a table column.")}
}

// mayNameVariable reports whether a name in the current text can mean variable. A stored body has $n for each argument, except
// before the fields of a row. Any other name in it is that of a column, even if an earlier version has renamed that column.
func (s *scope) mayNameVariable(variable *tree.Expression) bool {
	return s.Stored == nil || !s.Stored.HasExactDependencies || variable.Kind != tree.ParameterKind || variable.ValueType.Fields != nil
}

// findVariable returns the variable of the enclosing routine that names means, or nil. conflicting is
// the column of the same name, or nil.
func (s *scope) findVariable(names []string, conflicting *tree.Expression) *tree.Expression {
	if s.Variables == nil || conflicting != nil && s.Variables.GetConflictPolicy() == plpgsql.UseColumn {
		return nil
	}
	parameter, found, err := s.Variables.ResolveName(names)
	switch {
	case conflicting == nil:
		failure.RaiseIfError(err)
	case found && err == nil && s.Variables.GetConflictPolicy() == plpgsql.RaiseConflict:
		panic(newVariableConflict(names))
	}
	if found && err == nil {
		s.holdRowType(parameter.Type)
		return tree.NewParameter(parameter.Index, parameter.Type)
	}
	if last := len(names) - 1; last > 0 && conflicting == nil {
		if record := s.findVariable(names[:last], nil); record != nil && record.ValueType.FindField(names[last]) >= 0 {
			s.recordField(record.ValueType, names[last])
			return selectField(record, names[last])
		}
	}
	return nil
}

func (s *scope) newUndefinedColumn(names []string, location int32) failure.Failure {
	last := len(names) - 1
	if slices.Contains([]string{"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}, names[last]) {
		return failure.NewUnsupported("system column %s", names[last])
	}
	if source, _ := s.findRelation(names[:1]); source == nil && last <= 1 && (names[0] == "old" || names[0] == "new") {
		for owner := s; owner != nil; owner = owner.parent {
			if owner.clause == "RETURNING" {
				return failure.NewUnsupported("%s in the RETURNING list of MERGE or within a routine", names[0])
			}
		}
	}
	err := sqlerr.New(sqlerr.UndefinedColumn, `column "%s" does not exist`, names[last])
	if last > 0 {
		err = sqlerr.New(sqlerr.UndefinedTable, `missing FROM-clause entry for table "%s"`, names[last-1])
		if source, _ := s.findRelation(names[:last]); source != nil {
			err = sqlerr.New(sqlerr.UndefinedColumn, "column %s.%s does not exist", names[last-1], names[last])
		}
	}
	return s.newFailureAt(location, err)
}

// expandStar returns the columns of *, relation.* or (composite).*. isStar is false for any other node.
func (s *scope) expandStar(node *ast.Node) (columns []tree.Column, isStar bool) {
	var record *tree.Expression
	reference, indirection := node.GetColumnRef(), node.GetAIndirection()
	switch {
	case endsWithStar(indirection.GetIndirection()) && len(indirection.Indirection) > 1:
		record = s.bindIndirection(node, 1)
	case endsWithStar(indirection.GetIndirection()):
		record = s.bind(indirection.Arg)
		if star := s.findAliasedSelection(indirection, record); star != nil {
			rewritten := &ast.Node{Node: &ast.Node_ColumnRef{ColumnRef: star}}
			if s.Bindings != nil {
				node.Node = rewritten.Node
			}
			return s.expandStar(rewritten)
		}
	case !endsWithStar(reference.GetFields()):
		return nil, false
	case len(reference.Fields) == 1:
		if len(s.relations) == 0 {
			panic(failure.New(sqlerr.SyntaxError, "SELECT * with no tables specified is not valid"))
		}
		s.recordStar(reference, s.listUnqualified()...)
		for _, source := range s.listUnqualified() {
			columns = append(columns, s.expandRelation(s, source)...)
		}
		return columns, true
	default:
		if source, owner := s.findStarRelation(parser.GetNames(reference.Fields[:len(reference.Fields)-1])); source != nil {
			s.recordQualifier(reference, nil)
			s.recordStar(reference, source)
			return s.expandRelation(owner, source), true
		}
		record = s.bindColumnReference(reference)
	}
	if record.ValueType.Fields == nil {
		panic(failure.New(sqlerr.WrongObjectType, "type %s is not composite", record.ValueType.GetSQLName()))
	}
	if fields, isProjected := s.projectedFields[projectionKey{s.Stored, record.ValueType.OID}]; isProjected {
		s.recordRowStar(indirection, record, fields)
		return collect.Map(fields, func(field projectedField) tree.Column {
			s.recordField(record.ValueType, field.currentName)
			return tree.Column{Name: field.name, Value: selectField(record, field.currentName)}
		}), true
	}
	if s.Bindings != nil {
		s.Bindings.UnprojectedStars[node] = record.ValueType
	}
	for index, field := range record.ValueType.Fields {
		s.recordField(record.ValueType, field.Name)
		columns = append(columns, tree.Column{Name: field.Name, Value: tree.NewFieldSelection(record, index)})
	}
	return columns, true
}

// findAliasedSelection returns x.* or x.name if syntax starts with (x).* or (x).name, operand is the whole row of the relation x, and
// that has no named type, or column aliases that change the meaning. Otherwise it returns nil. Stored text ignores those aliases, so the
// caller must rewrite a new definition, and a selection in stored text is only recorded.
func (s *scope) findAliasedSelection(syntax *ast.A_Indirection, operand *tree.Expression) *ast.ColumnRef {
	if s.Stored != nil && s.Bindings == nil || !operand.IsCall() || operand.ValueType.Fields == nil {
		return nil
	}
	argument, step := syntax.Arg, syntax.Indirection[0]
	for cast := argument.GetTypeCast(); cast != nil; cast = argument.GetTypeCast() {
		if target := s.resolveType(cast.TypeName); !target.Is(operand.ValueType) && !target.Is(types.AnyRecord) {
			return nil
		}
		argument = cast.Arg
	}
	reference := argument.GetColumnRef()
	if reference != nil && argument != syntax.Arg {
		castType := operand.ValueType
		if operand = s.bind(argument); !operand.ValueType.Is(castType) {
			return nil
		}
	}
	source := s.findWholeRow(reference, operand)
	if source == nil || source.isScalar || !operand.IsCall() || s.Stored != nil && source.rowType == nil {
		return nil
	} else if s.Stored != nil {
		s.recordAliasedSelection(syntax, source)
		return nil
	}
	for index, alias := range source.columns {
		if (step.GetAStar() != nil || alias.Name == step.GetString_().GetSval()) && (source.rowType == nil || source.rowType.FindField(alias.Name) != index) {
			return &ast.ColumnRef{Fields: []*ast.Node{reference.Fields[0], step}, Location: reference.Location}
		}
	}
	return nil
}

// bindIndirection binds node, an A_Indirection, without its last omittedCount steps. It requires that one step remains.
func (s *scope) bindIndirection(node *ast.Node, omittedCount int) *tree.Expression {
	syntax := node.GetAIndirection()
	operand, steps := s.bind(syntax.Arg), syntax.Indirection[:len(syntax.Indirection)-omittedCount]
	reference := s.findAliasedSelection(syntax, operand)
	if reference == nil || endsWithStar(reference.Fields) {
		if field := steps[0].GetString_(); field != nil && s.hasUnknownFields(syntax.Arg, operand) {
			panic(failure.New(sqlerr.UndefinedColumn, `could not identify column "%s" in record data type`, field.Sval))
		}
		return s.applyIndirection(operand, steps)
	}
	if rewritten := (&ast.Node_ColumnRef{ColumnRef: reference}); s.Bindings != nil && len(syntax.Indirection) == 1 {
		node.Node = rewritten
	} else if s.Bindings != nil {
		syntax.Arg, syntax.Indirection = &ast.Node{Node: rewritten}, syntax.Indirection[1:]
	}
	// Unlike x.name, (x).name cannot mean a variable with the label x.
	return s.applyIndirection(s.findColumn(parser.GetNames(reference.Fields), reference.Location), steps[1:])
}

// hasUnknownFields reports whether operand, whose syntax is node, is an anonymous record whose fields PostgreSQL cannot name.
func (s *scope) hasUnknownFields(node *ast.Node, operand *tree.Expression) bool {
	return operand.ValueType.Is(types.AnyRecord) && s.checksColumnIdentity() &&
		(node.GetCoalesceExpr() != nil || node.GetCaseExpr() != nil || node.GetMinMaxExpr() != nil)
}

// bindList binds a list of expressions in which a star expands.
func (s *scope) bindList(nodes []*ast.Node) []*tree.Expression {
	expressions := make([]*tree.Expression, 0, len(nodes))
	for _, node := range nodes {
		if columns, isStar := s.expandStar(node); isStar {
			expressions = append(expressions, tree.GetValues(columns)...)
		} else {
			expressions = append(expressions, s.bind(node))
		}
	}
	return expressions
}

func (s *scope) bindParameter(reference *ast.ParamRef) *tree.Expression {
	number := int(reference.Number)
	if s.Variables != nil {
		if parameter, found := s.Variables.ResolveNumber(number); found {
			s.holdRowType(parameter.Type)
			return tree.NewParameter(parameter.Index, parameter.Type)
		}
	}
	if !s.InfersParameters || number < 1 || number > maxParameters {
		panic(s.newFailureAt(reference.Location, sqlerr.New(sqlerr.UndefinedParameter, "there is no parameter $%d", number)))
	}
	for len(s.ParameterTypes) < number {
		s.ParameterTypes = append(s.ParameterTypes, nil)
	}
	if known := s.ParameterTypes[number-1]; known != nil {
		return tree.NewParameter(number-1, known)
	}
	return tree.NewParameter(number-1, types.Unknown)
}
