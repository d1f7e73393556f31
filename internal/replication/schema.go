package replication

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
	storedcatalog "spate/internal/txn/catalog"
)

// loadCatalog returns the catalog of the cluster at snapshot, and adds its secondary indexes to s.ignoredIndexes.
func (s *stream) loadCatalog(ctx context.Context, snapshot hlc.Timestamp) (*catalog.Catalog, error) {
	stored := storedcatalog.NewState()
	var entries []kv.Entry
	err := s.rows.scanRows(ctx, keys.GetIndexSpan(keys.CatalogIndex, keys.SystemGroup), snapshot, func(batch []kv.Entry) error {
		entries = append(entries, batch...)
		return nil
	})
	if err != nil {
		return nil, err
	} else if err := stored.LoadEntries(entries, snapshot); err != nil {
		return nil, err
	} else if s.cluster, err = catalog.Decode(stored.GetCurrent(), s.cluster); err != nil {
		return nil, err
	}
	for _, owner := range catalog.List[*catalog.Table](s.cluster) {
		for _, index := range owner.Indexes {
			s.ignoredIndexes[index.ID] = true
		}
	}
	return s.cluster, nil
}

// getOperations returns what the stream's publications in schema select of target.
func getOperations(schema *catalog.Catalog, publications []*catalog.Publication, target *catalog.Table) (operations catalog.Operations) {
	for _, publication := range publications {
		if schema.IsPublished(publication, target) {
			operations |= publication.Operations
		}
	}
	return operations
}

// loadRelations sets s.relations to the published tables at snapshot. It keeps, and returns as removed, those that have just left
// the publications, for the other changes of that transaction.
func (s *stream) loadRelations(ctx context.Context, snapshot hlc.Timestamp) (removed []keys.IndexID, err error) {
	schema, err := s.loadCatalog(ctx, snapshot)
	if err == nil {
		schema, err = schema.SelectDatabase(s.Database)
	}
	if err != nil {
		return nil, err
	}
	var publications []*catalog.Publication
	for _, name := range s.Publications {
		publication := schema.FindPublication(name)
		if publication != nil {
			publications = append(publications, publication)
		} else if !s.missingPublications[name] {
			s.encoder.buffer = pgwire.AppendError(s.encoder.buffer, sqlerr.NewWarning(sqlerr.ObjectNotInPrerequisiteState,
				`skipping publication "%s", which does not exist at position %s`, name, LSN(snapshot+1)))
		}
		s.missingPublications[name] = publication == nil
	}
	previous := s.mapRelationsByOID()
	s.relations = map[keys.IndexID]*relation{}
	for _, owner := range catalog.List[*catalog.Table](schema) {
		operations, before := getOperations(schema, publications, owner), previous[owner.OID]
		if operations == 0 && before != nil {
			operations, removed = before.operations, append(removed, owner.Primary.ID)
		} else if operations == 0 {
			continue
		}
		after := newRelation(schema, owner, operations)
		after.isDescribed = before != nil && before.isDescribed && slices.EqualFunc(before.description, after.description, bytes.Equal)
		s.relations[owner.Primary.ID] = after
	}
	return removed, nil
}

func (s *stream) mapRelationsByOID() map[types.OID]*relation {
	relations := make(map[types.OID]*relation, len(s.relations))
	for _, r := range s.relations {
		relations[r.table.OID] = r
	}
	return relations
}

// applySchemaChange moves the stream to the catalog after a transaction. It returns the tables that have a new primary index, and
// the keys to delete from s.relations after that transaction.
func (s *stream) applySchemaChange(ctx context.Context, commit hlc.Timestamp) (replaced []*tableChanges, removed []keys.IndexID, err error) {
	previous := s.cluster
	if removed, err = s.loadRelations(ctx, commit); err != nil {
		return nil, nil, err
	}
	for _, after := range s.relations {
		before := previous.GetTable(after.table.OID)
		if before != nil && before.Primary.ID == after.table.Primary.ID {
			continue
		}
		changes := &tableChanges{relation: after, rows: s.rows, commit: commit, isReplaced: true}
		if before == nil || before.TruncationCount != after.table.TruncationCount {
			changes.isTruncated = before != nil
		} else if hasSameKeys(before, after.table) {
			changes.rewritten = newRelation(previous, before, 0)
		} else if err := changes.resendAllRows(ctx, before); err != nil {
			return nil, nil, err
		}
		replaced = append(replaced, changes)
	}
	return replaced, removed, nil
}
