package pgcatalog

import (
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

func (r registry) defineSizeFunctions() {
	getRows := func(owner *catalog.Table) []*catalog.Index { return []*catalog.Index{owner.Primary} }
	for name, selectIndexes := range map[string]func(*catalog.Table) []*catalog.Index{
		"pg_relation_size": getRows, "pg_table_size": getRows, "pg_total_relation_size": (*catalog.Table).ListIndexes,
		"pg_indexes_size": func(owner *catalog.Table) []*catalog.Index { return owner.Indexes },
	} {
		r.defineUnrepeatable(name, types.Int8, func(c call) any { return c.estimateSize(selectIndexes) }, "regclass")
	}
	r.defineUnrepeatable("pg_relation_size", types.Int8, func(c call) any {
		if c.arguments[1].Text() != "main" {
			return 0
		}
		return c.estimateSize(getRows)
	}, "regclass text")
}

func (c call) estimateSize(selectIndexes func(*catalog.Table) []*catalog.Index) any {
	var size types.Value
	var err error
	switch object := c.getObject().(type) {
	case *catalog.Table:
		size, err = c.host.EstimateSize(object, selectIndexes(object))
	case *catalog.Index:
		size, err = c.host.EstimateSize(object.Table, []*catalog.Index{object})
	default:
		return chooseValue(object != nil || findTableByOID(c.getOID(0)) != nil, 0, nil)
	}
	return chooseValue(err == nil, size, err)
}
