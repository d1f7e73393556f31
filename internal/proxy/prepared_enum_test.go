package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// PostgreSQL agrees once it analyzes the statement again.
func TestPreparedEnumLiteralResolvesAgainAfterRename(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "CREATE TYPE state AS ENUM ('free', 'held'); CREATE TABLE seats (id int, status state); INSERT INTO seats VALUES (1, 'free'), (2, 'held')")
		execute(t, conn, "PREPARE find_seat AS SELECT id FROM seats WHERE status = 'free'")
		require.EqualValues(t, 1, queryInteger(t, conn, "EXECUTE find_seat"))
		execute(t, conn, "ALTER TYPE state RENAME VALUE 'free' TO 'open'; ALTER TYPE state RENAME VALUE 'held' TO 'free'")
		assert.EqualValues(t, 2, queryInteger(t, conn, "EXECUTE find_seat"))
	})
}
