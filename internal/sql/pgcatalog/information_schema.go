package pgcatalog

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

var informationFillers = map[string]func(*builder){
	"tables": (*builder).fillStandardTables, "columns": (*builder).fillStandardColumns, "sequences": (*builder).fillStandardSequences,
	"table_constraints": (*builder).fillTableConstraints, "key_column_usage": (*builder).fillKeyColumnUsage,
	"constraint_column_usage": (*builder).fillConstraintColumnUsage, "referential_constraints": (*builder).fillReferentialConstraints,
	"check_constraints": (*builder).fillCheckConstraints,
	"schemata": func(b *builder) {
		for _, schema := range catalog.List[*catalog.Schema](b.Catalog) {
			if b.isAccessible(schema) || schema.OID == catalog.SystemSchemaOID || schema.OID == catalog.InformationSchemaOID {
				b.addRow(columns{"catalog_name": b.database, "schema_name": schema.Name, "schema_owner": b.getOwnerName(schema)})
			}
		}
	},
	"views": func(b *builder) {
		for _, view := range catalog.List[*catalog.View](b.Catalog) {
			if !b.isAccessible(view) {
				continue
			}
			b.addRow(b.getNameColumns("table", view.Schema, view.Name), columns{
				"view_definition": chooseValue(b.Access.CheckOwner(view) == nil, b.formatView(view), nil), "check_option": "NONE", "is_updatable": "NO", "is_insertable_into": "NO",
				"is_trigger_updatable": "NO", "is_trigger_deletable": "NO", "is_trigger_insertable_into": "NO",
			})
		}
	},
}

// getNameColumns returns the columns prefix_catalog, prefix_schema and prefix_name.
func (b *builder) getNameColumns(prefix string, schema types.OID, name string) columns {
	return columns{prefix + "_catalog": b.database, prefix + "_schema": b.Catalog.GetSchemaName(schema), prefix + "_name": name}
}

func formatFlag(flag bool) any { return chooseValue(flag, "YES", "NO") }

func (b *builder) fillStandardTables() {
	for _, r := range b.listRelations() {
		if (r.kind == "r" || r.kind == "v") && b.isAccessible(r.object) {
			b.addRow(b.getNameColumns("table", r.Schema, r.Name), columns{
				"table_type": chooseValue(r.kind == "r", chooseValue(b.Catalog.IsTemporary(r.Schema), "LOCAL TEMPORARY", "BASE TABLE"), "VIEW"),
				"is_typed":   "NO", "is_insertable_into": formatFlag(r.kind == "r"),
			})
		}
	}
}

func (b *builder) fillStandardColumns() {
	for _, r := range b.listRelations() {
		if r.kind != "r" && r.kind != "v" || !b.isAccessible(r.object) {
			continue
		}
		owner, _ := r.object.(*catalog.Table)
		for _, column := range r.columns {
			expression, isGenerated := getOptional(printer{Resolver: b.Resolver, table: owner}.formatDefault(column)), column.Generated != nil
			domain, isDomain := b.Catalog.GetObject(column.Type.Domain).(*catalog.Domain)
			isNotNull := column.NotNull || isDomain && domain.NotNullName != ""
			b.addRow(b.getNameColumns("table", r.Schema, r.Name), b.getNameColumns("udt", b.getTypeSchema(column.Type.WithoutDomain()), column.Type.Name),
				describeType(column.Type), b.describeIdentity(column), b.getDomainColumns(column.Type), columns{
					"column_name": column.Name, "ordinal_position": column.ID, "column_default": chooseValue(isGenerated, nil, expression),
					"is_nullable": formatFlag(!isNotNull), "dtd_identifier": column.ID, "is_self_referencing": "NO",
					"is_generated": chooseValue(isGenerated, "ALWAYS", "NEVER"), "generation_expression": chooseValue(isGenerated, expression, nil),
					"is_updatable": formatFlag(r.kind == "r"),
				})
		}
	}
}

func (b *builder) getDomainColumns(t *types.Type) columns {
	if t.Domain == 0 {
		return nil
	}
	domain := b.Catalog.GetObject(t.Domain).GetHeader()
	return b.getNameColumns("domain", domain.Schema, domain.Name)
}

func (b *builder) describeIdentity(column *catalog.Column) columns {
	if column.Identity == catalog.NoIdentity {
		return columns{"is_identity": "NO", "identity_cycle": "NO"}
	}
	s := b.Catalog.GetObject(column.Sequence).(*catalog.Sequence)
	return columns{
		"is_identity": "YES", "identity_generation": chooseValue(column.Identity == catalog.IdentityAlways, "ALWAYS", "BY DEFAULT"),
		"identity_start": s.Start, "identity_increment": s.Increment, "identity_maximum": s.Maximum, "identity_minimum": s.Minimum,
		"identity_cycle": formatFlag(s.Cycles),
	}
}

// describeType returns data_type and the columns for length, precision and scale.
func describeType(t *types.Type) columns {
	const modifierOffset, maxCharacterBytes = 4, 4
	result, hasModifier := columns{"data_type": t.GetSQLName()}, t.Modifier != types.NoModifier
	switch length := t.Modifier - modifierOffset; {
	case t.Element != nil:
		result["data_type"] = "ARRAY"
	case t.OID >= catalog.FirstUserOID, catalog.IsExtensionType(t):
		result["data_type"] = "USER-DEFINED"
	case t.IsInteger():
		result["numeric_precision"], result["numeric_precision_radix"], result["numeric_scale"] = 8*t.Size, 2, 0
	case t.Kind == types.KindFloat:
		result["numeric_precision"], result["numeric_precision_radix"] = chooseValue(t.Is(types.Float4), 24, 53), 2
	case t.Is(types.Numeric):
		if result["numeric_precision_radix"] = 10; hasModifier {
			result["numeric_precision"], result["numeric_scale"] = length>>16, length&0xffff
		}
	case t.Category == types.CategoryString && !t.Is(types.Name):
		if result["character_octet_length"] = 1 << 30; hasModifier {
			result["character_maximum_length"], result["character_octet_length"] = length, maxCharacterBytes*length
		}
	case t.Category == types.CategoryBitString && hasModifier:
		result["character_maximum_length"] = t.Modifier
	case t.Is(types.Date):
		result["datetime_precision"] = 0
	case t.Category == types.CategoryDateTime || t.Is(types.Interval):
		result["datetime_precision"] = min(t.Modifier&0xffff, 6)
	}
	return result
}

func (b *builder) fillStandardSequences() {
	for _, s := range catalog.List[*catalog.Sequence](b.Catalog) {
		if !b.isIdentitySequence(s) && b.isAccessible(s) {
			b.addRow(b.getNameColumns("sequence", s.Schema, s.Name), describeType(s.Type), columns{
				"start_value": s.Start, "minimum_value": s.Minimum, "maximum_value": s.Maximum, "increment": s.Increment, "cycle_option": formatFlag(s.Cycles),
			})
		}
	}
}

// listConstraintsFor returns the constraints of the tables that the current role owns, or on which it has one of privileges.
func (b *builder) listConstraintsFor(privileges catalog.Privileges) []constraint {
	return collect.Filter(b.listConstraints(), func(c constraint) bool {
		return b.isAccessible(c.table) && (b.Access.CheckOwner(c.table) == nil || privileges != 0 && b.Access.HasAny(c.table, privileges))
	})
}

// addConstraintRow adds a row that names c and owner.
func (b *builder) addConstraintRow(c constraint, owner *catalog.Table, details columns) {
	b.addRow(b.getNameColumns("constraint", c.table.Schema, c.name), b.getNameColumns("table", owner.Schema, owner.Name), details)
}

func (b *builder) fillTableConstraints() {
	kinds := map[string]string{"p": "PRIMARY KEY", "u": "UNIQUE", "f": "FOREIGN KEY", "c": "CHECK", "n": "CHECK"}
	for _, c := range b.listConstraintsFor(^(catalog.Select | catalog.Maintain)) {
		key := c.foreignKey
		b.addConstraintRow(c, c.table, columns{
			"constraint_type": kinds[c.kind], "is_deferrable": formatFlag(key != nil && key.Deferrable), "enforced": "YES",
			"initially_deferred": formatFlag(key != nil && key.InitiallyDeferred),
			"nulls_distinct":     chooseValue(c.kind == "u", formatFlag(c.index != nil && !c.index.NullsNotDistinct), nil),
		})
	}
}

func (b *builder) fillKeyColumnUsage() {
	for _, c := range b.listConstraintsFor(catalog.Select | catalog.Insert | catalog.Update | catalog.References) {
		if c.index == nil && c.foreignKey == nil {
			continue
		}
		for position, name := range c.table.GetColumnNames(c.columns) {
			details := columns{"column_name": name, "ordinal_position": position + 1}
			if key := c.foreignKey; key != nil {
				parentKey := b.Catalog.GetObject(key.ParentIndex).(*catalog.Index).GetKeyColumns()
				details["position_in_unique_constraint"] = slices.Index(parentKey, key.ParentColumns[position]) + 1
			}
			b.addConstraintRow(c, c.table, details)
		}
	}
}

func (b *builder) fillConstraintColumnUsage() {
	for _, c := range b.listConstraints() {
		owner, ids := c.table, c.columns
		if key := c.foreignKey; key != nil {
			owner, ids = b.Catalog.GetTable(key.Parent), key.ParentColumns
		}
		if b.Access.CheckOwner(owner) != nil {
			continue
		}
		for _, name := range owner.GetColumnNames(ids) {
			b.addConstraintRow(c, owner, columns{"column_name": name})
		}
	}
}

func (b *builder) fillReferentialConstraints() {
	for _, c := range b.listConstraintsFor(^(catalog.Select | catalog.Maintain)) {
		if key := c.foreignKey; key != nil {
			var parentName columns
			if index := b.Catalog.GetObject(key.ParentIndex).(*catalog.Index); index.ConstraintOID != 0 {
				parentName = b.getNameColumns("unique_constraint", index.Schema, index.Name)
			}
			b.addRow(b.getNameColumns("constraint", c.table.Schema, c.name), parentName, columns{
				"match_option": chooseValue(key.MatchFull, "FULL", "NONE"), "update_rule": actionNames[key.OnUpdate], "delete_rule": actionNames[key.OnDelete],
			})
		}
	}
}

func (b *builder) fillCheckConstraints() {
	for _, c := range b.listConstraintsFor(0) {
		name := b.getNameColumns("constraint", c.table.Schema, c.name)
		if c.check != nil {
			b.addRow(name, columns{"check_clause": printer{Resolver: b.Resolver, table: c.table}.formatExpression(&c.check.Expression, nil)})
		} else if c.notNull != nil {
			b.addRow(name, columns{"check_clause": c.notNull.Name + " IS NOT NULL"})
		}
	}
}
