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

// dependent is an object, or a part of a table, that cannot exist without another object.
type dependent struct {
	description string
	// owner is the object, or the table of the part.
	owner types.OID
	drop  func() error
}

func (c *change) newDropper(isCascading bool) *dropper {
	return &dropper{change: c, isCascading: isCascading, targets: map[types.OID]bool{}, started: map[types.OID]bool{}}
}

func (c *change) drop(statement *ast.DropStmt) error {
	c.allowsPendingChecks = statement.RemoveType == ast.ObjectType_OBJECT_INDEX || statement.RemoveType == ast.ObjectType_OBJECT_TRIGGER
	if statement.RemoveType == ast.ObjectType_OBJECT_TRIGGER {
		return c.skipMissing(statement.MissingOk, c.dropTrigger(parser.GetNames(statement.Objects[0].GetList().GetItems())))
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
		return e.rewriteRows(nil)
	}
	e.table.Indexes = slices.DeleteFunc(e.table.Indexes, func(other *catalog.Index) bool { return other == index })
	return e.dropStorage(index)
}

func (d *dropper) newObjectDependent(object catalog.Object) dependent {
	oid := object.GetHeader().OID
	result := dependent{d.describeObject(object), oid, func() error { return d.dropObject(oid) }}
	if index, ok := object.(*catalog.Index); ok {
		result.owner = index.Table.OID
	}
	return result
}

func (d *dropper) newColumnDependent(owner *catalog.Table, column *catalog.Column) dependent {
	return dependent{d.describeColumn(owner, column), owner.OID, func() error { return d.dropColumn(owner.OID, column.ID) }}
}

func (d *dropper) newConstraintDependent(owner *catalog.Table, name string) dependent {
	return dependent{d.describeConstraint(owner, name), owner.OID, func() error {
		if current := d.schema.GetTable(owner.OID); current == nil || findConstraint(current, name) == nil {
			return nil
		}
		return d.dropConstraint(owner.OID, name)
	}}
}

// newReferenceDependent returns foreignKey as a dependent of its parent. Deferred checks of the child table do not prevent that drop.
func (d *dropper) newReferenceDependent(foreignKey *catalog.ForeignKey) dependent {
	constraint := d.newConstraintDependent(foreignKey.Table, foreignKey.Name)
	return dependent{constraint.description, constraint.owner, func() error {
		defer func(previous bool) { d.allowsPendingChecks = previous }(d.allowsPendingChecks)
		d.allowsPendingChecks = true
		return constraint.drop()
	}}
}

func (d *dropper) listDependents(target catalog.Object) []dependent {
	oid := target.GetHeader().OID
	var dependents []dependent
	for _, object := range catalog.List[catalog.Object](d.schema) {
		isInTarget := object.GetHeader().Schema == oid
		switch object := object.(type) {
		case *catalog.Index:
			continue
		case *catalog.Sequence:
			isInTarget = isInTarget && object.OwnerTable == 0
		case *catalog.Table:
			if !isInTarget && object.OID != oid {
				dependents = append(dependents, d.listDependentParts(object, target)...)
			}
		case *catalog.Composite:
			if !isInTarget {
				dependents = append(dependents, d.listDependentAttributes(object, target)...)
			}
		case *catalog.Domain:
			if isInTarget = isInTarget || d.isDefinedBy(object.Base.Type, oid); !isInTarget {
				dependents = append(dependents, d.listDependentDomainParts(object, target)...)
			}
		default:
			isInTarget = isInTarget || d.usesObject(object, target)
		}
		if isInTarget {
			dependents = append(dependents, d.newObjectDependent(object))
		}
	}
	return dependents
}

// usesObject reports whether a type or a definition of user depends on target.
func (c *change) usesObject(user, target catalog.Object) bool {
	return slices.ContainsFunc(catalog.ListTyped(user), func(typed *catalog.Typed) bool { return c.isDefinedBy(typed.Type, target.GetHeader().OID) }) ||
		len(c.listExpressionsUsing(user, target)) > 0
}

// listDependentDomainParts returns the default and the checks of domain that depend on target.
func (d *dropper) listDependentDomainParts(domain *catalog.Domain, target catalog.Object) (dependents []dependent) {
	addPart := func(description string, remove func(current *catalog.Domain)) {
		dependents = append(dependents, dependent{description + d.describeObject(domain), domain.OID, func() error {
			return updateObject(d.change, domain.OID, func(current *catalog.Domain) error {
				remove(current)
				return nil
			})
		}})
	}
	users := d.listExpressionsUsing(domain, target)
	if slices.Contains(users, domain.Default) {
		addPart("default value for ", func(current *catalog.Domain) { current.Default = nil })
	}
	for _, check := range domain.Checks {
		if slices.Contains(users, &check.Expression) {
			addPart("constraint "+check.Name+" on ", func(current *catalog.Domain) {
				current.Checks = slices.DeleteFunc(current.Checks, func(other *catalog.Check) bool { return other.OID == check.OID })
			})
		}
	}
	return dependents
}

func (c *change) isDefinedBy(t *types.Type, oid types.OID) bool {
	owner := c.schema.GetTypeOwner(t)
	return owner != nil && owner.GetHeader().OID == oid
}

// listDependentParts returns the parts of owner that depend on target.
func (d *dropper) listDependentParts(owner *catalog.Table, target catalog.Object) []dependent {
	oid, users := target.GetHeader().OID, d.listExpressionsUsing(owner, target)
	isDependent := func(expression *catalog.Expression) bool { return slices.Contains(users, expression) }
	dependents := d.listTriggerDependents(owner, func(trigger *catalog.RowTrigger) bool {
		return trigger.Function == oid || isDependent(trigger.Condition)
	})
	for _, column := range owner.Columns {
		if d.isDefinedBy(column.Type, oid) || isDependent(column.Generated) {
			dependents = append(dependents, d.newColumnDependent(owner, column))
		} else if column.Sequence == oid || isDependent(column.Default) {
			dependents = append(dependents, dependent{"default value for " + d.describeColumn(owner, column), owner.OID, func() error {
				return updateObject(d.change, owner.OID, func(current *catalog.Table) error {
					if column := current.GetColumn(column.ID); column != nil {
						column.Default, column.Sequence = nil, 0
					}
					return nil
				})
			}})
		}
	}
	for _, check := range owner.Checks {
		if isDependent(&check.Expression) {
			dependents = append(dependents, d.newConstraintDependent(owner, check.Name))
		}
	}
	for _, foreignKey := range owner.ForeignKeys {
		if foreignKey.Parent == oid || foreignKey.ParentIndex == oid {
			dependents = append(dependents, d.newReferenceDependent(foreignKey))
		}
	}
	for _, index := range owner.Indexes {
		if slices.ContainsFunc(index.ListExpressions(), isDependent) ||
			slices.ContainsFunc(index.Keys, func(key *catalog.IndexKey) bool {
				return key.Extension == oid || key.Column == 0 && d.isDefinedBy(key.Type, oid)
			}) {
			dependents = append(dependents, d.newObjectDependent(index))
		}
	}
	return dependents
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

// listColumnDependents returns what only CASCADE drops with column.
func (d *dropper) listColumnDependents(owner *catalog.Table, column *catalog.Column) ([]dependent, error) {
	dependents := d.listTriggerDependents(owner, func(trigger *catalog.RowTrigger) bool { return trigger.UsesColumn(column.ID) })
	for _, foreignKey := range d.schema.ListReferences(owner.OID) {
		isOwnPart := foreignKey.Table.OID == owner.OID && slices.Contains(foreignKey.Columns, column.ID)
		if slices.Contains(foreignKey.ParentColumns, column.ID) && !isOwnPart {
			dependents = append(dependents, d.newReferenceDependent(foreignKey))
		}
	}
	for _, other := range owner.Columns {
		if readsColumn(other.Generated, column) {
			dependents = append(dependents, d.newColumnDependent(owner, other))
		}
	}
	users, err := d.listQueriesUsing(owner, column)
	for _, user := range users {
		dependents = append(dependents, d.newObjectDependent(user))
	}
	return dependents, err
}

// listPartsUsing returns the constraints and indexes that are always dropped with column.
func (d *dropper) listPartsUsing(owner *catalog.Table, column *catalog.Column) []dependent {
	var parts []dependent
	for _, check := range owner.Checks {
		if readsColumn(&check.Expression, column) {
			parts = append(parts, d.newConstraintDependent(owner, check.Name))
		}
	}
	for _, foreignKey := range owner.ForeignKeys {
		if slices.Contains(foreignKey.Columns, column.ID) {
			parts = append(parts, d.newConstraintDependent(owner, foreignKey.Name))
		}
	}
	// The primary index comes last, because dropping it rewrites the others.
	for _, index := range slices.Backward(owner.ListDeclaredIndexes()) {
		if slices.Contains(slices.Concat(index.GetKeyColumns(), index.Include), column.ID) ||
			slices.ContainsFunc(index.ListExpressions(), func(expression *catalog.Expression) bool { return readsColumn(expression, column) }) {
			parts = append(parts, d.newObjectDependent(index))
		}
	}
	return parts
}
