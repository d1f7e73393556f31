package catalog

import (
	"maps"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/types"
)

// AllocationsID is the object that holds the Allocations of the database with DatabaseOID. Up to release 0.5.0, all databases used it.
const AllocationsID kv.ObjectID = 1

// OIDLimit exceeds every OID, so that the IDs of the other objects differ from them.
const OIDLimit = 1 << 29

// GetAllocationsID returns the object that holds the Allocations of database.
func GetAllocationsID(database types.OID) kv.ObjectID {
	if database == DatabaseOID {
		return AllocationsID
	}
	return kv.ObjectID(database + OIDLimit)
}

// IDs has an ID of each kind that must be unique in the cluster.
type IDs struct {
	OID   types.OID
	Index keys.IndexID
}

// GetMaximum returns the greater ID of each kind.
func (ids IDs) GetMaximum(other IDs) IDs {
	return IDs{max(ids.OID, other.OID), max(ids.Index, other.Index)}
}

// Allocations holds the next unused IDs and the partition groups of one database. The IDs of a database ascend.
type Allocations struct {
	NextOID     types.OID
	NextIndexID keys.IndexID
	// End ends the blocks that are reserved for the database. Without a block, it does not exceed the next ID.
	End IDs `json:",omitzero"`
	// Bound exceeds the IDs that any database, also a dropped one, has used.
	Bound IDs `json:",omitzero"`
	// NextGroupID is the greatest of all databases. Concurrent changes of two can take the same group, which affects only speed.
	NextGroupID keys.GroupID
	// Groups maps the name of each shared partition group to its ID.
	Groups map[string]keys.GroupID
	// EarlierWrites belongs to the last transaction that has changed the schema. Read it with ListEarlierWrites.
	EarlierWrites []EarlierWrites `json:",omitempty"`
	// RecordsEarlierWrites is false after a schema change of release 0.5.0, whose transactions a slot may still have to read.
	RecordsEarlierWrites bool `json:",omitempty"`
	// Rewrites describes, by their new primary index, the published tables of the last transaction that has rewritten any.
	// It must not be modified.
	Rewrites map[keys.IndexID]Rewrite `json:",omitempty"`

	// The remaining fields are set only in AllocationsID.

	// Initial holds the next IDs of a database without stored Allocations. While it is zero, such a database has these Allocations.
	Initial IDs `json:",omitzero"`
	// PublicDropped is set if the schema public, which needs no object, has been dropped.
	PublicDropped bool `json:",omitempty"`
	// RestoredOIDEnd is Bound.OID of the backup that was restored into the cluster, or 0.
	RestoredOIDEnd types.OID `json:",omitempty"`
}

func (a *Allocations) getNextIDs() IDs { return IDs{a.NextOID, a.NextIndexID} }

// RestartAt gives up the blocks of a. next must be at least a.Bound.
func (a *Allocations) RestartAt(next IDs) {
	a.NextOID, a.NextIndexID, a.End, a.Bound = next.OID, next.Index, IDs{}, next
	if a.Initial != (IDs{}) {
		a.Initial = next
	}
}

// allocationsByID holds stored Allocations, which must not be modified.
type allocationsByID map[kv.ObjectID]*Allocations

func newAllocationsByID() allocationsByID {
	return allocationsByID{AllocationsID: {NextOID: FirstUserOID, NextIndexID: keys.FirstUserID, NextGroupID: keys.FirstUserID}}
}

// selectDatabase returns the Allocations of database, without updating Bound and NextGroupID. The result shares their maps and slices.
func (stored allocationsByID) selectDatabase(database types.OID) Allocations {
	first := stored[AllocationsID]
	own, isStored := stored[GetAllocationsID(database)]
	switch {
	case database == DatabaseOID && first.Initial == IDs{}:
		result := *first
		result.Initial = first.getNextIDs()
		return result
	case isStored:
		return *own
	case first.Initial == IDs{}:
		result := *first
		result.PublicDropped, result.RestoredOIDEnd = false, 0
		return result
	}
	result := Allocations{NextOID: first.Initial.OID, NextIndexID: first.Initial.Index}
	if database < first.Initial.OID { // Its tables can be in those groups.
		result.Groups = first.Groups
	}
	return result
}

// GetAllocations returns a copy of those of the database of c, which the caller may modify.
func (c *Catalog) GetAllocations() *Allocations {
	allocations := c.allocations.selectDatabase(c.database)
	groups := map[string]keys.GroupID{}
	maps.Copy(groups, allocations.Groups)
	allocations.Groups = groups
	for _, other := range c.allocations {
		allocations.Bound = allocations.Bound.GetMaximum(other.Bound).GetMaximum(other.getNextIDs())
		allocations.NextGroupID = max(allocations.NextGroupID, other.NextGroupID)
	}
	return &allocations
}

// ListAllocationsIDs returns the objects that GetAllocations reads.
func (c *Catalog) ListAllocationsIDs() []kv.ObjectID { return slices.Sorted(maps.Keys(c.allocations)) }

// DecodeCommittedAllocations returns the next IDs and the records of the database of schema, without the changes of txn.
func DecodeCommittedAllocations(txn kv.Txn, schema *Catalog) (*Allocations, error) {
	stored := newAllocationsByID()
	for _, id := range slices.Compact([]kv.ObjectID{AllocationsID, GetAllocationsID(schema.database)}) {
		if data := txn.GetCatalogBefore(0).Objects[id]; data != nil {
			decoded, err := decodeEnvelope(id, data)
			if err != nil {
				return nil, err
			}
			stored[id] = decoded.Allocations
		}
	}
	return new(stored.selectDatabase(schema.database)), nil
}
