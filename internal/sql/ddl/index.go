package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// findIndex returns the index of owner with oid, or nil.
func findIndex(owner *catalog.Table, oid types.OID) *catalog.Index {
	for _, index := range owner.ListIndexes() {
		if index.OID == oid {
			return index
		}
	}
	return nil
}

func (e *editor) isRelationNameUsed(name string) bool {
	return name == e.table.Name || e.checkRelationName(e.table.Schema, name) != nil ||
		slices.ContainsFunc(e.table.ListDeclaredIndexes(), func(index *catalog.Index) bool { return index.Name == name })
}

// checkCanCreateRelation fails unless the current role may create an index or a sequence in the schema of the table.
func (e *editor) checkCanCreateRelation() error {
	if e.isNew || e.schema.IsTemporary(e.table.Schema) {
		return nil
	}
	return e.access.Check(e.schema.GetObject(e.table.Schema), catalog.Create)
}

// defineIndex validates statement, whose name may be empty, and returns an index without storage. label
// ends a chosen name.
func (e *editor) defineIndex(statement *ast.IndexStmt, label string) (_ *catalog.Index, err error) {
	method, err := resolveIndexMethod(statement)
	if err = cmp.Or(e.checkCanCreateRelation(), err); err != nil {
		return nil, err
	} else if len(statement.IndexParams)+len(statement.IndexIncludingParams) > catalog.MaxIndexColumnCount {
		return nil, sqlerr.New(sqlerr.TooManyColumns, "cannot use more than %d columns in an index", catalog.MaxIndexColumnCount)
	}
	index := &catalog.Index{
		Header: catalog.Header{OID: e.allocateOIDs(1), Name: statement.Idxname}, Table: e.table, Method: method,
		Unique: statement.Unique, NullsNotDistinct: statement.NullsNotDistinct, Options: listIndexOptions(method, statement.Options),
	}
	var names []string
	for position, node := range slices.Concat(statement.IndexParams, statement.IndexIncludingParams) {
		key, err := e.defineIndexKey(method, node.GetIndexElem())
		switch {
		case err != nil:
			return nil, err
		case position < len(statement.IndexParams):
			if err := cmp.Or(checkKeyType(method, key), e.applyOperatorClass(index, key)); err != nil {
				return nil, err
			}
			index.Keys = append(index.Keys, key)
		case key.Column == 0:
			return nil, sqlerr.New(sqlerr.FeatureNotSupported, "expressions are not supported in included columns")
		default:
			index.Include = append(index.Include, key.Column)
		}
		names = appendDistinctName(names, cmp.Or(node.GetIndexElem().Name, getExpressionName(node.GetIndexElem().Expr)))
	}
	if statement.WhereClause != nil {
		if index.Predicate, _, err = e.defineExpression(statement.WhereClause, predicateExpression, e.table, types.Bool); err != nil {
			return nil, err
		}
	}
	if statement.Primary {
		names = nil
	}
	if index.Name == "" {
		index.Name = chooseName(e.table.Name, names, label, func(name string) bool {
			return e.isRelationNameUsed(name) || statement.Isconstraint && e.isConstraintNameUsed(name)
		})
	} else if e.isRelationNameUsed(index.Name) {
		return nil, newDuplicateRelationError(index.Name)
	}
	return index, nil
}

func appendDistinctName(names []string, base string) []string {
	name := base
	for number := 1; slices.Contains(names, name); number++ {
		name = base + strconv.Itoa(number)
	}
	return append(names, name)
}

// getExpressionName returns the part that an expression contributes to the name of its index.
func getExpressionName(node *ast.Node) string {
	switch node := node.GetNode().(type) {
	case *ast.Node_ColumnRef:
		return getLastName(node.ColumnRef.Fields)
	case *ast.Node_FuncCall:
		return getLastName(node.FuncCall.Funcname)
	case *ast.Node_CoalesceExpr:
		return "coalesce"
	case *ast.Node_TypeCast:
		if name := getExpressionName(node.TypeCast.Arg); name != "expr" {
			return name
		}
		return getLastName(node.TypeCast.TypeName.Names)
	}
	return "expr"
}

func (e *editor) defineIndexKey(method catalog.IndexMethod, element *ast.IndexElem) (*catalog.IndexKey, error) {
	if _, err := types.FindCollation(getLastName(element.Collation)); err != nil {
		return nil, err
	}
	key := &catalog.IndexKey{Descending: element.Ordering == ast.SortByDir_SORTBY_DESC}
	key.NullsReversed = element.NullsOrdering == ast.SortByNulls_SORTBY_NULLS_FIRST && !key.Descending ||
		element.NullsOrdering == ast.SortByNulls_SORTBY_NULLS_LAST && key.Descending
	node := element.Expr
	if node == nil {
		node = newColumnNode(element.Name)
	}
	expression, compiled, err := e.defineExpression(node, keyExpression, e.table, nil)
	if err != nil {
		return nil, err
	}
	if key.Type = compiled.GetType(); node.GetColumnRef() != nil && method != catalog.GIN {
		key.Column = expression.Columns[0]
	} else {
		key.Expression, key.IsWrappedColumn = expression, node.GetColumnRef() != nil
	}
	if key.Type.Is(types.Unknown) {
		key.Type = types.Text
	}
	key.DeclaredCollation = getLastName(element.Collation)
	return key, e.resolveOperatorClass(method, element, key)
}

// addIndex adds a secondary index, and fills it unless it is write-only.
func (e *editor) addIndex(index *catalog.Index) error {
	e.table.Indexes = append(e.table.Indexes, index)
	e.table.Link()
	if e.isNew {
		return nil
	}
	if err := e.allocateIndexStorage(index); err != nil || index.WriteOnly {
		return err
	}
	writer, err := table.CompileRowWriter(e.host, e.schema, e.table)
	if err != nil {
		return err
	}
	var batch table.Batch
	batch.Start(e.host)
	addEntry := func(values []types.Value) error { return batch.Rewrite(writer, index.OID, values) }
	if err = e.runScan(func() error { return table.ScanIndexInputs(e.host, writer, index.OID, addEntry) }); err == nil {
		err = batch.Flush()
	}
	if err != nil {
		return table.ConvertBuildError(err)
	}
	return e.storeObject(e.table)
}

// addKeyConstraint adds a PRIMARY KEY or UNIQUE constraint.
func (e *editor) addKeyConstraint(constraint declaredConstraint) (err error) {
	isPrimary := constraint.Contype == ast.ConstrType_CONSTR_PRIMARY
	switch {
	case constraint.Deferrable:
		return sqlerr.NewUnsupported("a deferrable PRIMARY KEY or UNIQUE constraint")
	case constraint.WithoutOverlaps:
		return sqlerr.NewUnsupported("WITHOUT OVERLAPS")
	case isPrimary && e.table.HasPrimaryKey():
		return sqlerr.New(sqlerr.InvalidTableDefinition, `multiple primary keys for table "%s" are not allowed`, e.table.Name)
	}
	var index *catalog.Index
	if constraint.Indexname != "" {
		index, err = e.adoptIndex(constraint.Constraint)
	} else {
		index, err = e.defineConstraintIndex(constraint, isPrimary)
	}
	if err != nil {
		return err
	}
	if _, err := e.nameConstraint(index.Name, nil, ""); err != nil {
		return err
	}
	index.ConstraintOID = e.allocateOIDs(1)
	switch {
	case isPrimary:
		return e.setPrimaryKey(index)
	case constraint.Indexname != "" || e.isNew && constraint.Conname == "" && e.hasEquivalentIndex(index):
		return nil
	}
	return e.addIndex(index)
}

func (e *editor) hasEquivalentIndex(index *catalog.Index) bool {
	return slices.ContainsFunc(e.table.ListIndexes(), func(other *catalog.Index) bool {
		return slices.Equal(other.GetKeyColumns(), index.GetKeyColumns()) && slices.Equal(other.Include, index.Include) &&
			other.NullsNotDistinct == index.NullsNotDistinct
	})
}

func (e *editor) defineConstraintIndex(constraint declaredConstraint, isPrimary bool) (*catalog.Index, error) {
	statement := &ast.IndexStmt{
		Idxname: constraint.Conname, Unique: true, NullsNotDistinct: constraint.NullsNotDistinct, Options: constraint.Options,
		Primary: isPrimary, Isconstraint: true,
	}
	names := constraint.getColumnNames(constraint.Keys)
	for position, name := range slices.Concat(names, parser.GetNames(constraint.Including)) {
		element := &ast.Node{Node: &ast.Node_IndexElem{IndexElem: &ast.IndexElem{Name: name}}}
		switch {
		case e.table.FindColumn(name) == nil:
			return nil, sqlerr.New(sqlerr.UndefinedColumn, `column "%s" named in key does not exist`, name)
		case position >= len(names):
			statement.IndexIncludingParams = append(statement.IndexIncludingParams, element)
		case slices.Contains(names[:position], name):
			return nil, sqlerr.New(sqlerr.DuplicateColumn, `column "%s" appears twice in key constraint`, name)
		default:
			statement.IndexParams = append(statement.IndexParams, element)
		}
	}
	if isPrimary {
		return e.defineIndex(statement, "pkey")
	}
	return e.defineIndex(statement, "key")
}

// renameAdoptedIndex gives the index of USING INDEX the name of constraint, which may be nil.
func (c *change) renameAdoptedIndex(owner *catalog.Table, constraint *ast.Constraint) error {
	position := slices.IndexFunc(owner.Indexes, func(index *catalog.Index) bool { return index.Name == constraint.GetIndexname() })
	if position < 0 || owner.Indexes[position].ConstraintOID != 0 || constraint.Conname == "" || constraint.Conname == constraint.Indexname {
		return nil
	}
	constraint.Indexname = constraint.Conname
	return c.moveObject(owner.Indexes[position], owner.Schema, constraint.Conname)
}

// adoptIndex returns the index of USING INDEX. It must follow renameAdoptedIndex.
func (e *editor) adoptIndex(constraint *ast.Constraint) (*catalog.Index, error) {
	position := slices.IndexFunc(e.table.Indexes, func(index *catalog.Index) bool { return index.Name == constraint.Indexname })
	if position < 0 {
		return nil, sqlerr.New(sqlerr.UndefinedObject, `index "%s" does not exist`, constraint.Indexname)
	}
	index := e.table.Indexes[position]
	switch {
	case index.ConstraintOID != 0 || index.WriteOnly:
		return nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `index "%s" is not valid or is already associated with a constraint`, index.Name)
	case !index.Unique || len(index.ListExpressions()) > 0 || slices.ContainsFunc(index.Keys, func(key *catalog.IndexKey) bool { return key.Descending }):
		return nil, sqlerr.New(sqlerr.WrongObjectType, `"%s" is not a unique, ascending, non-partial index on columns`, index.Name)
	case slices.ContainsFunc(index.Keys, func(key *catalog.IndexKey) bool {
		isOwnCollation := key.DeclaredCollation == "" || key.DeclaredCollation == e.table.GetColumn(key.Column).Type.Collation.GetDefinition().Name
		return key.NullsReversed || strings.Contains(key.OperatorClass, "_pattern") || !isOwnCollation
	}):
		return nil, sqlerr.New(sqlerr.WrongObjectType, `a column of index "%s" does not have default sorting behavior`, index.Name)
	case index.NullsNotDistinct && constraint.Contype == ast.ConstrType_CONSTR_PRIMARY:
		return nil, sqlerr.New(sqlerr.InvalidTableDefinition, "primary keys cannot use NULLS NOT DISTINCT indexes")
	}
	return index, nil
}

// setPrimaryKey replaces the hidden row ID with the key of index.
func (e *editor) setPrimaryKey(index *catalog.Index) (err error) {
	for _, key := range index.Keys {
		// rewriteRows checks the rows.
		if column := e.table.GetColumn(key.Column); !column.NotNull {
			column.NotNullName, column.NotNull = chooseName(e.table.Name, []string{column.Name}, "not_null", e.isConstraintNameUsed), true
		}
	}
	e.table.Columns, e.table.Primary = e.table.GetVisibleColumns(), index
	e.table.Indexes = slices.DeleteFunc(e.table.Indexes, func(other *catalog.Index) bool { return other == index })
	e.table.Link()
	return e.rewriteRows(nil)
}

func (c *change) createIndex(statement *ast.IndexStmt) error {
	_, err := c.startIndex(statement, false)
	return err
}

// startIndex returns the new index, or nil if IF NOT EXISTS skips it.
func (c *change) startIndex(statement *ast.IndexStmt, isWriteOnly bool) (index *catalog.Index, err error) {
	c.isAdditive = true
	target, err := c.resolveTable(statement.Relation, 0)
	if err != nil {
		return nil, err
	}
	if !isWriteOnly {
		if err := c.host.GetTransaction().WaitForOpenWriters(c.host.GetContext(), target.GetObjectID()); err != nil {
			return nil, err
		}
	}
	var definitionErr error
	err = c.editTable(target.OID, func(e *editor) error {
		if index, definitionErr = e.defineIndex(statement, "idx"); definitionErr != nil {
			return definitionErr
		}
		index.WriteOnly, index.IsBuilding = isWriteOnly, isWriteOnly
		return e.addIndex(index)
	})
	return index, c.skipIf(statement.IfNotExists && definitionErr != nil, err, sqlerr.DuplicateTable)
}
