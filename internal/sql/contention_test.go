package sql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql"
)

func TestStatementsLockAtTheirFirstRead(t *testing.T) {
	c := newClient(t, sql.Options{}, ticketSchema...)
	c.mustRun(t, "CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 7; END'")
	for text, expected := range map[string]string{
		"WITH s AS (INSERT INTO seats VALUES (99, 1)) UPDATE sections SET price = 1 WHERE id = 1":  "Get exclusive, Write",
		"WITH s AS (DELETE FROM sections WHERE id = 1) UPDATE sections SET price = 1 WHERE id = 1": "Get exclusive, Get exclusive, Write",
		"UPDATE sections SET price = get_price() WHERE id = 1":                                     "Get exclusive, Get exclusive, Write",
		"UPDATE sections SET price = 1 WHERE rank = 1 AND price = 50":                              "Get, Get exclusive, Write",
	} {
		assert.Equal(t, expected, c.recordCalls(t, text).formatCalls(), text)
	}
}

func TestClaimCostsTheSameAtAnyNumberOfClaimers(t *testing.T) {
	for name, due := range map[string]string{"int": "g", "timestamptz": "to_timestamp(g)"} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
				c.mustRun(t, "CREATE TABLE job (id int PRIMARY KEY, due "+name+")")
				c.mustRun(t, "CREATE INDEX ON job (due)")
				c.mustRun(t, "INSERT INTO job SELECT -g, "+due+" FROM generate_series(0, 200) g")
				holder := c.begin()
				defer holder.Rollback()
				require.Nil(t, c.runIn(holder, "SELECT FROM job WHERE id = 0 FOR UPDATE").err)
				var firstCallCount int
				for number := 1; number <= 40; number++ {
					txn := &recordingTxn{Txn: c.begin()}
					defer txn.Rollback()
					require.Equal(t, []string{fmt.Sprint(-number)}, c.runIn(txn, "SELECT id FROM job ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED").rows)
					if number == 1 {
						firstCallCount = len(txn.calls)
					}
					require.Len(t, txn.calls, firstCallCount)
				}
				holder.SetLockTimeout(time.Second)
				require.Nil(t, c.runIn(holder, "DELETE FROM job WHERE id IN (0, -41)").err, "a claimer holds an entry that it did not return")
			})
		})
	}
}

func TestRejectedRowsCauseNoConflict(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE dose (pharmacy int, day int, patient int, amount int, PRIMARY KEY (pharmacy, day, patient))")
		transactions := []kv.Txn{c.begin(), c.begin()}
		for _, format := range []string{"SELECT sum(amount) FROM dose WHERE pharmacy = 1 AND day > 0 AND patient = %d", "INSERT INTO dose VALUES (1, 1, %d, 5)"} {
			for patient, txn := range transactions {
				require.Nil(t, c.runIn(txn, fmt.Sprintf(format, patient)).err)
			}
		}
		for _, txn := range transactions {
			require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
		}

		c.mustRun(t, "CREATE UNIQUE INDEX ON dose (patient)")
		txn := c.begin()
		defer txn.Rollback()
		require.Equal(t, "UPDATE 0", c.runIn(txn, "UPDATE dose SET amount = 0 WHERE patient = 1 AND amount > 5").tag)
		require.Equal(t, "UPDATE 0", c.runIn(txn, "UPDATE dose SET amount = 0 WHERE (pharmacy, day, patient) = (1, 1, 1) AND amount > 5").tag)
		c.mustRun(t, "SELECT FROM dose WHERE (pharmacy, day, patient) = (1, 1, 1) FOR UPDATE NOWAIT")
	})
}

func TestJoinedCounterUpdatesDoNotWaitForEachOther(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		for _, statement := range ticketSchema {
			c.mustRun(t, statement)
		}
		transactions := []kv.Txn{c.begin(), c.begin()}
		for index, txn := range transactions {
			txn.SetLockTimeout(time.Second)
			result := c.runIn(txn, fmt.Sprintf(`WITH freed AS (DELETE FROM seats WHERE section IN (1, 2) AND seat = %d RETURNING section)
				UPDATE sections SET available = available + total FROM (SELECT section, count(*) AS total FROM freed GROUP BY 1) t WHERE id = section`, index+1))
			require.Nil(t, result.err)
			assert.Equal(t, "UPDATE 2", result.tag)
		}
		for _, txn := range transactions {
			require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
		}
		assert.Equal(t, []string{"12"}, c.mustRun(t, `WITH added AS (UPDATE sections SET available = available + 1 WHERE id = 1 RETURNING id)
			SELECT (SELECT available FROM sections WHERE id = added.id) FROM added`), "a statement does not see its own addition")
	})
}
