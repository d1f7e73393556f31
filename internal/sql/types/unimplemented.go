package types

import (
	"slices"
	"strings"
)

// unimplementedTypes lists PostgreSQL's built-in types that this package lacks, besides those named pg_*.
var unimplementedTypes = strings.Fields(`money xml cidr macaddr macaddr8 point line lseg box path
	polygon circle tsvector tsquery gtsvector timetz int4range int8range numrange tsrange tstzrange daterange int4multirange
	int8multirange nummultirange tsmultirange tstzmultirange datemultirange jsonpath refcursor aclitem txid_snapshot
	event_trigger tid cid regoper regoperator regconfig regdictionary regcollation
	anyrange anymultirange anycompatiblenonarray anycompatiblerange anycompatiblemultirange cstring internal
	language_handler fdw_handler index_am_handler table_am_handler tsm_handler`)

// IsUnimplemented reports whether a type name that is unknown here can be a type of PostgreSQL. schema may be empty.
func IsUnimplemented(schema, name string) bool {
	name = strings.TrimPrefix(name, "_")
	return schema == "information_schema" ||
		(schema == "" || schema == "pg_catalog") && (slices.Contains(unimplementedTypes, name) || strings.HasPrefix(name, "pg_"))
}

// IsUnimplementedName reports whether the unqualified name means a type in PostgreSQL's pg_catalog that this package lacks.
func IsUnimplementedName(name string) bool {
	return slices.Contains(unimplementedTypes, strings.TrimPrefix(name, "_"))
}
