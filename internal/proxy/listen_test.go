package proxy_test

import (
	"fmt"
	"sync/atomic"
	"testing"
)

func TestProxyWithoutMemoryRefusesManyChannels(t *testing.T) {
	runWithMemoryUsage(t, 1, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		var listenToMany string
		for number := range 500 {
			listenToMany += fmt.Sprintf("LISTEN order_%d;", number)
		}
		listener, pending, late := p.connect(t), p.connect(t), p.connect(t)
		execute(t, listener, listenToMany)
		execute(t, pending, "BEGIN;"+listenToMany)
		usagePercent.Store(70)
		requireFailure(t, "53200", late, listenToMany)
		requireFailure(t, "53200", pending, "COMMIT")
		requireFailure(t, "53200", listener, "LISTEN another")
		execute(t, late, "LISTEN another")
		execute(t, listener, "UNLISTEN order_1")
		execute(t, listener, "UNLISTEN *")
		execute(t, listener, "LISTEN another")
	})
}
