package catalog

import (
	"fmt"
	"hash/crc32"
	"slices"

	"spate/internal/kv"
)

// The IDs of names lie between those of row types and those of kv.GetDatabaseCatalog. Equal hashes cost a needless conflict.
const (
	firstNameObjectID = 5 << 29
	nameObjectCount   = 1 << 29
)

// RoleAccessObjectID is the equivalent of GetSchemaAccessObjectID for the changes that concern all databases, such as those of roles.
const RoleAccessObjectID kv.ObjectID = firstNameObjectID - 1

// GetSchemaAccessObjectID returns an object without data that each change of a schema of the database writes. A lookup uses it if it has
// skipped an object for lack of USAGE on its schema.
func (c *Catalog) GetSchemaAccessObjectID() kv.ObjectID { return c.GetNameObjectID("", "", false) }

// GetNameObjectID returns an object without data that a change writes if it gives name in schema to an object, or takes it away.
// Neither needs to exist.
func (c *Catalog) GetNameObjectID(schema, name string, isFunction bool) kv.ObjectID {
	hash := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %t %s.%s", c.database, isFunction, schema, name))
	return kv.ObjectID(firstNameObjectID + hash%nameObjectCount)
}

// ListChangedNames returns the objects of the names that have another meaning in c than in before. It omits temporary schemas.
func (c *Catalog) ListChangedNames(before *Catalog) []kv.ObjectID {
	names := slices.Concat(c.listNamesMissingFrom(before), before.listNamesMissingFrom(c))
	slices.Sort(names)
	return slices.Compact(names)
}

func (c *Catalog) listNamesMissingFrom(other *Catalog) (names []kv.ObjectID) {
	for _, object := range c.sorted {
		header := object.GetHeader()
		schema, counterpart := c.GetSchemaName(header.Schema), other.objects[header.OID]
		if counterpart != nil && counterpart.GetHeader().Name == header.Name && other.GetSchemaName(counterpart.GetHeader().Schema) == schema {
			continue
		}
		if _, isFunction := object.(*Function); schema != "" && !c.IsTemporary(header.Schema) {
			names = append(names, c.GetNameObjectID(schema, header.Name, isFunction))
		}
	}
	return names
}
