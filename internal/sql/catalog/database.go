package catalog

import (
	"cmp"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// DefaultDatabaseName is the name of the database that every cluster has.
const DefaultDatabaseName = "spate"

// NewUndefinedDatabaseError returns the error for a database name that the cluster does not have.
func NewUndefinedDatabaseError(name string) error {
	return sqlerr.New(sqlerr.InvalidCatalogName, `database "%s" does not exist`, name).
		WithHint(`The default database of a cluster is "` + DefaultDatabaseName + `".`)
}

// NewPublicSchema returns the initial state of the schema public.
func NewPublicSchema(oid, owner types.OID) *Schema {
	grants := Grants{{owner, Usage | Create}, {PublicRoleOID, Usage}}
	return &Schema{Header: Header{OID: oid, Name: "public", Comment: "standard public schema", Owner: owner, Grants: grants}}
}

// GetDatabase returns the database in which c resolves names.
func (c *Catalog) GetDatabase() *Database { return c.objects[c.database].(*Database) }

// FindDatabase returns the database called name, or nil.
func (c *Catalog) FindDatabase(name string) *Database { return c.databases[name] }

// ResolveDatabase is FindDatabase with PostgreSQL's error for an unknown name.
func (c *Catalog) ResolveDatabase(name string) (*Database, error) {
	if database := c.databases[name]; database != nil {
		return database, nil
	}
	return nil, NewUndefinedDatabaseError(name)
}

// IsSelected reports whether database, where 0 stands for DatabaseOID, is that of c.
func (c *Catalog) IsSelected(database types.OID) bool {
	return cmp.Or(database, DatabaseOID) == c.database
}

// GetContainingDatabase returns the database of object, or 0 if every database has it.
func (c *Catalog) GetContainingDatabase(object Object) types.OID {
	switch object := object.(type) {
	case *Publication:
		return object.Database
	case *Subscription:
		return object.Database
	}
	header := object.GetHeader()
	schema, isInSchema := c.objects[cmp.Or(header.Schema, header.OID)].(*Schema)
	if !isInSchema || schema.OID == SystemSchemaOID || schema.OID == InformationSchemaOID {
		return 0
	}
	return cmp.Or(schema.Database, DatabaseOID)
}

// GetCluster returns the same version with the objects of all databases.
func (c *Catalog) GetCluster() *Catalog { return cmp.Or(c.cluster, c) }

type databaseKey types.OID

// SelectDatabase returns the same version with only the objects that the database with oid has.
func (c *Catalog) SelectDatabase(oid types.OID) (*Catalog, error) {
	cluster := c.GetCluster()
	if oid == DatabaseOID && !cluster.hasOtherSchemas {
		return cluster, nil
	}
	return Memoize(cluster, databaseKey(oid), func() (*Catalog, error) {
		if _, exists := cluster.objects[oid].(*Database); !exists {
			return nil, sqlerr.New(sqlerr.InvalidCatalogName, "the database of this session was dropped")
		}
		selected := newCatalog(cluster.source)
		selected.allocations, selected.cluster, selected.database = cluster.allocations, cluster, oid
		for _, object := range cluster.sorted {
			if _, isIndex := object.(*Index); !isIndex && cmp.Or(cluster.GetContainingDatabase(object), oid) == oid {
				selected.addObject(object)
			}
		}
		selected.sortObjects()
		return selected, nil
	})
}

// GetPublicSchemaOID returns the OID of the schema public with which d was created, or 0.
func (d *Database) GetPublicSchemaOID() types.OID {
	switch d.OID {
	case MaintenanceDatabaseOID:
		return 0
	case DatabaseOID:
		return PublicSchemaOID
	}
	return d.OID + 1
}
