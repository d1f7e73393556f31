package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// setColumnType implements ALTER COLUMN TYPE.
func (e *editor) setColumnType(column *catalog.Column, definition *ast.ColumnDef) error {
	oldType := column.Type
	newType, err := e.schema.ResolveType(e.path, definition.TypeName)
	if err != nil {
		return err
	}
	newType, err = applyCollation(newType, definition.CollClause)
	if err != nil {
		return err
	}
	err = cmp.Or(checkColumnType(column.Name, newType), e.checkTypeChange(column, newType))
	if err != nil {
		return err
	}
	if definition.RawDefault != nil && column.Generated != nil {
		return sqlerr.New(sqlerr.InvalidColumnDefinition, "cannot specify USING when altering type of generated column")
	}
	if definition.RawDefault == nil && !builtin.CanCast(oldType, newType, builtin.Assignment) {
		return sqlerr.New(sqlerr.DatatypeMismatch, `column "%s" cannot be cast automatically to type %s`, column.Name, newType.GetSQLName()).
			WithHint(`You might need to specify "USING %s::%s".`, types.QuoteIdentifier(column.Name), newType)
	}
	stored := e.schema.GetTable(e.table.OID)
	_, transform, err := e.defineExpression(cmp.Or(definition.RawDefault, newColumnNode(column.Name)), transformExpression, stored, newType)
	if err != nil {
		return err
	}
	column.Type = newType
	e.table.Link()
	if err := e.retypeDefault(column, oldType); err != nil {
		return err
	}
	hasIndexedExpression, err := e.retypeIndexes(column, oldType)
	if err != nil {
		return err
	}
	foreignKeys := e.listForeignKeysOn(column)
	for _, foreignKey := range foreignKeys {
		if err := e.checkForeignKeyTypes(foreignKey); err != nil {
			return err
		}
	}
	if definition.RawDefault == nil && isWidening(oldType, newType) && !hasIndexedExpression {
		return e.revalidateColumn(column, nil)
	}
	err = e.rewriteRows(func(oldValues, newValues []types.Value) (err error) {
		newValues[column.Position], err = transform.Evaluate(e.host, oldValues)
		return err
	})
	if err != nil {
		return err
	}
	return e.revalidateColumn(column, foreignKeys)
}

func (e *editor) checkTypeChange(column *catalog.Column, newType *types.Type) error {
	for _, other := range e.table.Columns {
		if readsColumn(other.Generated, column) {
			return sqlerr.New(sqlerr.FeatureNotSupported, "cannot alter type of a column used by a generated column").
				WithDetail(`Column "%s" is used by generated column "%s".`, column.Name, other.Name)
		}
	}
	// PostgreSQL would keep treating the column as text there, through the implicit casts that it stores.
	if column.Type.Category == types.CategoryString && newType.Category != types.CategoryString &&
		slices.ContainsFunc(e.table.ListExpressions(), func(expression *catalog.Expression) bool { return readsColumn(expression, column) }) {
		return sqlerr.NewUnsupported("changing a string column that a CHECK constraint or index expression reads to type %s", newType.GetSQLName()).
			WithHint("Drop the constraint or index first.")
	}
	views, err := e.listViewsReading(e.table, column)
	if len(views) > 0 {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot alter type of a column used by a view or rule").
			WithDetail(`rule _RETURN on view %s depends on column "%s"`, e.schema.FormatName(e.path, views[0]), column.Name)
	}
	return err
}

// isWidening reports whether every stored value of oldType is the same value of newType.
func isWidening(oldType, newType *types.Type) bool {
	switch {
	case getKeyFamily(oldType) != getKeyFamily(newType):
		return false
	case oldType.IsInteger():
		return newType.Size >= oldType.Size
	case getKeyFamily(oldType) == "text":
		return newType.Modifier == types.NoModifier || oldType.Modifier != types.NoModifier && newType.Modifier >= oldType.Modifier
	}
	return oldType.Is(newType) && oldType.Modifier == newType.Modifier
}

func (e *editor) retypeDefault(column *catalog.Column, oldType *types.Type) error {
	switch {
	case column.Identity != catalog.NoIdentity && !isSequenceType(column.Type):
		return newIdentityTypeError()
	case column.Identity != catalog.NoIdentity:
		return updateObject(e.change, column.Sequence, func(sequence *catalog.Sequence) error {
			setSequenceType(sequence, column.Type)
			return checkSequence(sequence)
		})
	case column.Generated != nil:
		_, err := e.compileExpression(column.Generated, generatedExpression, e.table, column.Type)
		return err
	case column.Sequence != 0 && !column.Type.IsInteger():
		name := e.schema.FormatName(catalog.StoredSearchPath, e.schema.GetObject(column.Sequence))
		column.Default = &catalog.Expression{Text: "nextval(" + types.QuoteLiteral(name) + "::regclass)", Dependencies: []types.OID{column.Sequence}}
		column.Sequence = 0
	}
	if column.Default == nil {
		return nil
	}
	if _, err := e.compileExpression(column.Default, defaultExpression, nil, column.Type); err != nil || !builtin.CanCast(oldType, column.Type, builtin.Assignment) {
		return sqlerr.New(sqlerr.DatatypeMismatch, `default for column "%s" cannot be cast automatically to type %s`, column.Name, column.Type.GetSQLName())
	}
	return nil
}

// retypeIndexes adapts the indexes to the new type of column, and reports whether an expression reads it.
func (e *editor) retypeIndexes(column *catalog.Column, oldType *types.Type) (hasExpression bool, err error) {
	for _, index := range e.table.ListIndexes() {
		if index.Keys[0].Column == column.ID && getKeyFamily(oldType) != getKeyFamily(column.Type) {
			index.Group = 0
		}
		if readsColumn(index.Predicate, column) {
			hasExpression = true
			if _, err := e.compileExpression(index.Predicate, predicateExpression, e.table, types.Bool); err != nil {
				return false, err
			}
		}
		for _, key := range index.Keys {
			if readsColumn(key.Expression, column) {
				compiled, err := e.compileExpression(key.Expression, keyExpression, e.table, nil)
				if err != nil {
					return false, err
				}
				hasExpression, key.Type = true, compiled.GetType()
			}
			if err := checkKeyType(key.Type); err != nil {
				return false, err
			}
		}
	}
	return hasExpression, nil
}

// listForeignKeysOn returns the foreign keys of which column is part, on either side.
func (e *editor) listForeignKeysOn(column *catalog.Column) []*catalog.ForeignKey {
	var foreignKeys []*catalog.ForeignKey
	for _, foreignKey := range e.table.ForeignKeys {
		if slices.Contains(foreignKey.Columns, column.ID) {
			foreignKeys = append(foreignKeys, foreignKey)
		}
	}
	for _, foreignKey := range e.schema.ListReferences(e.table.OID) {
		if slices.Contains(foreignKey.ParentColumns, column.ID) {
			foreignKeys = append(foreignKeys, foreignKey)
		}
	}
	return foreignKeys
}

// revalidateColumn checks foreignKeys, and the CHECK constraints on column, after its type or values changed.
func (e *editor) revalidateColumn(column *catalog.Column, foreignKeys []*catalog.ForeignKey) error {
	if err := e.validateDomainColumn(column); err != nil {
		return err
	}
	for _, check := range e.table.Checks {
		if readsColumn(&check.Expression, column) {
			if err := e.validateCheck(check); err != nil {
				return err
			}
		}
	}
	for _, foreignKey := range foreignKeys {
		if err := e.validateForeignKey(foreignKey); err != nil {
			return err
		}
	}
	return nil
}
