package builtin

import (
	"fmt"
	"slices"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	// The types of one family share a representation, so any two of them compare without a cast.
	families := []string{
		"int2 int4 int8", "float4 float8", "text name", "bool", "numeric", "bpchar", "citext", "char", "bytea", "uuid", "oid", "inet", "bit", "varbit",
		"date", "time", "timestamp", "timestamptz", "interval", "jsonb", "anyarray", "anyenum", "record",
	}
	operators := map[string]Ordering{"=": Equal, "<>": Less | Greater, "<": Less, "<=": Less | Equal, ">": Greater, ">=": Greater | Equal}
	for name, accepted := range operators {
		for _, family := range families {
			for left := range strings.FieldsSeq(family) {
				for right := range strings.FieldsSeq(family) {
					operator := define(fmt.Sprintf("%s(%s, %s) bool", name, left, right), accepted.compare)
					operator.Accepted, operator.needsOrder = accepted, true
					if left == "record" {
						operator.setImplementation(withRecordCheck(accepted.compare))
					}
				}
			}
		}
	}
	defineEach("xid int4", "=(xid, T) bool", Equal.compare)
	defineEach("xid int4", "<>(xid, T) bool", (Less | Greater).compare)
	defineAlias("!=", "<>")

	define("num_nulls(any...) int4 nonstrict", func(_ Session, arguments []value) (value, error) {
		return newInt(countNulls(arguments)), nil
	})
	define("num_nonnulls(any...) int4 nonstrict", func(_ Session, arguments []value) (value, error) {
		return newInt(len(arguments) - countNulls(arguments)), nil
	})
}

func (o Ordering) compare(_ Session, left, right value) (value, error) {
	return types.NewBool(o.Accepts(types.Compare(left, right))), nil
}

// withRecordCheck refuses records whose field types differ.
func withRecordCheck(compare Binary) Binary {
	return func(session Session, left, right value) (value, error) {
		if !slices.EqualFunc(left.Record().Type.Fields, right.Record().Type.Fields, func(a, b types.Field) bool { return a.Type.Is(b.Type) }) {
			return null, sqlerr.New(sqlerr.DatatypeMismatch, "cannot compare records with dissimilar column types")
		}
		return compare(session, left, right)
	}
}

func countNulls(values []value) (count int) {
	for _, element := range values {
		if element.IsNull() {
			count++
		}
	}
	return count
}
