package session

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv"
	"spate/internal/protocol"
)

func (t *interceptedTxn) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	if err := t.call("ScanParallel"); err != nil {
		return err
	}
	return t.Txn.ScanParallel(ctx, request, reduction, visit)
}

func (t *interceptedTxn) Speculate(bool) { _ = t.call("Speculate") }

func TestRedirectableTransactionScansInParallelAndSpeculates(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		var operations []string
		f.setIntercept(func(operation string, options kv.Options) error {
			assert.True(f, options.Redirect)
			operations = append(operations, operation)
			return nil
		})
		request := f.newRequest("SELECT max(v) FROM t")
		request.Placement = protocol.Placement_BY_FIRST_KEY
		assert.Equal(f, protocol.Reply_COMMITTED, f.run(request).State)
		assert.Subset(f, operations, []string{"ScanParallel", "Speculate"})
	})
}

func TestRequestWaitsForARangeThatIsOnItsWay(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		f.routesChanged = make(chan struct{})
		f.hasMovedAll.Store(true)
		run := func() (protocol.Reply_State, time.Duration) {
			request, start := f.newRequest("SELECT 1"), time.Now()
			request.Route, request.RouteEpoch, request.Placement = []byte{1}, 1, protocol.Placement_BY_ROUTE
			return f.run(request).State, time.Since(start)
		}
		state, elapsed := run()
		assert.Equal(f, protocol.Reply_REDIRECTED, state)
		assert.Equal(f, maxPauseDuration, elapsed)
		time.AfterFunc(time.Millisecond, func() {
			f.hasMovedAll.Store(false)
			f.epoch.Store(1)
			close(f.routesChanged)
		})
		state, elapsed = run()
		assert.Equal(f, protocol.Reply_COMMITTED, state)
		assert.Equal(f, time.Millisecond, elapsed)
	})
}
