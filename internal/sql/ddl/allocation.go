package ddl

import (
	"cmp"

	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// allocateIDs returns the first of count consecutive IDs from the block between next and end, which it replaces if necessary.
func allocateIDs[ID ~uint32](c *change, kind table.IDKind, next, end *ID, bound, count ID) (ID, error) {
	if *next+count > *end {
		block, err := c.host.GetSequences().ReserveIDs(c.host.GetContext(), kind, c.database, uint32(*next), uint32(bound), uint32(count))
		if err != nil {
			return 0, err
		}
		*next, *end = ID(block.Start), ID(block.End)
	}
	*next += count
	return *next - count, nil
}

// allocateOIDs returns the first of count consecutive OIDs. After a failure, which it leaves in c.allocationError, that is no object's.
func (c *change) allocateOIDs(count types.OID) (first types.OID) {
	if a := c.allocations; c.allocationError == nil {
		first, c.allocationError = allocateIDs(c, table.OIDKind, &a.NextOID, &a.End.OID, a.Bound.OID, count)
	}
	return cmp.Or(first, catalog.OIDLimit)
}

func (c *change) allocateIndexID() (keys.IndexID, error) {
	a := c.allocations
	return allocateIDs(c, table.IndexIDKind, &a.NextIndexID, &a.End.Index, a.Bound.Index, 1)
}

// dropAllocations removes those of members, a database that the statement drops. The bounds remain in c.allocations.
func (c *change) dropAllocations(members *catalog.Catalog) error {
	dropped, database := members.GetAllocations(), members.GetDatabase().OID
	for id := dropped.NextIndexID; id < dropped.End.Index; id++ { // A gap would keep the ranges of dropped indexes from merging.
		if err := c.host.GetTransaction().DropIndex(c.host.GetContext(), id); err != nil {
			return err
		}
	}
	if err := table.DeleteIDBlocks(c.host, database); err != nil {
		return err
	}
	return c.writeEntry(catalog.GetAllocationsID(database), nil, false)
}
