package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailedStatementThatIsRetriedKeepsEarlierWrites(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		const addEvent = "INSERT INTO events SELECT 1, coalesce(max(token), 0) + 1 FROM events WHERE id = 1"
		first, second := p.connect(t), p.connectWith(t, "spate.provisional_reads=on")
		createSpreadTable(t, p, first)
		execute(t, first, "BEGIN; UPDATE counters SET total = 1 WHERE id IN (3, 50, 99); "+addEvent)
		execute(t, second, "BEGIN; UPDATE counters SET total = 1 WHERE id = 2")
		committed := startStatement(t, second, addEvent+"; COMMIT")
		execute(t, first, "COMMIT")
		expected := int64(1)
		if err := <-committed; err != nil {
			requireCode(t, "40001", err)
			expected = 0
		}
		assert.Equal(t, expected, queryInteger(t, first, "SELECT total FROM counters WHERE id = 2"))
		assert.Equal(t, expected, queryInteger(t, first, "SELECT count(*) FROM events WHERE token = 2"))
	})
}

func TestErrorOfSpeculationIsRetried(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, `CREATE FUNCTION add_counter(code text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
			BEGIN INSERT INTO counters VALUES (99, 0); EXCEPTION WHEN unique_violation THEN RETURN 'exists'; END;
			RAISE USING ERRCODE = code; END $$`)
		for _, code := range []string{"P0001"} {
			execute(t, conn, "BEGIN; UPDATE counters SET total = 1 WHERE id = 1")
			assert.Equal(t, "exists", queryText(t, conn, "SELECT add_counter('"+code+"')"))
			execute(t, conn, "COMMIT")
			assert.EqualValues(t, 1, queryInteger(t, conn, "UPDATE counters SET total = 0 WHERE id = 1 RETURNING old.total"))
		}
	})
}

func TestRetryRestoresSequenceState(t *testing.T) {
	for name, statements := range map[string][2]string{"transaction": {"", ""}, "statement": {"BEGIN; SELECT 1", "COMMIT"}} {
		t.Run(name, func(t *testing.T) {
			runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
				conn, other := p.connect(t), p.connect(t)
				createSpreadTable(t, p, conn)
				execute(t, conn, "CREATE SEQUENCE orders; CREATE SEQUENCE lines START 500; SELECT nextval('orders')")
				execute(t, conn, statements[0])
				completed := startStatement(t, conn, `INSERT INTO events SELECT total, lastval() FROM counters WHERE id = 1;
					SELECT nextval('lines'), pg_sleep(2); UPDATE counters SET total = total * 2 WHERE id = 1`)
				execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1")
				require.NoError(t, <-completed)
				execute(t, conn, statements[1])
				assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT token FROM events WHERE id = 7"))
				assert.GreaterOrEqual(t, queryInteger(t, conn, "SELECT lastval()"), int64(500))
			})
		})
	}
}
