package query

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// column is a named expression: a column of a relation, or an entry of a select list.
type column struct {
	name  string
	value *expression
}

// relation is an entry of FROM as names see it.
type relation struct {
	// name is empty for a join or subquery without an alias.
	name    string
	schema  string
	columns []column
	// systemColumns can be named, but are not part of * or of the whole row.
	systemColumns []column
	// isQualifiedOnly hides the columns from unqualified names, as for the tables inside a join.
	isQualifiedOnly bool
	// rowType is the type of a whole-row reference, or nil for an anonymous record.
	rowType *types.Type
	// rowColumns, if not nil, replaces columns in a whole-row reference.
	rowColumns []column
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
	presence *expression
	node     *fromNode
	// recordRead is called for each reference to a column of the target of a data change. It is nil otherwise.
	recordRead func()
}

// queryLevel collects what the expressions of one SELECT, INSERT, UPDATE or DELETE refer to.
type queryLevel struct {
	parent *queryLevel
	// firstSlot is above every slot of an enclosing query that this one can read.
	firstSlot int
	// outerInputs holds the slots of enclosing queries that this one reads.
	outerInputs slotSet
	// outerColumns holds the column references through which it reads them.
	outerColumns []*expression
	references   referenceCounts
	// subqueries holds those that can be, or be part of, a key of GROUP BY, ORDER BY or DISTINCT.
	subqueries map[subqueryKey]*query
	// cachedValues holds the results of the subqueries that run once per run of this query.
	cachedValues []stateKey[cachedValue]

	aggregates   []*aggregateCall
	windows      []*window
	namedWindows []*ast.WindowDef
	setCalls     []*setCall
	// derived maps the slot of each aggregate, window function and set-returning call to the
	// expressions that it evaluates after grouping.
	derived map[int][]*expression
	// groupValues holds the volatile keys of GROUP BY, and targetSyntax the source of each volatile output column.
	groupValues  []assignment
	targetSyntax map[*expression]*ast.Node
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
	*compiler
	parent    *scope
	level     *queryLevel
	relations []*relation
	ctes      []*commonTable
	// clause names the enclosing construct in errors.
	clause   string
	features feature
	// isStored is set in a CHECK, default or index expression, which allows no subquery.
	isStored bool
}

func (c *compiler) newRootScope() *scope {
	return &scope{compiler: c, level: &queryLevel{firstSlot: c.slotCount}}
}

// newLevel returns the empty scope of a query inside s.
func (s *scope) newLevel() *scope {
	level := &queryLevel{parent: s.level, firstSlot: s.slotCount, targetSyntax: map[*expression]*ast.Node{}}
	return &scope{compiler: s.compiler, parent: s, level: level}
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
func (s *scope) recordInputs(owner *queryLevel, inputs slotSet) {
	for level := s.level; level != nil && level != owner; level = level.parent {
		level.outerInputs = level.outerInputs.union(inputs)
		level.references.outer++
	}
}

// recordColumn is recordInputs for the value of a column reference, which it returns.
func (s *scope) recordColumn(owner *queryLevel, value *expression) *expression {
	s.recordInputs(owner, value.inputs)
	for level := s.level; level != nil && level != owner; level = level.parent {
		level.outerColumns = append(level.outerColumns, value)
	}
	return value
}

func (s *scope) useColumn(owner *scope, source *relation, found column) *expression {
	s.recordColumn(owner.level, found.value)
	if !source.isWholeRow {
		s.recordColumnUses(found.value)
	}
	if owner.level.references.own++; source.recordRead != nil {
		source.recordRead()
	}
	reference := *found.value
	if reference.columnName == "" || source.name != "" {
		reference.columnName = strings.TrimPrefix(source.name+"."+found.name, ".")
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
func (s *scope) findColumn(names []string, location int32) *expression {
	last := len(names) - 1
	if last > 0 {
		source, owner := s.findRelation(names[:last])
		if source == nil {
			return nil
		}
		return s.findColumnIn(owner, []*relation{source}, names[last], location)
	}
	for owner := s; owner != nil; owner = owner.parent {
		if found := s.findColumnIn(owner, owner.listUnqualified(), names[0], location); found != nil {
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

func (s *scope) listUnqualified() []*relation {
	return filterItems(s.relations, func(r *relation) bool { return !r.isQualifiedOnly })
}

func (s *scope) findColumnIn(owner *scope, relations []*relation, name string, location int32) (found *expression) {
	for _, source := range relations {
		s.addWork(len(source.columns))
		for _, columns := range [][]column{source.columns, source.systemColumns} {
			for _, candidate := range columns {
				if candidate.name != name {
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

func (s *scope) expandRelation(owner *scope, source *relation) []column {
	s.nodeCount += len(source.columns)
	checkNodeCount(s.nodeCount)
	s.holdRowType(source.rowType)
	if source.isJoin {
		s.holdUsedRowTypes()
	}
	return mapItems(source.columns, func(c column) column { return column{c.name, s.useColumn(owner, source, c)} })
}

func (s *scope) newWholeRow(owner *scope, source *relation) *expression {
	return s.recordColumn(owner.level, owner.newOwnWholeRow(source))
}

func (s *scope) newOwnWholeRow(source *relation) *expression {
	whole := *source
	whole.isWholeRow = source.rowType != nil || source.isJoin
	if source.rowColumns != nil {
		whole.columns = source.rowColumns
	}
	if s.bindings != nil && source.projection != nil {
		s.bindings.WholeRowProjections = append(s.bindings.WholeRowProjections, source.projection)
	}
	columns := s.expandRelation(s, &whole)
	if source.isScalar {
		return columns[0].value
	}
	rowType := source.rowType
	if rowType == nil {
		rowType = types.NewRecordType(getFields(columns))
	}
	row := s.newRow(rowType, getValues(columns))
	row.kind = callKind // A whole row compares as a composite value, not field by field.
	if source.presence == nil {
		return row
	}
	source.node.isPresenceUsed = true
	return s.newCall("whole row", rowType, func(_ *frame, values []types.Value) (types.Value, error) {
		if values[1].IsNull() {
			return types.Null, nil
		}
		return values[0], nil
	}, row, source.presence)
}

func getValues(columns []column) []*expression {
	return mapItems(columns, func(c column) *expression { return c.value })
}

func getFields(columns []column) []types.Field {
	return mapItems(columns, func(c column) types.Field { return types.Field{Name: c.name, Type: c.value.valueType} })
}

// newSlotColumns allocates consecutive slots for fields.
func (c *compiler) newSlotColumns(fields []types.Field) ([]column, slotSet) {
	slots := newSlotRange(c.allocateSlots(len(fields)), len(fields))
	columns := make([]column, len(fields))
	for index, field := range fields {
		columns[index] = column{field.Name, newSlot(slots[index], field.Type)}
	}
	return columns, slots
}

func endsWithStar(nodes []*ast.Node) bool {
	return len(nodes) > 0 && nodes[len(nodes)-1].GetAStar() != nil
}

func (s *scope) bindColumnReference(reference *ast.ColumnRef) *expression {
	s.recordReference(reference)
	names := parser.GetNames(reference.Fields)
	if endsWithStar(reference.Fields) {
		if len(names) == 1 {
			panic(newFailure(sqlerr.SyntaxError, `improper use of "*"`))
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
func (s *scope) mayNameVariable(variable *expression) bool {
	return s.stored == nil || !s.stored.HasExactDependencies || variable.kind != parameterKind || variable.valueType.Fields != nil
}

// findVariable returns the variable of the enclosing routine that names means, or nil. conflicting is
// the column of the same name, or nil.
func (s *scope) findVariable(names []string, conflicting *expression) *expression {
	if s.variables == nil || conflicting != nil && s.variables.GetConflictPolicy() == plpgsql.UseColumn {
		return nil
	}
	parameter, found, err := s.variables.ResolveName(names)
	switch {
	case conflicting == nil:
		raiseIfError(err)
	case found && err == nil && s.variables.GetConflictPolicy() == plpgsql.RaiseConflict:
		panic(compileFailure{sqlerr.New(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, strings.Join(names, ".")).
			WithDetail("It could refer to either a PL/pgSQL variable or a table column.")})
	}
	if found && err == nil {
		s.holdRowType(parameter.Type)
		return newParameter(parameter.Index, parameter.Type)
	}
	if last := len(names) - 1; last > 0 && conflicting == nil {
		if record := s.findVariable(names[:last], nil); record != nil && record.valueType.FindField(names[last]) >= 0 {
			s.recordField(record.valueType, names[last])
			return selectField(record, names[last])
		}
	}
	return nil
}

func (s *scope) newUndefinedColumn(names []string, location int32) compileFailure {
	last := len(names) - 1
	if slices.Contains([]string{"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"}, names[last]) {
		return newUnsupported("system column %s", names[last])
	}
	if source, _ := s.findRelation(names[:1]); source == nil && last <= 1 && (names[0] == "old" || names[0] == "new") {
		for owner := s; owner != nil; owner = owner.parent {
			if owner.clause == "RETURNING" {
				return newUnsupported("%s in the RETURNING list of MERGE or within a routine", names[0])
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
func (s *scope) expandStar(node *ast.Node) (columns []column, isStar bool) {
	var record *expression
	reference, indirection := node.GetColumnRef(), node.GetAIndirection()
	switch {
	case endsWithStar(indirection.GetIndirection()) && len(indirection.Indirection) > 1:
		record = s.bindIndirection(node, 1)
	case endsWithStar(indirection.GetIndirection()):
		record = s.bind(indirection.Arg)
		if star := s.findAliasedSelection(indirection, record); star != nil {
			rewritten := &ast.Node{Node: &ast.Node_ColumnRef{ColumnRef: star}}
			if s.bindings != nil {
				node.Node = rewritten.Node
			}
			return s.expandStar(rewritten)
		}
	case !endsWithStar(reference.GetFields()):
		return nil, false
	case len(reference.Fields) == 1:
		if len(s.relations) == 0 {
			panic(newFailure(sqlerr.SyntaxError, "SELECT * with no tables specified is not valid"))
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
	if record.valueType.Fields == nil {
		panic(newFailure(sqlerr.WrongObjectType, "type %s is not composite", record.valueType.GetSQLName()))
	}
	if fields, isProjected := s.projectedFields[projectionKey{s.stored, record.valueType.OID}]; isProjected {
		s.recordRowStar(indirection, record, fields)
		return mapItems(fields, func(field projectedField) column {
			s.recordField(record.valueType, field.currentName)
			return column{field.name, selectField(record, field.currentName)}
		}), true
	}
	if s.bindings != nil {
		s.bindings.UnprojectedStars[node] = record.valueType
	}
	for index, field := range record.valueType.Fields {
		s.recordField(record.valueType, field.Name)
		columns = append(columns, column{field.Name, newFieldSelection(record, index)})
	}
	return columns, true
}

// findAliasedSelection returns x.* or x.name if syntax starts with (x).* or (x).name, operand is the whole row of the relation x, and
// that has no named type, or column aliases that change the meaning. Otherwise it returns nil. Stored text ignores those aliases, so the
// caller must rewrite a new definition, and a selection in stored text is only recorded.
func (s *scope) findAliasedSelection(syntax *ast.A_Indirection, operand *expression) *ast.ColumnRef {
	if s.stored != nil && s.bindings == nil || operand.kind != callKind || operand.valueType.Fields == nil {
		return nil
	}
	argument, step := syntax.Arg, syntax.Indirection[0]
	for cast := argument.GetTypeCast(); cast != nil; cast = argument.GetTypeCast() {
		if target := s.resolveType(cast.TypeName); !target.Is(operand.valueType) && !target.Is(types.AnyRecord) {
			return nil
		}
		argument = cast.Arg
	}
	reference := argument.GetColumnRef()
	if reference != nil && argument != syntax.Arg {
		castType := operand.valueType
		if operand = s.bind(argument); !operand.valueType.Is(castType) {
			return nil
		}
	}
	source := s.findWholeRow(reference, operand)
	if source == nil || source.isScalar || operand.kind != callKind || s.stored != nil && source.rowType == nil {
		return nil
	} else if s.stored != nil {
		s.recordAliasedSelection(syntax, source)
		return nil
	}
	for index, alias := range source.columns {
		if (step.GetAStar() != nil || alias.name == step.GetString_().GetSval()) && (source.rowType == nil || source.rowType.FindField(alias.name) != index) {
			return &ast.ColumnRef{Fields: []*ast.Node{reference.Fields[0], step}, Location: reference.Location}
		}
	}
	return nil
}

// bindIndirection binds node, an A_Indirection, without its last omittedCount steps. It requires that one step remains.
func (s *scope) bindIndirection(node *ast.Node, omittedCount int) *expression {
	syntax := node.GetAIndirection()
	operand, steps := s.bind(syntax.Arg), syntax.Indirection[:len(syntax.Indirection)-omittedCount]
	reference := s.findAliasedSelection(syntax, operand)
	if reference == nil || endsWithStar(reference.Fields) {
		return s.applyIndirection(operand, steps)
	}
	if rewritten := (&ast.Node_ColumnRef{ColumnRef: reference}); s.bindings != nil && len(syntax.Indirection) == 1 {
		node.Node = rewritten
	} else if s.bindings != nil {
		syntax.Arg, syntax.Indirection = &ast.Node{Node: rewritten}, syntax.Indirection[1:]
	}
	// Unlike x.name, (x).name cannot mean a variable with the label x.
	return s.applyIndirection(s.findColumn(parser.GetNames(reference.Fields), reference.Location), steps[1:])
}

// bindList binds a list of expressions in which a star expands.
func (s *scope) bindList(nodes []*ast.Node) []*expression {
	expressions := make([]*expression, 0, len(nodes))
	for _, node := range nodes {
		if columns, isStar := s.expandStar(node); isStar {
			expressions = append(expressions, getValues(columns)...)
		} else {
			expressions = append(expressions, s.bind(node))
		}
	}
	return expressions
}

func (s *scope) bindParameter(reference *ast.ParamRef) *expression {
	number := int(reference.Number)
	if s.variables != nil {
		if parameter, found := s.variables.ResolveNumber(number); found {
			s.holdRowType(parameter.Type)
			return newParameter(parameter.Index, parameter.Type)
		}
	}
	if !s.infersParameters || number < 1 || number > maxParameters {
		panic(s.newFailureAt(reference.Location, sqlerr.New(sqlerr.UndefinedParameter, "there is no parameter $%d", number)))
	}
	for len(s.parameterTypes) < number {
		s.parameterTypes = append(s.parameterTypes, nil)
	}
	if known := s.parameterTypes[number-1]; known != nil {
		return newParameter(number-1, known)
	}
	return newParameter(number-1, types.Unknown)
}
