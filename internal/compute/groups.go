package compute

import (
	"context"
	"slices"

	"spate/internal/cluster"
	"spate/internal/compute/restore"
	"spate/internal/kv"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

// listGroups serves cluster.MethodListGroups. An import writes rows before their tables exist, so no group is unused meanwhile.
// One that was abandoned cannot finish once the cluster has a table.
func listGroups(ctx context.Context, db kv.DB, engine *sql.Engine) (*cluster.PartitionGroups, error) {
	transaction, err := db.Begin(ctx, kv.Options{})
	if err != nil {
		return nil, err
	}
	defer transaction.Rollback()
	schema, err := engine.LoadCatalog(transaction)
	if err != nil {
		return nil, err
	}
	isImporting, err := restore.IsImporting(ctx, transaction)
	if err != nil || isImporting && len(catalog.List[*catalog.Table](schema.GetCluster())) == 0 {
		return &cluster.PartitionGroups{}, err
	}
	transaction.UseCatalog(schema.ListAllocationsIDs())
	groups := &cluster.PartitionGroups{NextId: uint32(schema.GetAllocations().NextGroupID)}
	for _, index := range catalog.List[*catalog.Index](schema.GetCluster()) {
		for _, group := range index.ListGroups() {
			groups.Used = append(groups.Used, uint32(group.GetAllocated()))
		}
	}
	slices.Sort(groups.Used)
	groups.Used = slices.Compact(groups.Used)
	return groups, transaction.Confirm(ctx)
}
