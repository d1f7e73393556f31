package replication

import (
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

// updateOrder names rows by their primary keys after the transaction.
type updateOrder struct {
	// predecessors maps each row that has taken a primary key or an entry of a unique index to the remaining rows that had it.
	predecessors map[string][]string
	// sortedKeys has the keys of predecessors, each after its predecessors, except within a cycle. Primary keys are in order there too.
	sortedKeys [][]byte
}

// orderUpdates sets the updateOrder of plan.
func (s *stream) orderUpdates(ctx context.Context, plan *tablePlan, parts []nodestate.Changes) (err error) {
	if plan.releasedKeys == nil && len(plan.oldKeys) == 0 {
		return nil
	} else if plan.predecessors = map[string][]string{}; plan.needsEntriesForHashes() {
		return s.addIndexPredecessors(ctx, plan, parts)
	} else if plan.isReplaced || !plan.operations.Contains(catalog.PublishesUpdate) || plan.operations.Contains(replacement) {
		return nil
	}
	for key := range plan.oldKeys {
		if predecessor, hasLeft := plan.newKeys[key]; hasLeft {
			plan.predecessors[key] = []string{predecessor}
		}
	}
	if plan.releasedKeys != nil {
		err = s.addIndexPredecessors(ctx, plan, parts)
	}
	plan.sortedKeys = plan.restorePrimaryKeyOrder(sortTopologically(plan.predecessors))
	return err
}

// restorePrimaryKeyOrder moves each row of sorted that has released a primary key before the row that has taken it. That changes the
// order only if predecessors has a cycle, which then affects no consumer that lacks the unique indexes.
func (p *tablePlan) restorePrimaryKeyOrder(sorted [][]byte) (ordered [][]byte) {
	if len(p.oldKeys) == 0 {
		return sorted
	}
	isOrdered := map[string]bool{}
	for _, first := range sorted {
		chainStart := len(ordered)
		for key := string(first); p.predecessors[key] != nil && !isOrdered[key]; key = p.newKeys[key] {
			ordered, isOrdered[key] = append(ordered, []byte(key)), true
			if _, hasArrived := p.oldKeys[key]; !hasArrived {
				break
			}
		}
		slices.Reverse(ordered[chainStart:])
	}
	return ordered
}

func (s *stream) addIndexPredecessors(ctx context.Context, plan *tablePlan, parts []nodestate.Changes) error {
	indexes := map[keys.IndexID]*relation{}
	for _, key := range plan.uniqueKeys {
		if key.Unique {
			indexes[key.ID] = &relation{table: key.Table, index: key.Index, decoder: table.NewFullDecoder(key.Index)}
		}
	}
	written, err := s.addWrittenTables(nil, indexes, parts)
	for index := 0; err == nil && index < len(written); index++ {
		owner := written[index].table
		err = written[index].visitChanges(ctx, func(entry rowChange) error {
			if entry.oldRow == nil || entry.newRow == nil {
				return nil
			}
			key, predecessor := string(table.AppendPrimaryKey(nil, owner, entry.newRow)), plan.getNewKey(string(table.AppendPrimaryKey(nil, owner, entry.oldRow)))
			if key == predecessor {
				return nil
			}
			return s.rows.visitRows(ctx, [][]byte{[]byte(predecessor)}, plan.commit, func(_ int, value []byte) error {
				if value != nil { // A delete precedes all updates.
					plan.predecessors[key] = append(plan.predecessors[key], predecessor)
				}
				return nil
			})
		})
	}
	return err
}

// visitInDependencyOrder is visitChanges in the updateOrder.
func (p *tablePlan) visitInDependencyOrder(ctx context.Context, visit func(rowChange) error) error {
	if len(p.sortedKeys) == 0 {
		return p.visitChanges(ctx, visit)
	}
	err := p.visitChanges(ctx, func(change rowChange) error {
		if change.newRow != nil && p.predecessors[string(table.AppendPrimaryKey(nil, p.table, change.newRow))] != nil {
			return nil
		}
		return visit(change)
	})
	for batch := range slices.Chunk(p.sortedKeys, maxBatchRows) {
		if err == nil {
			err = p.visitKeys(ctx, batch, func(change rowChange) error {
				if change.newRow == nil {
					return nil
				}
				return visit(change)
			})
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
