package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/base/collect"
	"spate/internal/history"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/protocol/pgoutput"
	"spate/internal/protocol/pgoutput/pgoutputtest"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// streamFixture has the tables of streamedSchema, and a consumer that has copied them.
type streamFixture struct {
	*testing.T
	*consumer
	cluster *Cluster
	admin   *sqlClient
}

func runWithStream(t *testing.T, options Options, test func(*streamFixture)) {
	markParallel(t)
	Run(t, options, func(t *testing.T, c *Cluster) {
		f := &streamFixture{T: t, cluster: c, admin: startSQLClient(t, c), consumer: &consumer{process: c.NewProcess("consumer")}}
		f.admin.mustRunScript(streamedSchema)
		require.NoError(t, f.copyTables(t.Context(), f.admin.proxy, newStreamedTables()))
		test(f)
	})
}

// readChanges runs script, and returns one line for each transaction that the stream then has.
func (f *streamFixture) readChanges(script string) (transactions []string) {
	f.checkTransaction = func(messages []pgoutput.Message) error {
		var changes []string
		for _, message := range messages {
			for _, relation := range message.Truncated {
				changes = append(changes, "T "+relation.Name)
			}
			if message.Old == nil && message.New == nil {
				continue
			}
			change := string(message.Kind) + " " + message.Relation.Name
			for _, values := range [][]pgoutput.Value{message.Old, message.New} {
				if values != nil {
					change += " (" + pgoutputtest.DecodeRow(message.Relation, values).Format() + ")"
				}
			}
			changes = append(changes, change)
		}
		transactions = append(transactions, strings.Join(changes, ", "))
		return nil
	}
	f.admin.mustRunScript(script)
	require.NoError(f, f.catchUp(f.T, f.admin))
	return transactions
}

func (f *streamFixture) connect(parameters string) *pgconn.PgConn {
	conn, err := f.process.connectAs(f.Context(), f.admin.proxy, parameters)
	require.NoError(f, err)
	return conn
}

func (f *streamFixture) requireState(conn *pgconn.PgConn, statement, expected string) {
	_, err := conn.Exec(f.Context(), statement).ReadAll()
	require.Equal(f, expected, getSQLState(err), "%s: %v", statement, err)
}

// Each step starts from the position that the slot has stored.
func TestStreamHasTheNetChangesOfEachTransaction(t *testing.T) {
	runWithStream(t, Options{NodeCount: 3, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		for _, step := range [][2]string{
			{"UPDATE items SET amount = amount + 5 WHERE id = 1", "U items (amount=5 id=1 label=1)"},
			{"UPDATE accounts SET balance = balance - 2 WHERE id = 1", "U accounts (balance=0 id=1) (balance=-2 id=1)"},
			{"UPDATE items SET id = 50 WHERE id = 2", "D items (id=2), I items (amount=0 id=50 label=2)"},
			{"UPDATE items SET label = label + 100 WHERE id IN (3, 4)", "U items (amount=0 id=3 label=103), U items (amount=0 id=4 label=104)"},
			{
				"UPDATE items SET label = 200 WHERE id = 6; UPDATE items SET label = 6 WHERE id = 5",
				"D items (id=5), U items (amount=0 id=6 label=200), I items (amount=0 id=5 label=6)",
			},
			{"INSERT INTO loads VALUES (1, 1); DELETE FROM loads; INSERT INTO unpublished VALUES (1)", ""},
			{"INSERT INTO events VALUES (1, NULL); INSERT INTO loads VALUES (1, 1)", "I loads (amount=1 id=1), I events (account=1)"},
			{"TRUNCATE loads, events; INSERT INTO loads VALUES (2, 2), (3, 3)", "T loads, T events, I loads (amount=2 id=2), I loads (amount=3 id=3)"},
			{"ALTER TABLE loads ALTER id TYPE bigint, ALTER amount TYPE numeric", ""},
			{"ALTER TABLE loads ALTER amount TYPE int; UPDATE loads SET amount = 9 WHERE id = 3", "U loads (amount=9 id=3)"},
			{"ALTER TABLE loads ADD twice int GENERATED ALWAYS AS (2 * amount) STORED", ""},
			{"ALTER TABLE loads ADD note text DEFAULT 'old'; UPDATE loads SET amount = 4 WHERE id = 2", "U loads (amount=4 id=2 note=old)"},
			{"ALTER TABLE loads ADD source regclass; UPDATE loads SET source = 'items' WHERE id = 3", "U loads (amount=9 id=3 note=old source=public.items)"},
			{
				"ALTER TABLE loads ADD size int DEFAULT 5; UPDATE loads SET size = NULL WHERE id = 2; ALTER TABLE loads ALTER note TYPE varchar(9)",
				"U loads (amount=4 id=2 note=old), U loads (amount=9 id=3 note=old size=5 source=public.items)",
			},
			{"DELETE FROM loads WHERE id = 2; ALTER PUBLICATION changes DROP TABLE loads", "D loads (id=2)"},
			{"DELETE FROM loads", ""},
			{"INSERT INTO events VALUES (2, 2); COMMIT; SELECT pg_replication_slot_advance('consumer', pg_current_wal_lsn())", ""},
			{"ALTER PUBLICATION changes SET (publish = 'delete')", ""},
			{"UPDATE items SET amount = 1; DELETE FROM items WHERE id = 7", "D items (id=7)"},
		} {
			require.Equal(f, step[1], strings.Join(f.readChanges(step[0]), "; "), step[0])
		}
	})
}

func TestStreamHasEachWriteAsItsTableWasPublishedThen(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		const remove, add = "ALTER PUBLICATION changes DROP TABLE items; ", "; ALTER PUBLICATION changes ADD TABLE items"
		const recreate = "DROP PUBLICATION changes; CREATE PUBLICATION changes FOR TABLE accounts, items, loads, events"
		for _, step := range [][2]string{
			{remove + "DELETE FROM items WHERE id = 1" + add, ""},
			{remove + "DELETE FROM items WHERE id = 2", ""},
			{"DELETE FROM items WHERE id = 3" + add, ""},
			{"DELETE FROM items WHERE id = 4", "D items (id=4)"},
			{"DELETE FROM items WHERE id = 5; " + recreate + "; DELETE FROM items WHERE id = 6", "D items (id=5), D items (id=6)"},
			{strings.Replace(recreate, "; ", "; DELETE FROM items WHERE id = 7; ", 1), ""},
			{"BEGIN; SAVEPOINT s; DELETE FROM items; ROLLBACK TO s; " + remove + "DELETE FROM items WHERE id = 8" + add + "; COMMIT", ""},
			{"UPDATE items SET amount = 1 WHERE id = 9; ALTER PUBLICATION changes SET (publish = 'insert')", "U items (amount=1 id=9 label=9)"},
			{"UPDATE items SET amount = 2 WHERE id = 9; " + recreate, ""},
			{"DELETE FROM items WHERE id = 9; ALTER TABLE items RENAME TO goods", "D items (id=9)"},
			{"ALTER TABLE goods RENAME TO items; DELETE FROM items WHERE id = 10", "D items (id=10)"},
			{remove + "TRUNCATE items" + add, ""},
			{"ALTER TABLE loads RENAME TO cargo", ""},
			{"DELETE FROM cargo; ALTER TABLE cargo RENAME TO loads; INSERT INTO loads VALUES (2, 2)", "I loads (amount=2 id=2)"},
			{"TRUNCATE loads; INSERT INTO loads VALUES (1, 1); DROP TABLE loads", "T loads, I loads (amount=1 id=1)"},
		} {
			require.Equal(f, step[1], strings.Join(f.readChanges(step[0]), "; "), step[0])
		}
		f.admin.mustRunScript("CREATE TABLE parents (id int PRIMARY KEY); ALTER TABLE events ADD FOREIGN KEY (account) REFERENCES parents ON DELETE CASCADE")
		f.admin.mustRunScript("INSERT INTO parents VALUES (1); INSERT INTO events VALUES (1, 1)")
		for _, later := range []string{"DELETE FROM events", "TRUNCATE events", "DELETE FROM parents", "DO 'BEGIN UPDATE events SET amount = 0; END'"} {
			f.requireState(f.admin.conn, "UPDATE events SET amount = 2; ALTER PUBLICATION changes DROP TABLE events; "+later, "0A000")
		}
	})
}

func TestStreamFollowsAMigrationThatAlsoWrites(t *testing.T) {
	const replaceColumn = "ALTER TABLE loads DROP is_paid; ALTER TABLE loads RENAME next TO is_paid"
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO events VALUES (1, 1), (2, 2); INSERT INTO loads VALUES (1, 1), (2, 2), (3, 3); DELETE FROM items WHERE id NOT IN (1, 2)")
		for _, step := range [][2]string{
			{"DELETE FROM events WHERE amount = 2; ALTER TABLE events DROP amount; ALTER TABLE events ADD amount int", "D events (account=2 amount=2)"},
			{"UPDATE events SET account = 3; ALTER TABLE events DROP amount; ALTER TABLE events ADD amount int; UPDATE events SET amount = 5", "T events, I events (account=3 amount=5)"},
			{"DELETE FROM accounts WHERE id = 1; ALTER TABLE accounts DROP balance", "D accounts (balance=0 id=1)"},
			{"ALTER TABLE events ADD note text; UPDATE events SET note = 'a'", "U events (account=3 amount=5) (account=3 amount=5 note=a)"},
			{"UPDATE loads SET amount = 0 WHERE id = 1; ALTER TABLE loads DROP amount", "U loads (id=1)"},
			{
				"ALTER TABLE loads ADD is_paid bool DEFAULT false; UPDATE loads SET is_paid = id = 1 WHERE id < 3; ALTER TABLE loads ALTER is_paid DROP DEFAULT",
				"U loads (id=1 is_paid=t), U loads (id=2 is_paid=f)",
			},
			{"UPDATE loads SET id = id WHERE id = 3", "U loads (id=3 is_paid=f)"},
			{
				"ALTER TABLE loads ALTER id TYPE bigint USING id::bigint; DELETE FROM loads WHERE id > 1; INSERT INTO loads VALUES (4)",
				"D loads (id=2), D loads (id=3), I loads (id=4)",
			},
			{
				"ALTER TABLE loads ADD next bool; UPDATE loads SET next = true WHERE id = 1; DELETE FROM loads WHERE id = 4; " + replaceColumn,
				"D loads (id=4), U loads (id=1 is_paid=t next=t)",
			},
			{"ALTER TABLE loads ALTER id TYPE text USING 'A' || id", "T loads, I loads (id=A1 is_paid=t)"},
			{"ALTER TABLE loads ALTER id TYPE text USING lower(id)", "T loads, I loads (id=a1 is_paid=t)"},
			{"ALTER TABLE items ALTER label TYPE numeric USING 2 * label", "D items (id=1), U items (amount=0 id=2 label=4), I items (amount=0 id=1 label=2)"},
			{
				"ALTER TABLE items DROP CONSTRAINT items_label_key; UPDATE items SET label = 6 - label",
				"D items (id=1), D items (id=2), I items (amount=0 id=1 label=4), I items (amount=0 id=2 label=2)",
			},
		} {
			require.Equal(f, step[1], strings.Join(f.readChanges(step[0]), "; "), step[0])
		}
		f.admin.mustRunScript("ALTER PUBLICATION changes SET (publish = 'insert, update')")
		f.requireState(f.admin.conn, "UPDATE events SET account = 4; ALTER TABLE events DROP note; DELETE FROM events", "0A000")
		f.requireState(f.admin.conn, "ALTER TABLE loads ADD next bool; UPDATE loads SET next = true; "+replaceColumn+"; DELETE FROM loads", "0A000")
		f.requireState(f.admin.conn, "INSERT INTO events VALUES (5); ALTER TABLE events ADD level int DEFAULT 0", "")
		f.requireState(f.admin.conn, "DELETE FROM accounts; CREATE PUBLICATION other FOR TABLE accounts; DELETE FROM accounts", "")
		f.requireState(f.admin.conn, "UPDATE items SET id = 9 WHERE id = 1", "")
		f.requireState(f.admin.conn, "UPDATE items SET id = id; UPDATE events SET account = 4", "")
	})
}

func TestStreamHasTheDefaultOfAColumnAddedAfterAnUpdate(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO events VALUES (1, 1)")
		f.Tables["events"] = &pgoutputtest.Table{} // The consumer adds the column first, with the same default.
		require.NoError(f, f.Tables["events"].Insert(pgoutputtest.NewRow([]string{"account", "amount", "level"}, [][]byte{{'1'}, {'1'}, {'5'}})))
		require.Equal(f, []string{"U events (account=1 amount=1 level=5) (account=3 amount=1 level=5)"},
			f.readChanges("UPDATE events SET account = 3; ALTER TABLE events ADD level int DEFAULT 5"))
		f.requireEqualTables(f.T, f.admin)
	})
}

func TestStreamResendsATableWhosePrimaryKeyIsReplaced(t *testing.T) {
	const backfill = "ALTER TABLE loads ADD new_id bigint; UPDATE loads SET new_id = id + 1; ALTER TABLE loads RENAME id TO old_id; " +
		"ALTER TABLE loads RENAME new_id TO id; ALTER TABLE loads DROP CONSTRAINT loads_pkey; "
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO loads VALUES (1, 1)")
		require.Equal(f, []string{"T loads, I loads (amount=1 id=2 old_id=1)"}, f.readChanges(backfill+"ALTER TABLE loads ADD PRIMARY KEY (id)"))
		f.readChanges("ALTER TABLE loads DROP old_id")
		require.Equal(f, []string{"T loads, I loads (amount=1 id=3 old_id=2)"}, f.readChanges(backfill+"ALTER TABLE loads ADD PRIMARY KEY (old_id)"))
		f.admin.mustRunScript("ALTER TABLE loads DROP id; ALTER TABLE loads RENAME old_id TO id; ALTER PUBLICATION changes SET (publish = 'insert, update')")
		f.requireState(f.admin.conn, backfill+"ALTER TABLE loads ADD PRIMARY KEY (id)", "0A000")
	})
}

func TestStreamTruncatesATableUnderItsNameAtThatTime(t *testing.T) {
	const swapTables = "ALTER TABLE loads RENAME TO cargo; ALTER TABLE events RENAME TO loads; ALTER TABLE cargo RENAME TO events"
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		for _, step := range [][2]string{
			{"TRUNCATE loads; " + swapTables, "T loads"},
			{swapTables + "; TRUNCATE loads", "T loads"},
			{"CREATE SCHEMA archive; TRUNCATE accounts; ALTER TABLE accounts RENAME TO closed; ALTER TABLE closed SET SCHEMA archive", "T accounts"},
			{
				"TRUNCATE loads; " + swapTables + "; ALTER TABLE events RENAME id TO code; ALTER TABLE events RENAME amount TO id; INSERT INTO events VALUES (1, 2)",
				"T events, I events (code=1 id=2)",
			},
		} {
			require.Equal(f, []string{step[1]}, f.readChanges(step[0]), step[0])
		}
	})
}

func TestStreamResendsATableAfterACastThatChangesItsKeys(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("ALTER TABLE loads ALTER id TYPE text; INSERT INTO loads VALUES ('01234', 1)")
		for _, step := range [][2]string{
			{"varchar(4) USING id::varchar(4)", "T loads, I loads (amount=1 id=0123)"},
			{"varchar(8) USING id::varchar(3)", "T loads, I loads (amount=1 id=012)"},
			{"text USING id::int", "T loads, I loads (amount=1 id=12)"},
			{"varchar(2)", ""},
			{"varchar(9) USING id::varchar(9); DELETE FROM loads; INSERT INTO loads VALUES ('a', 1)", "D loads (id=12), I loads (amount=1 id=a)"},
			{"varchar(20) USING id::text; UPDATE loads SET id = 'b'", "D loads (id=a), I loads (amount=1 id=b)"},
			{"varchar(5); UPDATE loads SET id = 'c'", "D loads (id=b), I loads (amount=1 id=c)"},
			{"varchar(3) USING id::varchar(3); UPDATE loads SET id = 'd '", "D loads (id=c), I loads (amount=1 id=d )"},
			{"varchar(1)", "T loads, I loads (amount=1 id=d)"},
			{"text USING lower(id); UPDATE loads SET id = repeat('e', 64)", "D loads (id=d), I loads (amount=1 id=" + strings.Repeat("e", 64) + ")"},
			{"text USING id::name", "T loads, I loads (amount=1 id=" + strings.Repeat("e", 63) + ")"},
			{"numeric(6, 2) USING 1.25", "T loads, I loads (amount=1 id=1.25)"},
			{"numeric(9, 2); UPDATE loads SET id = 2.25", "D loads (id=1.25), I loads (amount=1 id=2.25)"},
			{"numeric(9, 1)", "T loads, I loads (amount=1 id=2.3)"},
		} {
			require.Equal(f, step[1], strings.Join(f.readChanges("ALTER TABLE loads ALTER id TYPE "+step[0]), "; "), step[0])
		}
	})
}

func TestStreamWithoutDeletesOrdersTheUpdatesOfUniqueKeys(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges(`CREATE UNIQUE INDEX ON loads ((amount % 10)) WHERE amount >= 0; INSERT INTO loads VALUES (1, 1), (2, 3), (3, 2), (4, -4);
			INSERT INTO items SELECT id, id, 0 FROM generate_series(24, 6000) id; COMMIT; ALTER PUBLICATION changes SET (publish = 'insert, update')`)
		require.Equal(f, []string{"U loads (amount=14 id=2), U loads (amount=13 id=3), U loads (amount=12 id=1)"}, f.readChanges(
			"UPDATE loads SET amount = 14 WHERE id = 2; UPDATE loads SET amount = 13 WHERE id = 3; UPDATE loads SET amount = 12 WHERE id = 1"))
		require.Equal(f, []string{"U loads (amount=-2 id=2), U loads (amount=4 id=1)"}, f.readChanges(
			"UPDATE loads SET amount = -2 WHERE id = 2; UPDATE loads SET amount = 4 WHERE id = 1"))
		f.readChanges("UPDATE items SET label = -1 - label; UPDATE items SET label = -label")
		f.readChanges("UPDATE items SET label = -1 WHERE id = 2; UPDATE items SET label = 3 WHERE id = 1; ALTER TABLE items DROP CONSTRAINT items_label_key")
		f.requireEqualTables(f.T, f.admin)
	})
}

func TestStreamOrdersUpdatesByAnIndexThatWasBuiltConcurrently(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO loads VALUES (1, 1), (2, 2); ALTER PUBLICATION changes SET (publish = 'insert, update')")
		f.admin.mustRunScript("CREATE UNIQUE INDEX CONCURRENTLY ON loads (amount)")
		require.Equal(f, []string{"U loads (amount=3 id=2), U loads (amount=2 id=1)"}, f.readChanges(
			"UPDATE loads SET amount = 3 WHERE id = 2; UPDATE loads SET amount = 2 WHERE id = 1"))
	})
}

// See journal/bugs/backup-and-replication/first-of-two-rewrites-sends-old-type.md.
func TestKnownBugFirstOfTwoRewritesHasTheOldTextOfAnotherColumn(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("ALTER TABLE loads ADD note text; INSERT INTO loads VALUES (1, 1, 'abc')")
		require.Equal(f, []string{"U loads (amount=2 id=1 note=abc)", "U loads (amount=2 id=1 note=3)"}, f.readChanges(
			"BEGIN; ALTER TABLE loads ALTER amount TYPE int USING 2; COMMIT; ALTER TABLE loads ALTER note TYPE int USING length(note)"))
	})
}

func TestOldRowHasAColumnThatIsDroppedBetweenWrites(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		require.Equal(f, []string{"D accounts (balance=0 id=1), U accounts (balance=0 id=2) (balance=0 id=2 note=a), I accounts (id=99)"}, f.readChanges(
			"DELETE FROM accounts WHERE id = 1; ALTER TABLE accounts DROP balance; INSERT INTO accounts VALUES (99); UPDATE accounts SET note = 'a' WHERE id = 2"))
		f.readChanges("ALTER TABLE accounts ADD level int; TRUNCATE accounts; INSERT INTO accounts VALUES (1, 'a', 1), (2, 'b', 2)")
		require.Equal(f, []string{"D accounts (id=1 level=1 note=a), D accounts (id=2 level=2 note=b)"}, f.readChanges(
			"DELETE FROM accounts WHERE id = 1; ALTER TABLE accounts DROP note; DELETE FROM accounts; ALTER TABLE accounts DROP level"))
		f.readChanges("ALTER TABLE accounts ADD note text; INSERT INTO accounts VALUES (1)")
		f.readChanges("INSERT INTO accounts VALUES (2)")
		require.Equal(f, []string{"D accounts (id=2), U accounts (id=1) (id=1 note=5)"}, f.readChanges(
			"DELETE FROM accounts WHERE id = 2; ALTER TABLE accounts DROP note; ALTER TABLE accounts ADD note int; UPDATE accounts SET note = 5"))
	})
}

func TestWriteOfNoRowDoesNotSendADroppedColumn(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		for _, write := range []string{
			"DELETE FROM accounts WHERE id = 99",
			"UPDATE accounts SET balance = balance + 1 WHERE id = 99",
			"INSERT INTO accounts VALUES (1, 1) ON CONFLICT DO NOTHING",
			"SAVEPOINT s; DELETE FROM accounts; ROLLBACK TO s",
		} {
			f.readChanges("ALTER TABLE accounts ADD legacy text")
			f.checkTransaction = func(messages []pgoutput.Message) error {
				for _, message := range messages {
					if message.Old != nil {
						assert.Len(f, message.Old, 3, write)
					}
				}
				return nil
			}
			f.admin.mustRunScript("BEGIN; " + write + "; ALTER TABLE accounts DROP legacy; UPDATE accounts SET balance = balance + 1 WHERE id = 1; COMMIT")
			require.NoError(f, f.catchUp(f.T, f.admin))
			f.requireEqualTables(f.T, f.admin)
		}
	})
}

func TestRewriteFailsIfItsPublicationLacksAMessage(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO loads VALUES (1, 1), (2, 2); INSERT INTO events VALUES (1, 1)")
		const convertKey = "ALTER TABLE loads ALTER id TYPE bigint USING id + 2 * (id / 2)"
		for _, step := range [][3]string{
			{"insert, update", convertKey, "0A000"},
			{"insert, truncate", convertKey, "0A000"},
			{"insert", "ALTER TABLE loads ALTER id TYPE text", "0A000"},
			{"insert", "ALTER TABLE loads DROP CONSTRAINT loads_pkey; " + convertKey + "; ALTER TABLE loads ADD PRIMARY KEY (id)", "0A000"},
			{"insert, update, delete", "ALTER TABLE events ALTER account TYPE numeric(5, 2)", "0A000"},
			{"insert, update, delete", "ALTER TABLE events ADD id serial PRIMARY KEY", "0A000"},
			{"insert, update, delete", "ALTER TABLE accounts ALTER balance TYPE int USING 1", "0A000"},
			{"insert, update", "ALTER TABLE loads ALTER id TYPE bigint USING id::bigint, ALTER amount TYPE int USING 2 * amount", ""},
			{"insert, update", "ALTER TABLE loads DROP CONSTRAINT loads_pkey; ALTER TABLE loads ALTER amount TYPE int USING 3; ALTER TABLE loads ADD PRIMARY KEY (id)", ""},
			{"insert, update", "ALTER TABLE events ALTER account TYPE numeric", ""},
			{"insert, update, delete", convertKey, ""},
			{"insert, truncate", "TRUNCATE loads; INSERT INTO loads VALUES (2, 2); " + convertKey, ""},
		} {
			f.readChanges("ALTER PUBLICATION changes SET (publish = '" + step[0] + "')")
			f.requireState(f.admin.conn, step[1], step[2])
			require.NoError(f, f.catchUp(f.T, f.admin), step[1])
			f.requireEqualTables(f.T, f.admin)
		}
	})
}

func TestRewrittenTableCannotTakeTheNameOfAnother(t *testing.T) {
	const swapTables = "; ALTER TABLE loads RENAME TO cargo; ALTER TABLE events RENAME TO loads; ALTER TABLE cargo RENAME TO events"
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO loads VALUES (1, 1); INSERT INTO events VALUES (5, 5); CREATE SCHEMA staging; CREATE TABLE staging.loads ()")
		f.readChanges("ALTER TABLE loads ADD total int GENERATED ALWAYS AS (2) STORED")
		for _, script := range []string{
			"ALTER TABLE loads ALTER id TYPE bigint USING id + 1" + swapTables,
			"ALTER TABLE loads ALTER id TYPE text" + swapTables,
			"ALTER TABLE events ADD id serial" + swapTables,
			swapTables + "; ALTER TABLE events ALTER amount TYPE int USING 0",
			"ALTER TABLE loads ALTER total DROP EXPRESSION, DROP CONSTRAINT loads_pkey, ADD PRIMARY KEY (amount)" + swapTables,
			"ALTER TABLE loads DROP CONSTRAINT loads_pkey" + swapTables + "; ALTER TABLE events ALTER total DROP EXPRESSION",
			"ALTER TABLE loads ALTER amount TYPE numeric; ALTER TABLE loads ADD note text" + swapTables,
			"ALTER TABLE loads ALTER amount TYPE int USING 0; ALTER SCHEMA staging RENAME TO archive; ALTER SCHEMA public RENAME TO staging",
		} {
			f.requireState(f.admin.conn, script, "0A000")
		}
		require.Empty(f, f.readChanges("ALTER TABLE loads ALTER amount TYPE numeric; ALTER TABLE events ADD PRIMARY KEY (account)"+swapTables))
		require.Empty(f, f.readChanges(swapTables))
		require.Equal(f, []string{"U loads (amount=2 id=1)"}, f.readChanges(
			"ALTER TABLE loads ALTER amount TYPE int USING 2; ALTER TABLE loads RENAME TO cargo; ALTER TABLE cargo RENAME TO loads"))
		f.requireState(f.admin.conn, "ALTER TABLE loads ALTER amount TYPE int USING 3; DROP TABLE events; ALTER TABLE loads RENAME TO events", "")
	})
}

func TestStreamOmitsANewPrimaryKeyThatChangesNoRow(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO events VALUES (2, NULL), (1, 3), (3, 1)")
		const addKey, dropKey = "ALTER TABLE events ADD PRIMARY KEY (account); ", "ALTER TABLE events DROP CONSTRAINT events_pkey; "
		require.Empty(f, f.readChanges(addKey))
		require.Len(f, f.readChanges(dropKey+"UPDATE events SET amount = 4 - amount"), 1)
		require.Len(f, f.readChanges("DELETE FROM events WHERE amount IS NULL; "+addKey), 1)
		f.requireEqualTables(f.T, f.admin)
		require.Empty(f, f.readChanges(dropKey))
		for _, operations := range []string{"insert, update, delete", "insert", "truncate"} {
			f.readChanges("ALTER PUBLICATION changes SET (publish = '" + operations + "')")
			for _, script := range []string{
				addKey, dropKey,
				"DELETE FROM events WHERE account < 0; " + addKey,
				"BEGIN; SAVEPOINT s; DELETE FROM events; ROLLBACK TO s; " + dropKey + "COMMIT",
				"ALTER TABLE events ADD note text; " + addKey,
				"ALTER TABLE events ALTER amount TYPE numeric; ALTER TABLE events ALTER amount TYPE int",
				"ALTER TABLE events DROP note, ADD tenant int NOT NULL DEFAULT 1; " + dropKey + "ALTER TABLE events ADD PRIMARY KEY (account, tenant)",
				dropKey + "ALTER TABLE events DROP tenant",
				"ALTER TABLE events ALTER amount TYPE numeric, ADD note text",
				"ALTER TABLE events DROP note, ALTER amount TYPE int",
			} {
				require.Empty(f, f.readChanges(script), "%s: %s", operations, script)
			}
			f.requireEqualTables(f.T, f.admin)
		}
	})
}

func TestRewriteDoesNotHideAnUpdateToADefault(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO loads VALUES (1, 1)")
		f.readChanges("ALTER TABLE loads ADD tenant int DEFAULT 1")
		require.Equal(f, []string{"U loads (amount=1 id=1 tenant=1)"}, f.readChanges("UPDATE loads SET tenant = 1; ALTER TABLE loads ALTER amount TYPE numeric"))
		require.Equal(f, []string{"T loads, I loads (amount=1 id=1 tenant=1)"}, f.readChanges(
			"UPDATE loads SET tenant = 1; ALTER TABLE loads DROP CONSTRAINT loads_pkey, ADD PRIMARY KEY (id, amount)"))
	})
}

func TestStreamWithoutUpdatesHasAReplacedRow(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("ALTER PUBLICATION changes SET (publish = 'insert, delete')")
		require.Equal(f, []string{"D items (id=1), I items (amount=7 id=1 label=1)"}, f.readChanges(
			"DELETE FROM items WHERE id = 1; INSERT INTO items VALUES (1, 1, 5); UPDATE items SET amount = 7 WHERE id IN (1, 2)"))
		f.readChanges("INSERT INTO accounts SELECT id, 0, repeat('x', 1000) FROM generate_series(100, 6000) id")
		f.readChanges("DELETE FROM accounts WHERE id >= 100; INSERT INTO accounts SELECT id, 1, repeat('y', 1000) FROM generate_series(100, 6000) id")
		require.False(f, slices.ContainsFunc(f.Tables["accounts"].ListRows(), func(row pgoutputtest.Row) bool { return strings.HasPrefix(row["note"], "x") }))
		require.Empty(f, f.readChanges("UPDATE accounts SET note = repeat('z', 1000)"))
	})
}

func TestKeyUpdateFailsAfterAConcurrentPublicationChange(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		mover, writer := f.connect(""), f.connect("")
		f.requireState(mover, "BEGIN; UPDATE items SET id = 99 WHERE id = 1", "")
		f.requireState(writer, "BEGIN; UPDATE items SET amount = 1 WHERE id = 2", "")
		f.admin.mustRunScript("ALTER PUBLICATION changes SET (publish = 'insert, update')")
		f.requireState(mover, "COMMIT", "40001")
		f.requireState(writer, "COMMIT", "")
	})
}

// The catalog changes as release 0.5.0 changed it.
func TestStreamKeepsTheRulesOfAnEarlierRelease(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("ALTER TABLE events ADD id int GENERATED ALWAYS AS (2 * account) STORED PRIMARY KEY; INSERT INTO loads VALUES (1, 1)")
		mustRun(f.T, f.cluster, func(txn kv.Txn) error {
			require.NoError(f, txn.LockCatalog(f.Context()))
			schema, err := catalog.Decode(txn.GetCatalog(), nil)
			require.NoError(f, err)
			loads, publication, allocations := schema.FindRelation(nil, "public", "loads").(*catalog.Table), schema.FindPublication("changes"), schema.GetAllocations()
			publication.OmitsGeneratedKeys, allocations.RecordsEarlierWrites = false, false
			publication.Members = slices.DeleteFunc(publication.Members, func(member catalog.PublicationMember) bool { return member.Object == loads.OID })
			for id, object := range map[kv.ObjectID]any{publication.GetObjectID(): publication, catalog.AllocationsID: allocations} {
				data, err := catalog.Encode(object)
				require.NoError(f, errors.Join(err, txn.WriteCatalog(f.Context(), id, data)))
			}
			return txn.Write(f.Context(), []kv.Mutation{{Key: table.AppendPrimaryKey(nil, loads, []types.Value{types.NewInt(1), types.Null})}})
		})
		require.Equal(f, []string{"D loads (id=1)", "I events (account=1 amount=1 id=2)"}, f.readChanges("INSERT INTO events VALUES (1, 1)"))
	})
}

func TestStreamOmitsAGeneratedColumnOfThePrimaryKey(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("ALTER TABLE events ADD id int GENERATED ALWAYS AS (2 * account) STORED PRIMARY KEY")
		require.Equal(f, []string{"I events (account=1 amount=1)", "D events (account=1 amount=1)"}, f.readChanges("INSERT INTO events VALUES (1, 1); COMMIT; DELETE FROM events"))
	})
}

func TestCommitFailsIfAStreamCannotSendItsRewrite(t *testing.T) {
	const moveKey = "ALTER TABLE loads DROP CONSTRAINT loads_pkey, ADD PRIMARY KEY (id, amount); "
	const convertType = "ALTER TABLE events ALTER account TYPE numeric; "
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("INSERT INTO events VALUES (1, 1); ALTER PUBLICATION changes SET (publish = 'insert')")
		require.Empty(f, f.readChanges("ALTER TABLE events ALTER account TYPE numeric(5, 1); ALTER TABLE events ALTER account TYPE int"))
		for _, step := range [][3]string{
			{"insert", "INSERT INTO loads VALUES (1, 1); " + moveKey, ""}, // The committed table is empty.
			{"insert", "ALTER TABLE loads DROP CONSTRAINT loads_pkey, ADD PRIMARY KEY (id)", ""},
			{"insert, update, delete", convertType + "UPDATE events SET amount = 2", "0A000"},
			{"insert", "ALTER TABLE events ADD PRIMARY KEY (account); UPDATE events SET amount = 3", "0A000"},
			{"truncate", "ALTER TABLE loads DROP CONSTRAINT loads_pkey; UPDATE loads SET amount = 4", "0A000"},
			{"insert, update, delete", "DELETE FROM loads; " + moveKey, "0A000"},
			{"insert, update, delete", moveKey + "UPDATE loads SET amount = amount", "0A000"},
			{"insert, update, delete", "UPDATE loads SET amount = amount + 1 WHERE id = 1; " + moveKey, "0A000"},
			{"insert, update, delete", "INSERT INTO loads VALUES (2, 2); " + moveKey + "DROP TABLE loads", "0A000"},
			{"insert, update, delete", "ALTER TABLE loads ALTER amount TYPE int USING 7; " + moveKey, "0A000"},
			{"insert, update, delete", "ALTER TABLE loads ALTER amount TYPE int USING 7; ALTER TABLE loads REPLICA IDENTITY FULL", "0A000"},
			{"insert, update, delete", convertType + "ALTER TABLE events ADD note text; INSERT INTO events VALUES (2, 2)", "0A000"},
			{"insert, delete", convertType + "DELETE FROM events", "0A000"},
			{"insert, delete", "ALTER TABLE accounts ALTER id TYPE int USING id + 100", "0A000"},
			{"insert, update, delete", convertType + "INSERT INTO events VALUES (2, 2)", ""},
			{"insert, update, delete", "ALTER TABLE loads DROP CONSTRAINT loads_pkey; UPDATE loads SET amount = 5; ALTER TABLE loads ADD PRIMARY KEY (id)", ""},
			{"insert, update, delete", "ALTER TABLE accounts ALTER id TYPE numeric", ""},
			{"insert, truncate", "UPDATE loads SET amount = 6; " + moveKey, ""},
		} {
			f.readChanges("ALTER PUBLICATION changes SET (publish = '" + step[0] + "')")
			f.admin.mustRunScript("BEGIN; " + step[1])
			f.requireState(f.admin.conn, "COMMIT", step[2])
			require.NoError(f, f.catchUp(f.T, f.admin), step[1])
			f.requireEqualTables(f.T, f.admin)
		}
	})
}

// The transactions change the catalog as a release without the check at the commit did.
func TestStreamRefusesARewriteThatNeedsAnUnpublishedOperation(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		for _, operations := range []string{"insert, update, delete", "insert", "truncate"} {
			f.admin.mustRunScript("INSERT INTO events VALUES (1, 1); ALTER PUBLICATION changes SET (publish = '" + operations + "')")
			mustRun(f.T, f.cluster, func(txn kv.Txn) error {
				require.NoError(f, txn.LockCatalog(f.Context()))
				schema, err := catalog.Decode(txn.GetCatalog(), nil)
				require.NoError(f, err)
				events, allocations := schema.FindRelation(nil, "public", "events").(*catalog.Table), schema.GetAllocations()
				events.Primary.ID = allocations.NextIndexID
				allocations.NextIndexID++
				if operations != "insert, update, delete" { // That publication has the deletes of the old rows.
					events.Primary.Group = allocations.NextGroupID
					allocations.NextGroupID++
				}
				for id, object := range map[kv.ObjectID]any{events.GetObjectID(): events, catalog.AllocationsID: allocations} {
					data, err := catalog.Encode(object)
					require.NoError(f, errors.Join(err, txn.WriteCatalog(f.Context(), id, data)))
				}
				return nil
			})
			require.ErrorContains(f, f.catchUp(f.T, f.admin), `cannot send the rewrite of table "events"`, operations)
			WaitUntil(f.T, "the slot is inactive", func() bool { return queryText(f.admin, "SELECT active FROM pg_replication_slots") == "f\n" })
			f.admin.mustRunScript("SELECT pg_replication_slot_advance('consumer', pg_current_wal_lsn())")
		}
	})
}

func TestStreamHasTheRowsOfACommitByReference(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.admin.mustRunScript("INSERT INTO accounts SELECT id, 0, repeat('x', 1000) FROM generate_series(100, 6000) id")
		require.Len(f, f.readChanges("DELETE FROM accounts WHERE id % 9 = 0; UPDATE accounts SET note = note || 'y'"), 2)
		f.requireEqualTables(f.T, f.admin)

		// The old rows of this small record exceed one batch.
		f.admin.mustRunScript("UPDATE accounts SET note = repeat('z', 1000000) WHERE id < 8")
		require.Len(f, f.readChanges("DELETE FROM accounts WHERE id < 24"), 2)
		f.requireEqualTables(f.T, f.admin)
	})
}

func TestSlotIsLostPastTheHistory(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: 8 * time.Second}, func(f *streamFixture) {
		const slotQuery = "SELECT wal_status FROM pg_replication_slots"
		require.Equal(f, "reserved\n", queryText(f.admin, slotQuery))
		f.admin.mustRunScript("DELETE FROM items")
		time.Sleep(10 * time.Second)
		require.Equal(f, "lost\n", queryText(f.admin, slotQuery))
		require.ErrorContains(f, f.catchUp(f.T, f.admin), "the replication slot is lost")
	})
}

func TestSlotNeedsAHistory(t *testing.T) {
	markParallel(t)
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		admin := startSQLClient(t, c)
		admin.mustRunScript("SELECT 1")
		_, err := admin.conn.Exec(t.Context(), "SELECT pg_create_logical_replication_slot('s', 'pgoutput')").ReadAll()
		require.Equal(t, "55000", getSQLState(err))
	})
}

func TestRepeatedDeleteSparesALaterSlotOfTheSameName(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		listNames := func() []string {
			objects, err := f.process.Store.List(f.Context(), layout.ReplicationDirectory)
			require.NoError(f, err)
			return collect.Map(objects, func(object objstore.Object) string { return object.Name })
		}
		before := listNames()
		f.admin.mustRunScript("SELECT pg_drop_replication_slot('consumer')")
		after := listNames()
		deleted := slices.DeleteFunc(before, func(name string) bool { return slices.Contains(after, name) })
		require.NotEmpty(f, deleted)
		f.admin.mustRunScript("SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
		require.NoError(f, f.process.Store.Delete(f.Context(), deleted))
		require.Equal(f, []string{"D items (id=1)"}, f.readChanges("DELETE FROM items WHERE id = 1"))
	})
}

func TestSlotHasOneConsumerThroughAnyProxy(t *testing.T) {
	runWithStream(t, Options{NodeCount: 2, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		first := f.cluster.StartProxy()
		stalled, err := f.process.connectAs(f.Context(), first, "replication=database")
		require.NoError(f, err)
		require.NoError(f, startStream(f.Context(), stalled, 0))
		f.admin.mustRunScript("DELETE FROM items WHERE id = 1")
		require.Equal(f, "55006", getSQLState(f.catchUp(f.T, f.admin)))
		f.requireState(f.connect(""), "SELECT pg_drop_replication_slot('consumer')", "55006")

		first.Kill(true)
		WaitUntil(f.T, "the slot is inactive", func() bool { return queryText(f.admin, "SELECT active FROM pg_replication_slots") == "f\n" })
		require.Equal(f, []string{"D items (id=1)"}, f.readChanges("SELECT 1"))
	})
}

func TestReplicationRefusesInvalidRequests(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		const start = "START_REPLICATION SLOT consumer LOGICAL 0/0 (proto_version '1', publication_names 'changes')"
		f.admin.mustRunScript("CREATE ROLE app LOGIN CREATEROLE PASSWORD 'simulated'; CREATE ROLE reader LOGIN REPLICATION PASSWORD 'simulated'; GRANT CREATE ON DATABASE spate TO app")
		app := f.connect("replication=database user=app dbname=spate")
		for _, statement := range []string{
			"IDENTIFY_SYSTEM", start, "CREATE_REPLICATION_SLOT other LOGICAL pgoutput", "DROP_REPLICATION_SLOT consumer",
			"SELECT pg_drop_replication_slot('consumer')", "SELECT pg_create_logical_replication_slot('other', 'pgoutput')", "CREATE ROLE other REPLICATION",
			"CREATE PUBLICATION other FOR ALL TABLES", "CREATE PUBLICATION other FOR TABLE items", "CREATE PUBLICATION other FOR TABLES IN SCHEMA public",
			"ALTER PUBLICATION changes DROP TABLE items", "DROP PUBLICATION changes",
		} {
			f.requireState(app, statement, "42501")
		}
		reader := f.connect("replication=database user=reader dbname=spate")
		for _, step := range [][2]string{
			{"IDENTIFY_SYSTEM;", ""},
			// Debezium runs these when it starts.
			{"select (case pg_is_in_recovery() when 't' then '0'::xid8 else pg_current_xact_id() end)", ""},
			{"select (case pg_is_in_recovery() when 't' then pg_last_wal_receive_lsn() else pg_current_wal_lsn() end); SHOW wal_level", ""},
			{"CREATE_REPLICATION_SLOT consumer LOGICAL pgoutput", "42710"},
			{`CREATE_REPLICATION_SLOT "../x" LOGICAL pgoutput`, "42602"},
			{"CREATE_REPLICATION_SLOT other LOGICAL wal2json", "0A000"},
			{"CREATE_REPLICATION_SLOT other PHYSICAL", "0A000"},
			{"CREATE_REPLICATION_SLOT other LOGICAL pgoutput (TWO_PHASE)", "0A000"},
			{"CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')", "25000"},
			{"CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'export'", "42601"},
			{`CREATE_REPLICATION_SLOT "other" TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT`, ""},
			{"DROP_REPLICATION_SLOT other", ""},
			{"DROP_REPLICATION_SLOT other", "42704"},
			{"BASE_BACKUP", "0A000"},
			{strings.Replace(start, ")", ", origin 'none')", 1), "0A000"},
			{"SELECT pg_replication_slot_advance('consumer', '0/1')", "55000"},
			{strings.Replace(start, "changes", `changes, "Missing"`, 1), "42704"},
			{strings.Replace(start, "0/0", "7FFFFFFF/0", 1), "22023"},
			{strings.Replace(start, "'1'", "'5'", 1), "0A000"},
			{"START_REPLICATION SLOT consumer LOGICAL 0/0", "22023"},
		} {
			f.requireState(reader, step[0], step[1])
			require.EqualValues(f, 'I', reader.TxStatus(), step[0])
		}
		other := f.connect("replication=database dbname=postgres")
		f.requireState(other, start, "42704")
		f.requireState(other, "CREATE PUBLICATION changes", "")
		f.requireState(other, start, "55000")
		require.Equal(f, "1\n", queryText(f.admin, "SELECT count(*) FROM pg_publication"))
		f.requireState(f.admin.conn, "CREATE PUBLICATION other FOR TABLE items WHERE (id > 0)", "0A000")
		f.requireState(f.admin.conn, "ALTER TABLE items SET UNLOGGED", "55000")
	})
}

func TestImportedSnapshotHasTheRowsOfItsExporter(t *testing.T) {
	runWithStream(t, Options{NodeCount: 3, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		exporter, importer := f.connect(""), f.connect("")
		f.requireState(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ", "")
		id, err := queryColumn(f.Context(), exporter, "SELECT pg_export_snapshot()", 0)
		require.NoError(f, err)
		for range 10 {
			f.admin.mustRunScript("UPDATE items SET amount = amount + 1")
			time.Sleep(time.Second)
		}
		begin := "BEGIN; SET TRANSACTION SNAPSHOT '" + id + "'; "
		f.requireState(importer, begin, "")
		for _, conn := range []*pgconn.PgConn{exporter, importer} {
			sum, err := queryColumn(f.Context(), conn, "SELECT sum(amount) FROM items", 0)
			require.NoError(f, err)
			require.Equal(f, "0", sum)
		}
		for _, step := range [][2]string{
			{"DELETE FROM items", "25006"},
			{"BEGIN; SELECT 1; SET TRANSACTION SNAPSHOT '" + id + "'", "25001"},
			{"BEGIN; SET TRANSACTION SNAPSHOT 'x'", "22023"},
			{"BEGIN; SET TRANSACTION SNAPSHOT '7" + id[1:] + "'; SELECT 1", "42704"},
			{"TRUNCATE items", ""},
			{begin + "SELECT * FROM items", "40001"},
		} {
			if step[1] == "" {
				f.requireState(exporter, "COMMIT", "")
			}
			f.requireState(importer, step[0], step[1])
			f.requireState(importer, "ROLLBACK", "")
		}
	})
}
