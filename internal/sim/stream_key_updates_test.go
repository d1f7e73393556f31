package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/history"
	"spate/internal/kv/tuning"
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
				"U loads (id=3) (amount=1 id=-3), U loads (id=4) (amount=2 id=-4), U loads (id=-4) (amount=2 id=3), U loads (id=-3) (amount=1 id=4), " +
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

func TestStreamWithoutDeletesFollowsRandomUpdatesOfKeys(t *testing.T) {
	const valueCount = 8
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("DELETE FROM items WHERE id > 4")
		f.publishOnly("insert, update")
		random := rand.New(rand.NewPCG(1, 2))
		for range 60 {
			var script strings.Builder
			for range random.IntN(40) {
				fmt.Fprintf(&script, "UPDATE items SET id = %[1]d, amount = amount + 1 WHERE id = %[2]d AND NOT EXISTS (SELECT FROM items WHERE id = %[1]d); ",
					random.IntN(valueCount), random.IntN(valueCount))
			}
			f.admin.mustRunScript(script.String() + "UPDATE items SET amount = amount + 1 WHERE id = 0")
		}
		require.NoError(f, f.catchUp(f.T, f.admin))
		f.requireEqualTables(f.T, f.admin)
	})
}

// See journal/bugs/backup-and-replication/stream-without-deletes-misorders-unique-updates.md.
func TestKnownBugStreamWithoutDeletesCannotExchangeUniqueValues(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.publishOnly("insert, update")
		f.admin.mustRunScript("UPDATE items SET label = -label WHERE id IN (1, 2); UPDATE items SET label = 3 + label WHERE id IN (1, 2)")
		require.ErrorContains(f, f.catchUp(f.T, f.admin), "is a duplicate")
	})
}

// See journal/bugs/backup-and-replication/exchange-sends-unpublished-delete.md.
func TestKnownBugStreamWithoutDeletesCannotExchangeNumericKeys(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("ALTER TABLE loads ALTER id TYPE numeric; INSERT INTO loads VALUES (1, 1), (2, 2)")
		f.publishOnly("insert, update")
		f.admin.mustRunScript("UPDATE loads SET id = -id; UPDATE loads SET id = 3 + id")
		require.ErrorContains(f, f.catchUp(f.T, f.admin), "is a duplicate")
	})
}
