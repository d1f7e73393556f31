package replication

import (
	"context"
	"maps"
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

// loadCatalog returns the catalog of the cluster at snapshot, and sets s.ignoredIndexes for it.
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
	s.ignoredIndexes = map[keys.IndexID]bool{}
	for _, owner := range catalog.List[*catalog.Table](s.cluster) {
		for _, index := range owner.Indexes {
			if !index.IsDeclaredUnique() {
				s.ignoredIndexes[index.ID] = true
			}
		}
	}
	return s.cluster, nil
}

// selectOperations returns what the stream's publications select, from a result of catalog.Catalog.MapOperations.
func (s *stream) selectOperations(publications map[string]catalog.Operations) (operations catalog.Operations) {
	for _, name := range s.Publications {
		operations |= publications[name]
	}
	return operations
}

// loadRelations sets s.relations to the published tables at snapshot, and returns the catalog of their database.
func (s *stream) loadRelations(ctx context.Context, snapshot hlc.Timestamp) (*catalog.Catalog, error) {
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
	if len(publications) > 0 {
		s.omitsGeneratedKeys = !slices.ContainsFunc(publications, func(publication *catalog.Publication) bool { return !publication.OmitsGeneratedKeys })
	}
	s.relations = map[keys.IndexID]*relation{}
	for _, owner := range catalog.List[*catalog.Table](schema) {
		var operations catalog.Operations
		for _, publication := range publications {
			if schema.IsPublished(publication, owner) {
				operations |= publication.Operations
			}
		}
		if operations != 0 {
			s.relations[owner.Primary.ID] = s.newRelation(schema, owner, operations)
		}
	}
	maps.DeleteFunc(s.encoder.descriptions, func(oid types.OID, _ [][]byte) bool { return schema.GetTable(oid) == nil })
	return schema, nil
}

// applySchemaChange moves the stream to the catalog after a transaction. It returns the relations for the writes of that
// transaction, and the changes of those whose earlier definition matters.
func (s *stream) applySchemaChange(ctx context.Context, commit hlc.Timestamp) (relations map[keys.IndexID]*relation, tables []*tableChanges, err error) {
	previous, err := s.cluster.SelectDatabase(s.Database)
	if err != nil {
		return nil, nil, err
	}
	previousRelations := s.relations
	schema, err := s.loadRelations(ctx, commit)
	if err != nil {
		return nil, nil, err
	}
	relations, records := maps.Clone(s.relations), map[types.OID]catalog.EarlierWrites{}
	if !schema.GetAllocations().RecordsEarlierWrites { // A table that has left the publications counts as written before that.
		for _, before := range previousRelations {
			if current := schema.GetTable(before.table.OID); current != nil && relations[current.Primary.ID] == nil {
				relations[current.Primary.ID] = s.newRelation(schema, current, before.operations)
			}
		}
	}
	for _, record := range schema.ListEarlierWrites(previous.GetAllocations()) {
		current := schema.GetTable(record.Table)
		if previous.GetTable(record.Table) == nil && (current == nil || !hasNamesake(previous, schema, current)) {
			continue
		} else if current != nil {
			delete(relations, current.Primary.ID)
		}
		labeled, err := schema.WithStoredForms(record.Enums)
		if err != nil {
			return nil, nil, err
		}
		if written := s.newEarlierRelation(record, labeled, previous); written.operations != 0 {
			relations[written.table.Primary.ID], records[record.Table] = written, record
		}
	}
	rewrites := schema.GetAllocations().Rewrites
	for id, after := range relations {
		before := previous.GetTable(after.table.OID)
		if before == after.table {
			continue
		} else if before != nil {
			after = after.withUniqueKeys(before)
			relations[id] = after
		}
		changes := &tableChanges{relation: after, rows: s.rows, commit: commit, isReplaced: before == nil || before.Primary.ID != id}
		changes.changesUniqueIndexes = before != nil && slices.ContainsFunc(after.uniqueKeys, func(key uniqueKey) bool {
			isSame := func(index *catalog.Index) bool { return index.ID == key.ID && !index.WriteOnly }
			return !slices.ContainsFunc(before.Indexes, isSame) || !slices.ContainsFunc(after.table.Indexes, isSame)
		})
		if changes.isReplaced {
			changes.rewrite = rewrites[id]
		}
		switch {
		case before == nil || before.TruncationCount != after.table.TruncationCount:
			changes.isTruncated = before != nil
		case !changes.isReplaced:
			if records[before.OID].HasOtherColumns {
				changes.outdatedIdentity = before
			} else if records[before.OID].KeepsDroppedColumns && after.hasFullIdentity {
				changes.dropped = newDroppedColumns(schema, s.newRelation(previous, before, 0), after)
			}
		case before.HasSameKeys(after.table) && !records[before.OID].ResendsRows:
			if changes.rewritten = s.newRelation(previous, before, 0); after.hasFullIdentity ||
				hasConvertedKey(before, after.table) && after.operations.Contains(catalog.PublishesTruncate|catalog.PublishesInsert) {
				changes.outdatedIdentity = before
			}
		case changes.rewrite.KeepsRows && !after.table.PublishesNewColumn(before, s.omitsGeneratedKeys):
			changes.isUnchanged = true
		default:
			err = changes.resendAllRows(ctx, before)
		}
		if err != nil {
			return nil, nil, err
		}
		tables = append(tables, changes)
	}
	return relations, tables, nil
}

// hasNamesake reports whether a table of previous has the name that created has in schema. A consumer would add the rows of created to that.
func hasNamesake(previous, schema *catalog.Catalog, created *catalog.Table) bool {
	_, isTable := previous.FindRelation(nil, schema.GetSchemaName(created.Schema), created.Name).(*catalog.Table)
	return isTable
}

// newEarlierRelation takes the types of record.Definition from the first of versions that has them all. Without that definition, it
// uses the first version that has the table.
func (s *stream) newEarlierRelation(record catalog.EarlierWrites, versions ...*catalog.Catalog) *relation {
	operations := s.selectOperations(record.Operations)
	for index := 0; record.UsesDefinition && index < len(versions); index++ {
		if earlier, err := versions[index].DecodeTable(record.Definition); err == nil {
			r := s.newRelation(versions[index], earlier, operations)
			r.schemaName = record.SchemaName
			r.description = encodeDescription(versions[index], r)
			return r
		}
	}
	index := slices.IndexFunc(versions, func(version *catalog.Catalog) bool { return version.GetTable(record.Table) != nil })
	r := s.newRelation(versions[index], versions[index].GetTable(record.Table), operations)
	if record.FirstName != "" {
		described := *r
		described.table, described.schemaName = new(*r.table), record.SchemaName
		described.table.Name = record.FirstName
		r.description = encodeDescription(versions[index], &described)
	}
	return r
}
