package bind

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// The methods of this file add to Binder.Bindings, and do nothing if that is nil.

// declareColumns tells recordColumnUses that slots hold the fields of RowType, which may be nil.
func (b *Binder) declareColumns(rowType *types.Type, slots tree.SlotSet) {
	if b.Bindings == nil || rowType == nil {
		return
	}
	if owner := b.Namespace.Catalog.GetTypeOwner(rowType); owner != nil {
		for index, field := range rowType.Fields {
			collect.SetEntry(&b.slotColumns, slots[index], catalog.ColumnUse{Table: owner.GetHeader().OID, Name: field.Name})
		}
	}
}

// recordColumnUses records the table columns that values read.
func (b *Binder) recordColumnUses(values ...*tree.Expression) {
	if b.Bindings == nil {
		return
	}
	for _, slot := range tree.GetInputs(values...) {
		if use, isColumn := b.slotColumns[slot]; isColumn {
			b.Bindings.Columns[use] = true
		}
	}
}

// recordJoinAliases records the table column that each of names, the alias list of a join with columns, stands for.
func (b *Binder) recordJoinAliases(names []*ast.Node, columns []tree.Column) {
	if b.Bindings == nil {
		return
	}
	for index, value := range tree.GetValues(columns[:min(len(names), len(columns))]) {
		if use, isColumn := b.slotColumns[value.Index]; isColumn && value.Kind == tree.SlotKind &&
			slices.ContainsFunc(b.tableSources, func(source *tree.TableSource) bool { return source.GetColumn(value) != nil }) {
			b.Bindings.JoinAliases[names[index]] = use
		} else {
			b.recordColumnUses(value)
		}
	}
}

func (b *Binder) recordColumnUse(owner catalog.Object, name string) {
	if b.Bindings != nil {
		b.Bindings.Columns[catalog.ColumnUse{Table: owner.GetHeader().OID, Name: name}] = true
	}
}

// recordField records the column that a field of RowType stands for, if any.
func (b *Binder) recordField(rowType *types.Type, name string) {
	if b.Bindings == nil {
		return
	}
	if owner := b.Namespace.Catalog.GetTypeOwner(rowType); owner != nil {
		b.recordColumnUse(owner, name)
	}
}

func (b *Binder) recordFieldSelection(rowType *types.Type, field *ast.String) {
	if b.Bindings == nil {
		return
	}
	if owner := b.Namespace.Catalog.GetTypeOwner(rowType); owner != nil {
		b.recordColumnUse(owner, field.GetSval())
		b.Bindings.Fields[field] = catalog.ColumnUse{Table: owner.GetHeader().OID, Name: field.GetSval()}
	}
}

func (b *Binder) recordJoin(syntax *ast.JoinExpr, left, right, merged []tree.Column) {
	if b.Bindings == nil {
		return
	}
	getName := func(c tree.Column) string { return c.Name }
	join := catalog.Join{Left: collect.Map(left, getName), Right: collect.Map(right, getName), Merged: collect.Map(merged, getName), ConvertedTypes: map[string]*types.Type{}}
	for index, name := range join.Merged {
		leftType, rightType := findUsingColumn(left, name, "left").ValueType, findUsingColumn(right, name, "right").ValueType
		join.ComparesCitext = join.ComparesCitext || leftType.Is(types.Citext) && rightType.Is(types.Citext)
		if !leftType.Is(rightType) {
			join.ConvertedTypes[name] = merged[index].Value.ValueType
		}
	}
	b.Bindings.Joins[syntax] = join
}

// recordReference records the column to which reference resolves, and its join, if any.
func (s *scope) recordReference(reference *ast.ColumnRef) {
	if s.Bindings == nil {
		return
	}
	if s.Bindings.References[reference] = (catalog.Resolution{}); len(reference.Fields) > 2 {
		return
	}
	name := getLastName(reference.Fields)
	var innerNames []string
	for owner, depth := s, 1; owner != nil; owner, depth = owner.parent, depth+1 {
		candidates := owner.listUnqualified()
		if len(reference.Fields) == 2 {
			candidates = collect.Filter(owner.relations, func(r *relation) bool { return r.name == getLastName(reference.Fields[:1]) })
		}
		for _, source := range candidates {
			index := slices.IndexFunc(source.columns, func(c tree.Column) bool { return c.Name == name })
			if index < 0 {
				continue
			}
			resolution := catalog.Resolution{ScopeDepth: depth, RelationIndex: slices.Index(owner.relations, source)}
			if value := source.columns[index].Value; value.Kind == tree.SlotKind {
				resolution.Origin = s.slotColumns[value.Index]
			}
			if source.recordRead != nil {
				resolution.RelationName = source.name
			} else if function := owner.findFunctionOf(source, source.columns[index]); function != nil {
				resolution.RelationName = function.name
			}
			if s.Bindings.References[reference] = resolution; source.join != nil {
				s.Bindings.JoinReferences[reference] = catalog.JoinReference{Join: source.join, InnerNames: innerNames}
			}
			return
		}
		innerNames = append(innerNames, collect.Map(owner.relations, func(r *relation) string { return r.name })...)
	}
}

// findFunctionOf returns the function in FROM that gives column of source its name, or nil.
func (s *scope) findFunctionOf(source *relation, column tree.Column) *relation {
	for _, candidate := range s.relations {
		if candidate.function == nil || candidate != source && (source.join == nil || source.name != "") {
			continue
		}
		index := slices.IndexFunc(candidate.columns, func(own tree.Column) bool { return own.Value == column.Value })
		if index >= len(candidate.function.Alias.GetColnames()) {
			return candidate
		}
	}
	return nil
}

// findWholeRow returns the relation whose whole row is value, the meaning of reference, or nil.
func (s *scope) findWholeRow(reference *ast.ColumnRef, value *tree.Expression) *relation {
	names := parser.GetNames(reference.GetFields())
	if endsWithStar(reference.GetFields()) {
		names = names[:len(names)-1]
	} else if len(names) != 1 || value.ColumnName != "" {
		return nil
	}
	source, _ := s.findRelation(names)
	return source
}

// recordJoinRow records reference if value, its meaning, is the whole row of a join.
func (s *scope) recordJoinRow(reference *ast.ColumnRef, value *tree.Expression) {
	if s.Bindings == nil {
		return
	}
	if source := s.findWholeRow(reference, value); source != nil && source.isJoin {
		names := collect.Map(source.columns, func(c tree.Column) string { return c.Name })
		s.Bindings.JoinRows[reference] = catalog.JoinRow{Join: source.join, ColumnNames: names, IsNullable: source.presence != nil}
	}
}

// recordRowStar records that syntax, which may be nil, expands to the fields of record that a projection has.
func (s *scope) recordRowStar(syntax *ast.A_Indirection, record *tree.Expression, fields []projectedField) {
	if s.Bindings == nil || syntax == nil {
		return
	}
	source := s.findWholeRow(syntax.Arg.GetColumnRef(), record)
	isDirect := source != nil && len(syntax.Indirection) == 1 && source.rowColumns != nil && len(source.columns) == len(fields)
	recorded := make([]catalog.RowField, len(fields))
	for index, field := range fields {
		if recorded[index] = (catalog.RowField{Name: field.name, Source: catalog.ColumnName{Name: field.currentName}}); isDirect && !source.isAmbiguous(source.columns[index].Name) {
			recorded[index].Source = catalog.ColumnName{Relation: source.name, Name: source.columns[index].Name}
		}
	}
	s.Bindings.RowStars[syntax] = recorded
}

func (r *relation) isAmbiguous(columnName string) bool {
	return len(collect.Filter(r.columns, func(c tree.Column) bool { return c.Name == columnName })) > 1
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
			isAliased = isAliased || (index == fieldIndex) != (alias.Name == field.Name)
			if index == fieldIndex && !source.isAmbiguous(alias.Name) {
				recorded.Source = catalog.ColumnName{Relation: source.name, Name: alias.Name}
			}
		}
		fields = append(fields, recorded)
	}
	if isAliased {
		s.Bindings.AliasedSelections[syntax] = fields
	}
}

// recordQualifier records the relation that reference names. value is its meaning, or nil for a star.
func (s *scope) recordQualifier(reference *ast.ColumnRef, value *tree.Expression) {
	if s.Bindings == nil {
		return
	}
	names := parser.GetNames(reference.Fields)
	source, _ := s.findRelation(names[:max(len(names)-1, 1)])
	if source == nil || source.schema == "" || len(names) == 1 && (source.rowType == nil || !value.ValueType.Is(source.rowType)) {
		return
	}
	if object := s.Namespace.Catalog.FindRelation(nil, source.schema, source.name); object != nil {
		s.Bindings.Qualifiers[reference] = object
	}
}

// recordCall records that syntax calls function. arguments and declaredTypes are in the order of the call.
func (b *Binder) recordCall(syntax *ast.FuncCall, function *catalog.Function, arguments []*tree.Expression, declaredTypes []*types.Type) {
	if b.Bindings == nil {
		return
	}
	b.Bindings.Calls[syntax] = function
	for index, node := range syntax.Args {
		if declared := declaredTypes[index]; declared.Category != types.CategoryPseudo && declared.GetDeclaredOID() != arguments[index].ValueType.GetDeclaredOID() {
			b.Bindings.Conversions[cmp.Or(node.GetNamedArgExpr().GetArg(), node)] = declared
		}
	}
}

func (b *Binder) recordConstraint(target *ast.InferClause, index *catalog.Index) {
	if b.Bindings != nil && target.Conname != "" {
		b.Bindings.Constraints[target] = index
	}
}

func (b *Binder) recordArgument(reference *ast.ColumnRef, variable *tree.Expression) {
	if b.Bindings != nil && variable.Kind == tree.ParameterKind {
		b.Bindings.Arguments[reference] = variable.Index + 1
	}
}

func (b *Binder) recordOperand(location int32, operandType *types.Type) {
	if b.Bindings != nil {
		b.Bindings.CitextOperators[location] = append(b.Bindings.CitextOperators[location], operandType.Is(types.Citext))
	}
}

// recordGroupingKey records the primary key of source if check fails. check verifies the grouping without that key.
func (b *Binder) recordGroupingKey(source *tree.TableSource, check func()) {
	if b.Bindings != nil && failure.Catch(check) != nil {
		b.Bindings.GroupingKeys = append(b.Bindings.GroupingKeys, source.Table.Primary)
		if projection := b.projections[source]; projection != nil {
			b.Bindings.GroupedProjections = append(b.Bindings.GroupedProjections, projection)
		}
	}
}

// recordStar records that reference stands for the columns of sources, which are relations of s unless they have a name.
func (s *scope) recordStar(reference *ast.ColumnRef, sources ...*relation) {
	if s.Bindings == nil {
		return
	}
	var names []catalog.ColumnName
	for _, source := range sources {
		for _, field := range source.columns {
			name := catalog.ColumnName{Relation: source.name, Name: field.Name}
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
	s.Bindings.Stars[reference] = names
}
