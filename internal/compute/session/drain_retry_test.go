package session

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/protocol"
)

func TestRequestIsRetriedThroughoutDrain(t *testing.T) {
	for abortCount, expected := range map[int64]protocol.Reply_State{40: protocol.Reply_COMMITTED, 60: protocol.Reply_ABORTED} {
		runWithServer(t, func(f *fixture) {
			var commitCount atomic.Int64
			f.setIntercept(func(operation string, _ kv.Options) error {
				if operation != "Commit" || commitCount.Add(1) > abortCount {
					return nil
				}
				time.Sleep(500 * time.Millisecond)
				assert.NoError(f, f.conn.Call(f.Context(), protocol.MethodPing, &cluster.Empty{}, nil)) // keeps the link open
				return &kv.RetryError{Cause: kv.Move, Reason: kv.NewOwner}
			})
			assert.Equal(f, expected, f.run(f.newRequest("INSERT INTO t VALUES (2)")).State)
		})
	}
}
