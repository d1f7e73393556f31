package proxy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStatementThatEndsItsNodeRunsTwice(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		// runWithResets resets the links, as the exit of a node does, during each of the first three attempts.
		runWithResets := func() error {
			for attempt := range 3 {
				defer time.AfterFunc(time.Duration(attempt+1)*3*time.Second, func() {
					for _, node := range p.cluster.ListNodes() {
						p.process.ResetConnections(node.Process)
					}
				}).Stop()
			}
			_, err := conn.Exec(t.Context(), "SELECT pg_sleep(5)")
			return err
		}
		requireCode(t, "40001", runWithResets())
		assert.EqualValues(t, 1, p.counters.Reruns.Load())

		execute(t, conn, "SELECT pg_sleep(1)")
		requireCode(t, "40001", runWithResets())
		assert.EqualValues(t, 2, p.counters.Reruns.Load(), "a statement that has completed with another value")

		execute(t, conn, "SELECT pg_sleep(5)")
		assert.NoError(t, runWithResets(), "a statement that has completed before")
	})
}
