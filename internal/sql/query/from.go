package query

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

type joinKind uint8

const (
	noJoin joinKind = iota
	// innerJoin has any number of children. With none it yields one row.
	innerJoin
	leftJoin
	fullJoin
)

// Assumed row counts of relations that are not tables.
const (
	functionRows = 100
	subqueryRows = 1000
)

// fromNode is a join or a leaf of a FROM clause.
type fromNode struct {
	kind       joinKind
	children   []*fromNode
	conditions []*expression
	// provides holds the slots that a row of the node sets.
	provides slotSet
	// estimates holds those of a join, by request.
	estimates map[string]estimate

	// A leaf has a table, or else planLeaf, which need not apply the conjuncts of its request.
	table       *tableSource
	planLeaf    func(request planRequest) *plan
	rowEstimate float64
	// inner, if not nil, is the query that yields the rows of a leaf. Its estimate replaces rowEstimate.
	inner *query
	// requires holds the slots of other relations that a leaf reads.
	requires slotSet
	// hasSideEffects is set if reading a leaf can have some. A data-modifying WITH query runs whether or not it is read.
	hasSideEffects bool
	// rowNumber is the slot that identifies a row of a leaf other than a table.
	rowNumber slotSet
	// isTarget is set for the table that UPDATE or DELETE changes, which does not count as written before the other relations.
	isTarget bool

	// presence is the slot of relation.presence, if the node has one.
	presence       slotSet
	isPresenceUsed bool
	// isUnlockable is set if a locking clause skips the node, and refusesLock if it is an error there.
	isUnlockable, refusesLock bool
}

func newLeaf(label string, provides, requires slotSet, rowEstimate float64, build func(next step) step) *fromNode {
	return &fromNode{provides: provides, requires: requires, rowEstimate: rowEstimate, planLeaf: func(planRequest) *plan {
		return newPlan(label, provides, build)
	}}
}

func newJoin(kind joinKind, conditions []*expression, children ...*fromNode) *fromNode {
	provides := slotSet(nil).union(mapItems(children, func(child *fromNode) slotSet { return child.provides })...)
	return &fromNode{kind: kind, children: children, conditions: conditions, provides: provides, estimates: map[string]estimate{}}
}

// getRequires returns the slots outside n that n reads.
func (n *fromNode) getRequires() slotSet {
	return n.requires.union(getInputs(n.conditions...)).union(mapItems(n.children, (*fromNode).getRequires)...).subtract(n.provides)
}

func (n *fromNode) visitLeaves(visit func(leaf *fromNode)) {
	if n.kind == noJoin {
		visit(n)
	}
	for _, child := range n.children {
		child.visitLeaves(visit)
	}
}

func (n *fromNode) hasOnlyTables() bool {
	result := true
	n.visitLeaves(func(leaf *fromNode) { result = result && leaf.table != nil })
	return result
}

// bindFromList adds the relations of a FROM or USING clause to s, and returns their product with first.
func (s *scope) bindFromList(nodes []*ast.Node, first ...*fromNode) *fromNode {
	children := first
	for _, node := range nodes {
		child, relations := s.bindFromItem(node, false)
		s.relations, children = joinRelations(s.relations, relations), append(children, child)
	}
	return newJoin(innerJoin, nil, children...)
}

func joinRelations(left, right []*relation) []*relation {
	for _, added := range right {
		if added.name != "" && slices.ContainsFunc(left, func(other *relation) bool {
			return other.name == added.name && (other.schema == added.schema || other.schema == "" || added.schema == "")
		}) {
			panic(newFailure(sqlerr.DuplicateAlias, `table name "%s" specified more than once`, added.name))
		}
	}
	return slices.Concat(left, right)
}

// bindFromItem binds one entry of FROM. s holds the relations that a lateral reference can see.
// isNullable is set on a side of an outer join that may be replaced by NULLs.
func (s *scope) bindFromItem(node *ast.Node, isNullable bool) (*fromNode, []*relation) {
	s.enter()
	defer s.leave()
	if s.relationCount++; s.relationCount > maxRelations {
		panic(newFailure(sqlerr.StatementTooComplex, "statement exceeds the limit of %d relations", maxRelations))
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
		sideEffectCount := s.sideEffectCount
		result, alias = s.bindFunctions(item.RangeFunction), item.RangeFunction.Alias
		result.node.hasSideEffects = s.sideEffectCount > sideEffectCount
	default:
		panic(newUnsupported("%s", getConstructName(node)))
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
	if name := catalog.GetProjectedRelation(statement); name != nil && s.stored != nil {
		result := s.bindNamedRelation(name, isNullable)
		if source := result.node.table; source != nil {
			source.projection = syntax
		}
		result.projection = syntax
		var projected []column
		// The query uses only those columns of a projection that it names, so these are not recorded.
		s.withStoredNames(s.stored, func() { projected = s.newLevel().withRelations(result).bindTargets(statement.TargetList) })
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

// declareProjection makes (row).* select the columns in targets from a row of rowType, which may be nil. A routine that returns
// such rows needs all current columns.
func (c *compiler) declareProjection(rowType *types.Type, targets []*ast.Node) {
	if body, isBody := c.variables.(*argumentScope); rowType == nil || isBody && body.function.Result.Is(rowType) {
		return
	}
	if c.projectedFields == nil {
		c.projectedFields = map[projectionKey][]projectedField{}
	}
	c.projectedFields[projectionKey{c.stored, rowType.OID}] = mapItems(targets, func(node *ast.Node) projectedField {
		return projectedField{getTargetName(node.GetResTarget()), getBareName(node.GetResTarget().Val)}
	})
}

// addPresence returns node with a value that is NULL if an outer join has replaced its row.
func (c *compiler) addPresence(node *fromNode) (*fromNode, *expression) {
	presence := newSlot(c.allocateSlots(1), types.Bool)
	node = newJoin(innerJoin, nil, node)
	node.presence, node.provides = presence.inputs, node.provides.union(presence.inputs)
	return node, presence
}

func renameColumns(columns []column, names []*ast.Node, kind, owner string) []column {
	if len(names) > len(columns) {
		panic(newFailure(sqlerr.InvalidColumnReference, `%s "%s" has %d columns available but %d columns specified`, kind, owner, len(columns), len(names)))
	}
	columns = slices.Clone(columns)
	for index, name := range parser.GetNames(names) {
		columns[index].name = name
	}
	return columns
}

func (c *compiler) resolveRelation(name *ast.RangeVar) catalog.Object {
	if name.Catalogname != "" {
		panic(newUnsupported("a cross-database reference"))
	}
	c.checkAt(name.Location, c.namespace.access.CheckSchemaName(c.namespace.catalog, c.namespace.path, name.Schemaname))
	object, err := c.namespace.catalog.ResolveRelation(c.namespace.path, name.Schemaname, name.Relname)
	c.checkAt(name.Location, err)
	if version, schema := c.namespace.catalog, object.GetHeader().Schema; !c.isInspecting && version.IsTemporary(schema) && version.GetSchemaName(schema) != c.runtime.session.GetTemporarySchema() {
		panic(newFailure(sqlerr.FeatureNotSupported, "cannot access temporary tables of other sessions"))
	}
	c.addNamedDependency(name.Schemaname, object)
	if c.bindings != nil {
		c.bindings.Relations[name] = object
	}
	c.usedRelations = append(c.usedRelations, object.GetHeader().OID)
	return object
}

func (s *scope) bindNamedRelation(name *ast.RangeVar, isNullable bool) *relation {
	if cte := s.findCommonTable(name.Relname); cte != nil && name.Schemaname == "" {
		return s.bindCommonTableReference(cte, isNullable)
	}
	if system := pgcatalog.FindVisibleTable(s.namespace.catalog, s.namespace.path, name.Schemaname, name.Relname); system != nil {
		if s.bindings != nil {
			s.bindings.SystemSchemas[name] = system.Schema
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
	panic(newFailure(sqlerr.WrongObjectType, `cannot open relation "%s"`, name.Relname))
}

func (c *compiler) newTableRelation(source *tableSource) *relation {
	return &relation{
		name: source.table.Name, schema: c.namespace.catalog.GetSchemaName(source.table.Schema),
		columns: source.columns[:len(source.table.GetVisibleColumns())], rowType: source.table.RowType,
		node: &fromNode{table: source, provides: source.slots},
	}
}

func (c *compiler) newSystemRelation(system *pgcatalog.Table) *relation {
	columns, slots := c.newSlotColumns(system.Columns)
	node := &fromNode{provides: slots, rowEstimate: subqueryRows, planLeaf: func(request planRequest) *plan {
		scan := newSystemScan(system, slots, request)
		return newPlan("System Scan on "+system.Name, slots, func(next step) step {
			return func(f *frame) error {
				rows, err := scan.listRows(f)
				for index := 0; err == nil && index < len(rows); index++ {
					f.restoreSlots(slots, rows[index])
					err = f.emit(next)
				}
				return err
			}
		})
	}}
	tableOID := column{"tableoid", newConstant(types.NewInt(int64(system.OID)), types.ObjectID)}
	return &relation{schema: system.Schema, columns: columns, systemColumns: []column{tableOID}, node: node}
}

func (c *compiler) newSequenceRelation(sequence *catalog.Sequence) *relation {
	columns, slots := c.newSlotColumns([]types.Field{
		{Name: "last_value", Type: types.Int8}, {Name: "log_cnt", Type: types.Int8}, {Name: "is_called", Type: types.Bool},
	})
	node := newLeaf("Sequence Scan on "+sequence.Name, slots, nil, 1, func(next step) step {
		return func(f *frame) error {
			state, err := f.runtime.GetSequences().GetState(f.runtime.ctx, sequence)
			if err != nil {
				return err
			}
			f.restoreSlots(slots, []types.Value{types.NewInt(state.Value), types.NewInt(0), types.NewBool(state.IsCalled)})
			return next(f)
		}
	})
	return &relation{schema: c.namespace.catalog.GetSchemaName(sequence.Schema), columns: columns, node: node}
}

func (c *compiler) bindView(view *catalog.View, isNullable bool) (result *relation) {
	if slices.Contains(c.activeViews, view) {
		panic(newFailure(sqlerr.InvalidObjectDefinition, `infinite recursion detected in rules for relation "%s"`, view.Name))
	}
	readerAccess := c.relationAccess
	c.activeViews, c.relationAccess = append(c.activeViews, view), c.namespace.catalog.GetAccess(catalog.GetOwner(view))
	c.withStoredNames(&view.Query, func() {
		q := c.newRootScope().newLevel().bindStatement(must(parser.GetOnlyStatement(c.runtime.engine.parseStoredText(c.ctx, view.Query.Text))))
		if len(q.columns) < len(view.Columns) {
			panic(newFailure(sqlerr.InvalidObjectDefinition, `the query of view "%s" has too few columns`, view.Name))
		}
		q.columns = q.columns[:len(view.Columns)]
		for index, declared := range view.Columns {
			q.columns[index] = column{declared.Name, c.coerce(q.columns[index].value, declared.Type, builtin.Assignment)}
		}
		result = c.newSubqueryRelation(q, isNullable)
	})
	c.activeViews, c.relationAccess = c.activeViews[:len(c.activeViews)-1], readerAccess
	result.schema, result.rowType = c.namespace.catalog.GetSchemaName(view.Schema), view.RowType
	return result
}

// maxMergedNodes bounds a merged column. Each use repeats it, so nested queries could grow exponentially.
const maxMergedNodes = 4096

// newSubqueryRelation merges a simple query into the enclosing one, so that its tables take part in the
// join and the outer conditions reach their indexes. Any other query runs on its own.
func (c *compiler) newSubqueryRelation(q *query, isNullable bool) *relation {
	c.resolveColumnTypes(q)
	// An outer join makes slots NULL, but not a constant or a computed value.
	isComputed := func(output column) bool {
		return output.value.kind != slotKind || !q.from.provides.contains(output.value.index)
	}
	isLarge := func(output column) bool { return output.value.nodeCount > maxMergedNodes }
	if q.isSimple() && (!isNullable || !slices.ContainsFunc(q.columns, isComputed)) && !slices.ContainsFunc(q.columns, isLarge) &&
		c.isEnabled(tuning.SubqueryMerging) {
		columns := mapItems(q.columns, func(output column) column {
			output.value = output.value.asComposite()
			return output
		})
		return &relation{columns: columns, node: newJoin(innerJoin, nil, c.addRowNumber(q.from))}
	}
	columns, slots := c.newSlotColumns(getFields(q.columns))
	node := &fromNode{provides: slots, requires: q.level.outerInputs, inner: q, refusesLock: true, hasSideEffects: q.hasSideEffects}
	node.planLeaf = func(request planRequest) *plan { return c.planSubqueryScan(q, columns, request) }
	return &relation{columns: columns, node: node}
}

// planSubqueryScan runs q and stores those of its columns that request uses in the slots of targets.
func (c *compiler) planSubqueryScan(q *query, targets []column, request planRequest) *plan {
	needed := request.needed.union(getInputs(request.conjuncts...))
	assignments := filterItems(c.assignColumns(q, targets), func(a assignment) bool { return needed.contains(a.slot) || a.value.hasSideEffects })
	request, isOrdered := q.omitProvidedOrder(targets, request)
	result := c.planAssignedQuery(q, assignments, getInputs(getValues(targets)...), request)
	result.isOrdered = isOrdered
	return result
}

// bindJoin returns the join as a relation without a name, and the relations inside it.
func (s *scope) bindJoin(syntax *ast.JoinExpr, isNullable bool) (*relation, []*relation) {
	isFull, isRight := syntax.Jointype == ast.JoinType_JOIN_FULL, syntax.Jointype == ast.JoinType_JOIN_RIGHT
	left, leftRelations := s.bindFromItem(syntax.Larg, isNullable || isFull || isRight)
	right, rightRelations := s.withRelations(slices.Concat(s.relations, leftRelations)...).
		bindFromItem(syntax.Rarg, isNullable || isFull || syntax.Jointype == ast.JoinType_JOIN_LEFT)
	if (isFull || isRight) && right.getRequires().overlaps(left.provides) {
		panic(newFailure(sqlerr.InvalidColumnReference, "the combining JOIN type must be INNER or LEFT for a LATERAL reference"))
	}
	relations := joinRelations(leftRelations, rightRelations)
	merged, others, conditions := s.bindUsing(syntax, leftRelations[len(leftRelations)-1].columns, rightRelations[len(rightRelations)-1].columns)
	conditions = append(conditions, splitConjuncts(s.withRelations(relations...).bindCondition(syntax.Quals, "JOIN/ON", 0))...)
	for _, inner := range relations {
		inner.isQualifiedOnly = true
	}
	if alias := syntax.JoinUsingAlias; alias != nil {
		relations = joinRelations(relations, []*relation{{name: alias.Aliasname, columns: merged, isQualifiedOnly: true, join: syntax}})
	}
	joined := &relation{columns: slices.Concat(merged, others), isJoin: true, join: syntax}
	switch syntax.Jointype {
	case ast.JoinType_JOIN_INNER:
		joined.node = newJoin(innerJoin, conditions, left, right)
	case ast.JoinType_JOIN_LEFT:
		joined.node = newJoin(leftJoin, conditions, left, right)
	case ast.JoinType_JOIN_RIGHT:
		joined.node = newJoin(leftJoin, conditions, right, left)
	case ast.JoinType_JOIN_FULL:
		joined.node = newJoin(fullJoin, conditions, left, right)
	default:
		panic(newUnsupported("join type %s", syntax.Jointype))
	}
	return joined, relations
}

// bindUsing returns the columns that USING or NATURAL merges, the remaining columns and the equalities.
func (s *scope) bindUsing(syntax *ast.JoinExpr, left, right []column) (merged, others []column, conditions []*expression) {
	names := parser.GetNames(syntax.UsingClause)
	if syntax.IsNatural {
		s.holdUsedRowTypes()
	}
	for _, candidate := range left {
		if syntax.IsNatural && slices.ContainsFunc(right, func(other column) bool { return other.name == candidate.name }) {
			names = append(names, candidate.name)
		}
	}
	for index, name := range names {
		if slices.Contains(names[:index], name) {
			panic(newFailure(sqlerr.DuplicateColumn, `column name "%s" appears more than once in USING clause`, name))
		}
		pair := []*expression{findUsingColumn(left, name, "left"), findUsingColumn(right, name, "right")}
		s.recordColumnUses(pair...)
		values, _ := s.coerceToCommonType("JOIN/USING", pair)
		conditions = append(conditions, s.applyOperator("=", pair[0], pair[1], -1))
		switch syntax.Jointype {
		case ast.JoinType_JOIN_FULL:
			merged = append(merged, column{name, s.newCoalesce(values)})
		case ast.JoinType_JOIN_RIGHT:
			merged = append(merged, column{name, values[1]})
		default:
			merged = append(merged, column{name, values[0]})
		}
	}
	s.recordJoin(syntax, left, right, merged)
	return merged, filterItems(slices.Concat(left, right), func(c column) bool { return !slices.Contains(names, c.name) }), conditions
}

func findUsingColumn(columns []column, name, side string) *expression {
	matches := filterItems(columns, func(c column) bool { return c.name == name })
	if len(matches) == 0 {
		panic(newFailure(sqlerr.UndefinedColumn, `column "%s" specified in USING clause does not exist in %s table`, name, side))
	}
	if len(matches) > 1 {
		panic(newFailure(sqlerr.AmbiguousColumn, `common column name "%s" appears more than once in %s table`, name, side))
	}
	return matches[0].value
}

// functionScan is one function in FROM.
type functionScan struct {
	source rowSource
	fields []types.Field
	inputs slotSet
	// rowType is the result type if it is composite.
	rowType *types.Type
}

// listFunctions returns the calls of a function item, with unnest(a, b) rewritten to unnest(a), unnest(b).
func listFunctions(syntax *ast.RangeFunction) (calls []*ast.Node) {
	for _, node := range syntax.Functions {
		items := node.GetList().GetItems()
		if len(syntax.Coldeflist) > 0 && syntax.IsRowsfrom || len(items) > 1 && len(items[1].GetList().GetItems()) > 0 {
			panic(newUnsupported("a column definition list with ROWS FROM"))
		}
		function := items[0].GetFuncCall()
		if len(function.GetFuncname()) != 1 || getLastName(function.Funcname) != "unnest" || len(function.Args) < 2 {
			calls = append(calls, items[0])
			continue
		}
		checkPlainCall(function, "unnest")
		for _, argument := range function.Args {
			single := &ast.FuncCall{Funcname: append([]*ast.Node{oliphant.MakeStrNode("pg_catalog")}, function.Funcname...), Args: []*ast.Node{argument}, Location: function.Location}
			calls = append(calls, &ast.Node{Node: &ast.Node_FuncCall{FuncCall: single}})
		}
	}
	return calls
}

func (s *scope) bindFunctions(syntax *ast.RangeFunction) *relation {
	calls := listFunctions(syntax)
	result := &relation{}
	result.name, _ = getColumnName(calls[0])
	var (
		sources  []rowSource
		targets  []slotSet
		requires slotSet
	)
	for _, node := range calls {
		name, _ := getColumnName(node)
		if len(calls) == 1 {
			name = cmp.Or(syntax.Alias.GetAliasname(), name)
		}
		scan := s.inClause("functions in FROM", 0).bindFunction(node, name, syntax.Coldeflist)
		columns, slots := s.newSlotColumns(scan.fields)
		s.declareColumns(scan.rowType, slots)
		result.columns = append(result.columns, columns...)
		sources, targets, requires = append(sources, scan.source), append(targets, slots), requires.union(scan.inputs)
		if len(calls) == 1 && !syntax.Ordinality {
			result.rowType, result.isScalar = scan.rowType, scan.rowType == nil
		}
	}
	s.recordColumnUses(getValues(result.columns[:min(len(syntax.Alias.GetColnames()), len(result.columns))])...)
	ordinality := s.allocateSlots(1)
	if syntax.Ordinality {
		result.columns = append(result.columns, column{"ordinality", newSlot(ordinality, types.Int8)})
	}
	result.node = newLeaf("Function Scan on "+result.name, getInputs(getValues(result.columns)...), requires, functionRows, func(next step) step {
		counter := s.allocateSlots(1)
		run := s.zipSources(sources, targets, func(f *frame) error {
			f.slots[counter] = types.NewInt(f.slots[counter].Int() + 1)
			f.slots[ordinality] = f.slots[counter]
			return next(f)
		})
		return func(f *frame) error {
			f.slots[counter] = types.NewInt(0)
			return run(f)
		}
	})
	return result
}

// bindFunction binds one function in FROM. name is that of its column if the result is a scalar.
func (s *scope) bindFunction(node *ast.Node, name string, columnDefinitions []*ast.Node) functionScan {
	syntax := node.GetFuncCall()
	if len(columnDefinitions) > 0 {
		return s.bindRecordFunction(syntax, columnDefinitions)
	} else if syntax == nil || syntax.Over != nil || builtin.IsAggregate(getLastName(syntax.Funcname)) || s.findCastTarget(syntax) != nil {
		return s.newValueScan(s.bind(node), name)
	}
	checkPlainCall(syntax, name)
	return s.newFunctionScan(s.resolveCall(syntax, false), name)
}

func (s *scope) newFunctionScan(resolved call, name string) functionScan {
	if resolved.function.Call != nil {
		if len(resolved.function.Columns) == 1 {
			name = resolved.function.Columns[0].Name
		}
		return s.newValueScan(s.newFunctionCall(resolved), name)
	}
	scan := functionScan{source: s.newRepeatableSource(resolved), inputs: getInputs(resolved.arguments...), fields: resolved.function.Columns}
	if result := resolved.function.Result; scan.fields == nil {
		return s.expandResult(scan, result, name)
	} else if result.Kind == types.KindRecord {
		scan.rowType = result
	}
	return scan
}

// newColumnSource is newRowSource that yields a row of NULLs for a NULL of a composite type.
func (c *compiler) newColumnSource(resolved call) rowSource {
	source, nulls := c.newRowSource(resolved), make([]types.Value, len(resolved.function.Columns))
	if len(nulls) == 0 {
		return source
	}
	return func(f *frame, emit func(row []types.Value) error) error {
		return source(f, func(row []types.Value) error {
			if len(row) == 0 {
				row = nulls
			}
			return emit(row)
		})
	}
}

// newRepeatableSource is newColumnSource that yields the same rows in each scan, unless the call reads other relations.
func (c *compiler) newRepeatableSource(resolved call) rowSource {
	if len(getInputs(resolved.arguments...)) > 0 {
		return c.newColumnSource(resolved)
	}
	source := c.newColumnSource(call{resolved.function, mapItems(resolved.arguments, c.cacheIfVolatile)})
	if resolved.function.Volatility != builtin.Volatile {
		return source
	}
	key := newState[materializedRows](c)
	return func(f *frame, emit func(row []types.Value) error) error {
		rows := key.get(f)
		if !rows.isComplete {
			rows.err, rows.isComplete = source(f, func(row []types.Value) error { return rows.addRow(f, row) }), true
		}
		err := rows.err
		for index := 0; err == nil && index < rows.rowCount; index++ {
			err = emit(rows.getRow(index))
		}
		return err
	}
}

// cacheIfVolatile returns e, evaluated once per execution if it is volatile and reads no slot.
func (c *compiler) cacheIfVolatile(e *expression) *expression {
	if !e.isVolatile() || len(e.inputs) > 0 {
		return e
	}
	return c.cacheValue(new(*e))
}

func (s *scope) newValueScan(value *expression, name string) functionScan {
	slot, value := slotSet{s.allocateSlots(1)}, s.cacheIfVolatile(value)
	return s.expandResult(functionScan{inputs: value.inputs, source: func(f *frame, emit func(row []types.Value) error) (err error) {
		if f.slots[slot[0]], err = value.evaluate(f); err != nil {
			return err
		}
		return emit(f.getRange(slot))
	}}, value.valueType, name)
}

// expandResult completes a scan whose rows hold one value: a composite value becomes its fields.
func (c *compiler) expandResult(scan functionScan, result *types.Type, name string) functionScan {
	if result.Kind != types.KindRecord {
		scan.fields = []types.Field{{Name: name, Type: result}}
		return scan
	}
	if result.Fields == nil {
		panic(newFailure(sqlerr.SyntaxError, `a column definition list is required for functions returning "record"`))
	}
	source, nulls := scan.source, make([]types.Value, len(result.Fields))
	scan.fields, scan.rowType = result.Fields, result
	scan.source = func(f *frame, emit func(row []types.Value) error) error {
		return source(f, func(row []types.Value) error {
			if fields := row[0].Elements(); len(fields) == len(nulls) {
				return emit(fields)
			}
			return emit(nulls)
		})
	}
	return scan
}
