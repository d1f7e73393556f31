package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// declaredConstraint is a constraint or default, with the column in whose definition it stands, if any.
type declaredConstraint struct {
	*ast.Constraint
	column *catalog.Column
}

// getColumnNames returns names, or else the name of the column of d.
func (d declaredConstraint) getColumnNames(names []*ast.Node) []string {
	if d.column != nil {
		return []string{d.column.Name}
	}
	return parser.GetNames(names)
}

// getConstraintOrder ranks constraints so that each finds what it needs. Rank 0 defines values.
func getConstraintOrder(constraint declaredConstraint) int {
	return 1 + slices.Index([]ast.ConstrType{
		ast.ConstrType_CONSTR_NOTNULL, ast.ConstrType_CONSTR_CHECK, ast.ConstrType_CONSTR_PRIMARY, ast.ConstrType_CONSTR_UNIQUE,
		ast.ConstrType_CONSTR_FOREIGN,
	}, constraint.Contype)
}

func (e *editor) addConstraints(constraints []declaredConstraint) error {
	slices.SortStableFunc(constraints, func(a, b declaredConstraint) int { return getConstraintOrder(a) - getConstraintOrder(b) })
	for _, constraint := range constraints {
		e.reservedNames = append(e.reservedNames, constraint.Conname)
	}
	for _, constraint := range constraints {
		if err := e.addConstraint(constraint); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) addConstraint(constraint declaredConstraint) error {
	switch constraint.Contype {
	case ast.ConstrType_CONSTR_NULL:
		return nil
	case ast.ConstrType_CONSTR_DEFAULT:
		return e.setDefault(constraint.column, constraint.RawExpr)
	case ast.ConstrType_CONSTR_IDENTITY:
		return e.setIdentity(constraint.column, constraint.Constraint)
	case ast.ConstrType_CONSTR_GENERATED:
		constraint.column.IsVirtual = constraint.GeneratedKind == "v"
		return e.setGenerated(constraint.column, constraint.RawExpr)
	case ast.ConstrType_CONSTR_NOTNULL:
		column, err := e.resolveColumn(constraint.getColumnNames(constraint.Keys)[0])
		if err != nil {
			return err
		}
		if constraint.SkipValidation && !e.isNew {
			return sqlerr.NewUnsupported("NOT NULL with NOT VALID")
		}
		return e.setNotNull(column, constraint.Conname)
	case ast.ConstrType_CONSTR_CHECK:
		return e.addCheck(constraint.Constraint)
	case ast.ConstrType_CONSTR_PRIMARY, ast.ConstrType_CONSTR_UNIQUE:
		return e.addKeyConstraint(constraint)
	case ast.ConstrType_CONSTR_FOREIGN:
		return e.addForeignKey(constraint)
	}
	return sqlerr.NewUnsupported("an exclusion constraint")
}

// findConstraint returns the *Check, *ForeignKey, *Index or (for NOT NULL) *Column called name, or nil.
func findConstraint(owner *catalog.Table, name string) any {
	for _, check := range owner.Checks {
		if check.Name == name {
			return check
		}
	}
	for _, foreignKey := range owner.ForeignKeys {
		if foreignKey.Name == name {
			return foreignKey
		}
	}
	for _, index := range owner.ListIndexes() {
		if index.ConstraintOID != 0 && index.Name == name {
			return index
		}
	}
	for _, column := range owner.Columns {
		if column.NotNull && column.NotNullName == name {
			return column
		}
	}
	return nil
}

func (e *editor) resolveConstraint(name string) (any, error) {
	if constraint := findConstraint(e.table, name); constraint != nil {
		return constraint, nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, `constraint "%s" of relation "%s" does not exist`, name, e.table.Name)
}

// isConstraintNameUsed reports whether any table in the schema of the edited one has a constraint called name.
func (e *editor) isConstraintNameUsed(name string) bool {
	if slices.Contains(e.reservedNames, name) {
		return true
	}
	return findConstraint(e.table, name) != nil || slices.ContainsFunc(catalog.List[*catalog.Table](e.schema), func(other *catalog.Table) bool {
		return other.Schema == e.table.Schema && other.OID != e.table.OID && findConstraint(other, name) != nil
	})
}

// nameConstraint checks name, or chooses one if it is empty.
func (e *editor) nameConstraint(name string, columns []string, label string) (string, error) {
	if name == "" {
		return chooseName(e.table.Name, columns, label, e.isConstraintNameUsed), nil
	}
	if findConstraint(e.table, name) != nil {
		return "", sqlerr.New(sqlerr.DuplicateObject, `constraint "%s" for relation "%s" already exists`, name, e.table.Name)
	}
	return name, nil
}

func (e *editor) addCheck(constraint *ast.Constraint) error {
	if !constraint.IsEnforced {
		return sqlerr.NewUnsupported("NOT ENFORCED")
	}
	expression, _, err := e.defineExpression(constraint.RawExpr, checkExpression, e.table, types.Bool)
	if err != nil {
		return err
	}
	var columns []string
	if len(expression.Columns) == 1 {
		columns = e.table.GetColumnNames(expression.Columns)
	}
	check := &catalog.Check{OID: e.allocateOIDs(1), Expression: *expression, NoInherit: constraint.IsNoInherit, NotValid: constraint.SkipValidation && !e.isNew}
	if check.Name, err = e.nameConstraint(constraint.Conname, columns, "check"); err != nil {
		return err
	}
	e.table.Checks = append(e.table.Checks, check)
	return e.validateCheck(check)
}

func (e *editor) validateCheck(check *catalog.Check) error {
	compiled, err := e.compileExpression(&check.Expression, checkExpression, e.table, types.Bool)
	if err != nil || check.NotValid {
		return err
	}
	return e.scanRows(func(values []types.Value) error {
		result, err := compiled.Evaluate(e.host, values)
		if err == nil && !result.IsNull() && !result.Bool() {
			return table.NewConstraintError(e.schema, e.table, check.Name, sqlerr.CheckViolation,
				`check constraint "%s" of relation "%s" is violated by some row`, check.Name, e.table.Name)
		}
		return err
	})
}

func (e *editor) addForeignKey(constraint declaredConstraint) (err error) {
	switch {
	case !constraint.IsEnforced:
		return sqlerr.NewUnsupported("NOT ENFORCED")
	case constraint.FkWithPeriod || constraint.PkWithPeriod:
		return sqlerr.NewUnsupported("a foreign key with PERIOD")
	case len(constraint.FkDelSetCols) > 0:
		return sqlerr.NewUnsupported("a column list in ON DELETE")
	}
	foreignKey := &catalog.ForeignKey{
		OID: e.allocateOIDs(1), Table: e.table, OnDelete: catalog.Action(constraint.FkDelAction), OnUpdate: catalog.Action(constraint.FkUpdAction),
		MatchFull: constraint.FkMatchtype == "f", Deferrable: constraint.Deferrable, InitiallyDeferred: constraint.Initdeferred,
		NotValid: constraint.SkipValidation && !e.isNew,
	}
	names := constraint.getColumnNames(constraint.FkAttrs)
	if foreignKey.Name, err = e.nameConstraint(constraint.Conname, names, "fkey"); err != nil {
		return err
	}
	parent, err := e.resolveParent(constraint.Pktable)
	if err != nil {
		return err
	}
	switch {
	case e.schema.IsTemporary(parent.Schema) != e.schema.IsTemporary(e.table.Schema):
		return sqlerr.New(sqlerr.InvalidTableDefinition, "a foreign key cannot connect a temporary and a permanent table")
	case parent.IsUnlogged && !e.table.IsUnlogged:
		return sqlerr.New(sqlerr.InvalidTableDefinition, "constraints on permanent tables may reference only permanent tables")
	case parent.OnCommit == catalog.DeleteRowsOnCommit && e.table.OnCommit != parent.OnCommit:
		return sqlerr.NewUnsupported("a foreign key between tables with different ON COMMIT actions")
	}
	if foreignKey.Columns, err = resolveReferenceColumns(e.table, names); err != nil {
		return err
	}
	if err := setParentKey(foreignKey, parent, parser.GetNames(constraint.PkAttrs)); err != nil {
		return err
	}
	if err := e.checkForeignKeyTypes(foreignKey); err != nil {
		return err
	}
	e.table.ForeignKeys = append(e.table.ForeignKeys, foreignKey)
	if e.isNew {
		return nil
	}
	if err := e.invalidateTable(parent.OID); err != nil {
		return err
	}
	if column := constraint.column; column != nil && column.Default == nil && column.Sequence == 0 && column.Generated == nil {
		return nil // The column is new, and NULL in every row.
	}
	return e.validateForeignKey(foreignKey)
}

func (e *editor) resolveParent(name *ast.RangeVar) (*catalog.Table, error) {
	ownSchema := e.schema.GetSchemaName(e.table.Schema)
	isOwnSchema := name.Schemaname == ownSchema
	for _, schema := range e.path {
		if name.Schemaname != "" || e.schema.FindRelation(nil, schema, name.Relname) != nil {
			break
		}
		isOwnSchema = isOwnSchema || schema == ownSchema
	}
	if isOwnSchema && name.Relname == e.table.Name {
		return e.table, nil
	}
	parent, err := e.resolveTable(name, catalog.References)
	if err != nil {
		return nil, err
	}
	return e.getTable(parent.OID), nil
}

func resolveReferenceColumns(owner *catalog.Table, names []string) ([]row.ColumnID, error) {
	ids := make([]row.ColumnID, len(names))
	for index, name := range names {
		column := owner.FindColumn(name)
		if column == nil {
			return nil, sqlerr.New(sqlerr.UndefinedColumn, `column "%s" referenced in foreign key constraint does not exist`, name)
		}
		ids[index] = column.ID
	}
	return ids, nil
}

// setParentKey finds the unique index of parent on the columns called names, or its primary key.
func setParentKey(foreignKey *catalog.ForeignKey, parent *catalog.Table, names []string) (err error) {
	foreignKey.Parent = parent.OID
	if foreignKey.ParentColumns, err = resolveReferenceColumns(parent, names); err != nil {
		return err
	}
	if len(names) == 0 {
		if !parent.HasPrimaryKey() {
			return sqlerr.New(sqlerr.UndefinedObject, `there is no primary key for referenced table "%s"`, parent.Name)
		}
		foreignKey.ParentColumns = parent.Primary.GetKeyColumns()
	}
	sorted := slices.Sorted(slices.Values(foreignKey.ParentColumns))
	if len(slices.Compact(slices.Clone(sorted))) < len(sorted) {
		return sqlerr.New(sqlerr.InvalidForeignKey, "foreign key referenced-columns list must not contain duplicates")
	}
	for _, index := range parent.ListDeclaredIndexes() {
		if index.Unique && index.Predicate == nil && !index.WriteOnly && slices.Equal(slices.Sorted(slices.Values(index.GetKeyColumns())), sorted) {
			if foreignKey.ParentIndex = index.OID; len(foreignKey.Columns) != len(sorted) {
				return sqlerr.New(sqlerr.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
			}
			return nil
		}
	}
	return sqlerr.New(sqlerr.InvalidForeignKey, `there is no unique constraint matching given keys for referenced table "%s"`, parent.Name)
}

func (e *editor) checkForeignKeyTypes(foreignKey *catalog.ForeignKey) error {
	for index, id := range foreignKey.Columns {
		child := e.getTable(foreignKey.Table.OID).GetColumn(id)
		parent := e.getTable(foreignKey.Parent).GetColumn(foreignKey.ParentColumns[index])
		isWritten := !slices.Contains([]catalog.Action{catalog.NoAction, catalog.Restrict}, foreignKey.OnUpdate) ||
			foreignKey.OnDelete == catalog.SetNull || foreignKey.OnDelete == catalog.SetDefault
		switch {
		case child.Generated != nil && isWritten:
			return sqlerr.New(sqlerr.SyntaxError, "invalid action for foreign key constraint containing generated column")
		case child.Type.Is(parent.Type), child.Type.Element == nil && getKeyFamily(child.Type) == getKeyFamily(parent.Type):
		case child.Type.Element == nil && builtin.CanCast(child.Type, parent.Type, builtin.Implicit) || child.Type.Category == types.CategoryDateTime && parent.Type.Category == types.CategoryDateTime:
			return sqlerr.NewUnsupported("a foreign key from type %s to type %s", child.Type.GetSQLName(), parent.Type.GetSQLName())
		default:
			return sqlerr.New(sqlerr.DatatypeMismatch, `foreign key constraint "%s" cannot be implemented`, foreignKey.Name).
				WithDetail(`Key columns "%s" of the referencing table and "%s" of the referenced table are of incompatible types: %s and %s.`,
					child.Name, parent.Name, child.Type.GetSQLName(), parent.Type.GetSQLName())
		}
	}
	return nil
}

// validateForeignKey stores the table and checks the rows of the table of foreignKey, which may be another.
func (e *editor) validateForeignKey(foreignKey *catalog.ForeignKey) error {
	e.isAdditive = false
	if err := e.storeObject(e.table); err != nil || foreignKey.NotValid {
		return err
	}
	stored := findConstraint(e.schema.GetTable(foreignKey.Table.OID), foreignKey.Name).(*catalog.ForeignKey)
	return table.ValidateForeignKey(e.host, e.schema, stored)
}

func (e *editor) validateConstraint(name string) error {
	constraint, err := e.resolveConstraint(name)
	switch constraint := constraint.(type) {
	case *catalog.Check:
		if constraint.NotValid {
			constraint.NotValid = false
			return e.validateCheck(constraint)
		}
	case *catalog.ForeignKey:
		if constraint.NotValid {
			constraint.NotValid = false
			return e.validateForeignKey(constraint)
		}
	case *catalog.Index:
		return sqlerr.New(sqlerr.WrongObjectType, `cannot validate constraint "%s" of relation "%s"`, name, e.table.Name)
	}
	return err
}

func (e *editor) alterConstraint(command *ast.ATAlterConstraint) error {
	constraint, err := e.resolveConstraint(command.Conname)
	foreignKey, isForeignKey := constraint.(*catalog.ForeignKey)
	switch {
	case err != nil:
		return err
	case command.AlterInheritability || command.AlterEnforceability && !command.IsEnforced:
		return sqlerr.NewUnsupported("ALTER CONSTRAINT with INHERIT or NOT ENFORCED")
	case !isForeignKey:
		return sqlerr.New(sqlerr.WrongObjectType, `constraint "%s" of relation "%s" is not a foreign key constraint`, command.Conname, e.table.Name)
	case command.AlterDeferrability:
		foreignKey.Deferrable, foreignKey.InitiallyDeferred = command.Deferrable, command.Initdeferred
	}
	return nil
}

// setConstraints implements SET CONSTRAINTS.
func (c *change) setConstraints(statement *ast.ConstraintsSetStmt) error {
	var oids []types.OID
	for _, node := range statement.Constraints {
		constraints := c.findNamedConstraints(node.GetRangeVar())
		if len(constraints) == 0 {
			return sqlerr.New(sqlerr.UndefinedObject, `constraint "%s" does not exist`, node.GetRangeVar().Relname)
		}
		for _, constraint := range constraints {
			if foreignKey, ok := constraint.(*catalog.ForeignKey); ok && foreignKey.Deferrable {
				oids = append(oids, foreignKey.OID)
			} else if statement.Deferred {
				return sqlerr.New(sqlerr.WrongObjectType, `constraint "%s" is not deferrable`, node.GetRangeVar().Relname)
			}
		}
	}
	if len(statement.Constraints) > 0 && oids == nil {
		return nil
	}
	return c.host.GetDeferredChecks().SetMode(c.host, oids, statement.Deferred)
}

// findNamedConstraints returns the constraints called name in the first schema that has any.
func (c *change) findNamedConstraints(name *ast.RangeVar) []any {
	var constraints []any
	for index := 0; index < max(len(c.path), 1) && constraints == nil; index++ {
		schema := name.Schemaname
		if index < len(c.path) {
			schema = cmp.Or(schema, c.path[index])
		}
		for _, owner := range catalog.List[*catalog.Table](c.schema) {
			if constraint := findConstraint(owner, name.Relname); constraint != nil && c.schema.GetSchemaName(owner.Schema) == schema {
				constraints = append(constraints, constraint)
			}
		}
	}
	return constraints
}
