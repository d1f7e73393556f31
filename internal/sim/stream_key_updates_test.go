package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/history"
	"spate/internal/kv/tuning"
	"spate/internal/protocol/pgoutput"
	"spate/internal/protocol/pgoutput/pgoutputtest"
)

func (f *streamFixture) publishOnly(operations string) {
	f.readChanges("ALTER PUBLICATION changes SET (publish = '" + operations + "')")
}

func TestStreamReplacesOnlyARowThatTakesTheEntryOfAnother(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges(`CREATE UNIQUE INDEX ON loads (abs(amount)); CREATE UNIQUE INDEX ON accounts (balance) WHERE note = 'held';
			INSERT INTO loads VALUES (1, 1), (2, 2), (3, 3)`)
		for _, step := range [][2]string{
			{"UPDATE accounts SET note = 'a' WHERE id < 2", "U accounts (balance=0 id=0) (balance=0 id=0 note=a), U accounts (balance=0 id=1) (balance=0 id=1 note=a)"},
			{"DELETE FROM loads WHERE id = 3; UPDATE loads SET amount = amount + 2", "D loads (id=3), U loads (amount=3 id=1), U loads (amount=4 id=2)"},
			{"UPDATE loads SET amount = 5 WHERE id = 2; UPDATE loads SET amount = -4 WHERE id = 1", "D loads (id=1), U loads (amount=5 id=2), I loads (amount=-4 id=1)"},
		} {
			require.Equal(f, []string{step[1]}, f.readChanges(step[0]), step[0])
		}
	})
}

func TestStreamWithoutDeletesHasAKeyUpdateAsAnUpdate(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO loads VALUES (1, 1), (2, 2)")
		for _, step := range [][3]string{
			{"insert, update", "UPDATE loads SET id = 3 WHERE id = 2", "U loads (id=2) (amount=2 id=3)"},
			{"insert, update", "UPDATE accounts SET id = 50 WHERE id = 2", "U accounts (balance=0 id=2) (balance=0 id=50)"},
			{
				"insert, update", "UPDATE loads SET id = 9 WHERE id = 3; UPDATE loads SET id = 4 WHERE id = 9; UPDATE loads SET id = 3 WHERE id = 1",
				"U loads (id=3) (amount=2 id=4), U loads (id=1) (amount=1 id=3)",
			},
			{
				"insert, update", "UPDATE loads SET id = -id; UPDATE loads SET id = 7 + id",
				"U loads (amount=2 id=3), U loads (amount=1 id=4)",
			},
			{
				"insert, update", "UPDATE loads SET id = 5 WHERE id = 3; INSERT INTO loads VALUES (3, 3); UPDATE loads SET id = 6 WHERE id = 3",
				"U loads (id=3) (amount=2 id=5), I loads (amount=3 id=6)",
			},
			{"update", "BEGIN; SAVEPOINT s; UPDATE loads SET id = 7 WHERE id = 6; ROLLBACK TO s; UPDATE loads SET id = 8 WHERE id = 6; COMMIT", "U loads (id=6) (amount=3 id=8)"},
			{"update, delete", "DELETE FROM loads WHERE id = 4; UPDATE loads SET id = 4 WHERE id = 8", "D loads (id=4), U loads (id=8) (amount=3 id=4)"},
			{"update, delete", "UPDATE loads SET id = 9 WHERE id = 4; DELETE FROM loads WHERE id = 9", "D loads (id=4)"},
			{"insert", "UPDATE loads SET id = 6; INSERT INTO loads VALUES (7, 7)", "I loads (amount=7 id=7)"},
			{"delete", "UPDATE loads SET id = 8 WHERE id = 7", ""},
		} {
			f.publishOnly(step[0])
			require.Equal(f, step[2], strings.Join(f.readChanges(step[1]), "; "), step[1])
		}
		f.requireState(f.admin.conn, "UPDATE loads SET id = 1 WHERE id = 6; ALTER TABLE loads ALTER amount TYPE numeric", "0A000")
	})
}

// The large update commits as files.
func TestStreamWithoutDeletesHasKeyUpdatesOfAnyTypeAndNumber(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod, Switches: tuning.NewSwitches(tuning.Lower(tuning.LoggedBytes))}, func(f *streamFixture) {
		f.Tables["seats"] = &pgoutputtest.Table{KeyColumns: []string{"name", "price", "tags"}}
		f.readChanges(`CREATE TABLE seats (name text, price numeric, tags int[], PRIMARY KEY (name, price, tags)); ALTER PUBLICATION changes ADD TABLE seats;
			INSERT INTO seats VALUES ('a', 1.5, '{0}'); INSERT INTO loads SELECT id, id FROM generate_series(1, 5000) id`)
		f.publishOnly("insert, update")
		require.Equal(f, []string{"U seats (name=a price=1.5 tags={0}) (name=a price=-2 tags={})"}, f.readChanges("UPDATE seats SET price = -2, tags = '{}'"))
		f.readChanges("UPDATE loads SET id = id - 1")
		delete(f.Tables, "seats")
		f.requireEqualTables(f.T, f.admin)
	})
}

// A delete and an insert would reset the columns that only the consumer has.
func TestStreamWithoutDeletesReplacesNoRow(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("CREATE UNIQUE INDEX ON loads (amount); INSERT INTO loads VALUES (1, 1), (2, 2)")
		f.publishOnly("insert, update")
		require.Equal(f, []string{"U loads (amount=1 id=2), U loads (amount=2 id=1)"}, f.readChanges("UPDATE loads SET amount = -amount; UPDATE loads SET amount = 3 + amount"))
	})
}

// keyedRow holds the id and the label of a row of items.
type keyedRow [2]int

// hasValidOrder reports whether some order of one update per row turns before into after without a duplicate. Rows that exchange their
// ids are updated in place.
func hasValidOrder(before, after []keyedRow) bool {
	current, final := slices.Clone(before), slices.Clone(after)
	for index := range before {
		holder := index
		for range before {
			if holder = slices.IndexFunc(before, func(row keyedRow) bool { return row[0] == after[holder][0] }); holder < 0 {
				break
			} else if holder == index {
				final[index] = after[slices.IndexFunc(after, func(row keyedRow) bool { return row[0] == before[index][0] })]
			}
		}
	}
	for range len(before) {
		for index, row := range final {
			if !slices.ContainsFunc(slices.Concat(current[:index], current[index+1:]), func(other keyedRow) bool { return other[0] == row[0] || other[1] == row[1] }) {
				current[index] = row
			}
		}
	}
	return slices.Equal(current, final)
}

// drawKeyUpdates returns scripts that update the keys of loads and of items, and the rows that items has after its script.
func drawKeyUpdates(random *rand.Rand, rows []keyedRow) (loadScript, itemScript string, updated []keyedRow) {
	const valueCount = 8
	updated = slices.Clone(rows)
	for range random.IntN(40) {
		column, value, index := random.IntN(2), random.IntN(valueCount), random.IntN(len(rows))
		loadScript += fmt.Sprintf("UPDATE loads SET id = %[1]d, amount = amount + 1 WHERE id = %[2]d AND NOT EXISTS (SELECT FROM loads WHERE id = %[1]d); ",
			value, random.IntN(valueCount))
		if !slices.ContainsFunc(updated, func(row keyedRow) bool { return row[column] == value }) {
			itemScript += fmt.Sprintf("UPDATE items SET %s = %d, amount = amount + 1 WHERE id = %d; ", []string{"id", "label"}[column], value, updated[index][0])
			updated[index][column] = value
		}
	}
	return loadScript, itemScript, updated
}

// Every transaction updates loads. It updates items, which has a unique column, unless that would be the known bug below.
func TestStreamWithoutDeletesFollowsRandomUpdatesOfKeys(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("DELETE FROM items WHERE id > 4; INSERT INTO loads SELECT id, 100 * id FROM items")
		f.publishOnly("insert, update")
		random, rows, itemScriptCount := rand.New(rand.NewPCG(1, 2)), []keyedRow{{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 4}}, 0
		for range 60 {
			script, itemScript, updated := drawKeyUpdates(random, rows)
			if hasValidOrder(rows, updated) {
				script += itemScript
				rows, itemScriptCount = updated, itemScriptCount+1
			}
			f.admin.mustRunScript(script + "UPDATE items SET amount = amount + 1 WHERE id = 0")
		}
		require.Greater(f, itemScriptCount, 20)
		require.NoError(f, f.catchUp(f.T, f.admin))
		f.requireEqualTables(f.T, f.admin)
	})
}

// The consumer has no unique index, and must end each transaction with the publisher's rows. A copy with the index must fail exactly if no order is valid.
func TestUpdatesWithoutValidOrderStopOnlyAConsumerWithTheIndex(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		type transaction struct {
			script     string
			hasOrder   bool
			finalItems []pgoutputtest.Row
		}
		f.readChanges("DELETE FROM items WHERE id > 4")
		f.publishOnly("insert, update")
		var pending []transaction
		random, rows := rand.New(rand.NewPCG(1, 2)), []keyedRow{{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 4}}
		for range 150 {
			_, script, updated := drawKeyUpdates(random, rows)
			results := f.admin.mustRunScript(fmt.Sprintf("%sUPDATE items SET amount = amount + 1 WHERE id = %d; TABLE items", script, updated[0][0]))
			pending = append(pending, transaction{script, hasValidOrder(rows, updated), pgoutputtest.DecodeResult(results[len(results)-1])})
			rows = updated
		}

		items, failureCount := f.Tables["items"], 0
		items.UniqueColumn = ""
		initialItems := items.ListRows()
		f.checkTransaction = func(messages []pgoutput.Message) (err error) {
			expected, indexed := pending[0], pgoutputtest.Replica{Tables: newStreamedTables()}
			require.Equal(f, pgoutputtest.FormatRows(expected.finalItems), pgoutputtest.FormatRows(items.ListRows()), expected.script)
			for _, row := range initialItems {
				require.NoError(f, indexed.Tables["items"].Insert(row))
			}
			for _, message := range messages {
				_, applyErr := indexed.Apply(message)
				err = errors.Join(err, applyErr)
			}
			if pending, initialItems = pending[1:], expected.finalItems; expected.hasOrder {
				return err
			}
			require.ErrorContains(f, err, "is a duplicate", expected.script)
			failureCount++
			return nil
		}
		require.NoError(f, f.catchUp(f.T, f.admin))
		require.Empty(f, pending)
		require.Greater(f, failureCount, 10)
	})
}

// See journal/bugs/backup-and-replication/stream-without-deletes-misorders-unique-updates.md.
func TestKnownBugStreamWithoutDeletesCannotExchangeUniqueValues(t *testing.T) {
	for _, column := range []string{"label", "id"} { // Updates in place exchange the labels of rows that exchange their ids.
		runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
			f.publishOnly("insert, update")
			f.admin.mustRunScript(fmt.Sprintf("UPDATE items SET %[1]s = -%[1]s WHERE id IN (1, 2); UPDATE items SET %[1]s = 3 + %[1]s WHERE %[1]s < 0", column))
			require.ErrorContains(f, f.catchUp(f.T, f.admin), "is a duplicate")
		})
	}
}

// The key of an index does not hold the values of these types.
func TestStreamWithoutDeletesHasAnExchangeOfKeysAsUpdatesInPlace(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.publishOnly("insert, update")
		for index, keyType := range []string{"numeric", "char(1)", "float8"} {
			name := fmt.Sprint("seats", index)
			f.Tables[name] = &pgoutputtest.Table{KeyColumns: []string{"id"}}
			f.readChanges(fmt.Sprintf(`CREATE TABLE %[1]s (id %[2]s PRIMARY KEY, holder text); ALTER PUBLICATION changes ADD TABLE %[1]s;
				INSERT INTO %[1]s VALUES ('1', 'a'), ('2', 'b'), ('3', 'c')`, name, keyType))
			require.Equal(f, []string{fmt.Sprintf("U %[1]s (holder=b id=1), U %[1]s (holder=a id=2), U %[1]s (id=3) (holder=c id=4)", name)}, f.readChanges(fmt.Sprintf(
				`UPDATE %[1]s SET id = '0' WHERE holder = 'a'; UPDATE %[1]s SET id = '1' WHERE holder = 'b'; UPDATE %[1]s SET id = '2' WHERE holder = 'a';
				UPDATE %[1]s SET id = '4' WHERE holder = 'c'`, name)))
		}
	})
}

// Row 2 must release its id before row 1 takes it, and row 1 its label before row 2 takes it.
func TestKnownBugStreamWithoutDeletesCannotOrderMixedCycle(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.publishOnly("insert, update")
		f.admin.mustRunScript(`UPDATE items SET label = -1 WHERE id = 1; UPDATE items SET id = -2, label = 1 WHERE id = 2;
			UPDATE items SET id = 2 WHERE id = 1; INSERT INTO items (id, label, amount) VALUES (1, -3, 0)`)
		require.ErrorContains(f, f.catchUp(f.T, f.admin), "is a duplicate")
	})
}

// The consumer has a unique index only on label. The cycle runs through the primary key and amount.
func TestKnownBugCycleOfUpdatesMisordersAnotherUniqueIndex(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("DELETE FROM items WHERE id = 3; UPDATE items SET amount = id")
		f.admin.mustRunScript("CREATE UNIQUE INDEX ON items (amount)")
		f.publishOnly("insert, update")
		f.admin.mustRunScript(`UPDATE items SET amount = -9 WHERE id = 6; UPDATE items SET label = -9 WHERE id = 8;
			UPDATE items SET label = 8 WHERE id = 7; UPDATE items SET id = 3, label = 7 WHERE id = 5;
			UPDATE items SET id = 5 WHERE id = 6; UPDATE items SET amount = 6 WHERE id = 3`)
		require.ErrorContains(f, f.catchUp(f.T, f.admin), "is a duplicate")
	})
}
