package pgcatalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"spate/internal/base/collect"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/inverted"
	"spate/internal/sql/types"
)

var indexMethodOIDs = map[catalog.IndexMethod]types.OID{"": btreeOID, catalog.Hash: 405, catalog.GIN: 2742, catalog.BRIN: 3580}

func getMethodName(method catalog.IndexMethod) string { return cmp.Or(string(method), "btree") }

func (b *builder) fillAccessMethods() {
	b.addRow(columns{"oid": heapOID, "amname": "heap", "amtype": "t"})
	for _, method := range slices.Sorted(maps.Keys(indexMethodOIDs)) {
		b.addRow(columns{"oid": indexMethodOIDs[method], "amname": getMethodName(method), "amtype": "i"})
	}
}

// patternClasses lists the operator classes of B-trees that are not the default of their type.
var patternClasses = []string{"text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops"}

func getInvertedClassOID(class *inverted.Class) types.OID {
	return firstDerivedOID - 1 - types.OID(len(patternClasses)+slices.Index(inverted.Classes, class))
}

// getOperatorClass returns the OID of the class of key. A BRIN or hash index has those of a B-tree.
func getOperatorClass(method catalog.IndexMethod, key *catalog.IndexKey) types.OID {
	if method == catalog.GIN {
		return getInvertedClassOID(inverted.FindClass(key.OperatorClass, key.Type))
	} else if position := slices.Index(patternClasses, key.OperatorClass); position >= 0 {
		return firstDerivedOID - 1 - types.OID(position)
	}
	return firstDerivedOID + key.Type.OID
}

func (b *builder) fillOperatorClasses() {
	add := func(key *catalog.IndexKey, name string) {
		b.addRow(columns{
			"oid": getOperatorClass("", key), "opcmethod": btreeOID, "opcname": name, "opcnamespace": catalog.SystemSchemaOID, "opcowner": ownerOID,
			"opcintype": key.Type.OID, "opcdefault": key.OperatorClass == "",
		})
	}
	for _, name := range patternClasses {
		add(&catalog.IndexKey{OperatorClass: name, Typed: catalog.Typed{Type: types.Text}}, name)
	}
	for _, t := range b.listTypes() {
		if t.IsOrdered() && !t.HasDomain() {
			add(&catalog.IndexKey{Typed: catalog.Typed{Type: t}}, t.Name+"_ops")
		}
	}
	for _, class := range inverted.Classes {
		inputType := types.AnyArray
		for _, t := range []*types.Type{types.JSONB, types.Text} {
			inputType = chooseValue(class.AcceptsType(t), t, inputType).(*types.Type)
		}
		b.addRow(columns{
			"oid": getInvertedClassOID(class), "opcmethod": indexMethodOIDs[catalog.GIN], "opcname": class.Name, "opcnamespace": catalog.SystemSchemaOID,
			"opcowner": ownerOID, "opcintype": inputType.OID, "opcdefault": class.IsDefault,
		})
	}
}

// formatOperatorClass returns a space and the name of the class of key, unless that is the default.
func (r Resolver) formatOperatorClass(index *catalog.Index, key *catalog.IndexKey) string {
	extension := r.Catalog.GetObject(key.Extension)
	if key.OperatorClass == "citext_pattern_ops" {
		extension = r.Catalog.GetTypeOwner(types.Citext)
	}
	if extension != nil {
		schema := r.Catalog.GetSchemaName(extension.GetHeader().Schema)
		return " " + includeIf(!slices.Contains(r.Path, schema), types.QuoteIdentifier(schema)+".") + key.OperatorClass
	}
	isNamed := key.IsOperatorClassCast || strings.Contains(key.OperatorClass, "_pattern") ||
		index.Method == catalog.GIN && !inverted.FindClass(key.OperatorClass, key.Type).IsDefault
	return includeIf(isNamed, " "+key.OperatorClass)
}

// listDeclaredColumns returns pg_index.indkey.
func listDeclaredColumns(index *catalog.Index) []row.ColumnID {
	return append(collect.Map(index.Keys, (*catalog.IndexKey).GetDeclaredColumn), index.Include...)
}
