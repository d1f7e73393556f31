package proxy_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/pgtest"
)

// retryGrammar yields requests with effects outside rows. Each reads the counter first, and writes it after PAUSE.
// A key has one mode and level, since a mixed use gives 0A000.
const retryGrammar = `request: <body> | BEGIN; <body>; COMMIT | BEGIN; <body>; ROLLBACK
body: SELECT total FROM counters WHERE id = 1; <step>; <step>; <step>; PAUSE; UPDATE counters SET total = total * 2 % 1000 WHERE id = 1 RETURNING total; <effect>
step: <effect> | <effect> | <effect> | SET LOCAL app.step = 2 | DO $$ BEGIN PERFORM <call>; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END $$
effect: SELECT <call> | SELECT <call> | NOTIFY events, '<key>'
call: pg_advisory_lock(<key>) | pg_advisory_lock_shared(3) | pg_try_advisory_lock(<key>) | pg_advisory_xact_lock(4) | pg_advisory_unlock(1)
call: pg_notify('events', '<key>') | pg_notify('events', (SELECT total::text FROM counters WHERE id = 1))
key: 1 | 2
`

// retryClient runs the requests of retryGrammar, and listens for their notifications.
type retryClient struct {
	conn     *pgconn.PgConn
	payloads []string
}

func (c *retryClient) addNotification(_ *pgconn.PgConn, notification *pgconn.Notification) {
	c.payloads = append(c.payloads, notification.Payload)
}

// runRequest returns the outcome of request, its notifications, and the number of times that the session then holds each lock.
func (c *retryClient) runRequest(t *testing.T, request string) []string {
	c.payloads = nil
	require.NoError(t, c.conn.Exec(t.Context(), "SELECT pg_advisory_lock(1) FROM generate_series(1, 5)").Close())
	outcome := getOutcome(t, c.conn, request)
	lockCounts := getOutcome(t, c.conn, `SELECT count(*) FILTER (WHERE pg_advisory_unlock(key)), count(*) FILTER (WHERE pg_advisory_unlock_shared(key))
		FROM generate_series(1, 3) key, generate_series(1, 10) GROUP BY key ORDER BY key`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, c.conn.Exec(ctx, "NOTIFY events, 'end'").Close(), "after %s with the outcome %s", request, outcome)
	for len(c.payloads) == 0 || c.payloads[len(c.payloads)-1] != "end" {
		require.NoError(t, c.conn.WaitForNotification(ctx))
	}
	return append([]string{outcome, lockCounts}, c.payloads...)
}

// Another session increments the counter during the pause of each request. The results are those of PostgreSQL, where that
// increment precedes the request, only if the server runs the request again.
func TestGeneratedRetriesMatchPostgres(t *testing.T) {
	const setup = "CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0); LISTEN events"
	const increment = "UPDATE counters SET total = total + 1 WHERE id = 1"
	reference, config := &retryClient{}, pgtest.CreateDatabase(t)
	config.OnNotification = reference.addNotification
	reference.conn = pgtest.ConnectConfig(t, config)
	require.NoError(t, reference.conn.Exec(t.Context(), setup).Close())
	rules, random := parseGrammar(retryGrammar), rand.New(rand.NewPCG(*sessionSeed, 0))
	requests, expected := make([]string, *sessionCount*2), make([][]string, *sessionCount*2)
	for index := range requests {
		requests[index] = rules.expand(random, "<request>", map[string]string{})
		require.NoError(t, reference.conn.Exec(t.Context(), increment).Close())
		expected[index] = reference.runRequest(t, strings.Replace(requests[index], "PAUSE", "SELECT pg_sleep(0)", 1))
	}
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		client, config, other := &retryClient{}, p.newConfig(t, ""), p.connect(t)
		config.OnNotification = client.addNotification
		var err error
		client.conn, err = pgconn.ConnectConfig(t.Context(), &config.Config)
		require.NoError(t, err)
		require.NoError(t, client.conn.Exec(t.Context(), setup).Close())
		for index, request := range requests {
			incremented := make(chan error, 1)
			time.AfterFunc(time.Second, func() { incremented <- other.PgConn().Exec(t.Context(), increment).Close() })
			actual := client.runRequest(t, strings.Replace(request, "PAUSE", "SELECT pg_sleep(2)", 1))
			require.NoError(t, <-incremented)
			assert.Equal(t, expected[index], actual, request)
		}
	})
}
