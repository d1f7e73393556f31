package catalog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const formatVersion = 5

// skippedIndexIDCount exceeds the indexes of any one table. Up to version 4, a failed rewrite of a table could commit entries under
// the next IDs without allocating them.
const skippedIndexIDCount = 4096

// envelope is the stored form of an object. One field besides Version is set.
type envelope struct {
	Version      int
	Allocations  *Allocations  `json:",omitempty"`
	Schema       *Schema       `json:",omitempty"`
	Enum         *Enum         `json:",omitempty"`
	Composite    *Composite    `json:",omitempty"`
	Domain       *Domain       `json:",omitempty"`
	Extension    *Extension    `json:",omitempty"`
	Table        *Table        `json:",omitempty"`
	View         *View         `json:",omitempty"`
	Sequence     *Sequence     `json:",omitempty"`
	Function     *Function     `json:",omitempty"`
	Role         *Role         `json:",omitempty"`
	Database     *Database     `json:",omitempty"`
	Publication  *Publication  `json:",omitempty"`
	Subscription *Subscription `json:",omitempty"`
}

// Encode returns the stored form of an object that the caller owns, or of *Allocations.
func Encode(object any) ([]byte, error) {
	stored := envelope{Version: formatVersion}
	switch object := object.(type) {
	case *Allocations:
		stored.Allocations = object
	case *Schema:
		stored.Schema = object
	case *Enum:
		stored.Enum = object
	case *Composite:
		stored.Composite = object
	case *Domain:
		stored.Domain = object
	case *Extension:
		stored.Extension = object
	case *Table:
		stored.Table = object
	case *View:
		stored.View = object
	case *Sequence:
		stored.Sequence = object
	case *Function:
		stored.Function = object
	case *Role:
		stored.Role = object
	case *Database:
		stored.Database = object
	case *Publication:
		stored.Publication = object
	case *Subscription:
		stored.Subscription = object
	default:
		return nil, sqlerr.New(sqlerr.InternalError, "%T is not a stored catalog object", object)
	}
	for _, typed := range ListTyped(stored.getObject()) {
		typed.TypeOID, typed.TypeModifier = getStoredOID(typed.Type), typed.Type.Modifier
		typed.Collation = ""
		// Without a name, a domain has its own collation.
		if typed.Type.Collation != types.DefaultCollation || typed.Type.HasDomain() && typed.Type.IsCollatable() {
			typed.Collation = typed.Type.Collation.GetDefinition().Name
		}
	}
	return json.Marshal(stored)
}

// RemovePassword returns a stored role without its password. isChanged is false for any other data.
func RemovePassword(data []byte) (_ []byte, isChanged bool) {
	var stored envelope
	if json.Unmarshal(data, &stored) != nil || stored.Role == nil || stored.Role.Verifier == "" {
		return data, false
	}
	stored.Role.Verifier = ""
	data, _ = json.Marshal(stored) // cannot fail for a decoded value
	return data, true
}

func (e *envelope) getObject() Object {
	switch {
	case e.Schema != nil:
		return e.Schema
	case e.Enum != nil:
		return e.Enum
	case e.Composite != nil:
		return e.Composite
	case e.Domain != nil:
		return e.Domain
	case e.Extension != nil:
		return e.Extension
	case e.Table != nil:
		return e.Table
	case e.View != nil:
		return e.View
	case e.Sequence != nil:
		return e.Sequence
	case e.Function != nil:
		return e.Function
	case e.Role != nil:
		return e.Role
	case e.Database != nil:
		return e.Database
	case e.Publication != nil:
		return e.Publication
	case e.Subscription != nil:
		return e.Subscription
	}
	return nil
}

// ListTyped returns every use of a type in object.
func ListTyped(object Object) []*Typed {
	var uses []*Typed
	switch object := object.(type) {
	case *Table:
		for _, column := range object.Columns {
			uses = append(uses, &column.Typed)
		}
		for _, index := range object.ListIndexes() {
			for _, key := range index.Keys {
				uses = append(uses, &key.Typed)
			}
		}
	case *View:
		for _, column := range object.Columns {
			uses = append(uses, &column.Typed)
		}
	case *Composite:
		for _, column := range object.Columns {
			uses = append(uses, &column.Typed)
		}
	case *Domain:
		uses = append(uses, &object.Base)
	case *Sequence:
		uses = append(uses, &object.Typed)
	case *Function:
		for _, argument := range object.Arguments {
			uses = append(uses, &argument.Typed)
		}
		uses = append(uses, &object.Result)
	}
	return uses
}

func decodeEnvelope(id kv.ObjectID, data []byte) (*envelope, error) {
	var stored envelope
	if err := json.Unmarshal(data, &stored); err != nil {
		return nil, sqlerr.New(sqlerr.DataCorrupted, "catalog object %d is invalid: %v", id, err)
	}
	if stored.Version < 1 || stored.Version > formatVersion || stored.Allocations == nil && stored.getObject() == nil {
		return nil, sqlerr.New(sqlerr.DataCorrupted, "catalog object %d has unknown format version %d", id, stored.Version).
			WithHint("Upgrade this node.")
	}
	if stored.Version <= 4 && stored.Allocations != nil && stored.Allocations.NextIndexID > keys.FirstUserID {
		stored.Allocations.NextIndexID += skippedIndexIDCount
	}
	if stored.Version <= 2 && stored.Table != nil {
		for _, expression := range stored.Table.ListExpressions() {
			expression.HasOutdatedResults = expression.HasOutdatedResults || stored.Version == 1
			expression.HasOutdatedEntries = true
		}
	}
	if object := stored.getObject(); object != nil {
		header := object.GetHeader()
		if header.StoredVersion = stored.Version; stored.Version <= 3 {
			header.NeedsReview = hasOldDefinition(object)
		}
	}
	return &stored, nil
}

// hasOldDefinition reports whether object, which has a version up to 3, needs a review.
func hasOldDefinition(object Object) bool {
	switch object := object.(type) {
	case *Table:
		return len(object.Checks) > 0 || slices.ContainsFunc(object.Columns, func(column *Column) bool { return column.Generated != nil }) ||
			slices.ContainsFunc(object.Indexes, func(index *Index) bool { return len(index.ListExpressions()) > 0 })
	case *Domain:
		return len(object.Checks) > 0
	case *View:
		return !object.Query.HasExactDependencies
	case *Function:
		if body := object.StandardBody; body != nil {
			// Body is empty unless the routine was stored again after its creation.
			return !body.HasExactDependencies || object.HasCreationPath || object.SearchPath != nil && object.Body != ""
		}
		return object.Language == "sql" && object.SearchPath != nil && strings.HasSuffix(object.Body, ";\n")
	}
	return false
}

// Decode decodes source. It shares the unchanged objects of previous, which may be nil. Objects are added in the same
// order with any previous, so a catalog that a schema change has decoded also decodes after a restart.
func Decode(source *kv.Catalog, previous *Catalog) (*Catalog, error) {
	c := newCatalog(source)
	decoded := make([]Object, 0, len(source.Objects))
	for id, data := range source.Objects {
		if object := previous.findUnchanged(id, data); object != nil {
			decoded = append(decoded, object)
			continue
		}
		stored, err := decodeEnvelope(id, data)
		if err != nil {
			return nil, err
		}
		if stored.Allocations != nil {
			c.allocations[id] = stored.Allocations
		} else {
			decoded = append(decoded, stored.getObject())
		}
	}
	slices.SortFunc(decoded, func(a, b Object) int {
		return cmp.Or(cmp.Compare(getLinkOrder(a), getLinkOrder(b)), cmp.Compare(a.GetHeader().OID, b.GetHeader().OID))
	})
	for _, object := range decoded {
		var err error
		if isShared := previous != nil && previous.objects[object.GetHeader().OID] == object; !isShared {
			err = c.linkObject(object)
		} else if slices.ContainsFunc(ListTyped(object), func(typed *Typed) bool { return c.GetType(typed.TypeOID) != previous.GetType(typed.TypeOID) }) {
			object, err = Clone(c, object) // One of its types has changed.
		}
		if err != nil {
			return nil, err
		}
		c.addObject(object)
	}
	for _, oid := range []types.OID{DatabaseOID, MaintenanceDatabaseOID, BootstrapRoleOID, SystemSchemaOID, InformationSchemaOID, PublicSchemaOID} {
		if c.objects[oid] == nil && (oid != PublicSchemaOID || !c.allocations[AllocationsID].PublicDropped) {
			c.addObject(newPredefined(oid))
		}
	}
	c.sortObjects()
	return c, nil
}

// findUnchanged returns the decoded form of data, or nil if c has other data for id.
func (c *Catalog) findUnchanged(id kv.ObjectID, data []byte) Object {
	if c == nil || !bytes.Equal(c.source.Objects[id], data) {
		return nil
	}
	return c.objects[types.OID(id)]
}

// getLinkOrder ranks the kinds so that an object uses only types of a lower rank, or older ones of its own.
func getLinkOrder(object Object) int {
	switch object.(type) {
	case *Table, *Sequence, *Composite:
		return 1
	case *View:
		return 2
	case *Function:
		return 3
	}
	return 0
}

func (c *Catalog) linkObject(object Object) error {
	for _, typed := range ListTyped(object) {
		if typed.Type = c.GetType(typed.TypeOID); typed.Type == nil {
			return sqlerr.New(sqlerr.DataCorrupted, "%s %q uses unknown type %d", object.GetKind(), object.GetHeader().Name, typed.TypeOID)
		}
		if typed.TypeModifier != typed.Type.Modifier {
			typed.Type = typed.Type.WithModifier(typed.TypeModifier)
		}
		if typed.Collation != "" {
			collated, err := typed.Type.ApplyCollateClause(typed.Collation, 0)
			if err != nil {
				return err
			}
			typed.Type = collated
		}
	}
	switch object := object.(type) {
	case *Enum:
		object.Type = types.NewEnumType(object.OID, object.OID+1, object.Name, object.Members)
	case *Domain:
		object.Type = types.NewDomainType(object.OID, object.Base.Type)
	case *Sequence:
		object.Type = object.Type.WithoutDomain() // Formats up to 3 can store a domain.
	case *Table:
		object.Link()
	case *Composite:
		object.RowType = newRowType(&object.Header, object.Columns)
	case *View:
		for position, column := range object.Columns {
			column.Position = position
		}
		object.RowType = newRowType(&object.Header, object.Columns)
	case *Function:
		if object.Extension != 0 && !object.HasTrustedOwner {
			object.Owner, object.HasTrustedOwner = BootstrapRoleOID, true
		}
		if object.Dependencies != nil {
			object.StandardBody = &Expression{Text: object.Body, Dependencies: append(object.Dependencies, object.OID), SearchPath: object.SearchPath}
			object.Dependencies, object.HasCreationPath = nil, slices.Index(object.SearchPath, "pg_catalog") == 0
		} else if object.StandardBody != nil {
			object.Body = object.StandardBody.Text
		}
		if outputs := object.GetOutputs(); len(outputs) > 0 && object.Result.Type.Is(types.AnyRecord) {
			object.Result.Type = types.NewRecordType(outputs)
		}
	}
	return nil
}

// Clone returns a copy of object, which is part of c and not an index, that the caller may modify.
func Clone[T Object](c *Catalog, object T) (T, error) {
	id := object.GetHeader().GetObjectID()
	data, isStored := c.source.Objects[id]
	if !isStored {
		return newPredefined(object.GetHeader().OID).(T), nil
	}
	stored, err := decodeEnvelope(id, data)
	if err != nil {
		return object, err
	}
	return stored.getObject().(T), c.linkObject(stored.getObject())
}
