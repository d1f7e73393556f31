package session

import (
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/base/quota"
	"spate/internal/kv"
	"spate/internal/protocol"
)

func TestLargeRowsWaitForMemory(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		for _, l := range f.server.links.Range {
			l.(*link).rowMemory = quota.NewPool(1<<20, func() bool { return false })
		}
		var encodedCount atomic.Int32
		confirmed := make(chan struct{})
		f.setIntercept(func(operation string, _ kv.Options) error {
			if operation == "Confirm" {
				encodedCount.Add(1)
				<-confirmed
			}
			return nil
		})
		var readers sync.WaitGroup
		for range 5 {
			readers.Go(func() {
				assert.Equal(f, protocol.Reply_PARTIAL, f.run(f.newRequest("SELECT repeat(v, 200000) FROM t")).State)
			})
		}
		synctest.Wait()
		assert.EqualValues(f, 2, encodedCount.Load(), "one row fills the pool, and one overcommits it")
		close(confirmed)
		readers.Wait()
	})
}

func TestCancellationEndsStatementOfStalledReader(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		isExecuting := func() bool {
			synctest.Wait()
			var stacks strings.Builder
			require.NoError(f, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
			return strings.Contains(stacks.String(), "sql.(*Engine).Execute")
		}
		request := f.newRequest("SELECT v FROM t, generate_series(1, 100000) g ORDER BY g")
		require.Equal(f, protocol.Reply_PARTIAL, f.run(request).State)
		require.True(f, isExecuting())
		f.conn.Send(protocol.MethodCancel, &protocol.TransactionID{Transaction: request.Transaction})
		assert.False(f, isExecuting())
		reply := f.call(protocol.MethodContinue, &protocol.Continuation{Transaction: request.Transaction})
		assert.Equal(f, "57014", reply.ErrorCode)
	})
}
