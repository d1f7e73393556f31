package parser

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// contextCanceledOnWait ends when a caller starts to wait for it.
type contextCanceledOnWait struct {
	context.Context
	cancel context.CancelFunc
}

func (c contextCanceledOnWait) Done() <-chan struct{} {
	c.cancel()
	return c.Context.Done()
}

func TestCanceledParseHoldsMemoryUntilItFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var parsing Cancelable
		_, err := parsing.Parse(contextCanceledOnWait{ctx, cancel}, strings.Repeat("SELECT 1;", MaxTokens/4))
		require.ErrorIs(t, err, context.Canceled)
		hasFinished := make(chan bool)
		parsing.ReleaseMemory(func() {
			select {
			case <-parsing.abandoned:
				hasFinished <- true
			default:
				hasFinished <- false
			}
		})
		require.True(t, <-hasFinished)
	})
}
