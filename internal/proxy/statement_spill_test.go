package proxy_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"spate/internal/proxy"
)

func formatLongStatement(length int) string {
	return "SELECT length('" + strings.Repeat("x", length) + "')"
}

func TestLongUnnamedStatementLeavesMemoryBetweenRequests(t *testing.T) {
	runWithMemoryUsage(t, 1, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		usagePercent.Store(70)
		var conns []*pgx.Conn
		for range 40 {
			conns = append(conns, p.connect(t))
		}
		initialBytes := measureHeap()
		for index, conn := range conns {
			assert.Contains(t, sendRequest(t, conn, "P - "+formatLongStatement(1_000_000+index)), "ParseComplete")
		}
		for range 2 {
			for index, conn := range conns {
				assert.Contains(t, sendRequest(t, conn, "DS - | B - - | E -"), fmt.Sprint(1_000_000+index))
			}
		}
		assert.Less(t, measureHeap()-initialBytes, int64(25<<20), "the texts have 40 MB")
		assert.Contains(t, sendRequest(t, conns[0], "CS - | B - -"), "ERROR[26000]")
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
