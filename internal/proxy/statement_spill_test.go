package proxy_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/proxy"
)

func formatLongStatement(length int) string {
	return "SELECT length('" + strings.Repeat("x", length) + "')"
}

func TestLongUnnamedStatementLeavesMemoryBetweenRequests(t *testing.T) {
	runWithMemoryUsage(t, 1, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		usagePercent.Store(70)
		var conns []*pgx.Conn
		for index := range 20 {
			conns = append(conns, p.connect(t))
			_, err := conns[index].PgConn().Prepare(t.Context(), "", formatLongStatement(1_000_000+index), nil)
			require.NoError(t, err)
		}
		for range 2 {
			for index, conn := range conns {
				assert.Contains(t, sendRequest(t, conn, "DS - | B - - | E -"), fmt.Sprint(1_000_000+index))
			}
		}
		retainedBytes := measureHeap()
		for _, conn := range conns {
			assert.Contains(t, sendRequest(t, conn, "CS - | B - -"), "ERROR[26000]")
		}
		assert.Less(t, retainedBytes-measureHeap(), int64(10<<20), "the texts have 20 MB")
	})
}

func TestPortalKeepsTextOfLongUnnamedStatement(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "BEGIN")
		sendRequest(t, conn, "P - "+formatLongStatement(200_000))
		sendRequest(t, conn, "B first -")
		sendRequest(t, conn, "P - "+formatLongStatement(300_000))
		sendRequest(t, conn, "B - -")
		assert.Contains(t, sendRequest(t, conn, "E first"), "200000")
		assert.Contains(t, sendRequest(t, conn, "E -"), "300000")
	})
}

func TestFullProxyWithoutFileRefusesLongUnnamedStatements(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		limited := startProxy(t, p.cluster, "limited", proxy.Config{
			GetMemoryUsage: func() float64 { return 0.7 }, SpillDirectories: []string{filepath.Join(t.TempDir(), "missing")},
		})
		defer limited.stop()
		first, parse := limited.connect(t), "P - "+formatLongStatement(200_000)
		sendRequest(t, first, parse)
		assert.Contains(t, sendRequest(t, limited.connect(t), parse), "ERROR[53200]")
		assert.Contains(t, sendRequest(t, first, "B - - | E -"), "200000")
	})
}
