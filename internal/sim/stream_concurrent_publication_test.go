package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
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

func TestKnownBugOpenTransactionOmitsEqualUpdateAfterAPublicationChange(t *testing.T) {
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
				require.Empty(f, f.readChanges("SELECT"))
				require.Equal(f, []string{"U items (amount=0 id=1 label=1)"}, f.readChanges("UPDATE items SET label = label WHERE id = 1"))
			})
		})
	}
}

// updateWithLargeResult keeps the values of row 0, and its result is too large for a retry by the server.
const updateWithLargeResult = "UPDATE items SET amount = amount + id RETURNING repeat('x', 100000)"

func TestPublicationOfAnotherTableDoesNotFailEqualUpdate(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.admin.mustRunScript("DROP PUBLICATION changes")
		writer := f.connect("")
		for _, change := range []string{"CREATE PUBLICATION other FOR TABLE loads", "ALTER PUBLICATION other ADD TABLE events"} {
			f.requireState(writer, "BEGIN; SELECT FROM items WHERE id = 1", "")
			f.admin.mustRunScript(change)
			f.requireState(writer, updateWithLargeResult, "")
			f.requireState(writer, "COMMIT", "")
		}
	})
}

func TestKnownBugCommentOrGrantFailsUpdateWithLargeResult(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		writer := f.connect("")
		for _, step := range []struct{ change, update, expectedState string }{
			{"COMMENT ON TABLE items IS 'first'", "UPDATE items SET label = label RETURNING id", ""},
			{"SELECT", updateWithLargeResult, ""},
			{"COMMENT ON TABLE items IS 'second'", updateWithLargeResult, "40001"},
			{"GRANT SELECT ON items TO PUBLIC", updateWithLargeResult, "40001"},
		} {
			f.requireState(writer, "BEGIN; SELECT FROM items WHERE id = 1", "")
			f.admin.mustRunScript(step.change)
			f.requireState(writer, step.update, step.expectedState)
			f.requireState(writer, "ROLLBACK", "")
		}
	})
}

func TestOwnPublicationRefusesLaterWriteOnlyAfterUnrecordedKeyUpdate(t *testing.T) {
	const keyUpdate, laterWrite = "UPDATE items SET id = 99 WHERE id = 1; ", "; UPDATE items SET amount = 1 WHERE id = 5"
	const create, lacksDelete = "CREATE PUBLICATION changes FOR ALL TABLES", " WITH (publish = 'insert, update')"
	const rewrite, conversion = "; ALTER TABLE items ALTER amount TYPE numeric", "ALTER TABLE items ALTER id TYPE bigint USING id + 100; "
	const sentKeyUpdate, sentWrite = "U items (id=1) (amount=0 id=99 label=1)", "U items (amount=1 id=5 label=5)"
	for _, test := range []struct {
		script, expectedState string
		expectedChanges       []string
	}{
		{keyUpdate + create + lacksDelete + laterWrite, "0A000", nil},
		{keyUpdate + create + " WITH (publish = 'update, delete')" + laterWrite, "0A000", nil},
		{keyUpdate + create + lacksDelete + "; ALTER TABLE items ALTER amount TYPE numeric", "0A000", nil},
		{create + "; " + keyUpdate + "ALTER PUBLICATION changes SET (publish = 'insert, update')" + laterWrite, "0A000", nil},
		{conversion + create + lacksDelete + laterWrite, "0A000", nil},
		{"ALTER TABLE items ALTER id TYPE numeric USING id + 100; " + create + " WITH (publish = 'update, delete')" + laterWrite, "0A000", nil},
		{create + lacksDelete + "; " + keyUpdate + rewrite, "0A000", nil},
		{rewrite + "; " + create + " WITH (publish = 'update, delete'); " + keyUpdate, "0A000", nil},
		{create + lacksDelete + "; ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id, amount)", "", nil},
		{conversion + create + lacksDelete, "", nil},
		{rewrite + "; " + create + lacksDelete + laterWrite, "", []string{sentWrite}},
		{create + "; " + keyUpdate + rewrite, "", []string{"D items (id=1)", "I items (amount=0 id=99 label=1)"}},
		{keyUpdate + "TRUNCATE items; " + create + lacksDelete + "; INSERT INTO items VALUES (50, 50, 0)", "", []string{"I items (amount=0 id=50 label=50)"}},
		{keyUpdate + create + " WITH (publish = 'insert, update, truncate'); TRUNCATE items", "", []string{"T items"}},
		{keyUpdate + create + lacksDelete, "", nil},
		{keyUpdate + create + laterWrite, "", []string{"D items (id=1)", sentWrite, "I items (amount=0 id=99 label=1)"}},
		{create + lacksDelete + "; " + keyUpdate + laterWrite, "", []string{sentWrite, sentKeyUpdate}},
		{"BEGIN; SAVEPOINT s; " + keyUpdate + "ROLLBACK TO s; UPDATE items SET id = id; " + create + lacksDelete + laterWrite + "; COMMIT", "", []string{sentWrite}},
		{"INSERT INTO loads VALUES (1, 1); " + create + lacksDelete + "; UPDATE loads SET id = 2", "", []string{"I loads (amount=1 id=2)"}},
		{
			"DROP TABLE loads; CREATE TABLE loads (id int PRIMARY KEY, amount int); INSERT INTO loads VALUES (1, 1); UPDATE loads SET id = 2; " +
				create + lacksDelete + "; UPDATE loads SET amount = 2",
			"", []string{"I loads (amount=2 id=2)"},
		},
	} {
		t.Run(test.script, func(t *testing.T) {
			runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
				f.admin.mustRunScript("DROP PUBLICATION changes")
				f.requireState(f.admin.conn, test.script, test.expectedState)
				if test.expectedState == "" {
					require.Equal(f, strings.Join(test.expectedChanges, ", "), strings.Join(f.readChanges("SELECT"), "; "))
				}
			})
		})
	}
}

// migrationWithNewPublication needs TRUNCATE in a stream, which its publication lacks.
const migrationWithNewPublication = `CREATE PUBLICATION changes FOR ALL TABLES WITH (publish = 'insert, update, delete');
	ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id, amount); UPDATE items SET label = 50 WHERE id = 5`

func TestMigrationChangesPrimaryKeyUnderItsOwnPublication(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.admin.mustRunScript("DROP PUBLICATION changes")
		f.requireState(f.admin.conn, migrationWithNewPublication, "")
	})
}

func TestKnownBugRecreatedPublicationStopsEarlierSlot(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.admin.mustRunScript("DROP PUBLICATION changes")
		f.admin.mustRunScript(migrationWithNewPublication)
		require.ErrorContains(f, f.catchUp(f.T, f.admin), `cannot send the rewrite of table "items"`)
	})
}

func TestUpdateThatKeepsThePrimaryKeyIsNoKeyUpdate(t *testing.T) {
	var columns strings.Builder
	for index := range 70 {
		fmt.Fprintf(&columns, "c%d int, ", index)
	}
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		writer := f.connect("")
		for _, test := range []struct{ key, assignment string }{{"id int", "c69 = 1"}, {"id int PRIMARY KEY", "c69 = 1"}, {"id numeric PRIMARY KEY", "id = 1.00"}} {
			for _, publisher := range []*pgconn.PgConn{writer, f.admin.conn} {
				f.admin.mustRunScript("CREATE TABLE wide (" + columns.String() + test.key + "); INSERT INTO wide (id) VALUES (1)")
				f.requireState(writer, "BEGIN; UPDATE wide SET "+test.assignment, "")
				f.requireState(publisher, "CREATE PUBLICATION inserts FOR TABLE wide WITH (publish = 'insert')", "")
				f.requireState(writer, "INSERT INTO wide (id) VALUES (2); COMMIT", "")
				f.admin.mustRunScript("DROP PUBLICATION inserts; DROP TABLE wide")
			}
		}
	})
}

func TestKnownBugKeyUpdateWithoutNetEffectConflictsWithNewPublication(t *testing.T) {
	const create = "CREATE PUBLICATION changes FOR TABLE items WITH (publish = 'insert, update')"
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.admin.mustRunScript("DROP PUBLICATION changes")
		writer := f.connect("")
		f.requireState(writer, "BEGIN; INSERT INTO items VALUES (50, 50, 0); UPDATE items SET id = 51 WHERE id = 50; "+create, "")
		f.requireState(writer, "INSERT INTO items VALUES (52, 52, 0)", "0A000")
		f.requireState(writer, "ROLLBACK; BEGIN; SAVEPOINT s; UPDATE items SET id = 99 WHERE id = 1; ROLLBACK TO s; UPDATE items SET amount = 1 WHERE id = 5", "")
		f.admin.mustRunScript(create)
		f.requireState(writer, "COMMIT", "40001")
	})
}
