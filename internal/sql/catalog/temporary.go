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

// WithTemporarySchema returns p with name, which may be empty, as its only temporary schema: where p names it or the alias,
// or else first. A path that a client has set must pass through it before it resolves a name.
func (p SearchPath) WithTemporarySchema(name string) SearchPath {
	path := slices.DeleteFunc(slices.Clone(p), func(other string) bool { return other != name && isTemporaryName(other) })
	if name == "" || slices.Contains(path, name) {
		return path
	}
	return slices.Insert(path, max(slices.Index(path, TemporarySchemaAlias), 0), name)
}

func isTemporaryName(name string) bool { return strings.HasPrefix(name, TemporarySchemaAlias+"_") }

// WithoutTemporarySchema reverses WithTemporarySchema.
func (p SearchPath) WithoutTemporarySchema() SearchPath {
	return slices.DeleteFunc(slices.Clone(p), isTemporaryName)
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
