package proxy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// formatPipeline returns the messages that run statements, in the format of TestTranscripts.
func formatPipeline(statements ...string) string {
	return "P - " + strings.Join(statements, " | B - - | E - | P - ") + " | B - - | E -"
}

func TestTransactionWithCommandIsReplayed(t *testing.T) {
	const (
		record = "insert into events select id, total from counters where id in (1, 99)"
		sleep  = "select 1 from pg_sleep(2)"
		update = "update counters set total = total * 2 + 1 where id in (1, 99)"
	)
	requests := map[string]string{
		"query string":      "Q insert into events values (0, 0); commit; " + record + "; set local app.step = 2; " + sleep + "; " + update,
		"implicit pipeline": formatPipeline("insert into events values (0, 0)", "commit", record, "set app.step = 2", sleep, update) + " | S",
		"explicit pipeline": formatPipeline("begin", "insert into events values (0, 0)", "commit", "begin") + " | B - earlier | E - | CS earlier | P earlier " +
			record + " | B named earlier | E named | " + formatPipeline("savepoint a", "prepare kept as select", "deallocate earlier", "declare own cursor for select 1", "fetch own", "close own") + " | " +
			formatPipeline(sleep, "show timezone", update, "release a", "commit") + " | S",
	}
	faults := map[string]func(*testing.T, *testProxy){
		"conflict": func(t *testing.T, p *testProxy) {
			execute(t, p.connect(t), "UPDATE counters SET total = 7 WHERE id = 1")
		},
		"lost first owner": func(t *testing.T, p *testProxy) { findOwner(t, p, 1).Process.Kill(false) },
		"lost last owner":  func(t *testing.T, p *testProxy) { findOwner(t, p, 99).Process.Kill(false) },
	}
	for requestName, request := range requests {
		runWithFault := func(t *testing.T, inject func(*testing.T, *testProxy)) (transcript string) {
			runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
				conn, observer := p.connect(t), p.connect(t)
				createSpreadTable(t, p, conn)
				execute(t, conn, "PREPARE earlier AS SELECT 5")
				time.AfterFunc(time.Second, func() { inject(t, p) })
				transcript = runScript(t, conn.PgConn(), "> "+request+"\n", 10*time.Second)
				assert.EqualValues(t, 3, queryInteger(t, observer, "SELECT count(*) FROM events"))
				assert.EqualValues(t, 2, queryInteger(t, observer, "SELECT count(*) FROM events JOIN counters USING (id) WHERE total = token * 2 + 1"))
			})
			return transcript
		}
		expected := runWithFault(t, func(*testing.T, *testProxy) {})
		for faultName, inject := range faults {
			t.Run(requestName+"/"+faultName, func(t *testing.T) { assert.Equal(t, expected, runWithFault(t, inject)) })
		}
	}
}

func TestQueryStringThatStartsWithPrepareIsReplayed(t *testing.T) {
	const statements = `INSERT INTO events SELECT id, total FROM counters WHERE id = 1; SET LOCAL app.step = 2;
		SELECT pg_sleep(2); UPDATE counters SET total = total * 2 WHERE id = 1; COMMIT`
	for _, prefix := range []string{
		"BEGIN; PREPARE added AS SELECT 3; ",
		"PREPARE other AS SELECT 2; DEALLOCATE other; PREPARE added AS SELECT 3; BEGIN; ",
		"PREPARE added AS SELECT 3; DEALLOCATE earlier; PREPARE earlier AS SELECT 5; ",
		"PREPARE other AS SELECT 2; INSERT INTO events VALUES (2, 0); COMMIT; PREPARE added AS SELECT 3; DELETE FROM events WHERE id = 2; ",
	} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn, other := p.connect(t), p.connect(t)
			createSpreadTable(t, p, conn)
			execute(t, conn, "PREPARE earlier AS SELECT 5")
			time.AfterFunc(time.Second, func() { execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1") })
			results, err := conn.PgConn().Exec(t.Context(), prefix+statements).ReadAll()
			require.NoError(t, err, prefix)
			assert.Len(t, results, strings.Count(prefix+statements, ";")+1)
			assert.Equal(t, "7", queryText(t, conn, "SELECT string_agg(token::text, ',') FROM events"))
			assert.EqualValues(t, 14, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 1"))
			assert.EqualValues(t, 3, queryInteger(t, conn, "EXECUTE added"))
			assert.EqualValues(t, 5, queryInteger(t, conn, "EXECUTE earlier"))
		})
	}
}

func TestReplayedPipelineTakesSessionLockOnce(t *testing.T) {
	for lockID, expectedCount := range map[int]int64{6: 2, 7: 1} { // The session already holds the lock 6.
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn, other := p.connect(t), p.connect(t)
			createSpreadTable(t, p, conn)
			execute(t, conn, "CREATE SEQUENCE attempts; SELECT pg_advisory_lock(6)")
			time.AfterFunc(time.Second, func() { execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1") })
			var pipeline pgconn.Batch
			for _, statement := range []string{
				"SELECT total, nextval('attempts') FROM counters WHERE id = 1", fmt.Sprintf("SELECT pg_advisory_lock(%d)", lockID),
				"SHOW timezone", "SELECT pg_sleep(2)", "UPDATE counters SET total = total * 2 WHERE id = 1",
			} {
				pipeline.ExecParams(statement, nil, nil, nil, nil)
			}
			require.NoError(t, conn.PgConn().ExecBatch(t.Context(), &pipeline).Close())
			require.Greater(t, queryInteger(t, conn, "SELECT currval('attempts')"), int64(1), "the pipeline must have been replayed")
			assert.EqualValues(t, 14, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 1"))

			tryLock := fmt.Sprintf("SELECT pg_try_advisory_lock(%d)::int", lockID)
			assert.Zero(t, queryInteger(t, other, tryLock))
			unlock := fmt.Sprintf("SELECT count(*) FILTER (WHERE pg_advisory_unlock(%d + 0 * n)) FROM generate_series(1, 9) n", lockID)
			assert.Equal(t, expectedCount, queryInteger(t, conn, unlock))
			assert.EqualValues(t, 1, queryInteger(t, other, tryLock))
		})
	}
}

func TestPipelineWithLastingEffectIsNotReplayed(t *testing.T) {
	for _, messages := range []string{"H", formatPipeline("close held"), formatPipeline("fetch held"), formatPipeline("select pg_advisory_unlock(7)", "show timezone"), "E held 1"} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn, other := p.connect(t), p.connect(t)
			createSpreadTable(t, p, conn)
			execute(t, conn, "DECLARE held CURSOR WITH HOLD FOR VALUES (1), (2); SELECT pg_advisory_lock(7)")
			time.AfterFunc(time.Second, func() { execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1") })
			script := "> " + formatPipeline("select total from counters where id = 1") + " | " + messages + " | " +
				formatPipeline("select pg_sleep(2)", "update counters set total = total * 2 where id = 1") + " | S\n"
			assert.Contains(t, runScript(t, conn.PgConn(), script, 10*time.Second), "ERROR[40001]")
		})
	}
}
