package participant

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/txn/wire"
)

// waitFor keeps the central mutex for a cancelled operation, so the predecessor cannot prepare until runOperation returns.
func TestCancelledOperationDoesNotWaitForPredecessor(t *testing.T) {
	p, predecessor := &participant{isCancelled: true}, &participant{}
	op, result := &request{Request: wire.Request{Operation: &wire.Operation{Kind: wire.Operation_GET}}, predecessor: predecessor}, &wire.Result{}
	require.Same(t, predecessor, p.waitForPredecessor(op).other)

	done := make(chan error, 1)
	go func() { done <- p.runOperation(t.Context(), op, result, blocker{needsCentral: true}) }()
	select {
	case err := <-done:
		require.NoError(t, err)
		require.Equal(t, wire.Result_CANCELLED, result.Status)
	case <-time.After(10 * time.Second):
		t.Fatal("runOperation did not return within 10 s of the cancellation")
	}
}
