package restore

import (
	"fmt"
	"maps"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// catalogMerge combines the catalog of a backup with that of the cluster, which may hold roles, schemas and changes to predefined
// objects. Each value serves one call of buildReservation or buildResult.
type catalogMerge struct {
	source, target               *catalog.Catalog
	sourceObjects, targetObjects map[kv.ObjectID][]byte
}

// ConvertCatalog converts Source.Catalog.
func ConvertCatalog(objects map[uint32][]byte) *kv.Catalog {
	converted := &kv.Catalog{Objects: map[kv.ObjectID][]byte{}}
	for id, data := range objects {
		converted.Objects[kv.ObjectID(id)] = data
	}
	return converted
}

func newCatalogMerge(source, target *kv.Catalog) (m *catalogMerge, err error) {
	m = &catalogMerge{sourceObjects: source.Objects, targetObjects: target.Objects}
	if m.source, err = catalog.Decode(source, nil); err != nil {
		return nil, err
	}
	m.target, err = catalog.Decode(target, nil)
	return m, err
}

// buildReservation returns the catalog for the duration of the import. Neither its objects nor later ones use an ID of the backup.
// Nor does an object get the former OID of another, which a session may still hold.
func (m *catalogMerge) buildReservation() (map[kv.ObjectID][]byte, error) {
	reserved, used := m.source.GetAllocations(), m.target.GetAllocations()
	if used.Bound.Index > keys.FirstUserID {
		return nil, errNotEmpty
	}
	offset := max(reserved.Bound.OID, used.Bound.OID) - catalog.FirstUserOID
	reserved.RestartAt(catalog.IDs{OID: used.Bound.OID + offset, Index: reserved.Bound.Index})
	reserved.RestoredOIDEnd = 0
	return m.buildObjects(nil, reserved, func(oid types.OID) types.OID { return oid + offset })
}

// buildResult returns the restored catalog. A role or schema of the backup replaces the cluster's of the same name.
func (m *catalogMerge) buildResult() (map[kv.ObjectID][]byte, error) {
	allocations, used := m.source.GetAllocations(), m.target.GetAllocations()
	allocations.RestoredOIDEnd, allocations.NextGroupID = allocations.Bound.OID, used.NextGroupID
	allocations.RestartAt(used.Bound) // The blocks of the backup are not reserved in this cluster.
	restored := maps.Clone(m.sourceObjects)
	for _, database := range catalog.List[*catalog.Database](m.source) {
		members, err := m.source.SelectDatabase(database.OID)
		if err != nil {
			return nil, err
		}
		own := members.GetAllocations()
		own.RestartAt(used.Bound)
		if restored[catalog.GetAllocationsID(database.OID)], err = catalog.Encode(own); err != nil {
			return nil, err
		}
	}
	return m.buildObjects(restored, allocations, func(oid types.OID) types.OID {
		if schema, isSchema := m.target.GetObject(oid).(*catalog.Schema); isSchema {
			if restored := m.source.FindSchema(schema.Name); restored != nil {
				return restored.OID
			}
		} else if restored := m.source.FindRole(m.target.GetRoleName(oid)); restored != nil {
			return restored.OID
		}
		return oid
	})
}

// buildObjects returns the objects of the cluster, overridden by restored and allocations. convertOID maps the OID of an object
// that is not predefined.
func (m *catalogMerge) buildObjects(
	restored map[kv.ObjectID][]byte, allocations *catalog.Allocations, convertOID func(types.OID) types.OID,
) (objects map[kv.ObjectID][]byte, err error) {
	if err := m.checkPredefinedNames(); err != nil {
		return nil, err
	}
	objects = map[kv.ObjectID][]byte{}
	for _, object := range catalog.List[catalog.Object](m.target) {
		header := object.GetHeader()
		if !canRenumber(object) && header.OID >= catalog.FirstUserOID {
			return nil, fmt.Errorf("the cluster is not new: it has the %s %q; drop that and run the restore again", object.GetKind(), header.Name)
		} else if m.targetObjects[header.GetObjectID()] == nil || header.OID == catalog.PublicSchemaOID && allocations.PublicDropped {
			continue
		}
		if header.OID >= catalog.FirstUserOID && convertOID(header.OID) < catalog.FirstUserOID {
			continue // A predefined object of the backup replaces it, and may have no stored form.
		}
		for _, oid := range listOIDFields(object) {
			if *oid >= catalog.FirstUserOID {
				*oid = convertOID(*oid)
			}
		}
		if objects[header.GetObjectID()], err = catalog.Encode(object); err != nil {
			return nil, err
		}
	}
	maps.Copy(objects, restored)
	objects[catalog.AllocationsID], err = catalog.Encode(allocations)
	return objects, err
}

// checkPredefinedNames returns an error if a predefined object of the cluster has neither its initial name nor the backup's.
// Such objects are merged by OID, so the name would apply to the backup's contents, and could occur twice.
func (m *catalogMerge) checkPredefinedNames() error {
	initial, err := catalog.Decode(&kv.Catalog{}, nil)
	if err != nil {
		return err
	}
	for _, object := range catalog.List[catalog.Object](initial) {
		header := object.GetHeader()
		existing, restored := m.target.GetObject(header.OID), m.source.GetObject(header.OID)
		if existing == nil {
			continue
		}
		if name := existing.GetHeader().Name; name != header.Name && (restored == nil || name != restored.GetHeader().Name) {
			return fmt.Errorf("the cluster is not new: its %s %q was renamed to %q; rename it back and run the restore again",
				object.GetKind(), header.Name, name)
		}
	}
	return nil
}

func canRenumber(object catalog.Object) bool {
	_, isRole := object.(*catalog.Role)
	schema, isSchema := object.(*catalog.Schema)
	return isRole || isSchema && schema.Session == nil && (schema.Database == 0 || schema.Database == catalog.DatabaseOID)
}

// listOIDFields returns the fields of a role, a schema or a predefined object that can hold the OID of a role or a schema.
func listOIDFields(object catalog.Object) []*types.OID {
	header := object.GetHeader()
	oids := []*types.OID{&header.OID, &header.Owner}
	addGrants := func(grants catalog.Grants) {
		for index := range grants {
			oids = append(oids, &grants[index].Role)
		}
	}
	addGrants(header.Grants)
	if role, isRole := object.(*catalog.Role); isRole {
		for index, membership := range role.Memberships {
			oids = append(oids, &role.Memberships[index].Role)
			for position := range membership.Grantors {
				oids = append(oids, &membership.Grantors[position])
			}
		}
		for index, defaults := range role.DefaultPrivileges {
			oids = append(oids, &role.DefaultPrivileges[index].Schema)
			addGrants(defaults.Grants)
		}
	}
	return oids
}
