package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/history"
)

func (f *streamFixture) queryValue(conn *pgconn.PgConn, query string) string {
	value, err := queryColumn(f.Context(), conn, query, 0)
	require.NoError(f, err, query)
	return value
}

// The catalog is the same at both timestamps.
func TestSnapshotThatNobodyExportedIsRefused(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		exporter, importer := f.connect(""), f.connect("")
		time.Sleep(time.Second)
		earlier := fmt.Sprintf("%016X", readCurrentPosition(f.T, f.admin))
		f.admin.mustRunScript("DELETE FROM items")
		f.requireState(exporter, "BEGIN READ ONLY", "")
		id := f.queryValue(exporter, "SELECT pg_export_snapshot()")
		for _, invented := range []string{earlier + id[16:], earlier + id[16:33]} {
			f.requireState(importer, "BEGIN; SET TRANSACTION SNAPSHOT '"+invented+"'; TABLE items", "42704")
			f.requireState(importer, "ROLLBACK", "")
		}
	})
}

func TestSlotCannotStartAtAnImportedSnapshot(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		exporter, conn := f.connect(""), f.connect("replication=database")
		f.requireState(exporter, "BEGIN READ ONLY", "")
		for _, statement := range []string{"SET application_name = early", "SET TRANSACTION SNAPSHOT '" + f.queryValue(exporter, "SELECT pg_export_snapshot()") + "'"} {
			conn.Frontend().Send(&pgproto3.Parse{Query: statement})
			conn.Frontend().Send(&pgproto3.Bind{})
			conn.Frontend().Send(&pgproto3.Execute{})
		}
		f.requireState(conn, "CREATE_REPLICATION_SLOT early LOGICAL pgoutput (SNAPSHOT 'nothing')", "25001")
		require.Equal(f, "consumer\n", queryText(f.admin, "SELECT slot_name FROM pg_replication_slots"))
	})
}

func TestExportKeepsTheSnapshotOfItsTransaction(t *testing.T) {
	runWithStream(t, Options{NodeCount: 3, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		const declareCursor = "DECLARE report CURSOR FOR SELECT id, gen_random_uuid() FROM items"
		exporter, importer := f.connect(""), f.connect("")
		for index, start := range []string{"READ ONLY; TABLE items", "READ ONLY DEFERRABLE; TABLE items", "READ ONLY; " + declareCursor} {
			expected := streamedAccountCount - index
			f.requireState(exporter, "BEGIN "+start, "")
			f.admin.mustRunScript(fmt.Sprintf("DELETE FROM items WHERE id = %d", index))
			time.Sleep(3 * time.Second)
			f.requireState(importer, "BEGIN; SET TRANSACTION SNAPSHOT '"+f.queryValue(exporter, "SELECT pg_export_snapshot()")+"'", "")
			require.Equal(f, fmt.Sprint(expected), f.queryValue(importer, "SELECT count(*) FROM items"), start)
			if index == 2 {
				require.Len(f, exporter.ExecParams(f.Context(), "FETCH ALL FROM report", nil, nil, nil, nil).Read().Rows, expected)
			}
			f.requireState(exporter, "COMMIT", "")
			f.requireState(importer, "COMMIT", "")
		}
		f.requireState(exporter, "BEGIN; "+declareCursor, "")
		f.requireState(exporter, "SELECT pg_export_snapshot()", "0A000")
	})
}

func TestSnapshotIsImportedAfterChangesOfTemporaryObjectsOnly(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		exporter, importer := f.connect(""), f.connect("")
		f.admin.mustRunScript("CREATE TEMP TABLE earlier (id serial PRIMARY KEY)")
		f.requireState(exporter, "BEGIN READ ONLY", "")
		start := "BEGIN; SET TRANSACTION SNAPSHOT '" + f.queryValue(exporter, "SELECT pg_export_snapshot()") + "'"
		f.admin.mustRunScript("DROP TABLE earlier; DELETE FROM items")
		f.requireState(f.connect(""), "CREATE TEMP TABLE later (id serial PRIMARY KEY)", "")
		f.requireState(importer, start, "")
		require.Equal(f, fmt.Sprint(streamedAccountCount), f.queryValue(importer, "SELECT count(*) FROM items"))
		f.requireState(importer, "COMMIT", "")
		f.admin.mustRunScript("CREATE INDEX ON items (amount)")
		f.requireState(importer, start+"; SELECT count(*) FROM items WHERE amount = 0", "40001")
	})
}

func TestImporterWithTemporaryTablesNeedsTheWholeCatalogOfTheExport(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		const query = "SELECT count(*) FROM selection WHERE id = 7"
		exporter, importer := f.connect(""), f.connect("")
		f.requireState(importer, "CREATE TEMP TABLE selection AS SELECT id FROM generate_series(1, 100) id", "")
		f.requireState(exporter, "BEGIN READ ONLY", "")
		start := "BEGIN; SET TRANSACTION SNAPSHOT '" + f.queryValue(exporter, "SELECT pg_export_snapshot()") + "'"
		f.requireState(importer, start, "")
		require.Equal(f, "1", f.queryValue(importer, query))
		f.requireState(importer, "COMMIT; CREATE INDEX ON selection (id)", "")
		f.requireState(importer, start+"; "+query, "40001")
	})
}

func TestImportedSnapshotContinuesAfterItsFirstQueryHasRunAgain(t *testing.T) {
	markParallel(t)
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const firstQuery = "SELECT total, pg_sleep(2) FROM counters WHERE id = 0"
		exporter := s.openSession("BEGIN READ ONLY", "SELECT total FROM counters WHERE id = 1")
		id := strings.Trim(exporter.requireRows("SELECT pg_export_snapshot()"), "[]")
		importer := s.openSession(firstQuery, "BEGIN", "SET TRANSACTION SNAPSHOT '"+id+"'")
		query := importer.startScript(firstQuery)
		time.Sleep(time.Second)
		s.nodes[0].Process.Kill(true)
		require.NoError(t, query.wait(t))
		require.EqualValues(t, 1, s.proxy.Counters.Reruns.Load())
		require.Equal(t, "[3]", importer.requireRows("SELECT count(*) FROM counters"))
	})
}
