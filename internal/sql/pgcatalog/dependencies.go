package pgcatalog

import (
	"cmp"
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// objectAddress identifies a row of a system table, as pg_depend and pg_description do.
type objectAddress struct {
	class string
	oid   types.OID
}

var objectClasses = map[string]string{
	"publication": "pg_publication", "subscription": "pg_subscription",
	"schema": "pg_namespace", "type": "pg_type", "function": "pg_proc", "procedure": "pg_proc", "extension": "pg_extension", "database": "pg_database",
}

func getAddress(object catalog.Object) objectAddress {
	if composite, isComposite := object.(*catalog.Composite); isComposite {
		return objectAddress{"pg_type", composite.RowType.OID}
	}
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
	if expression == nil {
		return
	}
	for _, oid := range expression.Dependencies {
		if constraint := b.getIndexConstraint(oid); constraint != 0 {
			b.addDependency(dependent, objectAddress{"pg_constraint", constraint}, "n")
		} else if oid != dependent.oid {
			b.addNormalDependencies(dependent, oid)
		}
	}
}

// getIndexConstraint returns the constraint of the index with oid, or 0.
func (b *builder) getIndexConstraint(oid types.OID) types.OID {
	if index, isIndex := b.Catalog.GetObject(oid).(*catalog.Index); isIndex {
		return index.ConstraintOID
	}
	return 0
}

// withGroupingKeys returns the expression of definition, whose dependencies then include the primary keys that it groups by,
// and the constraints that it names.
func (b *builder) withGroupingKeys(definition catalog.Definition) *catalog.Expression {
	if definition.Expression == nil || definition.HasExactDependencies {
		return definition.Expression
	}
	completed := &catalog.Expression{Dependencies: slices.Clone(definition.Dependencies)}
	if root, err := definition.ParseText(); err == nil {
		if bindings, err := b.host.BindDefinition(b.Catalog, definition, root); err == nil {
			for _, key := range bindings.ListIndexes() {
				completed.Dependencies = append(completed.Dependencies, key.OID)
			}
		}
	}
	return completed
}

// getRule returns the rule of view and its query. Only a view that depends on an index or a function has a row in pg_rewrite, which
// lets pg_dump define it after the data, or after a function that needs its row type.
func (b *builder) getRule(view *catalog.View) (rule objectAddress, query *catalog.Expression, isListed bool) {
	query = b.withGroupingKeys(view.GetQuery())
	return objectAddress{"pg_rewrite", view.OID}, query, slices.ContainsFunc(query.Dependencies, func(oid types.OID) bool {
		switch b.Catalog.GetObject(oid).(type) {
		case *catalog.Index, *catalog.Function:
			return true
		}
		return false
	})
}

func (b *builder) fillRules() {
	for _, view := range catalog.List[*catalog.View](b.Catalog) {
		if rule, _, isListed := b.getRule(view); isListed {
			b.addRow(columns{"oid": rule.oid, "rulename": "_RETURN", "ev_class": view.OID, "ev_type": "1", "ev_enabled": "O", "is_instead": true})
		}
	}
}

// fillDependencies lists what pg_dump needs to order a dump. It omits the dependencies on single columns, except
// those of sequences, and gives those of a view's rule to the view unless pg_rewrite lists it.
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
		rule, query, isListed := b.getRule(object)
		if isListed {
			b.addDependency(rule, address, "i")
			address = rule
		}
		b.addExpressionDependencies(address, query)
	case *catalog.Function:
		b.addExpressionDependencies(address, b.withGroupingKeys(object.GetStandardBody()))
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
		for _, key := range object.Keys {
			b.addNormalDependencies(address, key.Extension)
		}
	}
	for _, check := range checks {
		b.addExpressionDependencies(objectAddress{"pg_constraint", check.OID}, &check.Expression)
	}
}
