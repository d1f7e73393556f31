package proxy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFirstKeyMayComeLate(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for id := 0; id < 100; id += 20 {
			execute(t, conn, fmt.Sprintf("SELECT pg_sleep(3); UPDATE counters SET total = 1 WHERE id = %d", id))
		}
	})
}

func TestRedirectionWastesNoSerialValue(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for index := range 8 {
			execute(t, conn, fmt.Sprintf("CREATE TABLE numbered%d (id int PRIMARY KEY, number serial)", index))
			assert.EqualValues(t, 1, queryInteger(t, conn, fmt.Sprintf("INSERT INTO numbered%d VALUES (%d) RETURNING number", index, 12*index)))
		}
	})
}

// This test is expected to fail: it passes while its bug shows. See journal/bugs/sequences/serial-inserts-skip-values.md.
func TestKnownBugRedirectedInsertsSkipSerialValues(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		const firstID, rowCount = 1_000_000, 40
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, fmt.Sprintf("CREATE TABLE orders (id bigserial PRIMARY KEY); ALTER SEQUENCE orders_id_seq RESTART %d", firstID))
		lastID := int64(firstID - 1)
		for range rowCount {
			id := queryInteger(t, conn, "INSERT INTO orders DEFAULT VALUES RETURNING id")
			require.Contains(t, []int64{lastID + 1, lastID + 2}, id)
			lastID = id
		}
		require.GreaterOrEqual(t, lastID, int64(firstID+rowCount), "no value was skipped")
	})
}

func TestLateFirstKeyCausesNoSecondRun(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for index, prefix := range []string{"", "BEGIN; SELECT 1"} {
			for id := 0; id < 100; id += 40 {
				execute(t, conn, prefix)
				start := time.Now()
				execute(t, conn, fmt.Sprintf("INSERT INTO events SELECT %d, %d FROM pg_sleep(2) AS shape_%[1]d_%[2]d", id, index))
				assert.Less(t, time.Since(start), 3*time.Second, "virtual time")
				execute(t, conn, "COMMIT")
			}
		}
	})
}

func TestTimeoutExcludesRedirectedRun(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		createSpreadTable(t, p, p.connect(t))
		conn := p.connectWith(t, "statement_timeout=650")
		for id := 0; id < 100; id += 10 {
			execute(t, conn, fmt.Sprintf("INSERT INTO events SELECT %d, 0 FROM pg_sleep(0.35) AS shape_%[1]d", id))
		}
		assert.Positive(t, p.counters.Redirects.Load())
	})
}

func TestLateWriteOfQueryCausesNoSecondRun(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn, other := p.connect(t), p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "CREATE FUNCTION add_one(int) RETURNS bigint LANGUAGE sql AS 'UPDATE counters SET total = total + 1 WHERE id = $1 RETURNING total'")
		start := time.Now()
		execute(t, conn, "CREATE FUNCTION read_slowly() RETURNS void STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2); END'")
		execute(t, conn, "SELECT read_slowly(); SELECT add_one(1)")
		assert.Less(t, time.Since(start), 3*time.Second, "virtual time")

		retried := startStatement(t, conn, "SELECT total, read_slowly() FROM counters WHERE id = 99; SELECT add_one(1)")
		execute(t, other, "SELECT add_one(99)")
		assert.NoError(t, <-retried)
		assert.EqualValues(t, 2, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 1"))
	})
}
