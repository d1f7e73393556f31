package query

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// The methods of this file add to compiler.bindings, and do nothing if that is nil.

// declareColumns tells recordColumnUses that slots hold the fields of rowType, which may be nil.
func (c *compiler) declareColumns(rowType *types.Type, slots slotSet) {
	if c.bindings == nil || rowType == nil {
		return
	}
	if owner := c.namespace.catalog.GetTypeOwner(rowType); owner != nil {
		for index, field := range rowType.Fields {
			c.slotColumns[slots[index]] = catalog.ColumnUse{Table: owner.GetHeader().OID, Name: field.Name}
		}
	}
}

// recordColumnUses records the table columns that values read.
func (c *compiler) recordColumnUses(values ...*expression) {
	if c.bindings == nil {
		return
	}
	for _, slot := range getInputs(values...) {
		if use, isColumn := c.slotColumns[slot]; isColumn {
			c.bindings.Columns[use] = true
		}
	}
}

// recordJoinAliases records the table column that each of names, the alias list of a join with columns, stands for.
func (c *compiler) recordJoinAliases(names []*ast.Node, columns []column) {
	if c.bindings == nil {
		return
	}
	for index, value := range getValues(columns[:min(len(names), len(columns))]) {
		if use, isColumn := c.slotColumns[value.index]; isColumn && value.kind == slotKind &&
			slices.ContainsFunc(c.tableSources, func(source *tableSource) bool { return source.getColumn(value) != nil }) {
			c.bindings.JoinAliases[names[index]] = use
		} else {
			c.recordColumnUses(value)
		}
	}
}

func (c *compiler) recordColumnUse(owner catalog.Object, name string) {
	if c.bindings != nil {
		c.bindings.Columns[catalog.ColumnUse{Table: owner.GetHeader().OID, Name: name}] = true
	}
}

// recordField records the column that a field of rowType stands for, if any.
func (c *compiler) recordField(rowType *types.Type, name string) {
	if c.bindings == nil {
		return
	}
	if owner := c.namespace.catalog.GetTypeOwner(rowType); owner != nil {
		c.recordColumnUse(owner, name)
	}
}

func (c *compiler) recordFieldSelection(rowType *types.Type, field *ast.String) {
	if c.bindings == nil {
		return
	}
	if owner := c.namespace.catalog.GetTypeOwner(rowType); owner != nil {
		c.recordColumnUse(owner, field.GetSval())
		c.bindings.Fields[field] = catalog.ColumnUse{Table: owner.GetHeader().OID, Name: field.GetSval()}
	}
}

func (c *compiler) recordJoin(syntax *ast.JoinExpr, left, right, merged []column) {
	if c.bindings == nil {
		return
	}
	getName := func(c column) string { return c.name }
	join := catalog.Join{Left: mapItems(left, getName), Right: mapItems(right, getName), Merged: mapItems(merged, getName), ConvertedTypes: map[string]*types.Type{}}
	for index, name := range join.Merged {
		leftType, rightType := findUsingColumn(left, name, "left").valueType, findUsingColumn(right, name, "right").valueType
		join.ComparesCitext = join.ComparesCitext || leftType.Is(types.Citext) && rightType.Is(types.Citext)
		if !leftType.Is(rightType) {
			join.ConvertedTypes[name] = merged[index].value.valueType
		}
	}
	c.bindings.Joins[syntax] = join
}

// recordReference records the column to which reference resolves, and its join, if any.
func (s *scope) recordReference(reference *ast.ColumnRef) {
	if s.bindings == nil {
		return
	}
	if s.bindings.References[reference] = (catalog.Resolution{}); len(reference.Fields) > 2 {
		return
	}
	name := getLastName(reference.Fields)
	var innerNames []string
	for owner, depth := s, 1; owner != nil; owner, depth = owner.parent, depth+1 {
		candidates := owner.listUnqualified()
		if len(reference.Fields) == 2 {
			candidates = filterItems(owner.relations, func(r *relation) bool { return r.name == getLastName(reference.Fields[:1]) })
		}
		for _, source := range candidates {
			index := slices.IndexFunc(source.columns, func(c column) bool { return c.name == name })
			if index < 0 {
				continue
			}
			resolution := catalog.Resolution{ScopeDepth: depth, RelationIndex: slices.Index(owner.relations, source)}
			if value := source.columns[index].value; value.kind == slotKind {
				resolution.Origin = s.slotColumns[value.index]
			}
			if source.recordRead != nil {
				resolution.TargetName = source.name
			}
			if s.bindings.References[reference] = resolution; source.join != nil {
				s.bindings.JoinReferences[reference] = catalog.JoinReference{Join: source.join, InnerNames: innerNames}
			}
			return
		}
		innerNames = append(innerNames, mapItems(owner.relations, func(r *relation) string { return r.name })...)
	}
}

// findWholeRow returns the relation whose whole row is value, the meaning of reference, or nil.
func (s *scope) findWholeRow(reference *ast.ColumnRef, value *expression) *relation {
	names := parser.GetNames(reference.GetFields())
	if endsWithStar(reference.GetFields()) {
		names = names[:len(names)-1]
	} else if len(names) != 1 || value.columnName != "" {
		return nil
	}
	source, _ := s.findRelation(names)
	return source
}

// recordJoinRow records reference if value, its meaning, is the whole row of a join.
func (s *scope) recordJoinRow(reference *ast.ColumnRef, value *expression) {
	if s.bindings == nil {
		return
	}
	if source := s.findWholeRow(reference, value); source != nil && source.isJoin {
		names := mapItems(source.columns, func(c column) string { return c.name })
		s.bindings.JoinRows[reference] = catalog.JoinRow{Join: source.join, ColumnNames: names, IsNullable: source.presence != nil}
	}
}

// recordRowStar records that syntax, which may be nil, expands to the fields of record that a projection has.
func (s *scope) recordRowStar(syntax *ast.A_Indirection, record *expression, fields []projectedField) {
	if s.bindings == nil || syntax == nil {
		return
	}
	source := s.findWholeRow(syntax.Arg.GetColumnRef(), record)
	isDirect := source != nil && len(syntax.Indirection) == 1 && source.rowColumns != nil && len(source.columns) == len(fields)
	recorded := make([]catalog.RowField, len(fields))
	for index, field := range fields {
		if recorded[index] = (catalog.RowField{Name: field.name, Source: catalog.ColumnName{Name: field.currentName}}); isDirect && !source.isAmbiguous(source.columns[index].name) {
			recorded[index].Source = catalog.ColumnName{Relation: source.name, Name: source.columns[index].name}
		}
	}
	s.bindings.RowStars[syntax] = recorded
}

func (r *relation) isAmbiguous(columnName string) bool {
	return len(filterItems(r.columns, func(c column) bool { return c.name == columnName })) > 1
}

// recordAliasedSelection records syntax, which starts with a selection from the whole row of source, if a selected field does not have
// its own name, or shares that, among the columns of source.
func (s *scope) recordAliasedSelection(syntax *ast.A_Indirection, source *relation) {
	var fields []catalog.RowField
	step, isAliased := syntax.Indirection[0], false
	for fieldIndex, field := range source.rowType.Fields {
		if step.GetAStar() == nil && step.GetString_().GetSval() != field.Name {
			continue
		}
		recorded := catalog.RowField{Name: field.Name}
		for index, alias := range source.columns {
			isAliased = isAliased || (index == fieldIndex) != (alias.name == field.Name)
			if index == fieldIndex && !source.isAmbiguous(alias.name) {
				recorded.Source = catalog.ColumnName{Relation: source.name, Name: alias.name}
			}
		}
		fields = append(fields, recorded)
	}
	if isAliased {
		s.bindings.AliasedSelections[syntax] = fields
	}
}

// recordQualifier records the relation that reference names. value is its meaning, or nil for a star.
func (s *scope) recordQualifier(reference *ast.ColumnRef, value *expression) {
	if s.bindings == nil {
		return
	}
	names := parser.GetNames(reference.Fields)
	source, _ := s.findRelation(names[:max(len(names)-1, 1)])
	if source == nil || source.schema == "" || len(names) == 1 && (source.rowType == nil || !value.valueType.Is(source.rowType)) {
		return
	}
	if object := s.namespace.catalog.FindRelation(nil, source.schema, source.name); object != nil {
		s.bindings.Qualifiers[reference] = object
	}
}

// recordCall records that syntax calls function. arguments and declaredTypes are in the order of the call.
func (c *compiler) recordCall(syntax *ast.FuncCall, function *catalog.Function, arguments []*expression, declaredTypes []*types.Type) {
	if c.bindings == nil {
		return
	}
	c.bindings.Calls[syntax] = function
	for index, node := range syntax.Args {
		if declared := declaredTypes[index]; declared.Category != types.CategoryPseudo && declared.GetDeclaredOID() != arguments[index].valueType.GetDeclaredOID() {
			c.bindings.Conversions[cmp.Or(node.GetNamedArgExpr().GetArg(), node)] = declared
		}
	}
}

func (c *compiler) recordConstraint(target *ast.InferClause, index *catalog.Index) {
	if c.bindings != nil && target.Conname != "" {
		c.bindings.Constraints[target] = index
	}
}

func (c *compiler) recordArgument(reference *ast.ColumnRef, variable *expression) {
	if c.bindings != nil && variable.kind == parameterKind {
		c.bindings.Arguments[reference] = variable.index + 1
	}
}

func (c *compiler) recordOperand(location int32, operandType *types.Type) {
	if c.bindings != nil {
		c.bindings.CitextOperators[location] = append(c.bindings.CitextOperators[location], operandType.Is(types.Citext))
	}
}

// recordGroupingKey records the primary key of source if check fails. check verifies the grouping without that key.
func (c *compiler) recordGroupingKey(source *tableSource, check func()) {
	if c.bindings != nil && catchFailure(check) != nil {
		c.bindings.GroupingKeys = append(c.bindings.GroupingKeys, source.table.Primary)
		if source.projection != nil {
			c.bindings.GroupedProjections = append(c.bindings.GroupedProjections, source.projection)
		}
	}
}

// recordStar records that reference stands for the columns of sources, which are relations of s unless they have a name.
func (s *scope) recordStar(reference *ast.ColumnRef, sources ...*relation) {
	if s.bindings == nil {
		return
	}
	var names []catalog.ColumnName
	for _, source := range sources {
		for _, field := range source.columns {
			name := catalog.ColumnName{Relation: source.name, Name: field.name}
			for _, member := range s.relations {
				if name.Relation == "" && slices.Contains(member.columns, field) {
					name.Relation = member.name
				}
			}
			if slices.Contains(names, name) {
				return
			}
			names = append(names, name)
		}
	}
	s.bindings.Stars[reference] = names
}
