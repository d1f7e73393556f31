package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// bindFromList adds the relations of a FROM or USING clause to s, and returns their product with first.
func (s *scope) bindFromList(nodes []*ast.Node, first ...*tree.FromNode) *tree.FromNode {
	children := first
	for _, node := range nodes {
		child, relations := s.bindFromItem(node, false)
		s.relations, children = joinRelations(s.relations, relations), append(children, child)
	}
	return tree.NewJoin(tree.InnerJoin, nil, children...)
}

func joinRelations(left, right []*relation) []*relation {
	for _, added := range right {
		if added.name != "" && slices.ContainsFunc(left, func(other *relation) bool {
			return other.name == added.name && (other.schema == added.schema || other.schema == "" || added.schema == "")
		}) {
			panic(failure.New(sqlerr.DuplicateAlias, `table name "%s" specified more than once`, added.name))
		}
	}
	return slices.Concat(left, right)
}

// bindFromItem binds one entry of FROM. s holds the relations that a lateral reference can see.
// isNullable is set on a side of an outer join that may be replaced by NULLs.
func (s *scope) bindFromItem(node *ast.Node, isNullable bool) (*tree.FromNode, []*relation) {
	s.Enter()
	defer s.Leave()
	if s.relationCount++; s.relationCount > maxRelations {
		panic(failure.New(sqlerr.StatementTooComplex, "statement exceeds the limit of %d relations", maxRelations))
	}
	var (
		result *relation
		alias  *ast.Alias
	)
	switch item := node.GetNode().(type) {
	case *ast.Node_JoinExpr:
		joined, relations := s.bindJoin(item.JoinExpr, isNullable)
		if alias = item.JoinExpr.Alias; alias == nil {
			return joined.node, append(relations, joined)
		}
		s.recordJoinAliases(alias.Colnames, joined.columns)
		result = joined
	case *ast.Node_RangeVar:
		result, alias = s.bindNamedRelation(item.RangeVar, isNullable), item.RangeVar.Alias
		result.name = item.RangeVar.Relname
	case *ast.Node_RangeSubselect:
		result, alias = s.bindDerivedTable(item.RangeSubselect, isNullable), item.RangeSubselect.Alias
	case *ast.Node_RangeFunction:
		result, alias = s.bindFunctions(item.RangeFunction), item.RangeFunction.Alias
	default:
		panic(failure.NewUnsupported("%s", getConstructName(node)))
	}
	// A printed view has projections, whose columns it may leave to the key of their table.
	if !result.isJoin && result.node.Kind == tree.InnerJoin && s.checksColumnIdentity() &&
		catalog.GetProjectedRelation(node.GetRangeSubselect().GetSubquery().GetSelectStmt()) == nil {
		s.identifyMergedColumns(result)
	}
	if alias != nil {
		result.name, result.schema = alias.Aliasname, ""
		result.columns = renameColumns(result.columns, alias.Colnames, "table", alias.Aliasname)
		if result.rowType != nil && result.rowType.Is(types.AnyRecord) { // Only a named type keeps the names of its fields.
			result.rowType = nil
		}
	}
	if s.addRowNumber(result.node); isNullable {
		result.node, result.presence = s.addPresence(result.node)
	}
	return result.node, []*relation{result}
}

func (s *scope) bindDerivedTable(syntax *ast.RangeSubselect, isNullable bool) *relation {
	statement := syntax.Subquery.GetSelectStmt()
	if name := catalog.GetProjectedRelation(statement); name != nil && s.Stored != nil {
		if !catalog.ListsOnlyColumns(statement) {
			panic(failure.NewUnsupported("the reserved table alias %s in a subquery of a view or routine", catalog.ProjectionAlias))
		}
		result := s.bindNamedRelation(name, isNullable)
		if source := result.node.Table; source != nil {
			collect.SetEntry(&s.projections, source, syntax)
		}
		result.projection = syntax
		var projected []tree.Column
		// The query uses only those columns of a projection that it names, so these are not recorded.
		s.WithStoredNames(s.Stored, func() { projected = s.newLevel().withRelations(result).bindTargets(statement.TargetList) })
		result.rowColumns, result.columns = result.columns, projected
		s.declareProjection(result.rowType, statement.TargetList)
		return result
	}
	if !syntax.Lateral {
		s = s.withRelations()
	}
	return s.newSubqueryRelation(s.bindSelect(statement), isNullable)
}

// projectionKey identifies the projections of one relation, by its row type, in one stored text.
type projectionKey struct {
	stored  *catalog.Expression
	rowType types.OID
}

// projectedField has the name of a column when the text was stored, and its name in the row type.
type projectedField struct{ name, currentName string }

// declareProjection makes (row).* select the columns in targets from a row of RowType, which may be nil. A routine that returns
// such rows needs all current columns.
func (b *Binder) declareProjection(rowType *types.Type, targets []*ast.Node) {
	if body, isBody := b.Variables.(*argumentScope); rowType == nil || isBody && body.definition.Result.Type.Is(rowType) {
		return
	}
	if b.projectedFields == nil {
		b.projectedFields = map[projectionKey][]projectedField{}
	}
	b.projectedFields[projectionKey{b.Stored, rowType.OID}] = collect.Map(targets, func(node *ast.Node) projectedField {
		return projectedField{getTargetName(node.GetResTarget()), getBareName(node.GetResTarget().Val)}
	})
}

// addPresence returns node with a value that is NULL if an outer join has replaced its row.
func (b *Binder) addPresence(node *tree.FromNode) (*tree.FromNode, *tree.Expression) {
	presence := tree.NewSlot(b.AllocateSlots(1), types.Bool)
	node = tree.NewJoin(tree.InnerJoin, nil, node)
	node.Presence, node.Provides = presence.Inputs, node.Provides.Union(presence.Inputs)
	return node, presence
}

func renameColumns(columns []tree.Column, names []*ast.Node, kind, owner string) []tree.Column {
	if len(names) > len(columns) {
		panic(failure.New(sqlerr.InvalidColumnReference, `%s "%s" has %d columns available but %d columns specified`, kind, owner, len(columns), len(names)))
	}
	columns = slices.Clone(columns)
	for index, name := range parser.GetNames(names) {
		columns[index].Name = name
	}
	return columns
}

func (b *Binder) resolveRelation(name *ast.RangeVar) catalog.Object {
	if name.Catalogname != "" {
		panic(failure.NewUnsupported("a cross-database reference"))
	}
	b.checkAt(name.Location, b.Namespace.Access.CheckSchemaName(b.Namespace.Catalog, b.Namespace.Path, name.Schemaname))
	object, err := b.Namespace.Catalog.ResolveRelation(b.Namespace.Path, name.Schemaname, name.Relname)
	b.checkAt(name.Location, err)
	if version, schema := b.Namespace.Catalog, object.GetHeader().Schema; !b.IsInspecting && version.IsTemporary(schema) && version.GetSchemaName(schema) != b.host.GetTemporarySchema() {
		panic(failure.New(sqlerr.FeatureNotSupported, "cannot access temporary tables of other sessions"))
	}
	b.checkAt(name.Location, b.Namespace.checkReadLimits(name.Schemaname, object))
	b.addNamedDependency(name.Schemaname, object)
	if b.Bindings != nil {
		b.Bindings.Relations[name] = object
	}
	b.UsedRelations = append(b.UsedRelations, object.GetHeader().OID)
	return object
}

func (s *scope) bindNamedRelation(name *ast.RangeVar, isNullable bool) *relation {
	if cte := s.findCommonTable(name.Relname); cte != nil && name.Schemaname == "" {
		return s.bindCommonTableReference(cte, isNullable)
	}
	if system := pgcatalog.FindVisibleTable(s.Namespace.Catalog, s.Namespace.Path, name.Schemaname, name.Relname); system != nil {
		if s.Bindings != nil {
			s.Bindings.SystemSchemas[name] = system.Schema
		}
		return s.newSystemRelation(system)
	}
	object := s.resolveRelation(name)
	s.requirePrivilege(s.relationAccess, object, catalog.Select)
	switch object := object.(type) {
	case *catalog.Table:
		return s.newTableRelation(s.newTableSource(object))
	case *catalog.View:
		return s.bindView(object, isNullable)
	case *catalog.Sequence:
		return s.newSequenceRelation(object)
	}
	panic(failure.New(sqlerr.WrongObjectType, `cannot open relation "%s"`, name.Relname))
}

func (b *Binder) newTableRelation(source *tree.TableSource) *relation {
	return &relation{
		name: source.Table.Name, schema: b.Namespace.Catalog.GetSchemaName(source.Table.Schema),
		columns: source.Columns[:len(source.Table.GetVisibleColumns())], rowType: source.Table.RowType,
		node: &tree.FromNode{Table: source, Provides: source.Slots},
	}
}

func (b *Binder) newSystemRelation(system *pgcatalog.Table) *relation {
	columns, slots := b.newSlotColumns(system.Columns)
	node := &tree.FromNode{Provides: slots, Source: &tree.SystemSource{Table: system, Slots: slots}}
	tableOID := tree.Column{Name: "tableoid", Value: tree.NewConstant(types.NewInt(int64(system.OID)), types.ObjectID)}
	return &relation{schema: system.Schema, columns: columns, systemColumns: []tree.Column{tableOID}, node: node}
}

func (b *Binder) newSequenceRelation(sequence *catalog.Sequence) *relation {
	columns, slots := b.newSlotColumns([]types.Field{
		{Name: "last_value", Type: types.Int8}, {Name: "log_cnt", Type: types.Int8}, {Name: "is_called", Type: types.Bool},
	})
	node := &tree.FromNode{Source: &tree.SequenceSource{Sequence: sequence, Slots: slots}, Provides: slots}
	return &relation{schema: b.Namespace.Catalog.GetSchemaName(sequence.Schema), columns: columns, node: node}
}

func (b *Binder) bindView(view *catalog.View, isNullable bool) (result *relation) {
	if slices.Contains(b.activeViews, view) {
		panic(failure.New(sqlerr.InvalidObjectDefinition, `infinite recursion detected in rules for relation "%s"`, view.Name))
	}
	readerAccess := b.relationAccess
	b.activeViews, b.relationAccess = append(b.activeViews, view), b.Namespace.Catalog.GetAccess(catalog.GetOwner(view))
	b.WithStoredNames(&view.Query, func() {
		q := b.newRootScope().newLevel().bindStatement(failure.Must(parser.GetOnlyStatement(b.host.ParseStoredText(b.Context, view.Query.Text))))
		if len(q.Columns) < len(view.Columns) {
			panic(failure.New(sqlerr.InvalidObjectDefinition, `the query of view "%s" has too few columns`, view.Name))
		}
		q.Columns = q.Columns[:len(view.Columns)]
		for index, declared := range view.Columns {
			q.Columns[index] = tree.Column{Name: declared.Name, Value: b.coerce(q.Columns[index].Value, declared.Type, builtin.Assignment)}
		}
		result = b.newSubqueryRelation(q, isNullable)
	})
	if b.ComparedCatalog != nil {
		collect.SetEntry(&b.viewLeaves, result.node, view)
	}
	b.activeViews, b.relationAccess = b.activeViews[:len(b.activeViews)-1], readerAccess
	result.schema, result.rowType = b.Namespace.Catalog.GetSchemaName(view.Schema), view.RowType
	return result
}

// newSubqueryRelation returns q as an entry of FROM.
func (b *Binder) newSubqueryRelation(q *tree.Query, isNullable bool) *relation {
	b.ResolveColumnTypes(q)
	if columns, isMerged := b.Rewriter.MergeSubquery(q, isNullable); isMerged {
		return &relation{columns: columns, node: tree.NewJoin(tree.InnerJoin, nil, b.addRowNumber(q.From))}
	}
	columns, slots := b.newSlotColumns(tree.GetFields(q.Columns))
	node := &tree.FromNode{Provides: slots, Requires: q.Level.OuterInputs, Source: &tree.SubquerySource{Query: q, Outputs: b.assignColumns(q, columns)}}
	return &relation{columns: columns, node: node}
}

// bindJoin returns the join as a relation without a name, and the relations inside it.
func (s *scope) bindJoin(syntax *ast.JoinExpr, isNullable bool) (*relation, []*relation) {
	isFull, isRight := syntax.Jointype == ast.JoinType_JOIN_FULL, syntax.Jointype == ast.JoinType_JOIN_RIGHT
	left, leftRelations := s.bindFromItem(syntax.Larg, isNullable || isFull || isRight)
	right, rightRelations := s.withRelations(slices.Concat(s.relations, leftRelations)...).
		bindFromItem(syntax.Rarg, isNullable || isFull || syntax.Jointype == ast.JoinType_JOIN_LEFT)
	if (isFull || isRight) && right.GetRequires().Overlaps(left.Provides) {
		panic(failure.New(sqlerr.InvalidColumnReference, "the combining JOIN type must be INNER or LEFT for a LATERAL reference"))
	}
	relations := joinRelations(leftRelations, rightRelations)
	merged, others, conditions := s.bindUsing(syntax, leftRelations[len(leftRelations)-1].columns, rightRelations[len(rightRelations)-1].columns)
	conditions = append(conditions, tree.SplitConjuncts(s.withRelations(relations...).bindCondition(syntax.Quals, "JOIN/ON", 0))...)
	for _, inner := range relations {
		inner.isQualifiedOnly = true
	}
	if alias := syntax.JoinUsingAlias; alias != nil {
		relations = joinRelations(relations, []*relation{{name: alias.Aliasname, columns: merged, isQualifiedOnly: true, join: syntax}})
	}
	joined := &relation{columns: slices.Concat(merged, others), isJoin: true, join: syntax}
	switch syntax.Jointype {
	case ast.JoinType_JOIN_INNER:
		joined.node = tree.NewJoin(tree.InnerJoin, conditions, left, right)
	case ast.JoinType_JOIN_LEFT:
		joined.node = tree.NewJoin(tree.LeftJoin, conditions, left, right)
	case ast.JoinType_JOIN_RIGHT:
		joined.node = tree.NewJoin(tree.LeftJoin, conditions, right, left)
	case ast.JoinType_JOIN_FULL:
		joined.node = tree.NewJoin(tree.FullJoin, conditions, left, right)
	default:
		panic(failure.NewUnsupported("join type %s", syntax.Jointype))
	}
	return joined, relations
}

// bindUsing returns the columns that USING or NATURAL merges, the remaining columns and the equalities.
func (s *scope) bindUsing(syntax *ast.JoinExpr, left, right []tree.Column) (merged, others []tree.Column, conditions []*tree.Expression) {
	names := parser.GetNames(syntax.UsingClause)
	if syntax.IsNatural {
		s.holdUsedRowTypes()
	}
	for _, candidate := range left {
		if syntax.IsNatural && slices.ContainsFunc(right, func(other tree.Column) bool { return other.Name == candidate.Name }) {
			names = append(names, candidate.Name)
		}
	}
	for index, name := range names {
		if slices.Contains(names[:index], name) {
			panic(failure.New(sqlerr.DuplicateColumn, `column name "%s" appears more than once in USING clause`, name))
		}
		pair := []*tree.Expression{findUsingColumn(left, name, "left"), findUsingColumn(right, name, "right")}
		s.recordColumnUses(pair...)
		values, common := s.coerceToCommonType("JOIN/USING", pair)
		if !s.usesOldBinding() {
			values = convertUsingValues(syntax.Jointype, pair, values, common)
		}
		conditions = append(conditions, s.applyOperator("=", pair[0], pair[1], -1))
		switch syntax.Jointype {
		case ast.JoinType_JOIN_FULL:
			merged = append(merged, tree.Column{Name: name, Value: s.newCoalesce(values)})
		case ast.JoinType_JOIN_RIGHT:
			merged = append(merged, tree.Column{Name: name, Value: values[1]})
		default:
			merged = append(merged, tree.Column{Name: name, Value: values[0]})
		}
	}
	s.recordJoin(syntax, left, right, merged)
	return merged, collect.Filter(slices.Concat(left, right), func(c tree.Column) bool { return !slices.Contains(names, c.Name) }), conditions
}

// convertUsingValues gives values, the conversions of pair, the domain and the modifier of common. For an inner join it puts a side
// that needs no conversion first.
func convertUsingValues(kind ast.JoinType, pair, values []*tree.Expression, common *types.Type) []*tree.Expression {
	hasCommonType := func(e *tree.Expression) bool {
		return e.ValueType.GetDeclaredOID() == common.GetDeclaredOID() && e.ValueType.Modifier == common.Modifier
	}
	values = collect.Map(values, func(e *tree.Expression) *tree.Expression {
		if hasCommonType(e) {
			return e
		}
		return e.WithType(common)
	})
	if kind == ast.JoinType_JOIN_INNER && !hasCommonType(pair[0]) && hasCommonType(pair[1]) {
		slices.Reverse(values)
	}
	return values
}

func findUsingColumn(columns []tree.Column, name, side string) *tree.Expression {
	matches := collect.Filter(columns, func(c tree.Column) bool { return c.Name == name })
	if len(matches) == 0 {
		panic(failure.New(sqlerr.UndefinedColumn, `column "%s" specified in USING clause does not exist in %s table`, name, side))
	}
	if len(matches) > 1 {
		panic(failure.New(sqlerr.AmbiguousColumn, `common column name "%s" appears more than once in %s table`, name, side))
	}
	return matches[0].Value
}
