package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const maxColumnCount = 1600

var serialTypes = map[string]*types.Type{
	"smallserial": types.Int2, "serial2": types.Int2, "serial": types.Int4, "serial4": types.Int4, "bigserial": types.Int8, "serial8": types.Int8,
}

func checkColumnName(name string) error {
	if slices.Contains(catalog.SystemColumnNames, name) {
		return sqlerr.New(sqlerr.DuplicateColumn, `column name "%s" conflicts with a system column name`, name)
	}
	return nil
}

func checkColumnType(name string, t *types.Type) error {
	switch cmp.Or(t.Element, t).Category {
	case types.CategoryPseudo, types.CategoryUnknown:
		return sqlerr.New(sqlerr.InvalidTableDefinition, `column "%s" has pseudo-type %s`, name, t.GetSQLName())
	case types.CategoryComposite:
		return sqlerr.NewUnsupported("a column of composite type")
	}
	return nil
}

func (e *editor) appendColumn(name string, t *types.Type) (*catalog.Column, error) {
	switch {
	case e.table.FindColumn(name) != nil:
		return nil, sqlerr.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, name)
	case e.table.NextColumnID > maxColumnCount:
		return nil, sqlerr.New(sqlerr.TooManyColumns, "tables can have at most %d columns", maxColumnCount)
	}
	column := &catalog.Column{ID: e.table.NextColumnID, Name: name, Typed: catalog.Typed{Type: t}}
	e.table.NextColumnID++
	e.table.Columns = slices.Insert(e.table.Columns, len(e.table.GetVisibleColumns()), column)
	e.table.Link()
	return column, cmp.Or(checkColumnName(name), checkColumnType(name, t))
}

func (e *editor) resolveColumn(name string) (*catalog.Column, error) {
	if column := e.table.FindColumn(name); column != nil {
		return column, nil
	}
	return nil, newUndefinedColumnError(name, e.table.Name)
}

func newUndefinedColumnError(name, relation string) error {
	return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, relation)
}

func newDuplicateColumnError(name, relation string) error {
	return sqlerr.New(sqlerr.DuplicateColumn, `column "%s" of relation "%s" already exists`, name, relation)
}

// defineColumn appends a column with its type. The caller adds the constraints, which include its default.
func (e *editor) defineColumn(definition *ast.ColumnDef) (column *catalog.Column, constraints []declaredConstraint, err error) {
	columnType := serialTypes[strings.Join(parser.GetNames(definition.TypeName.Names), ".")]
	isSerial := columnType != nil
	switch {
	case definition.TypeName.Setof:
		return nil, nil, sqlerr.New(sqlerr.InvalidTableDefinition, `column "%s" cannot be declared SETOF`, definition.Colname)
	case isSerial && len(definition.TypeName.ArrayBounds) > 0:
		return nil, nil, sqlerr.New(sqlerr.FeatureNotSupported, "array of serial is not implemented")
	case !isSerial:
		if columnType, err = e.resolveType(definition.TypeName); err != nil {
			return nil, nil, err
		}
	}
	columnType, err = applyCollation(columnType, definition.CollClause)
	if err != nil {
		return nil, nil, err
	}
	if column, err = e.appendColumn(definition.Colname, columnType); err != nil {
		return nil, nil, err
	}
	column.ExtraDimensionCount = max(len(definition.TypeName.ArrayBounds)-1, 0)
	if constraints, err = e.listColumnConstraints(column, definition.Constraints, isSerial); err != nil || !isSerial {
		return column, constraints, err
	}
	return column, constraints, e.createColumnSequence(column, nil)
}

// listColumnConstraints merges attributes such as DEFERRABLE into their constraints, and adds the NOT NULL
// that a serial or identity column implies.
func (e *editor) listColumnConstraints(column *catalog.Column, nodes []*ast.Node, isSerial bool) ([]declaredConstraint, error) {
	var constraints []declaredConstraint
	counts := map[ast.ConstrType]int{}
	if isSerial {
		counts[ast.ConstrType_CONSTR_DEFAULT]++
	}
	for _, node := range nodes {
		constraint := node.GetConstraint()
		counts[constraint.Contype]++
		if constraint.Contype < ast.ConstrType_CONSTR_ATTR_DEFERRABLE {
			constraints = append(constraints, declaredConstraint{constraint, column})
		} else if len(constraints) == 0 || !mergeAttribute(constraints[len(constraints)-1].Constraint, constraint.Contype) {
			return nil, sqlerr.New(sqlerr.SyntaxError, "misplaced constraint attribute")
		}
	}
	if isSerial || counts[ast.ConstrType_CONSTR_IDENTITY] > 0 {
		counts[ast.ConstrType_CONSTR_NOTNULL]++
		constraints = append(constraints, declaredConstraint{&ast.Constraint{Contype: ast.ConstrType_CONSTR_NOTNULL}, column})
	}
	if counts[ast.ConstrType_CONSTR_NULL] > 0 && counts[ast.ConstrType_CONSTR_NOTNULL] > 0 {
		return nil, sqlerr.New(sqlerr.SyntaxError, `conflicting NULL/NOT NULL declarations for column "%s" of table "%s"`, column.Name, e.table.Name)
	}
	if counts[ast.ConstrType_CONSTR_DEFAULT]+counts[ast.ConstrType_CONSTR_IDENTITY]+counts[ast.ConstrType_CONSTR_GENERATED] > 1 {
		return nil, sqlerr.New(sqlerr.SyntaxError, `multiple default values specified for column "%s" of table "%s"`, column.Name, e.table.Name)
	}
	return constraints, nil
}

// mergeAttribute applies attribute to constraint, and reports whether that is allowed.
func mergeAttribute(constraint *ast.Constraint, attribute ast.ConstrType) bool {
	switch attribute {
	case ast.ConstrType_CONSTR_ATTR_ENFORCED, ast.ConstrType_CONSTR_ATTR_NOT_ENFORCED:
		constraint.IsEnforced = attribute == ast.ConstrType_CONSTR_ATTR_ENFORCED
		return constraint.Contype == ast.ConstrType_CONSTR_CHECK || constraint.Contype == ast.ConstrType_CONSTR_FOREIGN
	case ast.ConstrType_CONSTR_ATTR_DEFERRABLE:
		constraint.Deferrable = true
	case ast.ConstrType_CONSTR_ATTR_DEFERRED:
		constraint.Deferrable, constraint.Initdeferred = true, true
	}
	return constraint.Contype >= ast.ConstrType_CONSTR_PRIMARY
}

// setDefault sets the default of column, or removes it if node is nil.
func (e *editor) setDefault(column *catalog.Column, node *ast.Node) (err error) {
	switch {
	case column.Identity != catalog.NoIdentity:
		return sqlerr.New(sqlerr.SyntaxError, `column "%s" of relation "%s" is an identity column`, column.Name, e.table.Name)
	case column.Generated != nil:
		return sqlerr.New(sqlerr.SyntaxError, `column "%s" of relation "%s" is a generated column`, column.Name, e.table.Name)
	}
	column.Default, column.Sequence = nil, 0
	if node == nil || node.GetAConst().GetIsnull() && column.Type.Domain == 0 {
		return nil
	}
	if column.Default, _, err = e.defineExpression(node, defaultExpression, nil, column.Type); err != nil {
		return err
	}
	if getLastName(node.GetFuncCall().GetFuncname()) == "nextval" && column.Type.IsInteger() && len(column.Default.Dependencies) == 1 {
		// A user-defined function of that name would be a dependency.
		if sequence, isSequence := e.schema.GetObject(column.Default.Dependencies[0]).(*catalog.Sequence); isSequence {
			if argument := node.GetFuncCall().Args[0]; cmp.Or(argument.GetTypeCast().GetArg(), argument).GetAConst() != nil {
				column.Default, column.Sequence = nil, sequence.OID
			}
		}
	}
	return nil
}

// setGenerated also serves VIRTUAL columns, which differ only in when the value is computed.
func (e *editor) setGenerated(column *catalog.Column, node *ast.Node) (err error) {
	if column.Generated, _, err = e.defineExpression(node, generatedExpression, e.table, column.Type); err != nil {
		return err
	}
	for _, generated := range e.table.Columns {
		for _, input := range e.table.Columns {
			if input.Generated != nil && readsColumn(generated.Generated, input) {
				return sqlerr.New(sqlerr.InvalidObjectDefinition, `cannot use generated column "%s" in column generation expression`, input.Name).
					WithDetail("A generated column cannot reference another generated column.")
			}
		}
	}
	return nil
}

func readsColumn(expression *catalog.Expression, column *catalog.Column) bool {
	return expression != nil && slices.Contains(expression.Columns, column.ID)
}

func (e *editor) setIdentity(column *catalog.Column, constraint *ast.Constraint) error {
	if !isSequenceType(column.Type) {
		return newIdentityTypeError()
	}
	column.Identity = catalog.Identity(constraint.GeneratedWhen)
	return e.createColumnSequence(column, constraint.Options)
}

func isSequenceType(t *types.Type) bool { return t.IsInteger() && !t.HasDomain() }

func newIdentityTypeError() error {
	return sqlerr.New(sqlerr.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
}

// setNotNull adds the constraint, which is called name unless that is empty.
func (e *editor) setNotNull(column *catalog.Column, name string) (err error) {
	if column.NotNull {
		return nil
	}
	if column.NotNullName, err = e.nameConstraint(name, []string{column.Name}, "not_null"); err != nil {
		return err
	}
	column.NotNull = true
	return e.scanRows(func(values []types.Value) error {
		if values[column.Position].IsNull() {
			return e.newContainsNullsError(column)
		}
		return nil
	})
}

func (e *editor) newContainsNullsError(column *catalog.Column) error {
	err := table.NewConstraintError(e.schema, e.table, "", sqlerr.NotNullViolation,
		`column "%s" of relation "%s" contains null values`, column.Name, e.table.Name)
	err.Column = column.Name
	return err
}

func (e *editor) dropNotNull(column *catalog.Column) error {
	switch {
	case column.Identity != catalog.NoIdentity:
		return sqlerr.New(sqlerr.SyntaxError, `column "%s" of relation "%s" is an identity column`, column.Name, e.table.Name)
	case slices.Contains(e.table.Primary.GetKeyColumns(), column.ID):
		return sqlerr.New(sqlerr.InvalidTableDefinition, `column "%s" is in a primary key`, column.Name)
	}
	column.NotNull, column.NotNullName = false, ""
	return nil
}

// addColumn reads no row unless the column's value differs between rows or a constraint needs validation.
func (e *editor) addColumn(definition *ast.ColumnDef, isOptional bool) error {
	if e.table.FindColumn(definition.Colname) != nil {
		return e.skipIf(isOptional, newDuplicateColumnError(definition.Colname, e.table.Name), sqlerr.DuplicateColumn)
	}
	if err := e.hideNewColumn(e.table, definition.Colname); err != nil {
		return err
	}
	column, constraints, err := e.defineColumn(definition)
	if err != nil {
		return err
	}
	if err := e.writeEntry(catalog.GetRowTypeObjectID(e.table.OID), nil, false); err != nil {
		return err
	}
	var others []declaredConstraint
	for _, constraint := range constraints {
		if getConstraintOrder(constraint) > 0 {
			others = append(others, constraint)
		} else if err := e.addConstraint(constraint); err != nil {
			return err
		}
	}
	if err := e.fillColumn(column); err != nil {
		return err
	}
	if err := e.validateDomainColumn(column); err != nil {
		return err
	}
	for _, constraint := range others {
		if constraint.Contype == ast.ConstrType_CONSTR_NOTNULL && column.Missing != nil && !column.NotNull {
			// Every row has the same non-NULL value, so none needs reading.
			if column.NotNullName, err = e.nameConstraint(constraint.Conname, []string{column.Name}, "not_null"); err != nil {
				return err
			}
			column.NotNull = true
		}
	}
	return e.addConstraints(others)
}

// waitForRowTypeHolders lets the transactions end that a new column of statement, which may be nil, would fail. It precedes
// kv.Txn.LockCatalog, so that those and others can change the schema meanwhile.
func waitForRowTypeHolders(host Host, statement *ast.AlterTableStmt) error {
	if statement == nil {
		return nil
	}
	_, target, err := findOwnedTable(host, statement.Relation)
	if target == nil || !slices.ContainsFunc(statement.Cmds, func(node *ast.Node) bool {
		command := node.GetAlterTableCmd()
		return command.Subtype == ast.AlterTableType_AT_AddColumn && target.FindColumn(command.Def.GetColumnDef().Colname) == nil
	}) {
		return err
	}
	return host.GetTransaction().WaitForHolders(host.GetContext(), catalog.GetRowTypeObjectID(target.OID))
}

// findOwnedTable returns no table unless name is one that the current role may alter.
func findOwnedTable(host Host, name *ast.RangeVar) (*catalog.Catalog, *catalog.Table, error) {
	schema, err := host.LoadCatalog()
	if err != nil {
		return nil, nil, err
	}
	target, isTable := schema.FindRelation(host.GetSearchPath(), name.Schemaname, name.Relname).(*catalog.Table)
	if !isTable || !host.GetAccess().Inherits(catalog.GetOwner(target)) {
		return schema, nil, nil
	}
	return schema, target, nil
}

// fillColumn gives the existing rows their value of a new column, and stores the table.
func (e *editor) fillColumn(column *catalog.Column) error {
	if column.Generated != nil {
		return e.regenerateColumn(column)
	}
	isVolatile := column.Sequence != 0
	if expression := e.schema.GetDefault(column); expression != nil {
		compiled, err := e.compileExpression(expression, defaultExpression, nil, column.Type)
		if err != nil {
			return err
		}
		isVolatile = compiled.GetVolatility() == builtin.Volatile
	}
	writer, err := table.CompileRowWriter(e.host, e.schema, e.table)
	if err != nil {
		return err
	}
	if isVolatile {
		return e.rewriteRows(func(_, values []types.Value) (err error) {
			values[column.Position], err = writer.EvaluateDefault(e.host, column.Position)
			return err
		})
	}
	value, err := writer.EvaluateDefault(e.host, column.Position)
	if err != nil {
		return err
	}
	column.Missing = column.Type.AppendField(nil, column.ID, value)
	if column.Missing != nil && table.HasLargeMissingValues(e.table) {
		if err := e.runScan(func() error { return table.CheckRowSizes(e.host, e.schema, e.table) }); err != nil {
			return err
		}
	}
	return e.storeObject(e.table)
}

func (e *editor) regenerateColumn(column *catalog.Column) error {
	compiled, err := e.compileExpression(column.Generated, generatedExpression, e.table, column.Type)
	if err != nil {
		return err
	}
	return e.rewriteRows(func(_, values []types.Value) (err error) {
		values[column.Position], err = compiled.Evaluate(e.host, values)
		return err
	})
}
