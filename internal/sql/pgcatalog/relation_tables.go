package pgcatalog

import (
	"fmt"
	"slices"
	"strings"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

func (b *builder) fillClasses() {
	for _, r := range b.listRelations() {
		details := columns{}
		switch object := r.object.(type) {
		case *catalog.Table:
			details = columns{
				"reltype": object.RowType.OID, "relam": heapOID, "relhasindex": len(object.ListDeclaredIndexes()) > 0, "relchecks": len(object.Checks),
				"relhastriggers": b.hasTriggers(object), "reloptions": listPortableOptions(object.Options, "partition_group", "deduplicate_items"), "relnatts": object.NextColumnID - 1,
				"relpersistence": chooseValue(object.IsUnlogged, "u", "p"), "relrowsecurity": object.HasRowSecurity, "relforcerowsecurity": object.ForcesRowSecurity, "relreplident": chooseValue(object.HasFullIdentity, "f", "d"),
			}
		case *catalog.View:
			details = columns{"reltype": object.RowType.OID, "relhasrules": true, "relfilenode": 0}
		case *catalog.Composite:
			details = columns{"reltype": object.RowType.OID, "relfilenode": 0, "relacl": nil}
		case *catalog.Index:
			details = columns{"relam": indexMethodOIDs[object.Method], "reloptions": listPortableOptions(object.Options)}
		}
		if b.Catalog.IsTemporary(r.Schema) {
			details["relpersistence"] = "t"
		}
		b.addRow(columns{
			"oid": r.OID, "relname": r.Name, "relnamespace": r.Schema, "relowner": r.getOwner(), "relfilenode": r.OID, "reltuples": -1,
			"relpersistence": "p", "relkind": r.kind, "relnatts": len(r.columns), "relispopulated": true, "relreplident": "n",
			"relacl": b.formatGrants(r.Grants, r.getOwner()),
		}, details)
	}
}

// hasTriggers includes foreign keys, because psql looks for those only if relhastriggers is set.
func (b *builder) hasTriggers(owner *catalog.Table) bool {
	return len(owner.Triggers)+len(owner.ForeignKeys) > 0 || len(b.Catalog.ListReferences(owner.OID)) > 0
}

func getCollation(t *types.Type) types.OID {
	if t.IsCollatable() && !t.Is(types.Unknown) {
		return t.Collation.GetDefinition().OID
	}
	return 0
}

func getStorage(t *types.Type) any {
	return chooseValue(t.Size < 0, chooseValue(t.Is(types.Numeric), "m", "x"), "p")
}

func isPassedByValue(t *types.Type) bool { return t.Size > 0 && t.Size <= 8 }

func (b *builder) addDroppedColumns(owner *catalog.Table) {
	for id := row.ColumnID(1); id < owner.NextColumnID; id++ {
		if owner.GetColumn(id) == nil {
			b.addRow(columns{
				"attrelid": owner.OID, "attname": fmt.Sprintf("........pg.dropped.%d........", id), "attnum": id, "attisdropped": true, "attislocal": true,
				"atttypmod": -1, "attalign": "i", "attstorage": "p", "attstattarget": nil,
			})
		}
	}
}

func (b *builder) fillAttributes() {
	for _, r := range b.listRelations() {
		if owner, isTable := r.object.(*catalog.Table); isTable {
			b.addDroppedColumns(owner)
		}
		for _, column := range r.columns {
			t := column.Type
			b.addRow(columns{
				"attrelid": r.OID, "attname": column.Name, "atttypid": t.GetDeclaredOID(), "attlen": t.Size, "attnum": column.ID, "atttypmod": getDeclaredModifier(t),
				"attndims": chooseValue(t.Element != nil, 1+column.ExtraDimensionCount, 0), "attbyval": isPassedByValue(t), "attalign": "i", "attstorage": getStorage(t),
				"attnotnull": column.NotNull, "atthasmissing": column.Missing != nil, "attidentity": column.Identity,
				"atthasdef":    hasDefault(column),
				"attgenerated": includeIf(column.Generated != nil, "s"), "attislocal": true, "attcollation": getCollation(t), "attstattarget": nil,
			})
		}
	}
}

// columnDefault is a row of pg_attrdef.
type columnDefault struct {
	oid    types.OID
	table  *catalog.Table
	column *catalog.Column
}

func hasDefault(column *catalog.Column) bool {
	return column.Default != nil || column.Generated != nil || column.Sequence != 0 && column.Identity == catalog.NoIdentity
}

func (r Resolver) listDefaults() (all []columnDefault) {
	for _, owner := range catalog.List[*catalog.Table](r.Catalog) {
		for _, column := range owner.Columns {
			if hasDefault(column) {
				all = append(all, columnDefault{firstDerivedOID + types.OID(len(all)), owner, column})
			}
		}
	}
	return all
}

func (b *builder) fillDefaults() {
	for _, d := range b.listDefaults() {
		b.addRow(columns{"oid": d.oid, "adrelid": d.table.OID, "adnum": d.column.ID, "adbin": printer{Resolver: b.Resolver, table: d.table}.formatDefault(d.column)})
	}
}

func (b *builder) fillIndexes() {
	for _, index := range catalog.List[*catalog.Index](b.Catalog) {
		var collations, classes []types.OID
		var options []int
		var expressions []string
		format := printer{Resolver: b.Resolver, table: index.Table}.formatExpression
		for _, key := range index.Keys {
			collations, classes = append(collations, getCollation(getCollatedKeyType(key))), append(classes, getOperatorClass(index.Method, key))
			options = append(options, chooseValue(key.Descending, 1, 0).(int)|chooseValue(key.Descending != key.NullsReversed, 2, 0).(int))
			if key.GetDeclaredColumn() == 0 {
				expressions = append(expressions, format(key.Expression, nil))
			}
		}
		var predicate any
		if index.Predicate != nil {
			predicate = format(index.Predicate, nil)
		}
		b.addRow(columns{
			"indexrelid": index.OID, "indrelid": index.Table.OID, "indnatts": len(index.Keys) + len(index.Include), "indnkeyatts": len(index.Keys),
			"indisunique": index.IsDeclaredUnique(), "indnullsnotdistinct": index.NullsNotDistinct, "indisprimary": index.IsPrimary(), "indimmediate": true,
			"indisvalid": b.isReportedValid(index), "indisready": true, "indislive": true, "indkey": listDeclaredColumns(index),
			"indcollation": collations, "indclass": classes, "indoption": options, "indexprs": getOptional(strings.Join(expressions, ", ")), "indpred": predicate,
		})
	}
}

// isReportedValid returns indisvalid. pg_dump, which empties the search path, skips an invalid index without a message. It must not
// skip one that an upgrade could not rebuild, because that is complete and may be unique.
func (b *builder) isReportedValid(index *catalog.Index) bool {
	return !index.WriteOnly || !index.IsUnfinished() && strings.Join(b.Path, "") == ""
}

func (b *builder) fillConstraints() {
	b.addDomainConstraints()
	for _, c := range b.listConstraints() {
		details := columns{}
		switch key := c.foreignKey; {
		case c.index != nil:
			details = columns{"conindid": c.index.OID}
		case c.check != nil:
			details = columns{"conbin": printer{Resolver: b.Resolver, table: c.table}.formatExpression(&c.check.Expression, nil)}
		case key != nil:
			details = columns{
				"condeferrable": key.Deferrable, "condeferred": key.InitiallyDeferred, "conindid": key.ParentIndex, "confrelid": key.Parent,
				"confupdtype": key.OnUpdate, "confdeltype": key.OnDelete, "confmatchtype": chooseValue(key.MatchFull, "f", "s"), "confkey": key.ParentColumns,
			}
		}
		b.addRow(columns{
			"oid": c.oid, "conname": c.name, "connamespace": c.table.Schema, "contype": c.kind, "conenforced": true, "convalidated": c.isValidated(),
			"conrelid": c.table.OID, "confupdtype": " ", "confdeltype": " ", "confmatchtype": " ", "conislocal": true,
			"connoinherit": c.index != nil || c.foreignKey != nil || c.check != nil && c.check.NoInherit, "conkey": c.columns,
		}, details)
	}
}

func (b *builder) fillSequences() {
	for _, s := range catalog.List[*catalog.Sequence](b.Catalog) {
		b.addRow(columns{
			"seqrelid": s.OID, "seqtypid": s.Type.OID, "seqstart": s.Start, "seqincrement": s.Increment, "seqmax": s.Maximum, "seqmin": s.Minimum,
			"seqcache": s.Cache, "seqcycle": s.Cycles,
		})
	}
}

func (r Resolver) isIdentitySequence(sequence *catalog.Sequence) bool {
	owner := r.Catalog.GetTable(sequence.OwnerTable)
	if owner == nil {
		return false
	}
	column := owner.GetColumn(sequence.OwnerColumn)
	return column.Identity != catalog.NoIdentity && column.Sequence == sequence.OID
}

// description is a row of pg_description.
type description struct {
	oid    types.OID
	class  string
	column row.ColumnID
	text   string
}

type descriptionsKey struct{}

func (r Resolver) listDescriptions() []description {
	all, _ := catalog.Memoize(r.Catalog, descriptionsKey{}, func() (all []description, _ error) {
		for _, object := range catalog.List[catalog.Object](r.Catalog) {
			all = append(all, description{getAddress(object).oid, getAddress(object).class, 0, object.GetHeader().Comment})
		}
		for _, relation := range r.listRelations() {
			for _, column := range relation.columns {
				all = append(all, description{relation.OID, "pg_class", column.ID, column.Comment})
			}
		}
		for _, c := range r.listConstraints() {
			all = append(all, description{c.oid, "pg_constraint", 0, c.comment})
		}
		return slices.DeleteFunc(all, func(d description) bool { return d.text == "" }), nil
	})
	return all
}

func (b *builder) fillDescriptions() {
	for _, d := range b.listDescriptions() {
		b.addRow(columns{"objoid": d.oid, "classoid": getTableOID(d.class), "objsubid": d.column, "description": d.text})
	}
}

func (b *builder) fillTableView() {
	for _, r := range b.listRelations() {
		if owner, _ := r.object.(*catalog.Table); r.kind == "r" {
			b.addRow(columns{
				"schemaname": b.Catalog.GetSchemaName(r.Schema), "tablename": r.Name, "tableowner": b.Catalog.GetRoleName(r.getOwner()),
				"hasindexes": owner != nil && len(owner.ListDeclaredIndexes()) > 0, "hastriggers": owner != nil && b.hasTriggers(owner),
				"rowsecurity": owner != nil && owner.HasRowSecurity,
			})
		}
	}
}

func (b *builder) fillViewView() {
	for _, view := range catalog.List[*catalog.View](b.Catalog) {
		b.addRow(columns{"schemaname": b.Catalog.GetSchemaName(view.Schema), "viewname": view.Name, "viewowner": b.getOwnerName(view), "definition": b.formatView(view)})
	}
}

func (b *builder) fillIndexView() {
	for _, index := range catalog.List[*catalog.Index](b.Catalog) {
		b.addRow(columns{
			"schemaname": b.Catalog.GetSchemaName(index.Schema), "tablename": index.Table.Name, "indexname": index.Name, "indexdef": b.formatIndex(index, false),
		})
	}
}

func (b *builder) fillSequenceView() {
	for _, s := range catalog.List[*catalog.Sequence](b.Catalog) {
		state, err := b.host.GetSequences().GetState(b.host.GetContext(), s)
		if b.err = err; err != nil {
			return
		}
		b.addRow(columns{
			"schemaname": b.Catalog.GetSchemaName(s.Schema), "sequencename": s.Name, "sequenceowner": b.getOwnerName(s), "data_type": s.Type.OID,
			"start_value": s.Start, "min_value": s.Minimum, "max_value": s.Maximum, "increment_by": s.Increment, "cycle": s.Cycles,
			"cache_size": s.Cache, "last_value": chooseValue(state.IsCalled && b.Access.HasAny(s, catalog.Select|catalog.Usage), state.Value, nil),
		})
	}
}
