package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/history"
)

func TestNewPublicationFailsOnlyKeyUpdatesWithoutARecord(t *testing.T) {
	const lacksDelete = " WITH (publish = 'insert, update')"
	for _, test := range []struct{ before, selection, expectedState string }{
		{"", "TABLE items" + lacksDelete, "40001"},
		{"", "ALL TABLES WITH (publish = 'update, delete')", "40001"},
		{"CREATE PUBLICATION other FOR ALL TABLES", "TABLES IN SCHEMA public" + lacksDelete, "40001"},
		{"CREATE PUBLICATION other FOR TABLE items" + lacksDelete, "TABLE items" + lacksDelete, ""},
		{"", "TABLE loads" + lacksDelete, ""},
		{"", "ALL TABLES", ""},
	} {
		t.Run(test.selection, func(t *testing.T) {
			runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
				f.admin.mustRunScript("DROP PUBLICATION changes; " + test.before)
				keyUpdater, writer := f.connect(""), f.connect("")
				f.requireState(keyUpdater, "BEGIN; UPDATE items SET id = 99 WHERE id = 1", "")
				f.requireState(writer, `BEGIN; UPDATE items SET id = id, label = -2 WHERE id = 2; UPDATE items SET id = 3 WHERE id = 3;
					INSERT INTO items VALUES (50, 50, 0) ON CONFLICT (id) DO UPDATE SET id = excluded.id; DELETE FROM loads WHERE id = 1`, "")
				f.admin.mustRunScript("CREATE PUBLICATION changes FOR " + test.selection)
				f.requireState(keyUpdater, "COMMIT", test.expectedState)
				f.requireState(writer, "COMMIT", "")
			})
		})
	}
}

func TestOpenTransactionRecordsKeyUpdateAfterANewPublication(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.admin.mustRunScript("DROP PUBLICATION changes")
		writer := f.connect("")
		f.requireState(writer, "BEGIN; INSERT INTO unpublished VALUES (1); UPDATE unpublished SET id = 2", "")
		f.readChanges("CREATE PUBLICATION changes FOR TABLE items WITH (publish = 'insert, update')")
		f.requireState(writer, "UPDATE items SET id = 99 WHERE id = 1; COMMIT", "")
		require.Equal(f, []string{"U items (id=1) (amount=0 id=99 label=1)"}, f.readChanges("SELECT"))
	})
}

func TestOpenTransactionWritesEqualUpdateAfterAPublicationChange(t *testing.T) {
	for _, test := range []struct{ before, change, firstStatement string }{
		{"DROP PUBLICATION changes", "CREATE PUBLICATION changes FOR TABLE items", "SELECT FROM items WHERE id = 2"},
		{"ALTER PUBLICATION changes DROP TABLE items", "ALTER PUBLICATION changes ADD TABLE items", "INSERT INTO unpublished VALUES (1)"},
		{"ALTER PUBLICATION changes SET (publish = 'insert')", "ALTER PUBLICATION changes SET (publish = 'update')", "UPDATE items SET label = 2 WHERE id = 2"},
	} {
		t.Run(test.change, func(t *testing.T) {
			runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
				f.admin.mustRunScript(test.before)
				writer := f.connect("")
				f.requireState(writer, "BEGIN; "+test.firstStatement, "")
				f.readChanges(test.change)
				f.requireState(writer, "UPDATE items SET label = label WHERE id = 1", "")
				f.requireState(writer, "COMMIT", "")
				require.Equal(f, []string{"U items (amount=0 id=1 label=1)"}, f.readChanges("SELECT"))
			})
		})
	}
}
