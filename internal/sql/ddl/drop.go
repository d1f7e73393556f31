package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// dropper removes objects after whatever depends on them. Each of its methods does nothing if its
// object is already gone.
type dropper struct {
	*change
	isCascading bool
	// targets holds the objects that the statement names; started those whose removal has begun.
	targets, started map[types.OID]bool
}

func (c *change) newDropper(isCascading bool) *dropper {
	return &dropper{change: c, isCascading: isCascading, targets: map[types.OID]bool{}, started: map[types.OID]bool{}}
}

func (c *change) drop(statement *ast.DropStmt) error {
	c.ignoresDefinitions = true
	c.allowsPendingChecks = statement.RemoveType == ast.ObjectType_OBJECT_INDEX || statement.RemoveType == ast.ObjectType_OBJECT_TRIGGER
	if statement.RemoveType == ast.ObjectType_OBJECT_TRIGGER {
		return c.dropTrigger(parser.GetNames(statement.Objects[0].GetList().GetItems()), statement.MissingOk)
	}
	var objects []catalog.Object
	for _, name := range statement.Objects {
		if object, err := c.resolveObject(statement.RemoveType, name); err == nil {
			objects = append(objects, object)
		} else if err := c.skipMissing(statement.MissingOk, err); err != nil {
			return err
		}
	}
	for _, object := range objects {
		// The owner of a schema may drop everything in it.
		if schema := c.schema.GetObject(object.GetHeader().Schema); schema == nil || c.access.CheckOwner(schema) != nil {
			if err := c.access.CheckOwner(object); err != nil {
				return err
			}
		}
		if err := c.checkNotRequired(object); err != nil {
			return err
		}
	}
	return c.dropObjects(objects, statement.Behavior == ast.DropBehavior_DROP_CASCADE)
}

// checkNotRequired refuses to drop the index of a constraint or the sequence of an identity column.
func (c *change) checkNotRequired(object catalog.Object) error {
	var user string
	switch object := object.(type) {
	case *catalog.Index:
		if object.ConstraintOID != 0 {
			user = c.describeConstraint(object.Table, object.Name)
		}
	case *catalog.Sequence:
		if column := c.findIdentityColumn(object); column != nil {
			user = c.describeColumn(c.schema.GetTable(object.OwnerTable), column)
		}
	}
	if function, isFunction := object.(*catalog.Function); isFunction && function.Extension != 0 {
		user = c.describeObject(c.schema.GetObject(function.Extension))
	}
	if user == "" {
		return nil
	}
	return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop %s because %s requires it", c.describeObject(object), user).
		WithHint("You can drop %s instead.", user)
}

func (c *change) describeConstraint(owner *catalog.Table, name string) string {
	return "constraint " + name + " on " + c.describeObject(owner)
}

func (c *change) describeColumn(owner *catalog.Table, column *catalog.Column) string {
	return "column " + column.Name + " of " + c.describeObject(owner)
}

func (c *change) dropObjects(objects []catalog.Object, isCascading bool) error {
	d := c.newDropper(isCascading)
	for _, object := range objects {
		d.targets[object.GetHeader().OID] = true
	}
	for _, object := range objects {
		if err := d.dropObject(object.GetHeader().OID); err != nil {
			return err
		}
	}
	return nil
}

// dropDependents drops what depends on the thing that description names, if the statement allows it.
func (d *dropper) dropDependents(description string, dependents []dependent) error {
	var blockers []string
	for _, dependent := range dependents {
		if d.targets[dependent.owner] || d.started[dependent.owner] {
			continue
		}
		if blockers = append(blockers, dependent.description+" depends on "+description); d.isCascading {
			d.sendNotice("drop cascades to %s", dependent.description)
		}
	}
	if len(blockers) > 0 && !d.isCascading {
		return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop %s because other objects depend on it", description).
			WithDetail("%s", strings.Join(blockers, "\n")).WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
	}
	for _, dependent := range dependents {
		if err := dependent.drop(); err != nil {
			return err
		}
	}
	return nil
}

func (d *dropper) dropObject(oid types.OID) error {
	object := d.schema.GetObject(oid)
	if object == nil || d.started[oid] {
		return nil
	}
	d.started[oid] = true
	if err := d.dropDependents(d.describeObject(object), d.listDependents(object)); err != nil {
		return err
	}
	if owner := d.schema.GetTable(oid); owner != nil {
		for _, index := range owner.ListDeclaredIndexes() {
			if err := d.dropDependents(d.describeObject(index), d.listDependents(index)); err != nil {
				return err
			}
		}
	}
	switch object := d.schema.GetObject(oid).(type) {
	case nil:
		return nil
	case *catalog.Index:
		return d.dropIndex(object)
	case *catalog.Table:
		if err := d.dropStorage(object.ListIndexes()...); err != nil {
			return err
		}
	case *catalog.Extension:
		for _, function := range catalog.List[*catalog.Function](d.schema) {
			if function.Extension != oid {
				continue
			}
			if err := d.dropObject(function.OID); err != nil {
				return err
			}
		}
	case *catalog.Domain:
		// A sequence of formats up to 3 can name a domain. Storing it again names the base type.
		for _, sequence := range catalog.List[*catalog.Sequence](d.schema) {
			if sequence.TypeOID != oid {
				continue
			}
			if err := d.updateHeader(sequence, func(*catalog.Header) {}); err != nil {
				return err
			}
		}
	case *catalog.Schema:
		d.allocations.PublicDropped = d.allocations.PublicDropped || oid == catalog.PublicSchemaOID
	}
	if err := d.writeObject(object, nil); err != nil {
		return err
	}
	return d.dropOwnedSequences(oid, 0)
}

func (d *dropper) dropOwnedSequences(owner types.OID, column row.ColumnID) error {
	for _, sequence := range d.listOwnedSequences(owner, column) {
		if err := d.dropObject(sequence.OID); err != nil {
			return err
		}
	}
	return nil
}

// dropIndex rewrites the table of a primary index, which evaluates the expressions of its other indexes.
func (d *dropper) dropIndex(index *catalog.Index) error {
	switch owner := index.Table; {
	case !index.IsPrimary():
	case d.targets[owner.OID] || d.targets[owner.Schema]:
		// The table is about to be dropped too, so it needs no rows.
		if err := d.editTable(owner.OID, func(e *editor) error { return e.truncateTable(false) }); err != nil {
			return err
		}
	case d.suppressesNotices && slices.ContainsFunc(owner.Indexes, d.callsRoutine):
		// No client could cancel a routine that the cleanup of a temporary schema calls.
		return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop temporary objects because %s depends on them", d.describeConstraint(owner, index.Name)).
			WithHint("Drop the constraint first.")
	}
	return d.editTable(index.Table.OID, func(e *editor) error { return e.removeIndex(index.OID) })
}

func (c *change) callsRoutine(index *catalog.Index) bool {
	return slices.ContainsFunc(index.ListExpressions(), func(expression *catalog.Expression) bool {
		return slices.ContainsFunc(expression.Dependencies, func(oid types.OID) bool {
			_, isRoutine := c.schema.GetObject(oid).(*catalog.Function)
			return isRoutine
		})
	})
}

func (e *editor) removeIndex(oid types.OID) error {
	index := findIndex(e.table, oid)
	if index.IsPrimary() {
		e.useRowID()
		if e.retypedTable != nil && e.retypedTable.OID == e.table.OID {
			return e.rewriteRowsForTypeChange()
		}
		return e.rewriteRows(nil)
	}
	e.table.Indexes = slices.DeleteFunc(e.table.Indexes, func(other *catalog.Index) bool { return other == index })
	return e.dropStorage(index)
}

func (d *dropper) dropConstraint(owner types.OID, name string) error {
	current := d.schema.GetTable(owner)
	if index, ok := findConstraint(current, name).(*catalog.Index); ok {
		if err := d.dropDependents(d.describeConstraint(current, name), d.listDependents(index)); err != nil {
			return err
		}
		return d.dropObject(index.OID)
	}
	return d.editTable(owner, func(e *editor) error {
		constraint, err := e.resolveConstraint(name)
		if column, ok := constraint.(*catalog.Column); ok {
			return e.dropNotNull(column)
		}
		e.table.Checks = slices.DeleteFunc(e.table.Checks, func(check *catalog.Check) bool { return check.Name == name })
		e.table.ForeignKeys = slices.DeleteFunc(e.table.ForeignKeys, func(foreignKey *catalog.ForeignKey) bool { return foreignKey.Name == name })
		return err
	})
}

// dropColumn changes no row: decoders skip the field, and the next update of a row removes it.
func (d *dropper) dropColumn(oid types.OID, id row.ColumnID) error {
	owner := d.schema.GetTable(oid)
	if owner == nil || owner.GetColumn(id) == nil {
		return nil
	}
	column := owner.GetColumn(id)
	dependents, err := d.listColumnDependents(owner, column)
	if err != nil {
		return err
	}
	if err := d.dropDependents(d.describeColumn(owner, column), dependents); err != nil {
		return err
	}
	for _, part := range d.listPartsUsing(owner, column) {
		if err := part.drop(); err != nil {
			return err
		}
	}
	if err := d.hideDroppedColumn(d.schema.GetTable(oid), column); err != nil {
		return err
	}
	err = updateObject(d.change, oid, func(current *catalog.Table) error {
		current.Columns = slices.DeleteFunc(current.Columns, func(other *catalog.Column) bool { return other.ID == id })
		return nil
	})
	if err != nil {
		return err
	}
	return d.dropOwnedSequences(oid, id)
}
