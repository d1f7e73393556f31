package pgcatalog

import (
	"cmp"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// objectAddress identifies a row of a system table, as pg_depend and pg_description do.
type objectAddress struct {
	class string
	oid   types.OID
}

var objectClasses = map[string]string{
	"schema": "pg_namespace", "type": "pg_type", "function": "pg_proc", "procedure": "pg_proc", "extension": "pg_extension", "database": "pg_database",
}

func getAddress(object catalog.Object) objectAddress {
	return objectAddress{cmp.Or(objectClasses[object.GetKind()], "pg_class"), object.GetHeader().OID}
}

func (b *builder) addDependency(dependent, referenced objectAddress, kind string, details ...columns) {
	b.addRow(append(details, columns{
		"classid": getTableOID(dependent.class), "objid": dependent.oid, "refclassid": getTableOID(referenced.class), "refobjid": referenced.oid, "deptype": kind,
	})...)
}

// addNormalDependencies skips an OID of 0.
func (b *builder) addNormalDependencies(dependent objectAddress, oids ...types.OID) {
	for _, oid := range oids {
		if object := b.Catalog.GetObject(oid); object != nil {
			b.addDependency(dependent, getAddress(object), "n")
		}
	}
}

func (b *builder) addExpressionDependencies(dependent objectAddress, expression *catalog.Expression) {
	if expression != nil {
		b.addNormalDependencies(dependent, expression.Dependencies...)
	}
}

// fillDependencies lists what pg_dump needs to order a dump. It omits the dependencies on single columns, except
// those of sequences, and gives those of a view's rule to the view.
func (b *builder) fillDependencies() {
	for _, object := range catalog.List[catalog.Object](b.Catalog) {
		address := getAddress(object)
		b.addNormalDependencies(address, object.GetHeader().Schema)
		for _, typed := range catalog.ListTyped(object) {
			if owner := b.Catalog.GetTypeOwner(typed.Type); owner != nil {
				b.addDependency(address, getAddress(owner), "n")
			}
		}
		b.addDependenciesOfKind(object, address)
	}
	for _, d := range b.listDefaults() {
		address := objectAddress{"pg_attrdef", d.oid}
		b.addDependency(address, getAddress(d.table), "a", columns{"refobjsubid": d.column.ID})
		b.addExpressionDependencies(address, d.column.Default)
		b.addExpressionDependencies(getAddress(d.table), d.column.Generated)
		b.addNormalDependencies(address, d.column.Sequence)
	}
}

func (b *builder) addDependenciesOfKind(object catalog.Object, address objectAddress) {
	var checks []*catalog.Check
	switch object := object.(type) {
	case *catalog.Sequence:
		if object.OwnerTable != 0 {
			kind := chooseValue(b.isIdentitySequence(object), "i", "a").(string)
			b.addDependency(address, objectAddress{"pg_class", object.OwnerTable}, kind, columns{"refobjsubid": object.OwnerColumn})
		}
	case *catalog.View:
		b.addExpressionDependencies(address, &object.Query)
	case *catalog.Function:
		b.addNormalDependencies(address, object.Dependencies...)
		for _, argument := range object.Arguments {
			b.addExpressionDependencies(address, argument.Default)
		}
		if object.Extension != 0 {
			b.addDependency(address, objectAddress{"pg_extension", object.Extension}, "e")
		}
	case *catalog.Extension:
		if t := catalog.GetDefinedType(object); t != nil {
			b.addDependency(objectAddress{"pg_type", t.OID}, address, "e")
			b.addDependency(objectAddress{"pg_type", t.GetArrayType().OID}, address, "e")
		}
	case *catalog.Domain:
		b.addExpressionDependencies(address, object.Default)
		checks = object.Checks
	case *catalog.Table:
		checks = object.Checks
		for _, key := range object.ForeignKeys {
			b.addNormalDependencies(objectAddress{"pg_constraint", key.OID}, object.OID, key.Parent, key.ParentIndex)
		}
		for _, trigger := range object.Triggers {
			b.addNormalDependencies(objectAddress{"pg_trigger", trigger.OID}, object.OID, trigger.Function)
		}
	case *catalog.Index:
		if object.ConstraintOID != 0 {
			owner := objectAddress{"pg_constraint", object.ConstraintOID}
			b.addDependency(address, owner, "i")
			address = owner
		}
		b.addDependency(address, getAddress(object.Table), "a")
	}
	for _, check := range checks {
		b.addExpressionDependencies(objectAddress{"pg_constraint", check.OID}, &check.Expression)
	}
}
