package ddl

import (
	"log/slog"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// The review is the first task of an upgrade. It visits each object with catalog.Header.NeedsReview or needsBuiltinReview once,
// refuses the definitions
// whose meaning is uncertain, and marks the stored results that the other tasks recompute. See journal/decisions/old-definitions.md.

// reviewBatchSize bounds the objects of one transaction.
const reviewBatchSize = 100

// listUnreviewed returns the tables last, because their review changes the result of mayHaveChangedColumns.
func listUnreviewed(schema *catalog.Catalog) []catalog.Object {
	var others, tables []catalog.Object
	for _, object := range catalog.List[catalog.Object](schema) {
		needsReview := object.GetHeader().NeedsReview || needsBuiltinReview(schema, object)
		if _, isTable := object.(*catalog.Table); needsReview && isTable {
			tables = append(tables, object)
		} else if needsReview {
			others = append(others, object)
		}
	}
	return append(others, tables...)
}

func (c *change) reviewObjects(objects []catalog.Object) error {
	isOldDatabase := slices.ContainsFunc(catalog.List[catalog.Object](c.schema), hasVersion2Origin)
	for _, object := range objects[:min(len(objects), reviewBatchSize)] {
		if err := updateObject(c, object.GetHeader().OID, func(object catalog.Object) error {
			if err := c.reviewBuiltins(object); err != nil || !object.GetHeader().NeedsReview {
				return err
			}
			object.GetHeader().NeedsReview = false
			switch object := object.(type) {
			case *catalog.Function:
				return c.reviewRoutine(object, isOldDatabase)
			case *catalog.View:
				c.reviewView(object)
			case *catalog.Table:
				c.reviewTable(object)
			case *catalog.Domain:
				for _, check := range object.Checks {
					check.Expression.HasOutdatedResults = c.hasNewResults(catalog.Definition{Expression: &check.Expression, Table: object.GetValueTable(), Type: types.Bool})
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// hasVersion2Origin reports whether object shows that a version up to 2 has created it.
func hasVersion2Origin(object catalog.Object) bool {
	function, isFunction := object.(*catalog.Function)
	return object.GetHeader().StoredVersion == 1 || object.GetHeader().StoredVersion == 2 || isFunction && function.HasCreationPath ||
		slices.ContainsFunc(catalog.ListDefinitions(object), func(definition catalog.Definition) bool { return !definition.HasExactDependencies })
}

func (c *change) reviewTable(owner *catalog.Table) {
	for _, definition := range catalog.ListDefinitions(owner) {
		expression := definition.Expression
		if !slices.Contains(owner.ListExpressions(), expression) {
			continue
		}
		isChanged := c.hasNewResults(definition)
		expression.HasOutdatedResults = isChanged || expression.HasOutdatedResults && dependsOnCollation(c.schema, expression)
		expression.HasOutdatedEntries = isChanged || expression.HasOutdatedEntries
		expression.HasUnverifiedEntries = c.schema.CallsRoutine(expression) // Versions up to 3 kept them when a routine was replaced.
	}
	for _, column := range owner.Columns {
		if column.Generated == nil {
			continue
		}
		definition := catalog.Definition{Expression: column.Generated, Table: owner, Type: column.Type}
		if _, err := PrintDefinition(c.host, c.schema, definition, nil); err != nil {
			c.refuseGeneratedColumn(owner, column)
		}
	}
}

// refuseGeneratedColumn makes column, whose expression no restore accepts, an ordinary one. A check, which is dropped with the
// column, refuses the writes that would have to compute it.
func (c *change) refuseGeneratedColumn(owner *catalog.Table, column *catalog.Column) {
	name := chooseName(column.Name, nil, "must_be_created_again", (&editor{change: c, table: owner}).isConstraintNameUsed)
	slog.Error("the expression of a generated column is not immutable; its table refuses writes until the column is dropped",
		"table", owner.Name, "column", column.Name, "expression", column.Generated.Text)
	owner.Checks = append(owner.Checks, &catalog.Check{
		OID: c.allocateOIDs(1), Name: name, NotValid: true,
		Expression: catalog.Expression{Text: "num_nulls(" + types.QuoteIdentifier(column.Name) + ") < 0", Columns: []row.ColumnID{column.ID}, HasExactDependencies: true},
		Comment:    "Drop the column, and add it with an immutable function in place of: " + column.Generated.Text,
	})
	column.Generated = nil
}

// reviewView refuses a view of a version up to 2 in which the whole row of a join may have gained a column.
func (c *change) reviewView(view *catalog.View) {
	if view.Query.HasExactDependencies {
		return
	}
	_, bindings, err := bindText(c.host, c.schema, view.GetQuery())
	if err != nil {
		return // Every use of the view reports the error.
	}
	for _, joinRow := range bindings.JoinRows {
		for _, name := range listNodes[*ast.RangeVar](joinRow.Join) {
			if name.Alias.GetAliasname() != catalog.ProjectionAlias && c.mayHaveChangedColumns(bindings.Relations[name]) {
				view.Query.IsUncertain = true
			}
		}
	}
	if view.Query.IsUncertain {
		slog.Error("a view must be created again, because the whole row of a join in it may have gained columns", "schema", c.schema.GetSchemaName(view.Schema), "view", view.Name)
	}
}

// mayHaveChangedColumns reports whether object is a relation whose columns may differ from those at its creation. No version
// records that, but each change of a table increments its Revision.
func (c *change) mayHaveChangedColumns(object catalog.Object) bool {
	owner, isTable := object.(*catalog.Table)
	if !isTable {
		_, isView := object.(*catalog.View)
		return isView
	}
	explainedRevision := 1 + len(owner.Triggers) + len(c.schema.ListReferences(owner.OID))
	if owner.Comment != "" {
		explainedRevision++
	}
	for _, column := range owner.Columns {
		if column.Comment != "" {
			explainedRevision++
		}
	}
	for _, index := range owner.Indexes {
		if index.ConstraintOID == 0 {
			explainedRevision += 2
		}
	}
	return owner.Revision != 1 && owner.Revision != explainedRevision
}
