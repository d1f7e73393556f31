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

// relation is an entry of FROM as names see it.
type relation struct {
	// name is empty for a join or subquery without an alias.
	name    string
	schema  string
	columns []tree.Column
	// systemColumns can be named, but are not part of * or of the whole row.
	systemColumns []tree.Column
	// isQualifiedOnly hides the columns from unqualified names, as for the tables inside a join.
	isQualifiedOnly bool
	// rowType is the type of a whole-row reference, or nil for an anonymous record.
	rowType *types.Type
	// rowColumns, if not nil, replaces columns in a whole-row reference.
	rowColumns []tree.Column
	// projection is the syntax of a projection of a table or a view.
	projection *ast.RangeSubselect
	// isScalar makes a whole-row reference the only column, as for a function of a scalar type.
	isScalar bool
	isJoin   bool
	// join is the syntax of a join, or of the one whose USING clause has this alias.
	join *ast.JoinExpr
	// isWholeRow is set in the copy from which a whole-row reference takes its columns.
	isWholeRow bool
	// presence is NULL if an outer join has replaced the row. It is nil if none can.
	presence *tree.Expression
	node     *tree.FromNode
	// recordRead is called for each reference to a column of the target of a data change. It is nil otherwise.
	recordRead func()
}

// scopeLevel is a QueryLevel that is being bound.
type scopeLevel struct {
	*tree.QueryLevel
	parent *scopeLevel
	// firstSlot is above every slot of an enclosing query that this one can read.
	firstSlot  int
	references referenceCounts
	// subqueries holds those that can be, or be part of, a key of GROUP BY, ORDER BY or DISTINCT.
	subqueries   map[subqueryKey]*tree.Query
	namedWindows []*ast.WindowDef
	// groupValues holds the volatile keys of GROUP BY, and targetSyntax the source of each volatile output column.
	groupValues  []tree.Assignment
	targetSyntax map[*tree.Expression]*ast.Node
}

// referenceCounts counts the column references in a query to its own relations and to outer ones.
type referenceCounts struct{ own, outer int }

// feature is a set of constructs that only some clauses allow.
type feature uint8

const (
	allowsAggregates feature = 1 << iota
	allowsWindows
	allowsSetCalls
	// reusesSetCalls identifies a set-returning call with an equal one of the select list, even if it is volatile.
	reusesSetCalls
	allowsAll = allowsAggregates | allowsWindows | allowsSetCalls
)

// scope is the context in which an expression is bound.
type scope struct {
	*Binder
	parent    *scope
	level     *scopeLevel
	relations []*relation
	ctes      []*withQuery
	// clause names the enclosing construct in errors.
	clause   string
	features feature
	// isStored is set in a CHECK, default or index expression, which allows no subquery.
	isStored bool
}

func (b *Binder) newRootScope() *scope {
	return &scope{Binder: b, level: &scopeLevel{QueryLevel: &tree.QueryLevel{}, firstSlot: b.SlotCount}}
}

// newLevel returns the empty scope of a query inside s.
func (s *scope) newLevel() *scope {
	level := &scopeLevel{QueryLevel: &tree.QueryLevel{}, parent: s.level, firstSlot: s.SlotCount, targetSyntax: map[*tree.Expression]*ast.Node{}}
	return &scope{Binder: s.Binder, parent: s, level: level}
}

func (s *scope) inClause(clause string, features feature) *scope {
	inner := *s
	inner.clause, inner.features = clause, features
	return &inner
}

func (s *scope) withRelations(relations ...*relation) *scope {
	inner := *s
	inner.relations = relations
	return &inner
}

// recordInputs records that s reads slots that are available at the level owner.
func (s *scope) recordInputs(owner *scopeLevel, inputs tree.SlotSet) {
	for level := s.level; level != nil && level != owner; level = level.parent {
		level.OuterInputs = level.OuterInputs.Union(inputs)
		level.references.outer++
	}
}

// recordColumn is recordInputs for the value of a column reference, which it returns.
func (s *scope) recordColumn(owner *scopeLevel, value *tree.Expression) *tree.Expression {
	s.recordInputs(owner, value.Inputs)
	for level := s.level; level != nil && level != owner; level = level.parent {
		level.OuterColumns = append(level.OuterColumns, value)
	}
	return value
}

func (s *scope) useColumn(owner *scope, source *relation, found tree.Column) *tree.Expression {
	s.recordColumn(owner.level, found.Value)
	if !source.isWholeRow {
		s.recordColumnUses(found.Value)
	}
	if owner.level.references.own++; source.recordRead != nil {
		source.recordRead()
	}
	reference := *found.Value
	if reference.ColumnName == "" || source.name != "" {
		reference.ColumnName = strings.TrimPrefix(source.name+"."+found.Name, ".")
	}
	return &reference
}

// findRelation returns the relation that qualifier names, and the scope that holds it.
func (s *scope) findRelation(qualifier []string) (*relation, *scope) {
	last := len(qualifier) - 1
	for owner := s; owner != nil; owner = owner.parent {
		for _, candidate := range owner.relations {
			if candidate.name == qualifier[last] && (last == 0 || candidate.schema == qualifier[last-1]) {
				return candidate, owner
			}
		}
	}
	return nil, nil
}

// findColumn resolves a column reference, or returns nil.
func (s *scope) findColumn(names []string, location int32) *tree.Expression {
	last := len(names) - 1
	if last > 0 {
		source, owner := s.findRelation(names[:last])
		if source == nil {
			return nil
		}
		return s.findColumnIn(owner, []*relation{source}, names[last], location)
	}
	hasInnerTable := false
	for owner := s; owner != nil; owner = owner.parent {
		relations := owner.listUnqualified()
		if hasInnerTable && slices.ContainsFunc(relations, func(r *relation) bool { return r.hasSystemColumn(names[0]) }) {
			panic(s.newUndefinedColumn(names, location)) // In PostgreSQL it is the inner table's.
		}
		hasInnerTable = hasInnerTable || slices.ContainsFunc(relations, func(r *relation) bool { return r.schema != "" })
		if found := s.findColumnIn(owner, relations, names[0], location); found != nil {
			if owner.level != s.level {
				s.holdUsedRowTypes() // a new column of an inner table would capture the name
			}
			return found
		}
	}
	if source, owner := s.findRelation(names); source != nil {
		return s.newWholeRow(owner, source)
	}
	return nil
}

func (r *relation) hasSystemColumn(name string) bool {
	return slices.ContainsFunc(r.systemColumns, func(column tree.Column) bool { return column.Name == name })
}

func (s *scope) listUnqualified() []*relation {
	return collect.Filter(s.relations, func(r *relation) bool { return !r.isQualifiedOnly })
}

func (s *scope) findColumnIn(owner *scope, relations []*relation, name string, location int32) (found *tree.Expression) {
	for _, source := range relations {
		s.AddWork(len(source.columns))
		for _, columns := range [][]tree.Column{source.columns, source.systemColumns} {
			for _, candidate := range columns {
				if candidate.Name != name {
					continue
				}
				if found != nil {
					panic(s.newFailureAt(location, sqlerr.New(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, name)))
				}
				found = s.useColumn(owner, source, candidate)
			}
		}
	}
	return found
}

func (s *scope) expandRelation(owner *scope, source *relation) []tree.Column {
	s.NodeCount += len(source.columns)
	tree.CheckNodeCount(s.NodeCount)
	s.holdRowType(source.rowType)
	if source.isJoin {
		s.holdUsedRowTypes()
	}
	return collect.Map(source.columns, func(c tree.Column) tree.Column {
		return tree.Column{Name: c.Name, Value: s.useColumn(owner, source, c)}
	})
}

func (s *scope) newWholeRow(owner *scope, source *relation) *tree.Expression {
	return s.recordColumn(owner.level, owner.newOwnWholeRow(source))
}

func (s *scope) newOwnWholeRow(source *relation) *tree.Expression {
	whole := *source
	whole.isWholeRow = source.rowType != nil || source.isJoin
	if source.rowColumns != nil {
		whole.columns = source.rowColumns
	}
	if s.Bindings != nil && source.projection != nil {
		s.Bindings.WholeRowProjections = append(s.Bindings.WholeRowProjections, source.projection)
	}
	columns := s.expandRelation(s, &whole)
	if source.isScalar {
		return columns[0].Value
	}
	rowType := source.rowType
	if rowType == nil {
		rowType = types.NewRecordType(tree.GetFields(columns))
	}
	row := s.newRow(rowType, tree.GetValues(columns))
	row.Kind = tree.CompositeKind // A whole row compares as a composite value, not field by field.
	if source.presence == nil {
		return row
	}
	source.node.IsPresenceUsed = true
	return tree.NewOperation(tree.WholeRowKind, rowType, row, source.presence)
}

// newSlotColumns allocates consecutive slots for fields.
func (b *Binder) newSlotColumns(fields []types.Field) ([]tree.Column, tree.SlotSet) {
	slots := tree.NewSlotRange(b.AllocateSlots(len(fields)), len(fields))
	columns := make([]tree.Column, len(fields))
	for index, field := range fields {
		columns[index] = tree.Column{Name: field.Name, Value: tree.NewSlot(slots[index], field.Type)}
	}
	return columns, slots
}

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
		if source, owner := s.findRelation(names[:len(names)-1]); source != nil {
			s.recordQualifier(reference, nil)
			s.recordJoinRow(reference, nil)
			return s.newWholeRow(owner, source)
		}
		if variable := s.findVariable(names[:len(names)-1], nil); variable != nil {
			return variable
		}
		panic(s.newUndefinedColumn(names, reference.Location))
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
		panic(failure.Failure{Err: sqlerr.New(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, strings.Join(names, ".")).
			WithDetail("It could refer to either a PL/pgSQL variable or a table column.")})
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
		if source, owner := s.findRelation(parser.GetNames(reference.Fields[:len(reference.Fields)-1])); source != nil {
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
