package proxy_test

import (
	"io"
	"testing"
)

// This test is expected to fail: it passes while its bug shows. See journal/bug-copy-to-reports-unknown-outcome.md.
func TestKnownBugCopyToNeedsOutcomeOfPausedNode(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, node := p.connect(t), p.cluster.PickNode().Process
		createSpreadTable(t, p, conn)
		for _, controller := range p.cluster.ListControllers() {
			controller.Kill(false)
		}
		node.Pause(true)
		defer node.Resume()
		_, err := conn.PgConn().CopyTo(t.Context(), io.Discard, "COPY counters TO STDOUT")
		requireCode(t, "40003", err)
	})
}
