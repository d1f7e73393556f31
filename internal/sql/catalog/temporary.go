package catalog

import (
	"slices"
	"strings"
	"time"

	"spate/internal/sql/types"
)

const (
	// TemporarySchemaAlias names the temporary schema of the current session.
	TemporarySchemaAlias = "pg_temp"
	// TemporarySchemaSetting is the parameter that holds the real name of that schema, or "".
	TemporarySchemaSetting = "spate.temporary_schema"
)

// SchemaSession identifies the session of a temporary schema.
type SchemaSession struct {
	ProcessID uint32
	CreatedAt time.Time
}

// CommitAction is the ON COMMIT clause of a temporary table. It is empty for PRESERVE ROWS.
type CommitAction string

// Commit actions.
const (
	DeleteRowsOnCommit CommitAction = "delete rows"
	DropOnCommit       CommitAction = "drop"
)

// WithTemporarySchema returns p with name, which may be empty, in place of the alias or else first.
func (p SearchPath) WithTemporarySchema(name string) SearchPath {
	if name == "" {
		return p
	}
	return slices.Insert(slices.Clone(p), max(slices.Index(p, TemporarySchemaAlias), 0), name)
}

// WithoutTemporarySchema reverses WithTemporarySchema.
func (p SearchPath) WithoutTemporarySchema() SearchPath {
	return slices.DeleteFunc(slices.Clone(p), func(name string) bool { return strings.HasPrefix(name, TemporarySchemaAlias+"_") })
}

// FindTemporarySchema returns the temporary schema in path, or nil.
func (c *Catalog) FindTemporarySchema(path SearchPath) *Schema {
	for _, name := range path {
		if schema := c.schemas[name]; schema != nil && schema.Session != nil {
			return schema
		}
	}
	return nil
}

// IsTemporary reports whether the schema with oid is that of a session.
func (c *Catalog) IsTemporary(oid types.OID) bool {
	schema, isSchema := c.objects[oid].(*Schema)
	return isSchema && schema.Session != nil
}
