package subscriber

import (
	"errors"
	"math"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/protocol/pgoutput"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// trackedRow is a row before and after the messages so far. nil is absent.
type trackedRow struct{ stored, current []types.Value }

// netChanges reduces many messages for one table to one write per row.
type netChanges struct {
	*target
	// identity lists the columns by which the publisher names a row: the primary key if it sends that, and otherwise all that it sends.
	identity       []*catalog.Column
	usesPrimaryKey bool
	// isIdentityUnique makes a second matching row an error. A publisher before version 18 omits the generated columns of its key.
	isIdentityUnique bool
	rows             []*trackedRow
	// byIdentity holds the rows that currently exist.
	byIdentity map[string][]*trackedRow
	// remainingBytes is the memory that further stored rows may take.
	remainingBytes int
}

var errRowsTooLarge = errors.New("the stored rows of the messages exceed their memory limit")

// applyMessages applies inserts, updates and deletes that have the same Relation, in parts whose rows take about maxBytes.
// A message does not tell that size, because it omits unchanged values and local columns.
func (t *target) applyMessages(messages []pgoutput.Message, maxBytes int) error {
	maxCount := max(maxBytes/(len(t.table.Columns)*valueOverheadBytes), 1)
	for count := maxCount; len(messages) > 0; {
		count = min(count, maxCount, len(messages))
		n := &netChanges{target: t, remainingBytes: maxBytes}
		if count == 1 {
			n.remainingBytes = math.MaxInt
		}
		if err := n.applyPart(messages[:count]); errors.Is(err, errRowsTooLarge) {
			count = max(min(count/2, len(n.rows)), 1)
			continue
		} else if err != nil {
			return err
		} else if err := t.batch.Flush(); err != nil {
			return err
		}
		if messages = messages[count:]; n.remainingBytes > maxBytes*3/4 {
			count *= 2
		}
	}
	return nil
}

// applyPart has written nothing if it returns errRowsTooLarge.
func (n *netChanges) applyPart(messages []pgoutput.Message) error {
	t := n.target
	n.byIdentity = make(map[string][]*trackedRow, len(messages))
	relation := messages[0].Relation
	for index, column := range relation.Columns {
		if column.IsKey && (t.columns[index].Generated == nil || !relation.HasFullIdentity) {
			n.identity = append(n.identity, t.columns[index])
		}
	}
	n.usesPrimaryKey = !slices.ContainsFunc(t.table.Primary.Keys, func(key *catalog.IndexKey) bool { return !slices.Contains(n.identity, t.table.Columns[key.Position]) })
	n.isIdentityUnique = n.usesPrimaryKey || !relation.HasFullIdentity
	oldIdentities := make([]string, len(messages))
	row := make([]types.Value, len(t.table.Columns))
	for index, message := range messages {
		if message.Kind == pgoutput.Insert {
			continue
		}
		old := message.Old
		if old == nil {
			old = message.New
		}
		if err := t.setColumns(row, old); err != nil {
			return err
		}
		oldIdentities[index] = n.getIdentity(row)
	}
	if err := n.loadRows(oldIdentities); err != nil {
		return err
	}
	for index, message := range messages {
		if err := n.applyMessage(message, oldIdentities[index]); err != nil {
			return err
		}
	}
	return n.writeRows()
}

// getIdentity is not empty.
func (n *netChanges) getIdentity(row []types.Value) string {
	if n.usesPrimaryKey {
		return string(table.AppendPrimaryKey(nil, n.table, row))
	}
	encoded := []byte{0}
	for _, column := range n.identity {
		if value := row[column.Position]; !value.IsNull() {
			encoded = column.Type.AppendField(encoded, column.ID, value)
		}
	}
	return string(encoded)
}

func (n *netChanges) trackRow(identity string, row *trackedRow) {
	n.rows, n.byIdentity[identity] = append(n.rows, row), append(n.byIdentity[identity], row)
}

func (n *netChanges) trackStoredRow(identity string, stored []types.Value) error {
	for _, value := range stored {
		n.remainingBytes -= value.GetSize()
	}
	if n.remainingBytes < 0 {
		return errRowsTooLarge
	}
	n.trackRow(identity, &trackedRow{stored, stored})
	return nil
}

// loadRows locks and tracks the stored rows that identities name. Without the primary key, that scans the table.
func (n *netChanges) loadRows(identities []string) error {
	counts := make(map[string]int, len(identities))
	var batch [][]byte
	for _, identity := range identities {
		if counts[identity]++; identity != "" && counts[identity] == 1 {
			batch = append(batch, []byte(identity))
		}
	}
	if len(batch) > 0 && !n.usesPrimaryKey {
		defer n.host.GetTransaction().ReleaseSavepoints(n.host.GetTransaction().GetSavepoint())
		return table.Scan(n.host, n.table, kv.Shared, func(values []types.Value) error {
			if identity := n.getIdentity(values); len(n.byIdentity[identity]) < counts[identity] ||
				n.isIdentityUnique && len(n.byIdentity[identity]) == 1 {
				return n.trackStoredRow(identity, collect.Map(values, types.Value.Clone))
			}
			return nil
		})
	}
	decoder := table.NewFullDecoder(n.table.Primary)
	return kv.VisitRows(n.host.GetContext(), n.host.GetTransaction(), batch, kv.ReadOptions{Mode: kv.Exclusive}, func(index int, value []byte) error {
		if value == nil {
			return nil
		}
		stored := make([]types.Value, len(n.table.Columns))
		if err := decoder.Decode(batch[index], value, stored); err != nil {
			return err
		}
		return n.trackStoredRow(string(batch[index]), stored)
	})
}

func (n *netChanges) applyMessage(message pgoutput.Message, oldIdentity string) error {
	if message.Kind == pgoutput.Insert {
		inserted, err := n.newRow(message.New)
		if err == nil {
			n.trackRow(n.getIdentity(inserted), &trackedRow{current: inserted})
		}
		return err
	}
	matches := n.byIdentity[oldIdentity]
	switch {
	case len(matches) == 0 && (n.mayLackRows || message.Kind == pgoutput.Delete && n.usesPrimaryKey):
		return nil
	case len(matches) == 0 || len(matches) > 1 && n.isIdentityUnique:
		old := message.Old
		if old == nil {
			old = message.New
		}
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `table "%s" differs from the publisher's`, n.table.Name).
			WithDetail("%d rows match the changed row %q.", len(matches), collect.Map(old, func(value pgoutput.Value) []byte { return value.Text }))
	}
	row := matches[len(matches)-1]
	if n.byIdentity[oldIdentity] = matches[:len(matches)-1]; message.Kind == pgoutput.Delete {
		row.current = nil
		return nil
	}
	previous := row.current
	row.current = slices.Clone(previous)
	if err := n.setColumns(row.current, message.New); err != nil {
		return err
	}
	identity := oldIdentity
	if message.Old != nil || !n.usesPrimaryKey {
		identity = n.getIdentity(row.current)
	}
	n.byIdentity[identity] = append(n.byIdentity[identity], row)
	return n.batch.RecordKeyUpdate(n.writer, previous, row.current)
}

// writeRows deletes and inserts a row that may take a unique key of another, so that the order of the rows does not matter.
func (n *netChanges) writeRows() (err error) {
	hasUniqueIndex := slices.ContainsFunc(n.table.Indexes, (*catalog.Index).IsDeclaredUnique)
	for _, row := range n.rows {
		switch {
		case err != nil:
			return err
		case row.stored == nil:
		case row.current != nil && &row.current[0] == &row.stored[0]:
			row.current = nil
		case row.current != nil && !hasUniqueIndex &&
			slices.Equal(table.AppendPrimaryKey(nil, n.table, row.stored), table.AppendPrimaryKey(nil, n.table, row.current)):
			err, row.current = n.batch.Update(n.writer, row.stored, row.current), nil
		default:
			err = n.batch.Delete(n.writer, row.stored)
		}
	}
	for _, row := range n.rows {
		if err == nil && row.current != nil {
			err = n.batch.Insert(n.writer, row.current)
		}
	}
	return err
}
