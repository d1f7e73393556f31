package catalog

import (
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/types"
)

// EarlierWrites records how a table was published when a transaction wrote it, before a schema change of the same transaction.
// The log does not have the order of statements, so a replication stream would otherwise apply the final catalog to those writes.
type EarlierWrites struct {
	// OID is allocated by the schema change, which tells the records of a transaction from older ones.
	OID, Table       types.OID
	SchemaName, Name string
	// Operations is the result of Catalog.MapOperations. It holds for all writes, since later ones are refused while that differs.
	Operations map[string]Operations `json:",omitempty"`
	// HasOtherColumns is set if the final columns do not identify the old rows on a consumer.
	HasOtherColumns bool `json:",omitempty"`
}

// ListEarlierWrites returns a copy of the records that have been added to c since the catalog with previous.
func (c *Catalog) ListEarlierWrites(previous *Allocations) []EarlierWrites {
	return collect.Filter(c.allocations.EarlierWrites, func(record EarlierWrites) bool { return record.OID >= previous.NextOID })
}

// HasEarlierWrites reports whether ListEarlierWrites can return a record.
func (c *Catalog) HasEarlierWrites() bool { return len(c.allocations.EarlierWrites) > 0 }

// DecodeCommittedAllocations returns the allocations of the catalog without the changes of txn.
func DecodeCommittedAllocations(txn kv.Txn) (*Allocations, error) {
	committed := txn.GetCatalogBefore(0)
	if committed.Objects[AllocationsID] == nil {
		return newCatalog(committed).GetAllocations(), nil
	}
	stored, err := decodeEnvelope(AllocationsID, committed.Objects[AllocationsID])
	if err != nil {
		return nil, err
	}
	return stored.Allocations, nil
}
