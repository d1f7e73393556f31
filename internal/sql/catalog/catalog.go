package catalog

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"spate/internal/kv"
	"spate/internal/sql/types"
)

// Catalog is one decoded version of the schema. It and its objects must not be modified.
type Catalog struct {
	source      *kv.Catalog
	allocations allocationsByID
	// cluster is set if the objects of other databases than database are omitted.
	cluster    *Catalog
	database   types.OID
	databases  map[string]*Database
	objects    map[types.OID]Object
	sorted     []Object
	schemas    map[string]*Schema
	roles      map[string]*Role
	extensions map[string]Object
	relations  map[qualifiedName]Object
	functions  map[qualifiedName][]*Function
	typeOwners map[qualifiedName]Object
	types      map[types.OID]*types.Type
	references map[types.OID][]*ForeignKey
	// hasOtherSchemas is set if c holds a schema, publication or subscription of another database.
	hasOtherSchemas bool
	derived         sync.Map
}

type qualifiedName struct {
	schema types.OID
	name   string
}

func newCatalog(source *kv.Catalog) *Catalog {
	c := &Catalog{
		source: source, database: DatabaseOID, databases: map[string]*Database{},
		allocations: newAllocationsByID(),
		objects:     make(map[types.OID]Object, len(source.Objects)),
		schemas:     map[string]*Schema{},
		roles:       map[string]*Role{},
		extensions:  map[string]Object{},
		relations:   make(map[qualifiedName]Object, len(source.Objects)),
		functions:   map[qualifiedName][]*Function{},
		typeOwners:  map[qualifiedName]Object{},
		types:       map[types.OID]*types.Type{},
		references:  map[types.OID][]*ForeignKey{},
	}
	return c
}

func (c *Catalog) addObject(object Object) {
	header := object.GetHeader()
	name := qualifiedName{header.Schema, header.Name}
	c.objects[header.OID] = object
	c.sorted = append(c.sorted, object)
	if definedType := GetDefinedType(object); definedType != nil {
		c.typeOwners[name] = object
		c.types[definedType.GetDeclaredOID()] = definedType
		if array := definedType.GetArrayType(); array != nil {
			c.types[array.GetDeclaredOID()] = array
		}
	}
	switch object := object.(type) {
	case *Schema:
		if c.cluster != nil || c.IsSelected(object.Database) {
			c.schemas[header.Name] = object
		} else {
			c.hasOtherSchemas = true
		}
	case *Database:
		c.databases[header.Name] = object
	case *Role:
		c.roles[header.Name] = object
	case *Extension:
		c.extensions[header.Name] = object
	case *Publication:
		c.hasOtherSchemas = c.hasOtherSchemas || !c.IsSelected(object.Database)
	case *Subscription:
		c.hasOtherSchemas = c.hasOtherSchemas || !c.IsSelected(object.Database)
	case *Function, *Enum, *Domain:
	case *Table:
		c.relations[name] = object
		for _, index := range object.ListDeclaredIndexes() {
			c.addObject(index)
		}
	default:
		c.relations[name] = object
	}
}

// sortObjects builds the lists whose order must be the same on every node.
func (c *Catalog) sortObjects() {
	slices.SortFunc(c.sorted, func(a, b Object) int { return cmp.Compare(a.GetHeader().OID, b.GetHeader().OID) })
	for _, object := range c.sorted {
		switch object := object.(type) {
		case *Function:
			name := qualifiedName{object.Schema, object.Name}
			c.functions[name] = append(c.functions[name], object)
		case *Table:
			for _, foreignKey := range object.ForeignKeys {
				c.references[foreignKey.Parent] = append(c.references[foreignKey.Parent], foreignKey)
			}
		}
	}
}

// GetDefinedType returns the type that object defines, or nil.
func GetDefinedType(object Object) *types.Type {
	switch object := object.(type) {
	case *Enum:
		return object.Type
	case *Domain:
		return object.Type
	case *Extension:
		if object.Name == types.Citext.Name {
			return types.Citext
		}
	case *Table:
		return object.RowType
	case *Composite:
		return object.RowType
	case *View:
		return object.RowType
	}
	return nil
}

// IsUncommitted reports whether c contains changes that only one transaction sees.
func (c *Catalog) IsUncommitted() bool { return c.source.Uncommitted }

// GetObject returns the object with oid, or nil.
func (c *Catalog) GetObject(oid types.OID) Object { return c.objects[oid] }

// GetTable returns the table with oid, or nil.
func (c *Catalog) GetTable(oid types.OID) *Table {
	table, _ := c.objects[oid].(*Table)
	return table
}

// GetSchemaName returns the name of the schema with oid, or "".
func (c *Catalog) GetSchemaName(oid types.OID) string {
	if schema, ok := c.objects[oid].(*Schema); ok {
		return schema.Name
	}
	return ""
}

// GetType returns the built-in or user-defined type with oid, or nil.
func (c *Catalog) GetType(oid types.OID) *types.Type {
	if oid < FirstUserOID {
		return cmp.Or(types.LookupOID(oid), typesByStoredOID[oid])
	}
	return c.types[oid]
}

// GetTypeOwner returns the object that defines t or its element type, or nil.
func (c *Catalog) GetTypeOwner(t *types.Type) Object {
	if t.Element != nil && t.Domain == 0 {
		t = t.Element
	}
	if t.Domain != 0 {
		return c.objects[t.Domain]
	}
	if t.Is(types.Citext) {
		return c.FindExtension(t.Name)
	}
	if t.Category == types.CategoryComposite {
		return c.objects[t.OID-1]
	}
	if enum, ok := c.objects[t.OID].(*Enum); ok {
		return enum
	}
	return nil
}

// ListReferences returns the foreign keys that reference the table with oid.
func (c *Catalog) ListReferences(oid types.OID) []*ForeignKey { return c.references[oid] }

// List returns the objects of type T in the order of their OIDs.
func List[T Object](c *Catalog) []T {
	var objects []T
	for _, object := range c.sorted {
		if typed, ok := object.(T); ok {
			objects = append(objects, typed)
		}
	}
	return objects
}

// Memoize returns the value that build derives from c, and keeps it under key for as long as c lives.
// key must be comparable and of a type private to the caller.
func Memoize[T any](c *Catalog, key any, build func() (T, error)) (T, error) {
	if value, found := c.derived.Load(key); found {
		return value.(T), nil
	}
	value, err := build()
	if err != nil {
		return value, err
	}
	stored, _ := c.derived.LoadOrStore(key, value)
	return stored.(T), nil
}

// Cache holds the recently decoded versions. The zero value is ready and safe for concurrent use.
type Cache struct {
	committed, uncommitted versionRing
	// decoding guards latest, the last result of either kind, whose unchanged objects the next one shares.
	decoding sync.Mutex
	latest   *Catalog
}

type versionRing struct {
	versions [8]atomic.Pointer[Catalog]
	newest   atomic.Uint32
}

func (r *versionRing) find(source *kv.Catalog) *Catalog {
	newest := r.newest.Load()
	for age := range uint32(len(r.versions)) {
		if version := r.versions[(newest-age)%uint32(len(r.versions))].Load(); version != nil && version.source == source {
			return version
		}
	}
	return nil
}

// Load returns the decoded form of source, which comes from kv.Txn.GetCatalog. It does not allocate
// or lock if that version is cached.
func (c *Cache) Load(source *kv.Catalog) (*Catalog, error) {
	ring := &c.committed
	if source.Uncommitted {
		ring = &c.uncommitted
	}
	if version := ring.find(source); version != nil {
		return version, nil
	}
	c.decoding.Lock()
	defer c.decoding.Unlock()
	if version := ring.find(source); version != nil {
		return version, nil
	}
	version, err := Decode(source, c.latest)
	if err != nil {
		return nil, err
	}
	c.latest = version
	next := ring.newest.Load() + 1
	ring.versions[next%uint32(len(ring.versions))].Store(version)
	ring.newest.Store(next)
	return version, nil
}
