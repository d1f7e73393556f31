package ddl

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// dependent is an object, or a part of a table, that cannot exist without another object.
type dependent struct {
	description string
	// owner is the object, or the table of the part.
	owner types.OID
	drop  func() error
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
