package replication

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
)

// Without both deletes and inserts, an update that takes a unique key must follow the one that releases it. The entries of the
// unique indexes name both rows, also for an expression or a predicate, which the stream cannot evaluate.

// findPredecessors maps the key of each row that has taken an entry of a unique index to the keys of the rows that had it.
func (s *stream) findPredecessors(ctx context.Context, plan *tablePlan, parts []nodestate.Changes) (map[string][]string, error) {
	if plan.releasedKeys == nil || plan.isReplaced || !plan.operations.Contains(catalog.PublishesUpdate) || plan.operations.Contains(replacement) {
		return nil, nil
	}
	indexes := map[keys.IndexID]*relation{}
	for _, key := range plan.uniqueKeys {
		if key.Unique {
			indexes[key.ID] = &relation{table: key.Table, index: key.Index, decoder: table.NewFullDecoder(key.Index)}
		}
	}
	predecessors := map[string][]string{}
	written, err := s.addWrittenTables(nil, indexes, parts)
	for index := 0; err == nil && index < len(written); index++ {
		owner := written[index].table
		err = written[index].visitChanges(ctx, func(entry rowChange) error {
			if entry.oldRow != nil && entry.newRow != nil {
				oldKey, newKey := table.AppendPrimaryKey(nil, owner, entry.oldRow), table.AppendPrimaryKey(nil, owner, entry.newRow)
				if !bytes.Equal(oldKey, newKey) {
					predecessors[string(newKey)] = append(predecessors[string(newKey)], string(oldKey))
				}
			}
			return nil
		})
	}
	return predecessors, err
}

// visitInDependencyOrder is visitChanges in which each row follows its predecessors, except within a cycle.
func (p *tablePlan) visitInDependencyOrder(ctx context.Context, visit func(rowChange) error) error {
	if len(p.predecessors) == 0 {
		return p.visitChanges(ctx, visit)
	}
	err := p.visitChanges(ctx, func(change rowChange) error {
		if change.newRow != nil && p.predecessors[string(table.AppendPrimaryKey(nil, p.table, change.newRow))] != nil {
			return nil
		}
		return visit(change)
	})
	for batch := range slices.Chunk(sortTopologically(p.predecessors), maxBatchRows) {
		if err == nil {
			err = p.visitKeys(ctx, batch, visit)
		}
	}
	return err
}

// sortTopologically returns the keys of predecessors. It does not recurse, because a chain can have every row of a table.
func sortTopologically(predecessors map[string][]string) (sorted [][]byte) {
	isVisited := map[string]bool{}
	for _, root := range slices.Sorted(maps.Keys(predecessors)) {
		if isVisited[root] {
			continue
		}
		isVisited[root] = true
		for stack := []string{root}; len(stack) > 0; {
			top := stack[len(stack)-1]
			if index := slices.IndexFunc(predecessors[top], func(key string) bool { return !isVisited[key] && predecessors[key] != nil }); index >= 0 {
				stack, isVisited[predecessors[top][index]] = append(stack, predecessors[top][index]), true
			} else {
				stack, sorted = stack[:len(stack)-1], append(sorted, []byte(top))
			}
		}
	}
	return sorted
}
