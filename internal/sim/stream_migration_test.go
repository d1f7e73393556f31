package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/history"
	"spate/internal/protocol/pgoutput/pgoutputtest"
)

func TestStreamHasANewTableThatReplacesAnotherUnderItsFirstName(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		const load, swap = "CREATE TABLE next (LIKE events); INSERT INTO next TABLE events; ", "DROP TABLE events; ALTER TABLE next RENAME TO events"
		f.readChanges("INSERT INTO events VALUES (1, 1); DROP PUBLICATION changes; CREATE PUBLICATION changes FOR ALL TABLES")
		for _, step := range [][2]string{
			{load + swap, "I next (account=1 amount=1)"},
			{load + swap + "; ALTER TABLE events ADD PRIMARY KEY (account); INSERT INTO events VALUES (2, 2)", "I next (account=1 amount=1), I next (account=2 amount=2)"},
			{"INSERT INTO events VALUES (3, 3)", "I events (account=3 amount=3)"},
			{"CREATE TABLE draft AS SELECT 1 AS id; ALTER TABLE draft RENAME TO next", "I next (id=1)"},
		} {
			f.Tables["next"] = &pgoutputtest.Table{}
			require.Equal(f, []string{step[1]}, f.readChanges(step[0]), step[0])
		}
	})
}

func TestNewTableIsWrittenAfterItIsRenamedAndPublished(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.Tables["next"] = &pgoutputtest.Table{}
		require.Equal(f, []string{"I next (id=1), I next (id=2)"}, f.readChanges(`CREATE TABLE next AS SELECT 1 AS id; DROP TABLE events;
			ALTER TABLE next RENAME TO events; ALTER PUBLICATION changes ADD TABLE events; INSERT INTO events VALUES (2)`))
	})
}

func TestStreamHasTheLabelsAndColumnsOfAWriteAsTheyWereThen(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		f.readChanges("CREATE TYPE tier AS ENUM ('a', 'b'); ALTER TABLE loads ADD tiers tier[], ADD twice int GENERATED ALWAYS AS (2 * id) STORED")
		for _, step := range [][2]string{
			{"INSERT INTO loads VALUES (1, 1, '{a,b}'); ALTER TYPE tier RENAME VALUE 'b' TO 'c'; ALTER TYPE tier RENAME VALUE 'a' TO 'b'", "I loads (amount=1 id=1 tiers={a,b})"},
			{"ALTER TYPE tier RENAME VALUE 'b' TO 'a'; INSERT INTO loads VALUES (2, 2, '{a}'); ALTER TYPE tier RENAME VALUE 'a' TO 'd'", "I loads (amount=2 id=2 tiers={a})"},
			{"DELETE FROM loads WHERE id = 1; ALTER TYPE tier RENAME VALUE 'd' TO 'e'; UPDATE loads SET amount = 3", "D loads (id=1), U loads (amount=3 id=2 tiers={e})"},
			{"UPDATE loads SET amount = 4; ALTER TABLE loads ALTER twice DROP EXPRESSION", "U loads (amount=4 id=2 tiers={e})"},
			{"INSERT INTO events VALUES (1, 1); ALTER TABLE events ADD level int DEFAULT 1; ALTER TABLE events DROP level", "I events (account=1 amount=1)"},
		} {
			require.Equal(f, step[1], strings.Join(f.readChanges(step[0]), "; "), step[0])
		}
	})
}

func TestStalledConsumerDelaysNoCommit(t *testing.T) {
	runWithStream(t, Options{NodeCount: 1, HistoryPeriod: history.DefaultPeriod}, func(f *streamFixture) {
		measureCommits := func() time.Duration {
			start := time.Now()
			for range 50 {
				f.admin.mustRunScript("UPDATE accounts SET balance = balance + 1, note = repeat('x', 4000)")
			}
			return time.Since(start)
		}
		withoutConsumer := measureCommits()
		require.NoError(f, startStream(f.Context(), f.connect("replication=database"), 0))
		require.Less(f, measureCommits(), withoutConsumer*5/4)
	})
}
